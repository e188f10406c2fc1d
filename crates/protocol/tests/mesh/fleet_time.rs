//! Fleet time across restarts, reboots and merges, with wrong wall clocks.

use crate::network::{Network, WALL_ORIGIN_MS, build_ring_manifest};
use nexbridge_types::NodeId;
use std::ops::Range;

const DAY_MS: i64 = 86_400_000;

/// Starts a ring in which gateway `g<i>` links to the three sites from `i` on.
fn start_ring(site_count: u32, gateway_count: u8) -> Network {
    let mut manifest = build_ring_manifest(site_count, gateway_count);
    for index in 0..gateway_count {
        let site_ids = [1, 2].map(|offset| NodeId(u32::from(index) + offset));
        (manifest.links).extend(site_ids.map(|id| (id, NodeId::from_gateway_index(index))));
    }
    Network::start(manifest)
}

/// Returns the host's fleet time minus the true time.
fn get_error_ms(network: &Network, index: usize) -> Option<i64> {
    let time = network.hosts[index].node.get_fleet_time(network.now)?;
    Some(time.0 as i64 - WALL_ORIGIN_MS - network.now.0 as i64 / 1000)
}

/// Runs the network, in which no host of `indexes` may ever have another error than `expected_ms`, and
/// each must have a time in the end.
#[track_caller]
fn assert_error(network: &mut Network, seconds: u32, indexes: Range<usize>, expected_ms: i64) {
    for step in (0..seconds * 20).rev() {
        network.run_for(0.05);
        for index in indexes.clone() {
            let error_ms = get_error_ms(network, index);
            assert!(
                error_ms.map_or(step > 0, |error_ms| (error_ms - expected_ms).abs() < 50),
                "host {index} has an error of {error_ms:?} ms, expected {expected_ms} ms"
            );
        }
    }
}

#[track_caller]
fn assert_no_time(network: &Network, mut indexes: Range<usize>) {
    let host_with_time = indexes.find(|index| get_error_ms(network, *index).is_some());
    assert_eq!(host_with_time, None);
}

fn set_wall_offsets(network: &mut Network, indexes: Range<usize>, offset_ms: i64) {
    for machine in &mut network.machines[indexes] {
        machine.wall_offset_ms = offset_ms;
    }
}

fn reboot_hosts(network: &mut Network, indexes: impl IntoIterator<Item = usize>) {
    for index in indexes {
        network.machines[index].boot_id += 1;
        network.hosts[index] = network.start_host(index);
    }
}

#[test]
fn restart_of_every_process_keeps_the_time_although_every_wall_clock_steps() {
    let mut network = Network::start(build_ring_manifest(6, 3));
    set_wall_offsets(&mut network, 0..9, DAY_MS);
    for index in 0..9 {
        network.hosts[index] = network.start_host(index);
    }
    assert_error(&mut network, 6, 0..9, 0);
}

#[test]
fn neighbors_outvote_the_wall_clocks_of_the_gateways_and_of_one_site_after_a_blackout() {
    for offset_ms in [DAY_MS, -DAY_MS] {
        for wrong_indexes in [8..11, 2..3] {
            let mut network = start_ring(8, 3);
            set_wall_offsets(&mut network, wrong_indexes, offset_ms);
            reboot_hosts(&mut network, 0..11);
            assert_error(&mut network, 10, 0..11, 0);
        }
    }
}

#[test]
fn wall_clocks_that_were_wrong_before_a_blackout_vote_with_their_saved_offsets() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    for (index, machine) in network.machines.iter_mut().enumerate() {
        machine.wall_offset_ms = 60_000 * (index as i64 + 1);
    }
    network.run_for(1.0);
    reboot_hosts(&mut network, 0..7);
    assert_error(&mut network, 6, 0..7, 0);
}

#[test]
fn wall_clocks_that_a_blackout_has_reset_do_not_vote() {
    let mut network = start_ring(6, 1);
    set_wall_offsets(&mut network, 1..7, -DAY_MS);
    reboot_hosts(&mut network, 0..7);
    assert_error(&mut network, 6, 0..7, 0);
}

#[test]
fn sites_take_no_time_from_each_other_or_from_their_wall_clocks() {
    let mut network = start_ring(6, 1);
    network.partition(&[6]);
    reboot_hosts(&mut network, [3, 6]);
    network.run_for(20.0);
    assert_no_time(&network, 3..4);
    assert_no_time(&network, 6..7);
    assert_eq!(network.get_site_count(3), Some(6));
    assert!(!network.hosts[3].observer.round.unwrap().is_in_service);
    network.blocked.clear();
    assert_error(&mut network, 10, 0..7, 0);
    assert!(network.hosts[3].observer.round.unwrap().is_in_service);
}

