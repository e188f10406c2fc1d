//! Derives the next revision of a manifest from a change of members, links, keys or ratings. No I/O.

mod links;
mod repair;

pub use links::{
    LinkChanges, list_overconnected_sites, list_shared_addresses, list_unanchored_sites,
    list_underconnected_sites,
};
pub use repair::{RepairPlan, plan_repair};

use crate::activation::check_next_level;
use crate::address::Connectivity;
use crate::enrollment::validate_request;
use crate::topology::entry_sites::enable_inlets;
use crate::topology::{LiveState, list_link_peers};
use crate::validate::{update_totals, validate_manifest};
use crate::zoning::{ZoneChange, record_zone_changes};
use anyhow::{Context, Result, bail, ensure};
use links::{apply_link_changes, replace_impossible_links, restore_links};
use nexbridge_migration::manifest::version_1::is_version_1;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::{RevisionKind, WeightChange};
use nexbridge_types::{GatewaySet, Level, Manifest, Member, Nameplate, NodeId, Power};
use std::collections::{BTreeSet, HashMap, HashSet};

#[derive(Clone, Debug)]
pub enum Change {
    /// An update holds about 7,000 new members.
    Add(Vec<Member>),
    /// Sets a site's power ratings and its weight in later periods to zero, and keeps its links.
    BeginRetirement(NodeId),
    Retire(NodeId),
    /// Like `Retire`, for a site whose final receipt the gateways have acknowledged.
    CompleteRetirement(NodeId),
    /// Replaces the keys and the address of the member with the same id, and keeps the links that can still work.
    Rekey(Member),
    /// Likewise, without the keys.
    SetAddress(NodeId, Connectivity),
    Relink(LinkChanges),
    SetRatings(NodeId, Nameplate),
    SetZones(ZoneChange),
    SetEpochPeriod {
        period_ms: u32,
    },
    AddOperator(SignerKey),
    RemoveOperator(SignerKey),
    /// Ends the settlement period with the current interval.
    EndPeriod,
    /// Changes nothing. It dates the publication of the revisions from `first_revision` on, and its time
    /// bounds that of all earlier revisions, which corrects a fast clock.
    CorrectTime {
        first_revision: u64,
    },
    SetWaiver {
        gateway: NodeId,
        is_waived: bool,
    },
    /// Makes the gateways rebuild their log from what remains of it and from the sites.
    StartLogGeneration,
    /// Raises the protocol level.
    Activate(Level),
    /// Turns a version 1 manifest into the current format.
    Upgrade {
        throughput_price_micros_per_kwh: i64,
    },
}

impl Change {
    pub(crate) fn get_kind(&self) -> RevisionKind {
        match self {
            Self::EndPeriod => RevisionKind::PeriodEnd,
            Self::StartLogGeneration => RevisionKind::LogRebuild,
            Self::Upgrade { .. } => RevisionKind::Upgrade,
            Self::CompleteRetirement(_) => RevisionKind::CompletedRetirement,
            &Self::CorrectTime { first_revision } => RevisionKind::Publication { first_revision },
            _ => RevisionKind::Other,
        }
    }

    /// Whether the result can depend on a [`LiveState`].
    pub fn may_change_links(&self) -> bool {
        matches!(
            self,
            Self::Add(_)
                | Self::Retire(_)
                | Self::CompleteRetirement(_)
                | Self::Rekey(_)
                | Self::SetAddress(..)
                | Self::Relink(_)
        )
    }

    /// Like [`Self::derive_live_manifest`], for a fleet in which everything works.
    pub(crate) fn derive_manifest(&self, old: &Manifest) -> Result<Manifest> {
        self.derive_live_manifest(old, &LiveState::default())
    }

