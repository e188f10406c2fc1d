//! The operator's limits on power, as the nodes apply them.

use crate::{FleetTime, Power};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The power of a lost site, or of a slow inverter, is gone this long after the end of its lease.
pub const RELEASE_TIME: Duration = Duration::from_secs(8);
/// A limit applies this long before its start, so that it binds everywhere by then.
pub const START_LEAD: Duration = Duration::from_secs(20);

/// The quantity that a limit bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LimitKind {
    /// The power that the fleet's sites move into each other.
    Circulating,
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
