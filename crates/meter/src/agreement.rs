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
/// The least ratio of the level to the power that passes a comparison in one direction.
const MIN_GAIN: f64 = 0.75;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finding {
    /// The power has changed, so the next confirmation covers everything until now.
    PowerChanged,
    Confirmed(Calibration),
    Refuted,
}

/// The decrease of the stored energy since the power has changed.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Calibration {
    level_wh: f64,
    power_wh: f64,
}

/// The movement of the stored energy in the disputed windows, according to each source.
#[derive(Clone, Copy, Default)]
pub(super) struct Dispute {
    level_wh: f64,
    power_wh: f64,
    count_wh: f64,
}

impl Dispute {
    pub fn add_window(&mut self, level_decrease_wh: f64, likely_wh: [i64; 2], counts_wh: [i64; 2]) {
        let [power_wh, count_wh] = [likely_wh, counts_wh].map(compute_decrease_wh);
        let sign = (power_wh + count_wh).signum();
        self.level_wh += sign * level_decrease_wh;
        self.power_wh += sign * power_wh;
        self.count_wh += sign * count_wh;
    }

    /// Whether the level, divided by its gain in `calibration`, is nearer to the counts than to the power.
    pub fn favors_counts(self, calibration: Calibration) -> bool {
        let gain = calibration.level_wh / calibration.power_wh;
        // Another gain passes a comparison only if its two directions cancel each other.
        let level_wh = self.level_wh / gain;
        (MIN_GAIN..=1.0 / MIN_GAIN).contains(&gain)
            && (level_wh - self.count_wh).abs() < (level_wh - self.power_wh).abs()
    }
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

    fn compute_expected_wh(&self) -> f64 {
        compute_decrease_wh(self.integrals_wh.map(|wh| wh as i64))
    }

    fn is_consistent(&self, tolerance_wh: f64, limits: Limits) -> bool {
        (self.level_decrease_wh - self.compute_expected_wh()).abs()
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
                Some(Finding::Confirmed(Calibration {
                    level_wh: sums.level_decrease_wh,
                    power_wh: sums.compute_expected_wh(),
                }))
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
