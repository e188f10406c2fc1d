//! Compares the billed energy with the power readings, whatever has been decided about the registers.
//!
//! The evidence to overrule a register may take minutes, or never come. Either source may be wrong until then,
//! so the bill is marked as an estimate wherever they differ by more than a delay and their accuracy explain.

use super::Limits;
use super::backlog::MAX_POWER_DELAY_MS;
use super::estimate::MS_PER_HOUR;
use super::motion::Motion;

#[derive(Clone, Copy, Default)]
pub(super) struct Discrepancy {
    /// The billed discharge and charge beyond what the power readings allow, since the last excess.
    sums_wh: [f64; 2],
    /// Whether the newest reading has taken a sum beyond its margin.
    pub is_excessive: bool,
}

impl Discrepancy {
    /// `billed_wh` is the billed discharge and charge during `motion`.
    pub fn add_energy(&mut self, motion: &Motion, billed_wh: [i64; 2], limits: Limits) {
        let margin_wh = limits.rating_w as f64 * MAX_POWER_DELAY_MS as f64 / MS_PER_HOUR
            + limits.step_wh as f64;
        let offset_wh = limits.compute_offset_wh(motion.elapsed_ms);
        for (index, sum_wh) in self.sums_wh.iter_mut().enumerate() {
            let estimate = motion.estimates[index].widen_range(offset_wh);
            *sum_wh = estimate.compute_distance_wh(*sum_wh + billed_wh[index] as f64);
        }
        self.is_excessive = self.sums_wh.iter().any(|sum_wh| sum_wh.abs() > margin_wh);
        if self.is_excessive {
            self.sums_wh = [0.0; 2];
        }
    }
}
