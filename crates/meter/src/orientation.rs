//! Finds out whether each register counts the other's direction, as with reversed current transformers.
//!
//! The power alone cannot show that, because its own sign may be wrong. The charge level must oppose the
//! counts too, or be constant at a meter whose sign the owner has reversed.
//! An exchange corrects all counts since the orientation was last confirmed.
//!
//! After a gap, late registers count a movement that no reading has shown, which may oppose the present one.
//! An exchange at that time is a [`Trial`].

use super::Limits;
use super::backlog::{MAX_CAPACITY_RATIO, MAX_LEVEL_DELAY_MS, MAX_POWER_DELAY_MS};
use super::estimate::{MS_PER_HOUR, RELATIVE_ERROR};
use super::motion::Motion;
use super::trend::{MIN_DECISIVE_STEP_COUNT, Trend};
use crate::{MeterState, OrientationStatus};

/// The sums over readings in which the battery moves in one direction. Positive values are discharge.
#[derive(Clone, Copy, Default)]
struct Run {
    count_wh: i64,
    power_wh: f64,
    level_wh: f64,
    level_step_count: i64,
    drift_wh: f64,
}

/// The sums over consecutive readings, across changes of the direction. Arrays are of discharge and charge.
#[derive(Clone, Copy, Default)]
struct Totals {
    counts_wh: [f64; 2],
    powers_wh: [f64; 2],
    level_decrease_wh: f64,
}

impl Totals {
    fn add_counts(&mut self, motion: &Motion, counts_wh: [i64; 2]) {
        for (index, count_wh) in counts_wh.into_iter().enumerate() {
            self.counts_wh[index] += count_wh as f64;
            self.powers_wh[index] += motion.estimates[index].get_exact_wh();
        }
        self.level_decrease_wh += motion.level_decrease_wh;
    }

    /// Whether a register has counted more than the power in its direction explains.
    fn show_excess(&self, elapsed_ms: u64, limits: Limits) -> bool {
        let margin_wh = limits.get_tolerance_wh() as f64 + limits.compute_drift_wh(elapsed_ms);
        (0..2).any(|index| {
            self.counts_wh[index] > (1.0 + RELATIVE_ERROR) * self.powers_wh[index] + margin_wh
        })
    }

    /// Whether one register leads the power while the other lags it, and the level sides with the power.
    /// A delay of the registers or of the power has the same sign in both directions.
    fn show_reversal(&self, limits: Limits) -> bool {
        let margin_wh = limits.rating_w as f64 * MAX_POWER_DELAY_MS as f64 / MS_PER_HOUR
            + limits.step_wh as f64;
        let excesses_wh = [0, 1].map(|index| self.counts_wh[index] - self.powers_wh[index]);
        [(0, -1.0), (1, 1.0)].into_iter().any(|(index, sign)| {
            excesses_wh[index] > margin_wh + RELATIVE_ERROR * self.counts_wh[index]
                && -excesses_wh[1 - index] > margin_wh + RELATIVE_ERROR * self.powers_wh[1 - index]
                && sign * self.level_decrease_wh > 0.0
        })
    }
}

/// An exchange that holds only if both registers follow the power until every late count has arrived.
#[derive(Clone, Copy, Default)]
struct Trial {
    elapsed_ms: u64,
    totals: Totals,
}

#[derive(Clone, Copy)]
pub(super) struct Orientation {
    pub is_reversed: bool,
    pub is_confirmed: bool,
    /// Whether the owner has reversed the sign of the power register.
    pub is_power_negated: bool,
    /// The counted discharge minus the counted charge that an exchange would correct.
    pub unconfirmed_wh: i64,
    /// For how long a late level may still show what each register has counted.
    remaining_delays_ms: [u64; 2],
    /// For how long late registers may still count what the power has shown in each direction.
    remaining_count_delays_ms: [u64; 2],
    /// For how long they may still count a movement from before the end of the last gap.
    remaining_gap_delay_ms: u64,
    trial: Option<Trial>,
    /// Whether a trial has failed since that gap.
    has_trial_failed: bool,
    /// The sign of the last count.
    direction: i64,
    run: Run,
    totals: Totals,
    trend: Trend,
}