#[test]
fn rebooted_gateway_prefers_the_carried_time_of_its_neighbors_to_every_wall_clock() {
    let mut network = start_ring(8, 1);
    set_wall_offsets(&mut network, 0..9, DAY_MS);
    reboot_hosts(&mut network, [8, 0]);
    assert_error(&mut network, 10, 0..9, 0);
}

#[test]
fn gateway_that_was_isolated_without_a_time_does_not_stall_another_term() {
    for delay_s in [3.0, 3.2, 3.4, 3.6] {
        let mut network = start_ring(6, 2);
        network.partition(&[6]);
        reboot_hosts(&mut network, [6]);
        network.run_for(delay_s);
        // The other gateway's new term has no lease yet, so it may rank below the isolated one's.
        network.hosts[7] = network.start_host(7);
        network.run_for(1.0);
        network.blocked.clear();
        assert_error(&mut network, 8, 0..8, 0);
        assert_eq!(network.hosts[4].observer.round.unwrap().gateways.0, 0b11);
    }
}

#[test]
fn gateway_whose_time_is_behind_catches_up_and_sets_no_site_back() {
    let mut network = start_ring(6, 1);
    for index in [0, 6] {
        network.machines[index].wall_offset_ms = -DAY_MS;
        network.machines[index].saved_clock = None;
    }
    network.partition(&[0, 6]);
    reboot_hosts(&mut network, [0, 6]);
    network.run_for(5.0);
    assert_error(&mut network, 1, 6..7, -DAY_MS);
    network.blocked.clear();
    assert_error(&mut network, 5, 1..6, 0);
    assert_error(&mut network, 1, 0..7, 0);
}

#[test]
fn announcement_that_was_queued_during_a_pause_does_not_step_the_clock() {
    let mut network = start_ring(6, 1);
    for _ in 0..4 {
        network.hosts[3].is_paused = true;
        network.run_for(1.2);
        network.hosts[3].is_paused = false;
        assert_error(&mut network, 1, 0..7, 0);
    }
}

#[test]
fn gateway_slews_only_toward_a_plausible_wall_clock_and_sites_rarely_save() {
    for (offset_ms, expected_ms) in [(10_000, 12), (DAY_MS, 0)] {
        let mut network = Network::start(build_ring_manifest(3, 1));
        set_wall_offsets(&mut network, 3..4, offset_ms);
        network.run_for(60.0);
        assert_eq!(get_error_ms(&network, 3), Some(expected_ms));
        assert_eq!(network.machines[0].save_count, 1);
    }
}

#[test]
fn one_wrong_clock_of_two_that_start_early_does_not_set_the_time() {
    for wrong_index in [0, 6] {
        for offset_ms in [DAY_MS, -DAY_MS, -WALL_ORIGIN_MS] {
            let mut network = start_ring(6, 1);
            network.machines.fill(Default::default());
            network.machines[wrong_index].wall_offset_ms = offset_ms;
            network.partition(&[0, 6]);
            reboot_hosts(&mut network, 0..7);
            network.run_for(8.0);
            network.blocked.clear();
            assert_error(&mut network, 8, 0..7, 0);
        }
    }
}

#[test]
fn nodes_that_start_late_outvote_the_wrong_clock_of_a_gateway_that_has_started_with_one_site() {
    for (gateway_count, offset_ms) in [
        (1, DAY_MS),
        (1, -30_000),
        (3, DAY_MS),
        (3, 2_000),
        (3, -30_000),
    ] {
        let (mut network, node_count) =
            (start_ring(8, gateway_count), 8 + usize::from(gateway_count));
        network.run_for(1.0);
        (network.hosts.iter_mut()).for_each(|host| host.is_paused = true);
        network.run_for(60.0);
        network.machines[8].wall_offset_ms = offset_ms;
        // The second reboot follows a save of the provisional time.
        for _ in 0..2 {
            reboot_hosts(&mut network, [0, 8]);
            network.run_for(40.0);
        }
        assert_error(&mut network, 1, 0..1, offset_ms);
        reboot_hosts(&mut network, (1..8).chain(9..node_count));
        network.run_for(9.0);
        assert_error(&mut network, 1, 0..node_count, 0);
        assert!((network.hosts.iter()).all(|host| host.node.has_established_time()));
    }
}

