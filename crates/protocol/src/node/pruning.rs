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

/// The state of one link.
#[derive(Default)]
pub struct AnnouncementPruning {
    /// The newest epoch in which the peer was a child or reset the link, or its first epoch of the term.
    needed_id: Option<EpochId>,
    /// The age of the previous announcement, when it was sent or omitted.
    previous_age: Duration,
    /// Whether the peer was a child in each of the last two epochs that it has joined, newest first.
    child_history: [(Option<EpochId>, bool); 2],
}

impl AnnouncementPruning {
    pub fn handle_frame(&mut self, frame: &EpochFrame) {
        let mut has_other_route = false;
        if let GatherMessage::State(state) = frame.message {
            has_other_route = state.role == Role::Neighbor;
            if self.child_history[0].0 != Some(frame.id) {
                self.child_history[1] = self.child_history[0];
            }
            self.child_history[0] = (Some(frame.id), !has_other_route);
        }
        if !has_other_route || self.needed_id.is_none_or(|id| id.rank != frame.id.rank) {
            self.needed_id = Some(frame.id);
        }
    }

    /// Whether the peer probably gets the next announcement on this link first.
    pub fn is_usual_child(&self) -> bool {
        self.child_history.iter().any(|(_, is_child)| *is_child)
    }

    pub fn handle_link_failure(&mut self) {
        (self.needed_id, self.previous_age) = Default::default();
    }

    /// Removes the announcement from an outgoing `frame`, unless the peer may need it. While the epoch `is_flooded`,
    /// every peer does that is not behind a queue.
    pub fn prune_frame(
        &mut self,
        frame: &mut EpochFrame,
        liveness: &Liveness,
        is_flooded: bool,
        is_between_sites: bool,
    ) {
        // An election needs every announcement on the gateways' links.
        let is_shedding = liveness.congestion.is_standing() && is_between_sites;
        // A request is a retransmission, and a peer declines one for an epoch that it does not know.
        let is_request = liveness.is_request_due() || !liveness.is_up() && !is_shedding;
        let Some(announcement) = frame.announcement.as_ref().filter(|_| !is_request) else {
            return;
        };
        // A late epoch has met a broken route. Every node that it reaches late floods it, so a fault
        // delays it by one reply timeout in all, instead of one per hop.
        let previous_age = std::mem::replace(&mut self.previous_age, announcement.age);
        let is_late = announcement.age > previous_age + liveness.get_round_trip();
        // Announcements are most of a link's load. Behind a queue they are always late, and the link keeps failing.
        let is_omitted = if is_shedding {
            !self.is_usual_child()
        } else {
            let is_redundant = self.needed_id.is_some_and(|id| {
                id.rank == frame.id.rank
                    && frame.id.sequence.saturating_sub(id.sequence) > EAGER_EPOCH_COUNT
            });
            is_redundant && !is_late && !is_flooded
        };
        if is_omitted {
            frame.announcement = None;
        }
    }
}
