//! How long a clearing waits for a link that it has committed to.
//!
//! Giving up restarts the attempt across the fleet. If loss comes in bursts, some link of a large mesh
//! meets several in a row, so a site that has recently seen a burst waits longer. Otherwise a failed
//! link means a failed neighbor, and waiting only delays the restart.

use crate::SiteId;
use nexbridge_types::Instant;
use std::collections::BTreeMap;
use std::time::Duration;

const MIN_RECOVERY_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The timeout grows by this multiple of the longest recent burst.
const BURST_FACTOR: u32 = 2;
/// A longer outage is a fault, and says nothing about the next one.
const MAX_BURST_LENGTH: Duration = Duration::from_millis(2_500);
const BURST_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct BurstHistory {
    failure_times: BTreeMap<SiteId, Instant>,
    /// The expiry and length of each burst that no later one exceeds, longest first.
    bursts: Vec<(Instant, Duration)>,
}

impl BurstHistory {
    pub fn handle_link_down(&mut self, now: Instant, peer: SiteId) {
        self.failure_times.insert(peer, now);
    }

    /// An outage that ends with a new session was a restart of the peer.
    pub fn handle_link_up(&mut self, now: Instant, peer: SiteId, is_new_session: bool) {
        let length = self.failure_times.remove(&peer).map(|time| now - time);
        if let Some(length) = length.filter(|length| !is_new_session && *length <= MAX_BURST_LENGTH)
        {
            (self.bursts).retain(|(expiry, other)| now < *expiry && *other > length);
            self.bursts.push((now + BURST_LIFETIME, length));
        }
    }

    /// The time from the end of a link's grace period until an attempt gives it up.
    pub fn get_recovery_timeout(&self, now: Instant) -> Duration {
        let longest = self.bursts.iter().find(|(expiry, _)| now < *expiry);
        MIN_RECOVERY_TIMEOUT + longest.map_or(Duration::ZERO, |(_, length)| *length * BURST_FACTOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_follows_the_longest_recent_burst() {
        let to_instant = |time_ms| Instant::default() + Duration::from_millis(time_ms);
        let mut history = BurstHistory::default();
        for (down_ms, up_ms, is_new_session, expected_ms) in [
            (0, 1_000, true, 1_500),
            (2_000, 12_000, false, 1_500),
            (20_000, 21_000, false, 3_500),
            (30_000, 30_400, false, 3_500),
            (82_000, 82_100, false, 2_300),
            (200_000, 210_000, false, 1_500),
        ] {
            history.handle_link_down(to_instant(down_ms), 7);
            history.handle_link_up(to_instant(up_ms), 7, is_new_session);
            let timeout = history.get_recovery_timeout(to_instant(up_ms));
            assert_eq!(timeout.as_millis(), expected_ms, "at {up_ms} ms");
        }
    }
}
