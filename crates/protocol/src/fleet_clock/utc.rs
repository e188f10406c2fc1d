//! The anchor, which ties the mesh time to UTC. It comes from wall clocks that agree, or from the operator.

use super::{Attendance, FleetClock, MIN_STEP_MS, StatedTime};
use nexbridge_types::{FleetTime, Instant, MeshTime};
use serde::{Deserialize, Serialize};

/// Wall clocks that are at most this far apart agree.
const AGREEMENT_MS: u64 = 2_000;
/// A gateway prefers its own wall clock to a median this close, because no link delay has affected it.
const MAX_LINK_ERROR_MS: u64 = 250;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UtcOffset {
    /// Mesh time minus fleet time.
    pub lag_ms: u64,
    /// The mesh time of the anchor's decision, and 0 for an estimate. The highest one prevails.
    pub anchor_version: u64,
    /// The highest fleet time before a step back, and else 0. No interval ends before it.
    #[serde(default)]
    pub repeated_until: FleetTime,
}

impl UtcOffset {
    pub(super) fn new(time: MeshTime, fleet_time: FleetTime, anchor_version: u64) -> Self {
        Self {
            lag_ms: time.0.saturating_sub(fleet_time.0),
            anchor_version,
            repeated_until: FleetTime::default(),
        }
    }

    pub fn is_anchored(self) -> bool {
        self.anchor_version != 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WallClock {
    pub time: FleetTime,
    /// Whether the kernel reports that a time service disciplines the clock.
    pub is_synchronized: bool,
}

/// What the wall clocks of a gateway and its neighbors show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockVote {
    /// The median of the largest group that agrees, if that is a majority which neither most gateways nor most
    /// sites contradict. Sites without a real-time clock agree with each other after a blackout.
    pub agreed_time: Option<FleetTime>,
    pub gateway_median: Option<FleetTime>,
    pub site_median: Option<FleetTime>,
    /// The median of the largest group that agrees.
    estimate: Option<FleetTime>,
}

impl ClockVote {
    /// Each clock comes with whether it is a gateway's. Synchronized clocks exclude the others. No clock decides alone,
    /// except a gateway's that is synchronized.
    fn new(mut clocks: Vec<(WallClock, bool)>) -> Self {
        let is_sufficient = |clocks: &[(WallClock, bool)]| {
            clocks.len() >= 2
                || (clocks.iter()).any(|(clock, is_gateway)| *is_gateway && clock.is_synchronized)
        };
        clocks.sort_by_key(|(clock, _)| clock.time);
        let mut synchronized = clocks.clone();
        synchronized.retain(|(clock, _)| clock.is_synchronized);
        if is_sufficient(&synchronized) {
            clocks = synchronized;
        }
        let groups = (0..clocks.len()).map(|start| {
            let end_ms = clocks[start].0.time.0.saturating_add(AGREEMENT_MS);
            &clocks[start..clocks.partition_point(|(clock, _)| clock.time.0 <= end_ms)]
        });
        let group = groups.max_by_key(|group| group.len()).unwrap_or_default();
        let list_times = |clocks: &[(WallClock, bool)], of_gateways: bool| {
            let kind = (clocks.iter()).filter(|(_, is_gateway)| *is_gateway == of_gateways);
            Vec::from_iter(kind.map(|(clock, _)| clock.time))
        };
        let has_half = |of_gateways| {
            list_times(group, of_gateways).len() * 2 >= list_times(&clocks, of_gateways).len()
        };
        let find_median = |times: Vec<FleetTime>| times.get(times.len() / 2).copied();
        let is_agreed = is_sufficient(group)
            && group.len() * 2 > clocks.len()
            && has_half(true)
            && has_half(false);
        let estimate = group.get(group.len() / 2).map(|(clock, _)| clock.time);
        Self {
            agreed_time: estimate.filter(|_| is_agreed),
            gateway_median: find_median(list_times(&clocks, true)),
            site_median: find_median(list_times(&clocks, false)),
            estimate,
        }
    }
}

impl FleetClock {
    /// For a gateway.
    pub fn count_votes(&self, now: Instant) -> ClockVote {
        let own = self.machine.read_wall_clock(now, self.utc.is_anchored());
        let others = (self.hints.iterate_current(now))
            .filter_map(|(peer, hint)| Some((hint.wall_clock?, peer.is_gateway())));
        let mut vote = ClockVote::new(others.chain(own.map(|own| (own, true))).collect());
        for time in vote.agreed_time.iter_mut().chain(&mut vote.estimate) {
            if let Some(own) = own.filter(|own| own.time.0.abs_diff(time.0) <= MAX_LINK_ERROR_MS) {
                *time = own.time;
            }
        }
        vote
    }

