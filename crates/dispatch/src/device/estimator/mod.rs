//! What a battery delivers for a setpoint, learned from its meter.
//!
//! The model is `power = clamp(gain * setpoint + offset, limits)`, after a delay of which only a bound is
//! known. A reading within the envelope of the recent writes refines the gain and the offset, or the limit
//! that binds. A confirmed reading outside it is first taken for a change of the gain, if one can explain
//! it, so that the site writes more. It is a limit only if that yields no more. While a site is assigned
//! its limit it writes slightly more, which causes no error until the battery has recovered.
//! `journal/inverter-estimator.md` has the alternatives.

mod calibration;
mod outlier;
mod range;

use super::envelope::Envelope;
use crate::limits::{PowerRange, get_rating};
use calibration::Calibration;
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::inverter::{Cause, InverterProfile};
use nexbridge_types::{BatteryReading, Instant, Nameplate};
use outlier::{Observation, Outlier, OutlierDetector};
use range::{Direction, LimitEstimator};
use std::time::Duration;

/// What a site assumes without commissioning. The noise is a share of the rating.
const DEFAULT_NOISE_SHARE: f64 = 0.003;
const DEFAULT_REFRESH_S: f64 = 3.0;
const DEFAULT_SETTLING_TIME_S: f64 = 5.5;
/// The envelope assumes this share of the measured ramp rate, and an overshoot of this share of its width.
const RAMP_RATE_SHARE: f64 = 0.7;
const MAX_OVERSHOOT_SHARE: f64 = 0.15;
/// A reading is an outlier beyond these multiples of the noise and of the register's step, and beyond
/// this share of the rating.
const MARGIN_NOISE_COUNT: f64 = 6.0;
const MARGIN_STEP_COUNT: f64 = 1.25;
const MIN_MARGIN_SHARE: f64 = 0.0002;
/// A larger register step, as a share of the rating, is taken for a glitch. It would cause a large probe.
const MAX_STEP_SHARE: f64 = 0.01;
const PROBE_MARGIN_COUNT: f64 = 2.0;
/// A stuck battery is probed with this share of the rating in one of this many turns, because it may only
/// have a deadband, of up to the last share.
const PULSE_SHARE: f64 = 0.03;
const PULSE_TURN_COUNT: u128 = 32;
const MAX_DEADBAND_SHARE: f64 = 0.02;
/// A correction is compared with the reading that caused it for this time.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(60);
/// A battery that moves against its setpoint twice within this time is latched off.
const REVERSAL_TIMEOUT: Duration = Duration::from_secs(300);
const MIN_FAST_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// A setpoint whose outlier was taken for a change of the gain.
#[derive(Clone, Copy)]
struct Trial {
    setpoint: f64,
    reading: Observation,
}

/// The newest limit's origin.
#[derive(Clone, Copy)]
struct Verdict {
    time: Instant,
    setpoint: f64,
}

pub(super) struct Estimator {
    rating: f64,
    profile: InverterProfile,
    pub envelope: Envelope,
    calibration: Calibration,
    limits: LimitEstimator,
    outliers: OutlierDetector,
    register_step: f64,
    /// The newest reading that was a sample of its own, with its setpoint if that had settled.
    sample: Option<(Observation, Option<f64>)>,
    /// The time and the power of the newest reading.
    read_at: Instant,
    read_power: f64,
    /// The newest reading that was no outlier.
    explained_power: f64,
    trial: Option<Trial>,
    verdict: Option<Verdict>,
    /// The magnitude up to which a setpoint may have no effect.
    deadband: f64,
    reversed_at: Option<Instant>,
    latch: Option<Cause>,
}

impl Estimator {
    pub fn new(nameplate: &Nameplate, commissioned: Option<InverterProfile>) -> Self {
        let rating = get_rating(nameplate).max(1.0);
        let profile = commissioned.unwrap_or(InverterProfile {
            gain: 1.0,
            offset_w: 0.0,
            noise_w: DEFAULT_NOISE_SHARE * rating,
            refresh_s: DEFAULT_REFRESH_S,
            delay_s: 0.0,
            settling_time_s: DEFAULT_SETTLING_TIME_S,
            ramp_w_per_s: None,
            first_order_lag_s: None,
            max_charge_w: None,
            max_discharge_w: None,
        });
        let ramp_w_per_s = RAMP_RATE_SHARE * profile.ramp_w_per_s.unwrap_or(f64::INFINITY);
        Self {
            rating,
            profile,
            envelope: Envelope::new(
                Duration::from_secs_f64(profile.settling_time_s),
                ramp_w_per_s,
            ),
            calibration: Calibration::new(rating, &profile, commissioned.is_some()),
            limits: LimitEstimator::new(nameplate, [profile.max_charge_w, profile.max_discharge_w]),
            outliers: OutlierDetector::new(Duration::from_secs_f64(profile.refresh_s)),
            register_step: 1.0,
            sample: None,
            read_at: Instant::default(),
            read_power: 0.0,
            explained_power: 0.0,
            trial: None,
            verdict: None,
            deadband: 0.0,
            reversed_at: None,
            latch: None,
        }
    }

