//! Divides metered energy into intervals.
//!
//! The invariant: the readings form a chain from the last billed sample, in which each starts at its
//! predecessor's end. So whatever a disk loses, no energy is skipped or billed twice.

use crate::{Interval, MaskedCharge, Reading, Registers, Sample, Schedule};
use nexbridge_meter::{Limits, MAX_READING_GAP_MS, Meter, MeterFault};
use nexbridge_types::{BatteryReading, FleetTime};
use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

/// Polls are at most 1.25 s apart. An older reading does not end an interval.
const MAX_READING_AGE: Duration = Duration::from_millis(1_300);

pub(super) struct Recorder {
    schedule: Schedule,
    /// The end of the last acknowledged receipt.
    billed: Sample,
    /// Sorted by interval, and never empty. The last is open.
    readings: Vec<Reading>,
    meter: Meter,
    /// When the newest reading is too old to end an interval. `None` until this meter has had one.
    stale_time: Option<FleetTime>,
    /// The store may lack the readings from this interval on.
    unstored_interval: Interval,
    is_store_due: bool,
}

/// Extends `reading` to `end`, if that is known to follow it. Processes may disagree on the time, so a lower value of the
/// same meter can be an earlier one. Returns the energy that this adds to the reading.
fn extend_reading(
    reading: &mut Reading,
    end: Sample,
    schedule: Schedule,
    limits: Limits,
) -> Option<Registers> {
    let start = reading.end;
    let elapsed_ms = end.time.0.checked_sub(start.time.0)?;
    let (start_wh, mut end_wh) = (start.get_values().to_array(), end.get_values().to_array());
    end_wh.rotate_left((start.orientation.is_exchanged() != end.orientation.is_exchanged()).into());
    let is_plausible = (0..2).all(|index| {
        let age_ms = u64::from(start.registers[index].age_s) * 1_000;
        limits.is_plausible(end_wh[index] - start_wh[index], elapsed_ms + age_ms)
    });
    let is_replaced = start.meter_id.compare_meters(end.meter_id) == Some(false);
    // A meter that has shown only zeros may have had no value.
    if !is_plausible && !is_replaced || end_wh == [0, 0] {
        return None;
    }
    let earlier = reading.metered;
    if start != end {
        reading.add_increase(&Meter::measure_gap(start, end, limits), end, schedule);
    }
    Some(reading.metered - earlier)
}

