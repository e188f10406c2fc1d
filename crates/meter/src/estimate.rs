//! Integrates power readings, to bound the energy that a discontinuous register has not shown.

use super::Limits;
use derive_more::AddAssign;
use std::ops::RangeInclusive;

pub(super) const MS_PER_HOUR: f64 = 3_600_000.0;
/// Readings that are further apart say nothing about the power between them.
pub const MAX_READING_GAP_MS: u64 = 3_000;
/// Covers the disagreement between a device's energy registers and its power or charge level.
pub(super) const RELATIVE_ERROR: f64 = 0.1;
const ROUNDING_WH: f64 = 2.0;

/// The energy in one direction, in watt-hours.
#[derive(Clone, Copy, Debug, Default, AddAssign)]
pub(super) struct Estimate {
    likely: f64,
    low: f64,
    high: f64,
}

impl Estimate {
    /// `powers_w` are the readings at both ends of `elapsed_ms`, in the register's direction.
    pub fn new(powers_w: Option<[i64; 2]>, elapsed_ms: u64, max_power_w: i64) -> Self {
        let to_wh = |power_w: i64| power_w.max(0) as f64 * elapsed_ms as f64 / MS_PER_HOUR;
        match powers_w.filter(|_| elapsed_ms <= MAX_READING_GAP_MS) {
            Some([first, second]) => Self {
                likely: (to_wh(first) + to_wh(second)) / 2.0,
                low: to_wh(first.min(second)) * (1.0 - RELATIVE_ERROR),
                high: to_wh(first.max(second)) * (1.0 + RELATIVE_ERROR),
            },
            None => Self {
                high: to_wh(max_power_w),
                ..Self::default()
            },
        }
    }

    /// Restores an estimate of which only `likely_wh` and `elapsed_ms` were stored.
    pub fn from_stored(likely_wh: i64, elapsed_ms: u64, max_power_w: i64) -> Self {
        Self {
            likely: likely_wh as f64,
            ..Self::new(None, elapsed_ms, max_power_w)
        }
    }

    /// Moves both bounds to at least `error_wh` from the likely energy.
    pub fn widen_range(mut self, error_wh: f64) -> Self {
        self.low = self.low.min(self.likely - error_wh).max(0.0);
        self.high = self.high.max(self.likely + error_wh);
        self
    }

    /// Returns the upper bound of what is left after `count_wh`.
    pub fn compute_remainder(self, count_wh: i64) -> Self {
        Self {
            high: (self.high - count_wh as f64).max(0.0),
            ..Self::default()
        }
    }

    /// Lowers the upper bound to at most `margin_wh` above that of the known power.
    pub fn limit_margin(&mut self, margin_wh: f64) {
        self.high = self
            .high
            .min(self.likely * (1.0 + RELATIVE_ERROR) + margin_wh);
    }

    /// Raises the upper bound to at least that of the known power of `other`.
    pub fn allow_integral(&mut self, other: Self) {
        self.high = self.high.max(other.likely * (1.0 + RELATIVE_ERROR));
    }

    /// Keeps only the upper bound.
    pub fn assume_zero(&mut self) {
        self.likely = 0.0;
        self.low = 0.0;
    }

    /// Returns how far `count_wh` is above or below this range and the tolerance of `limits`.
    pub fn compute_excess_wh(self, count_wh: i64, limits: Limits) -> i64 {
        let (range_wh, tolerance_wh) = (self.get_range_wh(), limits.get_tolerance_wh());
        count_wh
            - count_wh.clamp(
                range_wh.start() - tolerance_wh,
                range_wh.end() + tolerance_wh,
            )
    }

    /// Returns how far `energy_wh` is above or below this range.
    pub fn compute_distance_wh(self, energy_wh: f64) -> f64 {
        energy_wh - energy_wh.max(self.low).min(self.high)
    }

    pub fn get_exact_wh(self) -> f64 {
        self.likely
    }

    pub fn get_likely_wh(self) -> i64 {
        self.likely.round() as i64
    }

    pub fn get_range_wh(self) -> RangeInclusive<i64> {
        (self.low - ROUNDING_WH).max(0.0) as i64..=(self.high + ROUNDING_WH) as i64
    }
}
