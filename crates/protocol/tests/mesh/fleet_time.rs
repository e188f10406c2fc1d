//! The mesh time and the fleet time across restarts, reboots and merges, with wrong wall clocks.

use crate::network::{Network, OPERATOR, WALL_ORIGIN_MS, build_ring_manifest};
use nexbridge_protocol::SetpointError;
use nexbridge_types::{FleetTime, MeshTime, NodeId, Signed};
use std::ops::Range;

const DAY_MS: i64 = 86_400_000;

/// Starts a ring in which gateway `g<i>` links to the three sites from `i` on, and to the other gateways.
fn start_ring(site_count: u32, gateway_count: u8) -> Network {
    let mut manifest = build_ring_manifest(site_count, gateway_count);
    for index in 0..gateway_count {
        let site_ids = [1, 2].map(|offset| NodeId(u32::from(index) + offset));
        (manifest.links).extend(site_ids.map(|id| (id, NodeId::from_gateway_index(index))));
    }
    let gateway_ids = Vec::from_iter((0..gateway_count).map(NodeId::from_gateway_index));
    for (index, id) in gateway_ids.iter().enumerate() {
        (manifest.links).extend(gateway_ids[..index].iter().map(|other| (*other, *id)));
    }
    Network::start(manifest)
}

/// Returns the host's anchored time minus the true time.
fn get_error_ms(network: &Network, index: usize) -> Option<i64> {
    let time = network.hosts[index].node.get_anchored_time(network.now)?;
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

fn get_mesh_time(network: &Network, index: usize) -> MeshTime {
    network.hosts[index]
        .node
        .get_mesh_time(network.now)
        .unwrap()
}

/// Returns the host's mesh time minus the true time. It is constant within an era.
fn get_mesh_origin_ms(network: &Network, index: usize) -> u64 {
    get_mesh_time(network, index).0 - network.now.0 / 1000
}

/// Does what `nexbridge fleet set-time` does, on a machine whose clock is wrong by `offset_ms`.
fn set_anchor(network: &mut Network, index: usize, offset_ms: i64) {
    let fleet_time = FleetTime((WALL_ORIGIN_MS + offset_ms) as u64 + network.now.0 / 1000);
    let time = get_mesh_time(network, index);
    network.hosts[index].node.set_anchor(time, fleet_time);
}

/// No host has an anchor after `seconds`, and the sites follow a setpoint nevertheless.
#[track_caller]
fn assert_power_without_anchor(network: &mut Network, seconds: f64) {
    let site_count = network.manifest.parameters.site_count as usize;
    network.run_for(seconds);
    assert_no_time(network, 0..network.hosts.len());
    let rank = get_mesh_time(network, site_count).to_rank();
    network.submit_setpoint(site_count, network.build_setpoint(rank, 600_000, 30_000));
    network.run_for(1.0);
    network.assert_power(0..site_count, 600_000);
    let round = network.hosts[0].observer.round.unwrap();
    assert_eq!((round.fleet_time, round.is_time_provisional), (None, true));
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
fn blackout_starts_a_later_era_whatever_the_wall_clocks_show() {
    let mut network = start_ring(6, 3);
    for offset_ms in [DAY_MS, -DAY_MS, 0] {
        let era = get_mesh_time(&network, 0).get_era();
        set_wall_offsets(&mut network, 0..9, offset_ms);
        // One gateway has also lost its disk.
        network.machines[6].saved_clock = None;
        reboot_hosts(&mut network, 0..9);
        network.run_for(6.0);
        assert!((0..9).all(|index| get_mesh_time(&network, index).get_era() > era));
    }
}

#[test]
fn gateways_that_reboot_continue_the_mesh_time_of_the_sites() {
    for (gateway_count, is_cut_off) in [(1, false), (3, false), (1, true), (3, true)] {
        let mut network = start_ring(8, gateway_count);
        let (origin_ms, gateways) = (get_mesh_origin_ms(&network, 4), 8..network.hosts.len());
        set_wall_offsets(&mut network, gateways.clone(), DAY_MS);
        if is_cut_off {
            network.partition(&Vec::from_iter(gateways.clone()));
        }
        reboot_hosts(&mut network, gateways.clone());
        network.run_for(10.0);
        network.blocked.clear();
        assert_error(&mut network, 6, 0..gateways.end, 0);
        assert!(
            (0..gateways.end)
                .all(|index| get_mesh_origin_ms(&network, index).abs_diff(origin_ms) < 50)
        );
    }
}

/// Sites 0 and 1 have missed the gateway's last era. Site 2, its only other neighbor, carries that or is down.
#[test]
fn rebooted_gateway_finds_a_time_although_most_of_its_sites_carry_an_outdated_era() {
    for is_carrier_down in [false, true] {
        let mut network = start_ring(6, 1);
        network.partition(&[0, 1]);
        reboot_hosts(&mut network, 2..7);
        network.run_for(10.0);
        let time = get_mesh_time(&network, 6);
        assert!(time.get_era() > get_mesh_time(&network, 0).get_era());
        network.hosts[2].is_paused = is_carrier_down;
        network.hosts[6].is_paused = true;
        network.blocked.clear();
        network.run_for(3.0);
        reboot_hosts(&mut network, [6]);
        network.run_for(8.0);
        assert!(
            [0, 4, 6]
                .iter()
                .all(|index| get_mesh_time(&network, *index) > time)
        );
        assert!(network.hosts[6].observer.round.unwrap().holds_command);
    }
}

#[test]
fn minority_that_reboots_starts_no_era_and_takes_that_of_the_fleet() {
    let mut network = start_ring(8, 3);
    let origin_ms = get_mesh_origin_ms(&network, 4);
    network.partition(&[0, 1, 8]);
    reboot_hosts(&mut network, [0, 1, 8]);
    network.run_for(20.0);
    assert!(!get_mesh_time(&network, 0).is_established());
    assert_eq!(network.get_site_count(8), Some(2));
    network.blocked.clear();
    assert_error(&mut network, 6, 0..11, 0);
    assert!((0..11).all(|index| get_mesh_origin_ms(&network, index).abs_diff(origin_ms) < 50));
}

#[test]
fn one_wrong_clock_among_the_gateways_or_the_sites_is_outvoted_after_a_blackout() {
    for offset_ms in [DAY_MS, -DAY_MS, 3_000] {
        for wrong_index in [2, 8, 9] {
            let mut network = start_ring(8, 3);
            network.machines[wrong_index].wall_offset_ms = offset_ms;
            reboot_hosts(&mut network, 0..11);
            assert_error(&mut network, 10, 0..11, 0);
        }
    }
}

/// The sites lack real-time clocks and resume where they were, or the gateways' clocks are fast. Both look the same.
#[test]
fn anchor_waits_while_the_gateways_and_the_sites_disagree() {
    for gateway_count in [1, 3] {
        for is_repaired_by_operator in [false, true] {
            let mut network = start_ring(8, gateway_count);
            let host_count = network.hosts.len();
            set_wall_offsets(&mut network, 8..host_count, 7_200_000);
            reboot_hosts(&mut network, 0..host_count);
            assert_power_without_anchor(&mut network, 20.0);
            if is_repaired_by_operator {
                set_anchor(&mut network, host_count - 1, 7_200_000);
            } else {
                set_wall_offsets(&mut network, 0..8, 7_200_000);
            }
            assert_error(&mut network, 3, 0..host_count, 7_200_000);
            network.assert_power(0..8, 600_000);
        }
    }
}

#[test]
fn clocks_that_were_synchronized_vote_only_once_they_are_again() {
    let mut network = start_ring(8, 3);
    (network.machines.iter_mut()).for_each(|machine| machine.is_synchronized = true);
    network.run_for(1.0);
    (network.machines.iter_mut()).for_each(|machine| machine.is_synchronized = false);
    reboot_hosts(&mut network, 0..11);
    assert_power_without_anchor(&mut network, 10.0);
    for machine in &mut network.machines[8..] {
        (machine.wall_offset_ms, machine.is_synchronized) = (7_200_000, true);
    }
    assert_error(&mut network, 3, 0..11, 7_200_000);
}

#[test]
fn clocks_that_were_wrong_or_have_gone_back_vote_only_once_they_are_set() {
    for (offset_ms, wrong_duration_s) in [(DAY_MS, 1.0), (-15_000, 0.0)] {
        let mut network = start_ring(6, 1);
        set_wall_offsets(&mut network, 0..7, offset_ms);
        network.run_for(wrong_duration_s);
        reboot_hosts(&mut network, 0..7);
        assert_power_without_anchor(&mut network, 30.0);
        set_wall_offsets(&mut network, 0..7, 0);
        assert_error(&mut network, 3, 0..7, 0);
    }
}

#[test]
fn new_anchor_moves_the_fleet_time_of_every_node_and_no_mesh_time() {
    let mut network = start_ring(6, 3);
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 30_000));
    let origin_ms = get_mesh_origin_ms(&network, 4);
    for (index, offset_ms) in [(6, DAY_MS), (7, -DAY_MS), (8, DAY_MS)] {
        set_anchor(&mut network, index, offset_ms);
        for _ in 0..15 {
            network.run_for(0.2);
            network.assert_power(0..6, 600_000);
        }
        assert_error(&mut network, 1, 0..9, offset_ms);
    }
    assert!(get_mesh_origin_ms(&network, 4).abs_diff(origin_ms) < 50);
}