/// Whether a gap in the readings that starts in `interval` and ends at `end_time` may hide later intervals' energy.
/// A crash cannot be told from lost readings, unless `increase` is as small as that of a battery that has stopped.
fn is_undivided(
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
    let mut chain = vec![Reading::new(next_interval, billed)];
    for reading in readings
        .iter()
        .filter(|reading| reading.interval >= next_interval)
    {
        let last = chain.last_mut().expect("the chain starts with one reading");
        // Energy of unknown time gets the price of the earliest interval that it may belong to.
        if let Some(energy) = extend_reading(last, reading.start, schedule, limits) {
            last.is_estimated |=
                is_undivided(schedule, last.interval, last.end.time, energy, limits);
        }
        let mut next = *reading;
        if reading.start != last.end {
            next = Reading::new(reading.interval, last.end);
            if extend_reading(&mut next, reading.end, schedule, limits).is_none() {
                continue;
            }
        }
        if next.interval == last.interval {
            last.append_reading(&next);
        } else {
            chain.push(next);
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
            *reading = Reading::new(interval, reading.end);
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
            meter: Meter::new(open.end),
            stale_time: None,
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
    pub fn rebase(
        &mut self,
        billed: Sample,
        next_interval: Interval,
        restored: &[Reading],
        limits: Limits,
    ) {
        let readings = merge_readings([&self.readings, restored].concat());
        let mut rebased = Self::new(billed, next_interval, &readings, self.schedule, limits);
        if self.readings.ends_with(&rebased.readings) {
            self.billed = billed;
            self.readings = rebased.readings;
            return;
        }
        if rebased.meter.get_sample() == self.meter.get_sample() {
            std::mem::swap(&mut rebased.meter, &mut self.meter);
            rebased.stale_time = self.stale_time;
        }
        rebased.unstored_interval = next_interval;
        rebased.is_store_due = true;
        *self = rebased;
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

    pub fn get_open_reading(&self) -> &Reading {
        self.readings.last().expect("a reading is open")
    }

    pub fn get_open_interval(&self) -> Interval {
        self.get_open_reading().interval
    }

    /// Whether the meter has been read since it started from a stored sample.
    pub fn is_meter_current(&self) -> bool {
        self.stale_time.is_some()
    }

    /// Returns the time after which the newest sample is too old to end an interval.
    pub fn get_stale_time(&self) -> FleetTime {
        self.stale_time.unwrap_or(self.get_open_reading().end.time)
    }

    pub fn find_meter_fault(&self) -> Option<MeterFault> {
        self.meter.find_fault()
    }

    /// Adds the energy up to `reading` to the open interval. Returns whether the registers are the cause of an estimate.
    pub fn handle_reading(
        &mut self,
        time: FleetTime,
        reading: &BatteryReading,
        charge: MaskedCharge,
        limits: Limits,
    ) -> bool {
        let increase = self.meter.handle_reading(time, reading, charge, limits);
        let remaining = MAX_READING_AGE.saturating_sub(reading.latency);
        self.stale_time = Some(FleetTime(time.0 + remaining.as_millis() as u64));
        let open = self.readings.last_mut().expect("a reading is open");
        let earlier = open.metered;
        open.add_increase(&increase, self.meter.get_sample(), self.schedule);
        open.is_estimated |= is_undivided(
            self.schedule,
            open.interval,
            time,
            open.metered - earlier,
            limits,
        );
        // The write at the interval's end has passed, so a crash would move later energy to this interval.
        let is_late = increase.is_after_gap && self.schedule.get_interval(time) > open.interval;
        if is_late {
            self.close_read_intervals(time);
        }
        self.is_store_due |= increase.is_discontinuous || is_late;
        let mut true_ups = increase.true_ups.iter().flatten();
        increase.is_estimated
            || !increase.is_after_gap && true_ups.any(|true_up| true_up.is_estimated)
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

    /// Closes the intervals that have ended by `time`, and before the newest reading has become stale. The battery moves
    /// until its revert timer expires, so the energy of a gap belongs to its start.
    pub fn close_read_intervals(&mut self, time: FleetTime) {
        self.open_interval(self.schedule.get_interval(time.min(self.get_stale_time())));
    }

    /// Closes the intervals before `interval`. The next reading corrects those that lack one of their end.
    pub fn close_intervals(&mut self, interval: Interval, limits: Limits) {
        self.close_read_intervals(self.schedule.get_start_time(interval));
        if interval > self.get_open_interval() {
            self.meter.start_gap(limits);
            self.readings.last_mut().expect("a reading is open").end = self.meter.get_sample();
            self.open_interval(interval);
        }
    }

    fn open_interval(&mut self, interval: Interval) {
        if interval > self.get_open_interval() {
            (self.readings).push(Reading::new(interval, self.meter.get_sample()));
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

    /// Returns one reading for each of `intervals`, which are the first unbilled ones.
    pub fn list_closed_readings(&self, intervals: Range<Interval>) -> Vec<Reading> {
        assert!(intervals.end <= self.get_open_interval());
        let (mut readings, mut sample) = (self.readings.iter().peekable(), self.billed);
        Vec::from_iter(intervals.map(|interval| {
            let reading = (readings
                .next_if(|found| found.interval == interval)
                .copied())
            .unwrap_or(Reading::new(interval, sample));
            assert_eq!(std::mem::replace(&mut sample, reading.end), reading.start);
            reading
        }))
    }
}
