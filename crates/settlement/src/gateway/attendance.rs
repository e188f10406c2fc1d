//! Which entry sites are absent, and so which the log should exclude. See [`super::book::Exclusions`].

use super::command::Command;
use super::exclusion_list::Exclusions;
use nexbridge_types::{Instant, Manifest, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Longer than a restart or a burst of loss.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A gateway reports every second.
const MAX_REPORT_AGE: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AttendanceReport {
    pub connected_sites: BTreeSet<NodeId>,
    /// The sequence of the newest exclusion list that a rebuild would find through one of them.
    pub stored_sequence: u64,
}

#[derive(Default)]
pub(super) struct Attendance {
    /// The entry sites by gateway.
    neighbors: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// The neighboring sites by entry site.
    site_neighbors: BTreeMap<NodeId, BTreeSet<NodeId>>,
    /// The list that each neighbor of a blocked site has stored, by that site and the neighbor.
    witnessed_sequences: BTreeMap<(NodeId, NodeId), u64>,
    /// By gateway, this one included, each with its arrival time.
    reports: BTreeMap<NodeId, (AttendanceReport, Instant)>,
    /// Since when no gateway has had a link to each of the absent sites.
    absence_times: BTreeMap<NodeId, Instant>,
}

impl Attendance {
    pub fn apply_manifest(&mut self, manifest: &Manifest) {
        self.neighbors.clear();
        for &(site, gateway) in &manifest.links {
            if !site.is_gateway() && gateway.is_gateway() {
                self.neighbors.entry(gateway).or_default().insert(site);
            }
        }
        let entry_sites = self.neighbors.values().flatten();
        self.site_neighbors = entry_sites.map(|site| (*site, BTreeSet::new())).collect();
        for &(a, b) in (manifest.links.iter()).filter(|(a, b)| !a.is_gateway() && !b.is_gateway()) {
            for (site, neighbor) in [(a, b), (b, a)] {
                if let Some(neighbors) = self.site_neighbors.get_mut(&site) {
                    neighbors.insert(neighbor);
                }
            }
        }
    }

    /// `site` says that `witness` has stored the list with `sequence`.
    pub fn insert_witness(
        &mut self,
        exclusions: &Exclusions,
        site: NodeId,
        witness: NodeId,
        sequence: u64,
    ) {
        if (exclusions.blocked_sites.get(&site))
            .is_some_and(|neighbors| neighbors.contains(&witness))
        {
            self.witnessed_sequences.insert((site, witness), sequence);
        }
    }

    /// Whether a rebuild would find the current list through `site`, which has stored it.
    pub fn is_witnessed(&self, exclusions: &Exclusions, site: NodeId) -> bool {
        exclusions.blocked_sites.get(&site).is_none_or(|neighbors| {
            let has_list = |witness: &&NodeId| {
                self.witnessed_sequences.get(&(site, **witness)) >= Some(&exclusions.list.sequence)
            };
            2 * neighbors.iter().filter(has_list).count() >= neighbors.len()
        })
    }

    pub fn insert_report(&mut self, now: Instant, gateway: NodeId, report: AttendanceReport) {
        self.reports.insert(gateway, (report, now));
        (self.reports).retain(|_, (_, time)| now - *time < MAX_REPORT_AGE);
        let observed = (self.reports.keys()).filter_map(|gateway| self.neighbors.get(gateway));
        self.absence_times = (observed.flatten())
            .filter(|site| !self.is_connected(**site))
            .map(|site| (*site, self.absence_times.get(site).copied().unwrap_or(now)))
            .collect();
    }

    fn is_connected(&self, site: NodeId) -> bool {
        (self.reports.values()).any(|(report, _)| report.connected_sites.contains(&site))
    }

    /// Returns the command that brings `exclusions` up to date, if they are not.
    pub fn build_command(&self, now: Instant, exclusions: &Exclusions) -> Option<Command> {
        let list = &exclusions.list;
        let is_stored =
            (self.reports.values()).any(|(report, _)| report.stored_sequence >= list.sequence);
        if exclusions.blocked_sites != list.sites && is_stored {
            return Some(Command::Admission(list.sequence));
        }
        let entry_sites = BTreeSet::from_iter(self.site_neighbors.keys().copied());
        let mut sites = list.sites.clone();
        sites.retain(|site, _| entry_sites.contains(site) && !self.is_connected(*site));
        let absent =
            (self.absence_times.iter()).filter(|(_, time)| now - **time >= ABSENCE_TIMEOUT);
        let absent = BTreeSet::from_iter(absent.map(|(site, _)| *site));
        // The other entry sites carry settlement until a site is admitted again.
        let blocked = BTreeSet::from_iter(exclusions.blocked_sites.keys().copied());
        let blocked = &(&blocked & &entry_sites) | &absent;
        if 4 * blocked.len() <= entry_sites.len()
            && (self.neighbors.values()).all(|ids| 2 * (ids & &blocked).len() <= ids.len())
        {
            sites.extend(absent.into_iter().filter_map(|site| {
                let neighbors =
                    (exclusions.blocked_sites.get(&site)).or(self.site_neighbors.get(&site));
                Some((site, neighbors?.clone()))
            }));
        }
        (sites != list.sites || entry_sites != list.entry_sites)
            .then_some(Command::Exclusion { sites, entry_sites })
    }
}
