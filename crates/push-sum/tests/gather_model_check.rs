//! Explores every interleaving of a gather on small meshes.
//!
//! The network is the set of all messages ever sent, any of which may arrive at any time or never.
//! That covers loss, duplication, reordering and crashes. Any node may also time out on any link at
//! any time, up to a bound on the number of timeouts.

use nexbridge_push_sum::gather::{Gather, GatherMessage, LinkSets, Reset, Role, Sum};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use stateright::{Checker, Model, Property};

type SmallGather = Gather<1, 5>;
type Message = GatherMessage<Sum<1>>;

struct MeshModel {
    neighbors: Vec<Vec<usize>>,
    max_timeout_count: u8,
    /// Whether a link that times out or is reset still counts as live, so that nodes withdraw.
    are_links_live: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    gathers: Vec<Option<SmallGather>>,
    /// Per recipient and link index: the messages that can still change the recipient.
    messages: Vec<Vec<Vec<Message>>>,
    timeout_count: u8,
    /// Per node: the links on which it has reported a sum.
    report_links: Vec<u8>,
    /// Whether a report was a node's input under the mask of the link that carried it, and no other.
    is_input_exposed: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Deliver(usize, usize, Message),
    TimeOut(usize, usize),
}

/// Each node has four bits of the lane, so that a total shows how often it counts each node.
fn get_input(node: usize) -> i32 {
    1 << (4 * node)
}

fn get_total(state: &State) -> Option<i32> {
    Some(state.gathers[0].as_ref()?.get_total()?[0])
}

impl MeshModel {
    fn build_link_sets(&self, node: usize) -> LinkSets {
        let link_count = self.neighbors[node].len();
        let up = (1 << link_count) - 1;
        LinkSets {
            link_count,
            up,
            interrupted: 0,
            live: if self.are_links_live { up } else { 0 },
            has_loss_bursts: false,
        }
    }

    fn join_gather(&self, node: usize, is_initiator: bool) -> SmallGather {
        let links = self.build_link_sets(node);
        let mut rng = ChaCha8Rng::seed_from_u64(node as u64);
        Gather::new(&[get_input(node)], links, is_initiator, &mut rng)
    }

    fn get_seed(&self, node: usize, link_index: usize) -> u64 {
        match self.join_gather(node, true).poll_message(link_index) {
            Some(GatherMessage::State(offer)) => offer.seed,
            _ => unreachable!("an initiator sends an offer on every link"),
        }
    }

    fn send_messages(&self, state: &mut State, node: usize) {
        for (link_index, &peer) in self.neighbors[node].iter().enumerate() {
            let gather = state.gathers[node].as_mut().unwrap();
            let Some(mut message) = gather.poll_message(link_index) else {
                continue;
            };
            let peer_link_index = self.neighbors[peer]
                .iter()
                .position(|other| *other == node)
                .unwrap();
            // Acknowledgements only stop retransmissions, which this network does not need.
            match &mut message {
                GatherMessage::Reset(Reset::Acknowledgement) => continue,
                GatherMessage::Reset(_) => {}
                GatherMessage::State(link_state) => {
                    link_state.acknowledged_version = 0;
                    link_state.needs_acknowledgement = false;
                    if let Role::Child(sum) = link_state.role {
                        let mask = Sum::derive_mask(
                            self.get_seed(peer, peer_link_index),
                            link_state.seed,
                            1,
                        );
                        state.is_input_exposed |= (sum + mask).lanes == [get_input(node)];
                        state.report_links[node] |= 1 << link_index;
                    }
                }
            }
            let messages = &mut state.messages[peer][peer_link_index];
            if !messages.contains(&message) {
                messages.push(message);
            }
        }
    }

    fn can_progress(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        self.actions(state, &mut actions);
        (actions.into_iter()).any(|action| {
            matches!(action, Action::Deliver(..)) && self.next_state(state, action).is_some()
        })
    }

    fn iterate_counted_peers(&self, state: &State, node: usize) -> impl Iterator<Item = usize> {
        let links = state.gathers[node]
            .as_ref()
            .map_or(0, Gather::get_summed_links);
        let peers = self.neighbors[node].iter().enumerate();
        peers.filter_map(move |(index, peer)| (links >> index & 1 != 0).then_some(*peer))
    }

