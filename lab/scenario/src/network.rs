//! The network conditions that the emulator of real runs and the simulator share. No I/O.

use crate::{Fault, FaultAction, Settings};
use nexbridge_types::NodeId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use std::time::Duration;

const REORDER_DELAY_MS: f64 = 10.0;

/// The outcome for one datagram. Iterating yields the delay of each copy that arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    Drop,
    Once(Duration),
    Twice(Duration, Duration),
}

impl IntoIterator for Delivery {
    type Item = Duration;
    type IntoIter = std::iter::Flatten<std::array::IntoIter<Option<Duration>, 2>>;

    fn into_iter(self) -> Self::IntoIter {
        let delays = match self {
            Self::Drop => [None, None],
            Self::Once(delay) => [Some(delay), None],
            Self::Twice(first, second) => [Some(first), Some(second)],
        };
        delays.into_iter().flatten()
    }
}

/// Immutable, so threads can share it. Network faults apply at their scheduled times.
#[derive(Clone, Debug)]
pub struct NetworkModel {
    settings: Settings,
    faults: Vec<Fault>,
    /// Ascending indexes into `faults`.
    fault_indexes_by_node: FxHashMap<NodeId, Vec<usize>>,
    burst_seed: u64,
}

impl NetworkModel {
    /// `burst_seed` determines when each link direction is in a loss burst.
    pub fn new(settings: &Settings, faults: &[Fault], burst_seed: u64) -> Self {
        let faults: Vec<_> = faults
            .iter()
            .filter(|fault| fault.action.is_network())
            .cloned()
            .collect();
        let mut fault_indexes_by_node = FxHashMap::<_, Vec<_>>::default();
        for (index, fault) in faults.iter().enumerate() {
            for node in &fault.nodes {
                fault_indexes_by_node.entry(*node).or_default().push(index);
            }
        }
        Self {
            settings: settings.clone(),
            faults,
            fault_indexes_by_node,
            burst_seed,
        }
    }

    /// The highest of the base loss and the active faults' losses; 100 across a partition.
    pub fn get_loss_percent(&self, time_s: f64, source: NodeId, destination: NodeId) -> f64 {
        let get_indexes = |node| {
            self.fault_indexes_by_node
                .get(&node)
                .map_or(&[][..], Vec::as_slice)
        };
        let (source_indexes, destination_indexes) = (get_indexes(source), get_indexes(destination));
        let mut loss_percent = self.settings.loss_percent;
        for index in source_indexes.iter().chain(destination_indexes) {
            let fault = &self.faults[*index];
            if !fault.is_active(time_s) {
                continue;
            }
            let lists_source = source_indexes.binary_search(index).is_ok();
            let lists_destination = destination_indexes.binary_search(index).is_ok();
            loss_percent = loss_percent.max(match fault.action {
                FaultAction::Partition if lists_source != lists_destination => 100.0,
                FaultAction::LossOutbound if !lists_source => 0.0,
                FaultAction::LinkLoss | FaultAction::LinkLossOneWay
                    if lists_source != lists_destination =>
                {
                    0.0
                }
                FaultAction::LinkLossOneWay if source > destination => 0.0,
                _ => fault.value.unwrap_or(0.0),
            });
        }
        loss_percent
    }

    /// Decides the outcome for a datagram sent at `time_s`, which is negative during start-up.
    pub fn route_datagram(
        &self,
        rng: &mut impl Rng,
        time_s: f64,
        source: NodeId,
        destination: NodeId,
    ) -> Delivery {
        let loss_sample = match self.settings.loss_burst_s > 0.0 {
            true => self.sample_burst(time_s, source, destination),
            false => rng.random(),
        };
        if loss_sample * 100.0 < self.get_loss_percent(time_s, source, destination) {
            Delivery::Drop
        } else if sample_percent(rng, self.settings.duplicate_percent) {
            Delivery::Twice(self.sample_delay(rng), self.sample_delay(rng))
        } else {
            Delivery::Once(self.sample_delay(rng))
        }
    }

    /// Uniform in [0, 1), and constant within a time slot whose phase differs per link direction.
    fn sample_burst(&self, time_s: f64, source: NodeId, destination: NodeId) -> f64 {
        let direction = u64::from(source.0) << 32 | u64::from(destination.0);
        let mut direction_rng = SmallRng::seed_from_u64(self.burst_seed ^ direction);
        let slot = (time_s / self.settings.loss_burst_s + direction_rng.random::<f64>()).floor();
        SmallRng::seed_from_u64(direction_rng.random::<u64>() ^ slot as i64 as u64).random()
    }

    fn sample_delay(&self, rng: &mut impl Rng) -> Duration {
        let mut delay_ms =
            (self.settings.round_trip_ms + self.settings.jitter_ms * rng.random::<f64>()) / 2.0;
        if sample_percent(rng, self.settings.reorder_percent) {
            delay_ms += REORDER_DELAY_MS;
        }
        Duration::from_nanos((delay_ms * 1e6) as u64)
    }
}

fn sample_percent(rng: &mut impl Rng, percent: f64) -> bool {
    percent > 0.0 && rng.random::<f64>() * 100.0 < percent
}
