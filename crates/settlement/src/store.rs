//! The contract between a site's state machine and its store. One request is outstanding at a time.

use crate::transport::{LogReplica, LogReplicaKey};
use crate::{Amount, Entry, Interval, Reading, Sample, Sequence, StatementKey};
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// A store reports at most this many gaps, from the newest on.
pub const MAX_GAP_COUNT: usize = 64;

/// What a first-version ledger hands to the opening receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Migration {
    /// The registers of the last statement, at the end of its interval.
    pub last_sample: Sample,
    /// The pending records plus the carried balance, at the old tariff.
    pub balance: Amount,
}

/// Sequence numbers that are absent from the store although a later one is saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub sequences: Range<Sequence>,
    /// `Statement::previous_key` of the entry after them.
    pub statement_key: StatementKey,
}

impl Gap {
    /// `predecessor` is the saved sequence number before `successor`. Returns `None` if they are
    /// consecutive, or if the history before `successor` cannot be decrypted.
    pub fn find_between(predecessor: Option<Sequence>, successor: &Entry) -> Option<Self> {
        let sequences = predecessor.map_or(0, |sequence| sequence + 1)..successor.get_sequence();
        if sequences.is_empty() {
            return None;
        }
        Some(Self {
            sequences,
            statement_key: successor.open_statement()?.previous_key,
        })
    }
}

/// What a neighbor's replica contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReplicaSlot {
    Reading(Interval),
    StatementKeys,
    KeyShares,
    /// By the parity of the sequence number, because the saved or the pending receipt may be the newest.
    Checkpoint(bool),
}

/// The neighbor that owns a replica, and its slot.
pub type ReplicaKey = (NodeId, ReplicaSlot);
/// `None` deletes a replica.
pub type ReplicaChanges = BTreeMap<ReplicaKey, Option<Vec<u8>>>;

/// What the store holds at a start. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    /// The acknowledged entry with the highest sequence number.
    pub last_saved: Option<Entry>,
    /// The entry without an acknowledgement, if it is newer than `last_saved`.
    pub pending: Option<Entry>,
    /// Those from `last_saved`'s `next_interval` on, sorted by interval.
    pub readings: Vec<Reading>,
    pub undated_sample: Option<Sample>,
    pub gaps: Vec<Gap>,
    pub replicas: BTreeMap<ReplicaKey, Vec<u8>>,
    /// Used only for an opening receipt.
    pub migration: Option<Migration>,
    /// Whether the store is a restored backup, which may lack the newest receipts.
    pub is_restored: bool,
    /// Whether the store was found empty or old, and the site has built no receipt since.
    pub has_lost_readings: bool,
    pub log_replicas: Vec<LogReplica>,
}

/// Changes that must become durable atomically, with one fsync.
#[derive(Clone, Debug, Default)]
pub struct StoreRequest {
    /// Each replaces the reading of its interval. The newest may be of an interval that has not ended.
    pub readings: Vec<Reading>,
    /// In order. Each replaces a pending entry with its sequence number, and never an acknowledged one.
    /// An acknowledged entry also deletes older pending entries, the undated sample, and the readings
    /// before its `next_interval`.
    pub entries: Vec<Entry>,
    /// Replaces the sample that was read without the fleet time. Its `time` is the wall clock's.
    pub undated_sample: Option<Sample>,
    pub replicas: ReplicaChanges,
    /// Clears `StoredState::is_restored`.
    pub has_newest_receipt: bool,
    /// Replaces `StoredState::has_lost_readings`.
    pub has_lost_readings: Option<bool>,
    /// Asks for this acknowledged entry, after the changes.
    pub read_sequence: Option<Sequence>,
    /// Each replaces the replica with its key. They need not be atomic with the other changes.
    pub log_replicas: Vec<LogReplica>,
}

#[derive(Clone, Debug)]
pub enum StoreResponse {
    /// The store has opened: at the start, or with the intact part of corrupt contents. This cancels
    /// an outstanding request.
    Opened(Box<StoredState>),
    /// The outstanding request is durable. A store that fails retries without a response.
    Stored {
        gaps: Vec<Gap>,
        /// The answer to `read_sequence`, if the store has that entry.
        entry: Option<Box<Entry>>,
    },
}

/// The store of simulations and tests, and the reference for real ones.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    pub entries: BTreeMap<Sequence, Entry>,
    pub readings: BTreeMap<Interval, Reading>,
    pub undated_sample: Option<Sample>,
    pub replicas: BTreeMap<ReplicaKey, Vec<u8>>,
    pub is_restored: bool,
    pub has_lost_readings: bool,
    pub migration: Option<Migration>,
    pub log_replicas: BTreeMap<LogReplicaKey, LogReplica>,
}

impl MemoryStore {
    pub fn read_state(&self) -> StoredState {
        let newest = self.entries.values().next_back();
        StoredState {
            last_saved: self.list_saved_entries().next_back().cloned(),
            pending: (newest.filter(|entry| entry.acknowledgement.is_none())).cloned(),
            readings: self.readings.values().copied().collect(),
            undated_sample: self.undated_sample,
            gaps: self.list_gaps(),
            replicas: self.replicas.clone(),
            migration: self.migration,
            is_restored: self.is_restored,
            has_lost_readings: self.has_lost_readings,
            log_replicas: self.log_replicas.values().cloned().collect(),
        }
    }

    pub fn execute_request(&mut self, request: StoreRequest) -> StoreResponse {
        for replica in request.log_replicas {
            if replica.is_deletion() {
                self.log_replicas.remove(&replica.key);
            } else {
                self.log_replicas.insert(replica.key, replica);
            }
        }
        for reading in request.readings {
            self.readings.insert(reading.interval, reading);
        }
        for entry in request.entries {
            let sequence = entry.get_sequence();
            if self.find_saved_entry(sequence).is_some() {
                continue;
            }
            if let Some(acknowledgement) = &entry.acknowledgement {
                let next_interval = acknowledgement.value.next_interval;
                self.undated_sample = None;
                (self.readings).retain(|&interval, _| interval >= next_interval);
                (self.entries)
                    .retain(|&other, entry| other > sequence || entry.acknowledgement.is_some());
            }
            self.entries.insert(sequence, entry);
        }
        self.undated_sample = request.undated_sample.or(self.undated_sample);
        for (key, bytes) in request.replicas {
            match bytes {
                Some(bytes) => self.replicas.insert(key, bytes),
                None => self.replicas.remove(&key),
            };
        }
        self.is_restored &= !request.has_newest_receipt;
        self.has_lost_readings = request.has_lost_readings.unwrap_or(self.has_lost_readings);
        let entry = (request.read_sequence).and_then(|sequence| self.find_saved_entry(sequence));
        StoreResponse::Stored {
            gaps: self.list_gaps(),
            entry: entry.cloned().map(Box::new),
        }
    }

    pub fn list_saved_entries(&self) -> impl DoubleEndedIterator<Item = &Entry> {
        (self.entries.values()).filter(|entry| entry.acknowledgement.is_some())
    }

    fn find_saved_entry(&self, sequence: Sequence) -> Option<&Entry> {
        (self.entries.get(&sequence)).filter(|entry| entry.acknowledgement.is_some())
    }

    fn list_gaps(&self) -> Vec<Gap> {
        let gaps = self.list_saved_entries().rev().filter_map(|entry| {
            let predecessor = self.entries.range(..entry.get_sequence()).next_back();
            Gap::find_between(predecessor.map(|(sequence, _)| *sequence), entry)
        });
        gaps.take(MAX_GAP_COUNT).collect()
    }
}