impl Orientation {
    pub fn new(state: MeterState, limits: Limits) -> Self {
        let unconfirmed_wh = i64::from(state.unconfirmed_net_wh);
        let is_confirmed = state.orientation_status == OrientationStatus::Confirmed;
        let has_moved = [unconfirmed_wh, -unconfirmed_wh]
            .map(|wh| is_confirmed || wh > limits.get_tolerance_wh());
        Self {
            is_reversed: state.is_reversed,
            is_confirmed,
            is_power_negated: false,
            unconfirmed_wh,
            remaining_delays_ms: has_moved
                .map(|has_moved| MAX_LEVEL_DELAY_MS * u64::from(has_moved)),
            remaining_count_delays_ms: [0; 2],
            remaining_gap_delay_ms: 0,
            trial: (state.orientation_status == OrientationStatus::Provisional)
                .then(Trial::default),
            has_trial_failed: false,
            direction: 0,
            run: Run::default(),
            totals: Totals::default(),
            trend: Trend::default(),
        }
    }

    /// Makes the counts until now final.
    pub fn restart_comparison(&mut self, is_confirmed: bool) {
        (self.is_confirmed, self.unconfirmed_wh) = (is_confirmed, 0);
        (self.run, self.totals, self.trend, self.trial) = Default::default();
    }

    /// Whether the signs disagree, or an exchange is neither confirmed nor expected by the owner.
    pub fn is_doubtful(&self, limits: Limits) -> bool {
        self.trial.is_some()
            || !self.is_confirmed
                && (self.is_reversed && !self.is_power_negated
                    || self.trend.has_opposed_signs(limits))
    }

    pub fn get_status(&self) -> OrientationStatus {
        match (self.trial, self.is_confirmed) {
            (Some(_), _) => OrientationStatus::Provisional,
            (None, true) => OrientationStatus::Confirmed,
            (None, false) => OrientationStatus::Unconfirmed,
        }
    }

    /// `counts_wh` are the increases of the registers during `motion`, which are evidence only if
    /// `is_continuous`. If this exchanges the registers, it returns the energy that moves from discharge to charge.
    pub fn add_counts(
        &mut self,
        motion: &Motion,
        counts_wh: [i64; 2],
        is_continuous: bool,
        limits: Limits,
    ) -> Option<i64> {
        let is_after_gap = motion.power_w.is_none();
        if self.is_confirmed && is_after_gap {
            // The wiring changes only in an outage.
            self.restart_comparison(true);
        }
        let (count_wh, drift_wh) = (
            counts_wh[0] - counts_wh[1],
            limits.compute_drift_wh(motion.elapsed_ms),
        );
        self.unconfirmed_wh += count_wh;
        if self.check_trial(motion, counts_wh, is_continuous, limits) {
            self.run = Run::default();
            return Some(self.reverse_orientation());
        }
        // Standby consumption is no movement. A small battery also counts 1 Wh at a time, but shows power.
        let rounding_wh = f64::from(motion.direction_index.is_none());
        let has_counted = counts_wh.map(|wh| wh.abs() as f64 > drift_wh + rounding_wh);
        // Only the level shows the direction of the power in a gap.
        let has_power = [0, 1].map(|index| {
            motion.direction_index == Some(index)
                || is_after_gap && motion.get_level_wh(index) > drift_wh
        });
        if motion.direction_index.is_some() && self.remaining_count_delays_ms == [0; 2] {
            // What late registers have counted after an earlier movement says nothing about this one.
            self.run = Run::default();
        }
        advance_delays(&mut self.remaining_delays_ms, has_counted, motion);
        advance_delays(&mut self.remaining_count_delays_ms, has_power, motion);
        if !is_continuous || is_after_gap {
            // Late registers have yet to count some of this movement.
            self.totals = Totals {
                powers_wh: [0, 1].map(|index| motion.get_level_wh(index).max(0.0)),
                ..Totals::default()
            };
            self.trend = Trend::default();
        } else {
            self.totals.add_counts(motion, counts_wh);
            self.trend.add_counts(motion, counts_wh);
        }
        if !self.is_confirmed && self.trend.shows_reversal(limits) {
            let moved_wh = self.reverse_orientation();
            self.restart_comparison(true);
            return Some(moved_wh);
        }
        if self.has_trial_failed && self.remaining_gap_delay_ms > 0 {
            (self.run, self.totals.counts_wh) = Default::default();
            return None;
        }
        if self.is_reversal_expected() && self.totals.show_reversal(limits) {
            self.run = Run::default();
            return Some(self.reverse_orientation());
        }
        let has_counted = has_counted.contains(&true);
        let has_turned =
            has_counted && std::mem::replace(&mut self.direction, count_wh.signum()) * count_wh < 0;
        let is_unidirectional =
            self.remaining_delays_ms.contains(&0) && self.remaining_count_delays_ms.contains(&0);
        if !is_unidirectional || !is_continuous || has_turned {
            self.run = Run::default();
            return None;
        }
        if is_after_gap || !has_counted && motion.direction_index.is_none() {
            return None;
        }
        let run = &mut self.run;
        run.count_wh += count_wh;
        run.power_wh += motion.direction_index.map_or(0.0, |_| motion.get_net_wh());
        run.level_wh += motion.level_decrease_wh;
        run.level_step_count += motion.get_level_sign();
        run.drift_wh += drift_wh;
        has_counted.then(|| self.check_run(limits))?
    }

