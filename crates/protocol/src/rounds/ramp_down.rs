//! How long the ramp-limited inverters of a loss need to stop. See `journal/lost-ramps.md`.
//!
//! The difference of two totals gives their capacity and their summed ramp limit. The lost power is split by capacity, which
//! is exact for one site, and the mean for many.

use super::finished_epoch::{FinishedEpoch, get_capacity};
use crate::wire::lanes::RampLimits;
use nexbridge_dispatch::RampDown;
use nexbridge_types::{Energy, Power};
use std::time::Duration;

/// Bounds how long a site that lies about its inverter can keep the survivors from replacing its power.
const MAX_DURATION_S: f64 = 20.0;

#[derive(Clone, Copy, Default)]
pub struct LostRamps {
    /// Those of the total before the loss.
    previous: RampLimits,
    /// The capacity of all lost sites, and of the ramp-limited ones that have not returned.
    capacity: Energy,
    ramp_capacity: Energy,
    /// The ramp limit in W/s per Wh of the latter.
    rate_per_wh: f64,
}

impl LostRamps {
    pub fn from_totals(previous: &FinishedEpoch, epoch: &FinishedEpoch) -> Self {
        let [before, after] = [previous, epoch].map(|epoch| epoch.gathered.ramp_limits);
        let [capacity_before, capacity_after] =
            [previous, epoch].map(|epoch| get_capacity(&epoch.gathered.result.totals));
        let ramp_capacity = before.capacity - after.capacity;
        Self {
            previous: before,
            capacity: (capacity_before - capacity_after).max(ramp_capacity),
            ramp_capacity,
            rate_per_wh: (before.w_per_s - after.w_per_s) / ramp_capacity.0 as f64,
        }
    }

    /// Takes a later total. A site that is in service again offers the power that it still delivers.
    pub fn subtract_returned_sites(&mut self, epoch: &FinishedEpoch) {
        let missing = self.previous.capacity - epoch.gathered.ramp_limits.capacity;
        self.ramp_capacity = self.ramp_capacity.min(missing);
    }

    /// Returns the end of a hold whose power has `magnitude`.
    pub fn compute_ramp_down(&self, magnitude: Power) -> RampDown {
        if self.ramp_capacity.0 <= 0 || self.rate_per_wh <= 0.0 {
            return RampDown::default();
        }
        let capacity_wh = self.capacity.0 as f64;
        let duration_s = magnitude.0 as f64 / (capacity_wh * self.rate_per_wh);
        RampDown {
            share: self.ramp_capacity.0 as f64 / capacity_wh,
            duration: Duration::from_secs_f64(duration_s.min(MAX_DURATION_S)),
        }
    }
}
