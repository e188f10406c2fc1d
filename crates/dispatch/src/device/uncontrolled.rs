//! The power of a battery that the site does not dispatch: a drained one, or one that reports a fault or
//! local control.

use super::Device;
use crate::limits::get_rating;
use crate::tolerance::MAX_STANDBY_SHARE;
use nexbridge_types::{BatteryReading, Instant};
use std::time::Duration;

/// The weight of a reading that is within the noise of the previous ones.
const READING_WEIGHT: f64 = 0.125;
/// It spans several polls, and the longest refresh period that commissioning accepts.
const IDLE_CONFIRMATION_TIME: Duration = Duration::from_secs(4);

#[derive(Clone, Copy)]
pub(super) struct UncontrolledPower {
    started_at: Instant,
    power: f64,
}

impl Device {
    /// While `is_drained`, every write is the setpoint for 0 W, whatever the assignment and the readings are.
    pub(crate) fn set_drained(&mut self, is_drained: bool) {
        self.is_drained = is_drained;
    }

    /// Whether the latest poll shows the battery at 0 W. A battery that does not answer is not idle, and neither
    /// is one that another controller may start at any time.
    pub fn is_idle(&self, now: Instant) -> bool {
        self.failed_at.is_none()
            && !self.is_power_stale()
            && (self.get_fresh_reading(now)).is_some_and(|reading| {
                !reading.is_under_local_control && self.is_idle_reading(&reading)
            })
    }

    /// The same for every reading of the last `IDLE_CONFIRMATION_TIME`. A power that only passes through 0 W is not idle.
    pub fn has_stayed_idle(&self, now: Instant) -> bool {
        self.is_idle(now)
            && (self.idle_since).is_some_and(|time| now - time >= IDLE_CONFIRMATION_TIME)
    }

    /// Whether the battery may deliver a power that no reading shows. An owner may switch off a drained, idle one.
    pub(crate) fn is_unmetered(&self, now: Instant) -> bool {
        let was_idle = !self.is_power_stale()
            && self.reading.is_some_and(|(_, reading)| {
                !reading.is_under_local_control && self.is_idle_reading(&reading)
            });
        self.get_fresh_reading(now).is_none() && !(self.is_drained && was_idle)
    }

    pub(super) fn is_idle_reading(&self, reading: &BatteryReading) -> bool {
        let max_power = (MAX_STANDBY_SHARE * get_rating(&self.nameplate))
            .max(self.estimator.get_margin() + self.estimator.invert_power(0.0).abs());
        (reading.power.0 as f64).abs() <= max_power
    }

    /// Returns the power in W for which the other sites must cover, or `None` if the site dispatches the
    /// battery or has no reading.
    pub(crate) fn get_uncontrolled_power(&self, now: Instant) -> Option<f64> {
        (!self.get_fresh_reading(now)?.is_operating || self.is_drained)
            .then(|| self.uncontrolled.map_or(0.0, |state| state.power))
    }

    /// Whether the battery keeps a power that the site has not written. The site stays out of service meanwhile,
    /// because an assignment near that power would hide an override.
    pub(crate) fn has_inherited_power(&self) -> bool {
        self.inherited_power.is_some()
    }

    /// Must precede the storing of `reading`.
    pub(super) fn update_inherited_power(&mut self, now: Instant, reading: &BatteryReading) {
        let magnitude = (reading.power.0 as f64).abs();
        if self.get_level_percent(now).is_none() {
            self.inherited_power = Some(magnitude);
        }
        let is_explained = self.is_idle_reading(reading) || self.is_stuck();
        let margin = self.estimator.get_margin();
        (self.inherited_power).take_if(|first| is_explained || magnitude < *first - margin);
    }

    pub(super) fn update_uncontrolled_power(&mut self, now: Instant, reading: &BatteryReading) {
        if reading.is_operating && !self.is_drained {
            self.uncontrolled = None;
            return;
        }
        let mut state = self.uncontrolled.unwrap_or(UncontrolledPower {
            started_at: now,
            power: 0.0,
        });
        // Until then, a slow register may still show the power of the site's own setpoint.
        let settling_time_s = self.profile.map_or(0.0, |profile| profile.settling_time_s);
        let has_settled = (now - state.started_at).as_secs_f64() > settling_time_s;
        let power = (reading.power.min(self.nameplate.max_discharge))
            .max(-self.nameplate.max_charge)
            .0 as f64;
        if self.is_idle_reading(reading) || !(has_settled || self.is_stuck()) {
            state.power = 0.0;
        } else if (power - state.power).abs() > self.estimator.get_margin() {
            state.power = power;
        } else {
            state.power += READING_WEIGHT * (power - state.power);
        }
        self.uncontrolled = Some(state);
    }
}
