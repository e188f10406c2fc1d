//! The stop orders that a node holds: which are valid, and which supersede others. It has no I/O.

use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::{Signable, Signature};
use nexbridge_types::{FleetParameters, SecretKey, Signed, StopOrder};
use serde::{Deserialize, Serialize};

/// A register has one order, and more only after orders from wrong clocks or without a gateway majority.
pub const MAX_ORDER_COUNT: usize = 16;

/// A gateway's statement that it has held the order as a valid one.
#[derive(Serialize)]
struct Countersigned<'a>(&'a StopOrder);

impl Signable for Countersigned<'_> {
    const DOMAIN: &'static str = "nexbridge stop countersignature v1\0";
}

/// A gateway's statement that it holds a release as certified.
#[derive(Serialize)]
struct Attested<'a>(&'a StopOrder);

impl Signable for Attested<'_> {
    const DOMAIN: &'static str = "nexbridge stop attestation v1\0";
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub order: Signed<StopOrder>,
    /// By gateway key. In a register, all are verified and of current gateways.
    countersignatures: Vec<(SignerKey, Signature)>,
    /// Whether the order stays valid without its operator key. A peer's value is ignored.
    is_certified: bool,
    /// Verified and of a current gateway. It stands in for a majority that the countersignatures cannot
    /// show, because the gateways have changed or version 0.2.0 stored the release.
    attestation: Option<(SignerKey, Signature)>,
}

impl Entry {
    /// For an order that this node has verified in an earlier release.
    pub fn from_stored_order(order: Signed<StopOrder>) -> Self {
        Self {
            is_certified: true,
            ..order.into()
        }
    }

    pub fn has_gateway_majority(&self, parameters: &FleetParameters) -> bool {
        self.countersignatures.len() * 2 > parameters.gateway_keys.len()
    }

    pub fn is_authentic(&self, parameters: &FleetParameters) -> bool {
        let order = &self.order.value;
        order.fleet_id == parameters.fleet_id && self.order.is_signed_by(&order.operator_key)
    }

    fn is_countersigned_by(&self, key: &SignerKey) -> bool {
        self.countersignatures.iter().any(|(other, _)| other == key)
    }

    /// A stop needs one gateway. A release needs a majority, and so one of any half that has learned of
    /// its key's removal.
    fn has_certificate(&self, parameters: &FleetParameters) -> bool {
        if self.order.value.state.is_stopped {
            !self.countersignatures.is_empty()
        } else {
            self.has_gateway_majority(parameters) || self.attestation.is_some()
        }
    }

    /// Whether this node knows that an operator has given the order.
    fn is_authorized(&self, parameters: &FleetParameters) -> bool {
        self.is_certified || (parameters.operator_keys).contains(&self.order.value.operator_key)
    }
}

impl From<Signed<StopOrder>> for Entry {
    fn from(order: Signed<StopOrder>) -> Self {
        Self {
            order,
            countersignatures: Vec::new(),
            is_certified: false,
            attestation: None,
        }
    }
}

#[derive(Clone, Default, PartialEq)]
pub struct Register {
    pub entries: Vec<Entry>,
}

impl Register {
    /// Returns the entries that no other supersedes.
    pub fn iterate_effective_entries(&self) -> impl Iterator<Item = &Entry> {
        (self.entries.iter()).filter(|entry| self.find_successors(entry).next().is_none())
    }

    fn find_successors(&self, entry: &Entry) -> impl Iterator<Item = &Entry> {
        (self.entries.iter()).filter(|other| other.order.value.supersedes(&entry.order.value))
    }

    /// Returns the latest stop in force, or else the latest release, with the highest sequence of all orders.
    pub fn summarize_orders(&self) -> Option<StopOrder> {
        let orders = || (self.iterate_effective_entries()).map(|entry| &entry.order.value);
        let latest = orders().max_by_key(|order| (order.state.is_stopped, order.issued_at));
        let mut summary = latest?.clone();
        summary.state.sequence = orders().map(|order| order.state.sequence).max()?;
        Some(summary)
    }

