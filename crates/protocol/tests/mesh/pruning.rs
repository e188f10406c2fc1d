//! Offers without a redundant announcement.

use crate::network::{Network, build_ring_manifest};
use nexbridge_protocol::Direction;
use nexbridge_protocol::wire::datagram::LinkHeader;
use nexbridge_protocol::wire::frame::Frame;
use nexbridge_types::NodeId;
use std::sync::mpsc::channel;
use std::time::Duration;

/// Returns a ring of five, in which the offers of sites 2 and 3 cross.
fn start_ring(link_delay_ms: u64) -> Network {
    let mut network = Network::start(build_ring_manifest(5, 1));
    network.link_delay = Duration::from_millis(link_delay_ms);
    network.run_for(15.0);
    network
}

/// Runs for `duration_s`, and counts the announcements that site 3 receives from site 2.
fn count_announcements(network: &mut Network, duration_s: f64) -> usize {
    let (sender, receiver) = channel();
    (network.hosts[3].node).set_plaintext_tap(Box::new(move |_, peer, direction, plaintext| {
        let frame = Frame::decode(&mut &plaintext[LinkHeader::LENGTH..]);
        if matches!(frame, Ok(Frame::Epoch(frame)) if frame.announcement.is_some()) {
            sender.send((peer, direction)).ok();
        }
    }));
    network.run_for(duration_s);
    (receiver.try_iter())
        .filter(|source| *source == (NodeId(2), Direction::Received))
        .count()
}

#[test]
fn redundant_link_carries_no_announcement_until_the_other_route_fails() {
    let mut network = start_ring(20);
    assert_eq!(count_announcements(&mut network, 5.0), 0);
    let before = network.hosts[3].node.get_counters();
    network.blocked.extend([(3, 4), (4, 3)]);
    assert!(count_announcements(&mut network, 5.0) >= 10);
    let after = network.hosts[3].node.get_counters();
    assert!(after.epochs_joined - before.epochs_joined >= 10);
    assert_eq!(after.epochs_initiated, before.epochs_initiated);
    assert_eq!(network.get_site_count(3), Some(5));
}

#[test]
fn slow_link_carries_every_announcement() {
    assert_eq!(count_announcements(&mut start_ring(100), 5.0), 10);
}
