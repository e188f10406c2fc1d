//! What a node concludes from stalls of its own host and of its neighbors'. See `journal/slow-hosts.md`.
//!
//! A stall cannot be told from a crash until it ends, but a host that has stalled will stall again. While few hosts do,
//! epochs omit them, and their sites keep their power in reserve so that this costs nothing. While many do, epochs wait.

use crate::context::LinkActivity;
use crate::link::{MIN_LINK_TIMEOUT, STALL_MEMORY};
use nexbridge_types::Instant;
use std::time::Duration;

/// Epochs wait for a stall that one in this many of the initiator's neighbors has had.
const NEIGHBORS_PER_COMMON_STALL: usize = 4;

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

/// The stalls of this node's process that are long enough for its links to time out.
#[derive(Default)]
pub struct OwnStalls {
    /// As the newest announcement of a gateway states it.
    pub tolerated_stall: Duration,
    newest_at: Option<Instant>,
    /// The second stall of the newest series, in which each follows another within `STALL_MEMORY`.
    repeated_at: Option<Instant>,
}

impl OwnStalls {
    /// Takes the time by which the process runs after its timer was due.
    pub fn handle_delay(&mut self, now: Instant, delay: Duration) {
        if delay > MIN_LINK_TIMEOUT + self.tolerated_stall {
            self.repeated_at = (self.is_recent(now)).then(|| self.repeated_at.unwrap_or(now));
            self.newest_at = Some(now);
        }
    }

    /// Returns since when the host has stalled repeatedly, unless it has recovered or epochs wait for stalls.
    pub fn find_series_start(&self, now: Instant) -> Option<Instant> {
        (self.repeated_at).filter(|_| self.is_recent(now) && self.tolerated_stall.is_zero())
    }

    fn is_recent(&self, now: Instant) -> bool {
        (self.newest_at).is_some_and(|time| now - time < STALL_MEMORY)
    }
}
