//! Prints the share of the time in which a site has an accurate ratio under churn, for several designs.
//!
//! The model has the product's mixing engine, 4,000 sites at constant levels of 40 to 60%, and 2% loss. One site
//! crashes every 5 s for 5 s, and a tenth of them every 42 s for 28 s. Its argument is the first of three seeds.

use nexbridge_fleet::topology::mesh::{MeshKind, generate_mesh};
use nexbridge_push_sum::mixing::{DecayingMasks, MixSettings, Mixer};
use nexbridge_types::NodeId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const SITE_COUNT: usize = 4_000;
const SEED_COUNT: u64 = 3;
const LOSS: f64 = 0.02;
/// Times are in epochs of 500 ms.
const WARMUP: usize = 80;
const DURATION: usize = 336;
const CRASH_PERIOD: usize = 10;
const MASS_FAULT_PERIOD: usize = 84;
const MASS_FAULT_DURATION: usize = 56;
/// From a change of the site count to the start of a fast instance.
const FAST_START_DELAY: usize = 3;
const FAST_EXCHANGES_PER_EPOCH: usize = 5;
const FAST_EXCHANGE_COUNT: u8 = 28;
/// The roots of the epochs' tree.
const ENTRY_SITE_COUNT: usize = 16;
const UNITS_PER_MWH: f64 = 1e9;
const MEAN_CAPACITY_MWH: f64 = 2.25;
const ERROR_LIMITS_POINTS: [f64; 3] = [0.0055, 0.03, 0.05];

#[derive(Clone, Copy, Debug)]
struct Design {
    spacing: usize,
    exchange_count: u8,
    mask_capacities: f64,
    reset_limit: u8,
    /// Whether a site learns of a dead peer from the next epoch, instead of after four silent exchanges.
    uses_link_state: bool,
    /// Whether a site takes its parent's message before it runs the same exchange.
    follows_tree: bool,
    /// Whether a site with two links passes arrivals on, instead of splitting its mass evenly.
    passes_mass_on: bool,
    has_fast_instances: bool,
}

struct Instance {
    started_at: usize,
    exchanges_per_epoch: usize,
    remaining_count: u8,
    /// `None` for a site that was down at any time since the start.
    mixers: Vec<Option<Mixer<2>>>,
}

struct Fleet {
    design: Design,
    /// Per site, each peer with the index of this link at that peer.
    links: Vec<Vec<(usize, usize)>>,
    /// The sites in the order in which an epoch reaches them, each with the index of the link to its parent.
    tree: Vec<(usize, Option<usize>)>,
    /// Stored energy and capacity.
    inputs: Vec<[i128; 2]>,
    down_since: Vec<usize>,
    down_until: Vec<usize>,
    /// Per site, the start of its newest finished instance, and the ratio in points.
    ratios: Vec<Option<(usize, f64)>>,
    instances: Vec<Instance>,
    rng: ChaCha8Rng,
}

fn build_tree(links: &[Vec<(usize, usize)>]) -> Vec<(usize, Option<usize>)> {
    let mut tree = Vec::from_iter((0..ENTRY_SITE_COUNT).map(|index| (index, None)));
    let mut is_reached = Vec::from_iter((0..SITE_COUNT).map(|index| index < ENTRY_SITE_COUNT));
    for position in 0..SITE_COUNT {
        for &(peer, index_at_peer) in &links[tree[position].0] {
            if !std::mem::replace(&mut is_reached[peer], true) {
                tree.push((peer, Some(index_at_peer)));
            }
        }
    }
    tree
}

impl Instance {
    /// Delivers the newest message on the link `link_index` of `recipient`, unless it is lost.
    fn deliver_message(
        &mut self,
        links: &[Vec<(usize, usize)>],
        (recipient, link_index): (usize, usize),
        rng: &mut impl Rng,
    ) {
        let (sender, index_at_sender) = links[recipient][link_index];
        let message =
            (self.mixers[sender].as_ref()).map(|mixer| mixer.get_message(index_at_sender));
        if let Some((message, mixer)) = message.zip(self.mixers[recipient].as_mut())
            && !rng.random_bool(LOSS)
        {
            mixer.handle_message(link_index, message);
        }
    }
}

