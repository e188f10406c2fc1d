//! What a battery really delivers, learned from its metered power against the written power.
//!
//! A derated battery, and one that ignores its setpoint, both behave like a battery that is clipped
//! to a range. The site offers that range. While it is assigned an end of the range, it writes slightly
//! more: a faulty battery does not react, so the probe costs no error until the battery has recovered.
//!
//! A reading that deviates is repeated at once, and counts if it has not moved. That would misjudge a
//! meter that updates slowly, so a limit that is refuted at once suspends the shortcut.

mod backoff;
mod gain;
mod idle;
mod range;
mod thresholds;

use crate::history::History;
use crate::limits::{PowerRange, get_rating};
use backoff::Backoff;
use gain::{Comparison, GainCorrector, GainVerdict};
use idle::IdleTester;
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::{Instant, Nameplate};
use range::{End, LimitEstimator};
use std::time::Duration;
use thresholds::Thresholds;

/// An inverter with a lag of 50 ms is within the margin of any written power after this time.
const SETTLING_TIME: Duration = Duration::from_millis(400);
/// An observation counts after this time if the metered power has not moved.
const MIN_CONFIRMATION_TIME: Duration = Duration::from_millis(150);
/// Otherwise it counts after this time, which covers a slower inverter or meter.
const MAX_CONFIRMATION_TIME: Duration = Duration::from_millis(1_100);
/// A limit that the battery exceeds this soon after it was learned may have been a misjudgment.
const REFUTATION_TIME: Duration = Duration::from_millis(2_500);
/// A brief derate looks the same, so the first one suspends the shortcut only for this time.
const MIN_SLOW_METER_TIME: Duration = Duration::from_secs(1);
/// The time between polls while the battery deviates or is being tested.
const FAST_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A site whose battery has operated for less than the first time when the fleet is active has returned
/// to it. It knows no limits, and polls fast for the second time, during which it ramps up.
const MAX_RETURN_DELAY: Duration = Duration::from_secs(3);
const RETURN_DURATION: Duration = Duration::from_secs(12);
/// A limit can outlast its fault for any time, and its probe is then an error. Several sites may probe
/// together, so each uses at most this share of the tolerance.
const MAX_TOLERANCE_SHARE: f64 = 0.125;
/// The least probe in steps of the power register, which rounds it up to one step.
const MIN_PROBE_STEP_SHARE: f64 = 0.6;
/// A battery that is stuck at one power is probed in each direction for this time in turn.
const PROBE_TURN_TIME: Duration = Duration::from_millis(2_250);

#[derive(Clone, Copy, PartialEq)]
enum Observation {
    AsExpected,
    BelowWritten,
    AboveWritten,
    BelowRange,
    AboveRange,
}

pub(crate) struct HealthMonitor {
    thresholds: Thresholds,
    limits: LimitEstimator,
    tolerance: f64,
    /// The power by which an offer may round an end of the range.
    offer_unit: f64,
    learned_at: Option<Instant>,
    /// Whether the newest limit may be the power at which a battery began to ignore its setpoint.
    may_be_frozen: bool,
    /// The newest metered power that the writes explained.
    explained_power: f64,
    /// The requested powers, before the gain.
    writes: History<f64>,
    write_limits: PowerRange,
    gain_corrector: GainCorrector,
    idle_tester: IdleTester,
    /// Active while a reading that has not moved is no confirmation.
    slow_meter: Backoff,
    /// The newest observation, and the time of the first reading in a row that showed it.
    observation: Option<(Observation, Instant)>,
    /// The metered power within that row, and since when it has not moved.
    steady_power: (f64, Instant),
    /// The time of the first reading since the battery last failed to operate.
    operating_since: Option<Instant>,
    returned_at: Option<Instant>,
    is_first_start: bool,
    /// The newest reading and its time.
    metered: f64,
    read_at: Instant,
}

impl HealthMonitor {
    pub(crate) fn new(nameplate: &Nameplate) -> Self {
        let rating = get_rating(nameplate);
        let thresholds = Thresholds::new(rating, 1.0);
        Self {
            thresholds,
            limits: LimitEstimator::new(nameplate, thresholds.margin),
            tolerance: f64::INFINITY,
            offer_unit: 1.0,
            learned_at: None,
            may_be_frozen: false,
            explained_power: 0.0,
            writes: History::new(SETTLING_TIME),
            write_limits: PowerRange::UNBOUNDED,
            gain_corrector: GainCorrector::new(),
            idle_tester: IdleTester::new(rating),
            slow_meter: Backoff::new(MIN_SLOW_METER_TIME),
            observation: None,
            steady_power: (0.0, Instant::default()),
            operating_since: None,
            returned_at: None,
            is_first_start: false,
            metered: 0.0,
            read_at: Instant::default(),
        }
    }

