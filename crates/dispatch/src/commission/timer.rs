//! Measures when the revert timer expires. Each trial holds a power, stops writing, and waits until it has halved.

use super::{Check, CheckKind};
use nexbridge_types::battery::{REVERT_TIMEOUT, TimerTolerance};
use nexbridge_types::inverter::InverterProfile;
use nexbridge_types::{BatteryReading, Instant};
use std::time::Duration;

/// A trial starts once the power is within this share of the one to hold.
const MAX_HOLD_ERROR_SHARE: f64 = 0.15;
/// The power halves between these multiples of the mean delay. The first is that of a first-order lag.
const HALVING_DELAY_SHARES: [f64; 2] = [0.69, 1.1];
/// The errors of the measured delay: a constant, and shares of the refresh period and of a ramp's duration.
const DELAY_ERROR_S: f64 = 0.02;
const DELAY_ERROR_REFRESH_SHARE: f64 = 0.04;
const DELAY_ERROR_RAMP_SHARE: f64 = 0.1;
/// The trials are spread over the period of a timer that counts whole seconds. A slow power register needs more of
/// them, because each shows only between which two refreshes the timer has expired.
const TICK: Duration = Duration::from_secs(1);
const MIN_TRIAL_COUNT: f64 = 4.0;
const TRIAL_COUNT_PER_REFRESH_S: f64 = 12.0;
/// Beyond these, the trials could not tell such a timer from an exact one, or would take too long. One trial then
/// tests the timer without measuring it.
const MAX_REFRESH_S: f64 = 1.5;
const MAX_TIMING_ERROR_S: f64 = 0.6;
const MAX_TIMEOUT: Duration = Duration::from_secs(10);
/// A late timer may be checked this rarely, so further trials cover the rest of this period.
const MAX_TICK: Duration = Duration::from_secs(2);

/// The times after the timeout between which one expiry has happened.
#[derive(Clone, Copy)]
struct Expiry {
    min_error_s: f64,
    max_error_s: f64,
}

#[derive(Clone, Copy)]
enum Stage {
    /// The setpoint is renewed until the power has followed it.
    Rising,
    /// It is renewed until this time, and written once more.
    Holding(Instant),
    /// The device has taken the last write within `write_latency`, and still had its power at `held_at`.
    Waiting {
        written_at: Instant,
        write_latency: Duration,
        held_at: Instant,
    },
}

pub(super) enum Progress {
    /// The setpoint is to be renewed as usual, or is not to be written.
    Renew,
    Wait,
    /// It is to be written now, for the last time in this trial.
    WriteLast,
    /// `None` if the timer works and was not measured.
    Finished(Check, Option<TimerTolerance>),
}

pub(super) struct TimerTest {
    held_w: f64,
    refresh: Duration,
    /// The bounds of the time from the expiry until the power has halved.
    halving_times_s: [f64; 2],
    /// The number per `TICK`. It is 1 if the timer cannot be measured.
    trial_count: u32,
    stage: Stage,
    expiries: Vec<Expiry>,
}

impl TimerTest {
    /// `held_w` is the settled power of the setpoint that the caller writes.
    pub fn new(profile: &InverterProfile, held_w: f64, reading: &BatteryReading) -> Self {
        let ramp_s = (profile.ramp_w_per_s).map_or(0.0, |rate| held_w.abs() / 2.0 / rate);
        let error_s = DELAY_ERROR_S
            + DELAY_ERROR_REFRESH_SHARE * profile.refresh_s
            + DELAY_ERROR_RAMP_SHARE * ramp_s;
        let [min_s, max_s] = HALVING_DELAY_SHARES.map(|share| share * profile.delay_s + ramp_s);
        // The measured delay includes the time of a write, which an expiry does not need.
        let cycle_s = reading.request_cycle.as_secs_f64();
        let halving_times_s = [(min_s - error_s - cycle_s).max(0.0), max_s + error_s];
        let is_measurable = profile.refresh_s <= MAX_REFRESH_S
            && halving_times_s[1] - halving_times_s[0] + cycle_s <= MAX_TIMING_ERROR_S
            && get_timeout(reading) <= MAX_TIMEOUT;
        let trial_count = (TRIAL_COUNT_PER_REFRESH_S * profile.refresh_s).max(MIN_TRIAL_COUNT);
        Self {
            held_w,
            refresh: Duration::from_secs_f64(profile.refresh_s),
            halving_times_s,
            trial_count: if is_measurable { trial_count as u32 } else { 1 },
            stage: Stage::Rising,
            expiries: Vec::new(),
        }
    }

