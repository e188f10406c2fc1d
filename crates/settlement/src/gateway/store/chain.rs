//! What the state keeps of one site's receipts. Its size does not depend on their number.

use crate::gateway::bundle::BundledBody;
use crate::{Acknowledgement, Interval, Period, Sequence};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::gateway) enum BodyLocation {
    Bundle(BundledBody),
    Segment {
        index: u32,
        offset: u64,
        length: u32,
    },
}

impl BodyLocation {
    pub fn get_length(self) -> u32 {
        match self {
            Self::Bundle(BundledBody { length, .. }) | Self::Segment { length, .. } => length,
        }
    }
}

/// Names one of the acknowledgements that a log entry has decided.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::gateway) struct DecisionId {
    pub log_index: u64,
    pub acknowledgement_index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::gateway) struct ReceiptRow {
    pub body: BodyLocation,
    /// Its `matched_links` are meaningless until the decision.
    pub acknowledgement: Acknowledgement,
    pub decision: Option<DecisionId>,
}

impl ReceiptRow {
    pub fn is_decided(&self) -> bool {
        self.decision.is_some()
    }
}

/// The newest decided receipt of a period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::gateway) struct PeriodReceipt {
    pub period: Period,
    pub sequence: Sequence,
    pub next_interval: Interval,
}

/// Undecided or missing sequences before a decided one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Gap {
    sequences: Range<Sequence>,
    /// That of the receipt after them.
    next_interval: Interval,
}

/// Two numbers that only grow, and so lead a binary search to the segment that has a receipt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DecisionCounts {
    /// The successor of the greatest decided sequence.
    pub end_sequence: Sequence,
    /// The receipts that were decided after one with a greater sequence, as in a restoration.
    pub late_count: u32,
}

impl DecisionCounts {
    pub fn covers(self, other: Self) -> bool {
        self.end_sequence >= other.end_sequence && self.late_count >= other.late_count
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::gateway) struct Chain {
    /// By ascending sequence: the undecided receipts, the newest decided one, and all since the last checkpoint.
    pub(super) rows: Vec<ReceiptRow>,
    pub(super) counts: DecisionCounts,
    /// Ascending.
    gaps: Vec<Gap>,
    /// The late receipts in the order of their decisions, each range from its end to its start.
    late_ranges: Vec<Range<Sequence>>,
    /// By ascending period.
    periods: Vec<PeriodReceipt>,
}

impl Chain {
    /// Returns the receipt with the greatest sequence.
    pub fn get_last_row(&self) -> &ReceiptRow {
        self.rows.last().expect("a chain has a receipt")
    }

    pub fn find_newest_decided_row(&self) -> Option<&ReceiptRow> {
        self.rows.iter().rfind(|row| row.is_decided())
    }

    fn search_rows(&self, sequence: Sequence) -> Result<usize, usize> {
        (self.rows).binary_search_by_key(&sequence, |row| row.acknowledgement.sequence)
    }

    /// Returns `None` also for most of the decided receipts before the last checkpoint.
    pub fn find_row(&self, sequence: Sequence) -> Option<&ReceiptRow> {
        self.search_rows(sequence)
            .ok()
            .map(|index| &self.rows[index])
    }

    fn find_gap_index(&self, sequence: Sequence) -> Option<usize> {
        let index = (self.gaps).partition_point(|gap| gap.sequences.end <= sequence);
        (self.gaps.get(index)?.sequences.start <= sequence).then_some(index)
    }

    pub fn is_decided(&self, sequence: Sequence) -> bool {
        sequence < self.counts.end_sequence && self.find_gap_index(sequence).is_none()
    }

    /// Whether a receipt that ends with `interval` may yet be decided.
    pub fn may_decide(&self, interval: Interval) -> bool {
        self.get_last_row().acknowledgement.next_interval <= interval
            || !self.rows.iter().all(ReceiptRow::is_decided)
    }

    /// Returns the newest receipt that an earlier generation has acknowledged and the site has yet to return.
    pub fn find_missing_sequence(&self) -> Option<Sequence> {
        let tail = self.counts.end_sequence..self.get_last_row().acknowledgement.sequence;
        let gaps = self.gaps.iter().map(|gap| gap.sequences.clone());
        (gaps.chain([tail]).flatten()).rfind(|sequence| self.find_row(*sequence).is_none())
    }

