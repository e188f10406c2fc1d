//! The sites that are not in service, since when, and why.

use crate::api::{Event, EventKind, Outage, OutageCause};
use nexbridge_membership::SiteState;
use nexbridge_types::{FleetTime, Manifest, NodeId};
use std::collections::BTreeMap;

/// Ids beyond this count appear in an event's `site_ids` but not in its message.
const MAX_MESSAGE_ID_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Roster {
    /// Sorted by `site_id`.
    pub outages: Vec<Outage>,
    /// Increases whenever `outages` changes.
    pub version: u64,
    /// The count and capacity of the unreachable sites, once a census has listed them.
    pub unreachable: Option<(u32, i64)>,
}

impl Roster {
    /// Replaces the outages with those that `sites` implies, and returns the changes.
    pub fn apply_list(
        &mut self,
        manifest: &Manifest,
        sites: &BTreeMap<NodeId, SiteState>,
        time: FleetTime,
    ) -> Vec<Event> {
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
            let state = classify_site(sites.get(&member.id).copied(), previous);
            let unchanged =
                previous.filter(|outage| state == Some((outage.is_reachable, outage.cause)));
            if unchanged.is_none() && (state.is_some() || previous.is_some()) {
                changes
                    .entry(get_event_kind(state))
                    .or_default()
                    .push(site_id);
            }
            outages.extend(state.map(|(is_reachable, cause)| Outage {
                site_id,
                capacity_wh: member.nameplate.capacity.0,
                is_reachable,
                cause,
                since_ms: unchanged.map_or(time.0, |outage| outage.since_ms),
            }));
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

    fn apply_states(
        roster: &mut Roster,
        states: [Option<SiteState>; 3],
        time_ms: u64,
    ) -> Vec<String> {
        let sites = (0..)
            .map(NodeId)
            .zip(states)
            .filter_map(|(id, state)| Some((id, state?)))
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
