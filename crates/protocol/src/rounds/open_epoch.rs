//! What a node keeps about an epoch that it has joined.

use super::repetitions::Repetitions;
use crate::command::HeldLease;
use crate::wire::announcement::{Announcement, EpochId};
use crate::wire::lanes::DispatchEpoch;
use nexbridge_dispatch::Offer;
use nexbridge_types::Instant;
use std::ops::RangeInclusive;

pub struct OpenEpoch {
    pub id: EpochId,
    pub announcement: Announcement,
    pub started_at: Instant,
    pub earliest_started_at: Instant,
    pub offer: Offer,
    /// The lease whose sites the epoch counts separately. Only the initiator keeps it.
    pub basis: Option<Box<HeldLease>>,
    pub follows_basis: bool,
    pub engine: DispatchEpoch,
    pub repetitions: Repetitions,
    /// Bit `i` is set if link `i` has been removed since the start. A peer that has its index now is not counted by it.
    pub removed_links: u64,
    /// Set once the node has adopted this epoch's result or a later one, which ends its part in the gather.
    pub is_detached: bool,
    /// Whether this node has read the totals from its own engine.
    pub is_collected: bool,
}

impl OpenEpoch {
    /// Whether a counted link lacks the peer's offer, and this node's was sent in `period`.
    pub fn awaits_offer(&self, link_index: usize, period: &RangeInclusive<Instant>) -> bool {
        self.engine.get_counted_links() >> link_index & 1 != 0
            && !self.engine.has_peer_joined(link_index)
            && (self.repetitions.get_send_time(link_index))
                .is_some_and(|time| period.contains(&time))
    }
}
