//! Cancels most of a first-order lag by deadbeat control: a write exceeds the final value until the power is due to reach it.
//!
//! A model of the lag follows the times at which the writes leave the driver. If a pulse ends early or late, a smaller
//! one removes the error that the model then shows. `journal/overdrive.md` has the measurements.

use super::pulse_timer::{HOLD_PER_LATENESS, PulseTimer};
use crate::limits::PowerRange;
use nexbridge_types::Instant;
use nexbridge_types::inverter::InverterProfile;
use std::time::Duration;

/// The first write exceeds the final one by this share of the step, in the mean over a fleet. A site that dies during its
/// pulse holds that excess until its inverter reverts, and no other site can know it.
pub(super) const MEAN_EXTRA_SHARE: f64 = 0.25;
/// A site that hears setpoints late uses up to this share, and an early one at least the second, so that all end together.
const MAX_EXTRA_SHARE: f64 = 0.5;
const EARLY_EXTRA_SHARE: f64 = 0.1;
/// It exceeds the mean only as far as earlier pulses have shown that neither the timer's jitter nor a wrong lag then causes
/// an overshoot of more than this share. That is 1% of the command of a reversal.
const MAX_OVERSHOOT_SHARE: f64 = 0.005;
/// With less than this share of the error, a pulse would last about as long as the lag needs by itself.
const MIN_EXTRA_SHARE: f64 = 0.03;
/// An error below this share of the step is not worth a pulse. A reversal's tolerance is 0.5%.
const MIN_ERROR_SHARE: f64 = 0.004;
const MAX_PULSE_COUNT: u8 = 3;
/// While the readings agree with the model or are too noisy to test it, only one step in this many has a poll at the end of its pulse.
const CHECKPOINT_STEP_COUNT: u8 = 8;
/// The weight of one reading in the trim.
const TRIM_WEIGHT: f64 = 0.5;
/// A step without a pulse takes this share off the trim, so that wrong readings do not end the pulses for ever.
const TRIM_DECAY_SHARE: f64 = 0.1;
const MAX_TRIM: f64 = 0.9;
/// A register shows the power at the end of a pulse if the delay exceeds the lag by at most this share.
const MAX_FRESH_DELAY_SHARE: f64 = 0.15;
/// Only such a register may extend the lag, by at most this share. A stale reading always looks like an undershoot.
const MAX_EXTENSION_SHARE: f64 = 0.25;
/// One reading counts with at most this undershoot, as a share of the step.
const MAX_UNDERSHOOT_SHARE: f64 = 0.08;
/// A pulse changes the trim only if its excess is this multiple of the error of a reading.
const MIN_SIGNAL_RATIO: f64 = 50.0;

/// A change of the setpoint, in W.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub from: f64,
    pub to: f64,
}

/// The distance in W by which a first-order lag trails its final value, while its input exceeds that by `extra`.
#[derive(Clone, Copy, Default)]
struct LagState {
    time: Instant,
    error: f64,
    extra: f64,
}

impl LagState {
    fn predict_error(self, time: Instant, lag_s: f64) -> f64 {
        (self.error + self.extra) * (-(time - self.time).as_secs_f64() / lag_s).exp() - self.extra
    }

    fn advance(&mut self, now: Instant, lag_s: f64, added_error: f64) {
        (self.error, self.time) = (self.predict_error(now, lag_s) + added_error, now);
    }
}

#[derive(Clone, Copy)]
enum Phase {
    Idle,
    /// The write that starts or ends a pulse is due, or waits in the driver.
    Unsent {
        /// The step, if this is its first write.
        added_error: f64,
        /// When the timer was to end the previous pulse.
        due_at: Option<Instant>,
        extra: f64,
    },
    Holding {
        end_at: Instant,
    },
}

/// The end of a step's first pulse, at which a reading shows whether the lag is right.
#[derive(Clone, Copy)]
struct Checkpoint {
    due_at: Instant,
    /// The state at the pulse's start.
    start: LagState,
}

pub(super) struct Overdrive {
    profile_lag_s: f64,
    /// The share by which the meter has shown the lag to be shorter than the profile's.
    trim: f64,
    is_register_fresh: bool,
    /// Negative at a site that hears setpoints before its neighbors.
    pub flood_delay_s: f64,
    timer: PulseTimer,
    phase: Phase,
    /// The newest step in W, and the pulses that it has had.
    step_size: f64,
    pulse_count: u8,
    /// The response to the steps.
    state: LagState,
    /// The response to the other changes of `steady`, which is the newest setpoint without its excess. Balancing makes them.
    drift: LagState,
    steady: f64,
    checkpoint: Option<Checkpoint>,
    /// Counts down the steps until the next checkpoint.
    trusted_step_count: u8,
    /// That of the newest measured pulse, as a share of its step.
    previous_overshoot: f64,
}

