//! The mean from ratio consensus, and dispatch by ratio consensus alone.

use crate::network::{Network, WALL_ORIGIN_MS, build_ring_manifest};
use nexbridge_types::manifest::{DIFFUSION_PERIOD, Finish};
use nexbridge_types::{Manifest, NodeId};

const COMMAND_W: i64 = 600_000;

/// With `is_well_connected`, each site has six neighbors instead of two.
fn build_manifest(site_count: u32, finish: Finish, is_well_connected: bool) -> Manifest {
    let mut manifest = build_ring_manifest(site_count, 1);
    manifest.parameters.finish = finish;
    if is_well_connected {
        let chords =
            (0..site_count).flat_map(|id| [2, 4].map(|step| (id, (id + step) % site_count)));
        let links = chords.map(|(a, b)| (NodeId(a.min(b)), NodeId(a.max(b))));
        manifest.links.extend(links);
    }
    manifest
}

/// Starts sites at unequal levels.
fn start_fleet(site_count: u32, finish: Finish, is_well_connected: bool) -> Network {
    let mut network = Network::start(build_manifest(site_count, finish, is_well_connected));
    for index in 0..site_count as usize {
        network.machines[index].charge_excess = index as f64 / f64::from(site_count);
        network.hosts[index] = network.start_host(index);
    }
    network
}

fn count_ratio_sites(network: &Network) -> u32 {
    let gateway = network.hosts.last().unwrap();
    gateway.observer.round.unwrap().ratio_mean_site_count
}

#[test]
fn sites_use_their_own_ratio_after_one_instance_and_a_restarted_one_uses_the_gathered_mean() {
    let mut network = start_fleet(9, Finish::Gather, true);
    network.run_for(15.0);
    assert_eq!(count_ratio_sites(&network), 0);
    network.run_for(50.0);
    assert_eq!(count_ratio_sites(&network), 9);
    network.hosts[4] = network.start_host(4);
    network.run_for(8.0);
    assert_eq!(count_ratio_sites(&network), 8);
    network.run_for(60.0);
    assert_eq!(count_ratio_sites(&network), 9);
}

#[test]
fn gathered_mean_stands_in_on_a_ring_that_mixes_too_slowly() {
    let mut network = start_fleet(24, Finish::Gather, false);
    network.run_for(65.0);
    assert_eq!(count_ratio_sites(&network), 0);
}

#[test]
fn diffuse_follows_the_command_and_covers_for_a_lost_site() {
    let mut network = start_fleet(9, Finish::Diffuse, true);
    network.run_for(25.0);
    network.submit_setpoint(9, network.build_setpoint(1, COMMAND_W, 600_000));
    network.run_for(1.0);
    network.assert_power(0..9, COMMAND_W);
    network.hosts[8].is_paused = true;
    network.run_for(10.0);
    network.assert_power(0..8, COMMAND_W);

    // A down link carries only probes and handshakes.
    network.capture = Some(Vec::new());
    network.run_for(5.0);
    let datagrams = network.capture.take().unwrap();
    let probe_count = (datagrams.iter())
        .filter(|(sender, recipient, _)| (*sender, *recipient) == (0, 8))
        .count();
    assert!(
        probe_count < 25,
        "{probe_count} datagrams, expected fewer than the exchanges of one instance"
    );
}

#[test]
fn fault_between_epochs_that_leaves_a_site_one_link_spoils_at_most_one_instance() {
    for delay_s in 0..8 {
        let mut manifest = build_manifest(9, Finish::Diffuse, true);
        manifest.parameters.epoch_period_ms = 2_000;
        let mut network = Network::start(manifest);
        network.run_for(50.0 + f64::from(delay_s));
        let count_vetoes =
            |network: &Network| network.hosts[0].node.get_counters().vetoed_instances;
        let previous_count = count_vetoes(&network);
        network
            .blocked
            .extend((1..8).flat_map(|index| [(index, 8), (8, index)]));
        network.run_for(20.0);
        assert!(
            count_vetoes(&network) <= previous_count + 1,
            "delay_s {delay_s}: {} vetoes",
            count_vetoes(&network) - previous_count
        );
    }
}

/// Returns a fleet that has followed `COMMAND_W` for two instances, `phase_s` after the start of another.
fn start_diffusing_fleet(phase_s: f64) -> Network {
    let mut network = start_fleet(9, Finish::Diffuse, true);
    network.run_for(25.0);
    network.submit_setpoint(9, network.build_setpoint(1, COMMAND_W, 600_000));
    let period_s = DIFFUSION_PERIOD.as_secs_f64();
    let time_s = WALL_ORIGIN_MS as f64 / 1e3 + network.now.0 as f64 / 1e6;
    network.run_for(3.0 * period_s - time_s % period_s + phase_s);
    network
}

fn list_veto_counts(network: &Network) -> Vec<u64> {
    let hosts = network.hosts.iter();
    Vec::from_iter(hosts.map(|host| host.node.get_counters().vetoed_instances))
}

#[test]
fn site_that_loses_every_copy_of_a_veto_retracts_its_lease_in_the_next_instance() {
    let mut network = start_diffusing_fleet(2.25);
    let previous_counts = list_veto_counts(&network);
    // The gateway no longer hears its only peer, and vetoes the instance at 3.625 s.
    network.blocked.push((0, 9));
    network.run_for(1.3);
    network.blocked.extend((0..9).map(|index| (index, 2)));
    network.run_for(0.4);
    network.blocked.clear();
    network.run_for(0.41);
    assert_eq!(list_veto_counts(&network)[2], previous_counts[2]);
    network.run_for(1.0);
    for (index, count) in list_veto_counts(&network).into_iter().enumerate() {
        assert_eq!(count, previous_counts[index] + 1, "node {index}");
    }
}

#[test]
fn site_that_is_late_for_an_instance_is_not_covered_while_it_delivers() {
    for pause_s in [0.4, 0.8] {
        let mut network = start_diffusing_fleet(-0.05);
        network.hosts[4].is_paused = true;
        network.run_for(pause_s);
        network.hosts[4].is_paused = false;
        for _ in 0..20 {
            network.run_for(0.5);
            let total_w: i64 = network.hosts.iter().map(|host| host.power.0).sum();
            assert!(
                (total_w - COMMAND_W).abs() <= COMMAND_W / 100,
                "pause_s {pause_s}: total power is {total_w} W"
            );
        }
    }
}

#[test]
fn diffuse_follows_the_gathered_totals_where_it_cannot_converge() {
    let mut network = start_fleet(24, Finish::Diffuse, false);
    network.run_for(25.0);
    network.submit_setpoint(24, network.build_setpoint(1, COMMAND_W, 600_000));
    network.run_for(1.0);
    for _ in 0..150 {
        network.run_for(0.1);
        network.assert_power(0..24, COMMAND_W);
        assert!(network.hosts.iter().all(|host| host.power.0 >= 0));
    }
    assert!(network.hosts[0].node.get_counters().vetoed_instances > 3);
    let metered_w = network.hosts[24].observer.round.unwrap().metered_power.0;
    assert!(
        (metered_w - COMMAND_W).abs() <= COMMAND_W / 100,
        "{metered_w} W"
    );
}
