//! Tells a gap that a dishonest site has left in an audit's evidence from one that a crash or a loss has left.
//!
//! The gateway cannot see the difference, but the neighbors can: a crash, a pause or a partition interrupts
//! their links. A gap therefore counts only if their testimony confirms it.

use crate::message::SumId;
use crate::query::{Answer, AnswerContent, Query, Testimony};
use crate::reference::Reference;
use nexbridge_push_sum::gather::{Awaited, Progress};
use nexbridge_types::{Manifest, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// The point at which an audit's evidence ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Gap {
    /// The ends of the link disagree without a signed contradiction.
    Link(Reference),
    /// The node is silent, has no record of the epoch, or claims a larger nameplate.
    Node(Reference),
}

impl Gap {
    pub fn get_reference(self) -> Reference {
        let (Self::Link(reference) | Self::Node(reference)) = self;
        reference
    }

    /// One of these is faulty if the gap is confirmed. The lower id is first.
    pub fn get_suspects(self) -> (NodeId, NodeId) {
        match self {
            Self::Link(reference) => reference.to_link(),
            Self::Node(reference) => (reference.node, reference.node),
        }
    }

    /// Returns each witness as `node`, and the peer that it testifies about as `referrer`.
    pub fn list_witnesses(self, manifest: &Manifest) -> Vec<Reference> {
        let Reference { referrer, node } = self.get_reference();
        let directed_links = (manifest.links.iter())
            .flat_map(|&(left, right)| [Reference::new(left, right), Reference::new(right, left)]);
        let witnesses = directed_links.filter(|link| match self {
            Self::Link(_) => link.to_link() == Reference::new(referrer, node).to_link(),
            Self::Node(_) => link.referrer == node,
        });
        witnesses.collect()
    }
}

/// Collects the testimony about one gap.
pub struct Confirmation {
    gap: Gap,
    /// One per witness that has yet to answer.
    open_queries: Vec<Query>,
    /// The answers that have led to the gap.
    traced_progress: BTreeMap<NodeId, Progress<NodeId>>,
    confirming_witnesses: Vec<NodeId>,
    has_objection: bool,
}

impl Confirmation {
    pub fn new(
        gap: Gap,
        queries: Vec<Query>,
        traced_progress: BTreeMap<NodeId, Progress<NodeId>>,
    ) -> Self {
        Self {
            gap,
            open_queries: queries,
            traced_progress,
            confirming_witnesses: Vec::new(),
            has_objection: false,
        }
    }

    /// `answer` must have a valid signature. `epoch_age` is the time since the audited epoch started.
    pub fn handle_answer(
        &mut self,
        answer: &Answer,
        epoch_age: Duration,
        counted_sums: &BTreeMap<NodeId, SumId>,
    ) {
        let is_answered = |query: &Query| query.compute_id() == answer.query_id;
        let Some(query_index) = self.open_queries.iter().position(is_answered) else {
            return;
        };
        let Query {
            node: witness,
            referrer: peer,
            ..
        } = self.open_queries.remove(query_index);
        // The ends of a link also disagree if one has abandoned the epoch, waits for a third node, or has advanced.
        let is_settled = |testimony: &Testimony| {
            let is_peer = |(Awaited::Reply(node) | Awaited::ChildSum(node))| node == peer;
            testimony.is_link_active
                && testimony.progress.awaited.is_none_or(is_peer)
                && (self.traced_progress.get(&witness))
                    .is_none_or(|progress| *progress == testimony.progress)
                && (counted_sums.get(&witness))
                    .is_none_or(|id| Some(*id) == testimony.newest_sum_id)
        };
        let is_confirming = |testimony: &Testimony| {
            testimony.link_uptime >= epoch_age
                && !testimony.may_have_answered
                && (matches!(self.gap, Gap::Node(_)) || is_settled(testimony))
        };
        match &answer.content {
            AnswerContent::Testimony(testimony) if is_confirming(testimony) => {
                self.confirming_witnesses.push(witness);
            }
            _ => self.has_objection = true,
        }
    }

    /// Whether further answers cannot change [`Self::get_confirmed_gap`].
    pub fn is_decided(&self) -> bool {
        self.open_queries.is_empty()
            || match self.gap {
                Gap::Link(_) => self.has_objection,
                Gap::Node(_) => self.confirming_witnesses.len() > 1,
            }
    }

    pub fn get_confirmed_gap(&self) -> Option<Gap> {
        match (self.gap, &self.confirming_witnesses[..]) {
            (_, []) => None,
            (Gap::Link(_), _) if self.has_objection => None,
            // A single witness may be the liar.
            (Gap::Node(reference), &[witness]) => {
                Some(Gap::Link(Reference::new(witness, reference.node)))
            }
            (gap, _) => Some(gap),
        }
    }
}
