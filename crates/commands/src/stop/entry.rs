//! One order with the gateways' countersignatures.

use super::dated_claim::DatedClaim;
use super::keyring::{Keyring, Voters, VotersId};
use super::order::{MAX_STOP_COUNT, Order, OrderId};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::{Signable, Signature, is_valid_signature, sign_bytes};
use nexbridge_types::{FleetTime, SecretKey};
use serde::{Deserialize, Serialize};

/// What a gateway states about an order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Claim {
    /// It has held the order as a valid one while these were the gateways.
    Held(VotersId),
    /// It has taken the stop from the operator under this manifest revision. `time` is only displayed.
    Accepted {
        revision: u64,
        time: FleetTime,
    },
    Dated(DatedClaim),
}

#[derive(Serialize)]
struct Statement(OrderId, Claim);

impl Signable for Statement {
    const DOMAIN: &'static str = "nexbridge stop statement v2\0";
}

impl Claim {
    fn to_signed_bytes(self, order: &Order) -> Vec<u8> {
        match self {
            Self::Dated(claim) => claim.to_signed_bytes(order),
            _ => Statement(order.compute_id(), self).to_signed_bytes(),
        }
    }

    /// Of a gateway's competing claims an entry keeps the greatest, which bounds its size.
    fn competes_with(self, other: Self) -> bool {
        use DatedClaim::AcceptedAt;
        self == other
            || matches!(
                (self, other),
                (Self::Accepted { .. }, Self::Accepted { .. })
                    | (Self::Dated(AcceptedAt(_)), Self::Dated(AcceptedAt(_)))
            )
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Countersignature {
    pub claim: Claim,
    pub gateway_key: SignerKey,
    pub signature: Signature,
}

impl Countersignature {
    fn is_vote_of(&self, voters: &Voters) -> bool {
        let claims = [
            Claim::Held(voters.id),
            Claim::Dated(DatedClaim::Countersigned),
        ];
        claims.contains(&self.claim) && voters.keys.contains(&self.gateway_key)
    }

    /// Whether an entry with `order` has a use for it.
    fn is_relevant(&self, order: &Order, keyring: &Keyring) -> bool {
        let is_about_stop = matches!(
            self.claim,
            Claim::Accepted { .. } | Claim::Dated(DatedClaim::AcceptedAt(_))
        );
        keyring.known_voters.iter().any(|voters| {
            self.is_vote_of(voters)
                || is_about_stop
                    && order.is_restriction()
                    && voters.keys.contains(&self.gateway_key)
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Entry {
    pub order: Order,
    signature: Signature,
    /// In a register they are verified and sorted.
    countersignatures: Vec<Countersignature>,
}

impl Entry {
    pub fn new(
        order: Order,
        signature: Signature,
        countersignatures: Vec<Countersignature>,
    ) -> Self {
        Self {
            order,
            signature,
            countersignatures,
        }
    }

    /// Returns the order without countersignatures, if its own signature is valid.
    pub fn verify_order(&self, keyring: &Keyring) -> Option<Self> {
        let order = &self.order;
        let is_authentic = order.get_fleet_id() == keyring.fleet_id
            && order.get_named_orders().len() <= MAX_STOP_COUNT
            && is_valid_signature(
                order.to_signed_bytes(),
                self.signature,
                &order.get_operator_key(),
            );
        is_authentic.then(|| Self::new(order.clone(), self.signature, Vec::new()))
    }

    pub fn get_countersignatures(&self) -> &[Countersignature] {
        &self.countersignatures
    }

    pub fn has_majority(&self, voters: &Voters) -> bool {
        let has_voted = |key: &&SignerKey| {
            (self.countersignatures.iter())
                .any(|own| own.gateway_key == **key && own.is_vote_of(voters))
        };
        voters.keys.iter().filter(has_voted).count() * 2 > voters.keys.len()
    }

    /// Whether a majority of the current gateways, or of those of an earlier revision, has countersigned it.
    pub fn is_certified(&self, keyring: &Keyring) -> bool {
        (keyring.known_voters.iter()).any(|voters| self.has_majority(voters))
    }

    /// Yields the revision and the time of each acceptance. A stop of a version up to 0.3.0 has none.
    pub fn iterate_acceptances(&self) -> impl Iterator<Item = (u64, FleetTime)> {
        (self.countersignatures.iter()).filter_map(|own| match own.claim {
            Claim::Accepted { revision, time } => Some((revision, time)),
            _ => None,
        })
    }

    /// Whether a countersignature of `claim` would say more than the entry does. A majority of the current
    /// gateways replaces the votes of former ones.
    fn lacks_claim(&self, gateway_key: SignerKey, claim: Claim, keyring: &Keyring) -> bool {
        let voters = &keyring.current_voters;
        let is_replaced =
            matches!(claim, Claim::Held(id) if id != voters.id) && self.has_majority(voters);
        !is_replaced
            && !self.countersignatures.iter().any(|own| {
                own.gateway_key == gateway_key
                    && own.claim.competes_with(claim)
                    && own.claim >= claim
            })
    }

    fn insert_countersignature(&mut self, new: Countersignature, keyring: &Keyring) {
        (self.countersignatures).retain(|own| {
            own.gateway_key != new.gateway_key || !own.claim.competes_with(new.claim)
        });
        self.countersignatures.push(new);
        (self.countersignatures).sort_by_key(|own| (own.claim, own.gateway_key.0));
        let voters = &keyring.current_voters;
        if self.has_majority(voters) {
            (self.countersignatures)
                .retain(|own| !matches!(own.claim, Claim::Held(id) if id != voters.id));
        }
    }

    /// Adds the countersignatures of `received`, which has the same order, up to the first forged one. Returns
    /// whether any was new.
    pub fn merge_countersignatures(&mut self, received: &Self, keyring: &Keyring) -> bool {
        let mut has_changed = false;
        for &new in &received.countersignatures {
            if !new.is_relevant(&self.order, keyring)
                || !self.lacks_claim(new.gateway_key, new.claim, keyring)
            {
                continue;
            }
            let bytes = new.claim.to_signed_bytes(&self.order);
            if !is_valid_signature(bytes, new.signature, &new.gateway_key) {
                break;
            }
            self.insert_countersignature(new, keyring);
            has_changed = true;
        }
        has_changed
    }

    /// Returns whether the claim is new. A gateway that is retired or rekeyed has no vote.
    pub fn countersign_order(
        &mut self,
        claim: Claim,
        signer: &Countersigner,
        keyring: &Keyring,
    ) -> bool {
        let has_vote = keyring.current_voters.keys.contains(&signer.key);
        if !matches!(claim, Claim::Accepted { .. }) && !has_vote
            || !self.lacks_claim(signer.key, claim, keyring)
        {
            return false;
        }
        let new = Countersignature {
            claim,
            gateway_key: signer.key,
            signature: sign_bytes(&claim.to_signed_bytes(&self.order), &signer.secret),
        };
        self.insert_countersignature(new, keyring);
        true
    }
}

/// A gateway's key pair.
pub struct Countersigner {
    secret: SecretKey,
    key: SignerKey,
}

impl Countersigner {
    pub fn new(secret: SecretKey) -> Self {
        let key = secret.derive_public_keys().signing;
        Self { secret, key }
    }
}
