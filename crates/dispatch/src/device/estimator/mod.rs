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
mod probe;
mod range;
mod timing;
mod verdict;

use super::envelope::Envelope;
use crate::limits::{PowerRange, get_rating};
use calibration::Calibration;
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::inverter::{Cause, InverterProfile};
use nexbridge_types::{BatteryReading, Instant, Nameplate};
use outlier::{CONFIRMATION_TIME, Observation, Outlier, OutlierDetector};
use range::{Direction, LimitEstimator};
use std::time::Duration;
use timing::{FAST_POLL_INTERVAL, Timing};

/// A step of more than this share of the rating and this many margins shows the inverter's timing.
const MIN_STEP_SHARE: f64 = 0.02;
const MIN_STEP_MARGIN_COUNT: f64 = 3.0;
/// The envelope assumes this share of the measured ramp rate, and an overshoot of this share of its width.
const RAMP_RATE_SHARE: f64 = 0.7;
const MAX_OVERSHOOT_SHARE: f64 = 0.15;
/// A reading is an outlier beyond these multiples of the noise and of the register's step, and beyond
/// this share of the rating.
const MARGIN_NOISE_COUNT: f64 = 6.0;
const MARGIN_STEP_COUNT: f64 = 1.25;
const MIN_MARGIN_SHARE: f64 = 0.0002;
/// A change to a larger register step, as a share of the rating, is taken for a glitch until it has lasted
/// for the timeout. It would cause a large probe.
const MAX_REGISTER_STEP_SHARE: f64 = 0.01;
const REGISTER_STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// No usable register has a larger step.
const MAX_LASTING_STEP_SHARE: f64 = 0.1;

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
    /// False if a low gain explains the limit as well.
    is_proven: bool,
}

pub(super) struct Estimator {
    rating: f64,
    timing: Timing,
    envelope: Envelope,
    /// An upper bound, which may be infinite.
    max_ramp_w_per_s: f64,
    calibration: Calibration,
    limits: LimitEstimator,
    outliers: OutlierDetector,
    register_step: f64,
    /// The step of the newest reading, and the time from which it is no glitch.
    reported_step: Option<(f64, Instant)>,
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
    /// Since when the probe of a limit has been so small that a deadband may hide it.
    small_probe_since: Option<Instant>,
    /// The sign of the newest assignment that was no smaller than a probe.
    assigned_sign: f64,
    /// When the battery returned from a fault that it had reported, until it has moved power again.
    returned_at: Option<Instant>,
    /// The newest reading that moved against its setpoint.
    reversal: Option<Observation>,
    latch: Option<Cause>,
}

