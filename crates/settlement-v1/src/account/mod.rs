//! A site's cumulative metered energy and accrued share at the end of each interval.
//!
//! The totals are the sum of two parts: what this process has observed, and a base taken from the
//! checkpoints of earlier processes. A better checkpoint may replace the base at any time.

mod boundaries;
mod checkpoint;
mod estimate;
mod gap;
mod meter;
mod plausibility;
mod position;
mod schedule;
mod segment;
mod share;
#[cfg(test)]
mod tests;
mod undated;

pub(crate) use boundaries::MAX_SENT_BOUNDARY_COUNT;
pub use checkpoint::Checkpoint;
pub use schedule::Schedule;
pub use segment::Totals;

use crate::Interval;
use boundaries::MAX_BOUNDARY_COUNT;
use estimate::ReadingSpan;
use meter::Meter;
use nexbridge_types::{BatteryReading, FleetTime, Instant, Nameplate, Power, RoundReport};
use plausibility::Plausibility;
use position::ReportedPosition;
use schedule::Clock;
use segment::Segment;
use share::Share;
use std::collections::VecDeque;
use std::time::Duration;
use undated::UndatedTotals;

/// How long the end of an interval waits for the next meter reading.
const READING_TIMEOUT: Duration = Duration::from_millis(2_500);

/// The end of an interval that awaits its meter reading.
struct Boundary {
    interval: Interval,
    time: Instant,
    timeout: Instant,
    totals: Totals,
}

pub(crate) struct Account {
    pub schedule: Schedule,
    pub nameplate: Nameplate,
    pub clock: Option<Clock>,
    process_id: u64,
    started_at: Instant,
    /// `None` until the first reading.
    meter: Option<Meter>,
    /// The last reading before any register was nonzero. It is a new meter's baseline only if no
    /// checkpoint has another.
    zero_reading_at: Option<Instant>,
    share: Share,
    position: ReportedPosition,
    base: Option<Segment>,
    /// What processes after `base` have observed without knowing the fleet time. Its times are
    /// estimates, so it counts only if it fits between `base` and this process's start.
    undated_base: Option<Segment>,
    undated: UndatedTotals,
    open_interval: Option<Interval>,
    boundary: Option<Boundary>,
    /// This process's totals at the ends of intervals, oldest first.
    closed: VecDeque<(Interval, Totals)>,
}

impl Account {
    pub fn new(now: Instant, schedule: Schedule, nameplate: Nameplate, process_id: u64) -> Self {
        Self {
            schedule,
            nameplate,
            clock: None,
            process_id,
            started_at: now,
            meter: None,
            zero_reading_at: None,
            share: Share::default(),
            position: ReportedPosition::default(),
            base: None,
            undated_base: None,
            undated: UndatedTotals::default(),
            open_interval: None,
            boundary: None,
            closed: VecDeque::new(),
        }
    }

    pub fn handle_reading(&mut self, now: Instant, reading: &BatteryReading) {
        self.advance_time(now);
        self.share.advance_time(now);
        let limits = self.get_limits();
        let meter = self.meter.get_or_insert_with(|| Meter::new(now, limits));
        let span = ReadingSpan {
            start: meter.power.last_time,
            start_power_w: meter.power.last_power_w,
            end: now,
            end_power_w: limits.filter_power_w(reading.power.0),
        };
        let pending = (self.boundary.take()).map(|boundary| (boundary, meter.get_provisional_wh()));
        meter.handle_reading(now, reading, limits);
        if !meter.has_registers() {
            self.zero_reading_at = Some(now);
        }
        if let Some((mut boundary, previous_wh)) = pending {
            let increase_wh = meter.get_provisional_wh() - previous_wh;
            boundary.totals.metered_wh =
                previous_wh + span.estimate_earlier_wh(increase_wh, boundary.time);
            self.close_interval(&boundary);
        }
        if self.clock.is_none() {
            let totals = self.get_own_totals(now, Duration::ZERO);
            self.undated.push_totals(now, totals);
        }
    }

    /// See [`Meter::compute_register_age`].
    pub fn compute_register_age(&self) -> Option<Duration> {
        self.meter.as_ref()?.compute_register_age()
    }

    pub fn has_suspect_reading(&self) -> bool {
        self.meter.as_ref().is_some_and(Meter::has_suspect_value)
    }

    pub fn handle_time_estimate(&mut self, now: Instant, time: FleetTime) {
        self.undated.estimated_clock = Some(Clock::new(now, time));
    }

    pub fn handle_report(&mut self, now: Instant, report: &RoundReport) {
        self.undated.has_dispatched = true;
        if let Some(fleet_time) = report.fleet_time {
            let clock = *self.clock.insert(Clock::new(now, fleet_time));
            let undated = std::mem::take(&mut self.undated);
            for (interval, totals) in undated.list_boundaries(clock, self.schedule) {
                self.push_closed(interval, totals);
                self.open_interval = Some(interval + 1);
            }
        }
        self.advance_time(now);
        let idle_share = self.share.handle_report(now, report, &self.nameplate);
        self.position.subtract_share(idle_share);
        (self.position).handle_report(now, report, self.nameplate.capacity);
    }

    pub fn handle_target(&mut self, now: Instant, target: Power) {
        self.advance_time(now);
        self.share.handle_target(now, target);
    }