    /// `previous` is the time and the content of the reading before `reading`.
    pub fn handle_reading(
        &mut self,
        now: Instant,
        reading: &BatteryReading,
        previous: (Instant, &BatteryReading),
    ) -> Result<Progress, Check> {
        let share = reading.power.0 as f64 / self.held_w;
        match &mut self.stage {
            Stage::Rising => {
                if (share - 1.0).abs() <= MAX_HOLD_ERROR_SHARE {
                    self.stage = Stage::Holding(self.find_start_time(now));
                }
                Ok(Progress::Renew)
            }
            Stage::Holding(end_at) if now < *end_at => Ok(Progress::Renew),
            Stage::Holding(_) => {
                self.stage = Stage::Waiting {
                    written_at: now,
                    write_latency: Duration::ZERO,
                    held_at: now,
                };
                Ok(Progress::WriteLast)
            }
            Stage::Waiting {
                written_at,
                write_latency,
                held_at,
            } => {
                *write_latency = (*write_latency).max(reading.write_interval);
                let is_held = share > 0.5;
                if is_held {
                    let is_refreshed = reading.power != previous.1.power;
                    let sampled_at = previous.0 - self.refresh * u32::from(!is_refreshed);
                    *held_at = (*held_at).max(sampled_at);
                }
                let timeout_s = get_timeout(reading).as_secs_f64();
                let restarted_at = *written_at + *write_latency + reading.request_cycle;
                let elapsed_s = (now - *written_at).as_secs_f64();
                let expiry = Expiry {
                    min_error_s: (*held_at - restarted_at).as_secs_f64()
                        - self.halving_times_s[1]
                        - timeout_s,
                    max_error_s: elapsed_s - self.halving_times_s[0] - timeout_s,
                };
                let is_late = expiry.min_error_s > TimerTolerance::SUNSPEC.max_error_s;
                let is_early = expiry.max_error_s < TimerTolerance::SUNSPEC.min_error_s;
                if is_late || is_early && !is_held {
                    return Err(CheckKind::RevertTimer.build_failure(format!(
                        "metered {} W at {elapsed_s:.1} s after the last write for {:.0} W; the timeout is \
                         {timeout_s} s, and the timer may be off by at most {} s",
                        reading.power.0,
                        self.held_w,
                        TimerTolerance::SUNSPEC.max_error_s
                    )));
                }
                if is_held {
                    return Ok(Progress::Wait);
                }
                self.expiries.push(expiry);
                self.stage = Stage::Rising;
                Ok(self.finish_trial(timeout_s))
            }
        }
    }

    pub fn is_rising(&self) -> bool {
        matches!(self.stage, Stage::Rising)
    }

    /// Returns the first time from `now` that has the next trial's phase within `MAX_TICK`.
    fn find_start_time(&self, now: Instant) -> Instant {
        let phase = TICK * self.expiries.len() as u32 / self.trial_count;
        let [phase_us, period_us] = [phase, MAX_TICK].map(|time| time.as_micros() as u64);
        Instant((now.0 + period_us - phase_us).next_multiple_of(period_us) + phase_us - period_us)
    }

    /// Only an error that a trial has proven counts. The trials miss its extreme, so an early one is rounded to whole
    /// seconds, and a late one is extended by the spacing of their phases.
    fn estimate_tolerance(&self) -> TimerTolerance {
        let max_errors_s = self.expiries.iter().map(|expiry| expiry.max_error_s);
        let is_late = self.expiries.iter().any(|expiry| expiry.min_error_s > 0.0);
        let spacing_s = (TICK / self.trial_count).as_secs_f64();
        let latest_s = max_errors_s.clone().fold(0.0, f64::max) + spacing_s;
        TimerTolerance {
            min_error_s: max_errors_s.fold(0.0, f64::min).floor(),
            max_error_s: f64::from(is_late) * latest_s.min(TimerTolerance::SUNSPEC.max_error_s),
        }
    }

    fn finish_trial(&self, timeout_s: f64) -> Progress {
        let tolerance = (self.trial_count > 1).then(|| self.estimate_tolerance());
        let is_late = tolerance.is_some_and(|tolerance| tolerance.max_error_s > 0.0);
        let span = if is_late { MAX_TICK } else { TICK };
        let count = self.expiries.len() as u32;
        if TICK * count < span * self.trial_count {
            return Progress::Renew;
        }
        let error = match tolerance {
            None => {
                "the device is too slow or the timeout too long to measure its error".to_owned()
            }
            Some(TimerTolerance::EXACT) => format!("{count} trials show no error"),
            Some(tolerance) => format!(
                "{count} trials show an error from {:+.2} to {:+.2} s",
                tolerance.min_error_s, tolerance.max_error_s
            ),
        };
        let check = Check {
            kind: CheckKind::RevertTimer,
            is_passed: true,
            detail: format!("the power falls after the timeout of {timeout_s} s; {error}"),
        };
        Progress::Finished(check, tolerance)
    }
}

/// A device that keeps no timeout fails the test.
pub(super) fn get_timeout(reading: &BatteryReading) -> Duration {
    reading.revert_timeout.unwrap_or(REVERT_TIMEOUT)
}