impl Fleet {
    fn new(design: Design, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let ids = Vec::from_iter((0..SITE_COUNT as u32).map(NodeId));
        let mut links = vec![Vec::new(); SITE_COUNT];
        for (a, b) in generate_mesh(MeshKind::Random, &ids, seed) {
            let (a, b) = (a.0 as usize, b.0 as usize);
            let (index_at_a, index_at_b) = (links[a].len(), links[b].len());
            links[a].push((b, index_at_b));
            links[b].push((a, index_at_a));
        }
        let inputs = Vec::from_iter((0..SITE_COUNT).map(|_| {
            let capacity = rng.random_range(0.5..4.0) * UNITS_PER_MWH;
            [capacity * rng.random_range(0.4..0.6), capacity].map(|lane| lane as i128)
        }));
        Self {
            design,
            tree: build_tree(&links),
            down_since: vec![0; SITE_COUNT],
            links,
            inputs,
            down_until: vec![0; SITE_COUNT],
            ratios: vec![None; SITE_COUNT],
            instances: Vec::new(),
            rng,
        }
    }

    fn crash_site(&mut self, index: usize, now: usize, until: usize) {
        self.down_since[index] = now;
        self.down_until[index] = self.down_until[index].max(until);
        self.ratios[index] = None;
        (self.instances.iter_mut()).for_each(|instance| instance.mixers[index] = None);
    }

    fn start_instance(&mut self, now: usize, exchanges_per_epoch: usize) {
        let design = self.design;
        let build_mixer = |index: usize| {
            let [_, capacity] = self.inputs[index];
            let scale = (capacity as f64).max(MEAN_CAPACITY_MWH * UNITS_PER_MWH);
            let deviation = [(design.mask_capacities * scale) as i128, 0];
            let settings = MixSettings {
                masks: DecayingMasks {
                    node_deviation: deviation,
                    link_deviation: deviation,
                    decay_per_256: 102,
                },
                max_running_sum: [1 << 60; 2],
                silence_limit: 4,
                reset_limit: design.reset_limit,
            };
            let mut mixer = Mixer::new(self.inputs[index], self.links[index].len(), settings);
            if design.passes_mass_on {
                mixer.set_node_count(SITE_COUNT as u32);
            }
            for (link_index, (peer, _)) in self.links[index].iter().enumerate() {
                if self.down_until[*peer] > now {
                    mixer.reset_link(link_index);
                }
            }
            mixer
        };
        let mixers = (0..SITE_COUNT)
            .map(|index| (self.down_until[index] <= now).then(|| build_mixer(index)));
        self.instances.push(Instance {
            started_at: now,
            exchanges_per_epoch,
            remaining_count: if exchanges_per_epoch > 1 {
                FAST_EXCHANGE_COUNT
            } else {
                design.exchange_count
            },
            mixers: mixers.collect(),
        });
    }

    fn finish_instances(&mut self) {
        for instance in self
            .instances
            .extract_if(.., |instance| instance.remaining_count == 0)
        {
            for (ratio, mixer) in self.ratios.iter_mut().zip(&instance.mixers) {
                if let Some([stored, capacity]) = mixer.as_ref().map(Mixer::get_mass)
                    && ratio.is_none_or(|(started_at, _)| started_at < instance.started_at)
                {
                    *ratio = Some((instance.started_at, 100.0 * stored as f64 / capacity as f64));
                }
            }
        }
    }

    fn run_exchanges(&mut self, now: usize) {
        let is_down =
            |index: usize| (self.down_since[index] + 1..self.down_until[index]).contains(&now);
        for instance in &mut self.instances {
            let follows_tree = self.design.follows_tree && instance.exchanges_per_epoch == 1;
            for _ in 0..instance
                .exchanges_per_epoch
                .min(instance.remaining_count.into())
            {
                instance.remaining_count -= 1;
                for &(site, parent_link) in &self.tree {
                    if let Some(link_index) = parent_link.filter(|_| follows_tree) {
                        instance.deliver_message(&self.links, (site, link_index), &mut self.rng);
                    }
                    let Some(mixer) = &mut instance.mixers[site] else {
                        continue;
                    };
                    for (link_index, (peer, _)) in self.links[site].iter().enumerate() {
                        if self.design.uses_link_state && is_down(*peer) {
                            mixer.handle_link_failure(link_index);
                        }
                    }
                    mixer.run_exchange(&mut self.rng);
                }
                for &(site, parent_link) in &self.tree {
                    for link_index in 0..self.links[site].len() {
                        if !follows_tree || parent_link != Some(link_index) {
                            instance.deliver_message(
                                &self.links,
                                (site, link_index),
                                &mut self.rng,
                            );
                        }
                    }
                }
            }
        }
    }

    /// Returns the share of the running sites whose ratio is within each of `ERROR_LIMITS_POINTS` of their mean.
    fn measure_shares(&self, now: usize) -> [f64; 3] {
        let running =
            Vec::from_iter((0..SITE_COUNT).filter(|index| self.down_until[*index] <= now));
        let sum_lane = |lane: usize| -> f64 {
            let values = running.iter().map(|index| self.inputs[*index][lane] as f64);
            values.sum()
        };
        let mean = 100.0 * sum_lane(0) / sum_lane(1);
        let max_age = self.design.spacing + usize::from(self.design.exchange_count);
        ERROR_LIMITS_POINTS.map(|limit| {
            let ratios = running.iter().filter_map(|index| self.ratios[*index]);
            let accurate = ratios.filter(|(started_at, ratio)| {
                now - started_at < max_age && (ratio - mean).abs() <= limit
            });
            accurate.count() as f64 / running.len() as f64
        })
    }
}