    pub(crate) fn get_range(&self) -> PowerRange {
        self.limits.get_shown_range()
    }

    pub(crate) fn get_learned_limits(&self) -> LearnedLimits {
        self.limits.get_saved_limits()
    }

    pub(crate) fn restore_limits(&mut self, limits: LearnedLimits) {
        self.limits.restore_limits(limits);
    }

    pub(crate) fn set_fleet_scale(&mut self, tolerance: f64, offer_unit: f64) {
        (self.tolerance, self.offer_unit) = (tolerance, offer_unit);
    }

    /// Whether the battery follows its setpoint in neither direction.
    pub(crate) fn is_stuck(&self) -> bool {
        self.limits.is_stuck()
    }

    /// Returns the factor by which a write must exceed the requested power.
    pub(crate) fn get_gain(&self) -> f64 {
        self.gain_corrector.get_gain()
    }

    /// Returns when the battery is to be polled, if the usual interval is too long.
    pub(crate) fn get_next_poll_time(&self) -> Option<Instant> {
        let is_deviating =
            (self.observation).is_some_and(|(kind, _)| kind != Observation::AsExpected);
        let is_returning =
            (self.returned_at).is_some_and(|time| self.read_at - time < RETURN_DURATION);
        let is_testing = self.gain_corrector.is_in_trial() || self.idle_tester.is_pulsing();
        (is_deviating || is_returning || is_testing).then(|| self.read_at + FAST_POLL_INTERVAL)
    }

    /// Keeps the first setpoint of a new fleet from counting as a return.
    pub(crate) fn handle_first_start(&mut self) {
        self.is_first_start = true;
    }

    /// Must precede each write while the fleet has a setpoint.
    pub(crate) fn detect_return(&mut self, now: Instant) {
        if !self.is_first_start
            && self.returned_at.is_none()
            && (self.operating_since).is_some_and(|time| now - time < MAX_RETURN_DELAY)
        {
            self.returned_at = Some(now);
            self.idle_tester.start_probe(now);
        }
    }

    /// Returns the power to request for `assigned`: within `limits`, and with a probe if one is due.
    pub(crate) fn prepare_write(&mut self, now: Instant, assigned: f64, limits: PowerRange) -> f64 {
        let PowerRange { lowest, highest } = self.limits.get_shown_range();
        let is_at_highest = assigned >= highest - self.offer_unit;
        let is_at_lowest = assigned <= lowest + self.offer_unit;
        // A stuck battery is probed all the time, so its probe shows only when the fault ends.
        let probe = match self.is_stuck() {
            true => self.thresholds.probe,
            false => (self.tolerance * MAX_TOLERANCE_SHARE)
                .max(self.thresholds.resolution * MIN_PROBE_STEP_SHARE)
                .min(self.thresholds.probe),
        };
        let is_upward_turn = (now.0 / PROBE_TURN_TIME.as_micros() as u64).is_multiple_of(2);
        let power = limits.clamp(if is_at_highest && (is_upward_turn || !is_at_lowest) {
            highest + probe
        } else if is_at_lowest {
            lowest - probe
        } else {
            (self.idle_tester).adjust_write(now, assigned, self.thresholds.probe, limits)
        });
        self.writes.push_value(now, power);
        self.write_limits = limits;
        power
    }

    /// Discards the write history, after an interval in which the writes may not have had an effect.
    pub(crate) fn clear_writes(&mut self) {
        self.writes.clear();
        self.gain_corrector.cancel_trial();
        self.idle_tester.stop_test();
        self.is_first_start = false;
        (self.observation, self.operating_since, self.returned_at) = (None, None, None);
    }

