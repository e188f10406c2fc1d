//! Suspends a heuristic after it has misjudged the battery.

use nexbridge_types::Instant;
use std::time::Duration;

const MAX_DURATION: Duration = Duration::from_secs(86_400);
const GROWTH_FACTOR: u32 = 8;

pub(super) struct Backoff {
    next_duration: Duration,
    ends_at: Instant,
}

impl Backoff {
    pub(super) fn new(first_duration: Duration) -> Self {
        Self {
            next_duration: first_duration,
            ends_at: Instant::default(),
        }
    }

    pub(super) fn start(&mut self, now: Instant) {
        self.ends_at = now + self.next_duration;
        self.next_duration = (self.next_duration * GROWTH_FACTOR).min(MAX_DURATION);
    }

    pub(super) fn is_active(&self, now: Instant) -> bool {
        now < self.ends_at
    }
}
