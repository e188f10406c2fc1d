//! The operator's limits on power, as the nodes apply them.

use crate::zone::{Direction, ZoneName};
use crate::{FleetTime, Instant, NodeId, Power, RoundReport};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The power of a lost site, or of a slow inverter, is gone this long after the end of its lease.
pub const RELEASE_TIME: Duration = Duration::from_secs(8);
/// A limit applies this long before its start, so that it binds everywhere by then.
pub const START_LEAD: Duration = Duration::from_secs(20);

/// No lease of a fast mesh is longer. That of a slow one lasts at most this multiple of the usual age of a result.
const MAX_USUAL_LEASE_LENGTH: Duration = Duration::from_secs(3);
const LEASE_LENGTH_FACTOR: f64 = 1.5;
/// An initiator that is cut off renews its last result for two leases, and the last one then runs out.
const DISPLACED_LEASE_COUNT: u32 = 3;

/// The quantity that a limit bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LimitKind {
    /// The power that the fleet's sites move into each other.
    Circulating,
    /// The net power of a zone's sites in one direction.
    Zone(ZoneName, Direction),
}

impl LimitKind {
    /// Whether both bound the same quantity. The letter case of a zone's name has no effect.
    pub fn matches(self, other: Self) -> bool {
        match (self, other) {
            (Self::Zone(name, direction), Self::Zone(other_name, other_direction)) => {
                direction == other_direction && name.fold_case() == other_name.fold_case()
            }
            _ => self == other,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limit {
    pub kind: LimitKind,
    /// A magnitude.
    pub power: Power,
    pub starts_at: Option<FleetTime>,
    pub ends_at: Option<FleetTime>,
}

impl Limit {
    /// `time` is `None` while no time is trusted, and every limit then applies.
    pub fn applies_at(&self, time: Option<FleetTime>) -> bool {
        let lead_ms = START_LEAD.as_millis() as u64;
        let is_pending = (time.zip(self.starts_at))
            .is_some_and(|(time, start)| time.0.saturating_add(lead_ms) < start.0);
        !is_pending && !self.has_ended(time)
    }

    pub fn has_ended(&self, time: Option<FleetTime>) -> bool {
        (time.zip(self.ends_at)).is_some_and(|(time, end)| time >= end)
    }
}

/// The limits that a node holds, and that no release has ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LimitSet {
    pub limits: Vec<Limit>,
    /// Whether all of them are on the node's disk.
    pub is_stored: bool,
}

impl LimitSet {
    /// Limits have no order. Of those that apply together, the lowest binds.
    pub fn find_lowest(&self, kind: LimitKind, time: Option<FleetTime>) -> Option<Power> {
        let limits = self.limits.iter();
        (limits.filter(|limit| limit.kind == kind && limit.applies_at(time)))
            .map(|limit| limit.power)
            .min()
    }
}

/// What an epoch has summed about the cap on circulating power.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CirculationReport {
    /// The power that the sites would circulate without the cap. Far above the cap, it is only a lower bound.
    pub demand: Power,
    /// The sites that have stored the epoch's cap, and whose power is within their share of it.
    pub bound_site_count: u32,
}

/// The initiator of a gateway's rounds with the gateway majority, and since when it has been.
#[derive(Default)]
pub struct TermTracker(Option<(Option<NodeId>, Instant)>);

impl TermTracker {
    /// Returns whether `report` starts a term. It does unless it `is_continuous` with the previous one.
    pub fn handle_report(
        &mut self,
        now: Instant,
        report: &RoundReport,
        is_continuous: bool,
    ) -> bool {
        let is_new = !is_continuous
            || self
                .0
                .is_none_or(|(initiator, _)| initiator != report.initiator);
        if is_new {
            self.0 = Some((report.initiator, now));
        }
        is_new
    }

    /// Returns when the leases have ended that were announced until `time`, or in an earlier term.
    pub fn find_lease_end(&self, time: Instant, report: &RoundReport) -> Instant {
        let length = MAX_USUAL_LEASE_LENGTH.max(report.usual_age.mul_f64(LEASE_LENGTH_FACTOR));
        let term_started_at = self.0.map_or(time, |(_, time)| time);
        (time + length).max(term_started_at + length * DISPLACED_LEASE_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timed_limit_applies_from_before_its_start_until_its_end_and_without_a_trusted_time() {
        let standing = Limit {
            kind: LimitKind::Circulating,
            power: Power(5),
            starts_at: None,
            ends_at: None,
        };
        let timed = Limit {
            power: Power(2),
            starts_at: Some(FleetTime(100_000)),
            ends_at: Some(FleetTime(200_000)),
            ..standing
        };
        let set = LimitSet {
            limits: vec![standing, timed],
            is_stored: true,
        };
        for (time_ms, expected_w) in [
            (Some(79_999), 5),
            (Some(80_000), 2),
            (Some(199_999), 2),
            (Some(200_000), 5),
            (None, 2),
        ] {
            let lowest = set.find_lowest(LimitKind::Circulating, time_ms.map(FleetTime));
            assert_eq!(lowest, Some(Power(expected_w)), "at {time_ms:?} ms");
        }
    }
}