impl Overdrive {
    /// Returns `None` unless commissioning found a first-order lag.
    pub fn from_profile(profile: &InverterProfile) -> Option<Self> {
        let lag_s = profile.first_order_lag_s?;
        Some(Self {
            profile_lag_s: lag_s,
            trim: 0.0,
            is_register_fresh: profile.delay_s <= (1.0 + MAX_FRESH_DELAY_SHARE) * lag_s
                && profile.refresh_s <= lag_s / 2.0,
            flood_delay_s: 0.0,
            timer: PulseTimer::default(),
            phase: Phase::Idle,
            step_size: 0.0,
            pulse_count: 0,
            state: LagState::default(),
            drift: LagState::default(),
            steady: 0.0,
            checkpoint: None,
            trusted_step_count: 0,
            previous_overshoot: 0.0,
        })
    }

    #[cfg(test)]
    pub fn assume_punctual_timer(&mut self) {
        self.timer
            .record_lateness(Duration::ZERO, self.profile_lag_s);
    }

    fn get_lag_s(&self) -> f64 {
        (1.0 - self.trim) * self.profile_lag_s
    }

    /// The step may interrupt an earlier one.
    pub fn start_step(&mut self, step: Step) {
        let size = step.to - step.from;
        let unsent_size = match self.phase {
            Phase::Unsent { added_error, .. } => added_error,
            Phase::Idle | Phase::Holding { .. } => 0.0,
        };
        self.phase = Phase::Unsent {
            added_error: unsent_size + size,
            due_at: None,
            extra: 0.0,
        };
        if self.pulse_count == 0 {
            self.trim *= 1.0 - TRIM_DECAY_SHARE;
        }
        (self.step_size, self.pulse_count, self.checkpoint) = (size, 0, None);
        self.trusted_step_count = self.trusted_step_count.saturating_sub(1);
        self.steady += size;
    }

    /// Returns the power to add to a write of `steady` at `now`, and ends a pulse if that is due. The device needs
    /// `write_interval` for each write.
    pub fn poll_extra(
        &mut self,
        now: Instant,
        steady: f64,
        limits: PowerRange,
        write_interval: Duration,
    ) -> f64 {
        let lag_s = self.get_lag_s();
        self.drift.advance(now, lag_s, steady - self.steady);
        self.steady = steady;
        let (added_error, due_at) = match self.phase {
            Phase::Idle => return 0.0,
            Phase::Holding { end_at } if now < end_at => return self.state.extra,
            Phase::Holding { end_at } => {
                let is_measured = self.pulse_count == 1 && self.trusted_step_count == 0;
                self.checkpoint = is_measured.then_some(Checkpoint {
                    due_at: end_at,
                    start: self.state,
                });
                (0.0, Some(end_at))
            }
            Phase::Unsent {
                added_error,
                due_at,
                ..
            } => (added_error, due_at),
        };
        let error = self.state.predict_error(now, lag_s) + added_error;
        let lateness = now - due_at.unwrap_or(now);
        let extra = self.compute_extra(error, lateness, limits, write_interval);
        self.phase = Phase::Unsent {
            added_error,
            due_at,
            extra,
        };
        extra
    }

    /// Returns the largest excess that removes `error` no sooner than the next write can follow, or zero. The previous
    /// pulse has ended `lateness` late.
    fn compute_extra(
        &self,
        error: f64,
        lateness: Duration,
        limits: PowerRange,
        write_interval: Duration,
    ) -> f64 {
        let (size, lag_s) = (self.step_size.abs(), self.get_lag_s());
        if error.abs() <= MIN_ERROR_SHARE * size || self.pulse_count == MAX_PULSE_COUNT {
            return 0.0;
        }
        let compute_gain = |hold: Duration| (hold.as_secs_f64() / lag_s).exp_m1().recip();
        // After a stall, even another one at least halves the error.
        let gain = compute_gain(self.timer.compute_min_hold(write_interval))
            .min(compute_gain(HOLD_PER_LATENESS * lateness).max(MAX_EXTRA_SHARE));
        let max_share = self.compute_max_share();
        let extra = (gain * error).clamp(-max_share * size, max_share * size);
        let extra = limits.clamp(self.steady + extra) - self.steady;
        if extra / error < MIN_EXTRA_SHARE {
            0.0
        } else {
            extra
        }
    }

