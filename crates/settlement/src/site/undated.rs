//! Keeps the registers that a site reads before it has the fleet time. A meter reset would lose them.
//!
//! They are stored with the wall clock's time. The next process needs only their age, to order them
//! among the dated readings, so a constant error of that clock has no effect.

use super::meter::{ChargeMask, build_sample, has_decreased};
use super::recorder::build_empty_reading;
use super::timer::STORE_PERIOD_MS;
use crate::{Reading, Sample, Schedule};
use nexbridge_types::{BatteryReading, FleetTime, Instant};
use std::time::Duration;

const STORE_PERIOD: Duration = Duration::from_millis(STORE_PERIOD_MS);

pub(super) struct UndatedReadings {
    charge_mask: ChargeMask,
    start_wall_time: FleetTime,
    /// The first argument of `take_due_sample`, which stands for the start of the process.
    started_at: Option<Instant>,
    store_deadline: Option<Instant>,
    /// The highest registers that this process has read.
    highest_reading: Option<(Instant, BatteryReading)>,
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
            earlier_sample: None,
        }
    }

    pub fn handle_reading(&mut self, now: Instant, reading: &BatteryReading) {
        if (self.highest_reading).is_none_or(|(_, highest)| !has_decreased(&highest, reading)) {
            self.highest_reading = Some((now, *reading));
        }
    }

    pub fn take_highest_reading(&mut self) -> Option<(Instant, BatteryReading)> {
        self.highest_reading.take()
    }

    pub fn get_store_deadline(&self) -> Option<Instant> {
        self.store_deadline
    }

    /// Returns the sample to store, once per period while the site lacks the fleet time.
    pub fn take_due_sample(&mut self, now: Instant, has_fleet_time: bool) -> Option<Sample> {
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
        let sample = build_sample(
            FleetTime(self.start_wall_time.0 + uptime_ms),
            &reading,
            self.charge_mask.mask_charge(reading.charge),
        );
        let precedes_reset =
            |earlier: &Sample| (sample.registers - earlier.registers).is_decrease();
        self.earlier_sample.filter(precedes_reset).or(Some(sample))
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
        let age_ms = self.start_wall_time.0.checked_sub(sample.time.0)? + uptime_ms;
        let time = FleetTime(fleet_time.0.checked_sub(age_ms)?);
        let interval = schedule.get_interval(time);
        Some(build_empty_reading(interval, Sample { time, ..sample }))
    }
}
