//! The clocks of a gateway's neighbors, from which it takes the time if no other gateway states one.

use nexbridge_types::{FleetTime, Instant, NodeId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Without hints from a majority of its neighbors, a gateway waits this long after the first.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(1);
/// A neighbor repeats its hint with every datagram, so at least once per epoch.
const HINT_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeSource {
    /// The wall clock precedes the saved fleet time, which is therefore only a lower bound.
    Saved,
    WallClock,
    /// A gateway's signature, since the machine booted.
    Fleet,
}

/// A node's best estimate of the fleet time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeHint {
    pub time: FleetTime,
    pub source: TimeSource,
}

#[derive(Default)]
pub(super) struct Hints {
    /// The newest of each neighbor, with its arrival.
    received: Vec<(NodeId, Instant, TimeHint)>,
    first_received_at: Option<Instant>,
}

impl Hints {
    pub fn insert_hint(&mut self, now: Instant, peer: NodeId, hint: TimeHint) {
        self.received.retain(|(other, ..)| *other != peer);
        self.received.push((peer, now, hint));
        self.first_received_at.get_or_insert(now);
    }

    fn iterate_current(&self, now: Instant) -> impl Iterator<Item = TimeHint> {
        let recent = (self.received.iter()).filter(move |(_, at, _)| now - *at <= HINT_LIFETIME);
        recent.map(move |(_, at, hint)| TimeHint {
            time: FleetTime(hint.time.0.saturating_add((now - *at).as_millis() as u64)),
            ..*hint
        })
    }

    /// Returns the median of the hints and of `own`, once enough have arrived.
    pub fn decide_time(
        &self,
        now: Instant,
        own: TimeHint,
        neighbor_count: usize,
    ) -> Option<FleetTime> {
        let mut hints = Vec::from_iter(self.iterate_current(now));
        let has_waited = now - self.first_received_at? >= MAJORITY_TIMEOUT;
        if hints.len() * 2 <= neighbor_count && (hints.is_empty() || !has_waited) {
            return None;
        }
        hints.push(own);
        if hints.iter().any(|hint| hint.source != TimeSource::Saved) {
            hints.retain(|hint| hint.source != TimeSource::Saved);
        }
        let median = find_median(hints.iter().map(|hint| hint.time).collect());
        // Two carried times outweigh any wall clocks, and one alone decides nothing.
        hints.retain(|hint| hint.source == TimeSource::Fleet);
        if hints.len() < 2 {
            return Some(median);
        }
        Some(find_median(
            hints.iter().map(|hint| hint.time).chain([median]).collect(),
        ))
    }

    /// Returns the latest fleet time that a majority of the neighbors has reached.
    pub fn find_majority_time(&self, now: Instant, neighbor_count: usize) -> Option<FleetTime> {
        let carried = (self.iterate_current(now)).filter(|hint| hint.source == TimeSource::Fleet);
        let mut times = Vec::from_iter(carried.map(|hint| hint.time));
        times.sort_unstable();
        times.into_iter().nth_back(neighbor_count / 2)
    }
}

/// Of two middle values the earlier is safer: a closed interval can never be opened again.
fn find_median(mut times: Vec<FleetTime>) -> FleetTime {
    times.sort_unstable();
    times[(times.len() - 1) / 2]
}
