//! Passes battery readings to the account, and closes the intervals that have a reading of their end.
//!
//! No receipt waits for a battery. It closes the other intervals, and a later one adjusts them.

use super::{Restoration, SiteSettlement};
use nexbridge_meter::interpolate_reading;
use nexbridge_types::{BatteryReading, FleetTime, Instant};
use std::time::Duration;

/// How long a site without any sample waits for its opening registers.
const NEW_METER_TIMEOUT: Duration = Duration::from_secs(5);
/// A reading that has taken this much longer than the one before was stalled, so the time of its values is unknown.
const MAX_EXTRA_LATENCY: Duration = Duration::from_millis(400);
/// After this many in a row, the device counts as slow.
const MAX_STALLED_READING_COUNT: u8 = 3;

impl SiteSettlement {
    pub(super) fn handle_battery(&mut self, now: Instant, reading: Option<&BatteryReading>) {
        if let Some(reading) = reading.filter(|_| self.clock.is_none()) {
            self.undated_readings.handle_reading(now, reading);
        }
        let Some(time) = self.clock.map(|clock| clock.read(now)) else {
            return;
        };
        self.advance_restoration(now);
        match (reading, &mut self.restoration) {
            (
                Some(reading),
                Restoration::Waiting {
                    battery_readings, ..
                },
            ) => battery_readings.push((now, *reading)),
            (Some(reading), _) => self.record_reading(time, reading),
            (None, _) => {}
        }
        self.retirement.update(time, &self.manifest.member, reading);
    }

    pub(super) fn record_reading(&mut self, time: FleetTime, reading: &BatteryReading) {
        // The registers are cumulative, so the next reading has the energy of a stalled one.
        let is_stalled = (self.last_reading)
            .is_some_and(|(_, last)| reading.latency > last.latency + MAX_EXTRA_LATENCY);
        if is_stalled && self.stalled_reading_count < MAX_STALLED_READING_COUNT {
            self.stalled_reading_count += 1;
            return;
        }
        self.stalled_reading_count = 0;
        self.divide_reading_gap(time, reading);
        if let Some(recorder) = &mut self.account.recorder {
            recorder.close_read_intervals(time);
        }
        self.account.handle_reading(time, reading);
        self.last_reading = Some((time, *reading));
    }

    /// If an interval has ended between the last reading and the late `reading`, gives it its part of their energy.
    fn divide_reading_gap(&mut self, time: FleetTime, reading: &BatteryReading) {
        let (Some(recorder), Some((last_time, last))) = (&self.account.recorder, self.last_reading)
        else {
            return;
        };
        let (open, interval) = (
            recorder.get_open_reading(),
            self.schedule.get_interval(last_time),
        );
        let end_time = self.schedule.get_end_time(interval);
        if open.end.time == last_time
            && (open.interval == interval || open.end.is_in_gap)
            && time > recorder.get_stale_time()
            && self.schedule.get_interval(time) == interval + 1
            && let Some(end_reading) = interpolate_reading(
                [&last, reading],
                end_time.0 - last_time.0,
                time.0 - last_time.0,
                self.account.limits,
            )
        {
            self.account.handle_reading(end_time, &end_reading);
        }
    }

    /// Returns whether a receipt can be built, which takes the time and the readings of earlier processes.
    pub(super) fn close_intervals(&mut self, now: Instant) -> bool {
        let (true, Some(clock)) = (self.advance_restoration(now), self.clock) else {
            return false;
        };
        if let Some(recorder) = &mut self.account.recorder {
            recorder.close_read_intervals(clock.read(now));
        } else if now >= *self.meter_deadline.get_or_insert(now + NEW_METER_TIMEOUT)
            && self.uplink.get_newest_interval().is_some()
        {
            self.account.start_without_meter(clock.read(now));
        }
        true
    }
}
