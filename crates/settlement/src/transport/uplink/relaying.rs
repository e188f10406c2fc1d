//! Passes other sites' requests on, or answers them from the cache of headers.

use super::Uplink;
use crate::transport::message::{Message, Reply, Request, RequestId, Route};
use crate::transport::relay::Rejection;
use crate::{Interval, decode, encode};
use nexbridge_types::{Instant, NodeId};
use std::ops::RangeInclusive;

impl Uplink {
    pub(super) fn relay_request(
        &mut self,
        now: Instant,
        peer: NodeId,
        id: RequestId,
        route: Route,
        body: Vec<u8>,
    ) {
        let first_interval = Request::decode_first_header_interval(&body);
        // A detour is a repetition that must get past whatever has failed to answer.
        if let Some(first_interval) = first_interval
            && (self.answer_from_cache(first_interval, peer, id)
                || route.detour_hop_count == 0
                    && self.header_cache.join_fetch(now, first_interval, peer, id))
        {
            return;
        }
        let Some((next_hop, route)) = self.routes.select_next_hop(route, Some(peer)) else {
            return (self.outputs).push_back(Message::PathFailed(id).build_output(peer));
        };
        let output = match (self.relay).insert_request(now, id, [peer, next_hop], body.len()) {
            Ok(()) => Message::Request { id, route, body }.build_output(next_hop),
            Err(Rejection::Loop) => Message::PathFailed(id).build_output(peer),
            // An early repetition would add to the load.
            Err(Rejection::Overload) => return,
        };
        self.outputs.push_back(output);
        if let Some(first_interval) = first_interval {
            self.header_cache.start_fetch(now, first_interval, id);
        }
    }

    /// Returns whether the cache has the header of `first_interval`.
    fn answer_from_cache(&mut self, first_interval: Interval, peer: NodeId, id: RequestId) -> bool {
        let batch = self.header_cache.list_headers(first_interval);
        let Some(newest) = self.newest_header.clone().filter(|_| !batch.is_empty()) else {
            return false;
        };
        let body = encode(&Reply::Headers([vec![newest], batch].concat()));
        (self.outputs).push_back(Message::Reply { id, body }.build_output(peer));
        true
    }

    /// If `body` answers a request for headers, caches them, and answers the equal requests.
    pub(super) fn finish_header_fetch(&mut self, id: RequestId, body: &[u8]) {
        let Some((first_interval, waiters)) = self.header_cache.finish_fetch(id) else {
            return;
        };
        if let Some(Reply::Headers(headers)) = decode(body) {
            self.accept_headers(first_interval, &headers);
        }
        for (peer, id) in waiters {
            if !self.answer_from_cache(first_interval, peer, id) {
                (self.outputs).push_back(Message::PathFailed(id).build_output(peer));
            }
        }
    }

    /// Makes the origins of the requests `ids` that went to `next_hop` repeat them without their timeouts.
    pub(super) fn handle_path_failure(
        &mut self,
        now: Instant,
        next_hop: NodeId,
        ids: RangeInclusive<RequestId>,
    ) {
        for call in self.calls.values_mut() {
            call.handle_path_failure(now, next_hop, &ids, &mut self.rng);
        }
        for (id, source) in self.relay.take_failed_requests(next_hop, ids) {
            (self.outputs).push_back(Message::PathFailed(id).build_output(source));
        }
    }
}
