//! Compares the counts with the power and the charge level since the last gap, across changes of the direction.

use super::Limits;
use super::backlog::{MAX_CAPACITY_RATIO, MAX_LEVEL_DELAY_MS};
use super::estimate::MS_PER_HOUR;
use super::motion::Motion;

/// At a round-trip efficiency of 0.6, the losses are this share of the throughput that cancels out.
const MAX_LOSS_SHARE: f64 = 1.0 / 3.0;
/// Fewer steps of the level in one direction may be recalibrations.
pub(super) const MIN_DECISIVE_STEP_COUNT: i64 = 4;

/// Positive values are discharge.
#[derive(Clone, Copy, Default)]
pub(super) struct Trend {
    elapsed_ms: u64,
    count_wh: i64,
    throughput_wh: i64,
    power_wh: f64,
    max_power_w: i64,
    level_wh: f64,
    level_step_count: i64,
    max_level_step_wh: f64,
    /// What the registers have counted against the direction of the power, and in it.
    opposed_wh: i64,
    aligned_wh: i64,
}

impl Trend {
    pub fn add_counts(&mut self, motion: &Motion, counts_wh: [i64; 2]) {
        self.elapsed_ms += motion.elapsed_ms;
        self.count_wh += counts_wh[0] - counts_wh[1];
        self.throughput_wh += counts_wh[0] + counts_wh[1];
        self.power_wh += motion.get_net_wh();
        self.max_power_w = self.max_power_w.max(motion.power_w.unwrap_or(0).abs());
        self.level_wh += motion.level_decrease_wh;
        self.level_step_count += motion.get_level_sign();
        self.max_level_step_wh = self.max_level_step_wh.max(motion.level_decrease_wh.abs());
        if let Some(index) = motion.direction_index {
            self.aligned_wh += counts_wh[index];
            self.opposed_wh += counts_wh[1 - index];
        }
    }

    /// Whether either the power or the registers have the wrong sign.
    pub fn has_opposed_signs(&self, limits: Limits) -> bool {
        self.opposed_wh > 3 * self.aligned_wh + limits.get_tolerance_wh()
    }

    /// Whether the power and the level oppose a net count that exceeds what delays and losses can reverse.
    pub fn shows_reversal(&self, limits: Limits) -> bool {
        // The power before the first reading is unknown.
        let delay_wh =
            (limits.rating_w + self.max_power_w) as f64 * MAX_LEVEL_DELAY_MS as f64 / MS_PER_HOUR;
        let (sign, count_wh) = (-self.count_wh.signum(), self.count_wh.abs() as f64);
        let level_wh = sign as f64 * self.level_wh
            - self.max_level_step_wh
            - limits.compute_drift_wh(self.elapsed_ms);
        self.has_opposed_signs(limits)
            && count_wh > delay_wh + MAX_LOSS_SHARE * (self.throughput_wh as f64 - count_wh)
            && 2.0 * sign as f64 * self.power_wh > count_wh
            && MAX_CAPACITY_RATIO * level_wh > count_wh
            && sign * self.level_step_count >= MIN_DECISIVE_STEP_COUNT
    }
}
