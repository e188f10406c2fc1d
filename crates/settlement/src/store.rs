//! The contract between [`crate::Settlement`] and a store. One request is outstanding at a time.

use crate::{Checkpoint, Interval, SiteId, Summary};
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

/// The store makes `commit` durable, and then executes `reads`. If it cannot, it retries without
/// responding, which suspends settlement at this site.
#[derive(Clone, Debug)]
pub struct StoreRequest {
    pub commit: Option<Commit>,
    pub reads: Vec<Read>,
}

/// Replaces the stored checkpoint, outside the order of requests and without a response.
#[derive(Clone, Copy, Debug)]
pub struct CheckpointWrite {
    pub checkpoint: Checkpoint,
    /// Whether this checkpoint, or a later one, must survive a power loss.
    pub is_synchronized: bool,
}

#[derive(Clone, Debug)]
pub enum StoreResponse {
    /// The store has opened the ledger: at the start, or empty after it found the ledger corrupt.
    /// This cancels an outstanding request.
    Opened {
        summary: Option<Box<Summary>>,
        checkpoint: Option<Box<Checkpoint>>,
    },
    /// The outstanding request is complete. One list of entries per read.
    Completed(Vec<Vec<Entry>>),
}
