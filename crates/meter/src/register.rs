//! Bills one cumulative register: its counts, and an estimate while it has none.

use super::estimate::{Estimate, MAX_READING_GAP_MS};
use super::motion::Motion;
use super::{Limits, RegisterState};
use std::ops::RangeInclusive;

pub(super) const NARROW_MODULUS_WH: i64 = 1 << 16;
/// A register that holds its value for longer has stalled.
pub(super) const MAX_REFRESH_PERIOD_MS: u64 = 300_000;
/// A discontinuity is final once the register has counted this many times the tolerance at the rate of the power readings.
const CONFIRMATION_TOLERANCE_COUNT: i64 = 3;

/// How a register has reached its newest value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Cause {
    /// It shows its last valid value, or one slightly below from which it counts that range again.
    Unchanged,
    /// Devices report zero while they have no value.
    Missing,
    Count,
    Rollover,
    /// It continues the value that it had before a discontinuity.
    Return,
    Reset,
    /// An arbitrary change, such as an invalid read, a wrong scale factor or a replaced meter.
    Jump,
    /// The device says that it has another meter.
    Replacement,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Explanation {
    pub cause: Cause,
    /// The energy since the last valid value.
    pub energy_wh: i64,
}

/// The end of a register's outage.
#[derive(Clone, Copy, Debug)]
pub struct TrueUp {
    /// The energy of the outage minus its estimate.
    pub difference_wh: i64,
    /// The final [`RegisterState::outage_weight`].
    pub outage_weight: i64,
    /// Whether the energy is so large that its division among intervals matters, or is not a count.
    pub is_estimated: bool,
}

/// The values after a discontinuity, while the register may still return.
#[derive(Clone, Copy, Default)]
struct Run {
    /// The increase of the values and the integrated power, since their last comparison.
    increase_wh: i64,
    likely_wh: i64,
}

#[derive(Clone, Copy)]
pub(super) struct Register {
    /// Its `age_s` and `unobserved_s` are not current.
    pub state: RegisterState,
    pub age_ms: u64,
    pub unobserved_ms: u64,
    /// The integrated power since the last valid value.
    pub uncounted: Estimate,
    /// The part of `uncounted` that was probably a late power reading, because the meter has since counted promptly without it.
    pub late_power_wh: f64,
    /// The part of `age_ms` since the battery began to move in this direction.
    pub moving_ms: u64,
    /// Whether a reading since the last valid value had none.
    pub is_interrupted: bool,
    run: Run,
}

fn to_seconds(time_ms: u64) -> u32 {
    time_ms.div_ceil(1_000).try_into().unwrap_or(u32::MAX)
}

impl Register {
    pub fn new(state: RegisterState) -> Self {
        Self {
            state,
            age_ms: u64::from(state.age_s) * 1_000,
            unobserved_ms: u64::from(state.unobserved_s) * 1_000,
            uncounted: Estimate::from_stored(state.estimated_wh),
            late_power_wh: 0.0,
            moving_ms: 0,
            is_interrupted: false,
            run: Run::default(),
        }
    }

    pub fn get_state(&self) -> RegisterState {
        RegisterState {
            age_s: to_seconds(self.age_ms),
            unobserved_s: to_seconds(self.unobserved_ms),
            ..self.state
        }
    }

    /// Returns the energy since the last valid value that the power readings allow.
    pub fn get_range_wh(&self, limits: Limits) -> RangeInclusive<i64> {
        let range_wh = self.uncounted.get_range_wh();
        *range_wh.start()..=range_wh.end() + self.compute_unobserved_wh(limits)
    }

    /// Returns the most that can have moved while the power was unknown.
    pub fn compute_unobserved_wh(&self, limits: Limits) -> i64 {
        limits.compute_max_increase_wh(self.unobserved_ms) - limits.get_resolution_wh()
    }

    /// The same with a power peak between two readings.
    pub fn can_count(&self, energy_wh: i64, limits: Limits) -> bool {
        let max_wh = *self.get_range_wh(limits).end();
        (0..=max_wh.saturating_add(limits.get_sampling_error_wh())).contains(&energy_wh)
    }

