//! The part of a month that release 0.1.0 settled. Both ends of a link state its records, so each
//! member's statement is a check on its neighbors'.

use super::Evidence;
use super::defect::Defect;
use crate::money::PICOS_PER_NANO;
use crate::v1::{LinkEnd, MigrationState, MonthlyStatement};
use nexbridge_fleet::build::FIRST_REVISION;
use nexbridge_settlement::{Amount, Interval};
use nexbridge_types::manifest::RevisionKind;
use nexbridge_types::{Manifest, NodeId};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct V1Records<'a> {
    pub statements: BTreeMap<NodeId, &'a MonthlyStatement>,
    /// What is due to each site according to its counterparties.
    pub mirrored_picos: BTreeMap<NodeId, i128>,
    /// Both ends of each link whose statements differ.
    pub mismatched_sites: BTreeSet<NodeId>,
    /// Their ledgers lack a record that the neighbor has saved, even as a pending one.
    outdated_sites: BTreeSet<NodeId>,
    /// The newest interval that any migrated site has saved.
    last_saved_interval: Option<Interval>,
}

impl<'a> V1Records<'a> {
    pub fn new(evidence: &'a Evidence) -> Self {
        let mut statements = BTreeMap::from_iter(
            evidence
                .v1_statements
                .iter()
                .map(|(site, statement)| (*site, statement)),
        );
        for (site, migration) in &evidence.migrations {
            statements.extend(migration.records.as_ref().map(|records| (*site, records)));
        }
        let (mut mirrored_picos, mut mismatched_sites) = (BTreeMap::new(), BTreeSet::new());
        for (&site, statement) in &statements {
            for (&peer, net) in &statement.links {
                *mirrored_picos.entry(NodeId(peer)).or_default() -=
                    net.amount_nanos * PICOS_PER_NANO;
                if statements
                    .get(&NodeId(peer))
                    .is_some_and(|other| !statement.agrees_with(other))
                {
                    mismatched_sites.extend([site, NodeId(peer)]);
                }
            }
        }
        let mut outdated_sites = BTreeSet::new();
        for (site, migration) in &evidence.migrations {
            for (&peer, end) in &migration.link_ends {
                let other = (evidence.migrations.get(&NodeId(peer)))
                    .and_then(|other| other.link_ends.get(&site.0));
                if end.saved_interval > other.and_then(LinkEnd::get_newest_interval) {
                    outdated_sites.insert(NodeId(peer));
                }
            }
        }
        let link_ends =
            (evidence.migrations.values()).flat_map(|migration| migration.link_ends.values());
        Self {
            outdated_sites,
            last_saved_interval: link_ends.filter_map(|end| end.saved_interval).max(),
            statements,
            mirrored_picos,
            mismatched_sites,
        }
    }

    pub fn has_site(&self, site: NodeId) -> bool {
        self.statements.contains_key(&site) || self.mirrored_picos.contains_key(&site)
    }

    /// Returns the site's weight in a month before the upgrade: its last capacity under release 0.1.0.
    pub fn get_weight_kwh(&self, manifest: &Manifest, site: NodeId, upgrade_revision: u64) -> u64 {
        // A member with records may have left after this month.
        let revision = if self.has_site(site) {
            FIRST_REVISION
        } else {
            upgrade_revision
        };
        manifest.get_weight_kwh(site, revision)
    }

    /// Whether the site has no record in this month, and an undated revision may have added it afterwards.
    /// Release 0.1.0 charged a share of the work only to running sites, so it has owed none in any case.
    pub fn may_have_joined_later(&self, site: NodeId, upgrade_revision: u64) -> bool {
        upgrade_revision > FIRST_REVISION + 1
            && !self.mirrored_picos.is_empty()
            && !self.mirrored_picos.contains_key(&site)
            && (self.statements.get(&site)).is_none_or(|statement| statement.links.is_empty())
    }

