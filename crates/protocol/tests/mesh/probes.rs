//! A gateway's probes restart the retransmission timers of its links.

use crate::network::{Network, build_ring_manifest};
use nexbridge_types::{NodeId, ServiceOutput};
use std::time::Duration;

const GATEWAY_INDEX: usize = 4;

/// Drops the datagram that `send_frame` causes from the gateway to its only entry site, site 0. Then runs for three
/// round trips and two probe periods.
fn run_with_lost_frame(link_delay_ms: u64, send_frame: impl FnOnce(&mut Network)) -> Network {
    let mut network = Network::start(build_ring_manifest(4, 1));
    network.link_delay = Duration::from_millis(link_delay_ms);
    // A link counts as slow by its least round trip since the start.
    for index in 0..=GATEWAY_INDEX {
        network.hosts[index] = network.start_host(index);
    }
    network.run_for(15.0);
    network.blocked.push((GATEWAY_INDEX, 0));
    send_frame(&mut network);
    network.run_for(0.005);
    network.blocked.clear();
    network.run_for(6e-3 * link_delay_ms as f64 + 0.25);
    network
}

#[test]
fn gateway_repeats_a_lost_segment_at_any_round_trip() {
    for link_delay_ms in [20, 70, 100, 150] {
        let network = run_with_lost_frame(link_delay_ms, |network| {
            let (peer, payload) = (NodeId(0), vec![1]);
            network.hosts[GATEWAY_INDEX].observer.output =
                Some(ServiceOutput::SendReliable { peer, payload });
        });
        let payloads = &network.hosts[0].observer.payloads;
        assert_eq!(*payloads, [[1]], "link_delay_ms = {link_delay_ms}");
    }
}

#[test]
fn gateway_repeats_a_lost_setpoint_at_any_round_trip() {
    for link_delay_ms in [20, 70, 100, 150] {
        let network = run_with_lost_frame(link_delay_ms, |network| {
            network.submit_setpoint(GATEWAY_INDEX, network.build_setpoint(1, 600_000, 60_000));
        });
        let setpoint = network.hosts[0].node.get_setpoint(network.now);
        assert!(setpoint.is_some(), "link_delay_ms = {link_delay_ms}");
    }
}
