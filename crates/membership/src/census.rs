//! One node's part in one census.
//!
//! The first request makes its sender the parent. Every other neighbor answers either with its own
//! request, if it has another parent, or with the result of its subtree. A link therefore
//! carries one message each way.

use crate::link_monitor::LinkFault;
use crate::message::{Body, Entry, PAGE_ENTRY_COUNT, Page, Query, Summary};
use nexbridge_types::{Instant, NodeId};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// A census that has not finished by then is abandoned.
pub(super) const CENSUS_TIMEOUT: Duration = Duration::from_secs(30);
/// Deducted from the time to live on each hop, so that a late request cannot circulate forever.
const HOP_COST: Duration = Duration::from_millis(50);
const MAX_ENTRY_COUNT: usize = 1 << 20;
/// It keeps a reply within the backlog of a link. Only the links to over 20,000 unreachable sites exceed it.
const MAX_LINK_FAULT_COUNT: usize = 1 << 17;
/// 2^32 divided by the golden ratio, which spreads successive ids evenly.
const FIBONACCI_HASH_FACTOR: u32 = 0x9e37_79b9;

pub(super) type Outbox = VecDeque<(NodeId, Body)>;

pub(super) struct Census {
    pub query: Query,
    pub expires_at: Instant,
    /// `None` at the gateway that started the census, and after the parent has restarted.
    parent: Option<NodeId>,
    /// `None` once the request has been sent.
    pub forward_at: Option<Instant>,
    /// The neighbors that are sent the request.
    requested_peers: BTreeSet<NodeId>,
    /// Those of them that have not answered completely.
    pub pending_peers: BTreeSet<NodeId>,
    pub summary: Summary,
    pub entries: Vec<Entry>,
    pub link_faults: Vec<LinkFault>,
}

impl Census {
    pub fn new(
        query: Query,
        expires_at: Instant,
        parent: Option<NodeId>,
        summary: Summary,
        entries: Vec<Entry>,
        link_faults: Vec<LinkFault>,
    ) -> Self {
        Self {
            query,
            expires_at,
            parent,
            forward_at: None,
            requested_peers: BTreeSet::new(),
            pending_peers: BTreeSet::new(),
            summary,
            entries,
            link_faults,
        }
    }

    /// Schedules the request to every one of `peers` but the parent. `id` is this node's.
    pub fn start(
        &mut self,
        now: Instant,
        id: NodeId,
        peers: impl Iterator<Item = NodeId>,
        outbox: &mut Outbox,
    ) {
        self.requested_peers = peers.filter(|peer| Some(*peer) != self.parent).collect();
        self.pending_peers = self.requested_peers.clone();
        // With a fixed phase, the requests of concurrent censuses share their datagrams.
        let period_us = (u64::from(self.query.forwarding_period_ms) * 1000).max(1);
        let phase_us = (u64::from(id.0.wrapping_mul(FIBONACCI_HASH_FACTOR)) * period_us) >> 32;
        self.forward_at = Some(Instant(
            (now.0 + phase_us).next_multiple_of(period_us) - phase_us,
        ));
        self.reply_if_finished(outbox);
    }

    pub fn forward_request_if_due(&mut self, now: Instant, outbox: &mut Outbox) {
        if self.forward_at.take_if(|time| *time <= now).is_none() {
            return;
        }
        let request = Body::Request {
            query: self.query,
            time_to_live_ms: (self.expires_at - now).saturating_sub(HOP_COST).as_millis() as u16,
        };
        for peer in &self.requested_peers {
            outbox.push_back((*peer, request.clone()));
        }
    }

    pub fn is_finished(&self) -> bool {
        self.pending_peers.is_empty()
    }

    pub fn handle_request(&mut self, peer: NodeId, outbox: &mut Outbox) {
        if Some(peer) != self.parent && !self.requested_peers.contains(&peer) {
            let page = Page {
                summary: Some(Summary::default()),
                ..Page::default()
            };
            self.send_page(peer, page, outbox);
        }
        self.stop_waiting_for(peer, outbox);
    }

    pub fn handle_page(&mut self, peer: NodeId, page: Page, outbox: &mut Outbox) {
        if !self.pending_peers.contains(&peer) || self.entries.len() > MAX_ENTRY_COUNT {
            return;
        }
        self.entries.extend(page.entries);
        self.link_faults.extend(page.link_faults);
        self.link_faults.truncate(MAX_LINK_FAULT_COUNT);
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
        let (mut entries, mut link_faults) = (&self.entries[..], &self.link_faults[..]);
        loop {
            let entry_count = entries.len().min(PAGE_ENTRY_COUNT);
            let fault_count = link_faults.len().min(PAGE_ENTRY_COUNT - entry_count);
            let is_last = (entry_count, fault_count) == (entries.len(), link_faults.len());
            let page = Page {
                entries: entries[..entry_count].to_vec(),
                link_faults: link_faults[..fault_count].to_vec(),
                summary: is_last.then_some(self.summary),
            };
            self.send_page(parent, page, outbox);
            if is_last {
                return;
            }
            (entries, link_faults) = (&entries[entry_count..], &link_faults[fault_count..]);
        }
    }

    fn send_page(&self, peer: NodeId, page: Page, outbox: &mut Outbox) {
        let query = self.query;
        outbox.push_back((peer, Body::Reply { query, page }));
    }
}
