//! The bodies of the receipts that one gateway has received at about the same time. They bypass the log, which names
//! them by a hash, and stay on the disk until a segment has them.

use serde::{Deserialize, Serialize};

/// A site cannot choose a whole bundle, nor find a second preimage of 128 bits.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct BundleId(pub [u8; 16]);

impl BundleId {
    pub fn compute(content: &[u8]) -> Self {
        Self(compute_short_hash(content))
    }
}

pub(super) fn compute_short_hash<const LENGTH: usize>(content: &[u8]) -> [u8; LENGTH] {
    *(blake3::hash(content).as_bytes().first_chunk()).expect("a hash has 32 bytes")
}

/// Where an encoded `Signed<Receipt>` is in a bundle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct BundledBody {
    pub bundle: BundleId,
    pub offset: u32,
    pub length: u32,
    pub checksum: [u8; 8],
}
