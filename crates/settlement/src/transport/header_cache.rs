//! Lets a relay answer requests for headers. After an outage all sites need the same ones, and they certify themselves.

use super::message::{MAX_HEADER_BATCH_COUNT, RequestId};
use crate::{Certified, Header, Interval};
use nexbridge_types::{Instant, NodeId};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// About 40 kB, or 10 hours of 5-minute intervals.
const MAX_HEADER_COUNT: usize = 4 * MAX_HEADER_BATCH_COUNT;
/// Shorter than a site's first retry period, so that a repetition does not wait for a lost request again.
const FETCH_TIMEOUT: Duration = Duration::from_millis(1_500);
const MAX_FETCH_COUNT: usize = 8;
const MAX_WAITER_COUNT: usize = 64;

/// A request that is on its way to a gateway, and the equal ones that wait for its reply.
struct Fetch {
    id: RequestId,
    expires_at: Instant,
    waiters: Vec<(NodeId, RequestId)>,
}

/// The caller has verified every header.
#[derive(Default)]
pub(super) struct HeaderCache {
    headers: BTreeMap<Interval, Certified<Header>>,
    /// The keys of `headers`, in the order of their insertion.
    intervals: VecDeque<Interval>,
    /// By first interval.
    fetches: BTreeMap<Interval, Fetch>,
}

impl HeaderCache {
    pub fn contains(&self, header: &Certified<Header>) -> bool {
        self.headers.get(&header.value.interval) == Some(header)
    }

    pub fn insert_header(&mut self, header: &Certified<Header>) {
        let interval = header.value.interval;
        if self.headers.insert(interval, header.clone()).is_none() {
            self.intervals.push_back(interval);
        }
        if self.intervals.len() > MAX_HEADER_COUNT
            && let Some(oldest) = self.intervals.pop_front()
        {
            self.headers.remove(&oldest);
        }
    }

    /// Returns the consecutive headers from `first_interval` that the cache has, up to a batch.
    pub fn list_headers(&self, first_interval: Interval) -> Vec<Certified<Header>> {
        let intervals = (first_interval..=Interval::MAX).take(MAX_HEADER_BATCH_COUNT);
        (intervals.map_while(|interval| self.headers.get(&interval).cloned())).collect()
    }

    /// Notes a request that this site sends on. It replaces no outstanding one.
    pub fn start_fetch(&mut self, now: Instant, first_interval: Interval, id: RequestId) {
        // Their waiters have repeated their requests by now.
        (self.fetches).retain(|_, fetch| now < fetch.expires_at + FETCH_TIMEOUT);
        let has_room = self.fetches.len() < MAX_FETCH_COUNT;
        let fetch = Fetch {
            id,
            expires_at: now + FETCH_TIMEOUT,
            waiters: Vec::new(),
        };
        match self.fetches.get_mut(&first_interval) {
            Some(other) if now >= other.expires_at => {
                (other.id, other.expires_at) = (fetch.id, fetch.expires_at);
            }
            None if has_room => _ = self.fetches.insert(first_interval, fetch),
            _ => {}
        }
    }

    /// Returns whether the request from `peer` now waits for the reply to an equal one.
    pub fn join_fetch(
        &mut self,
        now: Instant,
        first_interval: Interval,
        peer: NodeId,
        id: RequestId,
    ) -> bool {
        let fetch = (self.fetches.get_mut(&first_interval)).filter(|fetch| {
            now < fetch.expires_at && fetch.id != id && fetch.waiters.len() < MAX_WAITER_COUNT
        });
        fetch.map(|fetch| fetch.waiters.push((peer, id))).is_some()
    }

    /// If `id` is that of a fetch, returns its first interval and its waiters.
    pub fn finish_fetch(&mut self, id: RequestId) -> Option<(Interval, Vec<(NodeId, RequestId)>)> {
        let (first_interval, fetch) =
            (self.fetches.extract_if(.., |_, fetch| fetch.id == id)).next()?;
        Some((first_interval, fetch.waiters))
    }
}
