//! A Kalman filter for the gain and the offset of an inverter, and an estimate of its meter's noise.

use crate::limits::PowerRange;
use crate::tolerance::RATING_TOLERANCE;
use nexbridge_types::inverter::InverterProfile;

/// Standard deviations of an unknown gain, and of an unknown offset as a share of the rating.
const UNKNOWN_DEVIATIONS: [f64; 2] = [0.05, 0.005];
/// The same after commissioning, and their drift per reading, in multiples of the relative noise.
const COMMISSIONED_DEVIATIONS: [f64; 2] = [1.0, 0.15];
const DRIFT_DEVIATIONS: [f64; 2] = [0.05, 0.0025];
/// No change of the gain or the offset explains more than this many of `UNKNOWN_DEVIATIONS`.
const MAX_DEVIATION_COUNT: f64 = 3.0;
/// The guess without commissioning, as a share of the rating.
const DEFAULT_NOISE_SHARE: f64 = 0.003;
/// The noise is the mean over at most this many differences. A guess counts as the second number.
const MAX_NOISE_SAMPLE_COUNT: f64 = 256.0;
const GUESS_SAMPLE_COUNT: f64 = 2.0;
/// A step of [`Calibration::raise_gain`] is at most this multiple of all earlier ones.
const PROBE_GROWTH: f64 = 4.0;

/// The covariance of the gain and of the offset in W.
#[derive(Clone, Copy)]
struct Covariance {
    gain: f64,
    cross: f64,
    offset: f64,
}

impl Covariance {
    fn from_deviations([gain, offset]: [f64; 2], rating: f64, scale: f64) -> Self {
        Self {
            gain: (gain * scale).powi(2),
            cross: 0.0,
            offset: (offset * scale * rating).powi(2),
        }
    }
}

#[derive(Clone, Copy)]
struct Estimate {
    gain: f64,
    offset: f64,
    covariance: Covariance,
}

pub(super) struct Calibration {
    rating: f64,
    initial: Estimate,
    current: Estimate,
    noise_variance: f64,
    noise_sample_count: f64,
    previous_difference: f64,
}

impl Calibration {
    pub fn new(rating: f64, profile: Option<InverterProfile>) -> Self {
        let (gain, offset, noise) = profile
            .map_or((1.0, 0.0, DEFAULT_NOISE_SHARE * rating), |profile| {
                (profile.gain, profile.offset_w, profile.noise_w)
            });
        let (deviations, scale, noise_sample_count) = if profile.is_some() {
            (
                COMMISSIONED_DEVIATIONS,
                noise / rating,
                MAX_NOISE_SAMPLE_COUNT / 4.0,
            )
        } else {
            (UNKNOWN_DEVIATIONS, 1.0, GUESS_SAMPLE_COUNT)
        };
        let covariance = Covariance::from_deviations(deviations, rating, scale);
        let initial = Estimate {
            gain,
            offset,
            covariance,
        };
        Self {
            rating,
            initial,
            current: initial,
            noise_variance: noise * noise,
            noise_sample_count,
            previous_difference: 0.0,
        }
    }

    pub fn predict_power(&self, setpoint: f64) -> f64 {
        self.current.gain * setpoint + self.current.offset
    }

    pub fn predict_range(&self, setpoints: PowerRange) -> PowerRange {
        PowerRange {
            lowest: self.predict_power(setpoints.lowest),
            highest: self.predict_power(setpoints.highest),
        }
    }

    pub fn compute_setpoint(&self, power: f64) -> f64 {
        (power - self.current.offset) / self.current.gain
    }

    /// Returns the standard deviation of a reading.
    pub fn get_noise(&self) -> f64 {
        self.noise_variance.sqrt()
    }

    /// Returns the largest error of [`Self::predict_power`] that the covariance allows.
    pub fn compute_max_prediction_error(&self, setpoint: f64) -> f64 {
        let Covariance {
            gain,
            cross,
            offset,
        } = self.current.covariance;
        let variance = (gain * setpoint + 2.0 * cross) * setpoint + offset;
        MAX_DEVIATION_COUNT * variance.max(0.0).sqrt()
    }

