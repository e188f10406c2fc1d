//! Paths that drop long datagrams or have a low rate.

use crate::network::Network;
use nexbridge_types::{Channel, NodeId, ServiceOutput};
use std::time::Duration;

const SITE_COUNT: u32 = 10;
/// The site whose path a test changes, and one of its neighbors.
const SITE: usize = 5;
const NEIGHBOR: usize = 6;

fn send_reliable(network: &mut Network, sender: usize, recipient: usize, payload: Vec<u8>) {
    let peer = NodeId(recipient as u32);
    network.hosts[sender].observer.output = Some(ServiceOutput::SendReliable { peer, payload });
    network.run_for(0.005);
}

#[test]
fn messages_cross_a_path_that_silently_drops_long_datagrams() {
    let cases = [
        (1_232, None),
        (1_172, Some(660)),
        (900, Some(660)),
        (548, Some(528)),
    ];
    for (path_length, expected_length) in cases {
        let mut network = Network::start_dense(SITE_COUNT, 20);
        network.machines[SITE].max_datagram_lengths = [Some(path_length); 2];
        let payload = Vec::from_iter((0..50_000).map(|index| (index % 251) as u8));
        let sent_before = network.hosts[SITE].node.get_counters().bytes_sent;
        for (sender, recipient) in [(SITE, NEIGHBOR), (NEIGHBOR, SITE)] {
            send_reliable(&mut network, sender, recipient, payload.clone());
        }
        network.run_for(6.0);
        for index in [SITE, NEIGHBOR] {
            let payloads = &network.hosts[index].observer.payloads;
            assert!(
                *payloads == [payload.clone()],
                "path of {path_length} bytes"
            );
        }
        let node = &network.hosts[SITE].node;
        let sent_length = node.get_counters().bytes_sent - sent_before;
        assert!(sent_length < 150_000, "{sent_length} bytes were sent");
        let links = node.get_link_statuses();
        let link = (links.iter()).find(|link| link.peer == NodeId(NEIGHBOR as u32));
        assert_eq!(link.unwrap().max_datagram_length, expected_length);
        assert_eq!(network.get_site_count(SITE), Some(SITE_COUNT));
    }
}

#[test]
fn membership_service_learns_the_limit_of_a_path_and_its_expiry() {
    let mut network = Network::start_dense(SITE_COUNT, 20);
    network.hosts[SITE].observer.channel = Some(Channel::Membership);
    network.machines[SITE].max_datagram_lengths = [Some(900); 2];
    send_reliable(&mut network, SITE, NEIGHBOR, vec![0; 5_000]);
    network.run_for(6.0);
    network.machines[SITE].max_datagram_lengths = [None; 2];
    network.run_for(600.0);
    let expected = [Some(660), None].map(|length| (NodeId(NEIGHBOR as u32), length));
    assert_eq!(network.hosts[SITE].observer.path_limits, expected);
}

/// The site usually receives about 30 kbit/s.
#[test]
fn throttled_site_drains_its_queues_and_stays_in_service() {
    const NEIGHBORS: [usize; 6] = [2, 3, 4, 6, 7, 8];
    for (rate_bit_s, message_length) in
        [(64_000, 0), (64_000, 3_000), (80_000, 20_000), (48_000, 0)]
    {
        let mut network = Network::start_dense(SITE_COUNT, 20);
        network.machines[SITE].rate_bit_s = Some(rate_bit_s);
        for neighbor in NEIGHBORS {
            send_reliable(&mut network, SITE, neighbor, vec![0; message_length]);
            send_reliable(&mut network, neighbor, SITE, vec![0; message_length]);
        }
        network.run_for(90.0);
        assert_eq!(network.hosts[SITE].observer.payloads.len(), NEIGHBORS.len());
        for _ in 0..30 {
            network.run_for(1.0);
            let delays = (network.machines[SITE].queue_ends).map(|end| end - network.now);
            let round = network.hosts[SITE].observer.round;
            assert!(
                delays.iter().all(|delay| *delay < Duration::from_secs(1))
                    && round.is_some_and(|round| round.is_in_service),
                "queues of {delays:?} at {rate_bit_s} bit/s after messages of {message_length} bytes"
            );
        }
    }
}
