//! A gateway's reading of the mesh time and the fleet time, and what its status says about them.

use nexbridge_api::quantity::format_time;
use nexbridge_api::{Alarm, ClockStatus, Severity, Status};
use nexbridge_protocol::{Node, StatedTime};
use nexbridge_types::{FleetTime, Instant, MeshTime};
use std::time::Duration;

/// A larger error of an anchored time raises an alarm.
const MAX_SILENT_ERROR_MS: u64 = 5_000;
/// A fleet whose clocks agree has its anchor sooner.
const ANCHOR_TIMEOUT: Duration = Duration::from_secs(5);
const ADVICE: &str = "run `nexbridge fleet set-time` on a machine whose clock is right";

pub(super) struct ViewClock {
    read_at: Instant,
    /// `None` for about a second after a reboot. The wall clock then stands in for the fleet time.
    stated: Option<StatedTime>,
    fleet_time: FleetTime,
    pub status: ClockStatus,
    /// Since when the gateway has had an established mesh time without an anchor.
    unanchored_since: Option<Instant>,
}

impl ViewClock {
    pub fn new(now: Instant, wall_time: FleetTime) -> Self {
        Self {
            read_at: now,
            stated: None,
            fleet_time: wall_time,
            status: ClockStatus::default(),
            unanchored_since: None,
        }
    }

    /// The mesh time equals `fleet_time` at `Instant(0)`.
    #[cfg(test)]
    pub fn from_fleet_time(fleet_time: FleetTime) -> Self {
        let (time, utc) = (MeshTime(fleet_time.0), Default::default());
        Self {
            stated: Some(StatedTime { time, utc }),
            ..Self::new(Instant(0), fleet_time)
        }
    }

    pub fn read_node(&mut self, now: Instant, node: &Node, wall_time: FleetTime) {
        (self.read_at, self.stated) = (now, node.get_stated_time(now));
        self.fleet_time = self.stated.map_or(wall_time, StatedTime::to_fleet_time);
        let vote = node.count_clock_votes(now);
        let compute_error_ms = |time: FleetTime| time.0.wrapping_sub(self.fleet_time.0) as i64;
        self.status = ClockStatus {
            is_anchored: node.get_anchored_time(now).is_some(),
            agreed_error_ms: vote.agreed_time.map(compute_error_ms),
            gateway_error_ms: vote.gateway_median.map(compute_error_ms),
            site_error_ms: vote.site_median.map(compute_error_ms),
        };
        let is_due = self
            .stated
            .is_some_and(|stated| stated.time.is_established());
        self.unanchored_since =
            (is_due && !self.status.is_anchored).then(|| self.unanchored_since.unwrap_or(now));
    }

    fn extrapolate_ms(&self, time_ms: u64, now: Instant) -> u64 {
        time_ms.saturating_add_signed((now.0 as i64 - self.read_at.0 as i64) / 1000)
    }

    pub fn get_fleet_time(&self, now: Instant) -> FleetTime {
        FleetTime(self.extrapolate_ms(self.fleet_time.0, now))
    }

    pub fn get_stated_time(&self, now: Instant) -> Option<StatedTime> {
        self.stated.map(|stated| StatedTime {
            time: MeshTime(self.extrapolate_ms(stated.time.0, now)),
            ..stated
        })
    }

    /// Returns when the command with `rank` was given, unless that was in another era.
    pub fn convert_rank(&self, rank: u64) -> Option<FleetTime> {
        let (stated, time) = (self.stated?, MeshTime::from_rank(rank));
        (time.get_era() == stated.time.get_era())
            .then(|| StatedTime { time, ..stated }.to_fleet_time())
    }

    pub fn find_alarm(&self, now: Instant, status: &Status) -> Option<Alarm> {
        let message = if (self.unanchored_since).is_some_and(|since| now - since >= ANCHOR_TIMEOUT)
            && status.reachable_site_count > Some(0)
        {
            let reason = self.describe_missing_anchor();
            format!(
                "Settlement waits for the time, because {reason}; correct the clocks, or {ADVICE}"
            )
        } else {
            (self.describe_wrong_clocks()).or_else(|| self.describe_step_back(now))?
        };
        Some(Alarm {
            severity: Severity::Warning,
            message,
        })
    }

    fn describe_wrong_clocks(&self) -> Option<String> {
        let errors_ms = [
            ("The", self.status.agreed_error_ms),
            ("The sites'", self.status.site_error_ms),
            ("The gateways'", self.status.gateway_error_ms),
        ];
        errors_ms.into_iter().find_map(|(owner, error_ms)| {
            let error = describe_lead(error_ms?);
            (self.status.is_anchored && error_ms?.unsigned_abs() > MAX_SILENT_ERROR_MS).then(|| {
                format!("{owner} clocks are {error} the fleet time; correct them, or {ADVICE}")
            })
        })
    }

    fn describe_step_back(&self, now: Instant) -> Option<String> {
        let end_ms = self.stated?.utc.repeated_until.0;
        (end_ms > self.get_fleet_time(now).0 + MAX_SILENT_ERROR_MS).then(|| {
            let end = format_time(end_ms);
            format!("The fleet time has stepped back, so no settlement interval ends before {end}")
        })
    }

    fn describe_missing_anchor(&self) -> String {
        match (self.status.gateway_error_ms, self.status.site_error_ms) {
            _ if self.status.agreed_error_ms.is_some() => {
                "most sites are unreachable, or one has kept another time".into()
            }
            (Some(gateway_ms), Some(site_ms)) if gateway_ms.abs_diff(site_ms) > 1_000 => {
                let lead = describe_lead(gateway_ms.saturating_sub(site_ms));
                format!("the gateways' clocks are {lead} the sites'")
            }
            (None, None) => "no clock is synchronized, and each was wrong or has gone back".into(),
            _ => "too few clocks agree".into(),
        }
    }
}

fn describe_lead(lead_ms: i64) -> String {
    let direction = if lead_ms > 0 { "ahead of" } else { "behind" };
    format!("{:.0} s {direction}", lead_ms.unsigned_abs() as f64 / 1e3)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn anchor_that_most_sites_or_most_gateways_contradict_raises_an_alarm() {
        for (gateway_error_ms, site_error_ms, expected) in [
            (0, -60_000, Some("The sites' clocks are 60 s behind")),
            (6_000, 0, Some("The gateways' clocks are 6 s ahead of")),
            (5_000, -5_000, None),
        ] {
            let mut clock = ViewClock::new(Instant(0), FleetTime(0));
            clock.status = ClockStatus {
                is_anchored: true,
                agreed_error_ms: None,
                gateway_error_ms: Some(gateway_error_ms),
                site_error_ms: Some(site_error_ms),
            };
            let alarm = clock.find_alarm(Instant(0), &Status::default());
            let subject =
                (alarm.as_ref()).and_then(|alarm| alarm.message.split(" the fleet time").next());
            assert_eq!(subject, expected);
        }
    }
}
