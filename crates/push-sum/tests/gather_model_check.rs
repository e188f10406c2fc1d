//! Explores every interleaving of a gather on small meshes.
//!
//! The network is the set of all messages ever sent, any of which may arrive at any time or never.
//! That covers loss, duplication, reordering and crashes. Any node may also time out on any link at
//! any time, up to a bound on the number of timeouts.

use nexbridge_push_sum::gather::{Gather, GatherMessage, LinkSets, LinkState, Role, Sum};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use stateright::{Checker, Model, Property};

type Message = GatherMessage<Sum<1>>;

struct MeshModel {
    neighbors: Vec<Vec<usize>>,
    max_timeout_count: u8,
    /// Whether a link that times out or is reset still counts as live, so that nodes withdraw.
    are_links_live: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    gathers: Vec<Option<Gather<1>>>,
    /// Per recipient and link index: the messages that can still change the recipient.
    messages: Vec<Vec<Vec<Message>>>,
    timeout_count: u8,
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
    fn get_live_links(&self, node: usize) -> u64 {
        u64::from(self.are_links_live) * ((1 << self.neighbors[node].len()) - 1)
    }

    fn join_gather(&self, node: usize) -> Gather<1> {
        let links = LinkSets {
            link_count: self.neighbors[node].len(),
            up: u64::MAX,
            live: self.get_live_links(node),
            has_loss_bursts: false,
        };
        let mut rng = ChaCha8Rng::seed_from_u64(node as u64);
        Gather::new([get_input(node)], links, node == 0, &mut rng)
    }

    fn send_messages(&self, state: &mut State, node: usize) {
        for (link_index, &peer) in self.neighbors[node].iter().enumerate() {
            let gather = state.gathers[node].as_mut().unwrap();
            let Some(mut message) = gather.poll_message(link_index) else {
                continue;
            };
            // Acknowledgements only stop retransmissions, which this network does not need.
            if let GatherMessage::State(link_state) = &mut message {
                *link_state = LinkState {
                    acknowledged_version: 0,
                    needs_acknowledgement: false,
                    ..*link_state
                };
            }
            let peer_link_index = self.neighbors[peer].iter().position(|other| *other == node);
            let messages = &mut state.messages[peer][peer_link_index.unwrap()];
            let is_reset = |message: &Message| matches!(message, GatherMessage::Reset(_));
            let is_repeat = (messages.iter())
                .any(|sent| *sent == message || (is_reset(sent) && is_reset(&message)));
            if !is_repeat {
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
            .map_or(0, Gather::get_counted_links);
        let peers = self.neighbors[node].iter().enumerate();
        peers.filter_map(move |(index, peer)| (links >> index & 1 != 0).then_some(*peer))
    }

    /// Whether `total` counts the initiator, no node twice, and the peers of its nodes' counted links.
    fn is_exact(&self, state: &State, total: i32) -> bool {
        let is_counted = |node: usize| total & get_input(node) != 0;
        let counted_nodes = (0..self.neighbors.len()).filter(|node| is_counted(*node));
        is_counted(0)
            && total == counted_nodes.clone().map(get_input).sum::<i32>()
            && (counted_nodes.flat_map(|node| self.iterate_counted_peers(state, node)))
                .all(is_counted)
    }

    /// Whether a report is a node's input under the mask of the link that carries it, and no other.
    fn is_input_exposed(&self, state: &State) -> bool {
        let get_seed = |messages: &[Message]| {
            messages.iter().find_map(|message| match message {
                GatherMessage::State(link_state) => Some(link_state.seed),
                GatherMessage::Reset(_) => None,
            })
        };
        (0..self.neighbors.len()).any(|node| {
            self.neighbors[node]
                .iter()
                .enumerate()
                .any(|(link_index, &peer)| {
                    let peer_link_index =
                        self.neighbors[peer].iter().position(|other| *other == node);
                    let Some(seed) = get_seed(&state.messages[peer][peer_link_index.unwrap()])
                    else {
                        return false;
                    };
                    state.messages[node][link_index]
                        .iter()
                        .any(|message| match *message {
                            GatherMessage::State(LinkState {
                                role: Role::Child(sum),
                                seed: peer_seed,
                                ..
                            }) => {
                                (sum + Sum::derive_mask(seed, peer_seed)).lanes == [get_input(peer)]
                            }
                            _ => false,
                        })
                })
        })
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
        };
        state.gathers[0] = Some(self.join_gather(0));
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
                    gather.get_or_insert_with(|| self.join_gather(node));
                }
                gather.as_mut()?.handle_message(link_index, &message);
            }
            Action::TimeOut(..) => gather
                .as_mut()?
                .reset_link(link_index, self.get_live_links(node)),
        }
        self.send_messages(&mut state, node);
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
                |model: &Self, state| !model.is_input_exposed(state),
            ));
        } else {
            properties.extend([
                Property::always(
                    "the gather finishes if messages keep arriving",
                    |model: &Self, state| get_total(state).is_some() || model.can_progress(state),
                ),
                Property::sometimes("an input is exposed on a last link", Self::is_input_exposed),
                Property::sometimes(
                    "a node reports again to another parent",
                    |model: &Self, state: &State| {
                        let has_report = |messages: &Vec<Message>| {
                            (messages.iter()).any(|message| {
                                matches!(
                                    message,
                                    GatherMessage::State(LinkState {
                                        role: Role::Child(_),
                                        ..
                                    })
                                )
                            })
                        };
                        let report_count = state
                            .messages
                            .iter()
                            .flatten()
                            .filter(|messages| has_report(messages))
                            .count();
                        get_total(state).is_some() && report_count >= model.neighbors.len()
                    },
                ),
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
const DIAMOND: &[&[usize]] = &[&[1, 3], &[0, 2, 3], &[1, 3], &[0, 1, 2]];

#[test]
fn triangle_is_exact_under_two_timeouts() {
    check_mesh(TRIANGLE, 2, false);
}

#[test]
fn square_is_exact_under_one_timeout() {
    check_mesh(SQUARE, 1, false);
}

#[test]
fn diamond_with_live_links_exposes_no_input() {
    check_mesh(DIAMOND, 1, true);
}
