//! Compares the power readings with the charge level, regardless of the registers.
//!
//! A frozen power register and a late or miscalibrated level can agree by chance, but not after the power
//! has changed. So what the two overrule stays revocable until they have agreed on another power too.

use super::Limits;
use super::backlog::MAX_LEVEL_DELAY_MS;
use super::charge::compute_decrease_wh;
use super::motion::Motion;

/// This is below `RELATIVE_ERROR`, so a level that passes cannot confirm a power that a count refutes.
const MAX_RELATIVE_DIFFERENCE: f64 = 0.06;
/// A comparison is complete after this many times its constant tolerance in energy.
const TOLERANCE_COUNT: f64 = 16.0;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finding {
    /// The power has changed, so the next confirmation covers everything until now.
    PowerChanged,
    Confirmed,
    Refuted,
}

#[derive(Clone, Copy, Default)]
struct Sums {
    elapsed_ms: u64,
    /// The integrated power of discharge and of charge.
    integrals_wh: [f64; 2],
    level_decrease_wh: f64,
}

impl Sums {
    fn add_motion(&mut self, motion: &Motion) {
        self.elapsed_ms += motion.elapsed_ms;
        self.level_decrease_wh += motion.level_decrease_wh;
        for (sum_wh, estimate) in self.integrals_wh.iter_mut().zip(motion.estimates) {
            *sum_wh += estimate.get_exact_wh();
        }
    }

    fn get_throughput_wh(&self) -> f64 {
        self.integrals_wh[0] + self.integrals_wh[1]
    }

    fn is_consistent(&self, tolerance_wh: f64, limits: Limits) -> bool {
        let expected_wh = compute_decrease_wh(self.integrals_wh.map(|wh| wh as i64));
        (self.level_decrease_wh - expected_wh).abs()
            <= tolerance_wh
                + limits.compute_offset_wh(self.elapsed_ms)
                + MAX_RELATIVE_DIFFERENCE * self.get_throughput_wh()
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Agreement {
    /// Whether the last finished comparison has failed.
    pub is_refuted: bool,
    first_power_w: Option<i64>,
    /// The level's step before the newest reading. A jump must not pass for a coarse step.
    previous_step_wh: Option<i64>,
    sums: Sums,
    sums_since_change: Option<Sums>,
}

impl Agreement {
    pub fn add_motion(&mut self, motion: &Motion, limits: Limits) -> Option<Finding> {
        let Some(power_w) = motion.power_w else {
            self.restart_comparison(self.is_refuted);
            return None;
        };
        let step_wh = (self.previous_step_wh.replace(limits.level_step_wh))
            .map_or(limits.level_step_wh, |wh| wh.min(limits.level_step_wh));
        let tolerance_wh = (step_wh + limits.get_tolerance_wh()) as f64;
        let mut is_consistent = true;
        for sums in std::iter::once(&mut self.sums).chain(&mut self.sums_since_change) {
            sums.add_motion(motion);
            is_consistent &= sums.is_consistent(tolerance_wh, limits);
        }
        if !is_consistent {
            self.restart_comparison(true);
            return Some(Finding::Refuted);
        }
        let change_w = power_w - *self.first_power_w.get_or_insert(power_w);
        match self.sums_since_change {
            None if change_w.abs() > limits.rating_w / 10 => {
                self.sums_since_change = Some(Sums::default());
                Some(Finding::PowerChanged)
            }
            Some(sums)
                if sums.elapsed_ms > MAX_LEVEL_DELAY_MS
                    && sums.get_throughput_wh() > TOLERANCE_COUNT * tolerance_wh =>
            {
                self.restart_comparison(false);
                Some(Finding::Confirmed)
            }
            _ => None,
        }
    }

    pub fn restart_comparison(&mut self, is_refuted: bool) {
        *self = Self {
            is_refuted,
            previous_step_wh: self.previous_step_wh,
            ..Self::default()
        };
    }
}
