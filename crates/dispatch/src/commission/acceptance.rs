//! Whether the controller can run the inverter that the steps have measured.

use super::{Check, CheckKind, Commissioning, analysis};
use nexbridge_types::inverter::InverterProfile;

/// A slower inverter could not meet the deadline of 10 s after a fault.
const MAX_DELAY_S: f64 = 5.0;

impl Commissioning {
    pub(super) fn build_profile(&self) -> Result<InverterProfile, Check> {
        let profile =
            analysis::build_profile(&self.finished_steps, &self.register, self.get_rating_w());
        profile.ok_or_else(|| {
            CheckKind::Sign.build_failure(format!(
                "commanded {} W, metered {} W; the power does not follow the setpoint",
                self.setpoint.0, self.reading.power.0
            ))
        })
    }

    pub(super) fn check_profile(&mut self, profile: InverterProfile) -> Result<(), Check> {
        let describe_power = |power_w: Option<f64>, unit: &str| {
            power_w.map_or("none".to_owned(), |power_w| format!("{power_w:.0} {unit}"))
        };
        let [charge, discharge] = [profile.max_charge_w, profile.max_discharge_w]
            .map(|limit| describe_power(limit.map(|power| power.0 as f64), "W"));
        let gains = InverterProfile::GAIN_RANGE;
        let scaling = format!(
            "gain {:.3} (allowed: {} to {}), offset {:.0} W; unreported limits: charge {charge}, discharge {discharge}",
            profile.gain,
            gains.start(),
            gains.end(),
            profile.offset_w
        );
        let response = format!(
            "delay {:.2} s (at most {MAX_DELAY_S}), settling time {:.2} s (at most {}), refresh period {:.2} s, \
             ramp limit {}, overdrive {}",
            profile.delay_s,
            profile.settling_time_s,
            InverterProfile::MAX_SETTLING_TIME_S,
            profile.refresh_s,
            describe_power(profile.ramp_w_per_s, "W/s"),
            if profile.has_lag_model() { "on" } else { "off" }
        );
        for (kind, is_passed, detail) in [
            (
                CheckKind::Sign,
                true,
                "the power moves with the setpoint".to_owned(),
            ),
            (CheckKind::Scaling, gains.contains(&profile.gain), scaling),
            (
                CheckKind::Response,
                profile.is_valid() && profile.delay_s <= MAX_DELAY_S,
                response,
            ),
        ] {
            self.checks.push_back(kind.evaluate(is_passed, detail)?);
        }
        Ok(())
    }
}
