//! Suspends a heuristic after it has misjudged the battery.

use nexbridge_types::Instant;
use std::time::Duration;

/// A fault that ends at the wrong moment looks like a misjudgment, so the first suspension is short.
const MIN_DURATION: Duration = Duration::from_secs(8);
const MAX_DURATION: Duration = Duration::from_secs(86_400);
const GROWTH_FACTOR: u32 = 8;

#[derive(Default)]
pub(super) struct Backoff {
    duration: Duration,
    ends_at: Instant,
}

impl Backoff {
    pub(super) fn start(&mut self, now: Instant) {
        self.duration = (self.duration * GROWTH_FACTOR).clamp(MIN_DURATION, MAX_DURATION);
        self.ends_at = now + self.duration;
    }

    pub(super) fn is_active(&self, now: Instant) -> bool {
        now < self.ends_at
    }
}