    pub fn get_learned_limits(&self) -> LearnedLimits {
        let [max_charge_w, max_discharge_w] =
            Direction::ALL.map(|direction| self.limits.get_limit(direction));
        LearnedLimits {
            max_charge_w,
            max_discharge_w,
            latch: self.latch,
        }
    }

    pub fn restore_limits(&mut self, saved: LearnedLimits) {
        for (direction, limit) in Direction::ALL
            .into_iter()
            .zip([saved.max_charge_w, saved.max_discharge_w])
        {
            if let Some(limit) = limit {
                self.limits.restore_limit(direction, limit);
            }
        }
        self.latch = saved.latch;
        if self.latch.is_some() {
            self.limits.learn_limit(Direction::Discharge, 0.0, 0.0);
        }
    }

    pub fn is_stuck(&self) -> bool {
        self.limits.is_stuck()
    }

    pub fn get_range(&self) -> PowerRange {
        self.limits.get_range()
    }

    /// Returns the powers within `limits` that setpoints within `limits` yield, or the nearest one.
    pub fn compute_power_range(&self, limits: PowerRange) -> PowerRange {
        (self.get_range()).clamp_range(self.calibration.predict_range(limits).clamp_range(limits))
    }

    /// Returns the least deviation of a reading that is neither noise nor rounding.
    pub fn get_margin(&self) -> f64 {
        (MARGIN_NOISE_COUNT * self.get_noise() + MARGIN_STEP_COUNT * self.register_step)
            .max(MIN_MARGIN_SHARE * self.rating)
    }

    pub fn get_noise(&self) -> f64 {
        self.calibration.get_noise()
    }

    /// Returns the setpoint that yields `power` without a limit.
    pub fn invert_power(&self, power: f64) -> f64 {
        self.calibration.compute_setpoint(power)
    }

    /// Returns the setpoint for `assigned`, which is a probe if `assigned` is within `offer_unit` of a limit.
    pub fn compute_setpoint(&self, now: Instant, assigned: f64, offer_unit: f64) -> f64 {
        if self.latch.is_some() {
            return 0.0;
        }
        if self.is_stuck() {
            return self.invert_power(self.compute_stuck_probe(now));
        }
        let probe = Direction::ALL.into_iter().find_map(|direction| {
            let (sign, first) = (
                direction.get_sign(),
                self.limits.get_limit(direction)?.0 as f64,
            );
            let limit = self.get_range().get_limit(sign);
            let probe = first.max(limit) + PROBE_MARGIN_COUNT * self.get_margin();
            // The setpoint stays while the limit is provisional, so that the readings show its final value.
            let held = (self.verdict.filter(|_| self.is_verdict_recent())).map_or(0.0, |verdict| {
                sign * self.calibration.predict_power(verdict.setpoint)
            });
            (sign * assigned >= limit - offer_unit - self.get_noise())
                .then(|| sign * probe.max(held))
        });
        self.invert_power(probe.unwrap_or(assigned))
    }

    /// Returns how many times a stuck battery has had the time to follow a probe.
    fn count_probe_turns(&self, now: Instant) -> u128 {
        let turn =
            Duration::from_secs_f64(self.profile.settling_time_s + self.profile.refresh_s + 1.5);
        (self.verdict).map_or(0, |verdict| {
            (now - verdict.time).as_micros() / turn.as_micros()
        })
    }

    /// Probes around 0 W, wherever the battery is stuck: first in the direction of the ignored setpoint,
    /// and then in each direction in turn.
    fn compute_stuck_probe(&self, now: Instant) -> f64 {
        let turn_count = self.count_probe_turns(now);
        let ignored = self.verdict.map_or(0.0, |verdict| verdict.setpoint);
        let needs_pulse = turn_count > 0 || ignored.abs() < MAX_DEADBAND_SHARE * self.rating;
        let is_pulse =
            needs_pulse && turn_count % PULSE_TURN_COUNT < 1 + u128::from(turn_count > 1);
        let pulse = if is_pulse {
            PULSE_SHARE * self.rating
        } else {
            0.0
        };
        let magnitude = pulse.max(self.deadband + PROBE_MARGIN_COUNT * self.get_margin());
        magnitude.copysign(if turn_count.is_multiple_of(2) {
            ignored
        } else {
            -ignored
        })
    }

    fn is_verdict_recent(&self) -> bool {
        (self.verdict).is_some_and(|verdict| {
            (self.read_at - verdict.time).as_secs_f64() < self.profile.settling_time_s
        })
    }

