//! Prints how the masks' size and decay trade the mean's convergence against a neighbor's error.
//!
//! With the argument `returns`, it prints that error when a neighbor takes back the mass of failed links instead.
//!
//! Mixing is linear, so everything that a site receives on all of its links is a linear function of
//! the other sites' levels and masks. Its best estimate is the projection on those observations.

use nalgebra::DMatrix;
use nexbridge_fleet::topology::mesh::{MeshKind, generate_mesh};
use nexbridge_push_sum::mixing::{DecayingMasks, MixSettings, Mixer};
use nexbridge_types::NodeId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SITE_COUNT: usize = 200;
const OBSERVER_INDEX: usize = 0;
const EXCHANGE_COUNT: usize = 28;
const INSTANCES_PER_DAY: f64 = 28_800.0;
const PRODUCT_MASK_POINTS: f64 = 5_200.0;
const PRODUCT_DECAY: f64 = 0.4;
const MASK_SAMPLE_COUNT: usize = 2_000;
/// The deviation of levels that are uniform from 20 to 80%.
const PRIOR_POINTS: f64 = 17.3;
const TOLERANCE_POINTS: f64 = 0.02;
const UNITS_PER_POINT: f64 = 1e20;

struct Mesh {
    neighbors: Vec<Vec<usize>>,
    /// In every instance, these links are reset before the exchange `failure_exchange`.
    failed_links: Vec<[usize; 2]>,
    failure_exchange: usize,
    rng: ChaCha8Rng,
}

impl Mesh {
    fn find_link_index(&self, site: usize, peer: usize) -> usize {
        let index = self.neighbors[site].iter().position(|id| *id == peer);
        index.expect("links are undirected")
    }

    /// Fails links of one neighbor of the observer, up to all but the observer's and one other.
    fn print_errors_after_returns(&mut self) {
        let target = self.neighbors[OBSERVER_INDEX][0];
        let peers = self.neighbors[target]
            .iter()
            .filter(|peer| **peer != OBSERVER_INDEX);
        let links = Vec::from_iter(peers.map(|peer| [target, *peer]));
        println!(
            "| Failed of the {} links | Reset before exchange | Worst error ratio after a day |",
            links.len() + 1
        );
        let most_count = links.len() - 1;
        for (failed_count, exchange) in [
            (0, 0),
            (1, 10),
            (most_count, 0),
            (most_count, 3),
            (most_count, 10),
        ] {
            (self.failed_links, self.failure_exchange) = (links[..failed_count].to_vec(), exchange);
            let ratio = self.compute_error_ratio(PRODUCT_MASK_POINTS, PRODUCT_DECAY);
            println!("| {failed_count} | {exchange} | {ratio:.3} |");
        }
    }

    /// Mixes `levels` with equal weights, and calls `observe` after each exchange. The observer adds no
    /// masks, because it could subtract them.
    fn run_instance(
        &mut self,
        levels: &[f64],
        mask_points: f64,
        decay: f64,
        mut observe: impl FnMut(&[Mixer<2>]),
    ) {
        let build_mixer = |(index, level): (usize, &f64)| {
            let mask_points = if index == OBSERVER_INDEX {
                0.0
            } else {
                mask_points
            };
            let deviation = [(mask_points * UNITS_PER_POINT) as i128, 0];
            let settings = MixSettings {
                masks: DecayingMasks {
                    node_deviation: deviation,
                    link_deviation: deviation,
                    decay_per_256: (decay * 256.0) as u8,
                },
                max_running_sum: [1 << 100; 2],
                silence_limit: u8::MAX,
                reset_limit: 0,
            };
            let input = [level * UNITS_PER_POINT, UNITS_PER_POINT].map(|lane| lane as i128);
            let mut mixer = Mixer::new(input, self.neighbors[index].len(), settings);
            mixer.set_node_count(SITE_COUNT as u32);
            mixer
        };
        let mut mixers = Vec::from_iter(levels.iter().enumerate().map(build_mixer));
        for exchange in 0..EXCHANGE_COUNT {
            let failed_links =
                (self.failed_links.iter()).filter(|_| exchange == self.failure_exchange);
            for (site, peer) in failed_links.flat_map(|&[a, b]| [(a, b), (b, a)]) {
                mixers[site].reset_link(self.find_link_index(site, peer));
            }
            for mixer in &mut mixers {
                mixer.run_exchange(&mut self.rng);
            }
            for (sender, peers) in self.neighbors.iter().enumerate() {
                for (link_index, &peer) in peers.iter().enumerate() {
                    let message = mixers[sender].get_message(link_index);
                    mixers[peer].handle_message(self.find_link_index(peer, sender), message);
                }
            }
            observe(&mixers);
        }
    }