    /// Takes the difference between two readings at one setpoint, of which `step` may be rounding. One
    /// beyond `margin` is a movement, unless it reverses the previous one: then the estimate is too low.
    pub fn add_noise_sample(&mut self, difference: f64, step: f64, margin: f64) {
        let previous = std::mem::replace(&mut self.previous_difference, difference);
        if difference.abs() > margin && (previous * difference >= 0.0 || previous.abs() <= margin) {
            return;
        }
        let difference = difference.clamp(-margin, margin);
        self.noise_sample_count = (self.noise_sample_count + 1.0).min(MAX_NOISE_SAMPLE_COUNT);
        // A register that starts by repeating its value has no noise.
        let is_noiseless = difference == 0.0 && self.noise_sample_count == GUESS_SAMPLE_COUNT + 1.0;
        let weight = if is_noiseless {
            1.0
        } else {
            self.noise_sample_count.recip()
        };
        self.noise_variance +=
            weight * ((difference.powi(2) - step * step).max(0.0) / 2.0 - self.noise_variance);
    }

    /// Whether any plausible gain and offset yield `power` for `setpoint`.
    pub fn can_explain(&self, setpoint: f64, power: f64) -> bool {
        let deviation =
            (UNKNOWN_DEVIATIONS[0] * setpoint).hypot(UNKNOWN_DEVIATIONS[1] * self.rating);
        let error = power - (self.initial.gain * setpoint + self.initial.offset);
        error.abs() <= MAX_DEVIATION_COUNT * deviation.hypot(self.get_noise())
    }

    /// Takes a clipped `power`, which is only a lower bound of what `setpoint` yields, and so leaves the
    /// covariance unchanged. An uncertain gain rises slightly beyond that bound, so the setpoint falls until a
    /// reading is no longer clipped and shows the gain. That last step is an error of the fleet's power, so the
    /// steps start within the site's share of the least tolerance, or the noise, and grow only with the excess
    /// gain that earlier ones have proven beyond the register's `step`.
    pub fn raise_gain(&mut self, setpoint: f64, power: f64, margin: f64, step: f64) {
        // The largest of many noisy readings is no lower bound of the power.
        let bound = power - margin.copysign(power);
        if self.can_explain(setpoint, bound) {
            let nominal_power = self.initial.gain * setpoint + self.initial.offset;
            let max_probe = (PROBE_GROWTH * (power.abs() - nominal_power.abs() - step))
                .max(RATING_TOLERANCE * self.rating / 2.0)
                .max(self.get_noise());
            let probe = (self.compute_max_prediction_error(setpoint) / MAX_DEVIATION_COUNT)
                .min(margin + max_probe)
                .min(UNKNOWN_DEVIATIONS[1] * self.rating);
            let Estimate { gain, offset, .. } = &mut self.current;
            *gain = gain.max((bound + probe.copysign(power) - *offset) / setpoint);
        }
    }

    /// Makes the next reading outweigh all earlier ones.
    pub fn reset_covariance(&mut self) {
        self.current.covariance = Covariance::from_deviations(UNKNOWN_DEVIATIONS, self.rating, 1.0);
    }

    /// Discards what the readings have changed, because a limit explains them.
    pub fn restore_estimate(&mut self) {
        self.current = self.initial;
    }

    /// `residual` is a reading minus its prediction, and `error` its uncertainty apart from the noise.
    pub fn update_estimate(&mut self, setpoint: f64, residual: f64, error: f64) {
        let drift = Covariance::from_deviations(
            DRIFT_DEVIATIONS,
            self.rating,
            self.get_noise() / self.rating,
        );
        let Estimate {
            gain,
            offset,
            covariance,
        } = &mut self.current;
        let gain_term = covariance.gain * setpoint + covariance.cross;
        let offset_term = covariance.cross * setpoint + covariance.offset;
        let variance =
            (gain_term * setpoint + offset_term).max(0.0) + self.noise_variance + error * error;
        *gain += gain_term * residual / variance;
        *offset += offset_term * residual / variance;
        covariance.gain += drift.gain - gain_term * gain_term / variance;
        covariance.cross -= gain_term * offset_term / variance;
        covariance.offset += drift.offset - offset_term * offset_term / variance;
        // Two readings at nearly equal setpoints can imply any line.
        let max_count = 2.0 * MAX_DEVIATION_COUNT;
        let is_plausible = (*gain - self.initial.gain).abs() <= max_count * UNKNOWN_DEVIATIONS[0]
            && (*offset - self.initial.offset).abs()
                <= max_count * UNKNOWN_DEVIATIONS[1] * self.rating;
        if !is_plausible {
            self.restore_estimate();
        }
    }
}
