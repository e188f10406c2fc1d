//! Every node's record of how long each of its links has worked, for its testimony about a neighbor.

use crate::query::Query;
use nexbridge_types::{Instant, NodeId};
use std::time::Duration;

struct WorkingLink {
    peer: NodeId,
    up_at: Instant,
    /// The newest query about `peer`, until `peer` acknowledges it.
    pending_query: Option<Box<Query>>,
}

/// A link stays up for a while after its peer has crashed, so a testimony waits for an acknowledgement.
#[derive(Default)]
pub struct Witness {
    links: Vec<WorkingLink>,
}

/// A query that can be answered, and the uptime of the link to its `referrer`.
pub type DueTestimony = (Query, Duration);

impl Witness {
    pub fn handle_link_up(&mut self, now: Instant, peer: NodeId) {
        self.links.retain(|link| link.peer != peer);
        self.links.push(WorkingLink {
            peer,
            up_at: now,
            pending_query: None,
        });
    }

    pub fn handle_link_down(&mut self, peer: NodeId) -> Option<DueTestimony> {
        let link_index = self.links.iter().position(|link| link.peer == peer)?;
        let query = self.links.remove(link_index).pending_query?;
        Some((*query, Duration::ZERO))
    }

    /// The caller must send `query` reliably to its `referrer`.
    pub fn handle_query(&mut self, query: Query) -> Option<DueTestimony> {
        let Some(link) = self.find_link(query.referrer) else {
            return Some((query, Duration::ZERO));
        };
        link.pending_query = Some(Box::new(query));
        None
    }

    /// `peer` has acknowledged every message of the audit's channel.
    pub fn handle_drained_link(&mut self, now: Instant, peer: NodeId) -> Option<DueTestimony> {
        let link = self.find_link(peer)?;
        Some((*link.pending_query.take()?, now - link.up_at))
    }

    fn find_link(&mut self, peer: NodeId) -> Option<&mut WorkingLink> {
        self.links.iter_mut().find(|link| link.peer == peer)
    }
}
