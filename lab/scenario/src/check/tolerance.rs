//! The tolerance of the summed power.

use super::samples::{Snapshot, slice_by_time};
use crate::Scenario;

pub(super) const RELATIVE_TOLERANCE: f64 = 0.01;
/// The floors are fractions of the fleet's discharge rating.
const FLOOR_FRACTION: f64 = 1e-4;
/// Meter noise of one field inverter. It averages out over the fleet.
const NOISE_FRACTION: f64 = 1.5e-3;
/// Unequal inverters cannot step together, which raises the floor while they balance.
const BALANCING_FLOOR_FRACTION: f64 = 3e-4;
const BALANCING_FRACTION_OF_LARGEST_SITE: f64 = 0.05;
/// Sites balance if they charge each other with more than this fraction of the rating. Offsets of
/// idle field inverters stay below it.
const MIN_CIRCULATING_FRACTION: f64 = 5e-3;
/// The ramps at both ends of balancing belong to it.
const BALANCING_RAMP_S: f64 = 5.0;

#[derive(Clone)]
pub(crate) struct Tolerance {
    pub floor_w: f64,
    balancing_floor_w: f64,
    /// Sorted times of the snapshots at which field inverters balance.
    balancing_times: Vec<f64>,
}

impl Tolerance {
    pub(super) fn new(scenario: &Scenario, snapshots: &[Snapshot]) -> Self {
        let ratings_w = (scenario.sites.iter()).map(|site| site.nameplate.max_discharge.0 as f64);
        let rating_w: f64 = ratings_w.clone().sum();
        let mut tolerance = Self {
            floor_w: FLOOR_FRACTION * rating_w,
            balancing_floor_w: (BALANCING_FLOOR_FRACTION * rating_w)
                .max(BALANCING_FRACTION_OF_LARGEST_SITE * ratings_w.fold(0.0, f64::max)),
            balancing_times: Vec::new(),
        };
        if scenario.has_field_inverters() {
            let noise_w = NOISE_FRACTION * rating_w / (scenario.sites.len() as f64).sqrt();
            tolerance.floor_w = tolerance.floor_w.max(noise_w);
            tolerance.balancing_times = (snapshots.iter())
                .filter(|snapshot| {
                    snapshot.compute_circulating_w() > MIN_CIRCULATING_FRACTION * rating_w
                })
                .map(|snapshot| snapshot.time_s)
                .collect();
        }
        tolerance
    }

    /// `None` if the balancing floor never applies.
    pub(super) fn remove_balancing_floor(&self) -> Option<Self> {
        (!self.balancing_times.is_empty()).then(|| Self {
            balancing_times: Vec::new(),
            ..*self
        })
    }

    pub fn compute_w(&self, time_s: f64, expected_w: f64) -> f64 {
        let tolerance_w = (RELATIVE_TOLERANCE * expected_w.abs()).max(self.floor_w);
        let (start_s, end_s) = (time_s - BALANCING_RAMP_S, time_s + BALANCING_RAMP_S);
        if slice_by_time(&self.balancing_times, start_s, end_s, |time_s| *time_s).is_empty() {
            return tolerance_w;
        }
        tolerance_w.max(self.balancing_floor_w)
    }
}
