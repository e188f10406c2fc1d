//! When a site writes to its battery: at a new command, at the steps of a ramp, and to renew the revert timer.

use super::Controller;
use crate::lease::Lease;
use crate::timing::INSTANT_MARGIN;
use nexbridge_types::battery::{MAX_RENEWAL_INTERVAL, RevertWindow};
use nexbridge_types::{Instant, Power};
use std::ops::RangeInclusive;
use std::time::Duration;

/// An inverter with a longer delay writes its ramps early by the excess, so that the powers of all sites
/// change together. It is the lag of the fastest inverters plus the resolution of commissioning, because a
/// faster inverter leads all others by the difference.
const NOMINAL_DELAY: Duration = Duration::from_millis(60);
/// A write that is this late shows a busy host, on which far longer delays occur too. A longer one is a pause.
const WRITE_JITTER: RangeInclusive<Duration> =
    Duration::from_millis(2)..=Duration::from_millis(350);
/// The host counts as busy for this time after such a write.
const WRITE_JITTER_MEMORY: Duration = Duration::from_secs(60);

impl Controller {
    /// Returns the setpoint to write to the battery, if any. `command` is the fleet's, or zero once it has
    /// expired. Call it after every other call that takes an input, and at [`Self::get_next_write_time`].
    /// A commissioned site must then report when the write has left the driver, by `Device::handle_write_sent`.
    pub fn poll_write(&mut self, now: Instant, command: Power) -> Option<Power> {
        if self.written_at.is_some() && WRITE_JITTER.contains(&(now - self.write_at)) {
            self.late_write_at = Some(now);
        }
        let revert_time = self.get_revert_window().latest;
        let inherited_end = self.inherited_timer_end.get_or_insert(now + revert_time);
        if self.device.is_idle(now) {
            *inherited_end = now.min(*inherited_end);
        }
        let has_new_command = std::mem::replace(&mut self.command, command) != command;
        // Lost sites stop together only if all sites write together, also those whose power stays the same.
        let is_renewal_due =
            now >= self.find_renewal_time() || has_new_command && self.written_at.is_some();
        self.device.meter.handle_target(now, command);
        let assigned = self.advance_retirement(now, self.compute_early_assignment(now, command));
        if is_renewal_due || has_new_command || self.is_worth_a_write(assigned) {
            self.assigned = assigned;
        }
        let range = (self.circulation).compute_write_range(now, &self.schedule, command);
        let range = self.compute_zone_write_range(now).clamp_range(range);
        self.assigned = Power(range.clamp(self.assigned.0 as f64) as i64);
        self.device.permitted_range = range;
        if self.assigned != Power::ZERO {
            self.record_activity(now);
        }
        // The other sites count on the power that the inverter holds until its timer expires.
        let is_holding =
            self.written_at.is_none() && !is_renewal_due && self.assigned == Power::ZERO;
        let write = if is_holding {
            None
        } else {
            self.device.poll_write(now, self.assigned, is_renewal_due)
        };
        if write.is_some() {
            self.written_at = Some(now);
        }
        let renew_at = self.find_renewal_time();
        let steps = std::iter::successors(self.schedule.find_next_step(now), |step| {
            self.schedule.find_next_step(*step)
        });
        self.write_at = (steps.take_while(|step| *step < renew_at))
            .find(|step| self.is_worth_a_write(self.compute_early_assignment(*step, command)))
            .unwrap_or(renew_at);
        write
    }

    /// Returns when the revert timer is next restarted. All sites do so together, so that the others know when a
    /// dead site's inverter reverts.
    fn find_renewal_time(&self) -> Instant {
        let Some(written_at) = self.written_at else {
            return self.inherited_timer_end.unwrap_or_default();
        };
        let earliest = written_at + INSTANT_MARGIN;
        let deadline = earliest + MAX_RENEWAL_INTERVAL + INSTANT_MARGIN;
        (self
            .schedule
            .find_next_renewal(earliest, self.command)
            .filter(|time| *time <= deadline))
        .or_else(|| {
            self.schedule
                .find_last_step(deadline)
                .filter(|step| *step > earliest)
        })
        .unwrap_or(written_at + MAX_RENEWAL_INTERVAL)
    }

    /// Whether the host has delayed a write within `WRITE_JITTER_MEMORY`.
    pub(super) fn has_late_writes(&self, now: Instant) -> bool {
        (self.late_write_at).is_some_and(|time| now - time < WRITE_JITTER_MEMORY)
    }

    /// Returns when the inverter reverts after a write. Without a known timer, that is the usual timeout.
    pub fn get_revert_window(&self) -> RevertWindow {
        self.device
            .get_revert_window()
            .unwrap_or(RevertWindow::USUAL)
    }

