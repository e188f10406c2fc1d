//! A site whose release lacks the level of its manifest.

use crate::network::{Network, build_ring_manifest};
use nexbridge_types::{Channel, Level, NodeId, SUPPORTED_LEVELS, ServiceOutput};

/// Returns a ring of four in which site 1 has just become outdated.
fn start_ring() -> Network {
    let mut network = Network::start(build_ring_manifest(4, 1));
    network.submit_setpoint(4, network.build_setpoint(1, 600_000, 60_000));
    network.run_for(5.0);
    network.assert_power([1], 150_000);
    let mut manifest = network.hosts[1].node.get_manifest().clone();
    manifest.parameters.protocol_level = Level(SUPPORTED_LEVELS.highest.0 + 1);
    network.hosts[1].observer.output = Some(ServiceOutput::ApplyManifest(Box::new(manifest)));
    network.run_for(0.005);
    network
}

#[test]
fn outdated_site_hands_over_its_power_and_stays_counted() {
    let mut network = start_ring();
    network.run_for(15.0);
    network.assert_power([1], 0);
    network.assert_power([0, 2, 3], 600_000);
    assert_eq!(network.get_site_count(4), Some(4));
}

#[test]
fn outdated_site_keeps_only_the_channels_that_need_no_level() {
    for (channel, expected_count) in [(Channel::Settlement, 0), (Channel::Stop, 1)] {
        let mut network = start_ring();
        assert_eq!(network.hosts[1].observer.link_down_count, 2);
        for (index, peer) in [(0, NodeId(1)), (1, NodeId(0))] {
            let (observer, payload) = (&mut network.hosts[index].observer, vec![7]);
            observer.channel = Some(channel);
            observer.output = Some(ServiceOutput::SendReliable { peer, payload });
        }
        network.run_for(1.0);
        for host in &network.hosts[..2] {
            assert_eq!(host.observer.payloads.len(), expected_count, "{channel:?}");
        }
    }
}