fn simulate_design(design: Design, seed: u64) -> [f64; 3] {
    let mut fleet = Fleet::new(design, seed);
    // Every design meets the same faults.
    let mut fault_rng = ChaCha8Rng::seed_from_u64(seed + 1_000);
    let (mut shares, mut fast_starts) = ([0.0; 3], Vec::new());
    let (mut crash_at, mut mass_fault_at) = (0, 0);
    for now in 0..WARMUP + DURATION {
        if now % CRASH_PERIOD == 0 {
            crash_at = now + fault_rng.random_range(0..CRASH_PERIOD);
        }
        if now >= WARMUP && (now - WARMUP).is_multiple_of(MASS_FAULT_PERIOD) {
            mass_fault_at = now + fault_rng.random_range(0..16);
        }
        if now == crash_at {
            fleet.crash_site(
                fault_rng.random_range(0..SITE_COUNT),
                now,
                now + CRASH_PERIOD,
            );
        }
        if now == mass_fault_at && now >= WARMUP {
            for index in (0..SITE_COUNT).filter(|_| fault_rng.random_bool(0.1)) {
                fleet.crash_site(index, now, now + MASS_FAULT_DURATION);
            }
            fast_starts = vec![now, now + MASS_FAULT_DURATION];
        }
        fleet.finish_instances();
        let is_fast_start = (fast_starts.iter()).any(|time| time + FAST_START_DELAY == now);
        if design.has_fast_instances && is_fast_start {
            fleet.start_instance(now, FAST_EXCHANGES_PER_EPOCH);
        } else if now.is_multiple_of(design.spacing) {
            fleet.start_instance(now, 1);
        }
        fleet.run_exchanges(now);
        if now >= WARMUP {
            for (total, share) in shares.iter_mut().zip(fleet.measure_shares(now)) {
                *total += share / DURATION as f64;
            }
        }
    }
    shares
}

fn list_designs() -> Vec<(&'static str, Design)> {
    let product = Design {
        spacing: 6,
        exchange_count: 24,
        mask_capacities: 52.0,
        reset_limit: 10,
        uses_link_state: true,
        follows_tree: true,
        passes_mass_on: true,
        has_fast_instances: true,
    };
    let modify = |change: fn(&mut Design)| {
        let mut design = product;
        change(&mut design);
        design
    };
    let sequential = Design {
        spacing: 40,
        exchange_count: 40,
        mask_capacities: 20.0,
        reset_limit: 14,
        uses_link_state: false,
        follows_tree: false,
        passes_mass_on: false,
        has_fast_instances: false,
    };
    vec![
        ("One instance at a time, up to 40 s old", sequential),
        ("The product", product),
        (
            "No fast instances",
            modify(|design| design.has_fast_instances = false),
        ),
        ("No return of mass", modify(|design| design.reset_limit = 0)),
        (
            "Return at any time",
            modify(|design| design.reset_limit = u8::MAX),
        ),
        (
            "Return only after silence",
            modify(|design| design.uses_link_state = false),
        ),
        (
            "Simultaneous exchanges",
            modify(|design| design.follows_tree = false),
        ),
        (
            "Even split on two links",
            modify(|design| design.passes_mass_on = false),
        ),
        (
            "20 exchanges every 10 epochs",
            modify(|design| {
                (
                    design.exchange_count,
                    design.spacing,
                    design.mask_capacities,
                ) = (20, 10, 40.0)
            }),
        ),
    ]
}

fn main() {
    let argument = std::env::args().nth(1);
    let first_seed = argument.map_or(1, |text| text.parse().expect("the seed is an integer"));
    println!(
        "| Design | Percent of the site-seconds within {ERROR_LIMITS_POINTS:?} points: mean (worst seed) |"
    );
    for (name, design) in list_designs() {
        let seeds = (first_seed..first_seed + SEED_COUNT).into_par_iter();
        let runs: Vec<_> = seeds.map(|seed| simulate_design(design, seed)).collect();
        let cells = [0, 1, 2].map(|index| {
            let percents = runs.iter().map(|shares| 100.0 * shares[index]);
            let mean = percents.clone().sum::<f64>() / SEED_COUNT as f64;
            format!("{mean:.1} ({:.1})", percents.fold(100.0, f64::min))
        });
        println!("| {name} | {} |", cells.join(" | "));
    }
}