    /// Returns when the battery is to be polled, while a reading awaits its confirmation.
    pub fn get_next_poll_time(&self) -> Option<Instant> {
        let interval =
            Duration::from_secs_f64(self.profile.refresh_s / 4.0).max(MIN_FAST_POLL_INTERVAL);
        let is_in_trial = (self.trial).is_some_and(|trial| {
            (self.read_at - trial.reading.time).as_secs_f64() < self.profile.settling_time_s
        });
        (self.outliers.is_pending() || is_in_trial || self.is_verdict_recent())
            .then(|| self.read_at + interval)
    }

    /// Takes an interval up to `now` in which the writes may have had no effect, and the inverter may
    /// have reverted to 0 W. `power` is the newest reading.
    pub fn handle_interruption(&mut self, now: Instant, setpoint: f64, power: f64) {
        let setpoints = [
            0.0,
            setpoint,
            self.invert_power(power).clamp(-self.rating, self.rating),
        ];
        (self.envelope).add_range(
            now,
            PowerRange::from_points(setpoints.into_iter()),
            setpoint,
        );
        self.outliers.clear();
        (self.sample, self.trial) = (None, None);
    }

    /// Returns whether the setpoint must change at once. `write_limits` bound the setpoints.
    pub fn handle_reading(
        &mut self,
        now: Instant,
        reading: &BatteryReading,
        write_limits: PowerRange,
    ) -> bool {
        if (1.0..=self.rating * MAX_STEP_SHARE).contains(&(reading.power_step.0 as f64)) {
            self.register_step = reading.power_step.0 as f64;
        }
        let (power, margin) = (reading.power.0 as f64, self.get_margin());
        // The settling time allows for a sample that is one period old. One that has changed since the
        // previous poll is no older than that poll.
        let mut envelope_time = now;
        if power != self.read_power {
            envelope_time = now.max(self.read_at + Duration::from_secs_f64(self.profile.refresh_s));
        }
        (self.read_at, self.read_power) = (now, power);
        let setpoints = self
            .envelope
            .compute_range(envelope_time, reading.write_interval);
        let mut unlimited = self.calibration.predict_range(setpoints);
        if setpoints.clamp(0.0).abs() < self.deadband {
            unlimited = unlimited.join(PowerRange::from_point(0.0));
        }
        let overshoot = MAX_OVERSHOOT_SHARE * unlimited.get_width();
        let expected = self.get_range().clamp_range(unlimited.widen(overshoot));
        let observation = Observation {
            time: now,
            power,
            residual: power - expected.clamp(power),
        };
        let is_unlimited = self.get_range().lowest < unlimited.lowest
            && unlimited.highest < self.get_range().highest;
        let is_settled = is_unlimited && unlimited.get_width() < margin / 4.0;
        let is_new_sample = self.record_sample(observation, is_settled.then_some(setpoints.lowest));
        let mut outlier = self.outliers.classify_reading(observation, margin);
        if outlier.is_none() {
            self.explained_power = power;
            if is_new_sample && is_unlimited {
                outlier = self.refine_calibration(observation, setpoints);
            } else if is_new_sample {
                self.refine_limit(power, unlimited);
            }
        } else if self.is_verdict_recent() {
            // The power may still be moving toward the limit that has just been found.
            outlier = Some(Outlier::Growing);
        }
        let Some(outlier @ (Outlier::Growing | Outlier::Steady)) = outlier else {
            return false;
        };
        self.handle_outlier(observation, outlier, setpoints, write_limits);
        true
    }

    /// Returns whether the register was refreshed since the previous sample, and estimates its noise.
    fn record_sample(&mut self, reading: Observation, settled_setpoint: Option<f64>) -> bool {
        let is_stale = |(sample, _): (Observation, _)| {
            sample.power == reading.power
                && reading.time - sample.time < self.outliers.get_sample_interval()
        };
        if self.sample.is_some_and(is_stale) {
            return false;
        }
        let margin = self.get_margin();
        if let Some((previous, previous_setpoint)) =
            self.sample.replace((reading, settled_setpoint))
            && (previous_setpoint.zip(settled_setpoint))
                .is_some_and(|(left, right)| (left - right).abs() < margin / 4.0)
        {
            let difference = reading.power - previous.power;
            (self.calibration).add_noise_sample(difference, self.register_step, margin);
        }
        true
    }

