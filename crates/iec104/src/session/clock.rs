//! The master's clock, as far as one connection knows it. Times in milliseconds are since the Unix epoch.

use crate::order::MAX_FRAME_DELAY;
use nexbridge_types::Instant;
use std::time::Duration;

#[derive(Default)]
pub(super) struct MasterClock {
    /// The master's time at the arrival of its newest synchronization. The wall clock may step since.
    reference: Option<(i64, Instant)>,
    /// How far the master's clock may be ahead of the estimate, because that synchronization was delayed.
    pub max_lead_ms: i64,
    /// Whether that synchronization has agreed with the previous estimate.
    is_confirmed: bool,
}

impl MasterClock {
    pub fn estimate_time_ms(&self, now: Instant, wall_time_ms: i64) -> i64 {
        self.reference
            .map_or(wall_time_ms, |(time_ms, received_at)| {
                time_ms + (now - received_at).as_millis() as i64
            })
    }

    /// Returns the age of a command with the tag `time_ms`, which has stalled for `stall`. That stall decides
    /// how much of a synchronization's possible delay counts.
    pub fn estimate_age_ms(
        &self,
        now: Instant,
        wall_time_ms: i64,
        time_ms: i64,
        stall: Duration,
    ) -> i64 {
        let age_ms = self.estimate_time_ms(now, wall_time_ms) - time_ms;
        match stall
            .checked_sub(MAX_FRAME_DELAY)
            .filter(|_| !self.is_confirmed)
        {
            Some(delay) => (delay.as_millis() as i64).clamp(age_ms, age_ms + self.max_lead_ms),
            None => age_ms,
        }
    }

    /// Takes the `time_ms` of a synchronization that arrives after the connection has stalled for `stall`.
    /// The estimate stays if the stall explains the difference.
    pub fn apply_synchronization(
        &mut self,
        now: Instant,
        wall_time_ms: i64,
        time_ms: i64,
        stall: Duration,
    ) {
        let max_delay = if stall > MAX_FRAME_DELAY {
            stall + MAX_FRAME_DELAY
        } else {
            Duration::ZERO
        };
        let latest_ms = time_ms + max_delay.as_millis() as i64;
        let previous_ms = self.estimate_time_ms(now, wall_time_ms);
        self.is_confirmed =
            (time_ms - MAX_FRAME_DELAY.as_millis() as i64..=latest_ms).contains(&previous_ms);
        let estimate_ms = Some(previous_ms)
            .filter(|estimate_ms| (time_ms..=latest_ms).contains(estimate_ms))
            .unwrap_or(time_ms);
        self.reference = Some((estimate_ms, now));
        self.max_lead_ms = latest_ms - estimate_ms;
    }
}
