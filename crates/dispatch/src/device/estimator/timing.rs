//! How long a reading takes to follow a write. Without a profile, the site starts from times that suit
//! any usable device, and shortens them as the steps of its setpoint show the response.

use crate::limits::PowerRange;
use nexbridge_types::Instant;
use nexbridge_types::inverter::InverterProfile;
use std::time::Duration;

const DEFAULT_REFRESH: Duration = Duration::from_secs(3);
const DEFAULT_SETTLING_TIME: Duration = Duration::from_millis(5_500);
/// A step has arrived at this share of its size, which no accepted gain prevents. A first-order lag is
/// within 0.3% after the given multiple of that time.
const ARRIVAL_SHARE: f64 = 0.85;
const SETTLING_FACTOR: u32 = 3;
/// A reading beyond this multiple of a change of the setpoint follows a later write, at any accepted gain.
const MAX_GAIN: f64 = 1.15;
/// A first-order lag arrives after about this multiple of the time by which it trails a ramp.
const ARRIVAL_DELAY_COUNT: u32 = 2;
/// The polls are frequent for this time after the first step, so that they resolve the refresh period.
const OBSERVATION_TIME: Duration = Duration::from_secs(10);
pub(super) const FAST_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The resolution with which a step is timed. The envelope's window is at least five times as long.
const STEP_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
struct Step {
    written_at: Instant,
    arrival_power: f64,
    /// The error of the prediction before the step, which the step does not remove.
    bias: f64,
    sign: f64,
}

/// A steady state, from which a ramp is timed.
#[derive(Clone, Copy)]
struct Origin {
    expected: f64,
    metered: f64,
    /// The expected powers of the writes since then.
    written: PowerRange,
}

pub(super) struct Timing {
    /// Upper bounds.
    pub refresh: Duration,
    pub settling_time: Duration,
    /// The lower and the upper bound of the mean time by which a reading trails the writes.
    pub mean_reading_ages: [Duration; 2],
    is_learning: bool,
    step: Option<Step>,
    first_step_at: Option<Instant>,
    longest_arrival: Option<Duration>,
    /// The same without the time by which a poll was late, during which the step may have arrived.
    proven_arrival: Duration,
    /// A site that only balances makes no steps. Until its first one, it times how its readings trail a ramp.
    origin: Option<Origin>,
    ramp: Option<Step>,
    /// Each measurement is an upper bound.
    shortest_ramp_delay: Option<Duration>,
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
            mean_reading_ages: get_time(|profile| profile.delay_s + profile.refresh_s / 2.0)
                .map_or([Duration::ZERO, DEFAULT_SETTLING_TIME], |age| [age; 2]),
            is_learning: profile.is_none(),
            step: None,
            first_step_at: None,
            longest_arrival: None,
            proven_arrival: Duration::ZERO,
            origin: None,
            ramp: None,
            shortest_ramp_delay: None,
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

    /// Takes the expected power of every write. Only a change of more than `min_size` is timed.
    pub fn handle_write(&mut self, now: Instant, power: f64, min_size: f64) {
        // A step that is taken back may never arrive.
        self.step
            .take_if(|step| step.sign * (power - step.arrival_power) < 0.0);
        let Some(origin) = &mut self.origin else {
            return;
        };
        let (change, is_extreme) = (
            power - origin.expected,
            origin.written.clamp(power) != power,
        );
        origin.written = origin.written.join(PowerRange::from_point(power));
        if is_extreme && change.abs() > min_size && self.longest_arrival.is_none() {
            self.first_step_at.get_or_insert(now);
            self.ramp.get_or_insert(Step {
                written_at: now,
                arrival_power: origin.metered + MAX_GAIN * change,
                bias: 0.0,
                sign: change.signum(),
            });
        }
    }

    /// Takes a reading whose writes all had the power `expected`.
    pub fn handle_steady_reading(&mut self, expected: f64, metered: f64) {
        self.origin = self.is_learning.then_some(Origin {
            expected,
            metered,
            written: PowerRange::from_point(expected),
        });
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
        let [step_time, ramp_delay] = [&mut self.step, &mut self.ramp].map(|step| {
            let finished = step.take_if(|step| {
                step.sign * (power - step.arrival_power) >= (step.sign * step.bias).min(0.0)
                    || now - step.written_at > DEFAULT_SETTLING_TIME
            });
            finished.map(|step| now - step.written_at)
        });
        self.longest_arrival = self.longest_arrival.max(step_time);
        let poll_lateness = (now - previous.0).saturating_sub(STEP_POLL_INTERVAL);
        self.proven_arrival =
            (self.proven_arrival).max(step_time.unwrap_or_default().saturating_sub(poll_lateness));
        self.shortest_ramp_delay = self.shortest_ramp_delay.into_iter().chain(ramp_delay).min();
        if self.longest_arrival.is_some() {
            self.ramp = None;
        }
        let ramp_arrival = (self.shortest_ramp_delay)
            .map(|delay| (delay * ARRIVAL_DELAY_COUNT).min(DEFAULT_SETTLING_TIME));
        if let Some(arrival) = self.longest_arrival.or(ramp_arrival) {
            self.mean_reading_ages =
                [self.proven_arrival, arrival].map(|arrival| arrival / ARRIVAL_DELAY_COUNT);
            self.settling_time =
                (arrival * SETTLING_FACTOR + self.refresh).min(DEFAULT_SETTLING_TIME);
        }
    }

    /// Returns the time after which a reading shows most of a step.
    pub fn get_arrival_time(&self) -> Duration {
        self.mean_reading_ages[1] * ARRIVAL_DELAY_COUNT
    }

    /// Takes an interval without usable readings, which says nothing about the timing.
    pub fn handle_interruption(&mut self) {
        (self.step, self.unchanged_at) = (None, None);
        (self.origin, self.ramp) = (None, None);
    }

    /// Returns `None` if the usual polls suffice.
    pub fn get_poll_interval(&self, now: Instant) -> Option<Duration> {
        if self.step.is_some() || self.ramp.is_some() {
            return Some(STEP_POLL_INTERVAL);
        }
        (self.first_step_at)
            .filter(|time| now - *time < OBSERVATION_TIME)
            .map(|_| FAST_POLL_INTERVAL)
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
            timing.handle_write(Instant(1_100_000), final_write, 20.0);
            for time in [Instant(1_200_000), Instant(9_000_000)] {
                timing.handle_reading(time, final_reading, (time, final_reading));
            }
            assert_eq!(timing.settling_time, expected);
        }
    }
}
