//! Cumulative totals over a span of fleet time, and how spans from different processes combine.

use super::Schedule;
use super::boundaries::Boundaries;
use super::gap::{Gap, MeterSample};
use super::plausibility::Plausibility;
use crate::Interval;
use crate::codec::{deserialize_padded, serialize_padded};
use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::{Add, AddAssign, Sub};

/// How long after a restart a checkpoint of the previous process can still add its share.
const OUTAGE_LIFETIME_MS: u64 = 3_600_000;
/// How far two checkpoints of one process can disagree on the offset of fleet time.
const MAX_CLOCK_JITTER_MS: u64 = 100;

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
    /// The position according to the rounds alone. Its sum over the fleet is zero, except for the
    /// rounds that a site misses or loses in a crash.
    pub reported_position_wh: i64,
}

impl Totals {
    /// The site's term of the fleet's discrepancy: the part of its metered energy minus its accrued
    /// share that the rounds do not attribute to its position.
    pub(crate) fn get_own_discrepancy_wh(&self) -> i64 {
        self.metered_wh - self.accrued_share_wh - self.reported_position_wh
    }
}

impl Totals {
    pub(super) fn scale(self, factor: f64) -> Self {
        let scale_value = |value: i64| (value as f64 * factor).round() as i64;
        Self {
            metered_wh: scale_value(self.metered_wh),
            accrued_share_wh: scale_value(self.accrued_share_wh),
            reported_position_wh: scale_value(self.reported_position_wh),
            service_kwh_s: scale_value(self.service_kwh_s),
        }
    }
}

/// A span inside a segment that no known checkpoint covers. After a restart from an old disk, a
/// neighbor that was unreachable may hold one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Outage {
    start_ms: u64,
    end_ms: u64,
    /// The segment's values at `start_ms`.
    observed_ms: u64,
    totals: Totals,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
    /// How long the battery is expected to keep the power of the last sample, if the process stops.
    pub forecast_ms: u16,
    pub totals: Totals,
    /// The newest intervals that were closed within the span.
    pub boundaries: Boundaries,
    /// The longest recent one.
    pub outage: Option<Outage>,
}

impl Segment {
    fn find_gap(&self, later: &Self, limits: Plausibility) -> Option<Gap> {
        Some(Gap {
            from: self.samples?[1],
            forecast_ms: self.forecast_ms,
            to: later.samples?[0],
            limits,
        })
    }

    /// The totals at `time_ms` or at the start of `later`, whichever is earlier. They include the
    /// energy metered between the segments.
    pub fn extend_totals(&self, later: &Self, time_ms: u64, limits: Plausibility) -> Totals {
        let mut totals = self.totals;
        if let Some(gap) = self.find_gap(later, limits) {
            totals.metered_wh += gap.compute_net_wh() - gap.estimate_later_wh(time_ms);
        }
        totals
    }

    /// The first interval that ends in the gap before `later`, and the totals at its end.
    fn find_gap_boundary(
        &self,
        later: &Self,
        schedule: Schedule,
        limits: Plausibility,
    ) -> Option<(Interval, Totals)> {
        let Gap { from, to, .. } = self.find_gap(later, limits)?;
        let interval = schedule.get_interval(from.time_ms);
        let end_ms = schedule.get_end_ms(interval);
        let is_open = self.boundaries.get_last_interval() < Some(interval);
        (is_open && end_ms < to.time_ms && to.distance_ms == 0)
            .then(|| (interval, self.extend_totals(later, end_ms, limits)))
    }

    pub fn append_segment(&self, later: &Self, schedule: Schedule, limits: Plausibility) -> Self {
        let offset = self.extend_totals(later, u64::MAX, limits);
        let later_boundaries =
            (later.boundaries.iter()).map(|(interval, totals)| (interval, offset + totals));
        let new_outage = Outage {
            start_ms: self.end_ms,
            end_ms: later.start_ms,
            observed_ms: self.observed_ms,
            totals: self.totals,
        };
        let later_outage = later.outage.map(|outage| Outage {
            observed_ms: self.observed_ms + outage.observed_ms,
            totals: offset + outage.totals,
            ..outage
        });
        Self {
            start_ms: self.start_ms,
            end_ms: later.end_ms,
            observed_ms: self.observed_ms + later.observed_ms,
            samples: match (self.samples, later.samples) {
                (Some([first, _]), Some([_, last])) => Some([first, last]),
                (earlier, later) => earlier.or(later),
            },
            forecast_ms: later
                .samples
                .map_or(self.forecast_ms, |_| later.forecast_ms),
            totals: offset + later.totals,
            boundaries: (self.boundaries.iter())
                .chain(self.find_gap_boundary(later, schedule, limits))
                .chain(later_boundaries)
                .collect(),
            outage: [self.outage, Some(new_outage), later_outage]
                .into_iter()
                .flatten()
                .filter(|outage| outage.start_ms < outage.end_ms)
                .filter(|outage| later.end_ms < outage.end_ms + OUTAGE_LIFETIME_MS)
                .max_by_key(|outage| outage.end_ms - outage.start_ms),
        }
    }

