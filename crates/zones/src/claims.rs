//! What a gateway knows about each site that has a zone: whether it is absent, and the most that it may still deliver.

use crate::layout::{Layout, LayoutSite};
use crate::plan::{Factor, Plan, scale_ratings};
use nexbridge_membership::{SiteReport, SiteState};
use nexbridge_types::zone::MAX_STOP_TIME;
use nexbridge_types::{Instant, Power};
use std::time::Duration;

/// A connected site has a revision of the manifest this long after the gateway.
const MANIFEST_SPREAD_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(crate) struct Claim {
    /// Its envelope in the newest plan that counts it.
    pub granted: [Power; 2],
    /// At least `granted`. It also covers the envelopes of earlier plans that may still be in use.
    pub bound: [Power; 2],
    /// When a plan last lowered `granted`.
    lowered_at: Instant,
    /// From its last write until its battery is idle. `None` until a census has listed it.
    stop_time: Option<Duration>,
    /// Whether its battery may keep its power for good.
    is_uncontrolled: bool,
    /// Since when it has been unreachable or drained.
    pub absent_since: Option<Instant>,
    is_reachable: bool,
    pub is_in_service: bool,
    /// Whether it has a manifest with zones, without which it balances in an island.
    pub is_informed: bool,
    created_at: Instant,
}

impl Claim {
    /// A site that `is_new` to the fleet has had no power so far. Any other may have had no limit.
    pub fn new(now: Instant, site: &LayoutSite, is_new: bool) -> Self {
        let envelope = scale_ratings(site.ratings, [f64::from(!is_new) * Factor::MAX_VALUE; 2]);
        Self {
            granted: envelope,
            bound: envelope,
            lowered_at: now,
            stop_time: None,
            is_uncontrolled: false,
            absent_since: None,
            is_reachable: false,
            is_in_service: false,
            is_informed: is_new || site.revision == 0,
            created_at: now,
        }
    }

    /// Allows for any envelope of a plan that the gateway has missed.
    pub fn reset_bound(&mut self, now: Instant, site: &LayoutSite) {
        (self.bound, self.lowered_at) = (scale_ratings(site.ratings, [Factor::MAX_VALUE; 2]), now);
    }

    pub fn handle_report(&mut self, now: Instant, report: Option<&SiteReport>) {
        let state = report.map_or(SiteState::Offline, |report| report.state);
        if let Some(details) = report.and_then(|report| report.details)
            && details.has_read_battery
        {
            self.set_watchdog_timeout(details.watchdog_timeout_s);
        } else if state == SiteState::OfflineUncontrolled {
            self.set_watchdog_timeout(None);
        }
        let is_absent =
            state == SiteState::Drained || !state.is_reachable() && !self.is_uncontrolled;
        self.absent_since = is_absent.then(|| self.absent_since.unwrap_or(now));
        self.is_in_service = state == SiteState::InService;
        self.is_reachable = state.is_reachable();
    }

    /// Takes a round that has counted at least as many sites as the newest list has.
    pub fn confirm_report(&mut self, now: Instant) {
        self.is_informed |= self.is_reachable && now >= self.created_at + MANIFEST_SPREAD_TIME;
    }

    pub fn set_watchdog_timeout(&mut self, timeout_s: Option<u16>) {
        let timeout = timeout_s.map(|time_s| Duration::from_secs(time_s.into()));
        self.stop_time = timeout
            .map(|timeout| timeout.min(MAX_STOP_TIME))
            .or(self.stop_time);
        self.is_uncontrolled = timeout_s.is_none();
    }

    pub fn get_stop_time(&self) -> Duration {
        self.stop_time.unwrap_or(MAX_STOP_TIME)
    }

    /// `find_lease_end` returns when no lease permits the envelopes from before a plan that has arrived at a time.
    pub fn release_bound(&mut self, now: Instant, find_lease_end: impl Fn(Instant) -> Instant) {
        if self.bound != self.granted
            && now >= find_lease_end(self.lowered_at) + self.get_stop_time()
        {
            self.bound = self.granted;
        }
    }
}

/// Updates the `claims` of the sites of `layout` that `plan` counts.
pub(crate) fn apply_plan(now: Instant, plan: &Plan, layout: &Layout, claims: &mut [Claim]) {
    let values = Vec::from_iter(layout.zones.iter().map(|zone| {
        (plan.zones.get(&zone.id)).map_or([0.0; 2], |entry| entry.factors.map(Factor::get_value))
    }));
    for (site, claim) in layout.sites.iter().zip(claims) {
        if site.revision > plan.header.revision {
            continue;
        }
        let mut granted = scale_ratings(site.ratings, values[site.zone_index]);
        if plan.excluded_sites.contains(&site.id) {
            granted = [Power::ZERO; 2];
        }
        if granted[0] < claim.granted[0] || granted[1] < claim.granted[1] {
            claim.lowered_at = now;
        }
        claim.granted = granted;
        claim.bound = [0, 1].map(|direction| claim.bound[direction].max(granted[direction]));
    }
}
