//! The contract between [`crate::Settlement`] and a store. One request is outstanding at a time.

use crate::{
    Checkpoint, Identity, Interval, Keyring, SiteId, Summary, decode_checked, encode,
    encode_checked,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::RangeInclusive;

/// A sequence of entries with at most one per interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Series {
    /// Encoded [`crate::Statement`]s.
    Statements,
    /// Encoded [`crate::SavedRecord`]s.
    Records { peer: SiteId },
    /// What `owner` has sealed and left here: its statements if `subject` is `owner`, otherwise its
    /// records with `subject`.
    Backup { owner: SiteId, subject: SiteId },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub interval: Interval,
    pub bytes: Vec<u8>,
}

/// Asks for the oldest [`MAX_READ_COUNT`] entries of `series` within `intervals`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    pub series: Series,
    pub intervals: RangeInclusive<Interval>,
}

pub const MAX_READ_COUNT: usize = 5;

/// Changes that must become durable atomically.
#[derive(Clone, Debug)]
pub struct Commit {
    /// Replaces the stored summary.
    pub summary: Summary,
    /// Each replaces any entry with the same series and interval.
    pub entries: Vec<(Series, Entry)>,
}

/// The store makes `keyring` and `commit` durable, and then executes `reads`. If it cannot, it retries without
/// responding, which suspends settlement at this site.
#[derive(Clone, Debug)]
pub struct StoreRequest {
    /// Replaces the stored keyring.
    pub keyring: Option<Keyring>,
    pub commit: Option<Commit>,
    pub reads: Vec<Read>,
}

/// The state that changes too often for a commit.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoints {
    pub own: Checkpoint,
    /// The neighbors' sealed checkpoints, each with its owner.
    pub held: Vec<(SiteId, Vec<u8>)>,
}

impl Checkpoints {
    /// The length to reserve on the disk. It covers 8 neighbors and the most boundaries.
    pub const RESERVED_LENGTH: usize = 16_384;

    /// A compact copy of `own` has a checksum of its own and fits in the first sector, so a torn write
    /// loses only `held` and the older boundaries.
    pub fn to_bytes(&self, identity: Identity) -> Vec<u8> {
        let compact_bytes = encode_checked(&(identity, self.own.to_compact(1)));
        encode(&(compact_bytes, encode_checked(self)))
    }

    /// Ignores trailing bytes. Returns `None` if the first sector is damaged or was written under
    /// another `identity`.
    pub fn from_bytes(mut bytes: &[u8], identity: Identity) -> Option<Self> {
        let mut read_section = || Vec::<u8>::deserialize(&mut bytes).ok();
        let (stored_identity, own): (Identity, _) = decode_checked(&read_section()?)?;
        let complete = read_section().and_then(|section| decode_checked(&section));
        let held = Vec::new();
        (stored_identity == identity).then(|| complete.unwrap_or(Self { own, held }))
    }
}

/// Replaces the stored checkpoints, outside the order of requests and without a response.
#[derive(Clone, Debug)]
pub struct CheckpointWrite {
    pub checkpoints: Checkpoints,
    /// Whether these checkpoints, or later ones, must survive a power loss.
    pub is_synchronized: bool,
}

#[derive(Clone, Debug)]
pub enum StoreResponse {
    /// The store has opened the ledger: at the start, or empty after it found the ledger corrupt.
    /// This cancels an outstanding request.
    Opened {
        summary: Option<Box<Summary>>,
        checkpoints: Option<Box<Checkpoints>>,
        keyring: Option<Keyring>,
    },
    /// The outstanding request is complete. One list of entries per read.
    Completed(Vec<Vec<Entry>>),
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Schedule;

    #[test]
    fn damage_to_held_checkpoints_keeps_the_own_one() {
        let identity = Identity {
            fleet_id: [1; 16],
            site: 7,
            schedule: Schedule {
                origin_ms: 0,
                interval_ms: 300_000,
            },
        };
        let own = Checkpoint::deserialize(&mut &[0; 256][..]).unwrap();
        let checkpoints = Checkpoints {
            own: own.clone(),
            held: vec![(3, vec![9; 600])],
        };
        let mut bytes = checkpoints.to_bytes(identity);
        bytes.resize(Checkpoints::RESERVED_LENGTH, 0);
        assert_eq!(Checkpoints::from_bytes(&bytes, identity), Some(checkpoints));
        assert_eq!(
            Checkpoints::from_bytes(
                &bytes,
                Identity {
                    site: 8,
                    ..identity
                }
            ),
            None
        );
        bytes[512..].fill(0);
        let expected = Checkpoints {
            own: own.to_compact(1),
            held: Vec::new(),
        };
        assert_eq!(Checkpoints::from_bytes(&bytes, identity), Some(expected));
    }
}