    /// A segment that starts by the origin is a baseline of its own, and has no predecessor.
    pub fn precedes(&self, later: &Self, schedule: Schedule) -> bool {
        self.end_ms.max(schedule.origin_ms) < later.start_ms
    }

    /// Joins disjoint segments, or adds one that ends in the other's outage. Of two that overlap
    /// otherwise, keeps the one that has observed more.
    pub fn merge_segment(self, other: Self, schedule: Schedule, limits: Plausibility) -> Self {
        if self.precedes(&other, schedule) {
            self.append_segment(&other, schedule, limits)
        } else if other.precedes(&self, schedule) {
            other.append_segment(&self, schedule, limits)
        } else {
            let mut pair = [self, other];
            pair.sort_by_key(|segment| segment.end_ms);
            let [older, newer] = pair;
            (newer.clone().fill_outage(&older, schedule)).unwrap_or_else(|| {
                match older.observed_ms > newer.observed_ms {
                    true => older,
                    false => newer
                        .inherit_forecast(&older)
                        .inherit_outage(&older)
                        .inherit_boundaries(&older),
                }
            })
        }
    }

    /// Adds the share that `older` has accrued in the outage. The registers have covered its energy.
    fn fill_outage(mut self, older: &Self, schedule: Schedule) -> Option<Self> {
        let outage = self.outage.filter(|outage| {
            older.start_ms <= outage.start_ms.max(schedule.origin_ms)
                && (outage.start_ms..=outage.end_ms).contains(&older.end_ms)
                && older.observed_ms > outage.observed_ms
        })?;
        let increase = Totals {
            metered_wh: 0,
            ..older.totals - outage.totals
        };
        self.totals += increase;
        self.observed_ms += older.observed_ms - outage.observed_ms;
        let later_boundaries = (self.boundaries.iter())
            .filter(|(interval, _)| schedule.get_end_ms(*interval) >= older.end_ms)
            .map(|(interval, totals)| (interval, totals + increase));
        self.boundaries = (self.boundaries.iter())
            .chain(older.boundaries.iter())
            .chain(later_boundaries)
            .collect();
        self.outage = Some(Outage {
            start_ms: older.end_ms,
            observed_ms: older.observed_ms,
            totals: older.totals,
            ..outage
        });
        Some(self)
    }

    /// Restores the boundaries that a compact checkpoint omits, if both totals count from one start.
    fn inherit_boundaries(mut self, older: &Self) -> Self {
        if self.start_ms.abs_diff(older.start_ms) <= MAX_CLOCK_JITTER_MS {
            self.boundaries = older
                .boundaries
                .iter()
                .chain(self.boundaries.iter())
                .collect();
        }
        self
    }

    /// Restores the outage that a compact checkpoint omits, if the segment merely continues `older`.
    fn inherit_outage(mut self, older: &Self) -> Self {
        let observed_ms = older.observed_ms + (self.end_ms - older.end_ms);
        if self.observed_ms.abs_diff(observed_ms) <= MAX_CLOCK_JITTER_MS {
            self.outage = self.outage.or(older.outage);
        }
        self
    }

    /// A synchronized checkpoint expects the stop halfway to the next one. A newer copy from a neighbor
    /// excludes the start of that span, but not its end.
    fn inherit_forecast(mut self, older: &Self) -> Self {
        if let (Some([_, older_sample]), Some([_, sample])) = (older.samples, self.samples) {
            let stop_ms = older_sample.time_ms
                + u64::from(older.forecast_ms)
                + sample.time_ms.saturating_sub(older_sample.time_ms) / 2;
            let forecast_ms = stop_ms.saturating_sub(sample.time_ms).try_into();
            self.forecast_ms = self.forecast_ms.max(forecast_ms.unwrap_or(0));
        }
        self
    }
}
