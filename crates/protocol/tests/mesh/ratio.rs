//! The mean and the summed curve from ratio consensus.

use crate::network::{Network, build_ring_manifest};
use nexbridge_types::manifest::Finish;
use nexbridge_types::service::TotalsSource;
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

fn get_curve_source(network: &Network) -> TotalsSource {
    network.hosts[0].observer.round.unwrap().curve_source
}

#[test]
fn sites_use_their_own_ratio_within_seconds_of_a_start_a_loss_and_a_return() {
    for finish in [Finish::Gather, Finish::Diffuse] {
        let mut network = start_fleet(9, finish, true);
        network.run_for(20.0);
        assert_eq!(count_ratio_sites(&network), 9, "{finish:?}");
        network.submit_setpoint(9, network.build_setpoint(1, 0, 600_000));
        network.run_for(1.0);
        network.hosts[8].is_paused = true;
        network.run_for(8.0);
        assert_eq!(count_ratio_sites(&network), 8, "{finish:?}");
        network.hosts[8] = network.start_host(8);
        network.run_for(10.0);
        assert_eq!(count_ratio_sites(&network), 9, "{finish:?}");
    }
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
    network.run_for(30.0);
    assert_eq!(get_curve_source(&network), TotalsSource::Ratio);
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
fn site_that_is_late_for_an_instance_is_not_covered_while_it_delivers() {
    for (pause_s, delay_count) in [0.4, 0.8]
        .into_iter()
        .flat_map(|pause_s| (0..6).map(move |count| (pause_s, count)))
    {
        let mut network = start_fleet(9, Finish::Diffuse, true);
        network.run_for(25.0);
        network.submit_setpoint(9, network.build_setpoint(1, COMMAND_W, 600_000));
        network.run_for(10.0 + 0.5 * f64::from(delay_count));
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
        assert_eq!(get_curve_source(&network), TotalsSource::Gather);
    }
    let metered_w = network.hosts[24].observer.round.unwrap().metered_power.0;
    assert!(
        (metered_w - COMMAND_W).abs() <= COMMAND_W / 100,
        "{metered_w} W"
    );
}
