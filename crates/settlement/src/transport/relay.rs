//! Remembers from which neighbor each forwarded request came, and to which it went.

use super::message::RequestId;
use nexbridge_types::service::MAX_RELIABLE_BACKLOG;
use nexbridge_types::{Instant, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

/// Exceeds the time for which a gateway withholds an acknowledgement until the log's deadline.
const MAX_WAIT: Duration = Duration::from_secs(20);
/// The bytes of one neighbor's unanswered requests. One neighbor cannot fill the next link's queue.
const MAX_LOAD: usize = MAX_RELIABLE_BACKLOG / 2;
/// What a request costs besides its body.
const REQUEST_OVERHEAD: usize = 64;

struct ReturnPath {
    source: NodeId,
    /// `None` once `source` has been told of its failure. A link that returns may still bring the reply.
    next_hop: Option<NodeId>,
    load: usize,
    expires_at: Instant,
}

#[derive(Default)]
pub(super) struct Relay {
    paths: BTreeMap<RequestId, ReturnPath>,
    loads: BTreeMap<NodeId, usize>,
    next_sweep_at: Instant,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Rejection {
    /// The request has passed here before.
    Loop,
    /// Its source has too many outstanding.
    Overload,
}

impl Relay {
    pub fn insert_request(
        &mut self,
        now: Instant,
        id: RequestId,
        [source, next_hop]: [NodeId; 2],
        body_length: usize,
    ) -> Result<(), Rejection> {
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + Duration::from_secs(1);
            for (_, path) in self.paths.extract_if(.., |_, path| now >= path.expires_at) {
                *self.loads.entry(path.source).or_default() -= path.load;
            }
        }
        let load = body_length + REQUEST_OVERHEAD;
        let source_load = self.loads.entry(source).or_default();
        if *source_load + load > MAX_LOAD {
            return Err(Rejection::Overload);
        }
        if self.paths.contains_key(&id) {
            return Err(Rejection::Loop);
        }
        *source_load += load;
        self.paths.insert(
            id,
            ReturnPath {
                source,
                next_hop: Some(next_hop),
                load,
                expires_at: now + MAX_WAIT,
            },
        );
        Ok(())
    }

    /// Returns those of the requests `ids` that went to `next_hop`, each with its source, and only once.
    pub fn take_failed_requests(
        &mut self,
        next_hop: NodeId,
        ids: RangeInclusive<RequestId>,
    ) -> Vec<(RequestId, NodeId)> {
        let take_request = |(id, path): (&RequestId, &mut ReturnPath)| {
            path.next_hop.take_if(|peer| *peer == next_hop)?;
            Some((*id, path.source))
        };
        self.paths.range_mut(ids).filter_map(take_request).collect()
    }

    /// Restarts the timeouts of the requests that went to `next_hop`, and returns their sources.
    pub fn renew_requests(&mut self, now: Instant, next_hop: NodeId) -> BTreeSet<NodeId> {
        let paths = self.paths.values_mut();
        let live_paths =
            paths.filter(|path| path.next_hop == Some(next_hop) && now < path.expires_at);
        BTreeSet::from_iter(live_paths.map(|path| {
            path.expires_at = now + MAX_WAIT;
            path.source
        }))
    }

    pub fn take_source(&mut self, id: RequestId) -> Option<NodeId> {
        let path = self.paths.remove(&id)?;
        *self.loads.entry(path.source).or_default() -= path.load;
        Some(path.source)
    }
}
