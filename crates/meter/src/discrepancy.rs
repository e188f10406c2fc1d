//! Compares the billed energy with the power readings. It changes no bill: either of them may be wrong.

use super::Limits;
use super::motion::Motion;

/// A power register may be this far from the energy registers, beyond its offset.
const MAX_GAIN_ERROR: f64 = 0.02;

#[derive(Clone, Copy, Default)]
pub(super) struct Discrepancy {
    /// The billed energy beyond what the power readings allow.
    sums_wh: [f64; 2],
    /// The billed energy against the direction of the power, minus that in its direction.
    opposed_wh: f64,
}

impl Discrepancy {
    /// `billed_wh` is the billed energy during `motion`. Returns whether that takes it further from the power
    /// readings than their delay explains.
    pub fn add_energy(&mut self, motion: &Motion, billed_wh: [i64; 2], limits: Limits) -> bool {
        let margin_wh = limits.get_delay_tolerance_wh() as f64;
        let offset_wh = limits.compute_offset_wh(motion.elapsed_ms);
        let mut is_excessive = false;
        for (index, sum_wh) in self.sums_wh.iter_mut().enumerate() {
            let estimate = motion.estimates[index];
            let low_wh = (estimate.low_wh * (1.0 - MAX_GAIN_ERROR) - offset_wh).max(0.0);
            let high_wh = estimate.high_wh.max(estimate.likely_wh) * (1.0 + MAX_GAIN_ERROR);
            let total_wh = *sum_wh + billed_wh[index] as f64;
            let excess_wh = total_wh - total_wh.clamp(low_wh, high_wh + offset_wh);
            is_excessive |= excess_wh.abs() > margin_wh;
            *sum_wh = excess_wh.clamp(-margin_wh, margin_wh);
        }
        // Under a balanced load, reversed registers differ from the power in no sum.
        if let Some(index) = (0..2).find(|index| motion.estimates[*index].low_wh > offset_wh) {
            let opposed_wh = self.opposed_wh + (billed_wh[1 - index] - billed_wh[index]) as f64;
            is_excessive |= opposed_wh > margin_wh;
            self.opposed_wh = opposed_wh.clamp(0.0, margin_wh);
        }
        is_excessive
    }
}
