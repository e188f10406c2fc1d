//! How long a reading takes to follow a write. Without a profile, the site starts from times that suit
//! any usable device, and shortens them as the steps of its setpoint show the response.

use nexbridge_types::Instant;
use nexbridge_types::inverter::InverterProfile;
use std::time::Duration;

const DEFAULT_REFRESH: Duration = Duration::from_secs(3);
const DEFAULT_SETTLING_TIME: Duration = Duration::from_millis(5_500);
/// A step has arrived at this share of its size, which no accepted gain prevents. A first-order lag is
/// within 0.3% after the given multiple of that time.
const ARRIVAL_SHARE: f64 = 0.85;
const SETTLING_FACTOR: u32 = 3;
/// The polls are frequent for this time after the first step, so that they resolve the refresh period.
const OBSERVATION_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct Step {
    written_at: Instant,
    arrival_power: f64,
    /// The error of the prediction before the step, which the step does not remove.
    bias: f64,
    sign: f64,
}

pub(super) struct Timing {
    /// Upper bounds.
    pub refresh: Duration,
    pub settling_time: Duration,
    is_learning: bool,
    step: Option<Step>,
    first_step_at: Option<Instant>,
    longest_arrival: Option<Duration>,
    /// The poll before the newest one whose power had changed.
    unchanged_at: Option<Instant>,
}

impl Timing {
    pub fn new(profile: Option<InverterProfile>) -> Self {
        let get_time =
            |select: fn(InverterProfile) -> f64| profile.map(select).map(Duration::from_secs_f64);
        Self {
            refresh: get_time(|profile| profile.refresh_s).unwrap_or(DEFAULT_REFRESH),
            settling_time: get_time(|profile| profile.settling_time_s)
                .unwrap_or(DEFAULT_SETTLING_TIME),
            is_learning: profile.is_none(),
            step: None,
            first_step_at: None,
            longest_arrival: None,
            unchanged_at: None,
        }
    }

    /// Takes a step of the expected power that is far larger than the noise. `metered` is the newest reading.
    pub fn handle_step(&mut self, now: Instant, from: f64, to: f64, metered: f64) {
        // A step that interrupts another one could arrive by the response to that one.
        if self.is_learning && self.step.is_none() {
            self.first_step_at.get_or_insert(now);
            self.step = Some(Step {
                written_at: now,
                arrival_power: from + ARRIVAL_SHARE * (to - from),
                bias: metered - from,
                sign: (to - from).signum(),
            });
        }
    }

    /// Takes the expected power of every write. A step that it takes back may never arrive.
    pub fn handle_write(&mut self, power: f64) {
        self.step
            .take_if(|step| step.sign * (power - step.arrival_power) < 0.0);
    }

    /// `previous` is the time and the power of the previous reading.
    pub fn handle_reading(&mut self, now: Instant, power: f64, previous: (Instant, f64)) {
        if !self.is_learning {
            return;
        }
        // Two changes are two refreshes.
        if power != previous.1
            && let Some(time) = self.unchanged_at.replace(previous.0)
        {
            self.refresh = self.refresh.min(now - time);
        }
        let finished = self.step.take_if(|step| {
            step.sign * (power - step.arrival_power) >= (step.sign * step.bias).min(0.0)
                || now - step.written_at > DEFAULT_SETTLING_TIME
        });
        self.longest_arrival = self
            .longest_arrival
            .max(finished.map(|step| now - step.written_at));
        if let Some(arrival) = self.longest_arrival {
            self.settling_time =
                (arrival * SETTLING_FACTOR + self.refresh).min(DEFAULT_SETTLING_TIME);
        }
    }

    /// Takes an interval without usable readings, which says nothing about the timing.
    pub fn handle_interruption(&mut self) {
        (self.step, self.unchanged_at) = (None, None);
    }

    pub fn needs_frequent_polls(&self, now: Instant) -> bool {
        self.step.is_some()
            || (self.first_step_at).is_some_and(|time| now - time < OBSERVATION_TIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_that_is_taken_back_or_offset_by_a_gain_error_does_not_extend_the_settling_time() {
        for (final_write, final_reading) in [(500.0, 485.0), (530.0, 514.0)] {
            let mut timing = Timing::new(None);
            timing.handle_step(Instant(0), 0.0, 500.0, 0.0);
            timing.handle_reading(Instant(200_000), 485.0, (Instant(0), 0.0));
            let expected = timing.settling_time;
            timing.handle_step(Instant(1_000_000), 500.0, 530.0, 485.0);
            timing.handle_write(final_write);
            for time in [Instant(1_200_000), Instant(9_000_000)] {
                timing.handle_reading(time, final_reading, (time, final_reading));
            }
            assert_eq!(timing.settling_time, expected);
        }
    }
}