    /// Returns at least the `next_interval` of the receipt after `sequence`, if that one is decided. The result is
    /// exact unless both are decided.
    pub fn find_successor_interval(&self, sequence: Sequence) -> Option<Interval> {
        let successor = sequence
            .checked_add(1)
            .filter(|next| self.is_decided(*next))?;
        if let Some(index) = self.find_gap_index(sequence) {
            return Some(self.gaps[index].next_interval);
        }
        let row = self
            .find_row(successor)
            .or(self.find_newest_decided_row())?;
        Some(row.acknowledgement.next_interval)
    }

    pub fn find_period_receipt(&self, period: Period) -> Option<PeriodReceipt> {
        let index = (self.periods).binary_search_by_key(&period, |newest| newest.period);
        index.ok().map(|index| self.periods[index])
    }

    /// Returns the least counts that include the decided receipt `sequence`.
    pub(super) fn compute_min_counts(&self, sequence: Sequence) -> DecisionCounts {
        let mut late_count = 0;
        for range in &self.late_ranges {
            if range.contains(&sequence) {
                return DecisionCounts {
                    end_sequence: 0,
                    late_count: late_count + (range.end - sequence),
                };
            }
            late_count += range.end - range.start;
        }
        DecisionCounts {
            end_sequence: sequence + 1,
            late_count: 0,
        }
    }

    /// Adds `row`, or replaces the undecided one with its sequence.
    pub(super) fn insert_row(&mut self, row: ReceiptRow) {
        let sequence = row.acknowledgement.sequence;
        assert!(
            !self.is_decided(sequence),
            "a decided receipt never changes"
        );
        match self.search_rows(sequence) {
            Ok(index) => self.rows[index] = row,
            Err(index) => {
                // Doubling from four rows would triple the state of a large fleet.
                if self.rows.len() == self.rows.capacity() {
                    self.rows.reserve_exact(self.rows.len().div_ceil(4).max(1));
                }
                self.rows.insert(index, row)
            }
        }
        if row.is_decided() {
            self.record_decision(&row.acknowledgement);
            self.record_period(&row.acknowledgement);
        }
    }

    fn record_decision(&mut self, acknowledgement: &Acknowledgement) {
        let sequence = acknowledgement.sequence;
        let build_gap = |start| Gap {
            sequences: start..sequence,
            next_interval: acknowledgement.next_interval,
        };
        let Some(index) = self.find_gap_index(sequence) else {
            if sequence > self.counts.end_sequence {
                self.gaps.push(build_gap(self.counts.end_sequence));
            }
            self.counts.end_sequence = sequence + 1;
            return;
        };
        let mut later = self.gaps[index].clone();
        let earlier = build_gap(std::mem::replace(&mut later.sequences.start, sequence + 1));
        let parts = [earlier, later].into_iter();
        (self.gaps).splice(index..=index, parts.filter(|gap| !gap.sequences.is_empty()));
        self.counts.late_count += 1;
        match self.late_ranges.last_mut() {
            Some(range) if range.start == sequence + 1 => range.start = sequence,
            _ => self.late_ranges.push(sequence..sequence + 1),
        }
    }

    fn record_period(&mut self, acknowledgement: &Acknowledgement) {
        let receipt = PeriodReceipt {
            period: acknowledgement.period,
            sequence: acknowledgement.sequence,
            next_interval: acknowledgement.next_interval,
        };
        match (self.periods).binary_search_by_key(&receipt.period, |newest| newest.period) {
            Ok(index) if self.periods[index].sequence > receipt.sequence => {}
            Ok(index) => self.periods[index] = receipt,
            Err(index) => self.periods.insert(index, receipt),
        }
    }

    /// Drops the rows that were decided up to `log_index`, except the newest decided one.
    pub(super) fn drop_rows(&mut self, log_index: u64) {
        let end_sequence = self.counts.end_sequence;
        self.rows.retain(|row| {
            row.decision.is_none_or(|id| id.log_index > log_index)
                || row.acknowledgement.sequence + 1 == end_sequence
        });
    }
}
