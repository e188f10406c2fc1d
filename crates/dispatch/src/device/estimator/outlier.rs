//! Decides whether a reading that the writes do not explain is a fault, or only a glitch or a slow response.

use nexbridge_types::Instant;
use std::time::Duration;

/// The least time between two readings that confirm each other.
const CONFIRMATION_TIME: Duration = Duration::from_millis(150);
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

pub(super) struct OutlierDetector {
    /// The time after which two readings are two samples, even if they are equal.
    sample_interval: Duration,
    /// The oldest reading from which no later one differs by more than the margin.
    anchor: Option<Observation>,
    /// The previous reading that was a sample of its own, if it was an outlier.
    pending: Option<Observation>,
    /// The cumulative sums of the negative and of the positive residuals.
    sums: [f64; 2],
}

impl OutlierDetector {
    pub fn new(refresh: Duration) -> Self {
        Self {
            sample_interval: refresh + CONFIRMATION_TIME,
            anchor: None,
            pending: None,
            sums: [0.0; 2],
        }
    }

    pub fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    pub fn clear(&mut self) {
        (self.anchor, self.pending, self.sums) = (None, None, [0.0; 2]);
    }

    pub fn get_sample_interval(&self) -> Duration {
        self.sample_interval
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
    pub fn classify_reading(&mut self, reading: Observation, margin: f64) -> Option<Outlier> {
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
        if reading.time - anchor.time >= self.sample_interval {
            return Some(Outlier::Steady);
        }
        if reading.time - pending.time < CONFIRMATION_TIME || reading.power == pending.power {
            return Some(Outlier::Unconfirmed);
        }
        let growth = reading.residual.abs() - pending.residual.abs();
        if growth.abs() <= margin && reading.time - pending.time < self.sample_interval {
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
