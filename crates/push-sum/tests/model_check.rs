//! Explores every interleaving of an epoch on small meshes.
//!
//! A message is the sender's whole link state, so the network is modelled as the set of all messages
//! ever sent, any of which may arrive at any time or never. That covers loss, duplication,
//! reordering and crashes. Any node may also suspect any link at any time.

use nexbridge_push_sum::{Epoch, LaneWidth, MaskSettings, Mass, Message, Settings};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use stateright::{Checker, Model, Property};

const SETTINGS: Settings<1> = Settings {
    lane_width: LaneWidth::Bits64,
    masks: MaskSettings {
        node_scale: [1 << 40],
        link_scale: [1 << 50],
        decay_per_256: 128,
    },
    exchange_count: 2,
    is_gathering: true,
};

struct MeshModel {
    neighbors: Vec<Vec<usize>>,
    max_suspicion_count: u8,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    epochs: Vec<Option<Epoch<1>>>,
    /// Per recipient and link index: the distinct messages sent to it.
    messages: Vec<Vec<Vec<Message<1>>>>,
    suspicion_count: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Deliver {
        node: usize,
        link_index: usize,
        message: Message<1>,
    },
    Suspect {
        node: usize,
        link_index: usize,
    },
}

/// Distinct powers of two, so that a total identifies the nodes in it.
fn get_input(node: usize) -> i64 {
    1 << (20 + node)
}

impl MeshModel {
    fn join_epoch(&self, node: usize, rng: &mut ChaCha8Rng) -> Epoch<1> {
        Epoch::new(
            SETTINGS,
            Mass([get_input(node)]),
            &vec![true; self.neighbors[node].len()],
            node == 0,
            rng,
        )
    }

    fn send_messages(&self, state: &mut State, node: usize) {
        for (link_index, peer) in self.neighbors[node].iter().enumerate() {
            let Some(message) = state.epochs[node]
                .as_mut()
                .and_then(|epoch| epoch.poll_message(link_index))
            else {
                continue;
            };
            let peer_link_index = self.neighbors[*peer]
                .iter()
                .position(|other| *other == node)
                .unwrap();
            let messages = &mut state.messages[*peer][peer_link_index];
            if !messages.contains(&message) {
                messages.push(message);
            }
        }
    }

    fn can_progress(&self, state: &State) -> bool {
        let mut actions = Vec::new();
        self.actions(state, &mut actions);
        let mut deliveries = actions
            .into_iter()
            .filter(|action| matches!(action, Action::Deliver { .. }));
        deliveries.any(|action| self.next_state(state, action).is_some())
    }
}

fn get_total(state: &State) -> Option<i64> {
    Some(state.epochs[0].as_ref()?.get_total()?.0[0])
}

fn sum_counted_inputs(state: &State) -> i64 {
    let is_counted = |node: &usize| state.epochs[*node].as_ref().is_some_and(Epoch::is_counted);
    (0..state.epochs.len())
        .filter(is_counted)
        .map(get_input)
        .sum()
}

impl Model for MeshModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let messages = self
            .neighbors
            .iter()
            .map(|peers| vec![Vec::new(); peers.len()])
            .collect();
        let mut state = State {
            epochs: vec![None; self.neighbors.len()],
            messages,
            suspicion_count: 0,
        };
        state.epochs[0] = Some(self.join_epoch(0, &mut ChaCha8Rng::seed_from_u64(0)));
        self.send_messages(&mut state, 0);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (node, links) in state.messages.iter().enumerate() {
            for (link_index, messages) in links.iter().enumerate() {
                actions.extend(messages.iter().map(|&message| Action::Deliver {
                    node,
                    link_index,
                    message,
                }));
                if state.suspicion_count < self.max_suspicion_count {
                    actions.push(Action::Suspect { node, link_index });
                }
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let (Action::Deliver {
            node, link_index, ..
        }
        | Action::Suspect { node, link_index }) = action;
        let mut rng = ChaCha8Rng::seed_from_u64(node as u64 + 1);
        match action {
            Action::Deliver { message, .. } => {
                if state.epochs[node].is_none() && message.is_offer() {
                    state.epochs[node] = Some(self.join_epoch(node, &mut rng));
                    self.send_messages(&mut state, node);
                }
                state.epochs[node]
                    .as_mut()?
                    .handle_message(link_index, &message, &mut rng);
            }
            Action::Suspect { .. } => state.epochs[node]
                .as_mut()?
                .handle_link_failure(link_index, &mut rng),
        }
        self.send_messages(&mut state, node);
        if state == *before {
            return None;
        }
        state.suspicion_count += u8::from(matches!(action, Action::Suspect { .. }));
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // This also holds in every later state, so no node can become counted after the total exists.
            Property::always("the total is the sum of the counted inputs", |_, state| {
                get_total(state).is_none_or(|total| total == sum_counted_inputs(state))
            }),
            Property::always(
                "the epoch finishes if messages keep arriving",
                |model: &Self, state| get_total(state).is_some() || model.can_progress(state),
            ),
            Property::sometimes("every node is counted", |model: &Self, state| {
                get_total(state) == Some((0..model.neighbors.len()).map(get_input).sum())
            }),
            Property::sometimes("a node that has joined is not counted", |_, state| {
                get_total(state).is_some()
                    && state
                        .epochs
                        .iter()
                        .flatten()
                        .any(|epoch| !epoch.is_counted())
            }),
        ]
    }
}

fn check_mesh(neighbors: Vec<Vec<usize>>, max_suspicion_count: u8) {
    let checker = MeshModel {
        neighbors,
        max_suspicion_count,
    }
    .checker()
    .threads(2)
    .spawn_dfs()
    .join();
    println!("{} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn triangle_is_exact_under_any_suspicions() {
    check_mesh(vec![vec![1, 2], vec![0, 2], vec![0, 1]], 6);
}

#[test]
fn square_is_exact_under_two_suspicions() {
    check_mesh(vec![vec![1, 3], vec![0, 2], vec![1, 3], vec![0, 2]], 2);
}
