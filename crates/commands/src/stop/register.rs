//! The orders that a node holds: which are valid, and which stops are in force.
//!
//! Both follow from the entries and the keys alone, whatever the order of their arrival. Nodes that have
//! exchanged their entries and have the same manifest therefore agree.

use super::entry::{Claim, Countersigner, Entry};
use super::keyring::{KeyStatus, Keyring};
use super::migration::{is_dated, is_ended_by_date};
use super::order::OrderId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default, Serialize, Deserialize)]
pub struct Register {
    pub keyring: Keyring,
    pub entries: BTreeMap<OrderId, Entry>,
}

/// What a sequence of operations has done to the entries of a register.
#[derive(Default)]
pub struct Changes {
    /// Of the entries that are new or have a new countersignature.
    pub updated_ids: BTreeSet<OrderId>,
    inserted_ids: BTreeSet<OrderId>,
    /// Whether an entry from before these operations is gone.
    pub has_removal: bool,
}

impl Register {
    /// Adds the authentic parts of `received`, and returns its id. [`Self::review_entries`] must follow.
    pub fn merge_entry(&mut self, received: &Entry, changes: &mut Changes) -> OrderId {
        let id = received.order.compute_id();
        if !self.entries.contains_key(&id)
            && let Some(entry) = received.verify_order(&self.keyring)
        {
            self.entries.insert(id, entry);
            changes.inserted_ids.insert(id);
            changes.updated_ids.insert(id);
        }
        if let Some(entry) = self.entries.get_mut(&id)
            && entry.merge_countersignatures(received, &self.keyring)
        {
            changes.updated_ids.insert(id);
        }
        id
    }

    /// Does nothing unless the register has the order `id`.
    pub fn countersign_order(
        &mut self,
        id: OrderId,
        claim: Claim,
        signer: &Countersigner,
        changes: &mut Changes,
    ) {
        if let Some(entry) = self.entries.get_mut(&id)
            && entry.countersign_order(claim, signer, &self.keyring)
        {
            changes.updated_ids.insert(id);
        }
    }

    /// Drops the invalid orders, countersigns the others at a gateway, and drops the stops that have ended for good.
    /// A release that is not certified yet gets a countersignature only if `is_manifest_current`.
    pub fn review_entries(
        &mut self,
        signer: Option<&Countersigner>,
        is_manifest_current: bool,
        changes: &mut Changes,
    ) {
        // A stored dated release may lack its certificate until the gateways have countersigned it again.
        let is_kept = |id, entry: &Entry| {
            self.is_valid(entry)
                || entry.order.get_dated_release().is_some() && !changes.inserted_ids.contains(id)
        };
        let invalid_ids = self
            .entries
            .iter()
            .filter(|(id, entry)| !is_kept(*id, entry));
        self.remove_entries(invalid_ids.map(|(id, _)| *id).collect(), changes);
        if let Some(signer) = signer {
            let may_sign = |entry: &Entry| {
                (entry.order.is_restriction()
                    || is_manifest_current
                    || entry.is_certified(&self.keyring))
                    && self.is_valid(entry)
            };
            let entries = self.entries.iter().filter(|(_, entry)| may_sign(entry));
            let claim = Claim::Held(self.keyring.current_voters.id);
            for id in Vec::from_iter(entries.map(|(id, _)| *id)) {
                self.countersign_order(id, claim, signer, changes);
            }
        }
        let is_certified = |entry: &Entry| entry.is_certified(&self.keyring);
        let mut ended_ids = self.list_ended_orders(is_certified);
        ended_ids.retain(|id| !is_dated(&self.entries[id]));
        ended_ids.extend(self.list_outdated_stops(is_certified));
        self.remove_entries(ended_ids, changes);
    }

    fn remove_entries(&mut self, ids: BTreeSet<OrderId>, changes: &mut Changes) {
        for id in ids {
            self.entries.remove(&id);
            changes.updated_ids.remove(&id);
            changes.has_removal |= !changes.inserted_ids.remove(&id);
        }
    }

    /// An order outlasts the removal of its key if gateways had it before: one for a stop, which fails safe, and a
    /// majority for a release.
    fn is_valid(&self, entry: &Entry) -> bool {
        let status = self.keyring.get_status(entry.order.get_operator_key());
        let has_current_majority = || entry.has_majority(&self.keyring.current_voters);
        match status {
            KeyStatus::Current => true,
            KeyStatus::Removed(_) if entry.order.is_restriction() => {
                !entry.get_countersignatures().is_empty()
            }
            // The keys of former gateways may be stolen too.
            KeyStatus::Removed(revision) => {
                has_current_majority()
                    || entry.is_certified(&self.keyring) && !self.names_stop_since(entry, revision)
            }
            KeyStatus::Unknown => {
                has_current_majority() && entry.order.get_named_orders().is_empty()
            }
        }
    }

    /// Whether `release` names a stop that a gateway has accepted under `revision` or a later one.
    fn names_stop_since(&self, release: &Entry, revision: u64) -> bool {
        let stops = release.order.get_named_orders().iter();
        (stops.filter_map(|id| self.entries.get(id)))
            .flat_map(Entry::iterate_acceptances)
            .any(|(accepted_revision, _)| accepted_revision >= revision)
    }

    pub fn iterate_stops(&self) -> impl Iterator<Item = (&OrderId, &Entry)> {
        (self.entries.iter()).filter(|(_, entry)| entry.order.get_stop().is_some())
    }

    pub fn iterate_valid_releases(&self) -> impl Iterator<Item = &Entry> {
        (self.entries.values())
            .filter(|entry| !entry.order.is_restriction() && self.is_valid(entry))
    }

    /// Returns the held stops and limits that a valid order ends, among the orders that `is_counted` selects.
    pub fn list_ended_orders(&self, is_counted: impl Fn(&Entry) -> bool) -> BTreeSet<OrderId> {
        let mut ended_ids = self.list_outdated_stops(&is_counted);
        for release in (self.iterate_valid_releases()).filter(|release| is_counted(release)) {
            ended_ids.extend(release.order.get_named_orders().iter().filter(|id| {
                (self.entries.get(id)).is_some_and(|named| release.order.can_release(&named.order))
            }));
        }
        ended_ids
    }

    /// The same, for the orders of earlier versions only.
    fn list_outdated_stops(&self, is_counted: impl Fn(&Entry) -> bool) -> BTreeSet<OrderId> {
        let successors = Vec::from_iter(
            (self.entries.values())
                .filter(|entry| is_dated(entry) && self.is_valid(entry) && is_counted(entry)),
        );
        (self.iterate_stops())
            .filter(|(_, stop)| {
                successors
                    .iter()
                    .any(|successor| is_ended_by_date(stop, successor))
            })
            .map(|(id, _)| *id)
            .collect()
    }

    /// Two registers with the same digest have nothing to send to each other.
    pub fn compute_digest(&self) -> [u8; 32] {
        let bytes = postcard::to_stdvec(&self.entries).expect("encoding into a Vec is infallible");
        blake3::hash(&bytes).into()
    }
}