    /// Returns the next revision, except for `former_members` and `revisions`, which applying the update extends.
    pub fn derive_live_manifest(&self, old: &Manifest, live: &LiveState) -> Result<Manifest> {
        let mut new = old.clone();
        new.parameters.revision += 1;
        let find_index = |id| {
            old.find_member_index(id)
                .with_context(|| format!("node {id} is not a member"))
        };
        let operator_keys = &mut new.parameters.operator_keys;
        match self {
            Self::Add(members) => add_members(old, &mut new, members, live)?,
            &Self::BeginRetirement(id) => {
                ensure!(!id.is_gateway(), "gateway {id} files no receipts");
                let current = &mut new.members[find_index(id)?];
                ensure!(!current.is_retiring, "site {id} is already retiring");
                current.is_retiring = true;
                current.nameplate.max_charge = Power::ZERO;
                current.nameplate.max_discharge = Power::ZERO;
                ensure!(
                    new.members
                        .iter()
                        .any(|member| !member.id.is_gateway() && !member.is_retiring),
                    "site {id} is the last site of the fleet"
                );
                check_removal(old, id)?;
            }
            &Self::Retire(id) | &Self::CompleteRetirement(id) => {
                new.members.remove(find_index(id)?);
                new.links.retain(|&(a, b)| a != id && b != id);
                restore_links(
                    old,
                    &mut new,
                    &list_link_peers(&old.links, id).collect::<Vec<_>>(),
                    live,
                )?;
            }
            Self::Rekey(member) => {
                let current = &mut new.members[find_index(member.id)?];
                check_keys_are_new(old, std::slice::from_ref(member))?;
                ensure!(
                    member.nameplate == current.nameplate,
                    "the request of node {} has {:?}, but the manifest has {:?}",
                    member.id,
                    member.nameplate,
                    current.nameplate
                );
                current.keys = member.keys;
                Connectivity::from(member).apply_to_member(current);
                replace_impossible_links(old, &mut new, member.id, live)?;
            }
            Self::SetAddress(id, connectivity) => {
                let current = &mut new.members[find_index(*id)?];
                ensure!(
                    Connectivity::from(&*current) != *connectivity,
                    "node {id} already has this address"
                );
                connectivity.apply_to_member(current);
                validate_request(current)?;
                replace_impossible_links(old, &mut new, *id, live)?;
            }
            Self::Relink(changes) => apply_link_changes(old, &mut new, changes, live)?,
            &Self::SetRatings(id, nameplate) => {
                ensure!(!id.is_gateway(), "gateway {id} has no ratings");
                let current = &mut new.members[find_index(id)?];
                ensure!(!current.is_retiring, "site {id} is retiring");
                ensure!(
                    current.nameplate != nameplate,
                    "site {id} already has these ratings"
                );
                current.nameplate = nameplate;
            }
            Self::SetZones(change) => change.apply_to_manifest(&mut new)?,
            &Self::SetEpochPeriod { period_ms } => {
                ensure!(
                    old.parameters.epoch_period_ms != period_ms,
                    "the epoch period is already {period_ms} ms"
                );
                new.parameters.epoch_period_ms = period_ms;
            }
            Self::AddOperator(key) if operator_keys.contains(key) => {
                bail!("{} is already an operator key", hex::encode(key.0))
            }
            Self::AddOperator(key) => operator_keys.push(*key),
            Self::RemoveOperator(key) => {
                ensure!(
                    operator_keys.contains(key),
                    "{} is not an operator key",
                    hex::encode(key.0)
                );
                operator_keys.retain(|other| other != key);
            }
            Self::EndPeriod => new.parameters.period_end_revision = new.parameters.revision,
            &Self::SetWaiver { gateway, is_waived } => {
                find_index(gateway)?;
                ensure!(gateway.is_gateway(), "node {gateway} is not a gateway");
                let bit = GatewaySet::from_iter([gateway]).0;
                let waived = &mut new.parameters.waived_gateways.0;
                ensure!(
                    (*waived & bit != 0) != is_waived,
                    "gateway {gateway} is {} waived",
                    if is_waived { "already" } else { "not" }
                );
                *waived ^= bit;
            }
            Self::CorrectTime { .. } => {}
            &Self::Activate(level) => {
                check_next_level(&old.parameters, level)?;
                new.parameters.protocol_level = level;
            }
            Self::StartLogGeneration => new.parameters.log_generation += 1,
            &Self::Upgrade {
                throughput_price_micros_per_kwh,
            } => {
                ensure!(
                    is_version_1(&old.parameters),
                    "the manifest is already upgraded"
                );
                new.parameters.throughput_price_micros_per_kwh = throughput_price_micros_per_kwh;
            }
        }
        ensure!(
            !is_version_1(&old.parameters) || matches!(self, Self::Upgrade { .. }),
            "the manifest has version 1; run `nexbridge fleet upgrade` first"
        );
        record_member_changes(old, &mut new);
        record_zone_changes(old, &mut new);
        enable_inlets(&mut new.parameters.inlets, new.members.len());
        update_totals(&mut new.parameters, &new.members, &new.links);
        validate_manifest(&new).context("the change would make the manifest invalid")?;
        Ok(new)
    }
}

