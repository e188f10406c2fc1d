//! Integrates power readings, to bound the energy that a register has not shown.

use derive_more::AddAssign;
use std::ops::RangeInclusive;

pub(super) const MS_PER_HOUR: f64 = 3_600_000.0;
/// Readings that are further apart say nothing about the power between them.
pub const MAX_READING_GAP_MS: u64 = 3_000;
/// Covers the disagreement between a device's energy registers and its power or charge level.
pub(super) const RELATIVE_ERROR: f64 = 0.1;
const ROUNDING_WH: f64 = 2.0;

/// The energy in one direction during consecutive readings.
#[derive(Clone, Copy, Debug, Default, AddAssign)]
pub(super) struct Estimate {
    pub likely_wh: f64,
    /// The integrals of the lower and of the higher one of each two readings.
    pub low_wh: f64,
    pub high_wh: f64,
}

impl Estimate {
    /// `powers_w` are the readings at both ends of `elapsed_ms`, in the register's direction.
    pub fn new(powers_w: [i64; 2], elapsed_ms: u64) -> Self {
        let [first_wh, second_wh] =
            powers_w.map(|power_w| power_w.max(0) as f64 * elapsed_ms as f64 / MS_PER_HOUR);
        Self {
            likely_wh: first_wh.midpoint(second_wh),
            low_wh: first_wh.min(second_wh),
            high_wh: first_wh.max(second_wh),
        }
    }

    /// Restores an estimate of which only `likely_wh` was stored.
    pub fn from_stored(likely_wh: i64) -> Self {
        let likely_wh = likely_wh as f64;
        Self {
            likely_wh,
            low_wh: 0.0,
            high_wh: likely_wh,
        }
    }

    /// Takes back up to `energy_wh` that has not moved in this direction after all. The upper bound stays.
    pub fn subtract_energy(&mut self, energy_wh: f64) {
        self.likely_wh = (self.likely_wh - energy_wh).max(0.0);
        self.low_wh = (self.low_wh - energy_wh).max(0.0);
    }

    pub fn get_likely_wh(self) -> i64 {
        self.likely_wh.round() as i64
    }

    pub fn get_range_wh(self) -> RangeInclusive<i64> {
        let low_wh = (self.low_wh * (1.0 - RELATIVE_ERROR) - ROUNDING_WH).max(0.0);
        low_wh as i64..=(self.high_wh * (1.0 + RELATIVE_ERROR) + ROUNDING_WH) as i64
    }
}
