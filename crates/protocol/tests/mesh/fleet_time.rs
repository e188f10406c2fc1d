//! Fleet time across restarts, reboots and merges, with wrong wall clocks.

use crate::network::{Network, WALL_ORIGIN_MS, build_ring_manifest};
use nexbridge_types::manifest::Finish;
use std::ops::Range;

const DAY_MS: i64 = 86_400_000;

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
fn sites_outvote_the_gateways_after_a_blackout() {
    for (site_count, finish) in [
        (8, Finish::Gather),
        (30, Finish::Gather),
        (6, Finish::Diffuse),
    ] {
        let mut manifest = build_ring_manifest(site_count as u32, 3);
        manifest.parameters.finish = finish;
        let mut network = Network::start(manifest);
        set_wall_offsets(&mut network, site_count..site_count + 3, DAY_MS);
        reboot_hosts(&mut network, 0..site_count + 3);
        assert_error(&mut network, 10, 0..site_count + 3, 0);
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
    let mut network = Network::start(build_ring_manifest(6, 3));
    set_wall_offsets(&mut network, 0..9, -DAY_MS);
    reboot_hosts(&mut network, 0..9);
    network.run_for(15.0);
    assert_no_time(&network, 0..9);
    set_wall_offsets(&mut network, 3..6, 0);
    assert_error(&mut network, 3, 0..9, 0);
}

#[test]
fn gateway_and_one_site_wait_for_more_clocks() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    for index in [0, 6] {
        network.machines[index].wall_offset_ms = DAY_MS;
    }
    network.partition(&[0, 6]);
    reboot_hosts(&mut network, [0, 6]);
    network.run_for(20.0);
    assert_no_time(&network, 0..1);
    network.blocked.clear();
    assert_error(&mut network, 5, 0..7, 0);
}

#[test]
fn wall_clocks_that_never_agree_give_their_median_after_the_timeout() {
    let mut network = Network::start(build_ring_manifest(4, 1));
    for (index, machine) in network.machines.iter_mut().enumerate() {
        machine.wall_offset_ms = 60_000 * index as i64;
    }
    reboot_hosts(&mut network, 0..5);
    network.run_for(235.0);
    assert_no_time(&network, 0..5);
    assert_error(&mut network, 15, 0..5, 120_000);
}

#[test]
fn carried_time_prevails_over_a_minority_vote_under_a_gateway() {
    // The four rebooted sites are a minority. So are the other four, which never lose the time.
    let mut network = Network::start(build_ring_manifest(8, 1));
    let rebooted_indexes = [0, 1, 2, 3, 8];
    for index in rebooted_indexes {
        network.machines[index].wall_offset_ms = DAY_MS;
    }
    network.partition(&rebooted_indexes);
    reboot_hosts(&mut network, rebooted_indexes);
    network.run_for(8.0);
    assert_no_time(&network, 0..4);
    assert_error(&mut network, 10, 0..4, DAY_MS);
    network.blocked.clear();
    assert_error(&mut network, 5, 4..8, 0);
    assert_error(&mut network, 1, 0..9, 0);
}

#[test]
fn rebooted_gateway_gets_the_time_from_distant_sites() {
    let mut network = Network::start(build_ring_manifest(8, 1));
    set_wall_offsets(&mut network, 0..9, DAY_MS);
    // The nearest site with a time is three links from the gateway.
    let rebooted_indexes = [8, 7, 0, 1];
    network.partition(&rebooted_indexes);
    reboot_hosts(&mut network, rebooted_indexes);
    while network.hosts[8].node.get_counters().epochs_initiated == 0 {
        network.run_for(0.005);
    }
    network.blocked.clear();
    assert_error(&mut network, 10, 0..9, 0);
}

#[test]
fn announcement_that_was_queued_during_a_pause_does_not_step_the_fleet() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.hosts[6].is_paused = true;
    network.run_for(4.0);
    reboot_hosts(&mut network, [6]);
    while !network.hosts[6].node.get_link_statuses()[0].is_up {
        network.run_for(0.005);
    }
    // The gateway then reads a site's announcement late, and takes over at once.
    network.hosts[6].is_paused = true;
    network.run_for(0.95);
    network.hosts[6].is_paused = false;
    network.run_for(0.005);
    assert!(get_error_ms(&network, 6).unwrap().abs() < 50);
    assert_error(&mut network, 6, 0..7, 0);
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