fn record_member_changes(old: &Manifest, new: &mut Manifest) {
    let revision = new.parameters.revision;
    for member in &mut new.members {
        let previous = old.find_member(member.id);
        member.earlier_nameplate =
            (previous.map(Member::compute_peak_nameplate)).filter(|peak| *peak != member.nameplate);
        let previous_weight_kwh = previous.map_or(0, |member| member.get_weight_kwh(revision));
        if previous.is_none() || member.get_weight_kwh(revision) != previous_weight_kwh {
            member.weight_changes.push(WeightChange {
                revision,
                previous_weight_kwh,
            });
        }
    }
}

fn add_members(
    old: &Manifest,
    new: &mut Manifest,
    members: &[Member],
    live: &LiveState,
) -> Result<()> {
    let former_ids =
        HashSet::<NodeId>::from_iter(old.former_members.iter().map(|former| former.member.id));
    let mut ids = BTreeSet::new();
    for &Member { id, .. } in members {
        ensure!(
            old.find_member(id).is_none(),
            "node {id} is already a member"
        );
        ensure!(
            !former_ids.contains(&id),
            "id {id} belongs to a retired node and cannot be reused"
        );
        ensure!(ids.insert(id), "two requests have the id {id}");
    }
    ensure!(!ids.is_empty(), "there is no member to add");
    check_keys_are_new(old, members)?;
    new.members.extend_from_slice(members);
    new.members.sort_by_key(|member| member.id);
    restore_links(old, new, &Vec::from_iter(ids), live)
}

fn check_keys_are_new(manifest: &Manifest, members: &[Member]) -> Result<()> {
    let ids = HashMap::<_, _>::from_iter(
        members
            .iter()
            .map(|member| (member.keys.signing, member.id)),
    );
    let former_members = manifest.former_members.iter().map(|former| &former.member);
    for other in manifest.members.iter().chain(former_members) {
        if let Some(id) = ids.get(&other.keys.signing) {
            bail!(
                "the key in the request of node {id} has already been used by node {}",
                other.id
            );
        }
    }
    Ok(())
}

/// Fails if the removal of site `id`, after those that are retiring, would fail, or would reveal another site's values to its only neighbor.
fn check_removal(old: &Manifest, id: NodeId) -> Result<()> {
    let retiring_members = old.members.iter().filter(|member| member.is_retiring);
    let mut new = old.clone();
    for id in retiring_members.map(|member| member.id).chain([id]) {
        new = Change::Retire(id).derive_manifest(&new)?;
    }
    match (list_underconnected_sites(old, &new)?.iter()).find(|(_, degree)| *degree < 2) {
        Some((site, _)) => bail!(
            "site {site} would keep a single neighbor, which could read its power and position; \
             first give more sites an address with `nexbridge fleet set-address`"
        ),
        None => Ok(()),
    }
}

#[cfg(test)]
mod link_tests;
#[cfg(test)]
mod tests;