#[test]
fn sites_outvote_two_fast_gateways_whichever_of_their_links_come_up_first() {
    let gateway_links = Vec::from_iter((1..6).flat_map(|site| [(site, 6), (site, 7)]));
    let site_links = Vec::from_iter((0..6).map(|site| (site, (site + 1) % 6)));
    for late_links in [gateway_links, site_links] {
        let mut manifest = build_ring_manifest(6, 2);
        let gateway_ids = [0, 1].map(NodeId::from_gateway_index);
        (manifest.links).retain(|(_, id)| !id.is_gateway());
        (manifest.links).extend((0..4).flat_map(|site| gateway_ids.map(|id| (NodeId(site), id))));
        manifest.links.push(gateway_ids.into());
        let mut network = Network::start(manifest);
        (network.hosts.iter_mut()).for_each(|host| host.is_paused = true);
        network.run_for(60.0);
        set_wall_offsets(&mut network, 6..8, DAY_MS);
        reboot_hosts(&mut network, [0, 6, 7]);
        network.run_for(10.0);
        assert_error(&mut network, 1, 6..8, DAY_MS);
        (network.blocked).extend(late_links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]));
        reboot_hosts(&mut network, 1..6);
        network.run_for(2.5);
        network.blocked.clear();
        network.run_for(15.0);
        assert_error(&mut network, 1, 0..8, 0);
    }
}

#[test]
fn running_sites_keep_outvoting_wall_clocks_while_the_gateways_time_is_provisional() {
    let mut network = start_ring(12, 1);
    network.partition(&[11, 0, 1, 2, 3, 12]);
    network.run_for(1.0);
    network.machines[1].wall_offset_ms = DAY_MS;
    network.machines[12].wall_offset_ms = -DAY_MS;
    network.blocked.extend([(2, 12), (12, 2), (0, 12), (12, 0)]);
    reboot_hosts(&mut network, [1, 12]);
    network.run_for(40.0);
    assert_error(&mut network, 1, 0..4, 0);
}

#[test]
fn site_books_no_energy_by_a_provisional_time_that_its_own_clocks_contradict() {
    for (offset_ms, rebooted_indexes) in [(DAY_MS, &[6][..]), (DAY_MS, &[0, 6]), (-5_000, &[6])] {
        let mut network = start_ring(6, 1);
        network.partition(&[0, 6]);
        network.run_for(10.0);
        network.machines[6].wall_offset_ms = offset_ms;
        reboot_hosts(&mut network, rebooted_indexes.iter().copied());
        let mut last_report_step = 0;
        for step in 0..600 {
            network.hosts[0].observer.round = None;
            network.run_for(0.1);
            if let Some(time) = network.hosts[0]
                .observer
                .round
                .and_then(|round| round.fleet_time)
            {
                let error_ms = time.0 as i64 - WALL_ORIGIN_MS - network.now.0 as i64 / 1000;
                assert!(
                    error_ms.abs() < 200,
                    "the error is {error_ms} ms with {offset_ms} ms"
                );
                last_report_step = step;
            }
        }
        assert!(last_report_step > 580);
        assert_error(&mut network, 1, 0..1, offset_ms);
    }
}

#[test]
fn every_gateway_learns_what_most_site_clocks_show_whatever_its_provisional_time() {
    for (site_offsets_ms, expected_error_ms) in [
        ([0, 0], Some(0)),
        ([0, DAY_MS], Some(0)),
        ([-DAY_MS, 0], Some(0)),
        ([-DAY_MS, -DAY_MS], None),
    ] {
        // The last gateway reaches only the first one.
        let mut manifest = build_ring_manifest(8, 3);
        let [first_id, last_id] = [0, 2].map(NodeId::from_gateway_index);
        (manifest.links).extend([(NodeId(1), first_id), (first_id, last_id)]);
        let mut network = Network::start(manifest);
        network.partition(&[0, 1, 8, 9, 10]);
        set_wall_offsets(&mut network, 8..11, DAY_MS);
        for (machine, offset_ms) in network.machines.iter_mut().zip(site_offsets_ms) {
            machine.wall_offset_ms = offset_ms;
        }
        reboot_hosts(&mut network, [0, 1, 8, 9, 10]);
        network.run_for(45.0);
        for index in [8, 10] {
            let round = network.hosts[index].observer.round.unwrap();
            let lead_ms = (round.site_clock_time)
                .map(|time| round.fleet_time.unwrap().0 as i64 - time.0 as i64);
            let error_ms = lead_ms.map(|lead_ms| get_error_ms(&network, index).unwrap() - lead_ms);
            assert!(round.is_time_provisional);
            assert_eq!(error_ms.map(|error_ms| error_ms / 100), expected_error_ms);
        }
    }
}