    /// Returns the inverter's ramp limit in W/s, if commissioning has found one.
    pub fn get_ramp_limit(&self) -> Option<f64> {
        Some(self.device.get_ramp_rate()).filter(|rate| rate.is_finite())
    }

    /// Whether [`Self::poll_write`] must be called again just before the driver sends its waiting setpoint.
    pub fn is_write_provisional(&self) -> bool {
        self.device.is_write_provisional()
    }

    pub fn get_next_write_time(&self) -> Instant {
        (self.device.get_next_write_time()).map_or(self.write_at, |time| time.min(self.write_at))
    }

    pub(super) fn compute_assignment(&self, time: Instant, command: Power) -> Power {
        if self.is_fleet_active {
            self.schedule.compute_power(time, command)
        } else {
            Power::ZERO
        }
    }

    /// Returns the assignment for the time at which a write at `now` takes effect. Beyond the expected start
    /// of the next lease, it is extrapolated.
    fn compute_early_assignment(&self, now: Instant, command: Power) -> Power {
        let Some(step_at) = (self.schedule.find_last_step(now)).filter(|_| self.is_fleet_active)
        else {
            return Power::ZERO;
        };
        let (lead, known_lead) = match self.schedule.get_newest_lease(now) {
            Some(Lease { timing, times, .. }) => (
                self.compute_write_lead(),
                (times.start + timing.period - step_at)
                    .max(timing.get_regular_lead() - timing.get_lead()),
            ),
            None => (Duration::ZERO, Duration::ZERO),
        };
        let predict_power = |lead: Duration| {
            let known = lead.min(known_lead);
            let power = self.schedule.interpolate_power(step_at + known, command);
            if known == lead {
                return power;
            }
            let change = self.schedule.compute_trend(now, command) * (lead - known).as_secs_f64();
            power + Power(change as i64)
        };
        if self.allows_counterflow {
            return predict_power(lead);
        }
        // The error with which an inverter follows a ramp grows with its lead. It takes a share late and gives one
        // up early by half of that, so a handover is short of the command, never beyond it.
        let [late, early] = [lead / 2, lead * 3 / 2].map(predict_power);
        std::cmp::min_by_key(late, early, |power| power.0.abs())
    }

    /// Returns the time by which the site writes a ramp early. A setpoint that is held for a whole write interval is
    /// best for the middle of it. A commissioned delay includes that time, for which a step's write has waited.
    fn compute_write_lead(&self) -> Duration {
        let hold = self.device.get_write_interval() / 2;
        (self.device.get_delay().max(hold)).saturating_sub(NOMINAL_DELAY)
    }

    /// Returns the power that the writes for `command` would have caused at `time`, which is in the past.
    pub(super) fn compute_past_power(&self, time: Instant, command: Power) -> Power {
        let shift = self.compute_write_lead() / 2 * u32::from(!self.allows_counterflow);
        let [late, early] = [time - shift, time + shift]
            .map(|time| self.schedule.compute_continuous_power(time, command));
        self.limit_past_power(std::cmp::min_by_key(late, early, |power| power.0.abs()))
    }

    /// A smaller change waits for the next renewal.
    fn is_worth_a_write(&self, assigned: Power) -> bool {
        let change = (assigned - self.assigned).0.abs() as f64;
        change > self.write_deadband || change > 0.0 && assigned == Power::ZERO
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{BatteryReading, Nameplate};

    #[test]
    fn only_a_write_that_is_late_by_jitter_counts_and_only_for_a_minute() {
        for (lateness_ms, expected) in [(1, false), (5, true), (300, true), (2_000, false)] {
            let mut controller = Controller::new(Nameplate::default());
            let start = Instant(10_000_000);
            controller.handle_stop_order();
            assert!(controller.poll_write(start, Power::ZERO).is_some());
            let now = controller.get_next_write_time() + Duration::from_millis(lateness_ms);
            controller.poll_write(now, Power::ZERO);
            assert_eq!(
                controller.has_late_writes(now),
                expected,
                "{lateness_ms} ms"
            );
            assert!(!controller.has_late_writes(now + WRITE_JITTER_MEMORY));
        }
    }

    #[test]
    fn lead_counts_the_wait_for_a_paced_write_once() {
        for (delay_s, expected_ms) in [(0.0, 440), (0.8, 740)] {
            let mut controller = Controller::new(Nameplate::default());
            let mut profile = crate::meter::tests::build_profile(0.5, None);
            profile.delay_s = delay_s;
            controller.device.set_profile(profile);
            let reading = BatteryReading {
                write_interval: Duration::from_secs(1),
                ..BatteryReading::default()
            };
            controller.handle_reading(Instant(0), Some(reading));
            assert_eq!(controller.compute_write_lead().as_millis(), expected_ms);
        }
    }
}
