//! Tells an inverter's gain error from a limit.
//!
//! The site corrects its writes by a small, steady deviation, and takes the deviation for a limit only
//! if the metered power does not react. It keeps the correction only if a reading confirms it, because
//! a ramp or a limit would hide a wrong one.

use crate::limits::PowerRange;
use nexbridge_types::Instant;
use std::time::Duration;

/// The largest gain error that the writes are corrected for.
const MAX_GAIN_ERROR: f64 = 0.02;

/// A reading, compared with the recent writes.
#[derive(Clone, Copy)]
pub(super) struct Comparison {
    pub(super) time: Instant,
    pub(super) metered: f64,
    /// The power nearest to `metered` that the recent writes explain.
    pub(super) expected: f64,
    /// The width of the recent writes' range.
    pub(super) write_spread: f64,
    /// The range to which the newest write was clamped, after the gain.
    pub(super) write_limits: PowerRange,
}

impl Comparison {
    fn get_deviation(&self) -> f64 {
        (self.metered - self.expected).abs()
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum GainVerdict {
    NoGainError,
    /// A gain error may explain the reading.
    Undecided,
    /// The battery has followed a correction.
    Corrected,
}

pub(super) struct GainCorrector {
    gain: f64,
    /// The previous reading, if a gain error may explain its deviation. During a trial, the reading
    /// that started it.
    previous: Option<Comparison>,
    /// Set while a reading has yet to confirm a correction of the gain.
    gain_before_trial: Option<f64>,
}

impl GainCorrector {
    pub(super) fn new() -> Self {
        Self {
            gain: 1.0,
            previous: None,
            gain_before_trial: None,
        }
    }

    pub(super) fn get_gain(&self) -> f64 {
        self.gain
    }

    pub(super) fn is_in_trial(&self) -> bool {
        self.gain_before_trial.is_some()
    }

    pub(super) fn cancel_trial(&mut self) {
        self.previous = None;
        self.gain = self.gain_before_trial.take().unwrap_or(self.gain);
    }

    /// Starts a trial if a gain error explains both `reading` and the previous one, and
    /// `is_confirmed`. A correction must show at the meter within `response_time`.
    pub(super) fn handle_reading(
        &mut self,
        reading: Comparison,
        is_confirmed: bool,
        margin: f64,
        response_time: Duration,
    ) -> GainVerdict {
        let is_waiting = |start: Comparison| reading.time - start.time < response_time;
        if self.is_in_trial() && self.previous.is_some_and(is_waiting) {
            return GainVerdict::Undecided;
        }
        let (previous, deviation) = (self.previous.take(), reading.get_deviation());
        let get_change = |previous: Comparison| (reading.metered - previous.metered).abs();
        if let (Some(gain), Some(previous)) = (self.gain_before_trial.take(), previous) {
            let threshold = previous.get_deviation() / 2.0;
            if deviation + reading.write_spread <= threshold {
                return GainVerdict::Corrected;
            }
            self.gain = gain;
            return match get_change(previous) < threshold {
                true => GainVerdict::NoGainError,
                false => GainVerdict::Undecided,
            };
        }
        let gain = self.gain * reading.expected / reading.metered;
        // The writes have moved on, and the battery has not.
        let is_clipped = previous.is_some_and(|previous| {
            get_change(previous) < margin / 2.0 && deviation > previous.get_deviation() + margin
        });
        let is_gain_error = deviation > margin && (gain - 1.0).abs() <= MAX_GAIN_ERROR;
        if !is_gain_error || is_clipped {
            return GainVerdict::NoGainError;
        }
        self.previous = Some(reading);
        if is_confirmed && previous.is_some_and(|other| get_change(other) < deviation / 2.0) {
            // No reading can refute the part of a correction that `write_limits` clamps.
            let max_gain =
                reading.write_limits.get_limit(reading.expected) / reading.expected.abs();
            let testable_gain = gain.min(max_gain.max(self.gain));
            self.gain_before_trial = Some(std::mem::replace(&mut self.gain, testable_gain));
        }
        GainVerdict::Undecided
    }
}
