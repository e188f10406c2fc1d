//! Whether a gateway's term still gets totals. See `journal/initiator-without-totals.md`.
//!
//! An initiator that cannot receive sums may still be heard, so its followers would never time out. It therefore states
//! that its totals are overdue, and any other gateway's term then outranks its own.

use crate::wire::announcement::{Statement, Suspicion};
use nexbridge_types::Instant;
use std::time::Duration;

/// An audit needs one initiator for up to 42 s to suspend a site that stalls the epochs. The last result must still be
/// renewable afterward.
const TOTAL_TIMEOUT: Duration = Duration::from_secs(50);
/// No other node can withhold the sums of all children, so the initiator itself is then the likely cause.
const MIN_SUM_TIMEOUT: Duration = Duration::from_secs(8);
/// The timeout for a sum is at least this many of the term's epochs.
const EPOCH_DURATION_FACTOR: u32 = 3;
/// A term waits this many times as long for its first sum as its predecessor has needed or waited. A mesh that is
/// only slow therefore keeps an initiator after a few terms.
const BACKOFF_FACTOR: u32 = 2;

#[derive(Default)]
pub struct TermProgress {
    /// When this node's term has had its newest total, or has started.
    total_at: Instant,
    /// The start of the newest epoch in which a child has sent its sum.
    sum_at: Instant,
    /// It applies unless [`MIN_SUM_TIMEOUT`] is longer.
    sum_timeout: Duration,
}

impl TermProgress {
    /// Takes each statement of another gateway that this node follows.
    pub fn handle_statement(&mut self, statement: &Statement) {
        let overdue_time = match statement.suspicion {
            Suspicion::OverdueTotal(time) => time.into(),
            Suspicion::None | Suspicion::LostSites => Duration::ZERO,
        };
        self.sum_timeout = statement.get_duration().max(overdue_time) * BACKOFF_FACTOR;
    }

    pub fn start_term(&mut self, now: Instant) {
        self.total_at = now;
    }

    pub fn record_child_sum(&mut self, epoch_started_at: Instant) {
        self.sum_at = self.sum_at.max(epoch_started_at);
    }

    /// Takes each total that counts a node other than the initiator.
    pub fn record_total(&mut self, now: Instant, epoch_duration: Duration) {
        (self.total_at, self.sum_timeout) = (now, epoch_duration * EPOCH_DURATION_FACTOR);
    }

    /// Returns the time since the newest total, if a timeout has passed or that total `is_expired`.
    pub fn find_overdue_time(&self, now: Instant, is_expired: bool) -> Option<Duration> {
        let lacks_sums =
            now - self.total_at.max(self.sum_at) > self.sum_timeout.max(MIN_SUM_TIMEOUT);
        Some(now - self.total_at)
            .filter(|elapsed| is_expired || lacks_sums || *elapsed > TOTAL_TIMEOUT)
    }
}
