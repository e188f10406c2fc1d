//! How far each limit has taken effect, and the events of their changes.

use super::FleetView;
use super::zones::ZoneLimitLog;
use nexbridge_api::quantity::format_quantity;
use nexbridge_api::{ActiveLimit, BalancingState, EventKind, LimitId, LimitState, Status};
use nexbridge_commands::{HeldLimit, OrderId};
use nexbridge_types::limit::{LimitKind, RELEASE_TIME, TermTracker};
use nexbridge_types::{FleetTime, Instant, RoundReport};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A limit has reached the sites that an epoch counts if it starts this much later.
const SPREAD_TIME: Duration = Duration::from_secs(2);
/// Events list a change of whether the cap holds back the balancing once it has lasted this long.
const BALANCING_EVENT_DELAY: Duration = Duration::from_secs(5);

/// Of a cap that applies.
struct Progress {
    /// Only an epoch that has started since then is evidence.
    applied_at: Instant,
    /// When no site delivers any more under a lease from before the limit.
    released_at: Option<Instant>,
    state: LimitState,
    /// Whether it has no end, so that a site which has stored it stays capped however long it is cut off.
    is_standing: bool,
}

#[derive(Default)]
pub(super) struct LimitTracker {
    progress: BTreeMap<OrderId, Progress>,
    /// The most sites that one result has counted as bound since the fleet last had no standing limit. They have stored
    /// one, so they have no flows without a gateway majority.
    informed_site_count: u32,
    /// The standing limits at the newest round with a gateway majority.
    informed_ids: BTreeSet<OrderId>,
    term: TermTracker,
    /// Whether the newest demand has reached its cap.
    is_cap_reached: bool,
}

impl LimitTracker {
    fn handle_report(&mut self, now: Instant, report: &RoundReport, is_continuous: bool) {
        let standing = (self.progress.iter()).filter(|(_, progress)| progress.is_standing);
        let standing_ids = BTreeSet::from_iter(standing.clone().map(|(id, _)| *id));
        let has_spread = (standing.clone())
            .any(|(_, progress)| progress.applied_at + SPREAD_TIME <= now - report.age);
        // A gateway that has been cut off may have missed a time without any limit.
        if report.circulation_cap.is_none()
            || standing_ids.is_empty()
            || !is_continuous && standing_ids.is_disjoint(&self.informed_ids)
        {
            self.informed_site_count = 0;
        }
        self.informed_ids = standing_ids;
        self.term.handle_report(now, report, is_continuous);
        if let Some((circulation, cap)) = report.circulation.zip(report.circulation_cap) {
            let informed_count = u32::from(has_spread) * circulation.bound_site_count;
            self.informed_site_count = self.informed_site_count.max(informed_count);
            self.is_cap_reached = circulation.demand >= cap;
        }
    }
}

impl FleetView {
    /// `None` while no time is trusted.
    fn get_limit_time(&self, now: Instant) -> Option<FleetTime> {
        self.clock
            .status
            .is_anchored
            .then(|| self.get_fleet_time(now))
    }

    /// Takes a round, before it replaces the previous one. It `is_leased` unless it is only a total.
    pub(super) fn track_limits(&mut self, now: Instant, report: &RoundReport, is_leased: bool) {
        let time = self.get_limit_time(now);
        let is_continuous = (self.get_fresh_report(now)).is_some_and(|report| report.holds_command);
        let (tracker, enrolled_count) = (&mut self.limits, self.parameters.site_count);
        let applying = (self.stops.limits.iter())
            .filter(|held| !held.is_released && held.limit.applies_at(time));
        let (caps, zone_limits): (Vec<_>, Vec<_>) =
            applying.partition(|held| held.limit.kind == LimitKind::Circulating);
        (self.zones).handle_round(
            now,
            report,
            zone_limits.iter().map(|held| held.limit).collect(),
        );
        let limits = BTreeMap::from_iter(caps.iter().map(|held| (held.id, held.limit)));
        tracker.progress.retain(|id, _| limits.contains_key(id));
        for (id, limit) in &limits {
            tracker.progress.entry(*id).or_insert(Progress {
                applied_at: now,
                released_at: None,
                state: LimitState::Pending,
                is_standing: limit.ends_at.is_none(),
            });
        }
        if !report.holds_command {
            return;
        }
        tracker.handle_report(now, report, is_continuous);
        let release_time = tracker.term.find_lease_end(now, report) + RELEASE_TIME;
        let is_fleet_informed = tracker.informed_site_count >= enrolled_count;
        let bound_count = (report.circulation).map(|circulation| circulation.bound_site_count);
        for (progress, limit) in tracker.progress.values_mut().zip(limits.into_values()) {
            if now - report.age < progress.applied_at {
                continue;
            }
            if report.circulation_cap.is_none_or(|cap| cap > limit.power) {
                (progress.released_at, progress.state) = (None, LimitState::Pending);
                continue;
            }
            if is_leased {
                progress.released_at.get_or_insert(release_time);
            }
            let is_released = progress.released_at.is_some_and(|time| time <= now);
            if bound_count >= Some(enrolled_count) || is_fleet_informed && is_released {
                progress.state = LimitState::Delivered;
            } else if bound_count >= Some(report.site_count)
                && !is_fleet_informed
                && progress.state == LimitState::Pending
            {
                progress.state = LimitState::Partial;
            }
        }
    }

