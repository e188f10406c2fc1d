//! Convergence, conservation and masking of the mixing engine.

use nexbridge_push_sum::mixing::{DecayingMasks, Lanes, MixMessage, MixSettings, Mixer};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MASK_DEVIATION: i128 = 45_000_000;
/// The lanes are a value and a weight.
const SETTINGS: MixSettings<2> = MixSettings {
    masks: DecayingMasks {
        node_deviation: [MASK_DEVIATION, 0],
        link_deviation: [MASK_DEVIATION, 0],
        decay_per_256: 102,
    },
    max_running_sum: [i32::MAX as i128; 2],
    silence_limit: 4,
    reset_limit: 14,
};

struct Mesh {
    neighbors: Vec<Vec<usize>>,
    inputs: Vec<Lanes<2>>,
    mixers: Vec<Mixer<2>>,
    /// Nodes with a lower index have crashed.
    crashed_count: usize,
    rng: ChaCha8Rng,
}

impl Mesh {
    /// Builds the union of three random cycles.
    fn new(node_count: usize, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut neighbors = vec![Vec::new(); node_count];
        let mut cycle = Vec::from_iter(0..node_count);
        for _ in 0..3 {
            cycle.shuffle(&mut rng);
            for (index, &a) in cycle.iter().enumerate() {
                let b = cycle[(index + 1) % node_count];
                if !neighbors[a].contains(&b) {
                    neighbors[a].push(b);
                    neighbors[b].push(a);
                }
            }
        }
        let inputs = Vec::from_iter((0..node_count).map(|_| {
            let weight = rng.random_range(500_000..4_000_000);
            [weight * rng.random_range(20..80) / 100, weight]
        }));
        let mixers = (inputs.iter().zip(&neighbors))
            .map(|(input, links)| Mixer::new(*input, links.len(), SETTINGS))
            .collect();
        Self {
            neighbors,
            inputs,
            mixers,
            crashed_count: 0,
            rng,
        }
    }

    fn run_exchanges(&mut self, exchange_count: usize) {
        for _ in 0..exchange_count {
            for mixer in &mut self.mixers[self.crashed_count..] {
                mixer.run_exchange(&mut self.rng);
            }
            self.deliver_messages(0.02);
        }
    }

    fn deliver_messages(&mut self, loss: f64) {
        for sender in self.crashed_count..self.mixers.len() {
            for (link_index, &peer) in self.neighbors[sender].iter().enumerate() {
                let message = self.mixers[sender].get_message(link_index);
                let peer_index = self.neighbors[peer].iter().position(|id| *id == sender);
                if !self.rng.random_bool(loss) {
                    self.mixers[peer].handle_message(peer_index.unwrap(), message);
                }
            }
        }
    }

    /// Asserts that the running nodes hold exactly their inputs, and that each has their ratio.
    fn assert_consensus(&mut self) {
        self.deliver_messages(0.0);
        let masses = Vec::from_iter(self.mixers.iter().map(Mixer::get_mass));
        let sum_lanes = |rows: &[Lanes<2>]| {
            let running = &rows[self.crashed_count..];
            [0, 1].map(|lane| running.iter().map(|row| row[lane]).sum::<i128>())
        };
        assert_eq!(sum_lanes(&masses), sum_lanes(&self.inputs));
        let divide_lanes = |[value, weight]: Lanes<2>| value as f64 / weight as f64;
        let expected = divide_lanes(sum_lanes(&self.inputs));
        for mass in &masses[self.crashed_count..] {
            let error = (divide_lanes(*mass) - expected).abs();
            assert!(error < 2e-4, "{} nodes: error {error}", masses.len());
        }
    }
}

#[test]
fn every_ratio_converges_and_mass_is_conserved_under_loss() {
    for node_count in [2, 3, 4, 6, 50, 4000] {
        let mut mesh = Mesh::new(node_count, 1);
        mesh.run_exchanges(40);
        mesh.assert_consensus();
    }
}

#[test]
fn survivors_take_back_their_transfers_to_crashed_nodes() {
    let mut mesh = Mesh::new(500, 2);
    mesh.run_exchanges(3);
    mesh.crashed_count = 50;
    mesh.run_exchanges(37);
    mesh.assert_consensus();
}

#[test]
fn neighbors_of_a_failed_node_decide_on_its_count_whatever_their_own() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    for (peer_count, is_returned) in [(13, true), (14, false)] {
        for own_count in [peer_count - 1, peer_count + 1] {
            let mut mixer = Mixer::new([0, 1_000], 1, SETTINGS);
            for exchange in 0..own_count {
                mixer.run_exchange(&mut rng);
                let message = MixMessage::RunningSum {
                    exchange_count: (exchange + 2).min(peer_count),
                    lanes: [5, 5],
                };
                mixer.handle_message(0, message);
            }
            mixer.handle_link_failure(0);
            assert_eq!(mixer.get_mass() == [0, 1_000], is_returned);
        }
    }
}

#[test]
fn old_repeated_and_oversized_sums_change_nothing() {
    let mut mixer = Mixer::new([0, 0], 1, SETTINGS);
    for (exchange_count, value) in [(2, 7), (1, 5), (2, 9), (3, 1 << 31), (4, i128::MIN)] {
        let message = MixMessage::RunningSum {
            exchange_count,
            lanes: [value, 1],
        };
        mixer.handle_message(0, message);
        assert_eq!(mixer.get_mass(), [7, 1]);
    }
    mixer.handle_message(0, MixMessage::Reset);
    assert_eq!(mixer.get_mass(), [0, 0]);
    assert_eq!(mixer.get_message(0), MixMessage::Reset);
}

#[test]
fn first_share_has_the_variance_of_both_masks() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let squares = (0..20_000).map(|_| {
        let mut mixer = Mixer::new([0, 0], 1, SETTINGS);
        mixer.run_exchange(&mut rng);
        (mixer.get_net_transfer(0)[0] as f64 / MASK_DEVIATION as f64).powi(2)
    });
    // With one link, half of the node mask is sent.
    let variance = squares.sum::<f64>() / 20_000.0;
    assert!((variance - 1.25).abs() < 0.05, "variance {variance}");
}
