//! The clocks of a node's neighbors, from which a gateway takes the time if no other gateway states one.
//!
//! A node without the time passes on the median of its neighbors' hints and its own clock, so a few wrong
//! clocks next to a gateway are outvoted from further away.

use super::MIN_STEP_MS;
use nexbridge_types::{FleetTime, Instant, NodeId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Unless a majority of its neighbors agrees with its own clock, a gateway lets the medians settle for
/// this long after the first hint.
pub(super) const VOTE_DURATION: Duration = Duration::from_secs(3);
/// A gateway whose clock is disputed waits this long for most of its neighbors to start.
const DISPUTED_VOTE_DURATION: Duration = Duration::from_secs(30);
/// Clocks this close agree. It covers the delay of a slow link.
const AGREEMENT_MS: u64 = 250;
/// A neighbor repeats its hint with every datagram, so at least once per epoch.
pub(super) const HINT_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TimeSource {
    /// The wall clock has been reset or never set, so the time is only a lower bound.
    Saved,
    WallClock,
    /// A gateway's signature, since the machine booted. Only a part of the fleet has used that time, so
    /// nodes vote with their wall clocks instead.
    Provisional,
    /// The same, for a time that most sites have used.
    Fleet,
}

impl TimeSource {
    pub(crate) fn from_signed_time(is_provisional: bool) -> Self {
        if is_provisional {
            Self::Provisional
        } else {
            Self::Fleet
        }
    }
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

    fn iterate_with_senders(&self, now: Instant) -> impl Iterator<Item = (NodeId, TimeHint)> {
        let recent = (self.received.iter()).filter(move |(_, at, _)| now - *at <= HINT_LIFETIME);
        recent.map(move |&(peer, at, hint)| {
            let time = FleetTime(hint.time.0.saturating_add((now - at).as_millis() as u64));
            (peer, TimeHint { time, ..hint })
        })
    }

    fn iterate_current(&self, now: Instant) -> impl Iterator<Item = TimeHint> {
        self.iterate_with_senders(now).map(|(_, hint)| hint)
    }

    /// Returns the median of the hints and of `own`.
    pub fn combine_hints(&self, now: Instant, own: TimeHint) -> TimeHint {
        Self::combine_votes(self.iterate_current(now), own)
    }

    /// The same for a site. It omits the gateways' wall clocks if it has any other: they would get their own
    /// votes back from each neighbor, and the sites would then keep each other at that time.
    pub fn combine_site_hints(&self, now: Instant, own: TimeHint) -> TimeHint {
        let hints = (self.iterate_with_senders(now))
            .filter(|(peer, hint)| !peer.is_gateway() || hint.source == TimeSource::Fleet);
        match Self::combine_votes(hints.map(|(_, hint)| hint), own) {
            hint if hint.source == TimeSource::Saved => self.combine_hints(now, own),
            hint => hint,
        }
    }

    fn combine_votes(hints: impl Iterator<Item = TimeHint>, own: TimeHint) -> TimeHint {
        let mut hints = Vec::from_iter(hints.chain([own]));
        let mut source = TimeSource::Saved;
        if hints.iter().any(|hint| hint.source != source) {
            hints.retain(|hint| hint.source != source);
            source = TimeSource::WallClock;
        }
        let mut time = find_median(hints.iter().map(|hint| hint.time).collect(), own.time);
        // Two carried times outweigh any wall clocks, and one alone decides nothing.
        hints.retain(|hint| hint.source >= TimeSource::Provisional);
        if hints.len() >= 2 {
            time = find_median(
                hints.iter().map(|hint| hint.time).chain([time]).collect(),
                time,
            );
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
        let count_hints = |is_counted: &dyn Fn(&TimeHint) -> bool| {
            self.iterate_current(now).filter(is_counted).count()
        };
        let dissent_count = count_hints(&|hint| {
            hint.source >= own.source && hint.time.0.abs_diff(own.time.0) > MIN_STEP_MS
        });
        let is_disputed = dissent_count * 2 > hint_count
            && hint_count * 2 <= neighbor_count
            && count_hints(&|hint| hint.source >= TimeSource::Provisional) < 2;
        let duration = if is_disputed {
            DISPUTED_VOTE_DURATION
        } else {
            VOTE_DURATION
        };
        let has_ended = now - self.first_received_at? >= duration && hint_count > 0
            || is_unanimous && hint_count * 2 > neighbor_count;
        // No link delay has affected the gateway's own clock.
        has_ended.then(|| if agrees(median) { own.time } else { median })
    }

    /// Returns the median of the hints and of `own` if it contradicts the provisional time `current`.
    pub fn find_correction(
        &self,
        now: Instant,
        own: TimeHint,
        current: FleetTime,
    ) -> Option<FleetTime> {
        let has_vote = |hint: &TimeHint| hint.source != TimeSource::Saved;
        self.iterate_current(now).find(has_vote)?;
        let votes = self.iterate_current(now).chain([own]).filter(has_vote);
        let median = find_median(votes.map(|hint| hint.time).collect(), current);
        (median.0.abs_diff(current.0) > MIN_STEP_MS).then_some(median)
    }

    /// Returns the established time that at least two neighbors carry, and most of those that carry one.
    pub fn find_established_time(&self, now: Instant, own: FleetTime) -> Option<FleetTime> {
        let carried = (self.iterate_current(now)).filter(|hint| hint.source == TimeSource::Fleet);
        let times = Vec::from_iter(carried.map(|hint| hint.time));
        let median = (times.len() >= 2).then(|| find_median(times.clone(), own))?;
        let agreeing = times
            .iter()
            .filter(|time| time.0.abs_diff(median.0) <= MIN_STEP_MS);
        (agreeing.count() * 2 > times.len()).then_some(median)
    }

    /// Returns the latest time that a majority of the neighbors has reached, as an established one.
    pub fn find_majority_time(&self, now: Instant, neighbor_count: usize) -> Option<FleetTime> {
        let carried = (self.iterate_current(now)).filter(|hint| hint.source == TimeSource::Fleet);
        let mut times = Vec::from_iter(carried.map(|hint| hint.time));
        times.sort_unstable();
        times.into_iter().nth_back(neighbor_count / 2)
    }
}

/// Of the values between two middle ones it returns the nearest to `own`, so one clock never overrules another.
fn find_median(mut times: Vec<FleetTime>, own: FleetTime) -> FleetTime {
    times.sort_unstable();
    own.clamp(times[(times.len() - 1) / 2], times[times.len() / 2])
}
