//! Integrates the battery's power readings, to bridge spans that the energy registers do not cover.

use super::READING_TIMEOUT;
use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Add, Sub};
use nexbridge_types::Instant;
use std::time::Duration;

/// How long a battery keeps its power after the site has stopped: the revert timeout of 2 s, less
/// the mean age of the last write.
pub(super) const REVERT_TIME: Duration = Duration::from_millis(1_750);
/// The mean time from a reading until the site stops, if it stops before the next one.
const MEAN_READING_AGE: Duration = Duration::from_millis(500);
/// Twice the revert timeout, so a battery that runs at both ends cannot have been idle for half of it.
const MAX_CONTINUOUS_GAP: Duration = Duration::from_secs(4);
/// The rounding of a register at both ends of a difference.
pub(super) const ROUNDING_WH: i64 = 2;
/// The accepted difference between a meter's power and its registers.
const POWER_ERROR: f64 = 0.03;

/// The increase of one register according to the power readings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Estimate {
    pub energy_wh: u32,
    pub error_wh: u32,
}

impl Estimate {
    pub fn add_estimate(self, other: Self) -> Self {
        Self {
            energy_wh: self.energy_wh.saturating_add(other.energy_wh),
            error_wh: self.error_wh.saturating_add(other.error_wh),
        }
    }

    pub fn get_range_wh(self) -> std::ops::RangeInclusive<i64> {
        let (energy_wh, error_wh) = (
            i64::from(self.energy_wh),
            i64::from(self.error_wh) + ROUNDING_WH,
        );
        (energy_wh - error_wh).max(0)..=energy_wh + error_wh
    }
}

/// An [`Estimate`] from the first reading on, without rounding.
#[derive(Clone, Copy, Default, Add, Sub)]
pub(super) struct Integral {
    energy_wh: f64,
    error_wh: f64,
}

impl Integral {
    pub fn to_estimate(self) -> Estimate {
        Estimate {
            energy_wh: self.energy_wh.round() as u32,
            error_wh: self.error_wh.ceil() as u32,
        }
    }
}

/// The discharging and the charging part of `power_w`.
fn split_power(power_w: i64) -> [f64; 2] {
    [power_w as f64, -(power_w as f64)].map(|power_w| power_w.max(0.0))
}

fn convert_to_hours(duration: Duration) -> f64 {
    duration.as_secs_f64() / 3600.0
}

/// The energy of a battery that is assumed to keep `power_w` for `duration` without a reading.
pub(super) fn extrapolate_power(power_w: i64, duration: Duration) -> [Integral; 2] {
    split_power(power_w).map(|power_w| {
        let energy_wh = power_w * convert_to_hours(duration);
        Integral {
            energy_wh,
            error_wh: energy_wh,
        }
    })
}

/// The energy between two readings of different processes. Only if they are close does a power in the
/// same direction at both show that the battery has kept at least half of it.
pub(super) fn interpolate_power(powers_w: [i64; 2], duration: Duration) -> [Estimate; 2] {
    let [from_w, to_w] = powers_w.map(split_power);
    let half_hours = convert_to_hours(duration) / 2.0;
    [0, 1].map(|index| {
        let energy_wh = (from_w[index] + to_w[index]) * half_hours;
        let min_wh = match duration <= MAX_CONTINUOUS_GAP {
            true => from_w[index].min(to_w[index]) * half_hours,
            false => 0.0,
        };
        let error_wh = energy_wh - min_wh;
        Integral {
            energy_wh,
            error_wh,
        }
        .to_estimate()
    })
}

/// The time between two consecutive readings of one process.
pub(super) struct ReadingSpan {
    pub start: Instant,
    pub start_power_w: i64,
    pub end: Instant,
    pub end_power_w: i64,
}

impl ReadingSpan {
    /// The part of the span's `energy_wh` before `time`. The power is modeled as one step from
    /// `start_power_w` to `end_power_w`, at the time that yields `energy_wh`. Energy that no such step
    /// explains is spread evenly.
    pub fn estimate_earlier_wh(&self, energy_wh: i64, time: Instant) -> i64 {
        // Across a longer span the site was paused, and its battery stopped early in the span.
        if self.end - self.start > READING_TIMEOUT || time >= self.end {
            return energy_wh;
        }
        let [earlier_hours, span_hours] =
            [time, self.end].map(|end| convert_to_hours(end - self.start));
        let later_hours = span_hours - earlier_hours;
        let step_w = (self.end_power_w - self.start_power_w) as f64;
        let excess_wh = energy_wh as f64 - self.start_power_w as f64 * span_hours;
        let hours_after_step = match self.end_power_w == self.start_power_w {
            true => 0.0,
            false => (excess_wh / step_w).clamp(0.0, span_hours),
        };
        let residual_wh = excess_wh - step_w * hours_after_step;
        let earlier_wh = self.start_power_w as f64 * earlier_hours
            + step_w * (hours_after_step - later_hours).max(0.0)
            + residual_wh * earlier_hours / span_hours;
        earlier_wh.round() as i64
    }
}

pub(super) struct PowerIntegrator {
    pub first_time: Instant,
    pub first_power_w: i64,
    pub last_time: Instant,
    pub last_power_w: i64,
    /// Of the discharging and of the charging power.
    pub integrals: [Integral; 2],
}

impl PowerIntegrator {
    pub fn new(now: Instant, power_w: i64) -> Self {
        Self {
            first_time: now,
            first_power_w: power_w,
            last_time: now,
            last_power_w: power_w,
            integrals: Default::default(),
        }
    }

    pub fn handle_power(&mut self, now: Instant, power_w: i64) {
        if now == self.first_time {
            self.first_power_w = power_w;
        }
        let elapsed = now - self.last_time;
        let increments = if elapsed > READING_TIMEOUT {
            // The site was paused or the battery did not answer, so the revert timer expired.
            extrapolate_power(self.last_power_w, MEAN_READING_AGE + REVERT_TIME)
        } else {
            let [from_w, to_w] = [self.last_power_w, power_w].map(split_power);
            [0, 1].map(|index| {
                let half_hours = convert_to_hours(elapsed) / 2.0;
                let energy_wh = (from_w[index] + to_w[index]) * half_hours;
                // The power may have changed at any time between the two readings.
                let step_error_wh = (from_w[index] - to_w[index]).abs() * half_hours;
                Integral {
                    energy_wh,
                    error_wh: step_error_wh + POWER_ERROR * energy_wh,
                }
            })
        };
        self.integrals = [0, 1].map(|index| self.integrals[index] + increments[index]);
        (self.last_time, self.last_power_w) = (now, power_w);
    }
}
