//! Authentication, replay protection, rekeying and address changes.

use crate::network::{Network, build_ring_manifest};
use nexbridge_protocol::wire::DatagramError;
use nexbridge_protocol::wire::WIRE_VERSION;
use nexbridge_protocol::wire::datagram::Kind;
use nexbridge_types::service::{Contact, MAX_SEALED_MESSAGE_LENGTH};
use nexbridge_types::{Channel, Instant, NodeId, SecretKey, Service, ServiceEvent, ServiceOutput};
use std::net::SocketAddr;

fn capture_datagrams(
    network: &mut Network,
    seconds: f64,
    sender: usize,
    recipient: usize,
) -> Vec<Vec<u8>> {
    network.capture = Some(Vec::new());
    network.run_for(seconds);
    let captured = network.capture.take().unwrap().into_iter();
    captured
        .filter(|(from, to, _)| (*from, *to) == (sender, recipient))
        .map(|(.., datagram)| datagram)
        .collect()
}

#[test]
fn stalls_of_a_process_do_not_delay_the_detection_of_a_later_partition() {
    let mut network = Network::start(build_ring_manifest(6, 1));
    network.submit_setpoint(6, network.build_setpoint(1, 600_000, 60_000));
    for _ in 0..4 {
        network.hosts[3].is_paused = true;
        network.run_for(0.3);
        network.hosts[3].is_paused = false;
        network.run_for(0.25);
    }
    network.partition(&[3]);
    network.run_for(2.3);
    network.assert_power([3], 0);
    assert_eq!(network.get_site_count(6), Some(5));
    network.run_for(1.2);
    network.assert_power([0, 1, 2, 4, 5], 600_000);
}

#[test]
fn unreliable_message_arrives_once_or_never() {
    let mut network = Network::start(build_ring_manifest(4, 1));
    for (blocked, byte) in [(vec![(0, 1)], 1), (vec![], 2)] {
        network.blocked = blocked;
        let (peer, payload) = (NodeId(1), vec![byte]);
        network.hosts[0].observer.output = Some(ServiceOutput::Send { peer, payload });
        network.run_for(0.005);
    }
    network.run_for(2.0);
    assert_eq!(network.hosts[1].observer.payloads, [[2]]);
}

#[test]
fn replayed_altered_and_truncated_datagrams_are_counted_and_dropped() {
    let mut network = Network::start(build_ring_manifest(2, 1));
    let datagram = capture_datagrams(&mut network, 2.0, 0, 1).swap_remove(0);
    let (now, source) = (network.now, SocketAddr::from(([127, 0, 0, 9], 9)));
    let node = &mut network.hosts[1].node;
    assert_eq!(
        node.handle_datagram(now, source, &datagram),
        Err(DatagramError::Replayed)
    );
    for index in 0..datagram.len() {
        let mut altered = datagram.clone();
        altered[index] ^= 1;
        assert!(
            node.handle_datagram(now, source, &altered).is_err(),
            "byte {index} is not authenticated"
        );
        assert!(
            node.handle_datagram(now, source, &datagram[..index])
                .is_err()
        );
    }
    let counters = node.get_counters();
    assert_eq!(counters.replayed_datagrams, 1);
    assert_eq!(
        counters.forged_datagrams + counters.malformed_datagrams,
        2 * datagram.len() as u64
    );
    network.run_for(3.0);
    assert_eq!(
        (
            network.get_site_count(1),
            network.hosts[1].observer.link_down_count
        ),
        (Some(2), 0)
    );
}

#[test]
fn another_wire_version_is_named() {
    let mut network = Network::start(build_ring_manifest(2, 1));
    let source = network.hosts[0].address;
    let outcome = network.hosts[1]
        .node
        .handle_datagram(network.now, source, &[0x13, 0, 0, 0, 0]);
    assert_eq!(
        outcome,
        Err(DatagramError::Incompatible {
            sender: NodeId(0),
            version: 1
        })
    );
}

#[test]
fn replaying_an_earlier_process_does_not_disturb_the_link() {
    let mut network = Network::start(build_ring_manifest(2, 1));
    network.hosts[0] = network.start_host(0);
    let old_datagrams = capture_datagrams(&mut network, 3.0, 0, 1);
    network.hosts[0] = network.start_host(0);
    network.run_for(4.0);
    let (source, link_down_count) = (
        network.hosts[0].address,
        network.hosts[1].observer.link_down_count,
    );
    for datagram in &old_datagrams {
        network.hosts[1]
            .node
            .handle_datagram(network.now, source, datagram)
            .ok();
        network.run_for(0.1);
    }
    assert_eq!(
        (
            network.get_site_count(1),
            network.hosts[1].observer.link_down_count
        ),
        (Some(2), link_down_count)
    );
}

#[test]
fn replayed_handshakes_do_not_delay_the_links_of_a_restarted_site() {
    let mut network = Network::start(build_ring_manifest(3, 1));
    network.capture = Some(Vec::new());
    for index in [1, 0, 1, 2].repeat(4) {
        network.hosts[index] = network.start_host(index);
        network.run_for(1.0);
    }
    let mut handshakes = network.capture.take().unwrap();
    handshakes.retain(|(.., datagram)| datagram[0] & 15 != Kind::Data as u8);
    network.hosts[1] = network.start_host(1);
    for _ in 0..200 {
        for (sender, recipient, datagram) in &handshakes {
            let source = network.hosts[*sender].address;
            let node = &mut network.hosts[*recipient].node;
            node.handle_datagram(network.now, source, datagram).ok();
        }
        network.run_for(0.005);
    }
    let links = network.hosts[1].node.get_link_statuses();
    assert!(links.iter().all(|link| link.is_up));
}

