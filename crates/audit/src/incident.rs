//! Decides when a suspicion starts an audit, and when it is shown to the operator.

use crate::Suspicion;
use crate::detector::{Detector, RECOVERY_TIMEOUT};
use nexbridge_types::Instant;

/// A period in which a gateway has a suspicion.
#[derive(Clone, Copy)]
pub struct Incident {
    pub suspicion: Suspicion,
    started_at: Instant,
    observed_at: Instant,
    /// Whether it has outlasted the recovery from a fault.
    pub is_persistent: bool,
    pub has_culprit: bool,
}

impl Incident {
    /// `previous` is that of the previous review.
    pub fn new(now: Instant, suspicion: Suspicion, previous: Option<Self>) -> Self {
        use Suspicion::{MissingGateways, UnfinishedEpochs};
        // A fleet without results or without a majority is idle, and recovers only afterward.
        let previous = previous.filter(|previous| {
            previous.suspicion == suspicion
                || !matches!(previous.suspicion, UnfinishedEpochs | MissingGateways)
        });
        let started_at = previous.map_or(now, |previous| previous.started_at);
        Self {
            suspicion,
            started_at,
            observed_at: now,
            is_persistent: suspicion == UnfinishedEpochs || now - started_at >= RECOVERY_TIMEOUT,
            has_culprit: previous.is_some_and(|previous| previous.has_culprit),
        }
    }

    /// For a review without a suspicion. Every setpoint conceals a mismatch for a few seconds.
    pub fn is_continuing(&self, now: Instant, detector: &Detector) -> bool {
        detector.is_unrefuted(self.suspicion) && now - self.observed_at < RECOVERY_TIMEOUT
    }

    pub fn requires_audit(&self) -> bool {
        self.is_persistent || self.suspicion != Suspicion::MissingGateways
    }

    /// Whether it is more than the transient of a battery's step.
    pub fn has_lasting_sign(&self) -> bool {
        self.is_persistent || self.suspicion == Suspicion::ImplausibleTotals
    }

    pub fn is_alarm(&self) -> bool {
        match self.suspicion {
            Suspicion::UnfinishedEpochs | Suspicion::ImplausibleTotals => true,
            Suspicion::GridMeterMismatch => self.is_persistent || self.has_culprit,
            // Partitions and slow inverters cause these for any length of time, and status reports both.
            Suspicion::MissingGateways | Suspicion::UndeliveredOffers => self.has_culprit,
        }
    }
}
