//! Reliable messages across link failures and sessions.

use crate::network::{Network, build_ring_manifest};
use nexbridge_types::service::{MAX_RELIABLE_BACKLOG, MAX_RELIABLE_MESSAGE_LENGTH};
use nexbridge_types::{NodeId, ServiceOutput};

/// Sends from site 0 to site 1.
fn send_reliable(network: &mut Network, payload: Vec<u8>) {
    let peer = NodeId(1);
    network.hosts[0].observer.output = Some(ServiceOutput::SendReliable { peer, payload });
    network.run_for(0.005);
}

#[test]
fn messages_survive_a_failure_of_either_direction() {
    for blocked in [(0, 1), (1, 0)] {
        let mut network = Network::start(build_ring_manifest(4, 1));
        let expected = [vec![1; 300_000], vec![], vec![2; 10]];
        send_reliable(&mut network, expected[0].clone());
        network.run_for(0.1);
        network.blocked.push(blocked);
        send_reliable(&mut network, expected[1].clone());
        network.run_for(3.0);
        send_reliable(&mut network, expected[2].clone());
        let sender = &network.hosts[0].observer;
        assert_eq!((sender.link_down_count, sender.drained_count), (1, 0));
        network.blocked.clear();
        network.run_for(2.0);
        assert!(network.hosts[1].observer.payloads == expected);
        assert_eq!(network.hosts[0].observer.drained_count, 1);
    }
}

#[test]
fn restart_of_the_peer_discards_the_backlog() {
    let mut network = Network::start(build_ring_manifest(4, 1));
    send_reliable(&mut network, vec![1; 300_000]);
    network.run_for(0.1);
    network.hosts[1] = network.start_host(1);
    network.run_for(2.0);
    send_reliable(&mut network, vec![2]);
    network.run_for(1.0);
    assert_eq!(network.hosts[1].observer.payloads, [[2]]);
}

#[test]
fn overflow_of_the_backlog_starts_a_new_session_at_both_ends() {
    let mut network = Network::start(build_ring_manifest(4, 1));
    let get_session_counts =
        |network: &Network| [0, 1].map(|index| network.hosts[index].observer.new_session_count);
    let expected_counts = get_session_counts(&network).map(|count| count + 1);
    for _ in 0..MAX_RELIABLE_BACKLOG / MAX_RELIABLE_MESSAGE_LENGTH {
        send_reliable(&mut network, vec![1; MAX_RELIABLE_MESSAGE_LENGTH]);
    }
    network.run_for(2.0);
    assert_eq!(get_session_counts(&network), expected_counts);
    send_reliable(&mut network, vec![2]);
    network.run_for(1.0);
    assert_eq!(network.hosts[1].observer.payloads, [[2]]);
}

#[test]
fn messages_flow_again_after_a_second_process_has_used_the_key() {
    for (index, process_count) in [(0, 1), (1, 1), (1, 70)] {
        let mut network = Network::start(build_ring_manifest(4, 1));
        send_reliable(&mut network, vec![1]);
        network.run_for(1.0);
        let second = network.start_host(index);
        let original = std::mem::replace(&mut network.hosts[index], second);
        for _ in 0..process_count {
            network.hosts[index] = network.start_host(index);
            network.run_for(0.5);
        }
        network.hosts[index] = original;
        network.run_for(5.0);
        send_reliable(&mut network, vec![2]);
        network.run_for(1.0);
        assert_eq!(network.hosts[1].observer.payloads, [[1], [2]]);
    }
}
