//! The state that follows from the log alone. It is in memory, and a snapshot is its encoding.
//!
//! A new kind of state needs only a `Table` in `tables.rs`.

use super::chain::{Chain, ReceiptRow};
use super::segment::Segment;
use crate::{Period, Sequence};
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;

/// A checkpoint at a deadline needs this many new receipts or entries, unless a period has ended. That makes
/// segments of at least 30 MB in a large fleet, and bounds the replay at a start.
const MIN_SEGMENT_RECEIPT_COUNT: u64 = 1 << 15;
const MIN_CHECKPOINT_ENTRY_COUNT: u64 = 1 << 13;
/// Without a deadline, as in a restoration, a checkpoint follows at this multiple of those numbers.
const OVERDUE_FACTOR: u64 = 4;

/// A table's number, and a row's key in it.
pub(in crate::gateway) type RowKey = (u8, [u32; 2]);

#[derive(Default, Serialize, Deserialize)]
pub(in crate::gateway) struct State {
    pub rows: BTreeMap<RowKey, ByteBuf>,
    pub(super) chains: BTreeMap<NodeId, Chain>,
    /// One per checkpoint.
    pub(super) segments: Vec<Segment>,
    /// The log index of the last checkpoint, and the oldest period without its last deadline at that time.
    pub(super) checkpoint: (u64, Period),
    /// The receipts that were decided since then.
    pub(super) decided_count: u64,
}

impl State {
    pub fn get_chains(&self) -> &BTreeMap<NodeId, Chain> {
        &self.chains
    }

    pub fn find_chain(&self, site: NodeId) -> Option<&Chain> {
        self.chains.get(&site)
    }

    /// Returns the row of the newest receipt of `site`.
    pub fn find_last_receipt(&self, site: NodeId) -> Option<ReceiptRow> {
        self.find_chain(site).map(|chain| *chain.get_last_row())
    }

    pub fn is_decided(&self, site: NodeId, sequence: Sequence) -> bool {
        self.find_chain(site)
            .is_some_and(|chain| chain.is_decided(sequence))
    }

    /// Adds `row`, or replaces the undecided one with its site and sequence.
    pub fn insert_receipt(&mut self, row: ReceiptRow) {
        self.decided_count += u64::from(row.is_decided());
        let chain = self.chains.entry(row.acknowledgement.site).or_default();
        chain.insert_row(row);
    }

    /// All gateways must agree on this, because they write the same files. `open_period` is `None` unless the entry
    /// `log_index` was a deadline, after which a gateway is idle and few receipts are undecided.
    pub fn is_checkpoint_due(&self, log_index: u64, open_period: Option<Period>) -> bool {
        let (last_index, last_period) = self.checkpoint;
        let factor = if open_period.is_some() {
            1
        } else {
            OVERDUE_FACTOR
        };
        // A segment repeats a receipt of each site without a new one.
        let min_receipt_count = MIN_SEGMENT_RECEIPT_COUNT.max(self.chains.len() as u64 * 3 / 4);
        open_period > Some(last_period)
            || self.decided_count >= factor * min_receipt_count
            || log_index - last_index >= factor * MIN_CHECKPOINT_ENTRY_COUNT
    }
}
