//! Keeps the links that a revision has removed until both ends can do without them. No I/O.
//!
//! A node *releases* such a link once a result counts it whose epoch has had the new links, and closes it when the peer has
//! released it too.

use nexbridge_types::manifest::MAX_LINK_COUNT;
use nexbridge_types::{Instant, Member, NodeId, NodeManifest, RoundReport};
use std::collections::BTreeSet;
use std::time::Duration;

/// Longest time that a link outlives the application of its removal. A new link's peer may be absent.
pub const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
/// A revision reaches all nodes, and they open its links, within this many times the usual age of a result.
const PROPAGATION_AGE_FACTOR: u32 = 2;

#[derive(Clone, Copy, PartialEq)]
enum Release {
    Unsent,
    Sent,
    Delivered,
}

struct ClosingLink {
    peer: Member,
    deadline: Instant,
    release: Release,
}

#[derive(Default)]
pub(super) struct Handover {
    closing_links: Vec<ClosingLink>,
    /// The added neighbors whose link has not been up.
    awaited_peers: BTreeSet<NodeId>,
    /// When the newest of those links came up.
    linked_at: Instant,
    applied_at: Instant,
    is_settled: bool,
    /// The peers that have released their link. They may have applied its removal first.
    releasing_peers: BTreeSet<NodeId>,
}

impl Handover {
    /// Takes the step from the neighbors in use, `old`, to those of `new`.
    pub fn handle_revision(
        &mut self,
        now: Instant,
        old: &[Member],
        new: &NodeManifest,
        is_up: impl Fn(NodeId) -> bool,
    ) {
        (self.applied_at, self.is_settled) = (now, false);
        let is_listed = |members: &[Member], id| members.iter().any(|member| member.id == id);
        // A retired or rekeyed node closes its links at once.
        let is_closing = |id| !new.neighbors.is_empty() && !is_listed(&new.neighbors, id);
        self.closing_links.retain(|link| is_closing(link.peer.id));
        (self.closing_links).truncate(MAX_LINK_COUNT.saturating_sub(new.neighbors.len()));
        self.releasing_peers.retain(|id| is_closing(*id));
        if self.closing_links.is_empty() {
            self.awaited_peers.clear();
        }
        (self.awaited_peers).retain(|id| is_listed(&new.neighbors, *id));
        let ids = new.neighbors.iter().map(|member| member.id);
        (self.awaited_peers).extend(ids.filter(|id| !is_listed(old, *id)));
        for peer in old {
            if is_closing(peer.id)
                && is_up(peer.id)
                && new.neighbors.len() + self.closing_links.len() < MAX_LINK_COUNT
                && self.iterate_peers().all(|other| other.id != peer.id)
            {
                self.closing_links.push(ClosingLink {
                    peer: peer.clone(),
                    deadline: now + RELEASE_TIMEOUT,
                    release: Release::Unsent,
                });
            }
        }
    }

    pub fn iterate_peers(&self) -> impl Iterator<Item = &Member> {
        self.closing_links.iter().map(|link| &link.peer)
    }

    pub fn handle_link_up(&mut self, now: Instant, peer: NodeId) {
        if self.awaited_peers.remove(&peer) {
            self.linked_at = now;
        }
    }

    pub fn handle_round(&mut self, now: Instant, report: &RoundReport) {
        self.is_settled |= self.awaited_peers.is_empty()
            && now - self.linked_at >= report.age
            && now - self.applied_at >= report.age + report.usual_age * PROPAGATION_AGE_FACTOR;
    }

    pub fn handle_release(&mut self, peer: NodeId) {
        self.releasing_peers.insert(peer);
    }

    /// `peer` has received all messages.
    pub fn handle_drained(&mut self, peer: NodeId) {
        for link in &mut self.closing_links {
            if (link.peer.id, link.release) == (peer, Release::Sent) {
                link.release = Release::Delivered;
            }
        }
    }

    /// Returns a peer that is to be told of the release of its link.
    pub fn poll_release(&mut self) -> Option<NodeId> {
        if !self.is_settled {
            return None;
        }
        let link = (self.closing_links.iter_mut()).find(|link| link.release == Release::Unsent)?;
        link.release = Release::Sent;
        Some(link.peer.id)
    }

    /// Returns the peers whose links it has closed.
    pub fn close_links(&mut self, now: Instant, is_up: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let closed_links = self.closing_links.extract_if(.., |link| {
            let id = link.peer.id;
            now >= link.deadline
                || !is_up(id)
                || link.release == Release::Delivered && self.releasing_peers.contains(&id)
        });
        let ids = Vec::from_iter(closed_links.map(|link| link.peer.id));
        self.releasing_peers.retain(|id| !ids.contains(id));
        ids
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.closing_links.iter().map(|link| link.deadline).min()
    }
}
