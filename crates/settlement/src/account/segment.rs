//! Cumulative totals over a span of fleet time, and how spans from different processes combine.

use super::estimate::{Estimate, extrapolate_power};
use super::meter::Registers;
use super::plausibility::{Plausibility, RegisterSpan};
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

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct MeterSample {
    /// The time of the segment's first or last reading.
    pub time_ms: u64,
    /// The trusted values that are nearest to that reading, and at most `distance_ms` from it.
    pub registers: Registers,
    pub distance_ms: u32,
    /// Per register, the energy between its value and that reading.
    pub estimates: [Estimate; 2],
}

/// What the battery is expected to do after a segment's last reading, if the process stops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Forecast {
    pub power_w: i32,
    pub duration_ms: u16,
}

/// The net energy between the samples of two processes.
fn compute_gap_wh(
    (from, forecast): (MeterSample, Forecast),
    to: MeterSample,
    limits: Plausibility,
) -> i64 {
    let unobserved_ms = to.time_ms.saturating_sub(from.time_ms);
    let active_time = Duration::from_millis(unobserved_ms.min(forecast.duration_ms.into()));
    let observed = [0, 1].map(|index| from.estimates[index].add_estimate(to.estimates[index]));
    // If the register of the opposite direction has counted more than the power readings explain, the
    // power has reversed at an unknown time.
    let opposite = usize::from(forecast.power_w > 0);
    let explained_wh = 0..=*observed[opposite].get_range_wh().end();
    let has_reversed = ![0, from.registers[opposite]]
        .iter()
        .any(|start_wh| explained_wh.contains(&(to.registers[opposite] - start_wh)));
    let power_w = if has_reversed { 0 } else { forecast.power_w };
    let unobserved = extrapolate_power(power_w.into(), active_time);
    let elapsed_ms = unobserved_ms + u64::from(from.distance_ms) + u64::from(to.distance_ms);
    let [discharged_wh, charged_wh] = [0, 1].map(|index| {
        let (other_from_wh, other_to_wh) = (from.registers[1 - index], to.registers[1 - index]);
        limits.get_increase_wh(RegisterSpan {
            from_wh: from.registers[index],
            to_wh: to.registers[index],
            elapsed: Duration::from_millis(elapsed_ms),
            estimate: observed[index].add_estimate(unobserved[index].to_estimate()),
            estimate_since_zero: (to.distance_ms > 0).then_some(to.estimates[index]),
            has_other_fallen: other_from_wh > 0 && other_to_wh <= other_from_wh / 2,
        })
    });
    discharged_wh - charged_wh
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
    pub forecast: Forecast,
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
            totals.metered_wh += compute_gap_wh((from, self.forecast), to, limits);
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
            forecast: later.samples.map_or(self.forecast, |_| later.forecast),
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
    /// Lengthens the forecast of a checkpoint that may be the newest to survive for `duration` longer.
    pub(crate) fn extend_forecast(mut self, duration: Duration) -> Self {
        let duration_ms = &mut self.segment.forecast.duration_ms;
        *duration_ms = duration_ms.saturating_add(duration.as_millis() as u16 / 2);
        self
    }

    /// Whether the meter's baseline would be lost if only `stored` survived.
    pub(crate) fn has_newer_baseline(&self, stored: Option<&Self>, origin_ms: u64) -> bool {
        let get_registers = |checkpoint: &Self| Some(checkpoint.segment.samples?[1].registers);
        match stored.and_then(get_registers) {
            None => self.segment.samples.is_some(),
            registers => self.segment.end_ms < origin_ms && get_registers(self) != registers,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{Energy, Nameplate, Power};

    /// A site stops at 720 kW, or 200 Wh a second, and restarts after a minute.
    fn measure_gap_wh(from: Registers, to: Registers) -> i64 {
        let limits = Plausibility::new(&Nameplate {
            capacity: Energy(1_000_000),
            max_charge: Power(720_000),
            max_discharge: Power(720_000),
        });
        let forecast = Forecast {
            power_w: 720_000,
            duration_ms: 3_000,
        };
        let [from, to] = [(0, from), (60_000, to)].map(|(time_ms, registers)| MeterSample {
            time_ms,
            registers,
            ..MeterSample::default()
        });
        compute_gap_wh((from, forecast), to, limits)
    }

    #[test]
    fn registers_that_continue_override_the_forecast() {
        for increase_wh in [0, 50, 700, 9_000] {
            let to = [70_000 + increase_wh, 5_000];
            assert_eq!(measure_gap_wh([70_000, 5_000], to), increase_wh);
        }
    }

    #[test]
    fn rollover_during_an_outage_is_exact() {
        assert_eq!(measure_gap_wh([65_000, 5_000], [177, 5_000]), 713);
    }

    #[test]
    fn reset_during_an_outage_books_the_forecast_or_the_larger_count() {
        assert_eq!(measure_gap_wh([65_000, 5_000], [0, 0]), 600);
        assert_eq!(measure_gap_wh([65_000, 5_000], [177, 0]), 600);
        assert_eq!(measure_gap_wh([65_000, 5_000], [900, 0]), 900);
    }

    #[test]
    fn reset_of_a_young_register_shows_in_the_other_register() {
        assert_eq!(measure_gap_wh([100, 5_000], [300, 0]), 600);
    }

    #[test]
    fn forecast_is_dropped_if_the_power_has_reversed() {
        assert_eq!(measure_gap_wh([65_000, 5_000], [0, 300]), -300);
    }
}
