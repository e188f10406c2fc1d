//! When an inverter's reversion timer really expires.

use nexbridge_scenario::RevertTimer;
use nexbridge_types::Instant;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::time::Duration;

const SECOND_US: u64 = 1_000_000;

/// The free-running tick on which a timer expires. No write changes its phase.
#[derive(Clone, Copy)]
pub(super) struct TimerTick {
    /// 1 for an exact timer.
    period_us: u64,
    phase_us: u64,
    /// Whether the timer expires on the last tick within its timeout, or on the first one after it.
    is_early: bool,
}

impl TimerTick {
    pub fn new(timer: RevertTimer, seed: u64) -> Self {
        let period_us = match timer {
            RevertTimer::Exact => 1,
            RevertTimer::WholeSeconds => SECOND_US,
            RevertTimer::Late { max_delay_s } => ((max_delay_s * 1e6) as u64).max(1),
        };
        Self {
            period_us,
            // The power register takes its phase from the same seed, and the two are independent.
            phase_us: SmallRng::seed_from_u64(seed.rotate_left(32) ^ 1).random_range(0..period_us),
            is_early: timer == RevertTimer::WholeSeconds,
        }
    }

    /// Returns the expiry of a timer that starts at `now`. It is later than `now`.
    pub fn compute_expiry(self, now: Instant, timeout: Duration) -> Instant {
        let deadline_us = (now + timeout).0 + self.phase_us;
        let tick_us = if self.is_early {
            deadline_us - deadline_us % self.period_us
        } else {
            deadline_us.next_multiple_of(self.period_us)
        };
        Instant(tick_us.saturating_sub(self.phase_us).max(now.0 + 1))
    }
}
