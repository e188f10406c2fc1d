//! The sites that are not in service, since when, and why.

use super::pending::{PendingSites, SiteTotals};
use nexbridge_api::{Event, EventKind, Outage, OutageCause, VersionCount};
use nexbridge_membership::{SiteReport, SiteState, SoftwareVersion};
use nexbridge_types::{FleetTime, LevelRange, Manifest, Nameplate, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// Ids beyond this count appear in an event's `site_ids` but not in its message.
const MAX_MESSAGE_ID_COUNT: usize = 8;
/// The end of the year 9999.
pub const NEVER_MS: u64 = 253_402_300_799_000;
/// A connected gateway sees a change of the totals within this time.
const MAX_OBSERVATION_DELAY_MS: u64 = 5_000;

/// By site id, the seconds without writes after which the battery idles. `None` if it keeps its last setpoint.
pub type WatchdogTimeouts = BTreeMap<u32, Option<u16>>;

struct UncontrolledSite {
    id: NodeId,
    rating_w: i64,
    until_ms: u64,
    is_reachable: bool,
}

#[derive(Default)]
pub(super) struct Roster {
    /// Sorted by `site_id`. They do not tell which sites are pending.
    pub outages: Vec<Outage>,
    /// Increases whenever `outages` or `watchdog_timeouts` changes.
    pub version: u64,
    /// The count and capacity of the unreachable sites, once a census has listed them.
    pub unreachable: Option<(u32, i64)>,
    pub unreachable_rating_w: i64,
    pub pending: PendingSites,
    pub versions: Vec<VersionCount>,
    /// By site id, as of the newest list that had the site.
    pub releases: BTreeMap<u32, (SoftwareVersion, LevelRange)>,
    /// The longest among the power registers of the listed sites, once a census has listed them.
    pub max_refresh_period: Option<Duration>,
    /// As of the newest list that had the site.
    pub watchdog_timeouts: WatchdogTimeouts,
    /// The capacity of the listed sites that are reachable, but not counted as in service.
    pub out_of_service_wh: i64,
    /// The ratings of the listed sites that are reachable, but have no reading of a battery that may deliver power.
    pub unmetered_rating_w: i64,
    in_service_sites: Vec<(u32, Nameplate)>,
    uncontrolled: Vec<UncontrolledSite>,
    /// The time of the newest census.
    confirmed_at: FleetTime,
    /// Whether a round has contradicted the list since then.
    pub is_outdated: bool,
    /// The capacity in Wh that has become unreachable in service since then, and the time of the newest such loss.
    unlisted_loss: (i64, FleetTime),
}

impl Roster {
    pub fn new(outages: Vec<Outage>) -> Self {
        Self {
            outages,
            ..Self::default()
        }
    }

    /// Lists at most `limit`, and pending sites only as far as the others leave room.
    pub fn list_outages(&self, limit: usize) -> Vec<Outage> {
        let is_pending = |outage: &&Outage| self.pending.contains(outage.site_id);
        let pending = self.outages.iter().filter(is_pending).map(|outage| Outage {
            cause: OutageCause::Pending,
            uncontrolled_until_ms: None,
            ..outage.clone()
        });
        let others = self.outages.iter().filter(|outage| !is_pending(outage));
        let mut outages = Vec::from_iter(others.cloned().chain(pending).take(limit));
        outages.sort_by_key(|outage| outage.site_id);
        outages
    }

    pub fn confirm_list(&mut self, time: FleetTime) {
        self.confirmed_at = time;
        self.is_outdated = false;
        self.unlisted_loss = Default::default();
    }

    pub fn add_unlisted_loss(&mut self, time: FleetTime, capacity_wh: i64) {
        self.unlisted_loss = (self.unlisted_loss.0.saturating_add(capacity_wh), time);
    }

    /// Sums the ratings of the listed sites whose batteries may deliver unmetered power at `time`.
    /// No watchdog idles the battery of an excluded site, which may still be running.
    pub fn compute_uncontrolled_power(
        &self,
        time: FleetTime,
        includes_unreachable: bool,
        is_excluded: impl Fn(NodeId) -> bool,
    ) -> i64 {
        (self.uncontrolled.iter())
            .filter(|site| time.0 < site.until_ms || is_excluded(site.id))
            .filter(|site| site.is_reachable || includes_unreachable)
            .filter(|site| !self.pending.contains(site.id.0))
            .map(|site| site.rating_w)
            .sum()
    }

    /// Returns an upper bound of the same for unlisted, unreachable sites with `capacity_wh` in total, or `None` unless
    /// all of them were in service when they were lost.
    pub fn estimate_unlisted_power(
        &self,
        time: FleetTime,
        capacity_wh: i64,
        is_excluded: impl Fn(NodeId) -> bool,
    ) -> Option<i64> {
        let (lost_wh, since) = self.unlisted_loss;
        if !(1..=lost_wh).contains(&capacity_wh) {
            return None;
        }
        let (mut total_w, mut max_w_per_wh) = (0, 0.0_f64);
        for (site_id, nameplate) in &self.in_service_sites {
            if nameplate.capacity.0 <= capacity_wh
                && (time.0 < self.compute_idle_time_ms(*site_id, since)
                    || is_excluded(NodeId(*site_id)))
            {
                let rating_w = nameplate.get_rating().0;
                total_w += rating_w;
                max_w_per_wh = max_w_per_wh.max(rating_w as f64 / nameplate.capacity.0 as f64);
            }
        }
        Some(total_w.min((max_w_per_wh * capacity_wh as f64).ceil() as i64))
    }

    /// Returns when a battery without writes since `time` is idle. An unknown battery may have no watchdog.
    fn compute_idle_time_ms(&self, site_id: u32, time: FleetTime) -> u64 {
        (self.watchdog_timeouts.get(&site_id).copied().flatten())
            .map_or(NEVER_MS, |timeout_s| time.0 + u64::from(timeout_s) * 1000)
    }

    /// Replaces the outages with those that `sites` implies, and returns the changes.
    pub fn apply_list(
        &mut self,
        manifest: &Manifest,
        sites: &BTreeMap<NodeId, SiteReport>,
        time: FleetTime,
    ) -> Vec<Event> {
        self.update_details(sites);
        self.update_pending_sites(manifest, sites);
        self.uncontrolled.clear();
        self.in_service_sites.clear();
        self.out_of_service_wh = 0;
        self.unmetered_rating_w = 0;
        let mut outages = Vec::new();
        let mut changes: BTreeMap<(FleetTime, EventKind), Vec<u32>> = BTreeMap::new();
        for member in (manifest.members.iter()).filter(|member| !member.id.is_gateway()) {
            let (site_id, capacity_wh) = (member.id.0, member.nameplate.capacity.0);
            let report = sites.get(&member.id);
            match report.map(|report| report.state) {
                Some(SiteState::InService | SiteState::Draining) => {
                    self.in_service_sites.push((site_id, member.nameplate));
                }
                Some(state) if state.is_reachable() => {
                    self.out_of_service_wh += capacity_wh;
                    if state.may_deliver_unmetered_power() {
                        self.unmetered_rating_w += member.nameplate.get_rating().0;
                    }
                }
                _ => {}
            }
            let index = (self.outages).binary_search_by_key(&site_id, |outage| outage.site_id);
            let previous = index.ok().map(|index| &self.outages[index]);
            let mut state = classify_site(report.map(|report| report.state), previous);
            if (report.and_then(|report| report.details))
                .is_some_and(|details| details.levels.highest < manifest.parameters.protocol_level)
            {
                state = Some((true, OutageCause::Outdated));
            }
            let reported_at = report.and_then(SiteReport::get_start_time);
            // A gateway that was cut off has listed the site as unreachable before its neighbors lost it.
            let unchanged = previous.filter(|outage| {
                state == Some((outage.is_reachable, outage.cause))
                    && (outage.is_reachable
                        || reported_at.is_none_or(|start| {
                            start.min(time).0 <= outage.since_ms + MAX_OBSERVATION_DELAY_MS
                        }))
            });
            let earliest_ms = match (previous, state) {
                // The site's own outage may be older than the loss of contact with it.
                (Some(outage), Some((true, _))) if !outage.is_reachable => 0,
                (Some(outage), _) => outage.since_ms,
                (None, _) => self.confirmed_at.0,
            };
            let since = reported_at
                .filter(|start| {
                    earliest_ms <= start.0 && start.0 + MAX_OBSERVATION_DELAY_MS < time.0
                })
                .unwrap_or(time);
            if unchanged.is_none() && (state.is_some() || previous.is_some()) {
                // A site of an island is in service long before this gateway reaches it.
                let is_return = state.is_none_or(|(is_reachable, _)| is_reachable);
                let event_time = if is_return && since < self.confirmed_at {
                    time
                } else {
                    since
                };
                let kind = if self.pending.contains(site_id) {
                    EventKind::SitesPending
                } else {
                    get_event_kind(state)
                };
                changes.entry((event_time, kind)).or_default().push(site_id);
            }
            let Some((is_reachable, cause)) = state else {
                continue;
            };
            let known_until_ms = unchanged.and_then(|outage| outage.uncontrolled_until_ms);
            let may_deliver = match (report, previous) {
                (Some(report), _) => report.state.may_deliver_unmetered_power(),
                (None, Some(previous)) if !previous.is_reachable => known_until_ms.is_some(),
                // A site that was added since the previous list has never had a setpoint.
                (None, _) => {
                    self.unreachable.is_none() || self.watchdog_timeouts.contains_key(&site_id)
                }
            };
            let idle_time_ms = self.compute_idle_time_ms(site_id, time);
            // A reachable site's battery can lose its watchdog during the outage, as under local control.
            let known_until_ms =
                known_until_ms.filter(|_| !is_reachable || idle_time_ms != NEVER_MS);
            let uncontrolled_until_ms = may_deliver.then(|| known_until_ms.unwrap_or(idle_time_ms));
            self.uncontrolled.push(UncontrolledSite {
                id: member.id,
                rating_w: member.nameplate.get_rating().0,
                until_ms: uncontrolled_until_ms.unwrap_or(0),
                is_reachable,
            });
            outages.push(Outage {
                site_id,
                capacity_wh,
                is_reachable,
                cause,
                since_ms: unchanged.map_or(since.0, |outage| outage.since_ms),
                uncontrolled_until_ms,
            });
        }
        let unreachable = outages.iter().filter(|outage| !outage.is_reachable);
        self.unreachable = Some(unreachable.fold((0, 0), |(count, capacity), outage| {
            (count + 1, capacity + outage.capacity_wh)
        }));
        let unreachable = self.uncontrolled.iter().filter(|site| !site.is_reachable);
        self.unreachable_rating_w = unreachable.map(|site| site.rating_w).sum();
        self.version += u64::from(outages != self.outages);
        self.outages = outages;
        changes
            .into_iter()
            .map(|((time, kind), site_ids)| build_event(kind, site_ids, time))
            .collect()
    }

    fn update_pending_sites(&mut self, manifest: &Manifest, sites: &BTreeMap<NodeId, SiteReport>) {
        let unreachable = Vec::from_iter(manifest.members.iter().filter(|member| {
            !member.id.is_gateway()
                && sites
                    .get(&member.id)
                    .is_none_or(|report| !report.state.is_reachable())
        }));
        let totals = SiteTotals {
            count: unreachable.len() as i64,
            capacity_wh: (unreachable.iter().map(|member| member.nameplate.capacity.0)).sum(),
        };
        // A site can connect, drain and stop between two lists.
        let has_drained = |id: NodeId| {
            let index = (self.outages).binary_search_by_key(&id.0, |outage| outage.site_id);
            let previous = index.ok().map(|index| &self.outages[index]);
            let state = sites.get(&id).map(|report| report.state);
            matches!(
                state,
                Some(SiteState::OfflineDraining | SiteState::OfflineDrained)
            ) || previous.is_some_and(|outage| outage.cause == OutageCause::Maintenance)
        };
        let unseen = (unreachable.into_iter()).filter(|member| {
            !self.watchdog_timeouts.contains_key(&member.id.0) && !has_drained(member.id)
        });
        (self.pending).apply_list(&manifest.parameters, totals, unseen);
    }

    fn update_details(&mut self, sites: &BTreeMap<NodeId, SiteReport>) {
        let mut counts = BTreeMap::new();
        let mut max_period_ds = 0;
        for (id, details) in (sites.iter()).filter_map(|(id, site)| Some((*id, site.details?))) {
            // A site that has restarted beside a silent battery does not know its watchdog.
            let timeout_s = (self.watchdog_timeouts.get(&id.0))
                .filter(|_| !details.has_read_battery)
                .map_or(details.watchdog_timeout_s, |timeout_s| *timeout_s);
            self.version +=
                u64::from(self.watchdog_timeouts.insert(id.0, timeout_s) != Some(timeout_s));
            self.releases
                .insert(id.0, (details.version, details.levels));
            *counts.entry(details.version).or_default() += 1;
            max_period_ds = details.refresh_period_ds.max(max_period_ds);
        }
        for (id, site) in sites {
            if site.state == SiteState::OfflineUncontrolled {
                self.version += u64::from(self.watchdog_timeouts.insert(id.0, None) != Some(None));
            }
        }
        self.max_refresh_period = Some(Duration::from_millis(100 * u64::from(max_period_ds)));
        let versions = counts
            .into_iter()
            .map(|(version, site_count)| VersionCount {
                version: version.to_string(),
                site_count,
            });
        self.versions = versions.collect();
    }
}

/// Returns whether the site is reachable and the cause of its outage, or `None` if it is in service.
fn classify_site(
    state: Option<SiteState>,
    previous: Option<&Outage>,
) -> Option<(bool, OutageCause)> {
    match state {
        Some(SiteState::InService) => None,
        Some(SiteState::OutOfService | SiteState::Unmetered) => Some((true, OutageCause::Fault)),
        Some(SiteState::Draining | SiteState::Drained | SiteState::UnmeteredDrained) => {
            Some((true, OutageCause::Maintenance))
        }
        Some(SiteState::Offline) => Some((false, OutageCause::Fault)),
        Some(SiteState::OfflineDraining | SiteState::OfflineDrained) => {
            Some((false, OutageCause::Maintenance))
        }
        None | Some(SiteState::OfflineUncontrolled) => Some((
            false,
            previous.map_or(OutageCause::Fault, |outage| outage.cause),
        )),
    }
}

fn get_event_kind(state: Option<(bool, OutageCause)>) -> EventKind {
    match state {
        None => EventKind::SitesInService,
        Some((_, OutageCause::Pending)) => EventKind::SitesPending,
        Some((true, OutageCause::Fault)) => EventKind::SitesOutOfService,
        Some((true, OutageCause::Maintenance)) => EventKind::SitesDrained,
        Some((true, OutageCause::Outdated)) => EventKind::SitesOutdated,
        Some((false, OutageCause::Fault | OutageCause::Outdated)) => EventKind::SitesUnreachable,
        Some((false, OutageCause::Maintenance)) => EventKind::SitesOfflineForMaintenance,
    }
}

pub(super) fn build_event(kind: EventKind, site_ids: Vec<u32>, time: FleetTime) -> Event {
    let description = match kind {
        EventKind::SitesOutOfService => "without a working battery",
        EventKind::SitesDrained => "drained for maintenance",
        EventKind::SitesOutdated => {
            "outdated, with a release that lacks the fleet's protocol level"
        }
        EventKind::SitesUnreachable => "unreachable",
        EventKind::SitesPending => "pending, and never connected so far",
        EventKind::SitesStranded => "running, but without a path through the mesh",
        EventKind::SitesOfflineForMaintenance => "offline for maintenance",
        _ => "back in service",
    };
    let names: Vec<_> = site_ids
        .iter()
        .take(MAX_MESSAGE_ID_COUNT)
        .map(u32::to_string)
        .collect();
    let message = match site_ids.len() {
        1 => format!("Site {} is {description}", names[0]),
        count => {
            let ellipsis = if count > names.len() { ", …" } else { "" };
            format!(
                "{count} sites are {description}: {}{ellipsis}",
                names.join(", ")
            )
        }
    };
    Event {
        time_ms: time.0,
        kind,
        message,
        site_ids,
    }
}

#[cfg(test)]
mod tests;
