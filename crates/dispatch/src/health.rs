//! What a battery really delivers, learned from its metered power against the written power.
//!
//! A derated battery, and one that ignores its setpoint, both behave like a battery that is clipped
//! to a range. The site offers that range. While it is assigned an end of the range, it writes slightly
//! more: a faulty battery does not react, so the probe costs no error until the battery has recovered.

use crate::history::History;
use crate::limits::PowerRange;
use nexbridge_types::Instant;
use std::time::Duration;

/// A working inverter reaches a written power within this time.
const SETTLING_TIME: Duration = Duration::from_millis(900);
/// Metered power may differ from written power by these shares of that power and of the rating.
const POWER_MARGIN: f64 = 0.02;
const RATING_MARGIN: f64 = 0.001;
/// A probe exceeds the range by this share of the rating, which a 16-bit power register resolves.
const PROBE_SHARE: f64 = 0.0005;
/// One reading may be a glitch, so a verdict needs this many equal observations in a row.
const CONFIRMATION_COUNT: u32 = 2;
/// A battery that is stuck at one power is probed in each direction for this many readings in turn.
const PROBE_READING_COUNT: u32 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Observation {
    AsExpected,
    BelowWritten,
    AboveWritten,
    BelowRange,
    AboveRange,
}

pub(crate) struct HealthMonitor {
    rating: f64,
    range: PowerRange,
    writes: History<f64>,
    observation: Observation,
    observation_count: u32,
    reading_count: u32,
}

impl HealthMonitor {
    pub(crate) fn new(rating: f64) -> Self {
        Self {
            rating,
            range: PowerRange::UNBOUNDED,
            writes: History::new(SETTLING_TIME),
            observation: Observation::AsExpected,
            observation_count: 0,
            reading_count: 0,
        }
    }

    pub(crate) fn get_range(&self) -> PowerRange {
        self.range
    }

    /// Whether the battery follows its setpoint in neither direction.
    pub(crate) fn is_stuck(&self) -> bool {
        self.range.highest - self.range.lowest <= self.rating * RATING_MARGIN
    }

    /// Returns the power to write for `assigned`: within `limits`, and with a probe if one is due.
    pub(crate) fn prepare_write(&mut self, now: Instant, assigned: f64, limits: PowerRange) -> f64 {
        let probe = self.rating * PROBE_SHARE;
        let is_at_highest = assigned > self.range.highest - probe;
        let is_at_lowest = assigned < self.range.lowest + probe;
        let is_upward_turn = (self.reading_count / PROBE_READING_COUNT).is_multiple_of(2);
        let power = limits.clamp(if is_at_highest && (is_upward_turn || !is_at_lowest) {
            self.range.highest + probe
        } else if is_at_lowest {
            self.range.lowest - probe
        } else {
            assigned
        });
        self.writes.push_value(now, power);
        power
    }

    /// Discards the write history, after an interval in which the writes may not have had an effect.
    pub(crate) fn clear_writes(&mut self) {
        self.writes.clear();
        self.observation_count = 0;
    }

    pub(crate) fn handle_metered_power(&mut self, now: Instant, metered: f64) {
        self.reading_count = self.reading_count.wrapping_add(1);
        let observation = self.classify_power(now, metered);
        if observation != self.observation {
            (self.observation, self.observation_count) = (observation, 0);
        }
        self.observation_count = self.observation_count.saturating_add(1);
        if self.observation_count < CONFIRMATION_COUNT {
            return;
        }
        let range = &mut self.range;
        match observation {
            Observation::AsExpected => {}
            Observation::BelowWritten => {
                (range.lowest, range.highest) = (range.lowest.min(metered), metered)
            }
            Observation::AboveWritten => {
                (range.lowest, range.highest) = (metered, range.highest.max(metered))
            }
            Observation::BelowRange => range.lowest = f64::NEG_INFINITY,
            Observation::AboveRange => range.highest = f64::INFINITY,
        }
    }

    fn classify_power(&mut self, now: Instant, metered: f64) -> Observation {
        let Some(writes) = self.writes.list_values(now) else {
            return Observation::AsExpected;
        };
        let expected = self.range.clamp_range(PowerRange::from_points(writes));
        let margin = POWER_MARGIN * metered.abs() + RATING_MARGIN * self.rating;
        let half_probe = self.rating * PROBE_SHARE / 2.0;
        if metered < expected.lowest - margin {
            Observation::BelowWritten
        } else if metered > expected.highest + margin {
            Observation::AboveWritten
        } else if metered > self.range.highest + half_probe {
            Observation::AboveRange
        } else if metered < self.range.lowest - half_probe {
            Observation::BelowRange
        } else {
            Observation::AsExpected
        }
    }
}
