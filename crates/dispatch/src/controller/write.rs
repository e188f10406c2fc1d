//! When a site writes to its battery: at a new command, at the steps of a ramp, and to renew the revert timer.

use super::Controller;
use crate::schedule::Lease;
use crate::timing::MAX_WRITE_INTERVAL;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// An inverter with a longer delay writes its ramps early by the excess, so that the powers of all sites
/// change together.
const NOMINAL_DELAY: Duration = Duration::from_millis(100);
/// Without counterflow, a site takes over a share this long after another one has given it up. That exceeds
/// the error with which unequal inverters follow a ramp, so the handover is short of the command, never beyond it.
const HANDOVER_DELAY: Duration = Duration::from_millis(250);

impl Controller {
    /// Returns the setpoint to write to the battery, if any. `command` is the fleet's, or zero once it has
    /// expired. Call it after every other call that takes an input, and at [`Self::get_next_write_time`].
    pub fn poll_write(&mut self, now: Instant, command: Power) -> Option<Power> {
        let is_renewal_due = now >= self.renew_at;
        let has_new_command = std::mem::replace(&mut self.command, command) != command;
        self.device.meter.handle_target(now, Some(command));
        let assigned = self.compute_early_assignment(now, command);
        if is_renewal_due || has_new_command || self.is_worth_a_write(assigned) {
            self.assigned = assigned;
        }
        if self.assigned != Power::ZERO {
            self.active_at = now;
        }
        let write = self.device.poll_write(now, self.assigned, is_renewal_due);
        if write.is_some() {
            // Renewals are on the grid too, so that the others know when a dead site's inverter reverts.
            let deadline = now + MAX_WRITE_INTERVAL;
            let last_step = self.schedule.find_last_step(deadline);
            self.renew_at = last_step.filter(|step| *step > now).unwrap_or(deadline);
        }
        let steps = std::iter::successors(self.schedule.find_next_step(now), |step| {
            self.schedule.find_next_step(*step)
        });
        self.write_at = (steps.take_while(|step| *step < self.renew_at))
            .find(|step| self.is_worth_a_write(self.compute_early_assignment(*step, command)))
            .unwrap_or(self.renew_at);
        write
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

    /// Applies `HANDOVER_DELAY` to a rising magnitude. `compute_power` takes a delay, and returns the assignment
    /// from that much earlier.
    pub(super) fn delay_handover(&self, compute_power: impl Fn(Duration) -> Power) -> Power {
        let power = compute_power(Duration::ZERO);
        if self.allows_counterflow {
            return power;
        }
        std::cmp::min_by_key(power, compute_power(HANDOVER_DELAY), |power| power.0.abs())
    }

    /// Returns the assignment for the time at which a write at `now` takes effect. Beyond the time for which
    /// every lease has arrived, it is extrapolated.
    fn compute_early_assignment(&self, now: Instant, command: Power) -> Power {
        let Some(step_at) = (self.schedule.find_last_step(now)).filter(|_| self.is_fleet_active)
        else {
            return Power::ZERO;
        };
        // A setpoint that is held for a whole write interval is best for the middle of it.
        let delay = self.device.get_delay() + self.device.get_write_interval() / 2;
        let (lead, known_lead) = match self.schedule.get_newest_lease(now) {
            Some(Lease { timing, .. }) => (
                delay.saturating_sub(NOMINAL_DELAY),
                timing.get_regular_lead() - timing.get_lead(),
            ),
            None => (Duration::ZERO, Duration::ZERO),
        };
        self.delay_handover(|handover_delay| {
            let (time, known_until) = (step_at + lead - handover_delay, step_at + known_lead);
            if time <= known_until {
                return self.schedule.interpolate_power(time, command);
            }
            let change =
                self.schedule.compute_trend(now, command) * (time - known_until).as_secs_f64();
            self.schedule.interpolate_power(known_until, command) + Power(change as i64)
        })
    }

    /// A smaller change waits for the next renewal.
    fn is_worth_a_write(&self, assigned: Power) -> bool {
        let change = (assigned - self.assigned).0.abs() as f64;
        change > self.write_deadband || change > 0.0 && assigned == Power::ZERO
    }
}
