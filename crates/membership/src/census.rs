//! One node's part in one census.
//!
//! The first request makes its sender the parent. Every other neighbor answers either with its own
//! request, if it has another parent, or with the result of its subtree. The waiting side repeats
//! its request, so nothing is acknowledged, and a link normally carries one message each way.

use crate::message::{Body, Entry, PAGE_ENTRY_COUNT, Page, Query, Summary};
use nexbridge_types::{Instant, NodeId};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A census that has not finished by then is abandoned.
pub(super) const CENSUS_TIMEOUT: Duration = Duration::from_secs(30);
/// Deducted from the time to live on each hop, so that a late request cannot circulate forever.
const HOP_COST: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_millis(400);
const MAX_ENTRY_COUNT: usize = 1 << 20;

pub(super) type Outbox = VecDeque<(NodeId, Body)>;

/// A neighbor that has not answered completely.
struct PendingPeer {
    received_entry_count: u32,
    retry_at: Instant,
}

pub(super) struct Census {
    pub query: Query,
    pub expires_at: Instant,
    /// `None` at the gateway that started the census, and after the parent has restarted.
    parent: Option<NodeId>,
    pending_peers: BTreeMap<NodeId, PendingPeer>,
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
            pending_peers: BTreeMap::new(),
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
        let parent = self.parent;
        for peer in peers.filter(|peer| Some(*peer) != parent) {
            self.send_request(now, peer, None, outbox);
        }
        self.send_page_if_finished(0, outbox);
    }

    pub fn is_finished(&self) -> bool {
        self.pending_peers.is_empty()
    }

    pub fn handle_request(&mut self, peer: NodeId, offset: Option<u32>, outbox: &mut Outbox) {
        if Some(peer) == self.parent {
            return self.send_page_if_finished(offset.unwrap_or(0), outbox);
        }
        if let Some(offset) = offset {
            let page = Page {
                offset,
                entries: Vec::new(),
                summary: Some(Summary::default()),
            };
            outbox.push_back((
                peer,
                Body::Reply {
                    query: self.query,
                    page,
                },
            ));
        }
        self.stop_waiting_for(peer, outbox);
    }

    pub fn handle_page(&mut self, now: Instant, peer: NodeId, page: Page, outbox: &mut Outbox) {
        let is_expected = (self.pending_peers.get(&peer))
            .is_some_and(|pending| pending.received_entry_count == page.offset);
        if !is_expected || self.entries.len() > MAX_ENTRY_COUNT {
            return;
        }
        let next_offset = page.offset + page.entries.len() as u32;
        self.entries.extend(page.entries);
        match page.summary {
            Some(summary) => {
                self.summary.merge(&summary);
                self.stop_waiting_for(peer, outbox);
            }
            None => self.send_request(now, peer, Some(next_offset), outbox),
        }
    }

    /// A restarted peer has forgotten its place in the tree. Keeping it as parent could form a cycle.
    pub fn handle_peer_restart(&mut self, peer: NodeId, outbox: &mut Outbox) {
        self.parent = self.parent.filter(|parent| *parent != peer);
        self.stop_waiting_for(peer, outbox);
    }

    /// Repeats the requests that are due, and stops waiting for the peers for which `is_lost` holds.
    pub fn handle_timeout(
        &mut self,
        now: Instant,
        is_lost: impl Fn(NodeId) -> bool,
        outbox: &mut Outbox,
    ) {
        let due_peers: Vec<_> = (self.pending_peers.iter())
            .filter(|(_, pending)| pending.retry_at <= now)
            .map(|(peer, pending)| (*peer, pending.received_entry_count))
            .collect();
        for (peer, offset) in due_peers {
            if is_lost(peer) {
                self.stop_waiting_for(peer, outbox);
            } else {
                self.send_request(now, peer, Some(offset), outbox);
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.pending_peers
            .values()
            .map(|pending| pending.retry_at)
            .min()
    }

    fn stop_waiting_for(&mut self, peer: NodeId, outbox: &mut Outbox) {
        if self.pending_peers.remove(&peer).is_some() {
            self.send_page_if_finished(0, outbox);
        }
    }

    fn send_request(
        &mut self,
        now: Instant,
        peer: NodeId,
        offset: Option<u32>,
        outbox: &mut Outbox,
    ) {
        let pending = PendingPeer {
            received_entry_count: offset.unwrap_or(0),
            retry_at: now + RETRY_INTERVAL,
        };
        self.pending_peers.insert(peer, pending);
        let time_to_live_ms = (self.expires_at - now).saturating_sub(HOP_COST).as_millis() as u16;
        outbox.push_back((
            peer,
            Body::Request {
                query: self.query,
                time_to_live_ms,
                offset,
            },
        ));
    }

    fn send_page_if_finished(&self, offset: u32, outbox: &mut Outbox) {
        if let (Some(parent), Some(remainder)) = (self.parent, self.entries.get(offset as usize..))
            && self.is_finished()
        {
            let page = Page {
                offset,
                entries: remainder.iter().take(PAGE_ENTRY_COUNT).copied().collect(),
                summary: (remainder.len() <= PAGE_ENTRY_COUNT).then_some(self.summary),
            };
            outbox.push_back((
                parent,
                Body::Reply {
                    query: self.query,
                    page,
                },
            ));
        }
    }
}
