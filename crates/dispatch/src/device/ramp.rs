//! The present power of a ramp-limited inverter, which its readings show only later.

use crate::limits::PowerRange;
use nexbridge_types::Instant;
use nexbridge_types::inverter::InverterProfile;

pub(super) struct RampModel {
    w_per_s: f64,
    /// The longest time by which a reading trails the ramp.
    max_reading_age_s: f64,
    /// The power at `updated_at`, from which it approaches `target`.
    power: f64,
    target: f64,
    updated_at: Instant,
}

impl RampModel {
    /// Returns `None` unless commissioning found a ramp limit.
    pub fn from_profile(profile: &InverterProfile) -> Option<Self> {
        Some(Self {
            w_per_s: profile.ramp_w_per_s?,
            max_reading_age_s: profile.settling_time_s,
            power: 0.0,
            target: 0.0,
            updated_at: Instant::default(),
        })
    }

    pub fn predict_power(&self, now: Instant) -> f64 {
        let max_change = self.w_per_s * (now - self.updated_at).as_secs_f64();
        (PowerRange::from_point(self.power).widen(max_change)).clamp(self.target)
    }

    /// `target` is the steady power for the write.
    pub fn handle_write(&mut self, now: Instant, target: f64) {
        self.power = self.predict_power(now);
        self.updated_at = now;
        self.target = target;
    }

    /// Corrects the model as far as the age of `metered` cannot explain their difference.
    pub fn handle_reading(&mut self, now: Instant, metered: f64) {
        let possible = PowerRange::from_point(metered).widen(self.w_per_s * self.max_reading_age_s);
        self.power = possible.clamp(self.predict_power(now));
        self.updated_at = now;
    }
}
