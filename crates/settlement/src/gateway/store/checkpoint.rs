//! Moves the decided receipts from the state to a segment, and writes the rest of the state to a file. Once both are
//! durable, they replace the log's commands and their bundles.

use super::chain::{BodyLocation, ReceiptRow};
use super::disk::{Disk, Presence};
use super::file::FileWriter;
use super::file_name::{FileKind, FileName};
use super::segment::{
    Finding, IndexEntry, Segment, append_record_header, compute_index_length, search_entries,
};
use super::state::State;
use super::{Database, Unavailable};
use crate::gateway::bundle::compute_short_hash;
use crate::gateway::command::build_corruption_error;
use crate::{Period, Sequence, decode, encode};
use nexbridge_log::{Position, Snapshot};
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};
use std::io;

/// What one step writes per pending checkpoint, in about 20 ms. Applying entries produces less.
const MAX_STEP_LENGTH: usize = 4 << 20;
/// Without another gateway, nothing else replaces a damaged page of the state.
const STATE_COPY_COUNT: u64 = 2;

/// The content of a [`Snapshot`]. A gateway votes only with both files.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(in crate::gateway) struct SnapshotFiles {
    pub state: FileName,
    pub newest_segment: FileName,
}

impl SnapshotFiles {
    pub fn decode(content: &[u8]) -> io::Result<Self> {
        decode(content).ok_or_else(|| build_corruption_error("the snapshot's list of files"))
    }

    pub(super) fn read_state(&self, disk: &impl Disk) -> io::Result<State> {
        let length = self.state.content_length / STATE_COPY_COUNT;
        let read_copy =
            |index| (self.state).read_content(disk, index * length..(index + 1) * length);
        let bytes = (0..STATE_COPY_COUNT).find_map(read_copy);
        (bytes.and_then(|bytes| decode(&bytes))).ok_or_else(|| build_corruption_error(self.state))
    }
}

/// A checkpoint whose files are not yet complete.
pub(super) struct PendingCheckpoint {
    position: Position,
    pub segment: Segment,
    entries: Vec<IndexEntry>,
    /// One per entry, with the location of its body before the checkpoint.
    rows: Vec<ReceiptRow>,
    /// The written index entries, and then the written records.
    written_count: usize,
    segment_writer: FileWriter,
    /// `None` if a later checkpoint has made the snapshot unnecessary.
    state: Option<PendingState>,
}

struct PendingState {
    bytes: Vec<u8>,
    written_length: usize,
    writer: FileWriter,
}

impl PendingCheckpoint {
    fn new(state: &mut State, position: Position, open_period: Period) -> Self {
        let index = state.segments.len() as u32;
        let mut receipt_count = 0;
        for chain in state.chains.values_mut() {
            chain.drop_rows(state.checkpoint.0);
            receipt_count += chain.rows.len();
        }
        let mut entries = Vec::with_capacity(receipt_count);
        let mut rows = Vec::with_capacity(receipt_count);
        let mut offset = compute_index_length(receipt_count as u64);
        // The locations name the bodies: by their bundles' hashes, or through the previous segment's name.
        let mut identity = encode(&(position, state.segments.last()));
        for (&site, chain) in &mut state.chains {
            for row in &mut chain.rows {
                entries.push(IndexEntry {
                    site,
                    sequence: row.acknowledgement.sequence,
                    counts: chain.counts,
                    offset,
                });
                rows.push(*row);
                let length = row.body.get_length();
                offset += append_record_header(row, &mut identity);
                identity = postcard::to_extend(&row.body, identity).expect("a Vec grows");

                row.body = BodyLocation::Segment {
                    index,
                    offset,
                    length,
                };
                offset += u64::from(length);
            }
            chain.drop_rows(position.index);
        }
        // A period's files may leave for cold storage while later periods are unclosed.
        let periods = rows.iter().map(|row| row.acknowledgement.period);
        let period = periods.fold(state.checkpoint.1, Period::max);
        let name = FileName {
            kind: FileKind::Segment { index, period },
            id: compute_short_hash(&identity),
            content_length: offset,
        };
        let segment = Segment {
            name,
            receipt_count: receipt_count as u64,
        };
        state.segments.push(segment);
        state.checkpoint = (position.index, open_period.max(state.checkpoint.1));
        state.decided_count = 0;
        Self {
            position,
            segment,
            entries,
            rows,
            written_count: 0,
            segment_writer: FileWriter::new(name),
            state: Some(PendingState::new(state)),
        }
    }

