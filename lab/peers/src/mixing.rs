//! Unmasked running-sum push-sum in synchronous exchanges (Hadjicostis, Vaidya and
//! Domínguez-García, arXiv 1109.6392), on floating-point mass.

use nexbridge_scenario::{Delivery, NetworkModel, Scenario};
use nexbridge_types::NodeId;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// The share of its mass that a site retains in a non-backtracking exchange, which damps the
/// oscillation on cycles and trees.
const RETAINED_FRACTION: f64 = 0.05;

/// The value lane and the weight lane.
pub type Mass = [f64; 2];

/// How a site divides its mass among its links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MixingRule {
    /// Equal shares for the site and each neighbor.
    Uniform,
    /// Mass that arrived on one link leaves on the others.
    NonBacktracking,
}

/// One direction of a link. Directions `i` and `i ^ 1` belong to the same link.
struct Direction {
    source_index: usize,
    destination_index: usize,
    /// The difference between the running sums of the two ends.
    undelivered: Mass,
    /// What the last exchange delivered.
    delivered: Mass,
}

pub struct Mixer {
    rule: MixingRule,
    site_ids: Vec<NodeId>,
    degrees: Vec<f64>,
    directions: Vec<Direction>,
    masses: Vec<Mass>,
    network: NetworkModel,
    rng: ChaCha8Rng,
}

impl Mixer {
    /// `masses` has one entry per site of `scenario`. `seed` determines the losses.
    pub fn new(scenario: &Scenario, rule: MixingRule, masses: Vec<Mass>, seed: u64) -> Self {
        let mut degrees = vec![0.0; scenario.sites.len()];
        let mut directions = Vec::new();
        for (first, second) in list_index_pairs(scenario) {
            for (source_index, destination_index) in [(first, second), (second, first)] {
                degrees[source_index] += 1.0;
                directions.push(Direction {
                    source_index,
                    destination_index,
                    undelivered: [0.0; 2],
                    delivered: [0.0; 2],
                });
            }
        }
        Self {
            rule,
            site_ids: scenario.sites.iter().map(|site| site.id).collect(),
            degrees,
            directions,
            masses,
            network: NetworkModel::new(&scenario.settings, &[], seed),
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn inject_value(&mut self, site_index: usize, value: f64) {
        self.masses[site_index][0] += value;
    }

    /// Returns the site's estimate of the summed value divided by the summed weight.
    pub fn get_ratio(&self, site_index: usize) -> f64 {
        let [value, weight] = self.masses[site_index];
        if weight > 0.0 { value / weight } else { 0.0 }
    }

    /// Sends one datagram in each direction of each link at `time_s`.
    pub fn run_exchange(&mut self, time_s: f64) {
        for lane in 0..2 {
            match self.rule {
                MixingRule::Uniform => self.send_uniform_shares(lane),
                MixingRule::NonBacktracking => self.send_non_backtracking_shares(lane),
            }
        }
        for direction in &mut self.directions {
            let delivery = self.network.route_datagram(
                &mut self.rng,
                time_s,
                self.site_ids[direction.source_index],
                self.site_ids[direction.destination_index],
            );
            direction.delivered = match delivery {
                Delivery::Drop => [0.0; 2],
                _ => std::mem::take(&mut direction.undelivered),
            };
            for lane in 0..2 {
                self.masses[direction.destination_index][lane] += direction.delivered[lane];
            }
        }
    }

    fn send_uniform_shares(&mut self, lane: usize) {
        for (mass, degree) in self.masses.iter_mut().zip(&self.degrees) {
            mass[lane] /= degree + 1.0;
        }
        for direction in &mut self.directions {
            direction.undelivered[lane] += self.masses[direction.source_index][lane];
        }
    }

    fn send_non_backtracking_shares(&mut self, lane: usize) {
        let mut arrived = vec![0.0; self.masses.len()];
        for direction in &self.directions {
            arrived[direction.destination_index] += direction.delivered[lane];
        }
        for index in 0..self.directions.len() {
            let site_index = self.directions[index].source_index;
            let degree = self.degrees[site_index];
            let from_destination = self.directions[index ^ 1].delivered[lane];
            let forwarded = match degree > 1.0 {
                true => (arrived[site_index] - from_destination) / (degree - 1.0),
                false => from_destination,
            };
            let own_share = (self.masses[site_index][lane] - arrived[site_index]) / degree;
            self.directions[index].undelivered[lane] +=
                (1.0 - RETAINED_FRACTION) * (forwarded + own_share);
        }
        for (mass, degree) in self.masses.iter_mut().zip(&self.degrees) {
            if *degree > 0.0 {
                mass[lane] *= RETAINED_FRACTION;
            }
        }
    }
}

/// Returns the links of `scenario` as pairs of site indexes.
pub(crate) fn list_index_pairs(scenario: &Scenario) -> impl Iterator<Item = (usize, usize)> {
    let links = scenario.links.iter();
    links.filter_map(|(first, second)| {
        Some((
            scenario.find_site_index(*first)?,
            scenario.find_site_index(*second)?,
        ))
    })
}
