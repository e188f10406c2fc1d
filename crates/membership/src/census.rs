//! One node's part in one census.
//!
//! The first request makes its sender the parent. Every other neighbor answers either with its own
//! request, if it has another parent, or with the result of its subtree. A link therefore
//! carries one message each way.

use crate::message::{Body, Entry, PAGE_ENTRY_COUNT, Page, Query, Summary};
use nexbridge_types::{Instant, NodeId};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// A census that has not finished by then is abandoned.
pub(super) const CENSUS_TIMEOUT: Duration = Duration::from_secs(30);
/// Deducted from the time to live on each hop, so that a late request cannot circulate forever.
const HOP_COST: Duration = Duration::from_millis(50);
const MAX_ENTRY_COUNT: usize = 1 << 20;

pub(super) type Outbox = VecDeque<(NodeId, Body)>;

pub(super) struct Census {
    pub query: Query,
    pub expires_at: Instant,
    /// `None` at the gateway that started the census, and after the parent has restarted.
    parent: Option<NodeId>,
    /// The neighbors that have been sent the request.
    requested_peers: BTreeSet<NodeId>,
    /// Those of them that have not answered completely.
    pub pending_peers: BTreeSet<NodeId>,
    pub summary: Summary,
    pub entries: Vec<Entry>,
}

impl Census {
    pub fn new(
        query: Query,
        expires_at: Instant,
        parent: Option<NodeId>,
        summary: Summary,
        entries: Vec<Entry>,
    ) -> Self {
        Self {
            query,
            expires_at,
            parent,
            requested_peers: BTreeSet::new(),
            pending_peers: BTreeSet::new(),
            summary,
            entries,
        }
    }

    /// Sends the request to every one of `peers` but the parent.
    pub fn start(
        &mut self,
        now: Instant,
        peers: impl Iterator<Item = NodeId>,
        outbox: &mut Outbox,
    ) {
        self.requested_peers = peers.filter(|peer| Some(*peer) != self.parent).collect();
        self.pending_peers = self.requested_peers.clone();
        let request = Body::Request {
            query: self.query,
            time_to_live_ms: (self.expires_at - now).saturating_sub(HOP_COST).as_millis() as u16,
        };
        outbox.extend(
            self.pending_peers
                .iter()
                .map(|peer| (*peer, request.clone())),
        );
        self.reply_if_finished(outbox);
    }

    pub fn is_finished(&self) -> bool {
        self.pending_peers.is_empty()
    }

    pub fn handle_request(&mut self, peer: NodeId, outbox: &mut Outbox) {
        if Some(peer) != self.parent && !self.requested_peers.contains(&peer) {
            self.send_page(peer, &[], Some(Summary::default()), outbox);
        }
        self.stop_waiting_for(peer, outbox);
    }

    pub fn handle_page(&mut self, peer: NodeId, page: Page, outbox: &mut Outbox) {
        if !self.pending_peers.contains(&peer) || self.entries.len() > MAX_ENTRY_COUNT {
            return;
        }
        self.entries.extend(page.entries);
        if let Some(summary) = page.summary {
            self.summary.merge(&summary);
            self.stop_waiting_for(peer, outbox);
        }
    }

    /// A restarted peer has forgotten its place in the tree. Keeping it as parent could form a cycle.
    pub fn handle_peer_restart(&mut self, peer: NodeId, outbox: &mut Outbox) {
        self.parent = self.parent.filter(|parent| *parent != peer);
        self.requested_peers.remove(&peer);
        self.stop_waiting_for(peer, outbox);
    }

    pub fn stop_waiting_for(&mut self, peer: NodeId, outbox: &mut Outbox) {
        if self.pending_peers.remove(&peer) {
            self.reply_if_finished(outbox);
        }
    }

    fn reply_if_finished(&self, outbox: &mut Outbox) {
        let Some(parent) = self.parent.filter(|_| self.is_finished()) else {
            return;
        };
        let mut pages = self.entries.chunks(PAGE_ENTRY_COUNT);
        let last_page = pages.next_back().unwrap_or_default();
        for page in pages {
            self.send_page(parent, page, None, outbox);
        }
        self.send_page(parent, last_page, Some(self.summary), outbox);
    }

    fn send_page(
        &self,
        peer: NodeId,
        entries: &[Entry],
        summary: Option<Summary>,
        outbox: &mut Outbox,
    ) {
        let page = Page {
            entries: entries.to_vec(),
            summary,
        };
        outbox.push_back((
            peer,
            Body::Reply {
                query: self.query,
                page,
            },
        ));
    }
}