    pub fn handle_expiry(&mut self, now: Instant) {
        self.advance_time(now);
        self.share.handle_expiry(now);
        self.position.handle_expiry(now);
    }

    pub fn advance_time(&mut self, now: Instant) {
        let Some(clock) = self.clock else { return };
        let now_ms = clock.to_fleet_ms(now);
        let has_history = !self.closed.is_empty()
            || (self.base.as_ref()).is_some_and(|base| base.observed_ms > 0);
        if now_ms < self.schedule.origin_ms && !has_history {
            (self.started_at, self.base) = (now, None);
            self.share.reset_total(now);
            self.position.reset_total(now);
            if let Some(meter) = &mut self.meter {
                meter.reset_total();
                self.zero_reading_at.take_if(|_| meter.has_registers());
            }
        }
        if let Some(boundary) = self.boundary.take_if(|boundary| now >= boundary.timeout) {
            self.close_interval(&boundary);
        }
        let interval = self.schedule.get_interval(now_ms);
        let open_interval = self.open_interval.unwrap_or(interval.saturating_sub(1));
        if self.boundary.is_some() {
            return;
        }
        self.open_interval = Some(open_interval.max(interval));
        if interval > open_interval {
            let time = clock.to_instant(self.schedule.get_end_ms(open_interval));
            let boundary = Boundary {
                interval: open_interval,
                time,
                timeout: now + READING_TIMEOUT,
                totals: self.get_own_totals(time, Duration::ZERO),
            };
            // An interval that ended before the start needs only the first reading. The times of later
            // ones follow the battery's power, and the first epoch's start would show them on the links.
            if self.meter.is_some() && time <= self.started_at {
                self.close_interval(&boundary);
            } else {
                self.boundary = Some(boundary);
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        match &self.boundary {
            Some(boundary) => Some(boundary.timeout),
            None => Some((self.clock?).to_instant(self.schedule.get_end_ms(self.open_interval?))),
        }
    }

    /// The newest interval whose totals are known.
    pub fn get_closed_interval(&self) -> Option<Interval> {
        self.closed.back()?;
        let boundary = self.boundary.as_ref();
        (boundary.map(|boundary| boundary.interval))
            .or(self.open_interval)?
            .checked_sub(1)
    }

    /// The interval in which the account began.
    pub fn get_first_interval(&self) -> Option<Interval> {
        let own_start_ms = self.clock?.to_fleet_ms(self.started_at);
        let start_ms = (self.base.as_ref()).map_or(own_start_ms, |base| base.start_ms);
        Some(self.schedule.get_interval(start_ms))
    }

    /// The cumulative totals at the end of `interval`, or `None` if no checkpoint is that old.
    pub fn get_totals(&self, now: Instant, interval: Interval) -> Option<Totals> {
        let own = self.build_own_segment(self.clock?, now, Duration::ZERO);
        let closed = self.closed.iter().rfind(|(index, _)| *index <= interval);
        let own_totals = self.rebase_totals(closed.map(|(_, totals)| *totals).unwrap_or_default());
        let Some(base) = self.build_base(&own) else {
            return closed.map(|_| own_totals);
        };
        if Some(interval) <= base.boundaries.get_last_interval() {
            return base.boundaries.get_totals(interval);
        }
        let end_ms = self.schedule.get_end_ms(interval);
        Some(base.extend_totals(&own, end_ms, self.get_limits()) + own_totals)
    }

    /// Forgets the totals that the stored statements up to `stored_interval` make redundant, except
    /// those that a checkpoint for a neighbor may need.
    pub fn discard_stored_totals(&mut self, stored_interval: Interval) {
        let interval = (stored_interval + 1).saturating_sub(MAX_SENT_BOUNDARY_COUNT);
        if let Some(base) = &mut self.base {
            base.boundaries.discard_before(interval);
        }
        while (self.closed.get(1)).is_some_and(|(index, _)| *index <= interval) {
            self.closed.pop_front();
        }
    }

    fn get_limits(&self) -> Plausibility {
        Plausibility::new(&self.nameplate)
    }

    fn get_own_totals(&self, time: Instant, lead_time: Duration) -> Totals {
        let (accrued_share_wh, service_kwh_s) = self.share.get_totals(time, lead_time);
        Totals {
            metered_wh: self.meter.as_ref().map_or(0, Meter::get_provisional_wh),
            accrued_share_wh,
            service_kwh_s,
            reported_position_wh: self.position.get_total_wh(time, lead_time),
        }
    }

    fn close_interval(&mut self, boundary: &Boundary) {
        let has_ended_before_start = boundary.time <= self.started_at;
        let totals = if has_ended_before_start {
            Totals::default()
        } else {
            boundary.totals
        };
        self.push_closed(boundary.interval, totals);
    }

    fn push_closed(&mut self, interval: Interval, totals: Totals) {
        if self.closed.len() >= MAX_BOUNDARY_COUNT {
            self.closed.remove(1);
        }
        self.closed.push_back((interval, totals));
    }
}

fn round_to_wh(watt_microseconds: i128) -> i64 {
    (watt_microseconds + 1_800_000_000).div_euclid(3_600_000_000) as i64
}

/// Whether a register has fallen to half or less, which suggests that the whole meter was reset.
fn has_register_fallen(from_wh: i64, to_wh: i64) -> bool {
    from_wh > 0 && to_wh <= from_wh / 2
}
