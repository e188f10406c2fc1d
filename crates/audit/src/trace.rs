//! Finds where an unfinished epoch has stopped, by asking one node after another for its progress.
//!
//! Once an epoch has settled, a child is higher than its parent on every link between honest nodes, and a
//! node withholds its sum only while it waits. So a trace that ends has a faulty node on its last link.

use crate::reference::Reference;
use nexbridge_push_sum::gather::{Awaited, Progress};
use nexbridge_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};

pub struct Trace {
    /// The link to the node that is asked next.
    pub reference: Reference,
    pub answers: BTreeMap<NodeId, Progress<NodeId>>,
    /// Whether it follows parents, instead of awaited children.
    is_ascending: bool,
    referrer_height: Option<u16>,
    /// An ascent ends on a link to one of these.
    counted_nodes: BTreeSet<NodeId>,
}

impl Trace {
    /// For an epoch in which the initiator has no sum.
    pub fn from_initiator(gateway: NodeId) -> Self {
        Self {
            is_ascending: false,
            ..Self::from_uncounted_peer(Reference::new(gateway, gateway), BTreeSet::new())
        }
    }

    /// For a node whose mask is in the initiator's sum, but whose own sum is not.
    pub fn from_uncounted_peer(reference: Reference, counted_nodes: BTreeSet<NodeId>) -> Self {
        Self {
            reference,
            answers: BTreeMap::new(),
            is_ascending: true,
            referrer_height: None,
            counted_nodes,
        }
    }

    /// Takes the answer of `reference.node`. Returns false if the trace has ended, at `reference`.
    pub fn handle_progress(&mut self, progress: Progress<NodeId>) -> bool {
        let node = self.reference.node;
        self.answers.insert(node, progress);
        let referrer_height = self.referrer_height.replace(progress.height);
        let is_ordered = referrer_height.is_none_or(|height| {
            progress.height != height && (progress.height < height) == self.is_ascending
        });
        let (next, may_be_waiting) = match progress.awaited {
            Some(Awaited::Reply(peer)) => (Some(peer), false),
            Some(Awaited::ChildSum(child)) => {
                // The child may be counted with an earlier sum, and wait nevertheless.
                self.is_ascending = false;
                self.counted_nodes.clear();
                (Some(child), true)
            }
            None if self.is_ascending => (progress.parent, true),
            None => (None, false),
        };
        let Some(next) = next.filter(|next| is_ordered && *next != node) else {
            return false;
        };
        self.reference = Reference::new(node, next);
        may_be_waiting && !self.counted_nodes.contains(&next) && !self.answers.contains_key(&next)
    }
}
