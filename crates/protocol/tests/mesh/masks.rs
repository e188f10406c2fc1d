//! What a neighbor can read from a site's reports.

use crate::network::{Network, build_ring_manifest};
use nexbridge_protocol::Direction;
use nexbridge_protocol::wire::datagram::LinkHeader;
use nexbridge_protocol::wire::frame::Frame;
use nexbridge_push_sum::gather::{GatherMessage, Reset, Role, Sum};
use nexbridge_types::NodeId;
use std::sync::mpsc::{Receiver, channel};

#[derive(Debug, PartialEq)]
enum Observation {
    /// A report in which the observer can cancel every mask, and that counts one site.
    UnmaskedInput,
    Withdrawal,
}

/// Site 0 observes site 1, whose other neighbors are sites 2 and 3.
fn start_observed_network() -> (Network, Receiver<Observation>) {
    let mut manifest = build_ring_manifest(4, 1);
    manifest
        .links
        .retain(|link| *link != (NodeId(0), NodeId(3)));
    manifest.links.push((NodeId(1), NodeId(3)));
    let mut network = Network::start(manifest);
    let (sender, observations) = channel();
    let mut own_seeds = Vec::new();
    network.hosts[0]
        .node
        .set_plaintext_tap(Box::new(move |_, peer, direction, plaintext| {
            let mut frames = &plaintext[LinkHeader::LENGTH..];
            while peer == NodeId(1) && !frames.is_empty() {
                let Frame::Epoch(frame) = Frame::decode(&mut frames).unwrap() else {
                    continue;
                };
                match (direction, frame.message) {
                    (Direction::Sent, GatherMessage::State(state)) => own_seeds.push(state.seed),
                    (Direction::Received, GatherMessage::State(state)) => {
                        let Role::Child(sum) = state.role else {
                            continue;
                        };
                        let is_unmasked = |seed: &u64| {
                            let report = sum + Sum::derive_mask(*seed, state.seed, sum.lane_count);
                            report.check == 0
                                && report.lanes[nexbridge_dispatch::SITE_COUNT_LANE] == 1
                        };
                        if own_seeds.iter().any(is_unmasked) {
                            sender.send(Observation::UnmaskedInput).unwrap();
                        }
                    }
                    (Direction::Received, GatherMessage::Reset(Reset::Withdrawal(_))) => {
                        sender.send(Observation::Withdrawal).unwrap();
                    }
                    _ => {}
                }
            }
        }));
    (network, observations)
}

/// A hostile neighbor gets the same effect with an epoch that only the site admits.
#[test]
fn site_withdraws_from_an_epoch_that_its_other_neighbors_refuse() {
    let (mut network, observations) = start_observed_network();
    for trial in 0..30 {
        let count_joined = |network: &Network| network.hosts[0].node.get_counters().epochs_joined;
        let joined_count = count_joined(&network);
        while count_joined(&network) == joined_count {
            network.run_for(0.005);
        }
        // A process refuses every epoch that is older than itself.
        for index in [2, 3] {
            network.hosts[index] = network.start_host(index);
        }
        network.run_for(3.0);
        let observed = Vec::from_iter(observations.try_iter());
        assert!(
            observed.contains(&Observation::Withdrawal)
                && !observed.contains(&Observation::UnmaskedInput),
            "trial {trial}: {observed:?}"
        );
    }
}

#[test]
fn site_stays_counted_over_its_last_live_link_and_so_reveals_its_input() {
    let (mut network, observations) = start_observed_network();
    network.partition(&[2, 3]);
    network.run_for(4.0);
    assert_eq!(observations.try_recv(), Ok(Observation::UnmaskedInput));
    assert_eq!(network.get_site_count(1), Some(2));
}