    /// Lowest first.
    pub(super) fn list_limits(&self, now: Instant) -> Vec<ActiveLimit> {
        let time = self.get_limit_time(now);
        let describe_limit = |held: &HeldLimit| ActiveLimit {
            id: LimitId(held.id.0),
            limit: held.limit.into(),
            state: if held.is_released {
                LimitState::Released
            } else if held.limit.has_ended(time) {
                LimitState::Expired
            } else if !held.limit.applies_at(time) {
                LimitState::Scheduled
            } else if held.limit.kind != LimitKind::Circulating {
                match self.zones.planner.check_delivery(&held.limit) {
                    None => LimitState::Pending,
                    Some(false) => LimitState::Partial,
                    Some(true) => LimitState::Delivered,
                }
            } else {
                (self.limits.progress.get(&held.id))
                    .map_or(LimitState::Pending, |progress| progress.state)
            },
            operator_key: hex::encode(held.operator_key.0),
            is_key_removed: !self.parameters.operator_keys.contains(&held.operator_key),
        };
        let mut limits = Vec::from_iter(self.stops.limits.iter().map(describe_limit));
        limits.sort_by_key(|limit| limit.limit.power_w);
        limits
    }

    /// Whether a cap, and not the batteries' power, sets the pace of the unbalanced sites of `report`.
    pub(super) fn is_balancing_capped(&self, report: &RoundReport) -> bool {
        report.circulation_cap.is_some() && (self.limits.is_cap_reached || !report.holds_command)
    }
}

/// Turns changes of the limits in the status into events.
#[derive(Default)]
pub(super) struct LimitLog {
    zones: ZoneLimitLog,
    cap_w: Option<i64>,
    is_delivered: bool,
    is_balancing_capped: bool,
    /// Since when the status has contradicted `is_balancing_capped`.
    differs_since: Option<Instant>,
}

impl LimitLog {
    pub fn add_status(&mut self, now: Instant, status: &Status) -> Vec<(EventKind, String)> {
        let mut events = self.zones.add_status(status);
        let cap_w = status.circulating_limit_w;
        let cap = cap_w.map(|cap_w| format_quantity(cap_w, "W"));
        if std::mem::replace(&mut self.cap_w, cap_w) != cap_w {
            self.is_delivered = false;
            let message = (cap.as_ref()).map_or("Circulating power has no cap".into(), |cap| {
                format!("Circulating power is capped at {cap}")
            });
            events.push((EventKind::LimitChanged, message));
        }
        let lowest = status
            .limits
            .iter()
            .find(|held| held.applies() && held.limit.is_cap());
        if let Some(cap) = &cap
            && lowest.is_some_and(|limit| limit.state == LimitState::Delivered)
            && !std::mem::replace(&mut self.is_delivered, true)
        {
            let message = format!("The cap of {cap} binds at every site");
            events.push((EventKind::LimitDelivered, message));
        }
        let is_capped = status.balancing == BalancingState::LimitedByCap;
        let differs =
            status.balancing != BalancingState::Unknown && is_capped != self.is_balancing_capped;
        self.differs_since = differs.then(|| self.differs_since.unwrap_or(now));
        if (self.differs_since).is_some_and(|since| now - since >= BALANCING_EVENT_DELAY) {
            self.is_balancing_capped = is_capped;
            events.push(if is_capped {
                let message = "The cap on circulating power holds back the balancing";
                (EventKind::BalancingCapped, message.into())
            } else {
                let message = "The cap no longer holds back the balancing";
                (EventKind::BalancingUncapped, message.into())
            });
        }
        events
    }
}
