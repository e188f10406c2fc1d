//! What a node keeps about an epoch that it has joined.

use crate::wire::announcement::{Announcement, EpochId};
use crate::wire::lanes::DispatchEpoch;
use nexbridge_dispatch::Offer;
use nexbridge_types::{Instant, Power};

pub struct OpenEpoch {
    pub id: EpochId,
    pub announcement: Announcement,
    pub started_at: Instant,
    pub earliest_started_at: Instant,
    pub offer: Offer,
    /// Only the initiator uses these two.
    pub basis_site_count: Option<u32>,
    pub basis_command: Power,
    pub follows_basis: bool,
    pub engine: DispatchEpoch,
    /// Set when the node's links have changed, after which the engine's link indexes are void.
    pub is_detached: bool,
    /// Whether this node has read the totals from its own engine.
    pub is_collected: bool,
}
