//! The clocks of a node's neighbors, from which a gateway takes the time if no other gateway states one.
//!
//! A node without the time passes on the median of its neighbors' hints and its own clock, so a few wrong
//! clocks next to a gateway are outvoted from further away.

use nexbridge_types::{FleetTime, Instant, NodeId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Unless a majority of its neighbors agrees with its own clock, a gateway lets the medians settle for
/// this long after the first hint.
const VOTE_DURATION: Duration = Duration::from_secs(3);
/// Clocks this close agree. It covers the delay of a slow link.
const AGREEMENT_MS: u64 = 250;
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

    /// Returns the median of the hints and of `own`.
    pub fn combine_hints(&self, now: Instant, own: TimeHint) -> TimeHint {
        let mut hints = Vec::from_iter(self.iterate_current(now).chain([own]));
        let mut source = TimeSource::Saved;
        if hints.iter().any(|hint| hint.source != source) {
            hints.retain(|hint| hint.source != source);
            source = TimeSource::WallClock;
        }
        let mut time = find_median(hints.iter().map(|hint| hint.time).collect());
        // Two carried times outweigh any wall clocks, and one alone decides nothing.
        hints.retain(|hint| hint.source == TimeSource::Fleet);
        if hints.len() >= 2 {
            time = find_median(hints.iter().map(|hint| hint.time).chain([time]).collect());
        }
        TimeHint { time, source }
    }

    /// Returns the time for a gateway whose own clock suggests `own`, once the vote has ended.
    pub fn decide_time(
        &self,
        now: Instant,
        own: TimeHint,
        neighbor_count: usize,
    ) -> Option<FleetTime> {
        let agrees = |time: FleetTime| time.0.abs_diff(own.time.0) <= AGREEMENT_MS;
        let median = self.combine_hints(now, own).time;
        let is_unanimous = self.iterate_current(now).all(|hint| agrees(hint.time));
        let hint_count = self.iterate_current(now).count();
        let has_ended = now - self.first_received_at? >= VOTE_DURATION && hint_count > 0
            || is_unanimous && hint_count * 2 > neighbor_count;
        // No link delay has affected the gateway's own clock.
        has_ended.then(|| if agrees(median) { own.time } else { median })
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
