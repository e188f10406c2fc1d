//! Tracks the signed times that a node refuses, so that no refusal divides the fleet for good.

use nexbridge_types::{Instant, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// Meanwhile the node's hints can correct the gateway, or another gateway can sign the node's own time.
const DISPUTE_TIMEOUT: Duration = Duration::from_secs(10);

/// Covers the time since a gateway last signed the node's own time.
#[derive(Default)]
pub(super) struct Dispute {
    started_at: Instant,
    /// When each neighbor last offered an epoch with another time.
    offered_at: BTreeMap<NodeId, Instant>,
}

impl Dispute {
    /// Returns whether the dispute has timed out, with offers from at least `min_peer_count` neighbors.
    pub fn record_offer(&mut self, now: Instant, peer: NodeId, min_peer_count: usize) -> bool {
        (self.offered_at).retain(|_, time| now - *time < DISPUTE_TIMEOUT);
        if self.offered_at.is_empty() {
            self.started_at = now;
        }
        self.offered_at.insert(peer, now);
        now - self.started_at >= DISPUTE_TIMEOUT && self.offered_at.len() >= min_peer_count
    }
}
