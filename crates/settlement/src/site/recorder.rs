//! Divides metered energy into intervals.
//!
//! The invariant: the readings form a chain from the last billed sample, in which each starts at its
//! predecessor's end. So whatever a disk loses, no energy is skipped or billed twice.

use crate::{Interval, MaskedCharge, Reading, Registers, Sample, Schedule};
use nexbridge_meter::{FreezeFilter, Limits, MAX_READING_GAP_MS, measure_gap};
use nexbridge_types::{BatteryReading, FleetTime};
use std::cmp::Reverse;
use std::ops::Range;

pub(super) struct Recorder {
    schedule: Schedule,
    /// The end of the last acknowledged receipt.
    billed: Sample,
    /// Sorted by interval, and never empty. The last is open.
    readings: Vec<Reading>,
    meter: FreezeFilter,
    /// The store may lack the readings from this interval on.
    unstored_interval: Interval,
    is_store_due: bool,
}

pub(super) fn build_empty_reading(interval: Interval, sample: Sample) -> Reading {
    Reading {
        interval,
        start: sample,
        end: sample,
        metered: Registers::default(),
        is_estimated: false,
    }
}

/// Returns the reading between two samples, if `end` is known to follow `start`. Processes may disagree
/// on the time, so a lower value of the same meter can be an earlier one.
fn connect_samples(
    interval: Interval,
    start: Sample,
    end: Sample,
    limits: Limits,
) -> Option<Reading> {
    let elapsed_ms = end.time.0.checked_sub(start.time.0)?;
    let (start_wh, mut end_wh) = (start.get_valid_values_wh(), end.get_valid_values_wh());
    end_wh.rotate_left((start.meter.is_reversed != end.meter.is_reversed).into());
    let is_plausible = (0..2).all(|index| {
        let outage_ms = u64::from(start.outages[index].duration_s) * 1_000;
        limits.is_plausible(end_wh[index] - start_wh[index], elapsed_ms + outage_ms)
    });
    let is_replaced = start.meter.id.compare_meters(end.meter.id) == Some(false);
    // A meter that has shown only zeros may have had no value.
    if !is_plausible && !is_replaced || end_wh == [0, 0] {
        return None;
    }
    if start == end {
        return Some(build_empty_reading(interval, start));
    }
    let (metered, is_estimated) = measure_gap(start, end, limits);
    Some(Reading {
        interval,
        start,
        end,
        metered,
        is_estimated,
    })
}

/// Whether a gap in the readings that starts in `interval` and ends at `end_time` may hide later intervals' energy.
/// A crash cannot be told from lost readings, unless `increase` is as small as that of a battery that has stopped.
pub(super) fn is_undivided(
    schedule: Schedule,
    interval: Interval,
    end_time: FleetTime,
    increase: Registers,
    limits: Limits,
) -> bool {
    end_time.0 > schedule.get_end_time(interval).0 + MAX_READING_GAP_MS
        && increase.discharged_wh + increase.charged_wh > limits.get_tolerance_wh()
}

/// Chains `readings` from `billed`. They may come from an older or newer disk than `billed` did.
fn build_chain(
    billed: Sample,
    next_interval: Interval,
    readings: &[Reading],
    schedule: Schedule,
    limits: Limits,
) -> Vec<Reading> {
    let mut chain = vec![build_empty_reading(next_interval, billed)];
    for reading in readings
        .iter()
        .filter(|reading| reading.interval >= next_interval)
    {
        let last = chain.last_mut().expect("the chain starts with one reading");
        // Energy of unknown time gets the price of the earliest interval that it may belong to.
        if let Some(gap) = connect_samples(last.interval, last.end, reading.start, limits) {
            last.end = gap.end;
            last.metered += gap.metered;
            last.is_estimated |= gap.is_estimated
                || is_undivided(schedule, last.interval, gap.end.time, gap.metered, limits);
        }
        let connected = if reading.start == last.end {
            Some(*reading)
        } else {
            connect_samples(reading.interval, last.end, reading.end, limits)
        };
        match connected {
            Some(reading) if reading.interval == last.interval => {
                last.end = reading.end;
                last.metered += reading.metered;
                last.is_estimated |= reading.is_estimated;
            }
            connected => chain.extend(connected),
        }
    }
    chain
}

/// A process that starts without its predecessor's readings records their energy as one reading in
/// the earliest interval. This reduces such a reading to its end, if those of later intervals overlap it.
fn replace_undivided_readings(readings: &mut [Reading]) {
    let mut spans = Vec::from_iter(
        (readings
            .iter()
            .filter(|reading| reading.start.time < reading.end.time))
        .map(|reading| (reading.start.time, reading.interval)),
    );
    spans.sort_unstable();
    for reading in readings {
        let [first_index, end_index] = [reading.start.time, reading.end.time]
            .map(|time| spans.partition_point(|(start_time, _)| *start_time < time));
        if let Some(&(_, interval)) = spans.get(first_index..end_index).and_then(<[_]>::last)
            && interval > reading.interval
        {
            *reading = build_empty_reading(interval, reading.end);
        }
    }
}

/// Sorts `readings` for `build_chain`, and omits each one that another of its interval covers.
fn merge_readings(mut readings: Vec<Reading>) -> Vec<Reading> {
    replace_undivided_readings(&mut readings);
    readings.sort_by_key(|reading| {
        (
            reading.interval,
            reading.start.time,
            Reverse(reading.end.time),
        )
    });
    readings
        .dedup_by(|next, kept| next.interval == kept.interval && next.end.time <= kept.end.time);
    readings
}