    fn record_observations(&mut self, levels: &[f64], mask_points: f64, decay: f64) -> Vec<f64> {
        let link_count = self.neighbors[OBSERVER_INDEX].len();
        let (mut observations, mut previous) = (Vec::new(), vec![0; link_count]);
        self.run_instance(levels, mask_points, decay, |mixers| {
            for (link_index, previous) in previous.iter_mut().enumerate() {
                let transfer = mixers[OBSERVER_INDEX].get_net_transfer(link_index)[0];
                observations.push((transfer - std::mem::replace(previous, transfer)) as f64);
            }
        });
        observations
    }

    /// Returns the least error of the observer on a neighbor's level, over the prior error.
    fn compute_error_ratio(&mut self, mask_points: f64, decay: f64) -> f64 {
        let sample_points = mask_points / (MASK_SAMPLE_COUNT as f64 * INSTANCES_PER_DAY).sqrt();
        let rows = Vec::from_iter((0..SITE_COUNT + MASK_SAMPLE_COUNT).map(|source| {
            let mut levels = [0.0; SITE_COUNT];
            if source >= SITE_COUNT {
                return self.record_observations(&levels, sample_points, decay);
            }
            levels[source] = if source == OBSERVER_INDEX {
                0.0
            } else {
                PRIOR_POINTS
            };
            self.record_observations(&levels, 0.0, decay)
        }));
        let matrix = DMatrix::from_fn(rows.len(), rows[0].len(), |row, column| rows[row][column]);
        let basis = matrix.qr().q();
        let ratios = (self.neighbors[OBSERVER_INDEX].iter())
            .map(|&peer| (1.0 - basis.row(peer).norm_squared()).max(0.0).sqrt());
        ratios.fold(1.0, f64::min)
    }

    /// Returns the number of exchanges after which every site's ratio stays within the tolerance.
    fn count_exchanges(&mut self, mask_points: f64, decay: f64) -> Option<usize> {
        let levels = Vec::from_iter((0..SITE_COUNT).map(|_| self.rng.random_range(20.0..80.0)));
        let mean = levels.iter().sum::<f64>() / SITE_COUNT as f64;
        let mut verdicts = Vec::new();
        self.run_instance(&levels, mask_points, decay, |mixers| {
            verdicts.push(mixers.iter().map(Mixer::get_mass).all(|[value, weight]| {
                (value as f64 / weight as f64 - mean).abs() <= TOLERANCE_POINTS
            }));
        });
        let failed_count = verdicts
            .iter()
            .rposition(|is_close| !is_close)
            .map_or(0, |index| index + 1);
        (failed_count < EXCHANGE_COUNT).then_some(failed_count + 1)
    }
}

fn main() {
    let ids = Vec::from_iter((0..SITE_COUNT as u32).map(NodeId));
    let mut neighbors = vec![Vec::new(); SITE_COUNT];
    for (a, b) in generate_mesh(MeshKind::Random, &ids, 1) {
        neighbors[a.0 as usize].push(b.0 as usize);
        neighbors[b.0 as usize].push(a.0 as usize);
    }
    let rng = ChaCha8Rng::seed_from_u64(1);
    let mut mesh = Mesh {
        neighbors,
        failed_links: Vec::new(),
        failure_exchange: 0,
        rng,
    };
    if std::env::args()
        .nth(1)
        .is_some_and(|argument| argument == "returns")
    {
        return mesh.print_errors_after_returns();
    }
    println!(
        "| Mask (points) | Decay | Exchanges to {TOLERANCE_POINTS} points | Worst error ratio after a day |"
    );
    for mask_points in [52.0, 520.0, PRODUCT_MASK_POINTS, 52_000.0] {
        for decay in [0.2, 0.4, 0.6, 0.8] {
            let count = mesh.count_exchanges(mask_points, decay);
            let count = count.map_or(format!("over {EXCHANGE_COUNT}"), |count| count.to_string());
            let ratio = mesh.compute_error_ratio(mask_points, decay);
            println!("| {mask_points} | {decay} | {count} | {ratio:.3} |");
        }
    }
}
