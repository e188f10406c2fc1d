//! The private part of a receipt, from which a site without a disk continues.
//!
//! Each statement has a key of its own and contains its predecessor's. So the newest one opens the
//! whole history, also across changes of the site's secret, and no key opens a later statement.

use crate::earlier_releases::{Version2Statement, Version3Statement};
use crate::{
    Amount, Approval, ApprovalChain, BlindingSeed, Evidence, Interval, Opening, Outage, Registers,
    Sample, decode, encode,
};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use nexbridge_types::{NodeId, SecretKey, Signed};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Each byte of the nonce is the version of a statement's encoding. Release 0.2.0 has 0, and 0.3.0 has 3.
const VERSION: u8 = 4;

/// Opens one commitment of a receipt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordSecret {
    /// Due to the site.
    pub amount: Amount,
    pub blinding_seed: BlindingSeed,
}

impl RecordSecret {
    /// The opening of the commitment that both `site` and `peer` list for their link.
    pub fn to_link_opening(&self, site: NodeId, peer: NodeId) -> Opening {
        let amount = if site < peer {
            self.amount
        } else {
            -self.amount
        };
        Opening::new(amount, &self.blinding_seed)
    }

    pub fn to_residual_opening(&self) -> Opening {
        Opening::new(self.amount, &self.blinding_seed)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// The site's weight in the receipt's intervals.
    pub weight_kwh: u32,
    /// The billed energy of each of the receipt's intervals.
    pub metered: Vec<Registers>,
    /// One per interval, or none in a statement of an earlier release. Its corrections are adjustments.
    pub evidence: Vec<Evidence>,
    /// Those of the two registers before the first interval.
    pub outages: [Outage; 2],
    /// A further adjustment. Only this changes the length of a statement with given intervals and links.
    pub approval: Option<Box<Signed<Approval>>>,
    /// Includes `approval`.
    pub approvals: ApprovalChain,
    /// Bit `i` is set if a part of `metered[i]` is an estimate that no adjustment will replace.
    #[serde(with = "postcard::fixint::le")]
    pub estimated_intervals: u32,
    /// The energy up to this sample is billed.
    pub last_sample: Sample,
    /// The sum of all records of the site, this receipt's included.
    pub position: Amount,
    /// In the order of `Receipt::links`.
    pub links: Vec<RecordSecret>,
    /// In the opening receipt, the balance that a migration carries over.
    pub residual: RecordSecret,
    /// Opens the sum of the period's receipts up to this one. `None` if the site has lost an earlier one.
    pub period_total: Option<Opening>,
    /// The lowest and the highest `weight_kwh` of the same receipts, without the opening receipt.
    pub period_weights_kwh: Option<[u32; 2]>,
    /// `None` in the opening receipt, and after one of release 0.2.0.
    pub chain_start: Option<ChainStart>,
    /// The key of the preceding statement.
    pub previous_key: StatementKey,
}

/// When a site's sequence of receipts began, or continued after the loss of its ledger. A rebuilt log
/// accepts new receipts for the intervals whose old ones have no copy left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainStart {
    /// That of the opening receipt's sample, before which no interval has energy. `filing_interval` in a continuation.
    pub sample_interval: Interval,
    /// The one in which the site built the first receipt with intervals.
    pub filing_interval: Interval,
    /// The first interval of that receipt.
    pub first_interval: Interval,
    /// Whether the log had ever been rebuilt by then. If not, no interval of the range was filed twice.
    pub follows_rebuild: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementKey([u8; 32]);

impl fmt::Debug for StatementKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("StatementKey(..)")
    }
}

/// Yields the keys of all statements that one secret of a site has sealed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StatementRoot([u8; 32]);

impl StatementRoot {
    pub fn from_secret(secret: &SecretKey) -> Self {
        Self(secret.derive_secret("nexbridge v2 statement key"))
    }

    /// Returns the key of the site's checkpoints and replicated readings, which opens no statement.
    pub(crate) fn derive_replica_key(&self) -> [u8; 32] {
        blake3::derive_key("nexbridge v3 replica key", &self.0)
    }

    pub fn derive_key(&self, statement: &SealedStatement) -> StatementKey {
        StatementKey(blake3::keyed_hash(&self.0, &statement.salt).into())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedStatement {
    /// Random, because a counter would repeat after a rollback.
    pub salt: [u8; 16],
    #[serde(with = "serde_bytes")]
    pub ciphertext: Vec<u8>,
}

/// Returns the smallest range that contains both.
pub fn merge_weight_ranges(first: [u32; 2], second: [u32; 2]) -> [u32; 2] {
    [first[0].min(second[0]), first[1].max(second[1])]
}

impl Statement {
    /// Whether bit `index` of `estimated_intervals` is set.
    pub fn is_estimated(&self, index: usize) -> bool {
        self.estimated_intervals >> index & 1 == 1
    }

    /// `salt` must be fresh, because each key encrypts one statement with a constant nonce.
    pub fn seal(&self, secret: &SecretKey, salt: [u8; 16]) -> SealedStatement {
        let mut sealed = SealedStatement {
            salt,
            ciphertext: Vec::new(),
        };
        sealed.ciphertext = ChaCha20Poly1305::new(&sealed.derive_key(secret).0.into())
            .encrypt(&[VERSION; 12].into(), &*encode(self))
            .expect("encrypting into a Vec is infallible");
        sealed
    }
}

impl SealedStatement {
    /// The most links and intervals of a receipt, with an approval, need 5,700 bytes. Gateways accept more and never
    /// decode a statement, so a later encoding can add to it without a change to them.
    pub const MAX_LENGTH: usize = 8 << 10;

    /// Returns the key if the site's secret was `secret` when it sealed this.
    pub fn derive_key(&self, secret: &SecretKey) -> StatementKey {
        StatementRoot::from_secret(secret).derive_key(self)
    }

    pub fn open(&self, key: &StatementKey) -> Option<Statement> {
        let cipher = ChaCha20Poly1305::new(&key.0.into());
        let decrypt = |version| {
            cipher
                .decrypt(&[version; 12].into(), &*self.ciphertext)
                .ok()
        };
        if let Some(bytes) = decrypt(VERSION) {
            return decode(&bytes);
        }
        if let Some(bytes) = decrypt(3) {
            return decode::<Version3Statement>(&bytes).map(Into::into);
        }
        decode::<Version2Statement>(&decrypt(0)?).map(Into::into)
    }
}