impl Recorder {
    /// `next_interval` is the first interval after `billed`.
    pub fn new(
        billed: Sample,
        next_interval: Interval,
        stored: &[Reading],
        schedule: Schedule,
        limits: Limits,
    ) -> Self {
        let readings = build_chain(billed, next_interval, stored, schedule, limits);
        let open = readings[readings.len() - 1];
        let is_store_due = readings != stored;
        Self {
            schedule,
            billed,
            meter: FreezeFilter::new(open.end, limits),
            unstored_interval: if is_store_due {
                next_interval
            } else {
                open.interval
            },
            is_store_due,
            readings,
        }
    }

    /// Continues after an acknowledged receipt, and adds what `restored` holds beyond the own readings.
    /// Returns whether the meter has kept its newest sample.
    pub fn rebase(
        &mut self,
        billed: Sample,
        next_interval: Interval,
        restored: &[Reading],
        limits: Limits,
    ) -> bool {
        let readings = merge_readings([&self.readings, restored].concat());
        let mut rebased = Self::new(billed, next_interval, &readings, self.schedule, limits);
        if self.readings.ends_with(&rebased.readings) {
            self.billed = billed;
            self.readings = rebased.readings;
            return true;
        }
        let is_meter_kept =
            rebased.meter.get_meter().get_sample() == self.meter.get_meter().get_sample();
        if is_meter_kept {
            std::mem::swap(&mut rebased.meter, &mut self.meter);
        }
        rebased.unstored_interval = next_interval;
        rebased.is_store_due = true;
        *self = rebased;
        is_meter_kept
    }

    /// Returns the unacknowledged readings. The first is of the first unbilled interval.
    pub fn get_readings(&self) -> &[Reading] {
        &self.readings
    }

    pub fn get_billed_sample(&self) -> Sample {
        self.billed
    }

    /// Returns the earliest sample that is known to follow the intervals before `interval`.
    pub fn find_start(&self, interval: Interval) -> Option<Sample> {
        let reading = self
            .readings
            .iter()
            .find(|reading| reading.interval >= interval)?;
        Some(reading.start)
    }

    pub fn get_open_interval(&self) -> Interval {
        self.readings[self.readings.len() - 1].interval
    }

    /// Adds the energy up to `reading` to the open interval, and returns it.
    pub fn handle_reading(
        &mut self,
        time: FleetTime,
        reading: &BatteryReading,
        charge: MaskedCharge,
        limits: Limits,
    ) -> Registers {
        let (previous_total, was_estimating) = (
            self.meter.get_meter().get_total(),
            self.meter.get_meter().is_estimating(),
        );
        self.meter.handle_reading(time, reading, charge, limits);
        let (increase, sample) = (
            self.meter.get_meter().get_total() - previous_total,
            self.meter.get_meter().get_sample(),
        );
        let open = self.readings.last_mut().expect("a reading is open");
        let is_discontinuous = increase != sample.registers - open.end.registers;
        open.metered += increase;
        open.end = sample;
        open.is_estimated |= was_estimating || self.meter.get_meter().is_estimating();
        if is_discontinuous && sample.meter.is_miscounting == [false; 2] {
            self.store_open_reading();
        }
        increase
    }

    /// Marks the reading of `interval`, unless it has no energy.
    pub fn mark_as_estimated(&mut self, interval: Interval) {
        if let Some(reading) = self
            .readings
            .iter_mut()
            .rfind(|reading| reading.interval == interval)
        {
            reading.is_estimated |= reading.metered != Registers::default();
        }
    }

    /// Closes the intervals before `interval`.
    pub fn advance_to(&mut self, interval: Interval) {
        if interval > self.get_open_interval() {
            (self.readings).push(build_empty_reading(
                interval,
                self.meter.get_meter().get_sample(),
            ));
        }
    }

    pub fn store_open_reading(&mut self) {
        self.is_store_due = true;
    }

    pub fn take_unstored_readings(&mut self) -> Vec<Reading> {
        if !std::mem::take(&mut self.is_store_due) {
            return Vec::new();
        }
        let index =
            (self.readings).partition_point(|reading| reading.interval < self.unstored_interval);
        self.unstored_interval = self.get_open_interval();
        self.readings[index..].to_vec()
    }

    /// Returns `Statement::estimated_intervals` for `intervals`.
    pub fn build_estimate_mask(&self, intervals: &Range<Interval>) -> u32 {
        (self.readings.iter())
            .filter(|reading| reading.is_estimated && intervals.contains(&reading.interval))
            .fold(0, |mask, reading| {
                mask | 1 << (reading.interval - intervals.start)
            })
    }

    /// Returns the energy of each of `intervals`, which are the first unbilled ones, and the last sample.
    pub fn list_metered(&self, intervals: Range<Interval>) -> (Vec<Registers>, Sample) {
        assert!(intervals.end <= self.get_open_interval());
        let mut metered = vec![Registers::default(); intervals.len()];
        let mut last_sample = self.billed;
        for reading in self
            .readings
            .iter()
            .take_while(|reading| reading.interval < intervals.end)
        {
            assert_eq!(reading.start, last_sample);
            metered[(reading.interval - intervals.start) as usize] = reading.metered;
            last_sample = reading.end;
        }
        (metered, last_sample)
    }
}