    /// `step` is that of the battery's power registers.
    pub(crate) fn handle_metered_power(&mut self, now: Instant, metered: f64, step: f64) {
        self.thresholds.record_power_step(step);
        let change = (metered - self.metered).abs();
        (self.metered, self.read_at) = (metered, now);
        self.operating_since.get_or_insert(now);
        let Some(writes) = self.writes.list_values(now).map(PowerRange::from_points) else {
            return;
        };
        let expected = self
            .limits
            .get_shown_range()
            .clamp_range(writes)
            .clamp(metered);
        let is_in_deadband =
            (self.idle_tester).handle_reading(now, metered, expected, self.thresholds.resolution);
        let observation = match is_in_deadband {
            true if self.get_range().clamp(metered) == metered => Observation::AsExpected,
            _ => self.classify_power(metered, expected),
        };
        if observation == Observation::AsExpected {
            self.explained_power = metered;
        }
        let is_confirmed = self.confirm_observation(now, observation, metered);
        let reading = Comparison {
            time: now,
            metered,
            expected,
            write_spread: writes.highest - writes.lowest,
            write_limits: self.write_limits,
        };
        // A limit may stem from a trial that ended too soon for a slow meter.
        let is_limited = self.limits.is_limited();
        let response_time = match is_limited || self.slow_meter.is_active(now) {
            true => SETTLING_TIME + MAX_CONFIRMATION_TIME,
            false => SETTLING_TIME,
        };
        let verdict = (self.gain_corrector).handle_reading(
            reading,
            is_confirmed,
            self.thresholds.margin,
            response_time,
        );
        if verdict == GainVerdict::Corrected && is_limited {
            self.limits.restore_limits(LearnedLimits::default());
            self.slow_meter.start(now);
        } else if verdict == GainVerdict::NoGainError && is_confirmed {
            self.update_limits(now, observation, metered);
            // The tail of a step can be within the margin, and still beyond the reach of a probe.
            if observation == Observation::AsExpected && change <= self.thresholds.resolution {
                self.limits
                    .refine_limit(metered, writes, self.thresholds.resolution);
            }
        }
    }

    /// Returns whether enough readings in a row have shown `observation`. One may be a glitch.
    fn confirm_observation(
        &mut self,
        now: Instant,
        observation: Observation,
        metered: f64,
    ) -> bool {
        self.observation.take_if(|(kind, _)| *kind != observation);
        if self.observation.is_none()
            || (metered - self.steady_power.0).abs() > self.thresholds.margin / 3.0
        {
            self.steady_power = (metered, now);
        }
        let (_, observed_at) = *self.observation.get_or_insert((observation, now));
        now - observed_at >= MAX_CONFIRMATION_TIME
            || now - self.steady_power.1 >= MIN_CONFIRMATION_TIME && !self.slow_meter.is_active(now)
    }

    fn update_limits(&mut self, now: Instant, observation: Observation, metered: f64) {
        let is_recent = (self.learned_at).is_some_and(|time| now - time < REFUTATION_TIME);
        // A battery that ignores its setpoint leaves a learned range too, when it reverts to 0 W.
        let is_refuted = is_recent
            && self.compare_with_range(metered) != Observation::AsExpected
            && metered != 0.0;
        match observation {
            Observation::AsExpected => return,
            Observation::BelowRange => self.limits.lift_limit(End::Lowest),
            Observation::AboveRange => self.limits.lift_limit(End::Highest),
            _ if is_refuted => self.limits.end_fault(),
            Observation::BelowWritten | Observation::AboveWritten => {
                let end = match observation {
                    Observation::BelowWritten => End::Highest,
                    _ => End::Lowest,
                };
                (self.limits).learn_limit(end, metered, !(is_recent && self.may_be_frozen));
                self.may_be_frozen =
                    metered.abs() > self.explained_power.abs() - self.thresholds.margin;
                self.learned_at = Some(now);
            }
        }
        if is_refuted {
            self.slow_meter.start(now);
            self.learned_at = None;
        }
        self.observation = None;
        self.idle_tester.stop_test();
    }

    /// `expected` is the power nearest to `metered` that the recent writes explain.
    fn classify_power(&self, metered: f64, expected: f64) -> Observation {
        if metered < expected - self.thresholds.margin {
            Observation::BelowWritten
        } else if metered > expected + self.thresholds.margin {
            Observation::AboveWritten
        } else {
            self.compare_with_range(metered)
        }
    }

    fn compare_with_range(&self, metered: f64) -> Observation {
        // The reading of a constant power can alternate between two steps of the register.
        let threshold = (self.thresholds.probe / 2.0).max(1.5 * self.thresholds.resolution);
        let range = self.limits.get_learned_range();
        if metered > range.highest + threshold {
            Observation::AboveRange
        } else if metered < range.lowest - threshold {
            Observation::BelowRange
        } else {
            Observation::AsExpected
        }
    }
}

#[cfg(test)]
mod tests;
