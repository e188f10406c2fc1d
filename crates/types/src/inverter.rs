//! What a site knows about its inverter: the commissioned profile, and why it offers less than its rating.

pub use crate::cause::Cause;

use crate::Power;
use crate::battery::TimerTolerance;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// An inverter as commissioning measured it. In a steady state, the meter reads
/// `gain * setpoint + offset_w`, plus noise.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct InverterProfile {
    pub gain: f64,
    pub offset_w: f64,
    /// The standard deviation of one reading, without its rounding.
    pub noise_w: f64,
    /// The time between two updates of the power register.
    pub refresh_s: f64,
    /// The mean delay from a write to the power, without the time of a ramp.
    pub delay_s: f64,
    /// The time from a write until every reading is within the noise, without the time of a ramp.
    pub settling_time_s: f64,
    /// `None` if the test steps met no ramp limit.
    pub ramp_w_per_s: Option<f64>,
    /// The time constant, if the response is a first-order lag and was measured precisely.
    pub first_order_lag_s: Option<f64>,
    /// The same for a lag of second order.
    pub second_order_lag: Option<SecondOrderLag>,
    /// `None` if no step overshot by more than the noise.
    pub overshoot: Option<Overshoot>,
    /// The magnitudes beyond which a larger setpoint yielded no more.
    pub max_charge_w: Option<Power>,
    pub max_discharge_w: Option<Power>,
    /// `None` if the revert timer was not measured.
    pub revert_timer: Option<TimerTolerance>,
    /// The pause that the battery needs between a response and the next request.
    #[serde(default)]
    pub request_interval_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SecondOrderLag {
    /// The mean delay, which is `2 * damping_ratio` over the natural frequency.
    pub lag_s: f64,
    pub damping_ratio: f64,
}

impl SecondOrderLag {
    /// A lag with more damping is one of first order after a short dead time.
    pub const DAMPING_RATIOS: RangeInclusive<f64> = 0.3..=2.0;

    /// Returns the envelope `exp(-decay * time_s)`, the cosine of the damped oscillation, and its sine times the decay
    /// over its frequency. Above critical damping, the last two are hyperbolic.
    fn compute_modes(self, time_s: f64) -> [f64; 3] {
        let natural_angle = 2.0 * self.damping_ratio * time_s / self.lag_s;
        let exponent = self.damping_ratio * natural_angle;
        let angle = natural_angle * (1.0 - self.damping_ratio.powi(2)).abs().sqrt();
        let (sine, cosine) = if self.damping_ratio < 1.0 {
            angle.sin_cos()
        } else {
            (angle.sinh(), angle.cosh())
        };
        let sine_ratio = if angle == 0.0 { 1.0 } else { sine / angle };
        [(-exponent).exp(), cosine, exponent * sine_ratio]
    }

    /// Returns the part of a step that is complete after `time_s`.
    pub fn compute_step_response(self, time_s: f64) -> f64 {
        let [envelope, cosine, sine] = self.compute_modes(time_s);
        1.0 - envelope * (cosine + sine)
    }

    /// Returns the two excesses, as shares of a step and each held for `hold_s`, after which the power rests at its final
    /// value. The zeros of the three writes then cancel the two poles.
    pub fn compute_deadbeat_shares(self, hold_s: f64) -> [f64; 2] {
        let [envelope, cosine, _] = self.compute_modes(hold_s);
        let gain = (1.0 - 2.0 * envelope * cosine + envelope.powi(2)).recip();
        [gain - 1.0, -gain * envelope.powi(2)]
    }
}

/// The first peak of an underdamped step response.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Overshoot {
    /// The excess over the final power, as a share of the step.
    pub share: f64,
    /// The time from the end of the dead time to the peak.
    pub peak_time_s: f64,
}

impl InverterProfile {
    /// The largest offset and noise that pass commissioning, as shares of the larger rating.
    pub const MAX_OFFSET_SHARE: f64 = 0.02;
    pub const MAX_NOISE_SHARE: f64 = 0.01;
    /// The gains that commissioning accepts.
    pub const GAIN_RANGE: RangeInclusive<f64> = 0.9..=1.1;
    /// The longest settling time that commissioning accepts.
    pub const MAX_SETTLING_TIME_S: f64 = 20.0;

    /// Returns the measured tolerance of the revert timer, or that of any conforming device.
    pub fn get_timer_tolerance(profile: Option<Self>) -> TimerTolerance {
        (profile.and_then(|profile| profile.revert_timer)).unwrap_or(TimerTolerance::SUNSPEC)
    }

    /// Whether a lag of either order describes the response, so that the inverter can get overdrive.
    pub fn has_lag_model(&self) -> bool {
        self.first_order_lag_s.is_some() || self.second_order_lag.is_some()
    }

    /// Whether the values are within the ranges that commissioning produces. A stored profile may not be.
    pub fn is_valid(&self) -> bool {
        let times_s = [
            self.refresh_s,
            self.delay_s,
            self.settling_time_s,
            self.request_interval_s,
        ];
        Self::GAIN_RANGE.contains(&self.gain)
            && self.offset_w.is_finite()
            && self.revert_timer.is_none_or(TimerTolerance::is_valid)
            && (0.0..f64::MAX).contains(&self.noise_w)
            && self.ramp_w_per_s.is_none_or(|rate| rate > 0.0)
            && self
                .overshoot
                .is_none_or(|overshoot| (0.0..=1.0).contains(&overshoot.share))
            && self.second_order_lag.is_none_or(|lag| {
                (f64::MIN_POSITIVE..=Self::MAX_SETTLING_TIME_S).contains(&lag.lag_s)
                    && SecondOrderLag::DAMPING_RATIOS.contains(&lag.damping_ratio)
            })
            && (times_s.into_iter().chain(self.first_order_lag_s))
                .chain(self.overshoot.map(|overshoot| overshoot.peak_time_s))
                .all(|time_s| (0.0..=Self::MAX_SETTLING_TIME_S).contains(&time_s))
    }
}

/// A limit below the enrolled rating in one direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Derate {
    /// A magnitude. `None` for [`Cause::ChargeLimit`], where it would reveal the charge level.
    pub limit_w: Option<Power>,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum BatteryCondition {
    InService {
        charge_derate: Option<Derate>,
        discharge_derate: Option<Derate>,
    },
    /// The site returns to service by itself when the cause ends.
    OutOfService { cause: Cause },
    /// The site writes 0 W until its owner clears the latch.
    Latched { cause: Cause },
}
