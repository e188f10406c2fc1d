//! The fleet time, which the initiator announces and every node extrapolates.

use nexbridge_types::{FleetTime, Instant};

/// A gateway that is the initiator corrects fleet time toward its wall clock by at most 1 part in this.
const SLEW_DIVISOR: i64 = 5_000;
/// A smaller backward correction is noise in the delay estimate, and the clock waits it out.
const MAX_HELD_CORRECTION_MS: u64 = 1_000;

#[derive(Default)]
pub struct FleetClock {
    /// Fleet time minus monotonic time, in microseconds.
    offset_us: Option<i64>,
    latest_reported: FleetTime,
    slewed_at: Instant,
}

impl FleetClock {
    pub fn get_time(&self, instant: Instant) -> Option<FleetTime> {
        self.offset_us
            .map(|offset_us| FleetTime((instant.0 as i64 + offset_us).max(0) as u64 / 1_000))
    }

    /// Like `get_time`, but successive values do not decrease, short of a step.
    pub fn report_time(&mut self, now: Instant) -> Option<FleetTime> {
        let time = self.get_time(now)?;
        if time > self.latest_reported || self.latest_reported.0 - time.0 > MAX_HELD_CORRECTION_MS {
            self.latest_reported = time;
        }
        Some(self.latest_reported)
    }

    pub fn set_time(&mut self, instant: Instant, time: FleetTime) {
        self.offset_us = Some(compute_offset_us(instant, time));
    }

    /// Initializes the clock from `wall_time`, or slews it toward that.
    pub fn follow_wall_clock(&mut self, now: Instant, wall_time: FleetTime) {
        let target_us = compute_offset_us(now, wall_time);
        let elapsed_us = (now - std::mem::replace(&mut self.slewed_at, now))
            .as_micros()
            .min(10_000_000) as i64;
        let limit_us = elapsed_us / SLEW_DIVISOR;
        self.offset_us = Some(self.offset_us.map_or(target_us, |offset_us| {
            target_us.clamp(offset_us - limit_us, offset_us + limit_us)
        }));
    }
}

/// Uses the middle of the millisecond, so that handing the clock on does not bias it.
fn compute_offset_us(instant: Instant, time: FleetTime) -> i64 {
    time.0 as i64 * 1_000 + 500 - instant.0 as i64
}