impl Estimator {
    pub fn new(nameplate: &Nameplate, profile: Option<InverterProfile>) -> Self {
        let rating = get_rating(nameplate).max(1.0);
        let timing = Timing::new(profile);
        let ramp_w_per_s =
            (profile.and_then(|profile| profile.ramp_w_per_s)).unwrap_or(f64::INFINITY);
        let limits = profile.map_or([None; 2], |profile| {
            [profile.max_charge_w, profile.max_discharge_w]
        });
        Self {
            rating,
            envelope: Envelope::new(timing.settling_time, RAMP_RATE_SHARE * ramp_w_per_s),
            max_ramp_w_per_s: ramp_w_per_s / RAMP_RATE_SHARE,
            timing,
            calibration: Calibration::new(rating, profile),
            limits: LimitEstimator::new(nameplate, limits),
            outliers: OutlierDetector::default(),
            register_step: 1.0,
            reported_step: None,
            sample: None,
            read_at: Instant::default(),
            read_power: 0.0,
            explained_power: 0.0,
            trial: None,
            verdict: None,
            deadband: 0.0,
            small_probe_since: None,
            assigned_sign: 1.0,
            returned_at: None,
            reversal: None,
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
            confirmed_wiring: None,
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

    fn is_verdict_recent(&self) -> bool {
        (self.verdict)
            .is_some_and(|verdict| self.read_at - verdict.time < self.timing.settling_time)
    }

    /// Returns when the battery is to be polled, while a reading awaits its confirmation.
    pub fn get_next_poll_time(&self) -> Option<Instant> {
        if let Some(interval) = self.timing.get_poll_interval(self.read_at) {
            return Some(self.read_at + interval);
        }
        let interval = (self.timing.refresh / 4).max(FAST_POLL_INTERVAL);
        let is_in_trial = (self.trial)
            .is_some_and(|trial| self.read_at - trial.reading.time < self.timing.settling_time);
        (self.outliers.is_pending() || is_in_trial || self.is_verdict_recent())
            .then(|| self.read_at + interval)
    }

    pub fn handle_write(&mut self, now: Instant, previous: f64, setpoint: f64) {
        self.envelope.add_write(now, setpoint);
        let min_size =
            (MIN_STEP_SHARE * self.rating).max(MIN_STEP_MARGIN_COUNT * self.get_margin());
        let [from, to] =
            [previous, setpoint].map(|setpoint| self.calibration.predict_power(setpoint));
        self.timing.handle_write(now, to, min_size);
        if (to - from).abs() > min_size && (self.read_power - from).abs() < min_size {
            self.timing
                .handle_step(now, from, self.get_range().clamp(to), self.read_power);
        }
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
        self.timing.handle_interruption();
        // An idle site makes no writes, so this is its only steady state before a first ramp.
        if setpoint == 0.0 && power.abs() <= self.get_margin() {
            (self.timing).handle_steady_reading(self.calibration.predict_power(0.0), power);
        }
        (self.sample, self.trial, self.read_at) = (None, None, now);
    }

    /// Returns whether the setpoint must change at once. `write_limits` bound the setpoints.
    pub fn handle_reading(
        &mut self,
        now: Instant,
        reading: &BatteryReading,
        write_limits: PowerRange,
    ) -> bool {
        self.update_register_step(now, reading.power_step.0 as f64);
        let (power, margin) = (reading.power.0 as f64, self.get_margin());
        (self.timing).handle_reading(now, power, (self.read_at, self.read_power));
        self.envelope.set_window(self.timing.settling_time);
        // The settling time allows for a sample that is one period old. One that has changed since the
        // previous poll is no older than that poll.
        let mut envelope_time = now;
        if power != self.read_power {
            envelope_time = now.max(self.read_at + self.timing.refresh);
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
        let expected = self.limits.predict_readings(unlimited.widen(overshoot));
        let observation = Observation {
            time: now,
            power,
            residual: power - expected.clamp(power),
            width: expected.get_width(),
        };
        let is_unlimited = self.get_range().lowest < unlimited.lowest
            && unlimited.highest < self.get_range().highest;
        let is_settled = is_unlimited && unlimited.get_width() < margin / 4.0;
        if is_settled {
            self.timing.handle_steady_reading(unlimited.lowest, power);
        }
        let is_new_sample = self.record_sample(observation, is_settled.then_some(setpoints.lowest));
        let delayed = PowerRange::from_points(
            (self.timing.mean_reading_ages.into_iter())
                .map(|age| setpoints.clamp(self.envelope.find_setpoint(now - age))),
        );
        let is_saturated = self.may_be_clipped(power, setpoints);
        if is_saturated {
            let largest = self.compute_recent_setpoints().clamp(power * f64::INFINITY);
            self.calibration
                .raise_gain(largest, power, margin, self.register_step);
        }
        let shows_gain = is_new_sample && is_unlimited && !is_saturated;
        // A residual that the uncertain estimates explain needs no confirmation.
        let is_learnable = shows_gain
            && observation.residual.abs() > margin
            && observation.residual.abs()
                <= (self.calibration).compute_max_prediction_error(delayed.lowest);
        if is_learnable {
            self.update_calibration(power, delayed, setpoints);
            return true;
        }
        let mut outlier = self
            .outliers
            .classify_reading(observation, margin, self.timing.refresh);
        if outlier.is_none() {
            self.explained_power = power;
            // Otherwise a short interruption would excuse any power for the time of a whole ramp from 0 W.
            let age = self.timing.settling_time + reading.write_interval;
            let max_change = self.max_ramp_w_per_s * age.as_secs_f64() + margin;
            if max_change.is_finite() {
                let positions = PowerRange::from_point(self.invert_power(power)).widen(max_change);
                self.envelope.narrow_tail(positions);
            }
            self.detect_mirrored_probe(observation, unlimited);
            if shows_gain {
                self.update_calibration(power, delayed, setpoints);
            }
            if is_new_sample && is_unlimited {
                outlier = self.accumulate_residual(observation.residual);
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

    fn update_register_step(&mut self, now: Instant, step: f64) {
        let confirmed_at = match self.reported_step {
            None => now,
            Some((previous, confirmed_at)) if previous == step => confirmed_at,
            Some(_) => now + REGISTER_STEP_TIMEOUT,
        };
        self.reported_step = Some((step, confirmed_at));
        let max_share = if now >= confirmed_at {
            MAX_LASTING_STEP_SHARE
        } else {
            MAX_REGISTER_STEP_SHARE
        };
        if (1.0..=self.rating * max_share).contains(&step) {
            self.register_step = step;
        }
    }

    /// Whether `power` is at a limit that one of `setpoints` may reach. A test of `power` alone would select the
    /// readings just below a limit by their noise, and so bias the estimates.
    fn may_be_clipped(&self, power: f64, setpoints: PowerRange) -> bool {
        let largest = setpoints.clamp(f64::INFINITY.copysign(power));
        let max_magnitude = self.calibration.predict_power(largest).abs()
            + self.calibration.compute_max_prediction_error(largest)
            + self.register_step;
        self.limits.is_saturated(power, self.get_margin())
            && max_magnitude >= self.limits.get_max_magnitude(Direction::from_sign(power))
    }

    /// Returns whether the register was refreshed since the previous sample, and estimates its noise.
    fn record_sample(&mut self, reading: Observation, settled_setpoint: Option<f64>) -> bool {
        let is_stale = |(sample, _): (Observation, _)| {
            sample.power == reading.power
                && reading.time - sample.time < self.timing.refresh + CONFIRMATION_TIME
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

    /// `delayed` is the part of `setpoints` that the mean delay points to. The distance to the whole envelope
    /// would be zero throughout a ramp, and so confirm any estimate.
    fn update_calibration(&mut self, power: f64, delayed: PowerRange, setpoints: PowerRange) {
        let unclamped = self.invert_power(power);
        // An unknown delay, or the transient of a large step, explains such a reading as well as the estimates do.
        let max_width =
            (self.calibration.compute_max_prediction_error(unclamped)).max(self.get_margin());
        let (explained, timing_error) = if setpoints.get_width() > max_width {
            (setpoints, setpoints.get_width())
        } else {
            (delayed, self.compute_timing_error(setpoints))
        };
        if explained.lowest < unclamped && unclamped < explained.highest {
            return;
        }
        let setpoint = explained.clamp(unclamped);
        let residual = self.remove_rounding(power - self.calibration.predict_power(setpoint));
        let error = timing_error + self.register_step;
        self.calibration.update_estimate(setpoint, residual, error);
    }

    /// Older writes affect the newest reading only by the rest of their transient.
    fn compute_recent_setpoints(&self) -> PowerRange {
        (self.envelope).compute_range_since(self.read_at - self.timing.get_arrival_time())
    }

    /// Returns how far the newest reading may be from the delayed setpoint.
    fn compute_timing_error(&self, setpoints: PowerRange) -> f64 {
        let width = setpoints.get_width();
        (self.compute_recent_setpoints().get_width() + MAX_OVERSHOOT_SHARE * width).min(width)
    }

    /// Takes the residual of a sample that is no outlier by itself, but may be one together with the previous ones.
    fn accumulate_residual(&mut self, residual: f64) -> Option<Outlier> {
        let deviation = self.get_noise().max(self.register_step);
        (self.outliers).accumulate_residual(self.remove_rounding(residual) / deviation)
    }

    /// The setpoint and the reading are both rounded.
    fn remove_rounding(&self, residual: f64) -> f64 {
        let rounding = (self.register_step - self.get_noise()).max(0.0);
        residual - residual.clamp(-rounding, rounding)
    }

    fn refine_limit(&mut self, power: f64, unlimited: PowerRange) {
        let range = self.get_range();
        if self.is_stuck() || unlimited.lowest >= range.highest {
            self.limits.average_limit(Direction::Discharge, power);
        } else if unlimited.highest <= range.lowest {
            self.limits.average_limit(Direction::Charge, power);
        }
    }
}