    /// Whether `total` counts the initiator, no node twice, and the peers of its nodes' summed links.
    fn is_exact(&self, state: &State, total: i32) -> bool {
        let is_counted = |node: usize| total & get_input(node) != 0;
        let counted_nodes = (0..self.neighbors.len()).filter(|node| is_counted(*node));
        is_counted(0)
            && total == counted_nodes.clone().map(get_input).sum::<i32>()
            && (counted_nodes.flat_map(|node| self.iterate_counted_peers(state, node)))
                .all(is_counted)
    }
}

/// Removes the messages that the recipient now ignores, which keeps the state space small.
fn remove_ignored_messages(state: &mut State) {
    for (gather, links) in state.gathers.iter().zip(&mut state.messages) {
        let Some(gather) = gather else { continue };
        for (link_index, messages) in links.iter_mut().enumerate() {
            messages.retain(|message| {
                let mut recipient = gather.clone();
                recipient.handle_message(link_index, message);
                recipient.poll_message(link_index);
                recipient != *gather
            });
        }
    }
}

impl Model for MeshModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let build_inboxes = |peers: &Vec<usize>| vec![Vec::new(); peers.len()];
        let mut state = State {
            gathers: vec![None; self.neighbors.len()],
            messages: self.neighbors.iter().map(build_inboxes).collect(),
            timeout_count: 0,
            report_links: vec![0; self.neighbors.len()],
            is_input_exposed: false,
        };
        state.gathers[0] = Some(self.join_gather(0, true));
        self.send_messages(&mut state, 0);
        vec![state]
    }

    /// The total is final and counted links only become fewer, so a finished gather needs no successors.
    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if get_total(state).is_some() {
            return;
        }
        for (node, links) in state.messages.iter().enumerate() {
            for (link_index, messages) in links.iter().enumerate() {
                actions.extend(
                    messages
                        .iter()
                        .map(|message| Action::Deliver(node, link_index, *message)),
                );
                if state.timeout_count < self.max_timeout_count {
                    actions.push(Action::TimeOut(node, link_index));
                }
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let (Action::Deliver(node, link_index, _) | Action::TimeOut(node, link_index)) = action;
        let gather = &mut state.gathers[node];
        match action {
            Action::Deliver(.., message) => {
                if matches!(message, GatherMessage::State(_)) {
                    gather.get_or_insert_with(|| self.join_gather(node, false));
                }
                gather.as_mut()?.handle_message(link_index, &message);
            }
            Action::TimeOut(..) => gather
                .as_mut()?
                .handle_link_failure(link_index, self.build_link_sets(node)),
        }
        self.send_messages(&mut state, node);
        remove_ignored_messages(&mut state);
        if state == *before {
            return None;
        }
        state.timeout_count += u8::from(matches!(action, Action::TimeOut(..)));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(
                "the total is exact and counts every adopter",
                |model: &Self, state: &State| {
                    get_total(state).is_none_or(|total| model.is_exact(state, total))
                },
            ),
            Property::sometimes("every node is counted", |model: &Self, state: &State| {
                get_total(state) == Some((0..model.neighbors.len()).map(get_input).sum())
            }),
        ];
        if self.are_links_live {
            properties.push(Property::always(
                "no input is exposed",
                |_, state: &State| !state.is_input_exposed,
            ));
        } else {
            properties.extend([
                Property::always(
                    "the gather finishes if messages keep arriving",
                    |model: &Self, state| get_total(state).is_some() || model.can_progress(state),
                ),
                Property::sometimes("an input is exposed on a last link", |_, state: &State| {
                    state.is_input_exposed
                }),
                Property::sometimes("a node reports to two parents", |_, state: &State| {
                    get_total(state).is_some()
                        && state
                            .report_links
                            .iter()
                            .any(|links| links.count_ones() > 1)
                }),
            ]);
        }
        properties
    }
}

fn check_mesh(neighbors: &[&[usize]], max_timeout_count: u8, are_links_live: bool) {
    let model = MeshModel {
        neighbors: neighbors.iter().map(|peers| peers.to_vec()).collect(),
        max_timeout_count,
        are_links_live,
    };
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

const TRIANGLE: &[&[usize]] = &[&[1, 2], &[0, 2], &[0, 1]];
const SQUARE: &[&[usize]] = &[&[1, 3], &[0, 2], &[1, 3], &[0, 2]];

#[test]
fn triangle_is_exact_under_two_timeouts() {
    check_mesh(TRIANGLE, 2, false);
}

#[test]
fn square_is_exact_under_one_timeout() {
    check_mesh(SQUARE, 1, false);
}

#[test]
fn square_with_live_links_exposes_no_input() {
    check_mesh(SQUARE, 1, true);
}
