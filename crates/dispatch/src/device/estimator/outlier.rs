//! Decides whether a reading that the writes do not explain is a fault, or only a glitch or a slow response.

use nexbridge_types::Instant;
use std::time::Duration;

/// The least time between two readings that confirm each other.
pub(super) const CONFIRMATION_TIME: Duration = Duration::from_millis(150);
/// The allowance and the threshold of a cumulative sum test (Page, 1954), in standard deviations. It finds
/// a bias of 2.5 in about six samples, and noise alone triggers it about once in a hundred million.
const SUM_ALLOWANCE: f64 = 1.25;
const SUM_THRESHOLD: f64 = 7.0;

#[derive(Clone, Copy)]
pub(super) struct Observation {
    pub time: Instant,
    pub power: f64,
    /// The distance from the expected range.
    pub residual: f64,
    /// The width of that range. While the setpoint ramps, the residual varies by a part of it.
    pub width: f64,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Outlier {
    /// A single reading, or one that still approaches the expected range.
    Unconfirmed,
    /// The readings move away from the expected range.
    Growing,
    /// The power or its residual is constant.
    Steady,
}

#[derive(Default)]
pub(super) struct OutlierDetector {
    /// The oldest reading from which no later one differs by more than the margin.
    anchor: Option<Observation>,
    /// The previous reading that was a sample of its own, if it was an outlier.
    pending: Option<Observation>,
    /// The cumulative sums of the negative and of the positive residuals.
    sums: [f64; 2],
}

impl OutlierDetector {
    /// Returns for how long the readings have stayed within the margin of each other.
    pub fn get_steady_time(&self, now: Instant) -> Duration {
        self.anchor
            .map_or(Duration::ZERO, |anchor| now - anchor.time)
    }

    pub fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    pub fn clear(&mut self) {
        (self.anchor, self.pending, self.sums) = (None, None, [0.0; 2]);
    }

    /// Takes a residual within the margin, in standard deviations.
    pub fn accumulate_residual(&mut self, residual: f64) -> Option<Outlier> {
        for (sum, term) in self.sums.iter_mut().zip([-residual, residual]) {
            *sum = (*sum + term - SUM_ALLOWANCE).max(0.0);
        }
        (self.sums.iter().any(|sum| *sum > SUM_THRESHOLD)).then(|| {
            self.sums = [0.0; 2];
            Outlier::Steady
        })
    }

    /// Returns `None` if the residual is within `margin`.
    pub fn classify_reading(
        &mut self,
        reading: Observation,
        margin: f64,
        refresh: Duration,
    ) -> Option<Outlier> {
        // After this time two readings are two samples, even if they are equal.
        let sample_interval = refresh + CONFIRMATION_TIME;
        self.anchor
            .take_if(|anchor| (reading.power - anchor.power).abs() > margin);
        let anchor = *self.anchor.get_or_insert(reading);
        if reading.residual.abs() <= margin {
            self.pending = None;
            return None;
        }
        self.pending
            .take_if(|pending| pending.residual * reading.residual < 0.0);
        let pending = *self.pending.get_or_insert(reading);
        if reading.time - anchor.time >= sample_interval {
            return Some(Outlier::Steady);
        }
        if reading.time - pending.time < CONFIRMATION_TIME || reading.power == pending.power {
            return Some(Outlier::Unconfirmed);
        }
        let growth = reading.residual.abs() - pending.residual.abs();
        let margin = margin + reading.width.min(pending.width) / 2.0;
        if growth.abs() <= margin && reading.time - pending.time < sample_interval {
            return Some(Outlier::Unconfirmed);
        }
        self.pending = Some(reading);
        Some(if growth < -margin {
            Outlier::Unconfirmed
        } else if growth > margin {
            Outlier::Growing
        } else {
            Outlier::Steady
        })
    }
}
