//! Passes battery readings to the account, and decides when an interval may close.

use super::{Restoration, SiteSettlement};
use crate::Interval;
use nexbridge_meter::interpolate_reading;
use nexbridge_types::{BatteryReading, FleetTime, Instant};
use std::time::Duration;

/// How long intervals stay open for the meter's first reading, so that the energy of an outage gets
/// the price of the interval in which it began. A battery may take minutes to start after a power loss.
const FIRST_READING_TIMEOUT: Duration = Duration::from_hours(1);
/// The same for the battery of a running site, from the interval's end. A connected site saves within 30 s.
const BATTERY_OUTAGE_TIMEOUT: Duration = Duration::from_secs(25);
/// The same for a site that has no earlier reading, and therefore no unread energy.
const NEW_METER_TIMEOUT: Duration = Duration::from_secs(5);
/// Polls are at most 1.25 s apart. An interval whose last reading may be older than this waits for the next one.
const MAX_READING_AGE: Duration = Duration::from_millis(1_300);
/// Battery events come every second, so a longer gap than this and two request cycles is a pause of the process.
const MAX_BATTERY_EVENT_GAP: Duration = Duration::from_secs(3);

impl SiteSettlement {
    pub(super) fn handle_battery(&mut self, now: Instant, reading: Option<&BatteryReading>) {
        if let Some(reading) = reading.filter(|_| self.clock.is_none()) {
            self.undated_readings.handle_reading(now, reading);
        }
        let Some(time) = self.clock.map(|clock| clock.read(now)) else {
            return;
        };
        if let Some(reading) = reading {
            self.divide_reading_gap(time, reading);
        }
        self.close_intervals(now);
        let request_cycle = reading.map_or(Duration::ZERO, |reading| reading.request_cycle);
        self.pause_deadline = Some(now + MAX_BATTERY_EVENT_GAP + 2 * request_cycle);
        match (reading, &mut self.restoration) {
            (
                Some(reading),
                Restoration::Waiting {
                    battery_readings, ..
                },
            ) => battery_readings.push((now, *reading)),
            (Some(reading), _) => {
                self.account.handle_reading(time, reading);
                self.last_reading = Some((time, *reading));
            }
            (None, _) => {}
        }
        self.retirement.update(time, &self.manifest.member, reading);
    }

    /// Returns the time after which the newest reading is too old to end an interval.
    fn find_stale_time(&self) -> Option<FleetTime> {
        let (time, reading) = self.last_reading?;
        let remaining = MAX_READING_AGE.saturating_sub(reading.latency);
        Some(FleetTime(time.0 + remaining.as_millis() as u64))
    }

    /// If the open interval has ended before the late `reading`, gives it its part of the energy since the last one.
    fn divide_reading_gap(&mut self, time: FleetTime, reading: &BatteryReading) {
        let open =
            (self.account.recorder.as_ref()).and_then(|recorder| recorder.get_readings().last());
        let (Some(open), Some((last_time, last))) = (open, self.last_reading) else {
            return;
        };
        let end_time = self.schedule.get_end_time(open.interval);
        if open.end.time == last_time
            && last_time < end_time
            && Some(time) > self.find_stale_time()
            && self.schedule.get_interval(time) == open.interval + 1
            && let Some(end_reading) = interpolate_reading(
                [&last, reading],
                end_time.0 - last_time.0,
                time.0 - last_time.0,
                self.account.limits,
            )
        {
            self.account.handle_reading(end_time, &end_reading);
            (self.last_reading, self.pause_deadline) = (Some((end_time, end_reading)), None);
        }
    }

    /// Returns `None` unless the interval in which the readings stopped has just ended.
    fn find_outage_deadline(&self, now: Instant) -> Option<Instant> {
        let (time, outage_time) = (self.clock?.read(now), self.find_stale_time()?);
        let end_time = self
            .schedule
            .get_end_time(self.schedule.get_interval(outage_time));
        let elapsed = Duration::from_millis(time.0.checked_sub(end_time.0)?);
        (elapsed < BATTERY_OUTAGE_TIMEOUT).then(|| now + (BATTERY_OUTAGE_TIMEOUT - elapsed))
    }

    /// Returns whether the ended intervals are closed, which takes the time and a reading.
    pub(super) fn close_intervals(&mut self, now: Instant) -> bool {
        self.outage_deadline = self.find_outage_deadline(now);
        let (true, account, Some(clock)) =
            (self.advance_restoration(now), &mut self.account, self.clock)
        else {
            return false;
        };
        // The battery moves until its watchdog expires, so that energy belongs to the start of a pause.
        if self
            .pause_deadline
            .take_if(|deadline| now > *deadline)
            .is_some()
        {
            account.is_meter_current = false;
        }
        // No wait can give the energy its price once the interval of an outage's start is closed.
        let timeout = if account.has_read_meter() && !account.has_closed_outage_start() {
            FIRST_READING_TIMEOUT
        } else {
            NEW_METER_TIMEOUT
        };
        let has_waited = self.reading_awaited_since.is_some();
        if account.is_meter_current {
            self.reading_awaited_since = None;
        } else if now < *self.reading_awaited_since.get_or_insert(now) + timeout {
            return false;
        }
        if self.outage_deadline.is_some() {
            return false;
        }
        if self.uplink.get_newest_interval().is_some() {
            account.start_without_meter(clock.read(now));
        }
        if let Some(recorder) = &mut account.recorder {
            let interval = self.schedule.get_interval(clock.read(now));
            // The write at the interval's end has passed, so a crash would move later energy to the wait's start.
            if has_waited && interval > recorder.get_open_interval() {
                recorder.store_open_reading();
            }
            recorder.advance_to(interval);
        }
        true
    }

    /// Returns the interval that stays open for a late battery. No reading can change the earlier ones.
    pub(super) fn find_awaited_interval(&self, now: Instant) -> Option<Interval> {
        // A battery that answers soon gets one receipt for all intervals.
        (self.reading_awaited_since).filter(|since| now >= *since + NEW_METER_TIMEOUT)?;
        self.account.get_acknowledgement()?;
        Some(self.account.recorder.as_ref()?.get_open_interval())
    }
}
