//! Cumulative totals over a span of fleet time, and how spans from different processes combine.

use super::meter::{Plausibility, Registers};
use crate::Interval;
use crate::codec::{deserialize_padded, serialize_padded};
use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Add, AddAssign, Sub};
use std::time::Duration;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Add,
    AddAssign,
    Sub,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Totals {
    /// Discharged minus charged energy.
    pub metered_wh: i64,
    /// The capacity share of the connected sites' power, integrated over the time in service.
    pub accrued_share_wh: i64,
    /// Capacity times time in service.
    pub service_kwh_s: i64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct MeterSample {
    pub time_ms: u64,
    pub registers: Registers,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Segment {
    pub start_ms: u64,
    pub end_ms: u64,
    /// The part of the span during which the site was running.
    pub observed_ms: u64,
    /// The first and the last meter sample.
    #[borsh(
        serialize_with = "serialize_padded",
        deserialize_with = "deserialize_padded"
    )]
    pub samples: Option<[MeterSample; 2]>,
    pub totals: Totals,
    /// The newest interval that was closed within the span, and the totals at its end.
    #[borsh(
        serialize_with = "serialize_padded",
        deserialize_with = "deserialize_padded"
    )]
    pub boundary: Option<(Interval, Totals)>,
}

impl Segment {
    /// The totals at the start of `later`, which include the energy metered between the segments.
    pub fn extend_totals(&self, later: &Self, limits: Plausibility) -> Totals {
        let mut totals = self.totals;
        if let (Some([_, from]), Some([to, _])) = (self.samples, later.samples) {
            let elapsed = Duration::from_millis(to.time_ms.saturating_sub(from.time_ms));
            let [discharged_wh, charged_wh] = [0, 1].map(|index| {
                limits.get_increase_wh(from.registers[index], to.registers[index], elapsed)
            });
            totals.metered_wh += discharged_wh - charged_wh;
        }
        totals
    }

    pub fn append_segment(&self, later: &Self, limits: Plausibility) -> Self {
        let offset = self.extend_totals(later, limits);
        let boundary = (later.boundary).map(|(interval, totals)| (interval, offset + totals));
        Self {
            start_ms: self.start_ms,
            end_ms: later.end_ms,
            observed_ms: self.observed_ms + later.observed_ms,
            samples: match (self.samples, later.samples) {
                (Some([first, _]), Some([_, last])) => Some([first, last]),
                (earlier, later) => earlier.or(later),
            },
            totals: offset + later.totals,
            boundary: boundary.or(self.boundary),
        }
    }

    /// Joins disjoint segments. Of two that overlap, keeps the one that has observed more.
    pub fn merge_segment(self, other: Self, origin_ms: u64, limits: Plausibility) -> Self {
        // A segment that starts by the origin is a baseline of its own, and has no predecessor.
        let precedes = |a: &Self, b: &Self| a.end_ms.max(origin_ms) < b.start_ms;
        let get_coverage = |segment: &Self| (segment.observed_ms, segment.end_ms);
        if precedes(&self, &other) {
            self.append_segment(&other, limits)
        } else if precedes(&other, &self) {
            other.append_segment(&self, limits)
        } else {
            std::cmp::max_by_key(self, other, get_coverage)
        }
    }
}

/// The whole state of a site's account. It is a cumulative value, so it can be applied repeatedly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// Identifies the process that wrote the checkpoint.
    pub(super) process_id: u64,
    pub(super) segment: Segment,
}

impl Checkpoint {
    /// Whether the meter's baseline would be lost if only `stored` survived.
    pub(crate) fn has_newer_baseline(&self, stored: Option<&Self>, origin_ms: u64) -> bool {
        let get_registers = |checkpoint: &Self| Some(checkpoint.segment.samples?[1].registers);
        match stored.and_then(get_registers) {
            None => self.segment.samples.is_some(),
            registers => self.segment.end_ms < origin_ms && get_registers(self) != registers,
        }
    }
}