    pub fn find_receipt(&self, key: (NodeId, Sequence)) -> Option<Finding> {
        search_entries(&self.entries, key, |index| Some(self.rows[index]))
    }

    /// Returns the earlier location of the body at `offset` of the segment.
    pub fn find_source(&self, offset: u64) -> BodyLocation {
        self.rows[self.entries.partition_point(|entry| entry.offset < offset) - 1].body
    }
}

impl PendingState {
    fn new(state: &State) -> Self {
        let bytes = encode(state);
        let name = FileName {
            kind: FileKind::State,
            id: compute_short_hash(&bytes),
            content_length: STATE_COPY_COUNT * bytes.len() as u64,
        };
        Self {
            bytes,
            written_length: 0,
            writer: FileWriter::new(name),
        }
    }

    /// Returns whether the file is complete.
    fn continue_writing(&mut self, disk: &mut impl Disk, max_length: usize) -> io::Result<bool> {
        if disk.find_file(self.writer.name) == Presence::Present {
            return Ok(true);
        }
        let length = self.writer.name.content_length as usize;
        while self.written_length < length && self.writer.buffer.len() < max_length {
            let remainder = &self.bytes[self.written_length % self.bytes.len()..];
            let part = &remainder[..remainder.len().min(max_length)];
            self.writer.buffer.extend_from_slice(part);
            self.written_length += part.len();
        }
        self.writer.flush_buffer(disk)
    }
}

impl<D: Disk> Database<D> {
    /// `position` is that of the last applied entry.
    pub fn begin_checkpoint(&mut self, position: Position, open_period: Period) {
        if let Some(superseded) = self.checkpoints.iter_mut().skip(1).next_back() {
            superseded.state = None;
        }
        let checkpoint = PendingCheckpoint::new(&mut self.state, position, open_period);
        self.checkpoints.push_back(checkpoint);
    }

    /// Does a bounded amount of work. Returns whether a further call would do more at once.
    pub fn continue_checkpoints(&mut self) -> io::Result<bool> {
        let max_length = MAX_STEP_LENGTH * self.checkpoints.len().min(4);
        let Some(mut checkpoint) = self.checkpoints.pop_front() else {
            return Ok(false);
        };
        let outcome = self.continue_checkpoint(&mut checkpoint, max_length);
        let name = checkpoint.segment.name;
        if !matches!(outcome, Ok(true)) {
            self.checkpoints.push_front(checkpoint);
        }
        if Unavailable::catch(outcome)?.is_none() {
            // The other gateways may have replaced the damaged bundle with this segment.
            self.report_damaged_file(name);
            return Ok(false);
        }
        Ok(!self.checkpoints.is_empty())
    }

    /// Returns whether it is complete.
    fn continue_checkpoint(
        &mut self,
        checkpoint: &mut PendingCheckpoint,
        max_length: usize,
    ) -> io::Result<bool> {
        let newest_segment = checkpoint.segment.name;
        if self.disk.find_file(newest_segment) != Presence::Present {
            self.continue_segment(checkpoint, max_length)?;
            return Ok(false);
        }
        let Some(state) = &mut checkpoint.state else {
            return Ok(true);
        };
        if !state.continue_writing(&mut self.disk, max_length)? {
            return Ok(false);
        }
        let files = SnapshotFiles {
            state: state.writer.name,
            newest_segment,
        };
        self.compact_log(Snapshot {
            position: checkpoint.position,
            content: encode(&files),
        })?;
        Ok(true)
    }

    fn continue_segment(
        &mut self,
        checkpoint: &mut PendingCheckpoint,
        max_length: usize,
    ) -> io::Result<()> {
        let (writer, receipt_count) = (&mut checkpoint.segment_writer, checkpoint.rows.len());
        if checkpoint.written_count == 2 * receipt_count && writer.buffer.is_empty() {
            // The finished file has vanished.
            (*writer, checkpoint.written_count) = (FileWriter::new(writer.name), 0);
        }
        while checkpoint.written_count < 2 * receipt_count && writer.buffer.len() < max_length {
            match checkpoint.written_count.checked_sub(receipt_count) {
                None => {
                    checkpoint.entries[checkpoint.written_count].append_bytes(&mut writer.buffer)
                }
                Some(index) => {
                    let row = &checkpoint.rows[index];
                    let body = self.read_body_bytes(row.body)?;
                    append_record_header(row, &mut writer.buffer);
                    writer.buffer.extend(body);
                }
            }
            checkpoint.written_count += 1;
        }
        if writer.flush_buffer(&mut self.disk)? {
            self.damage.get_mut().files.remove(&writer.name);
        }
        Ok(())
    }
}