    /// Whether `energy_wh` is far beyond the power readings.
    pub fn is_surprising(&self, energy_wh: i64, limits: Limits) -> bool {
        (energy_wh - limits.get_resolution_wh()) / 2 > *self.get_range_wh(limits).end()
    }

    /// Starts an outage, or extends it, by a time without readings. The battery moves only until its revert timer expires.
    pub fn add_gap(&mut self, limits: Limits) {
        self.state.outage_weight += limits.get_tolerance_wh() + 1;
    }

    /// `index` is this register's direction in `motion`.
    pub fn advance(&mut self, motion: &Motion, index: usize) {
        self.age_ms += motion.elapsed_ms;
        if !motion.is_observed {
            self.unobserved_ms += motion.elapsed_ms;
        }
        if motion.is_flowing[index] || self.moving_ms > 0 && motion.is_observed {
            self.moving_ms += motion.elapsed_ms;
        }
        self.uncounted += motion.estimates[index];
        self.uncounted.subtract_energy(motion.refuted_wh[index]);
    }

    /// Returns for how long the register has withheld `count_wh`, or zero if it is prompt. `None` if that is unknown.
    pub fn measure_refresh_period_ms(&self, count_wh: i64, limits: Limits) -> Option<u64> {
        if self.is_interrupted || self.unobserved_ms > 0 {
            None
        } else if self.age_ms <= MAX_READING_GAP_MS {
            Some(0)
        } else {
            (count_wh > 2 * limits.step_wh + limits.get_sampling_error_wh())
                .then_some(self.moving_ms.min(MAX_REFRESH_PERIOD_MS))
        }
    }

    /// Bills the integrated power. Returns the increase of the billed energy.
    fn bill_estimate(&mut self) -> i64 {
        let increase_wh = self.uncounted.get_likely_wh() - self.state.estimated_wh;
        self.state.estimated_wh += increase_wh;
        self.state.outage_weight = (self.state.outage_weight + increase_wh.max(0)).max(1);
        increase_wh
    }

    /// Replaces the estimate by `energy_wh`. Returns the increase of the billed energy.
    fn end_outage(&mut self, energy_wh: i64, is_estimated: bool) -> (i64, Option<TrueUp>) {
        let mut increase_wh = 0;
        // The weight of an outage in which the battery was seen idle is 1.
        if (self.state.estimated_wh > 0 || self.state.outage_weight == 1) && energy_wh > 0 {
            increase_wh = self.bill_estimate();
        }
        let true_up = TrueUp {
            difference_wh: energy_wh - std::mem::take(&mut self.state.estimated_wh),
            outage_weight: std::mem::take(&mut self.state.outage_weight),
            is_estimated,
        };
        (
            increase_wh + true_up.difference_wh,
            Some(true_up).filter(|_| true_up.outage_weight > 0),
        )
    }

    /// Takes `value_wh`. `is_stalled` says whether an unchanged value lacks the integrated power. Returns the increase
    /// of the billed energy, which includes any true-up.
    pub fn accept_value(
        &mut self,
        value_wh: i64,
        Explanation { cause, energy_wh }: Explanation,
        is_stalled: bool,
        limits: Limits,
    ) -> (i64, Option<TrueUp>) {
        let outcome = match cause {
            Cause::Missing => {
                self.is_interrupted = true;
                return (self.bill_estimate(), None);
            }
            Cause::Unchanged if is_stalled => return (self.bill_estimate(), None),
            Cause::Unchanged => {
                if self.state.former_value_wh == 0 && value_wh != 0 {
                    (self.unobserved_ms, self.is_interrupted) = (0, false);
                }
                let is_large = self.state.estimated_wh > limits.get_tolerance_wh();
                return self.end_outage(0, self.state.has_jumped || is_large);
            }
            // The outage lasts until the register counts again or returns.
            Cause::Jump => (self.bill_estimate(), None),
            Cause::Reset | Cause::Replacement => self.end_outage(energy_wh, true),
            Cause::Count | Cause::Rollover | Cause::Return => {
                let max_wh = energy_wh.abs().max(self.state.estimated_wh);
                let is_estimated = self.state.has_jumped || max_wh > limits.get_tolerance_wh();
                self.end_outage(energy_wh, is_estimated)
            }
        };
        self.update_former_value(value_wh, cause, energy_wh, limits);
        self.move_to_value(value_wh, cause, energy_wh, limits);
        outcome
    }

