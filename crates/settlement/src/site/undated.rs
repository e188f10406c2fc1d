//! Keeps the registers that a site reads before it has the fleet time. A meter reset would lose them.
//!
//! They are stored with the wall clock's time. The next process needs only their age, to order them
//! among the dated readings, so a constant error of that clock has no effect.
//!
//! A site with a provisional time moves power, but books nothing, because a booking to a future interval
//! is final. It keeps a series of readings, and divides their energy once it has the time.

use super::timer::STORE_PERIOD_MS;
use crate::{Reading, Sample, Schedule};
use nexbridge_meter::{ChargeMask, build_sample, has_decreased};
use nexbridge_types::{BatteryReading, FleetTime, Instant};
use std::time::Duration;

const STORE_PERIOD: Duration = Duration::from_millis(STORE_PERIOD_MS);
/// A series that reaches this length loses every other reading, and goes on at half its rate.
const MAX_SERIES_LENGTH: usize = 16_384;

pub(super) struct UndatedReadings {
    charge_mask: ChargeMask,
    start_wall_time: FleetTime,
    /// The first argument of `take_due_sample`, which stands for the start of the process.
    started_at: Option<Instant>,
    store_deadline: Option<Instant>,
    /// The highest registers that this process has read.
    highest_reading: Option<(Instant, BatteryReading)>,
    /// Empty unless the site has had a provisional time.
    series: Vec<(Instant, BatteryReading)>,
    /// The number of readings that `series` was offered, and how many of them it stands for with one.
    offered_count: usize,
    series_stride: usize,
    /// Whether a gateway has announced a time without an anchor.
    pub has_provisional_time: bool,
    /// What an earlier process has stored.
    pub earlier_sample: Option<Sample>,
}

impl UndatedReadings {
    pub fn new(charge_mask: ChargeMask, start_wall_time: FleetTime) -> Self {
        Self {
            charge_mask,
            start_wall_time,
            started_at: None,
            store_deadline: None,
            highest_reading: None,
            series: Vec::new(),
            offered_count: 0,
            series_stride: 1,
            has_provisional_time: false,
            earlier_sample: None,
        }
    }

    pub fn handle_reading(&mut self, now: Instant, reading: &BatteryReading) {
        if self.has_provisional_time {
            self.extend_series(now, reading);
        }
        if (self.highest_reading).is_none_or(|(_, highest)| !has_decreased(&highest, reading)) {
            self.highest_reading = Some((now, *reading));
        }
    }

    fn extend_series(&mut self, now: Instant, reading: &BatteryReading) {
        if self.series.is_empty() {
            self.series.extend(self.highest_reading);
        }
        if self.series.len() == MAX_SERIES_LENGTH {
            self.series = self.series.iter().step_by(2).copied().collect();
            self.series_stride *= 2;
        }
        if self.offered_count.is_multiple_of(self.series_stride) {
            self.series.push((now, *reading));
        }
        self.offered_count += 1;
    }

    /// Returns the readings that the meter must see, in their order.
    pub fn take_readings(&mut self) -> Vec<(Instant, BatteryReading)> {
        let highest_reading = self.highest_reading.take();
        if self.series.is_empty() {
            return Vec::from_iter(highest_reading);
        }
        std::mem::take(&mut self.series)
    }

    pub fn get_store_deadline(&self) -> Option<Instant> {
        self.store_deadline
    }

    /// Returns the sample to store, once per period while the site lacks the fleet time. `last_dated_time`
    /// is that of the newest dated sample.
    pub fn take_due_sample(
        &mut self,
        now: Instant,
        has_fleet_time: bool,
        last_dated_time: Option<FleetTime>,
    ) -> Option<Sample> {
        let started_at = *self.started_at.get_or_insert(now);
        if has_fleet_time {
            self.store_deadline = None;
            return None;
        }
        if now < *self.store_deadline.get_or_insert(now + STORE_PERIOD) {
            return None;
        }
        self.store_deadline = Some(now + STORE_PERIOD);
        let (read_at, reading) = self.highest_reading?;
        let uptime_ms = read_at.0.saturating_sub(started_at.0) / 1_000;
        // A wall clock that was reset measures nothing across the next reboot, so the sample gets a lower bound of the fleet time.
        let start_time = (last_dated_time.filter(|_| self.has_provisional_time))
            .map_or(self.start_wall_time, |time| time.max(self.start_wall_time));
        let sample = build_sample(
            FleetTime(start_time.0 + uptime_ms),
            &reading,
            self.charge_mask.mask_charge(reading.charge),
        );
        let precedes_reset =
            |earlier: &Sample| (sample.get_values() - earlier.get_values()).is_decrease();
        self.earlier_sample.filter(precedes_reset).or(Some(sample))
    }

    /// Whether the wall clock says nothing about the time of the earlier process's sample.
    pub fn is_earlier_time_unknown(&self) -> bool {
        (self.earlier_sample).is_some_and(|sample| sample.time > self.start_wall_time)
    }

    /// Returns the earlier process's sample as a reading. `fleet_time` is the time at `now`.
    pub fn date_earlier_sample(
        &self,
        now: Instant,
        fleet_time: FleetTime,
        schedule: Schedule,
    ) -> Option<Reading> {
        let sample = self.earlier_sample?;
        let uptime_ms = now.0.saturating_sub(self.started_at.unwrap_or(now).0) / 1_000;
        let fleet_start_time = FleetTime(fleet_time.0.checked_sub(uptime_ms)?);
        let time = match self.start_wall_time.0.checked_sub(sample.time.0) {
            Some(age_ms) => FleetTime(fleet_start_time.0.checked_sub(age_ms)?),
            None => Some(sample.time).filter(|time| *time <= fleet_start_time)?,
        };
        let interval = schedule.get_interval(time);
        Some(Reading::new(interval, Sample { time, ..sample }))
    }
}
