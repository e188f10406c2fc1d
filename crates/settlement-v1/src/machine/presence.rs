//! Which neighbors are reachable, with a grace period that outlasts a burst of loss.

use crate::SiteId;
use nexbridge_types::{Instant, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

const GRACE_PERIOD: Duration = Duration::from_millis(1_200);

#[derive(Default)]
pub(super) struct Presence {
    /// Per reachable neighbor, the end of its grace period if its link is down.
    timeouts: BTreeMap<SiteId, Option<Instant>>,
}

impl Presence {
    pub fn handle_link_up(&mut self, peer: SiteId) {
        self.timeouts.insert(peer, None);
    }

    pub fn handle_link_down(&mut self, now: Instant, peer: SiteId) {
        if let Some(timeout) = self.timeouts.get_mut(&peer) {
            timeout.get_or_insert(now + GRACE_PERIOD);
        }
    }

    pub fn is_up(&self, peer: SiteId) -> bool {
        self.timeouts.get(&peer) == Some(&None)
    }

    pub fn list_up_gateways(&self) -> impl Iterator<Item = SiteId> {
        (self.timeouts.keys().copied())
            .filter(|peer| NodeId(*peer).is_gateway() && self.is_up(*peer))
    }

    pub fn is_reachable(&self, peer: SiteId) -> bool {
        self.timeouts.contains_key(&peer)
    }

    /// Returns a neighbor whose grace period has ended, once.
    pub fn poll_failure(&mut self, now: Instant) -> Option<SiteId> {
        let mut timeouts = self.timeouts.iter();
        let (&peer, _) = timeouts.find(|(_, timeout)| timeout.is_some_and(|time| now >= time))?;
        self.timeouts.remove(&peer);
        Some(peer)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.timeouts.values().flatten().min().copied()
    }
}
