//! Omits the announcement from offers to a peer that gets it sooner on another link.
//!
//! This is the eager and lazy push of Plumtree (Leitão, Pereira and Rodrigues, SRDS 2007). It needs no
//! message of its own: the gather's roles show which link was first, and the retransmission of an
//! unanswered offer delivers the announcement if no other link has. See `journal/traffic.md`.

use crate::link::Liveness;
use crate::wire::announcement::EpochId;
use crate::wire::frame::EpochFrame;
use nexbridge_push_sum::gather::{GatherMessage, Role};
use std::time::Duration;

/// A link carries the announcements of this many epochs after one in which its peer needed it.
const EAGER_EPOCH_COUNT: u32 = 8;

/// The same on a congested link, counted in the epochs that the peer has joined.
const CONGESTED_EAGER_EPOCH_COUNT: u32 = 1;

/// The state of one link. It must be discarded when the link goes down.
#[derive(Default)]
pub struct AnnouncementPruning {
    /// The newest epoch in which the peer was a child or reset the link, or its first epoch of the term.
    needed_id: Option<EpochId>,
    /// The age of the previous announcement, when it was sent or omitted.
    previous_age: Duration,
    /// The sequence of the newest epoch of that term that the peer has joined.
    joined_sequence: u32,
}

impl AnnouncementPruning {
    pub fn handle_frame(&mut self, frame: &EpochFrame) {
        let has_other_route =
            matches!(frame.message, GatherMessage::State(state) if state.role == Role::Neighbor);
        if !has_other_route || self.needed_id.is_none_or(|id| id.rank != frame.id.rank) {
            self.needed_id = Some(frame.id);
        }
        self.joined_sequence = frame.id.sequence;
    }

    /// Removes the announcement from an outgoing `frame`, unless the peer may need it. While the epoch `is_flooded`,
    /// every peer does that is not behind a queue.
    pub fn prune_frame(&mut self, frame: &mut EpochFrame, liveness: &Liveness, is_flooded: bool) {
        // A request is a retransmission, and a peer declines one for an epoch that it does not know.
        let is_request = liveness.is_request_due() || !liveness.is_up();
        let Some(announcement) = frame.announcement.as_ref().filter(|_| !is_request) else {
            return;
        };
        // A late epoch has met a broken route. Every node that it reaches late floods it, so a fault
        // delays it by one reply timeout in all, instead of one per hop.
        let previous_age = std::mem::replace(&mut self.previous_age, announcement.age);
        let is_late = announcement.age > previous_age + liveness.get_round_trip();
        let is_redundant = |sequence: u32, eager_count| {
            self.needed_id.is_some_and(|id| {
                id.rank == frame.id.rank && sequence.saturating_sub(id.sequence) > eager_count
            })
        };
        // Announcements are most of a link's load, and behind a queue they are always late.
        let is_omitted = if liveness.congestion.is_standing() {
            is_redundant(self.joined_sequence, CONGESTED_EAGER_EPOCH_COUNT)
        } else {
            is_redundant(frame.id.sequence, EAGER_EPOCH_COUNT) && !is_late && !is_flooded
        };
        if is_omitted {
            frame.announcement = None;
        }
    }
}
