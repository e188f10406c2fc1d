//! Flow records, their signed bytes and their hash chain.

use crate::{Interval, SiteId, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signature, VerifyingKey};
use nexbridge_types::keys::SignerKey;

const RECORD_DOMAIN: &[u8] = b"nexbridge flow record v1\0";

pub type Hash = [u8; 32];

/// What one site owes a neighbor for one interval. The field order is the signed format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct FlowRecord {
    pub fleet_id: [u8; 16],
    /// The counterparty with the lower id.
    pub site_a: SiteId,
    pub site_b: SiteId,
    pub interval: Interval,
    /// Positive means that `site_a` is paid.
    pub energy_wh: i64,
    pub tariff_micros_per_kwh: i64,
    /// The hash of the link's preceding record, or all zero for its first.
    pub previous_hash: Hash,
}

impl FlowRecord {
    pub fn to_signed_bytes(&self) -> Vec<u8> {
        [RECORD_DOMAIN, &encode(self)].concat()
    }

    pub fn compute_hash(&self) -> Hash {
        blake3::hash(&self.to_signed_bytes()).into()
    }

    pub fn is_signed_by(&self, signer: &SignerKey, signature: &[u8; 64]) -> bool {
        let signature = Signature::from_bytes(signature);
        VerifyingKey::from_bytes(&signer.0)
            .and_then(|key| key.verify_strict(&self.to_signed_bytes(), &signature))
            .is_ok()
    }

    pub fn get_counterparty(&self, site: SiteId) -> SiteId {
        if site == self.site_a {
            self.site_b
        } else {
            self.site_a
        }
    }

    /// The energy for which `site` is paid.
    pub fn get_receivable_wh(&self, site: SiteId) -> i64 {
        if site == self.site_a {
            self.energy_wh
        } else {
            self.energy_wh.saturating_neg()
        }
    }

    /// The money that `site` is paid, in billionths of the currency unit. It involves no rounding.
    pub fn get_receivable_nanos(&self, site: SiteId) -> i128 {
        i128::from(self.get_receivable_wh(site)) * i128::from(self.tariff_micros_per_kwh)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedRecord {
    pub record: FlowRecord,
    pub signature_a: [u8; 64],
    pub signature_b: [u8; 64],
}

/// A record that both counterparties have stored durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SavedRecord {
    pub signed: SignedRecord,
    /// The fleet time at which this was established, if the site knew the time. Not signed.
    pub saved_at_ms: Option<u64>,
}
