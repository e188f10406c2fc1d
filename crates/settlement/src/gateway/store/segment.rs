//! A segment has the receipts that were decided between two checkpoints. It also repeats those that the state still
//! refers to, so the newest segment has the newest receipt of every site.
//!
//! Its content is an index with one fixed-size entry per receipt, sorted by site and sequence, and then the receipts
//! in that order, each as a record header and its body.

use super::chain::{BodyLocation, DecisionCounts, DecisionId, ReceiptRow};
use super::disk::Disk;
use super::file_name::{FileKind, FileName};
use crate::{Acknowledgement, Sequence};
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};

const ENTRY_LENGTH: u64 = 24;
/// A search reads this many entries at once. They fit a page.
const MAX_SCANNED_ENTRY_COUNT: u64 = 128;
const MAX_RECORD_HEADER_LENGTH: u64 = 256;

/// The acknowledgement, its decision and the length of the body.
type RecordHeader = (Acknowledgement, Option<DecisionId>, u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Segment {
    pub name: FileName,
    pub receipt_count: u64,
}

#[derive(Clone, Copy)]
pub(super) struct IndexEntry {
    pub site: NodeId,
    pub sequence: Sequence,
    /// The site's, at the segment's checkpoint.
    pub counts: DecisionCounts,
    /// Of the record header.
    pub offset: u64,
}

impl IndexEntry {
    pub fn get_key(&self) -> (NodeId, Sequence) {
        (self.site, self.sequence)
    }

    pub fn append_bytes(&self, bytes: &mut Vec<u8>) {
        let DecisionCounts {
            end_sequence,
            late_count,
        } = self.counts;
        let numbers = [self.site.0, self.sequence, end_sequence, late_count];
        bytes.extend(numbers.map(u32::to_le_bytes).as_flattened());
        bytes.extend(self.offset.to_le_bytes());
    }

    fn parse(bytes: &[u8; ENTRY_LENGTH as usize]) -> Self {
        let get_number = |index: usize| u32::from_le_bytes(bytes.as_chunks().0[index]);
        Self {
            site: NodeId(get_number(0)),
            sequence: get_number(1),
            counts: DecisionCounts {
                end_sequence: get_number(2),
                late_count: get_number(3),
            },
            offset: u64::from_le_bytes(bytes.as_chunks().0[2]),
        }
    }
}

/// What a segment says about a receipt.
pub(super) enum Finding {
    Decided(ReceiptRow),
    /// With the counts of its site.
    Absent(DecisionCounts),
}

pub(super) fn compute_index_length(receipt_count: u64) -> u64 {
    receipt_count * ENTRY_LENGTH
}

/// Returns the header's length.
pub(super) fn append_record_header(row: &ReceiptRow, bytes: &mut Vec<u8>) -> u64 {
    let header: RecordHeader = (row.acknowledgement, row.decision, row.body.get_length());
    let mut buffer = [0; MAX_RECORD_HEADER_LENGTH as usize];
    let encoded = postcard::to_slice(&header, &mut buffer).expect("a record header fits");
    bytes.extend_from_slice(encoded);
    encoded.len() as u64
}

/// `entries` are consecutive, and include both neighbors of `key` if it is absent. `read_row` takes an index into them.
pub(super) fn search_entries(
    entries: &[IndexEntry],
    key: (NodeId, Sequence),
    read_row: impl FnOnce(usize) -> Option<ReceiptRow>,
) -> Option<Finding> {
    let index = match entries.binary_search_by_key(&key, IndexEntry::get_key) {
        Ok(index) => {
            let row = read_row(index)?;
            if row.is_decided() {
                return Some(Finding::Decided(row));
            }
            index
        }
        Err(index) => index,
    };
    let mut neighbors = entries.iter().skip(index.saturating_sub(1)).take(2);
    let counts = (neighbors.find(|entry| entry.site == key.0)).map(|entry| entry.counts);
    Some(Finding::Absent(counts.unwrap_or_default()))
}

impl Segment {
    pub fn get_index(&self) -> u32 {
        let FileKind::Segment { index, .. } = self.name.kind else {
            unreachable!("{} is no segment", self.name);
        };
        index
    }

    fn read_entries(
        &self,
        disk: &impl Disk,
        first_index: u64,
        count: u64,
    ) -> Option<Vec<IndexEntry>> {
        let offsets = first_index * ENTRY_LENGTH..(first_index + count) * ENTRY_LENGTH;
        let bytes = self.name.read_content(disk, offsets)?;
        Some(bytes.as_chunks().0.iter().map(IndexEntry::parse).collect())
    }

    /// Returns `None` if a page is damaged or missing.
    pub fn find_receipt(&self, disk: &impl Disk, key: (NodeId, Sequence)) -> Option<Finding> {
        // Each bound stays in the range, so that the neighbors of `key` do.
        let (mut start, mut end) = (0, self.receipt_count);
        while end - start > MAX_SCANNED_ENTRY_COUNT {
            let middle = start.midpoint(end);
            if self.read_entries(disk, middle, 1)?[0].get_key() <= key {
                start = middle;
            } else {
                end = middle + 1;
            }
        }
        let entries = self.read_entries(disk, start, end - start)?;
        search_entries(&entries, key, |index| {
            self.read_row(disk, entries[index].offset)
        })
    }

    fn read_row(&self, disk: &impl Disk, offset: u64) -> Option<ReceiptRow> {
        let end = (offset + MAX_RECORD_HEADER_LENGTH).min(self.name.content_length);
        let bytes = self.name.read_content(disk, offset..end)?;
        let (header, remainder): (RecordHeader, _) = postcard::take_from_bytes(&bytes).ok()?;
        let (acknowledgement, decision, length) = header;
        let body = BodyLocation::Segment {
            index: self.get_index(),
            offset: end - remainder.len() as u64,
            length,
        };
        Some(ReceiptRow {
            body,
            acknowledgement,
            decision,
        })
    }
}