    /// Adds the authentic parts of `received`. [`Self::prune_entries`] must follow.
    pub fn merge_entry(&mut self, received: &Entry, parameters: &FleetParameters) {
        let index = (self.entries.iter()).position(|own| own.order.value == received.order.value);
        let index = match index {
            Some(index) => index,
            None if received.is_authentic(parameters) => {
                self.entries.push(received.order.clone().into());
                self.entries.len() - 1
            }
            None => return,
        };
        let entry = &mut self.entries[index];
        let value = Attested(&entry.order.value);
        if let (None, Some((key, signature))) = (entry.attestation, received.attestation)
            && parameters.gateway_keys.contains(&key)
            && (Signed { value, signature }).is_signed_by(&key)
        {
            entry.attestation = received.attestation;
        }
        for key in &parameters.gateway_keys {
            let found = (received.countersignatures.iter()).find(|(other, _)| other == key);
            let value = Countersigned(&entry.order.value);
            if let Some(&(_, signature)) = found
                && !entry.is_countersigned_by(key)
                && (Signed { value, signature }).is_signed_by(key)
            {
                entry.countersignatures.push((*key, signature));
            }
        }
    }

    /// Countersigns the orders for which `is_selected` holds. [`Self::prune_entries`] must precede and follow.
    pub fn countersign_orders(
        &mut self,
        secret: &SecretKey,
        is_selected: impl Fn(&StopOrder) -> bool,
    ) {
        let key = secret.derive_public_keys().signing;
        for entry in (self.entries.iter_mut()).filter(|entry| is_selected(&entry.order.value)) {
            let order = &entry.order.value;
            if entry.is_certified && !order.state.is_stopped && entry.attestation.is_none() {
                entry.attestation = Some((key, Signed::new(Attested(order), secret).signature));
            }
            if !entry.is_countersigned_by(&key) {
                let signature = Signed::new(Countersigned(&entry.order.value), secret).signature;
                entry.countersignatures.push((key, signature));
            }
        }
    }

    /// Drops the orders that are invalid, or superseded for good. `former_keys` are the operator keys of
    /// other revisions than that of `parameters`.
    pub fn prune_entries(&mut self, parameters: &FleetParameters, former_keys: &[SignerKey]) {
        let certified_keys = (self.entries.iter())
            .filter(|entry| entry.is_certified)
            .map(|entry| entry.order.value.operator_key);
        let known_keys = [
            &Vec::from_iter(certified_keys),
            former_keys,
            &parameters.operator_keys,
        ]
        .concat();
        for entry in &mut self.entries {
            (entry.countersignatures).retain(|(key, _)| parameters.gateway_keys.contains(key));
            (entry.attestation).take_if(|(key, _)| !parameters.gateway_keys.contains(key));
            entry.is_certified |= known_keys.contains(&entry.order.value.operator_key)
                && entry.has_certificate(parameters);
        }
        let authorized_stops: Vec<_> = (self.entries.iter())
            .filter(|entry| entry.order.value.state.is_stopped && entry.is_authorized(parameters))
            .map(|entry| entry.order.value.clone())
            .collect();
        // A node that was enrolled later does not know a key that only the first revision lists. A gateway
        // majority makes such a key's order valid, but cannot end an operator's stop with it.
        self.entries.retain(|entry| {
            let order = &entry.order.value;
            let ends_stop = !order.state.is_stopped
                && authorized_stops.iter().any(|stop| order.supersedes(stop));
            entry.is_authorized(parameters) || entry.has_gateway_majority(parameters) && !ends_stop
        });
        let valid = self.clone();
        // An order returns to force if the removal of a key voids all of its successors.
        self.entries.retain(|entry| {
            let key = entry.order.value.operator_key;
            !valid.find_successors(entry).any(|successor| {
                successor.is_certified
                    || !entry.is_certified && successor.order.value.operator_key == key
            })
        });
        self.entries.sort_by_key(|entry| {
            let state = entry.order.value.state;
            let is_effective = valid.find_successors(entry).next().is_none();
            std::cmp::Reverse((is_effective, state.is_stopped, state.sequence))
        });
        self.entries.truncate(MAX_ORDER_COUNT);
    }
}
