//! What a node concludes from stalls of its own host and of its neighbors'. See `journal/slow-hosts.md`.
//!
//! A stall cannot be told from a crash until it ends, but a host that has stalled will stall again. Epochs then wait
//! longer for it. While few hosts stall, their sites keep their power in reserve, so that no setpoint waits for them.

use crate::context::LinkActivity;
use crate::link::{MIN_LINK_TIMEOUT, STALL_MEMORY};
use nexbridge_types::Instant;
use std::time::Duration;

/// Epochs wait for a stall that one in this many of the initiator's neighbors has had.
const NEIGHBORS_PER_COMMON_STALL: usize = 4;
const EXTENSION_STEP: Duration = Duration::from_millis(100);
/// A site that stalls for longer misses the renewal of its revert timer, and so is lost.
const MAX_EXTENSION: Duration = Duration::from_millis(1_500);
/// Halves the extension within five totals.
const EXTENSION_DECAY: f64 = 0.875;

/// Silence then shows no fault, and further epochs would only add to the load.
pub fn has_stalling_peer(links: &[LinkActivity]) -> bool {
    links.iter().any(|link| !link.recent_stall.is_zero())
}

/// Returns the stall for which epochs are to wait. A gateway's neighbors are a sample of the fleet.
pub fn find_common_stall(links: &[LinkActivity]) -> Duration {
    let mut stalls = Vec::from_iter(links.iter().map(|link| link.recent_stall));
    stalls.sort_unstable_by_key(|stall| std::cmp::Reverse(*stall));
    (stalls
        .get(stalls.len() / NEIGHBORS_PER_COMMON_STALL)
        .copied())
    .unwrap_or_default()
}

/// The time that an initiator adds to the link timeouts. Its neighbors do not show the slowest hosts of a large fleet.
#[derive(Default)]
pub struct TimeoutExtension(Duration);

impl TimeoutExtension {
    /// A node that has withdrawn is running, so its other links have timed out too soon.
    pub fn handle_total(&mut self, withdrawn_count: u32, links: &[LinkActivity]) {
        self.0 = if withdrawn_count > 0 && has_stalling_peer(links) {
            (self.0 + EXTENSION_STEP).min(MAX_EXTENSION)
        } else {
            self.0.mul_f64(EXTENSION_DECAY)
        };
    }

    pub fn get_duration(&self) -> Duration {
        self.0
    }
}

/// The stalls of this node's process that are long enough for its links to time out.
#[derive(Default)]
pub struct OwnStalls {
    /// As the newest announcement of a gateway states these two.
    pub tolerated_stall: Duration,
    pub is_stall_common: bool,
    newest_at: Option<Instant>,
    /// The second stall of the newest series, in which each follows another within `STALL_MEMORY`.
    repeated_at: Option<Instant>,
}

impl OwnStalls {
    /// Takes the time by which the process runs after its timer was due.
    pub fn handle_delay(&mut self, now: Instant, delay: Duration) {
        if delay > MIN_LINK_TIMEOUT {
            self.repeated_at = (self.is_recent(now)).then(|| self.repeated_at.unwrap_or(now));
            self.newest_at = Some(now);
        }
    }

    /// Returns since when the host has stalled repeatedly, unless it has recovered or many others stall too.
    pub fn find_series_start(&self, now: Instant) -> Option<Instant> {
        (self.repeated_at).filter(|_| self.is_recent(now) && !self.is_stall_common)
    }

    fn is_recent(&self, now: Instant) -> bool {
        (self.newest_at).is_some_and(|time| now - time < STALL_MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::NodeId;

    #[test]
    fn timeouts_grow_only_while_hosts_stall_and_totals_omit_running_sites() {
        let build_links = |stall_ms| {
            [LinkActivity {
                peer: NodeId(0),
                heard_until: Instant(0),
                unanswered_since: None,
                round_trip: Duration::ZERO,
                least_round_trip: Duration::ZERO,
                recent_stall: Duration::from_millis(stall_ms),
            }]
        };
        let mut extension = TimeoutExtension::default();
        extension.handle_total(5, &build_links(0));
        assert_eq!(extension.get_duration(), Duration::ZERO);
        (0..40).for_each(|_| extension.handle_total(5, &build_links(200)));
        assert_eq!(extension.get_duration(), MAX_EXTENSION);
        (0..40).for_each(|_| extension.handle_total(0, &build_links(200)));
        assert!(extension.get_duration() < Duration::from_millis(10));
    }
}
