//! The sites that are not in service, since when, and why.

use crate::api::{Event, EventKind, Outage, OutageCause, VersionCount};
use nexbridge_membership::{SiteDetails, SiteReport, SiteState};
use nexbridge_types::{FleetTime, Manifest, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// Ids beyond this count appear in an event's `site_ids` but not in its message.
const MAX_MESSAGE_ID_COUNT: usize = 8;
/// The end of the year 9999.
pub const NEVER_MS: u64 = 253_402_300_799_000;

#[derive(Default)]
pub(super) struct Roster {
    /// Sorted by `site_id`.
    pub outages: Vec<Outage>,
    /// Increases whenever `outages` changes.
    pub version: u64,
    /// The count and capacity of the unreachable sites, once a census has listed them.
    pub unreachable: Option<(u32, i64)>,
    pub versions: Vec<VersionCount>,
    /// The longest among the power registers of the listed sites, once a census has listed them.
    pub max_refresh_period: Option<Duration>,
    /// As of the newest list that had the site.
    details: BTreeMap<NodeId, SiteDetails>,
    /// The rating of each site with an `uncontrolled_until_ms`, and that time.
    uncontrolled: Vec<(i64, u64)>,
}

impl Roster {
    pub fn new(outages: Vec<Outage>) -> Self {
        Self {
            outages,
            ..Self::default()
        }
    }

    /// Sums the ratings of the unreachable sites whose batteries may still deliver power at `time`.
    pub fn compute_uncontrolled_power(&self, time: FleetTime) -> i64 {
        let sites = self.uncontrolled.iter();
        (sites.filter(|(_, until_ms)| time.0 < *until_ms))
            .map(|(rating_w, _)| rating_w)
            .sum()
    }

    /// Replaces the outages with those that `sites` implies, and returns the changes.
    pub fn apply_list(
        &mut self,
        manifest: &Manifest,
        sites: &BTreeMap<NodeId, SiteReport>,
        time: FleetTime,
    ) -> Vec<Event> {
        self.update_details(sites);
        self.uncontrolled.clear();
        let mut outages = Vec::new();
        let mut changes: BTreeMap<EventKind, Vec<u32>> = BTreeMap::new();
        for member in manifest
            .members
            .iter()
            .filter(|member| !member.id.is_gateway())
        {
            let site_id = member.id.0;
            let previous = (self
                .outages
                .binary_search_by_key(&site_id, |outage| outage.site_id)
                .ok())
            .map(|index| &self.outages[index]);
            let state = classify_site(sites.get(&member.id).map(|site| site.state), previous);
            let unchanged =
                previous.filter(|outage| state == Some((outage.is_reachable, outage.cause)));
            if unchanged.is_none() && (state.is_some() || previous.is_some()) {
                changes
                    .entry(get_event_kind(state))
                    .or_default()
                    .push(site_id);
            }
            let Some((is_reachable, cause)) = state else {
                continue;
            };
            let uncontrolled_until_ms = match unchanged {
                Some(outage) => outage.uncontrolled_until_ms,
                None if is_reachable || cause == OutageCause::Maintenance => None,
                None => self.details.get(&member.id).map(|details| {
                    (details.watchdog_timeout_s)
                        .map_or(NEVER_MS, |timeout_s| time.0 + u64::from(timeout_s) * 1000)
                }),
            };
            let rating_w = member.nameplate.get_rating().0;
            (self.uncontrolled).extend(uncontrolled_until_ms.map(|until_ms| (rating_w, until_ms)));
            outages.push(Outage {
                site_id,
                capacity_wh: member.nameplate.capacity.0,
                is_reachable,
                cause,
                since_ms: unchanged.map_or(time.0, |outage| outage.since_ms),
                uncontrolled_until_ms,
            });
        }
        let unreachable = outages.iter().filter(|outage| !outage.is_reachable);
        self.unreachable = Some(unreachable.fold((0, 0), |(count, capacity), outage| {
            (count + 1, capacity + outage.capacity_wh)
        }));
        self.version += u64::from(outages != self.outages);
        self.outages = outages;
        changes
            .into_iter()
            .map(|(kind, site_ids)| build_event(kind, site_ids, time))
            .collect()
    }

    fn update_details(&mut self, sites: &BTreeMap<NodeId, SiteReport>) {
        let mut counts = BTreeMap::new();
        let mut max_period_ds = 0;
        for (id, details) in (sites.iter()).filter_map(|(id, site)| Some((*id, site.details?))) {
            self.details.insert(id, details);
            *counts.entry(details.version).or_default() += 1;
            max_period_ds = details.refresh_period_ds.max(max_period_ds);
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
        Some(SiteState::OutOfService) => Some((true, OutageCause::Fault)),
        Some(SiteState::Drained) => Some((true, OutageCause::Maintenance)),
        Some(SiteState::OfflineDrained) => Some((false, OutageCause::Maintenance)),
        None => Some((
            false,
            previous.map_or(OutageCause::Fault, |outage| outage.cause),
        )),
    }
}

fn get_event_kind(state: Option<(bool, OutageCause)>) -> EventKind {
    match state {
        None => EventKind::SitesInService,
        Some((true, OutageCause::Fault)) => EventKind::SitesOutOfService,
        Some((true, OutageCause::Maintenance)) => EventKind::SitesDrained,
        Some((false, OutageCause::Fault)) => EventKind::SitesUnreachable,
        Some((false, OutageCause::Maintenance)) => EventKind::SitesOfflineForMaintenance,
    }
}

fn build_event(kind: EventKind, site_ids: Vec<u32>, time: FleetTime) -> Event {
    let description = match kind {
        EventKind::SitesOutOfService => "without a working battery",
        EventKind::SitesDrained => "drained for maintenance",
        EventKind::SitesUnreachable => "unreachable",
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
mod tests {
    use super::*;
    use SiteState::*;
    use nexbridge_fixtures::{SITE_CAPACITY_WH, build_manifest};

    /// Site 0 has no watchdog, site 1 one of 60 s, and site 2 an older version.
    fn build_report(id: NodeId, state: SiteState) -> SiteReport {
        let details = Some(SiteDetails {
            version: nexbridge_membership::SoftwareVersion([1, if id.0 == 2 { 9 } else { 10 }, 0]),
            watchdog_timeout_s: [None, Some(60), Some(2)][id.0 as usize],
            refresh_period_ds: [0, 30, 2][id.0 as usize],
        });
        SiteReport { state, details }
    }

    #[test]
    fn power_may_flow_at_a_lost_site_until_its_watchdog_expires() {
        let rating_w = build_manifest(3).members[0].nameplate.get_rating().0;
        let mut roster = Roster::default();
        apply_states(&mut roster, [Some(InService); 3], 0);
        let versions = (roster.versions.iter()).map(|count| (&*count.version, count.site_count));
        assert_eq!(Vec::from_iter(versions), [("1.9.0", 1), ("1.10.0", 2)]);
        apply_states(&mut roster, [None; 3], 10_000);
        let mut restarted = Roster::new(roster.outages.clone());
        apply_states(&mut restarted, [None; 3], 11_000);
        for (time_ms, site_count) in [(11_000, 3), (12_000, 2), (70_000, 1)] {
            for roster in [&roster, &restarted] {
                let power_w = roster.compute_uncontrolled_power(FleetTime(time_ms));
                assert_eq!(power_w, site_count * rating_w, "at {time_ms} ms");
            }
        }
    }

    #[test]
    fn refresh_period_is_the_longest_of_the_listed_sites() {
        let mut roster = Roster::default();
        assert_eq!(roster.max_refresh_period, None);
        for (state, expected_ms) in [(Some(InService), 3_000), (None, 200)] {
            apply_states(&mut roster, [Some(InService), state, Some(InService)], 0);
            assert_eq!(
                roster.max_refresh_period,
                Some(Duration::from_millis(expected_ms))
            );
        }
    }

    fn apply_states(
        roster: &mut Roster,
        states: [Option<SiteState>; 3],
        time_ms: u64,
    ) -> Vec<String> {
        let sites = (0..)
            .map(NodeId)
            .zip(states)
            .filter_map(|(id, state)| Some((id, build_report(id, state?))))
            .collect();
        let events = roster.apply_list(&build_manifest(3), &sites, FleetTime(time_ms));
        events.into_iter().map(|event| event.message).collect()
    }

    #[test]
    fn an_outage_keeps_its_start_and_its_cause() {
        let mut roster = Roster::default();
        let messages = apply_states(&mut roster, [Some(InService), Some(Drained), None], 10);
        assert_eq!(
            messages,
            ["Site 2 is unreachable", "Site 1 is drained for maintenance"]
        );

        let messages = apply_states(&mut roster, [Some(InService), None, None], 20);
        assert_eq!(messages, ["Site 1 is offline for maintenance"]);
        let outages: Vec<_> = roster
            .outages
            .iter()
            .map(|outage| (outage.cause, outage.since_ms))
            .collect();
        assert_eq!(
            outages,
            [(OutageCause::Maintenance, 20), (OutageCause::Fault, 10)]
        );
        assert_eq!(roster.unreachable, Some((2, 2 * SITE_CAPACITY_WH)));

        let messages = apply_states(&mut roster, [Some(InService); 3], 30);
        assert_eq!(messages, ["2 sites are back in service: 1, 2"]);
        assert_eq!(roster.outages, []);
    }
}
