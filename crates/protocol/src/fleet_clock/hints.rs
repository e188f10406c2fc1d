//! What a gateway's neighbors tell it about their clocks. No hint has a signature, so no site decides alone.

use super::utc::WallClock;
use super::{MIN_STEP_MS, StatedTime};
use nexbridge_types::{Instant, MeshTime, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Unless most of its sites have sent a hint, a gateway waits this long for further ones.
const POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// A neighbor repeats its hint with every datagram, so at least once per epoch.
const HINT_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeHint {
    /// What a gateway has signed since the sender's machine booted, extrapolated.
    pub carried: Option<StatedTime>,
    /// The era on the sender's disk.
    pub saved_era: u64,
    /// `None` if the sender has evidence that its wall clock is wrong.
    pub wall_clock: Option<WallClock>,
}

#[derive(Default)]
pub(super) struct Hints {
    /// The newest of each neighbor, with the time at which it was built.
    received: BTreeMap<NodeId, (Instant, TimeHint)>,
    /// The first poll, or the first hint of a site after none was current.
    poll_started_at: std::cell::Cell<Option<Instant>>,
}

impl Hints {
    pub fn insert_hint(&mut self, sent_at: Instant, peer: NodeId, hint: TimeHint) {
        if !peer.is_gateway() && self.count_sites(sent_at) == 0 {
            self.poll_started_at.set(Some(sent_at));
        }
        self.received.insert(peer, (sent_at, hint));
    }

    /// Yields the recent hints with their times advanced to `now`.
    pub fn iterate_current(&self, now: Instant) -> impl Iterator<Item = (NodeId, TimeHint)> {
        let recent = (self.received.iter()).filter(move |(_, (at, _))| now - *at <= HINT_LIFETIME);
        recent.map(move |(&peer, &(sent_at, mut hint))| {
            let age_ms = (now - sent_at).as_millis() as u64;
            if let Some(carried) = &mut hint.carried {
                carried.time.0 = carried.time.0.saturating_add(age_ms);
            }
            if let Some(clock) = &mut hint.wall_clock {
                clock.time.0 = clock.time.0.saturating_add(age_ms);
            }
            (peer, hint)
        })
    }

    pub fn count_sites(&self, now: Instant) -> usize {
        (self
            .iterate_current(now)
            .filter(|(peer, _)| !peer.is_gateway()))
        .count()
    }

    /// `site_count` is the number of the gateway's neighbors that are sites.
    pub fn is_poll_complete(&self, now: Instant, site_count: usize) -> bool {
        let started_at = self.poll_started_at.get().unwrap_or(now);
        self.poll_started_at.set(Some(started_at));
        self.count_sites(now) * 2 > site_count || now - started_at >= POLL_TIMEOUT
    }

    /// Returns the highest value of a gateway, and the values of the sites in ascending order.
    fn split_values<T: Ord>(
        &self,
        now: Instant,
        get_value: impl Fn(TimeHint) -> Option<T>,
    ) -> (Option<T>, Vec<T>) {
        let (mut gateway_value, mut site_values) = (None, Vec::new());
        for (peer, hint) in self.iterate_current(now) {
            if peer.is_gateway() {
                gateway_value = gateway_value.max(get_value(hint));
            } else {
                site_values.extend(get_value(hint));
            }
        }
        site_values.sort_unstable();
        (gateway_value, site_values)
    }

    fn split_established_times(
        &self,
        now: Instant,
        min_time: MeshTime,
    ) -> (Option<MeshTime>, Vec<MeshTime>) {
        self.split_values(now, |hint| {
            Some(hint.carried?.time).filter(|time| time.is_established() && *time >= min_time)
        })
    }

    /// Returns the latest established time that a gateway or a majority of the `site_count` sites has reached.
    pub fn find_majority_time(&self, now: Instant, site_count: usize) -> Option<MeshTime> {
        let (gateway_time, site_times) = self.split_established_times(now, MeshTime(0));
        gateway_time.max(site_times.into_iter().nth_back(site_count / 2))
    }

    /// Returns an established time that another gateway carries, or else the median of those of the sites. None
    /// before `min_time` counts.
    pub fn find_continued_time(
        &self,
        now: Instant,
        min_time: MeshTime,
        site_count: usize,
    ) -> Option<MeshTime> {
        let (gateway_time, site_times) = self.split_established_times(now, min_time);
        let site_time = find_lower_median(site_times);
        gateway_time.or(site_time.filter(|_| self.is_poll_complete(now, site_count)))
    }

    /// Returns the highest era that a gateway or most sites have saved.
    pub fn find_saved_era(&self, now: Instant) -> u64 {
        let (gateway_era, site_eras) =
            self.split_values(now, |hint| Some(hint.saved_era.min(MeshTime::ERA_LIMIT)));
        gateway_era.max(find_lower_median(site_eras)).unwrap_or(0)
    }

    /// Returns the newest anchor that a gateway or two sites carry.
    pub fn find_carried_anchor(&self, now: Instant) -> Option<StatedTime> {
        let carriers = Vec::from_iter(
            (self.iterate_current(now)).filter_map(|(peer, hint)| Some((peer, hint.carried?))),
        );
        let is_confirmed = |(peer, carried): &&(NodeId, StatedTime)| {
            let matches = carriers.iter().filter(|(_, other)| {
                other.utc.anchor_version == carried.utc.anchor_version
                    && other.to_fleet_time().0.abs_diff(carried.to_fleet_time().0) <= MIN_STEP_MS
            });
            peer.is_gateway() || matches.count() >= 2
        };
        (carriers
            .iter()
            .filter(is_confirmed)
            .map(|(_, carried)| *carried))
        .max_by_key(|carried| carried.utc.anchor_version)
    }
}

fn find_lower_median<T: Copy>(sorted: Vec<T>) -> Option<T> {
    Some(sorted[sorted.len().checked_sub(1)? / 2])
}