    /// Returns the share of the step by which a write may exceed the final one.
    fn compute_max_share(&self) -> f64 {
        let lag_s = self.get_lag_s();
        let hold_s = lag_s * MEAN_EXTRA_SHARE.recip().ln_1p() - self.flood_delay_s;
        let share = (hold_s.max(0.0) / lag_s).exp_m1().recip();
        let proven_share = (self.timer.get_mean_deviation_s())
            .filter(|_| self.previous_overshoot <= MAX_OVERSHOOT_SHARE)
            .map_or(0.0, |deviation_s| MAX_OVERSHOOT_SHARE * lag_s / deviation_s);
        share.clamp(
            EARLY_EXTRA_SHARE,
            proven_share.clamp(MEAN_EXTRA_SHARE, MAX_EXTRA_SHARE),
        )
    }

    /// Takes a time at which the newest write is no longer waiting in the driver.
    pub fn handle_write_sent(&mut self, now: Instant) {
        let Phase::Unsent {
            added_error,
            due_at,
            extra,
        } = self.phase
        else {
            return;
        };
        let lag_s = self.get_lag_s();
        self.state.advance(now, lag_s, added_error);
        self.state.extra = extra;
        let lateness = due_at.map(|due_at| now - due_at);
        if let Some(lateness) = lateness.filter(|_| self.pulse_count == 1) {
            self.timer.record_lateness(lateness, lag_s);
        }
        self.phase = if extra == 0.0 {
            Phase::Idle
        } else {
            self.pulse_count += 1;
            let hold_s = lag_s * (self.state.error / extra).max(0.0).ln_1p();
            let hold = Duration::from_secs_f64(hold_s);
            let lead = lateness.unwrap_or(self.timer.compute_usual_lateness());
            Phase::Holding {
                end_at: now + (hold - lead.min(hold / HOLD_PER_LATENESS)),
            }
        };
    }

    /// Whether the newest write starts or ends a pulse and is waiting in the driver, so that its excess still changes.
    pub fn is_write_unsent(&self) -> bool {
        matches!(self.phase, Phase::Unsent { .. })
    }

    /// Takes a sign that the battery has not followed its setpoint, which explains any undershoot.
    pub fn discard_extension(&mut self) {
        self.trim = self.trim.max(0.0);
        self.previous_overshoot = 0.0;
    }

    pub fn get_end_time(&self) -> Option<Instant> {
        match self.phase {
            Phase::Holding { end_at } => Some(end_at),
            Phase::Idle | Phase::Unsent { .. } => None,
        }
    }

    /// The poll accompanies the write that ends the first pulse.
    pub fn get_poll_time(&self) -> Option<Instant> {
        self.checkpoint.map(|checkpoint| checkpoint.due_at)
    }

    /// Takes the setpoint that explains a reading of `sampled_at`, and the error of that value.
    pub fn handle_reading(&mut self, sampled_at: Instant, setpoint: Option<f64>, error: f64) {
        let Some((Checkpoint { start, .. }, setpoint)) = self.checkpoint.take().zip(setpoint)
        else {
            return;
        };
        if start.extra.abs() <= MIN_SIGNAL_RATIO * error {
            self.trusted_step_count = CHECKPOINT_STEP_COUNT;
            return;
        } else if sampled_at < self.state.time {
            return;
        }
        let lag_s = self.get_lag_s();
        let [step_error, drift_error] =
            [self.state, self.drift].map(|state| state.predict_error(sampled_at, lag_s));
        let expected = self.steady - step_error - drift_error;
        let measured = ((setpoint - expected) / self.step_size).max(-MAX_UNDERSHOOT_SHARE);
        if measured.abs() <= MIN_ERROR_SHARE / 2.0 {
            self.trusted_step_count = CHECKPOINT_STEP_COUNT;
        }
        // A lost write, a new limit or a stall just before a write looks like a wrong lag, but at one pulse only.
        let previous = std::mem::replace(&mut self.previous_overshoot, measured);
        let overshoot = measured.clamp(previous.min(0.0), previous.max(0.0));
        // The overshoot per share by which the lag is shorter.
        let sensitivity =
            start.extra / self.step_size * (self.step_size / start.extra).abs().ln_1p();
        let min_trim = -f64::from(self.is_register_fresh) * MAX_EXTENSION_SHARE;
        self.trim = (self.trim + TRIM_WEIGHT * overshoot / sensitivity).clamp(min_trim, MAX_TRIM);
    }
}