    /// Keeps the last valid value for as long as the newest may be a glitch.
    fn update_former_value(&mut self, value_wh: i64, cause: Cause, energy_wh: i64, limits: Limits) {
        let is_doubtful = matches!(cause, Cause::Reset | Cause::Jump)
            || cause == Cause::Count && !self.can_count(energy_wh, limits)
            || cause == Cause::Rollover && self.state.value_wh >= NARROW_MODULUS_WH;
        let (state, likely_wh) = (&mut self.state, self.uncounted.get_likely_wh());
        if is_doubtful && !state.has_jumped && (state.former_value_wh == 0 || cause == Cause::Count)
        {
            (state.former_value_wh, state.former_billed_wh) = (state.value_wh, 0);
            state.former_age_s = 0;
        }
        state.former_billed_wh += energy_wh;
        state.former_age_s = state.former_age_s.saturating_add(to_seconds(self.age_ms));
        state.has_jumped |= cause == Cause::Jump;
        let increase_wh = value_wh - state.value_wh;
        if self.unobserved_ms == 0 && limits.is_plausible(increase_wh, self.age_ms) {
            self.run.increase_wh += increase_wh;
            self.run.likely_wh += likely_wh;
        }
        if matches!(cause, Cause::Return | Cause::Replacement)
            || state.former_value_wh == 0 && !state.has_jumped
        {
            self.forget_former_value();
        }
    }

    /// Whether the values since a discontinuity have risen at the rate of the power readings, within a factor of 2.
    /// Those with a wrong scale factor do not.
    pub fn confirm_run(&mut self, limits: Limits) -> bool {
        if self.run.likely_wh <= CONFIRMATION_TOLERANCE_COUNT * limits.get_tolerance_wh() {
            return false;
        }
        let likely_wh = std::mem::take(&mut self.run.likely_wh);
        (likely_wh / 2..=2 * likely_wh).contains(&std::mem::take(&mut self.run.increase_wh))
    }

    /// Takes the values since a discontinuity for the register's own. The estimate of a jump then stays billed.
    pub fn accept_run(&mut self) -> Option<TrueUp> {
        let has_outage = self.state.has_jumped && self.state.outage_weight > 0;
        self.forget_former_value();
        has_outage.then(|| TrueUp {
            difference_wh: 0,
            outage_weight: std::mem::take(&mut self.state.outage_weight),
            is_estimated: true,
        })
    }

    fn forget_former_value(&mut self) {
        let state = &mut self.state;
        (
            state.former_value_wh,
            state.former_billed_wh,
            state.has_jumped,
        ) = (0, 0, false);
        state.former_age_s = 0;
        self.run = Run::default();
    }

    fn move_to_value(&mut self, value_wh: i64, cause: Cause, energy_wh: i64, limits: Limits) {
        let has_wrapped = cause == Cause::Rollover
            && self.state.value_wh < NARROW_MODULUS_WH
            && (self.state.value_wh + energy_wh) % NARROW_MODULUS_WH == value_wh;
        self.state.is_narrow = (self.state.is_narrow || has_wrapped)
            && value_wh < NARROW_MODULUS_WH
            && cause != Cause::Replacement;
        // The first value after an interruption may be stale, so the next may hold the rest of its energy.
        let counted_ms =
            energy_wh.max(0) as u64 * 3_600_000 / limits.get_max_power_w().max(1) as u64;
        let may_be_stale = self.is_interrupted
            || self.unobserved_ms > 0
            || !matches!(cause, Cause::Count | Cause::Jump);
        self.age_ms = if may_be_stale {
            (self.age_ms.saturating_sub(counted_ms)).min(MAX_REFRESH_PERIOD_MS)
        } else {
            0
        };
        self.unobserved_ms = 0;
        (self.state.value_wh, self.state.estimated_wh) = (value_wh, 0);
        (self.uncounted, self.moving_ms) = (Estimate::default(), 0);
        self.late_power_wh = 0.0;
        self.is_interrupted = false;
    }
}