    /// Returns whether the trial has failed.
    fn check_trial(
        &mut self,
        motion: &Motion,
        counts_wh: [i64; 2],
        is_continuous: bool,
        limits: Limits,
    ) -> bool {
        if motion.power_w.is_none() && motion.elapsed_ms > 0 {
            (self.remaining_gap_delay_ms, self.has_trial_failed) = (MAX_LEVEL_DELAY_MS, false);
            self.trial = self.trial.map(|_| Trial::default());
            return false;
        }
        if (1..=motion.elapsed_ms).contains(&self.remaining_gap_delay_ms) {
            // An exchange is no trial from now on, so it cannot rest on the counts until now.
            self.totals.counts_wh = [0.0; 2];
        }
        self.remaining_gap_delay_ms =
            (self.remaining_gap_delay_ms).saturating_sub(motion.elapsed_ms);
        let Some(trial) = &mut self.trial else {
            return false;
        };
        trial.elapsed_ms += motion.elapsed_ms;
        if is_continuous {
            trial.totals.add_counts(motion, counts_wh);
        }
        self.has_trial_failed = trial.totals.show_excess(trial.elapsed_ms, limits);
        (self.trial).take_if(|trial| trial.elapsed_ms > MAX_LEVEL_DELAY_MS);
        self.has_trial_failed
    }

    fn check_run(&mut self, limits: Limits) -> Option<i64> {
        let run = self.run;
        let (tolerance_wh, level_wh) = (limits.get_tolerance_wh(), run.level_wh.abs());
        // A level of whole points takes long for a second step. Any other single step may be a recalibration.
        let is_one_point = (100.0 * level_wh / limits.capacity_wh as f64 - 1.0).abs() < 0.01;
        let is_indicative = run.count_wh.abs() > tolerance_wh
            && (run.level_step_count.abs() > 1 || is_one_point)
            && level_wh > run.drift_wh
            && MAX_CAPACITY_RATIO * level_wh > run.count_wh.abs() as f64
            && run.level_step_count as f64 * run.level_wh > 0.0;
        let is_decisive = is_indicative
            && self.trial.is_none()
            && run.level_step_count.abs() >= MIN_DECISIVE_STEP_COUNT
            && run.count_wh.abs() > MIN_DECISIVE_STEP_COUNT * tolerance_wh;
        let direction = run.count_wh.signum() as f64;
        let is_level_opposed = run.level_wh * direction < 0.0;
        let is_power_opposed = -run.power_wh * direction > tolerance_wh as f64;
        // A coarse level takes minutes for its first step, which corrects this if it is wrong.
        let is_presumed = self.is_reversal_expected()
            && is_power_opposed
            && run.level_wh == 0.0
            && (tolerance_wh..=limits.level_step_wh).contains(&run.count_wh.abs());
        let is_exchanged = is_presumed
            || (is_decisive || is_indicative && !self.is_confirmed)
                && is_level_opposed
                && (is_power_opposed || self.is_reversed);
        let moved_wh = is_exchanged.then(|| self.reverse_orientation());
        if is_decisive && self.trial.is_none() && (is_exchanged || !is_level_opposed) {
            self.restart_comparison(true);
        }
        moved_wh
    }

    /// Whether the owner has reversed the sign of a meter whose orientation is still unknown.
    fn is_reversal_expected(&self) -> bool {
        self.is_power_negated && !(self.is_reversed || self.is_confirmed)
    }

    /// Returns the energy that moves from discharge to charge.
    fn reverse_orientation(&mut self) -> i64 {
        self.is_reversed ^= true;
        let is_trial = self.trial.is_none() && self.remaining_gap_delay_ms > 0;
        self.trial = is_trial.then(Trial::default);
        self.unconfirmed_wh *= -1;
        self.run.count_wh *= -1;
        self.direction *= -1;
        self.remaining_delays_ms.reverse();
        (self.totals.counts_wh, self.trend) = Default::default();
        -self.unconfirmed_wh
    }
}

/// Restarts each of `delays_ms` whose direction `is_active` during `motion`, and counts the other down.
fn advance_delays(delays_ms: &mut [u64; 2], is_active: [bool; 2], motion: &Motion) {
    for (delay_ms, is_active) in delays_ms.iter_mut().zip(is_active) {
        *delay_ms = match is_active {
            true => MAX_LEVEL_DELAY_MS,
            false => delay_ms.saturating_sub(motion.elapsed_ms),
        };
    }
}
