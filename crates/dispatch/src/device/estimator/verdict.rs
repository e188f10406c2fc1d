//! Attributes a confirmed outlier to the gain, to a limit, to the end of a limit or to a reversed sign.

use super::outlier::{Observation, Outlier};
use super::probe::MAX_DEADBAND_SHARE;
use super::range::Direction;
use super::{Estimator, MAX_OVERSHOOT_SHARE, Trial, Verdict};
use crate::limits::PowerRange;
use nexbridge_types::inverter::Cause;
use std::time::Duration;

/// A correction is compared with the reading that caused it for this time.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(60);
/// A battery that moves against its setpoint twice within this time is latched off.
const REVERSAL_TIMEOUT: Duration = Duration::from_secs(300);
const MIN_MIRROR_TIME: Duration = Duration::from_millis(500);

impl Estimator {
    pub(super) fn handle_outlier(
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
                    (power - self.calibration.predict_power(setpoint)).abs()
                        < (setpoint.abs() / 2.0).max(margin)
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
        let is_proven_limit = self.is_stuck()
            || self.is_verdict_recent() && self.verdict.is_some_and(|verdict| verdict.is_proven)
            || yields_no_more
            || self.returned_at.is_some() && power.abs() <= margin
            || !self.calibration.can_explain(setpoint, power);
        if is_proven_limit || self.is_verdict_recent() || !can_write_more && sign * power > margin {
            self.detect_reversal(reading, setpoints);
            // At the largest setpoint a low gain is a limit too, so what was learned below it stands.
            if is_proven_limit {
                self.calibration.restore_estimate();
            }
            self.limits.learn_limit(direction, power, margin);
            self.trial = None;
            self.verdict = Some(Verdict {
                time: reading.time,
                setpoint,
                is_proven: is_proven_limit,
            });
            self.outliers.clear();
        } else if outlier == Outlier::Steady {
            self.calibration.reset_covariance();
            let residual = power - self.calibration.predict_power(setpoint);
            (self.calibration).update_estimate(setpoint, residual, self.register_step);
            if sign * power < 0.0 && self.limits.is_saturated(power, margin) {
                // A clipped reading is only a lower bound of the gain, and a smaller setpoint need not yield less.
                self.calibration.reset_covariance();
            } else {
                // `reading` may follow any of `setpoints`, so only a write beyond all of them must yield more.
                self.trial.get_or_insert(Trial {
                    setpoint: setpoints.clamp(sign * f64::INFINITY),
                    reading,
                });
            }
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
        // A battery that has returned to 0 W during a stop cannot be probed in either direction.
        if self.is_stuck() && reading.power.abs() <= self.get_margin() {
            self.limits
                .lift_limit(direction.reverse(), self.get_margin());
        }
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
            self.count_reversal(reading);
        }
    }

    /// After a reversal the site only probes. A battery that then mirrors the probe is not overridden.
    pub(super) fn detect_mirrored_probe(&mut self, reading: Observation, unlimited: PowerRange) {
        let (probe, margin) = (unlimited.lowest, self.get_margin());
        let has_moved =
            (self.reversal).is_some_and(|first| (first.power - reading.power).abs() > 2.0 * margin);
        let is_mirrored =
            unlimited.get_width() < margin && (reading.power + probe).abs() < probe.abs() / 2.0;
        // A battery that returns from an override passes through that power.
        let is_steady =
            self.outliers.get_steady_time(reading.time) > self.timing.refresh + MIN_MIRROR_TIME;
        if self.is_stuck() && has_moved && is_mirrored && is_steady {
            self.count_reversal(reading);
        }
    }

    fn count_reversal(&mut self, reading: Observation) {
        let previous = self.reversal.replace(reading);
        if previous.is_some_and(|previous| reading.time - previous.time < REVERSAL_TIMEOUT) {
            self.latch = Some(Cause::MovesAgainstSetpoint);
        }
    }
}