#[test]
fn saved_clock_of_release_0_3_0_continues_as_the_first_anchor() {
    let mut network = start_ring(6, 3);
    for index in 0..9 {
        let mut saved = serde_json::to_value(network.machines[index].saved_clock).unwrap();
        saved["fleet_time"] = (saved["fleet_time"].as_u64().unwrap() + 40_000).into();
        saved["established"] = serde_json::Value::Null;
        saved.as_object_mut().unwrap().remove("mesh").unwrap();
        network.machines[index].saved_clock = serde_json::from_value(saved).unwrap();
        network.hosts[index] = network.start_host(index);
    }
    assert_error(&mut network, 8, 0..9, 40_000);
    assert!(get_mesh_time(&network, 4).is_established());
}

#[test]
fn wall_clocks_that_a_blackout_has_reset_do_not_vote() {
    for (gateway_count, is_synchronized) in [(3, false), (1, true)] {
        let mut network = start_ring(6, gateway_count);
        let host_count = 6 + usize::from(gateway_count);
        network.machines[6].is_synchronized = is_synchronized;
        set_wall_offsets(&mut network, 0..6, -DAY_MS);
        reboot_hosts(&mut network, 0..host_count);
        assert_error(&mut network, 6, 0..host_count, 0);
    }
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
fn gateway_that_has_lost_its_disk_and_its_clock_sets_no_site_back() {
    let mut network = start_ring(6, 1);
    for index in [0, 6] {
        network.machines[index].wall_offset_ms = -DAY_MS;
        network.machines[index].saved_clock = None;
    }
    network.partition(&[0, 6]);
    reboot_hosts(&mut network, [0, 6]);
    network.run_for(5.0);
    network.blocked.clear();
    assert_error(&mut network, 15, 1..6, 0);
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
fn gateway_slews_only_toward_plausible_clocks_that_agree_and_sites_rarely_save() {
    for (first_index, offset_ms, expected_ms) in [(0, 1_500, 12), (0, DAY_MS, 0), (3, 10_000, 0)] {
        let mut network = Network::start(build_ring_manifest(3, 1));
        set_wall_offsets(&mut network, first_index..4, offset_ms);
        network.run_for(60.0);
        assert_eq!(get_error_ms(&network, 3), Some(expected_ms));
        assert!(network.machines[0].save_count <= 2);
    }
}

#[test]
fn one_wrong_clock_of_two_that_start_early_does_not_set_the_time() {
    for wrong_index in [0, 6] {
        for offset_ms in [DAY_MS, -DAY_MS] {
            let mut network = start_ring(6, 1);
            network.machines.fill(Default::default());
            network.machines[wrong_index].wall_offset_ms = offset_ms;
            network.partition(&[0, 6]);
            reboot_hosts(&mut network, 0..7);
            network.run_for(40.0);
            assert_no_time(&network, 0..7);
            network.machines[6].wall_offset_ms = 0;
            network.blocked.clear();
            assert_error(&mut network, 8, 0..7, 0);
        }
    }
}

#[test]
fn new_fleet_has_an_anchor_although_most_of_its_sites_have_yet_to_start() {
    let mut network = start_ring(6, 1);
    network.machines.fill(Default::default());
    network.partition(&[0, 6]);
    reboot_hosts(&mut network, 0..7);
    assert_error(&mut network, 8, 0..1, 0);
}

#[test]
fn running_sites_keep_their_time_beside_a_rebooted_gateway_and_site_with_wrong_clocks() {
    let mut network = start_ring(12, 1);
    network.partition(&[11, 0, 1, 2, 3, 12]);
    network.run_for(1.0);
    network.machines[1].wall_offset_ms = DAY_MS;
    network.machines[12].wall_offset_ms = -DAY_MS;
    network.blocked.extend([(2, 12), (12, 2), (0, 12), (12, 0)]);
    reboot_hosts(&mut network, [1, 12]);
    network.run_for(40.0);
    assert_error(&mut network, 1, 2..4, 0);
    assert_no_time(&network, 1..2);
}

#[test]
fn site_books_by_no_wall_clock_of_a_small_component() {
    for offsets_ms in [
        [0, DAY_MS],
        [-DAY_MS, DAY_MS],
        [0, -5_000],
        [DAY_MS, DAY_MS],
    ] {
        for rebooted_indexes in [&[6][..], &[0, 6]] {
            let mut network = start_ring(6, 1);
            network.partition(&[0, 6]);
            network.run_for(10.0);
            for (index, offset_ms) in [0, 6].into_iter().zip(offsets_ms) {
                network.machines[index].wall_offset_ms = offset_ms;
            }
            reboot_hosts(&mut network, rebooted_indexes.iter().copied());
            network.run_for(30.0);
            let expected_error_ms = (rebooted_indexes.len() == 1).then_some(0);
            assert_eq!(
                get_error_ms(&network, 0).map(|error_ms| error_ms / 50),
                expected_error_ms
            );
            let round = network.hosts[0].observer.round.unwrap();
            assert!(
                round.is_in_service && round.fleet_time.is_some() == expected_error_ms.is_some()
            );
        }
    }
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
    for _ in 0..4 {
        reboot_hosts(&mut network, 0..7);
        network.run_for(6.0);
    }
    network.partition(&[4]);
    network.machines.fill(Default::default());
    reboot_hosts(&mut network, [0, 1, 2, 3, 5, 6]);
    network.run_for(8.0);
    network.blocked.clear();
    for _ in 0..20 {
        network.run_for(1.0);
        assert!(network.get_site_count(6) >= Some(3));
    }
    assert_eq!(network.get_site_count(6), Some(6));
    assert!(get_mesh_origin_ms(&network, 4).abs_diff(get_mesh_origin_ms(&network, 6)) < 50);
}

#[test]
fn gateway_of_a_small_component_does_not_slew() {
    let mut network = start_ring(6, 1);
    network.partition(&[0, 1, 6]);
    network.run_for(5.0);
    set_wall_offsets(&mut network, 0..7, 10_000);
    network.run_for(60.0);
    assert_eq!(get_error_ms(&network, 6), Some(0));
}

/// A known issue: the rebooted sites are a majority, and the one that carries the anchor is no gateway's neighbor.
#[test]
#[should_panic(expected = "has an error of Some(")]
fn most_machines_that_reboot_with_equally_wrong_clocks_do_not_move_a_running_site() {
    let mut network = start_ring(8, 1);
    set_wall_offsets(&mut network, 0..9, 40_000);
    reboot_hosts(&mut network, (0..9).filter(|index| *index != 5));
    assert_error(&mut network, 30, 5..6, 0);
}

#[test]
fn only_gateway_does_not_anchor_alone_beside_sites_whose_clocks_have_gone_back() {
    let mut network = start_ring(6, 1);
    set_wall_offsets(&mut network, 0..6, -15_000);
    set_wall_offsets(&mut network, 6..7, DAY_MS);
    reboot_hosts(&mut network, 0..7);
    for _ in 0..10 {
        network.run_for(1.0);
        let error_ms = get_error_ms(&network, 0);
        assert!(
            error_ms.is_none_or(|error_ms| error_ms.abs() < 50),
            "site 0 has an error of {error_ms:?} ms"
        );
    }
}

/// g2 misses the command that supersedes its hold. After a blackout g1 stays down, and g0 has lost that command.
fn check_superseded_hold_after_a_blackout(is_disk_empty: bool) {
    let mut network = start_ring(6, 3);
    let hold_rank = get_mesh_time(&network, 8).to_rank();
    network.submit_setpoint(8, network.build_setpoint(hold_rank, 600_000, 10_000));
    network.run_for(2.0);
    let old_state = network.hosts[6].node.get_command_state();
    let mut sites = network.hosts[..6].iter();
    assert!(sites.all(|host| !host.node.must_store_command_state()));
    network.partition(&[8]);
    network.run_for(4.0);
    let newer_rank = get_mesh_time(&network, 6).to_rank();
    network.submit_setpoint(6, network.build_setpoint(newer_rank, -600_000, 10_000));
    network.run_for(3.0);
    let states = [7, 8].map(|index| network.hosts[index].node.get_command_state());
    assert_eq!(
        states.map(|state| state.confirmed_rank),
        [newer_rank, hold_rank]
    );

    let site_states =
        Vec::from_iter(network.hosts[..6].iter().map(|host| {
            (host.node.must_store_command_state()).then(|| host.node.get_command_state())
        }));
    network.machines[6].saved_clock.take_if(|_| is_disk_empty);
    reboot_hosts(&mut network, 0..9);
    if !is_disk_empty {
        network.hosts[6].node.restore_command_state(old_state);
        for (host, state) in network.hosts.iter_mut().zip(site_states) {
            host.node.restore_command_state(state.unwrap_or_default());
        }
    }
    network.hosts[7].is_paused = true;
    for (index, state) in [7, 8].into_iter().zip(states) {
        network.hosts[index].node.restore_command_state(state);
    }
    network.blocked.clear();
    network.run_for(10.0);
    let renewal = Signed::new(
        network.build_setpoint(hold_rank, 600_000, 10_000),
        &OPERATOR,
    );
    let outcome = network.hosts[8].node.submit_setpoint(network.now, renewal);
    network.run_for(2.0);
    network.assert_power(0..6, 0);
    assert_eq!(outcome, Err(SetpointError::UnverifiedRank));

    network.hosts[7].is_paused = false;
    network.run_for(5.0);
    network.submit_setpoint(6, network.build_setpoint(newer_rank, -600_000, 10_000));
    network.run_for(2.0);
    network.assert_power(0..6, -600_000);
}

#[test]
fn superseded_hold_does_not_return_after_a_blackout_with_an_empty_gateway_disk() {
    check_superseded_hold_after_a_blackout(true);
}

#[test]
fn superseded_hold_does_not_return_after_a_blackout_with_an_old_gateway_disk() {
    check_superseded_hold_after_a_blackout(false);
}

/// A known issue: no site stores a rank while all gateways are present.
#[test]
#[should_panic(expected = "total power is")]
fn superseded_hold_does_not_return_after_a_blackout_if_all_gateways_have_old_disks() {
    let mut network = start_ring(6, 1);
    let hold_rank = get_mesh_time(&network, 6).to_rank();
    network.submit_setpoint(6, network.build_setpoint(hold_rank, 600_000, 10_000));
    network.run_for(2.0);
    let mut stored_states = [None; 7];
    stored_states[6] = Some(network.hosts[6].node.get_command_state());
    let newer_rank = get_mesh_time(&network, 6).to_rank();
    network.submit_setpoint(6, network.build_setpoint(newer_rank, -600_000, 10_000));
    network.run_for(3.0);
    for (host, state) in network.hosts[..6].iter().zip(&mut stored_states) {
        *state = (host.node.must_store_command_state()).then(|| host.node.get_command_state());
    }
    reboot_hosts(&mut network, 0..7);
    for (host, state) in network.hosts.iter_mut().zip(stored_states) {
        host.node.restore_command_state(state.unwrap_or_default());
    }
    network.run_for(10.0);
    let renewal = network.build_setpoint(hold_rank, 600_000, 10_000);
    let renewal = Signed::new(renewal, &OPERATOR);
    drop(network.hosts[6].node.submit_setpoint(network.now, renewal));
    network.run_for(2.0);
    network.assert_power(0..6, 0);
}

#[test]
fn false_rank_of_a_site_ends_no_hold_that_has_outlasted_a_blackout() {
    let mut network = start_ring(6, 1);
    let hold_rank = get_mesh_time(&network, 6).to_rank();
    network.submit_setpoint(6, network.build_setpoint(hold_rank, 600_000, 10_000));
    network.run_for(2.0);
    let mut state = network.hosts[6].node.get_command_state();
    reboot_hosts(&mut network, 0..7);
    network.hosts[6].node.restore_command_state(state);
    network.run_for(10.0);
    (state.confirmed_rank, state.plain_rank) = (hold_rank + 1, hold_rank + 1);
    for _ in 0..3 {
        network.submit_setpoint(6, network.build_setpoint(hold_rank, 600_000, 10_000));
        (network.hosts[..6].iter_mut()).for_each(|host| host.node.restore_command_state(state));
        network.run_for(6.0);
        network.assert_power(0..6, 600_000);
    }
    assert_eq!(
        network.hosts[6].node.get_command_state().site_rank,
        hold_rank + 1
    );
}

#[test]
fn superseded_hold_does_not_return_if_the_disk_is_lost_before_the_blackout() {
    let mut network = start_ring(6, 3);
    let hold_rank = get_mesh_time(&network, 8).to_rank();
    network.submit_setpoint(8, network.build_setpoint(hold_rank, 600_000, 10_000));
    network.run_for(2.0);
    network.partition(&[8]);
    network.run_for(4.0);
    let newer_rank = get_mesh_time(&network, 6).to_rank();
    network.submit_setpoint(6, network.build_setpoint(newer_rank, -600_000, 10_000));
    network.run_for(2.0);
    network.blocked.clear();
    network.partition(&[6, 8]);
    network.machines[6].saved_clock = None;
    reboot_hosts(&mut network, [6]);
    network.run_for(10.0);
    let states = [6, 7, 8].map(|index| network.hosts[index].node.get_command_state());
    reboot_hosts(&mut network, 0..9);
    network.hosts[7].is_paused = true;
    for (index, state) in [6, 7, 8].into_iter().zip(states) {
        network.hosts[index].node.restore_command_state(state);
    }
    network.blocked.clear();
    network.run_for(10.0);
    let renewal = Signed::new(
        network.build_setpoint(hold_rank, 600_000, 10_000),
        &OPERATOR,
    );
    let outcome = network.hosts[8].node.submit_setpoint(network.now, renewal);
    network.run_for(2.0);
    network.assert_power(0..6, 0);
    assert_eq!(outcome, Err(SetpointError::UnverifiedRank));
}
