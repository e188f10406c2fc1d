//! Remembers from which neighbor each forwarded request came.

use super::message::RequestId;
use nexbridge_types::service::MAX_RELIABLE_BACKLOG;
use nexbridge_types::{Instant, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// Exceeds the time for which a gateway withholds an acknowledgement until the log's deadline.
const MAX_WAIT: Duration = Duration::from_secs(20);
/// The bytes of one neighbor's unanswered requests. One neighbor cannot fill the next link's queue.
const MAX_LOAD: usize = MAX_RELIABLE_BACKLOG / 2;
/// What a request costs besides its body.
const REQUEST_OVERHEAD: usize = 64;

struct ReturnPath {
    source: NodeId,
    load: usize,
    expires_at: Instant,
}

#[derive(Default)]
pub(super) struct Relay {
    paths: BTreeMap<RequestId, ReturnPath>,
    loads: BTreeMap<NodeId, usize>,
    next_sweep_at: Instant,
}

impl Relay {
    /// Returns false if the request has passed here before, which ends a routing loop, or if `source`
    /// has too many outstanding.
    pub fn insert_request(
        &mut self,
        now: Instant,
        id: RequestId,
        source: NodeId,
        body_length: usize,
    ) -> bool {
        if now >= self.next_sweep_at {
            self.next_sweep_at = now + Duration::from_secs(1);
            for (_, path) in self.paths.extract_if(.., |_, path| now >= path.expires_at) {
                *self.loads.entry(path.source).or_default() -= path.load;
            }
        }
        let load = body_length + REQUEST_OVERHEAD;
        let source_load = self.loads.entry(source).or_default();
        if *source_load + load > MAX_LOAD || self.paths.contains_key(&id) {
            return false;
        }
        *source_load += load;
        self.paths.insert(
            id,
            ReturnPath {
                source,
                load,
                expires_at: now + MAX_WAIT,
            },
        );
        true
    }

    pub fn take_source(&mut self, id: RequestId) -> Option<NodeId> {
        let path = self.paths.remove(&id)?;
        *self.loads.entry(path.source).or_default() -= path.load;
        Some(path.source)
    }
}
