//! One stop order with the gateways' signed statements about it. It has no I/O.

use crate::StopOrder;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::{Signable, Signature};
use nexbridge_types::stop::{KeyHistory, KeyRemoval};
use nexbridge_types::{FleetParameters, FleetTime, SecretKey, Signed};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;

/// What a gateway states about an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Claim {
    /// It has held the order as a valid one.
    Countersigned,
    /// It holds the release as certified. That stands in for a majority which the countersignatures cannot
    /// show, because the gateways have changed or version 0.2.0 stored the release.
    Attested,
    /// The order was in force in the fleet before the fleet knew of a removal of its key.
    Witnessed,
    /// It has accepted the stop at this fleet time, while its clock was slow. Or it has accepted the stop
    /// without knowing of a release that is dated ahead, until just before this time.
    AcceptedAt(FleetTime),
    /// It has accepted the release at this fleet time, although the release has a later date. Zero means that
    /// it had no fleet time. The earliest claim counts, so that no gateway can end a stop with one.
    ReleasedAt(Reverse<FleetTime>),
    /// It had this manifest revision when it accepted the stop.
    AcceptedUnder(u64),
}

/// In a [`Claim::ReleasedAt`], it counts as zero until a claim with the true time replaces it.
pub const UNKNOWN_RELEASE_TIME: FleetTime = FleetTime(u64::MAX);

/// The kinds of claims of which an entry keeps one, whatever the gateway.
const SHARED_CLAIM_COUNT: usize = 5;

#[derive(Serialize)]
struct Statement<'a>(&'a StopOrder, Claim);

impl Signable for Statement<'_> {
    const DOMAIN: &'static str = "nexbridge stop statement v1\0";
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Endorsement {
    claim: Claim,
    gateway_key: SignerKey,
    signature: Signature,
}

impl Endorsement {
    /// An entry keeps one countersignature per gateway, and one endorsement of each other kind.
    fn competes_with(&self, other: &Self) -> bool {
        std::mem::discriminant(&self.claim) == std::mem::discriminant(&other.claim)
            && (self.claim != Claim::Countersigned || self.gateway_key == other.gateway_key)
    }

    fn is_current(&self, parameters: &FleetParameters) -> bool {
        parameters.gateway_keys.contains(&self.gateway_key)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub order: Signed<StopOrder>,
    /// In a register, each was verified while its gateway was a current one.
    endorsements: Vec<Endorsement>,
    /// Whether the order stays valid without its operator key. A peer's value is ignored.
    pub is_certified: bool,
}

impl From<Signed<StopOrder>> for Entry {
    fn from(order: Signed<StopOrder>) -> Self {
        Self {
            order,
            endorsements: Vec::new(),
            is_certified: false,
        }
    }
}

impl Entry {
    /// For an order that this node has verified in an earlier release.
    pub fn from_stored_order(order: Signed<StopOrder>) -> Self {
        Self {
            is_certified: true,
            ..order.into()
        }
    }

    /// Returns the order with the date that decides which others supersede it.
    pub fn get_dated_order(&self) -> StopOrder {
        let mut order = self.order.value.clone();
        for endorsement in &self.endorsements {
            if let Claim::AcceptedAt(time) = endorsement.claim
                && order.state.is_stopped
            {
                order.issued_at = order.issued_at.max(time);
            }
        }
        order
    }

    pub fn supersedes(&self, other: &Self) -> bool {
        self.get_dated_order().supersedes(&other.get_dated_order())
    }

    /// Returns when a release was given, if its date does not show that.
    pub fn find_release_time(&self) -> Option<FleetTime> {
        self.endorsements
            .iter()
            .find_map(|other| match other.claim {
                Claim::ReleasedAt(Reverse(UNKNOWN_RELEASE_TIME)) => Some(FleetTime(0)),
                Claim::ReleasedAt(Reverse(time)) => Some(time),
                _ => None,
            })
    }

    /// Whether this is a release that would end `stop`, although a gateway that accepted `stop` already knew of
    /// the removal of the release's key.
    pub fn ends_stop_after_removal(&self, stop: &Self, history: &KeyHistory) -> bool {
        let order = &self.order.value;
        let is_accepted_later = |removal: &KeyRemoval| {
            stop.endorsements.iter().any(|other| {
                matches!(other.claim, Claim::AcceptedUnder(revision) if revision >= removal.revision)
            })
        };
        !order.state.is_stopped
            && stop.order.value.state.is_stopped
            && self.supersedes(stop)
            && history
                .find_removal(&order.operator_key)
                .is_some_and(is_accepted_later)
    }