    /// Whether an undated revision before the upgrade has resized the site.
    pub fn is_weight_unknown(
        &self,
        manifest: &Manifest,
        site: NodeId,
        upgrade_revision: u64,
    ) -> bool {
        let weight_kwh = self.get_weight_kwh(manifest, site, upgrade_revision);
        let mut entries = manifest
            .former_members
            .iter()
            .filter(|former| former.member.id == site);
        entries.any(|former| former.member.get_weight_kwh(FIRST_REVISION) != weight_kwh)
    }

    /// Returns what is due to `site` in the month of the upgrade besides its receipts: its saved total,
    /// and any balance that its opening receipt has omitted.
    pub fn find_migrated_amounts(
        &self,
        manifest: &Manifest,
        evidence: &Evidence,
        site: NodeId,
        is_accepted: bool,
    ) -> Result<[Amount; 2], Defect> {
        let to_amount = |money_picos| Amount {
            energy_mwh: 0,
            money_picos,
        };
        let migration = evidence.migrations.get(&site);
        let state = migration.map(|migration| migration.state);
        let Some(statement) = self.statements.get(&site) else {
            let mirrored_picos = self.mirrored_picos.get(&site).copied();
            let has_all_neighbors = || {
                let neighbors = manifest
                    .build_node_manifest(site)
                    .map_or(Vec::new(), |node| node.neighbors);
                (neighbors.iter())
                    .all(|peer| peer.id.is_gateway() || self.statements.contains_key(&peer.id))
            };
            let is_known = (state == Some(MigrationState::Empty) && mirrored_picos.is_none())
                || (is_accepted && has_all_neighbors());
            let amounts = [to_amount(mirrored_picos.unwrap_or(0)), Amount::ZERO];
            return is_known.then_some(amounts).ok_or(Defect::MissingV1Records);
        };
        let is_mismatched = self.mismatched_sites.contains(&site);
        let is_current = is_accepted || !self.outdated_sites.contains(&site);
        let link_ends = migration
            .into_iter()
            .flat_map(|migration| migration.link_ends.values());
        let newest_interval = link_ends.filter_map(LinkEnd::get_newest_interval).max();
        let omitted = match state {
            // A site that was cut off has accrued a share of which no neighbor holds a copy.
            Some(MigrationState::Omitted(_))
                if !is_accepted && newest_interval < self.last_saved_interval =>
            {
                return Err(Defect::UnknownV1Share);
            }
            // A record that is pending here and saved at the neighbor is in this site's opening balance.
            Some(MigrationState::Complete) if is_current => Amount::ZERO,
            Some(MigrationState::Omitted(amount)) if is_current => amount,
            // A member that left before the upgrade has no receipt that could confirm its records.
            _ if !is_mismatched || (is_accepted && manifest.find_member(site).is_none()) => {
                Amount::ZERO
            }
            _ => return Err(Defect::UnconfirmedV1Records),
        };
        Ok([to_amount(statement.sum_picos()), omitted])
    }
}

/// Returns a revision with the members and capacities at the upgrade. Release 0.1.0 had no weights and
/// did not date its revisions, and release 0.2.0 did not record which one was the upgrade.
pub(super) fn find_upgrade_revision(manifest: &Manifest) -> u64 {
    manifest
        .find_newest_revision(RevisionKind::Upgrade)
        .unwrap_or_else(|| {
            let members = (manifest.members.iter())
                .chain(manifest.former_members.iter().map(|former| &former.member));
            let changes = members.flat_map(|member| &member.weight_changes);
            let later_revisions = (changes.map(|change| change.revision))
                .chain(manifest.revisions.first().map(|record| record.revision));
            later_revisions
                .min()
                .map_or(manifest.parameters.revision, |revision| revision - 1)
        })
}

/// Whether release 0.2.0 may have upgraded the fleet before the log's first header, which has
/// `weight_revision`. That upgrade is an undated revision that changes no member and ends no period.
pub(super) fn may_have_undated_upgrade(manifest: &Manifest, weight_revision: u64) -> bool {
    let is_explained = |revision| {
        revision == manifest.parameters.period_end_revision
            || (manifest.former_members.iter()).any(|former| former.last_revision + 1 == revision)
    };
    !(FIRST_REVISION + 1..=weight_revision.min(find_upgrade_revision(manifest))).all(is_explained)
}