#[test]
fn sessions_are_rekeyed_without_a_link_failure() {
    let mut network = Network::start(build_ring_manifest(1, 1));
    network.capture = Some(Vec::new());
    network.run_for(2.1 * 3600.0);
    let response_count = network
        .capture
        .iter()
        .flatten()
        .filter(|(.., datagram)| datagram[0] == WIRE_VERSION << 4 | Kind::Response as u8)
        .count();
    assert!(
        (1..=2).contains(&response_count),
        "{response_count} handshakes completed"
    );
    assert_eq!(
        (
            network.get_site_count(0),
            network.hosts[0].observer.link_down_count
        ),
        (Some(1), 0)
    );
}

#[test]
fn site_without_an_address_connects_outward_and_may_move() {
    for site in [0, 1] {
        let mut manifest = build_ring_manifest(2, 1);
        manifest.members[site].address = None;
        let mut network = Network::start(manifest);
        assert_eq!(network.get_site_count(2), Some(2));
        network.hosts[site].address.set_port(5555);
        network.run_for(4.0);
        assert_eq!(network.get_site_count(2), Some(2));
        network.hosts[1 - site] = network.start_host(1 - site);
        network.run_for(6.0);
        assert_eq!(network.get_site_count(2), Some(2));
    }
}

#[test]
fn timeouts_follow_a_sudden_rise_of_the_round_trip() {
    for delay_ms in [100, 200, 400] {
        let mut network = Network::start(build_ring_manifest(6, 1));
        network.link_delay = std::time::Duration::from_millis(delay_ms);
        let count_failures = |network: &Network| -> usize {
            (network.hosts.iter())
                .map(|host| host.observer.link_down_count)
                .sum()
        };
        network.run_for(4.0);
        let failure_count = count_failures(&network);
        network.run_for(20.0);
        assert_eq!(
            count_failures(&network),
            failure_count,
            "with a delay of {delay_ms} ms"
        );
        assert_eq!(network.get_site_count(3), Some(6));
    }
}

#[test]
fn change_of_a_link_keeps_the_sums_for_an_audit() {
    let mut network = Network::start(build_ring_manifest(4, 1));
    let history = network.hosts[2].node.get_sum_history();
    let audited_id = history.lock_epochs().back().unwrap().id;
    let mut manifest = network.hosts[2].node.get_manifest().clone();
    manifest.neighbors[0] = network.manifest.members[0].clone();
    network.hosts[2].observer.output = Some(ServiceOutput::ApplyManifest(Box::new(manifest)));
    network.run_for(3.0);
    let epochs = history.lock_epochs();
    let audited = epochs.iter().find(|epoch| epoch.id == audited_id).unwrap();
    assert_eq!(*audited.peers, [NodeId(1), NodeId(3)]);
    assert_eq!(*epochs.back().unwrap().peers, [NodeId(0), NodeId(3)]);
}

#[derive(Default)]
struct SealedInbox(Vec<(Contact, Vec<u8>)>);

impl Service for SealedInbox {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Manifest)
    }

    fn handle_event(&mut self, _now: Instant, event: &ServiceEvent) {
        if let ServiceEvent::SealedMessage { sender, payload } = event {
            self.0.push((*sender, payload.clone()));
        }
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        None
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}

#[test]
fn sealed_message_reaches_only_the_neighbor_whose_handshakes_fail_and_at_a_limited_rate() {
    let mut network = Network::start(build_ring_manifest(4, 1));
    let keys = [0, 1].map(|index| network.manifest.members[index].keys);
    network.manifest.members[1].address = None;
    network.hosts[0] = network.start_host(0);
    network.manifest.members[0].keys = SecretKey::from_bytes([99; 32]).derive_public_keys();
    network.hosts[1] = network.start_host(1);
    network.run_for(1.0);
    let payload = vec![7; MAX_SEALED_MESSAGE_LENGTH];
    network.hosts[0].observer.output = Some(ServiceOutput::SendSealed {
        recipient: Contact {
            id: NodeId(1),
            link_key: keys[1].link,
            address: None,
        },
        payload: payload.clone(),
    });
    let datagram = (capture_datagrams(&mut network, 0.005, 0, 1).into_iter())
        .find(|datagram| datagram[0] & 15 == Kind::Sealed as u8)
        .unwrap();
    let (now, source) = (network.now, network.hosts[0].address);
    let sender = Contact {
        id: NodeId(0),
        link_key: keys[0].link,
        address: Some(source),
    };
    for (index, expected_count) in [(1, 100), (2, 0)] {
        let (node, mut inbox) = (&mut network.hosts[index].node, SealedInbox::default());
        for _ in 0..200 {
            node.handle_datagram(now, source, &datagram).ok();
        }
        node.drive_services(now, &mut [&mut inbox as &mut dyn Service]);
        assert_eq!(inbox.0, vec![(sender, payload.clone()); expected_count]);
    }
}

#[test]
fn stream_of_an_unknown_channel_is_acknowledged_and_discarded() {
    let mut network = Network::start(build_ring_manifest(4, 1));
    let (peer, payload) = (NodeId(1), vec![7; 20_000]);
    network.hosts[0].observer.channel = Some(Channel::Unknown(200));
    network.hosts[0].observer.output = Some(ServiceOutput::SendReliable { peer, payload });
    network.run_for(3.0);
    assert_eq!(network.hosts[0].observer.drained_count, 1);
    assert!(network.hosts[1].observer.payloads.is_empty());
    assert_eq!(network.hosts[1].node.get_counters().malformed_datagrams, 0);
}