    /// Takes a sample that is no outlier by itself, but may be one together with the previous ones.
    fn refine_calibration(
        &mut self,
        reading: Observation,
        setpoints: PowerRange,
    ) -> Option<Outlier> {
        // The setpoint and the reading are both rounded.
        let rounding = (self.register_step - self.get_noise()).max(0.0);
        let residual = reading.residual - reading.residual.clamp(-rounding, rounding);
        let setpoint = setpoints.lowest.midpoint(setpoints.highest);
        let error = setpoints.get_width() + self.register_step;
        self.calibration.update_estimate(setpoint, residual, error);
        (self.outliers).accumulate_residual(residual / self.get_noise().max(self.register_step))
    }

    fn refine_limit(&mut self, power: f64, unlimited: PowerRange) {
        let range = self.get_range();
        if self.is_stuck() || unlimited.lowest >= range.highest {
            self.limits.average_limit(Direction::Discharge, power);
        } else if unlimited.highest <= range.lowest {
            self.limits.average_limit(Direction::Charge, power);
        }
    }

    fn handle_outlier(
        &mut self,
        reading: Observation,
        outlier: Outlier,
        setpoints: PowerRange,
        write_limits: PowerRange,
    ) {
        let (margin, power) = (self.get_margin(), reading.power);
        let unlimited = self.calibration.predict_range(setpoints);
        let has_left_range = (power - self.get_range().clamp(power)).abs() > margin;
        let is_lifted = if self.is_stuck() {
            [setpoints.lowest, setpoints.highest]
                .into_iter()
                .any(|setpoint| {
                    (power - self.calibration.predict_power(setpoint)).abs() < setpoint.abs() / 2.0
                })
        } else {
            !self.is_verdict_recent() || (power - unlimited.clamp(power)).abs() <= margin
        };
        if has_left_range && is_lifted && self.latch.is_none() {
            return self.lift_limit(reading);
        }
        // The setpoint would have to move in `direction` to correct the power.
        let direction = Direction::from_sign(unlimited.lowest.midpoint(unlimited.highest) - power);
        let sign = direction.get_sign();
        let setpoint = setpoints.clamp(-sign * f64::INFINITY);
        self.trial.take_if(|trial| {
            trial.reading.residual * reading.residual < 0.0
                || reading.time - trial.reading.time > TRIAL_TIMEOUT
        });
        let finished_trial = self
            .trial
            .take_if(|trial| sign * (setpoint - trial.setpoint) >= margin);
        let yields_no_more = finished_trial.is_some_and(|trial| {
            sign * (power - trial.reading.power) < sign * (setpoint - trial.setpoint) / 2.0
        });
        let can_write_more =
            (write_limits.clamp(setpoint + sign * margin) - setpoint).abs() >= margin / 2.0;
        let is_limit = self.is_stuck()
            || self.is_verdict_recent()
            || yields_no_more
            || !self.calibration.can_explain(setpoint, power)
            || !can_write_more && sign * power > margin;
        if is_limit {
            self.detect_reversal(reading, setpoints);
            self.calibration.restore_estimate();
            self.limits.learn_limit(direction, power, margin);
            self.trial = None;
            self.verdict = Some(Verdict {
                time: reading.time,
                setpoint,
            });
            self.outliers.clear();
        } else if outlier == Outlier::Steady {
            self.trial.get_or_insert(Trial { setpoint, reading });
            self.calibration.reset_covariance();
            let residual = power - self.calibration.predict_power(setpoint);
            (self.calibration).update_estimate(setpoint, residual, self.register_step);
        }
    }

    fn lift_limit(&mut self, reading: Observation) {
        if let Some(verdict) = self.verdict
            && self.is_stuck()
            && self.count_probe_turns(reading.time) == 0
            && verdict.setpoint.abs() < MAX_DEADBAND_SHARE * self.rating
        {
            self.deadband = (2.0 * verdict.setpoint.abs()).min(MAX_DEADBAND_SHARE * self.rating);
        }
        let direction = Direction::from_sign(if self.is_stuck() {
            reading.power
        } else {
            reading.residual
        });
        self.limits.lift_limit(direction, self.get_margin());
        (self.verdict, self.trial) = (None, None);
    }

    /// A reversed sign mirrors the setpoint, and a register that wraps reads less than that. A battery that
    /// keeps its previous power has not moved.
    fn detect_reversal(&mut self, reading: Observation, setpoints: PowerRange) {
        let (margin, sign) = (self.get_margin(), -reading.power.signum());
        let largest = sign * setpoints.clamp(sign * f64::INFINITY);
        let is_reversed = reading.power.abs() > margin
            && (sign * self.explained_power - sign * reading.power) > margin
            && reading.power.abs() < (1.0 + MAX_OVERSHOOT_SHARE) * largest + margin;
        if is_reversed && !self.is_verdict_recent() {
            let previous = self.reversed_at.replace(reading.time);
            if previous.is_some_and(|time| reading.time - time < REVERSAL_TIMEOUT) {
                self.latch = Some(Cause::MovesAgainstSetpoint);
            }
        }
    }
}
