//! The setpoint for an assignment, which probes a limit when the site is assigned it.

use super::Estimator;
use super::range::Direction;
use nexbridge_types::Instant;
use std::time::Duration;

/// A probe exceeds a limit by this many margins, so that a battery that follows it gives an outlier.
const PROBE_MARGIN_COUNT: f64 = 2.0;
/// A stuck battery is probed with this share of the rating in one of this many turns, because it may only
/// have a deadband, of up to the last share.
const PULSE_SHARE: f64 = 0.03;
const PULSE_TURN_COUNT: u128 = 32;
pub(super) const MAX_DEADBAND_SHARE: f64 = 0.02;
/// A limit within that deadband gets the same pulse in one of this many turns. It has no effect while the limit lasts.
const LIMIT_PULSE_TURN_COUNT: u128 = 4;
/// No site covers for the probe of a returning battery, so one that needs a larger share of its rating gets none.
const MAX_RETURN_PROBE_SHARE: f64 = 0.001;
/// Covers a poll and its confirmation.
const PROBE_TURN_MARGIN: Duration = Duration::from_millis(1_500);

impl Estimator {
    /// Returns the setpoint for `assigned`, which is a probe if `assigned` is within `offer_unit` of a limit.
    pub fn compute_setpoint(&mut self, now: Instant, assigned: f64, offer_unit: f64) -> f64 {
        if self.latch.is_some() {
            return 0.0;
        }
        if self.is_stuck() {
            return self.invert_power(self.compute_stuck_probe(now));
        }
        let assigned = self.apply_return_probe(now, assigned);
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
        let is_small = probe.is_some_and(|probe| probe.abs() < MAX_DEADBAND_SHARE * self.rating);
        self.small_probe_since = is_small.then(|| self.small_probe_since.unwrap_or(now));
        let mut power = probe.unwrap_or(assigned);
        if let Some(since) = self.small_probe_since
            && (self.count_turns(now - since) + 1).is_multiple_of(LIMIT_PULSE_TURN_COUNT)
        {
            power = (PULSE_SHARE * self.rating).copysign(power);
        }
        self.invert_power(power)
    }

    /// Takes the first reading after a fault that the battery has reported.
    pub fn handle_return(&mut self, now: Instant) {
        self.returned_at = Some(now);
    }

    /// A battery may stay at 0 W after a fault. A probe shows that before the site's offers have grown.
    fn apply_return_probe(&mut self, now: Instant, assigned: f64) -> f64 {
        let magnitude = self.deadband + PROBE_MARGIN_COUNT * self.get_margin();
        let has_ended = |time: Instant| {
            self.count_turns(now - time) > 1
                || self.read_at > time && self.read_power.abs() > self.get_margin()
        };
        if self.returned_at.is_some_and(has_ended)
            || magnitude > MAX_RETURN_PROBE_SHARE * self.rating
        {
            self.returned_at = None;
        }
        if assigned.abs() >= magnitude {
            self.assigned_sign = assigned.signum();
        } else if self.returned_at.is_some() {
            return self.assigned_sign * magnitude;
        }
        assigned
    }

    /// Returns how many times a stuck battery has had the time to follow a probe.
    pub(super) fn count_probe_turns(&self, now: Instant) -> u128 {
        (self.verdict).map_or(0, |verdict| self.count_turns(now - verdict.time))
    }

    fn count_turns(&self, duration: Duration) -> u128 {
        let turn = self.timing.settling_time + self.timing.refresh + PROBE_TURN_MARGIN;
        duration.as_micros() / turn.as_micros()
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
}