    /// Takes the operator's statement that `fleet_time` is the UTC of `time`.
    pub fn propose_anchor(&mut self, time: MeshTime, fleet_time: FleetTime) {
        let (newest, anchor) = (
            self.get_newest_offset(),
            UtcOffset::new(time, fleet_time, time.0),
        );
        if anchor.lag_ms != newest.lag_ms || !newest.is_anchored() {
            let replaced_time = StatedTime { time, utc: newest }.to_anchored_time();
            let reached_time = replaced_time.unwrap_or_default().max(newest.repeated_until);
            self.proposed_utc = UtcOffset {
                repeated_until: if reached_time > fleet_time {
                    reached_time
                } else {
                    newest.repeated_until
                },
                anchor_version: time.0.max(newest.anchor_version.saturating_add(1)),
                ..anchor
            };
        }
    }

    pub(super) fn get_newest_offset(&self) -> UtcOffset {
        std::cmp::max_by_key(self.proposed_utc, self.utc, |utc| utc.anchor_version)
    }

    /// For the initiator. Without an anchor it announces an estimate, by which nothing is booked.
    pub(super) fn decide_anchor(
        &mut self,
        now: Instant,
        time: MeshTime,
        site_count: usize,
        attendance: Attendance,
    ) {
        self.utc = self.get_newest_offset();
        if let Some(carried) = self.hints.find_carried_anchor(now)
            && carried.utc.anchor_version > self.utc.anchor_version
        {
            self.utc = carried.rebase_offset(time);
        }
        if self.utc.is_anchored() {
            return;
        }
        let (vote, hint_count) = (self.count_votes(now), self.hints.count_sites(now));
        // Sites that are cut off may carry an earlier anchor. In a new fleet, most sites may never start.
        let has_enough_sites = hint_count * 2 > site_count
            || attendance.has_most_sites
            || (hint_count > 0
                && !self.machine.has_had_anchor()
                && self.hints.is_poll_complete(now, site_count));
        if let Some(agreed) = vote.agreed_time
            && has_enough_sites
            && time.is_established()
            && attendance.has_gateway_majority
        {
            // A site that alone carries an anchor cannot impose it, but it can contradict the clocks.
            let carried = (self.hints.iterate_current(now))
                .filter_map(|(_, hint)| hint.carried.filter(|carried| carried.utc.is_anchored()))
                .map(StatedTime::to_fleet_time)
                .max_by_key(|carried| carried.0.abs_diff(agreed.0));
            if carried.is_none_or(|carried| carried.0.abs_diff(agreed.0) <= AGREEMENT_MS) {
                self.utc = UtcOffset::new(time, carried.unwrap_or(agreed), time.0);
                return;
            }
        }
        let fleet_time = vote.estimate.unwrap_or(self.machine.estimate_time(now));
        let estimate = UtcOffset::new(time, fleet_time, 0);
        if estimate.lag_ms.abs_diff(self.utc.lag_ms) > MIN_STEP_MS {
            self.utc = estimate;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A negative value is the time of a synchronized clock, in seconds.
    fn find_agreed_s(gateway_times_s: &[i64], site_times_s: &[i64]) -> Option<u64> {
        let build_clock = |time_s: &i64| WallClock {
            time: FleetTime(time_s.unsigned_abs() * 1_000),
            is_synchronized: *time_s < 0,
        };
        let gateways = (gateway_times_s.iter()).map(|time_s| (build_clock(time_s), true));
        let sites = (site_times_s.iter()).map(|time_s| (build_clock(time_s), false));
        let vote = ClockVote::new(gateways.chain(sites).collect());
        vote.agreed_time.map(|time| time.0 / 1_000)
    }

    #[test]
    fn agreement_takes_a_majority_that_neither_the_gateways_nor_the_sites_contradict() {
        assert_eq!(find_agreed_s(&[10, 90], &[10, 11, 50]), Some(10));
        assert_eq!(find_agreed_s(&[90, 90, 90], &[10; 8]), None);
        assert_eq!(find_agreed_s(&[90, 90, 90], &[10]), None);
        assert_eq!(find_agreed_s(&[10], &[10, 20, 30]), None);
        assert_eq!(find_agreed_s(&[10, 10], &[]), Some(10));
        assert_eq!(find_agreed_s(&[10], &[]), None);
        assert_eq!(find_agreed_s(&[], &[10]), None);
        assert_eq!(find_agreed_s(&[], &[]), None);
    }

    #[test]
    fn synchronized_clocks_exclude_the_others_unless_they_are_one_site() {
        assert_eq!(find_agreed_s(&[-90], &[10; 8]), Some(90));
        assert_eq!(find_agreed_s(&[10], &[10, 10, -90, -90]), Some(90));
        assert_eq!(find_agreed_s(&[10], &[10, 10, -90]), Some(10));
        assert_eq!(find_agreed_s(&[-10], &[-90, -90]), None);
    }
}