/// Neither of the site's clocks can contradict the gateway's.
#[test]
fn site_with_a_reset_clock_books_no_energy_by_a_fast_provisional_time() {
    let mut network = start_ring(6, 1);
    network.partition(&[0, 6]);
    network.run_for(10.0);
    network.machines[0].wall_offset_ms = -DAY_MS;
    network.machines[6].wall_offset_ms = DAY_MS;
    reboot_hosts(&mut network, [0, 6]);
    for _ in 0..600 {
        network.run_for(0.1);
        if let Some(time) = (network.hosts[0].observer.round).and_then(|round| round.fleet_time) {
            let error_ms = time.0 as i64 - WALL_ORIGIN_MS - network.now.0 as i64 / 1000;
            assert!(error_ms < 200, "the booking time is ahead by {error_ms} ms");
        }
    }
    let round = network.hosts[0].observer.round.unwrap();
    assert!(round.unverified_time.is_some() && round.is_in_service);
}

#[test]
fn site_with_a_correct_clock_books_no_energy_by_a_slow_provisional_time() {
    let mut network = start_ring(6, 1);
    network.partition(&[0, 6]);
    network.run_for(10.0);
    network.machines[6].wall_offset_ms = -40_000;
    reboot_hosts(&mut network, [0, 6]);
    for _ in 0..600 {
        network.run_for(0.1);
        if let Some(time) = (network.hosts[0].observer.round).and_then(|round| round.fleet_time) {
            let lag_ms = WALL_ORIGIN_MS + network.now.0 as i64 / 1000 - time.0 as i64;
            assert!(lag_ms < 2_000, "the booking time is behind by {lag_ms} ms");
        }
    }
    let round = network.hosts[0].observer.round.unwrap();
    assert!(round.unverified_time.is_some() && round.is_in_service);
}

#[test]
fn new_site_with_a_fast_clock_books_by_a_provisional_time() {
    let mut network = start_ring(6, 1);
    network.machines.fill(Default::default());
    network.machines[0].wall_offset_ms = 3_000;
    network.partition(&[0, 6]);
    reboot_hosts(&mut network, 0..7);
    assert_error(&mut network, 40, 0..1, 0);
    let round = network.hosts[0].observer.round.unwrap();
    assert!(round.is_time_provisional && round.fleet_time.is_some());
}

#[test]
fn site_clock_does_not_overrule_the_gateway_however_long_the_two_are_alone() {
    let mut network = start_ring(6, 1);
    network.machines.fill(Default::default());
    network.machines[0].wall_offset_ms = -DAY_MS;
    network.partition(&[0, 6]);
    reboot_hosts(&mut network, 0..7);
    assert_error(&mut network, 40, 0..1, 0);
}

#[test]
fn small_component_that_reboots_with_wrong_clocks_takes_the_time_of_the_fleet() {
    for gateway_count in [1, 3] {
        for offset_ms in [1_500, 4_000, 40_000, -4_000] {
            let mut network = start_ring(8, gateway_count);
            for index in [0, 8] {
                network.machines[index].wall_offset_ms = offset_ms;
            }
            network.partition(&[0, 8]);
            reboot_hosts(&mut network, [0, 8]);
            network.run_for(10.0);
            network.blocked.clear();
            assert_error(&mut network, 15, 1..8, 0);
            assert_error(&mut network, 1, 0..8 + usize::from(gateway_count), 0);
            assert_eq!(network.get_site_count(8), Some(8));
        }
    }
}

#[test]
fn site_whose_time_is_ahead_does_not_stall_the_epochs_and_rejoins() {
    let mut network = start_ring(6, 1);
    network.partition(&[4]);
    network.machines.fill(Default::default());
    set_wall_offsets(&mut network, 0..7, -DAY_MS);
    reboot_hosts(&mut network, [0, 1, 2, 3, 5, 6]);
    network.run_for(8.0);
    network.blocked.clear();
    for _ in 0..20 {
        network.run_for(1.0);
        assert!(network.get_site_count(6) >= Some(3));
    }
    assert_eq!(network.get_site_count(6), Some(6));
    assert_error(&mut network, 1, 0..7, -DAY_MS);
}

#[test]
fn gateway_of_a_small_component_does_not_slew() {
    let mut network = start_ring(6, 1);
    network.partition(&[0, 1, 6]);
    network.run_for(5.0);
    set_wall_offsets(&mut network, 6..7, 10_000);
    network.run_for(60.0);
    assert_eq!(get_error_ms(&network, 6), Some(0));
}

/// A known issue: the rebooted sites are a majority, so their time becomes established.
#[test]
#[should_panic(expected = "has an error of Some(")]
fn most_machines_that_reboot_with_equally_wrong_clocks_do_not_move_a_running_site() {
    let mut network = start_ring(8, 1);
    set_wall_offsets(&mut network, 0..9, 40_000);
    reboot_hosts(&mut network, (0..9).filter(|index| *index != 5));
    assert_error(&mut network, 30, 5..6, 0);
}
