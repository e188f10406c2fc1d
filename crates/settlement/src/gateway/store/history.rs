//! Finds a decided receipt in the state, in a pending checkpoint or in the segments.

use super::chain::{BodyLocation, DecisionCounts, ReceiptRow};
use super::checkpoint::PendingCheckpoint;
use super::disk::Disk;
use super::segment::Finding;
use super::{Database, Unavailable};
use crate::gateway::bundle::compute_short_hash;
use crate::gateway::command::build_corruption_error;
use crate::{Receipt, Sequence, decode};
use nexbridge_types::{NodeId, Signed};
use std::io;
use std::ops::Range;

/// Bounds a search for a receipt among many absent segments.
const MAX_FAILED_PROBE_COUNT: usize = 32;

struct Search {
    key: (NodeId, Sequence),
    /// The first segment whose counts cover these has the receipt.
    min_counts: DecisionCounts,
    /// The segments to try before the middle of the range, last first.
    hints: Vec<usize>,
    failed_probe_count: usize,
}

impl<D: Disk> Database<D> {
    pub(super) fn find_decided_receipt(
        &self,
        site: NodeId,
        sequence: Sequence,
    ) -> io::Result<Option<ReceiptRow>> {
        let Some(chain) = (self.state.find_chain(site)).filter(|chain| chain.is_decided(sequence))
        else {
            return Ok(None);
        };
        if let Some(row) = chain.find_row(sequence) {
            return Ok(Some(*row));
        }
        // A site asks for its receipts from the newest to the oldest, and a close for those of one interval.
        let hint = self.search_hint.get();
        let mut search = Search {
            key: (site, sequence),
            min_counts: chain.compute_min_counts(sequence),
            hints: vec![hint.saturating_sub(1), hint],
            failed_probe_count: 0,
        };
        let row = self.search_segments(&mut search, 0..self.state.segments.len());
        row.map(Some).ok_or_else(|| Unavailable.into())
    }

    fn search_segments(&self, search: &mut Search, indexes: Range<usize>) -> Option<ReceiptRow> {
        if indexes.is_empty() || search.failed_probe_count == MAX_FAILED_PROBE_COUNT {
            return None;
        }
        let hint = search.hints.pop().filter(|hint| indexes.contains(hint));
        let index = hint.unwrap_or(indexes.start.midpoint(indexes.end));
        let (earlier, later) = (indexes.start..index, index + 1..indexes.end);
        let segment = self.state.segments[index];
        let finding = match self.find_pending_checkpoint(segment.get_index()) {
            Some(checkpoint) => checkpoint.find_receipt(search.key),
            None => segment.find_receipt(&self.disk, search.key),
        };
        match finding {
            Some(Finding::Decided(row)) => {
                self.search_hint.set(index);
                Some(row)
            }
            Some(Finding::Absent(counts)) if counts.covers(search.min_counts) => {
                self.search_segments(search, earlier)
            }
            Some(Finding::Absent(_)) => self.search_segments(search, later),
            None => {
                self.report_damaged_file(segment.name);
                search.failed_probe_count += 1;
                (self.search_segments(search, later))
                    .or_else(|| self.search_segments(search, earlier))
            }
        }
    }

    fn find_pending_checkpoint(&self, segment_index: u32) -> Option<&PendingCheckpoint> {
        let first_index = self.checkpoints.front()?.segment.get_index();
        (self.checkpoints).get(segment_index.checked_sub(first_index)? as usize)
    }

    pub(super) fn read_body_bytes(&self, mut location: BodyLocation) -> io::Result<Vec<u8>> {
        while let BodyLocation::Segment { index, offset, .. } = location
            && let Some(checkpoint) = self.find_pending_checkpoint(index)
        {
            location = checkpoint.find_source(offset);
        }
        let bytes = match location {
            BodyLocation::Bundle(body) => {
                let offsets = body.offset as usize..(body.offset + body.length) as usize;
                let bytes = (self.disk.read_bundle(body.bundle, offsets))
                    .filter(|bytes| compute_short_hash(bytes) == body.checksum);
                if bytes.is_none() {
                    self.report_damaged_bundle(body.bundle);
                }
                bytes
            }
            BodyLocation::Segment {
                index,
                offset,
                length,
            } => {
                let name = self.state.segments[index as usize].name;
                let bytes = name.read_content(&self.disk, offset..offset + u64::from(length));
                if bytes.is_none() {
                    self.report_damaged_file(name);
                }
                bytes
            }
        };
        bytes.ok_or_else(|| Unavailable.into())
    }

    pub(super) fn decode_body(&self, row: &ReceiptRow) -> io::Result<Signed<Receipt>> {
        decode(&self.read_body_bytes(row.body)?)
            .ok_or_else(|| build_corruption_error(format_args!("the receipt at {:?}", row.body)))
    }
}