    fn count_claims(&self, claim: Claim) -> usize {
        let claims = self.endorsements.iter().map(|other| other.claim);
        claims.filter(|other| *other == claim).count()
    }

    pub fn has_gateway_majority(&self, parameters: &FleetParameters) -> bool {
        self.count_claims(Claim::Countersigned) * 2 > parameters.gateway_keys.len()
    }

    pub fn has_all_gateways(&self, parameters: &FleetParameters) -> bool {
        self.count_claims(Claim::Countersigned) == parameters.gateway_keys.len()
    }

    /// Whether no removal of its key can void the order any more.
    pub fn is_final(&self, parameters: &FleetParameters) -> bool {
        self.is_certified
            && (self.count_claims(Claim::Witnessed) > 0
                || !(parameters.operator_keys).contains(&self.order.value.operator_key))
    }

    pub fn is_authentic(&self, parameters: &FleetParameters) -> bool {
        let order = &self.order.value;
        order.fleet_id == parameters.fleet_id && self.order.is_signed_by(&order.operator_key)
    }

    /// A stop needs one gateway. A release needs a majority, and so one of any half that has learned of
    /// its key's removal. An attestation counts only where that majority may be impossible to show.
    pub fn has_certificate(&self, parameters: &FleetParameters, history: &KeyHistory) -> bool {
        let order = &self.order.value;
        if order.state.is_stopped {
            return self.count_claims(Claim::Countersigned) > 0;
        }
        let needs_attestation =
            (history.find_removal_time(&order.operator_key)).is_none_or(|time| {
                Some(order.issued_at) <= history.gateways_changed_at.min(Some(time))
            });
        self.has_gateway_majority(parameters)
            || needs_attestation && self.count_claims(Claim::Attested) > 0
    }

    /// Whether the order was given after the removal of its key, to gateways that had missed the removal.
    pub fn is_revoked(&self, parameters: &FleetParameters, history: &KeyHistory) -> bool {
        let order = &self.order.value;
        !parameters.operator_keys.contains(&order.operator_key)
            && (history.find_removal_time(&order.operator_key))
                .is_some_and(|time| time < order.issued_at)
            && self.count_claims(Claim::Witnessed) == 0
    }

    /// Whether this node knows that an operator has given the order.
    pub fn is_authorized(&self, parameters: &FleetParameters) -> bool {
        self.is_certified || (parameters.operator_keys).contains(&self.order.value.operator_key)
    }

    /// Keeps `new` if it says more than the entry does, or says the same with a current key.
    fn insert_endorsement(
        &mut self,
        new: Endorsement,
        parameters: &FleetParameters,
        is_authentic: impl FnOnce(&StopOrder) -> bool,
    ) {
        let is_redundant = self.endorsements.iter().any(|old| {
            old.competes_with(&new) && (old.claim, old.is_current(parameters)) >= (new.claim, true)
        });
        if !is_redundant && new.is_current(parameters) && is_authentic(&self.order.value) {
            self.endorsements.retain(|old| !old.competes_with(&new));
            self.endorsements.push(new);
        }
    }

    /// Adds the authentic endorsements of `received`, which has the same order.
    pub fn merge_endorsements(&mut self, received: &Self, parameters: &FleetParameters) {
        let max_count = parameters.gateway_keys.len() + SHARED_CLAIM_COUNT;
        let current = (received.endorsements.iter()).filter(|new| new.is_current(parameters));
        for &new in current.take(max_count) {
            self.insert_endorsement(new, parameters, |order| {
                let (value, signature) = (Statement(order, new.claim), new.signature);
                Signed { value, signature }.is_signed_by(&new.gateway_key)
            });
        }
    }

    pub fn endorse_order(
        &mut self,
        claim: Claim,
        secret: &SecretKey,
        parameters: &FleetParameters,
    ) {
        let new = Endorsement {
            claim,
            gateway_key: secret.derive_public_keys().signing,
            signature: Signed::new(Statement(&self.order.value, claim), secret).signature,
        };
        self.insert_endorsement(new, parameters, |_| true);
    }

    /// Signs the claims of former gateways again, so that other nodes can still verify them.
    pub fn renew_endorsements(&mut self, secret: &SecretKey, parameters: &FleetParameters) {
        for old in self.endorsements.clone() {
            if !old.is_current(parameters) {
                self.endorse_order(old.claim, secret, parameters);
            }
        }
    }

    /// Former gateways count toward no certificate. Their other claims still hold.
    pub fn discard_former_votes(&mut self, parameters: &FleetParameters) {
        self.endorsements.retain(|old| {
            old.is_current(parameters)
                || !matches!(old.claim, Claim::Countersigned | Claim::Attested)
        });
    }
}
