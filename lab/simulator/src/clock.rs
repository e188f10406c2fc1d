//! Virtual time and each process's view of it.

use nexbridge_protocol::ClockReading;
use nexbridge_types::{FleetTime, Instant};
use rand::Rng;
use std::time::Duration;

pub const NEVER: Instant = Instant(u64::MAX);
/// The wall clock at time 0: 2027-01-01T00:00:00Z.
pub const WALL_ORIGIN: FleetTime = FleetTime(1_798_761_600_000);
/// The tolerance of an ordinary crystal oscillator.
const MAX_DRIFT_PPM: i64 = 50;
/// A process behaves as if it had already run for one hour to ten years.
const ORIGIN_RANGE_US: std::ops::Range<u64> = 3_600_000_000..315_360_000_000_000;

/// Converts between virtual time, which starts before the first process, and seconds from time 0.
#[derive(Clone, Copy)]
pub struct TimeBase {
    /// Time 0.
    pub origin: Instant,
}

impl TimeBase {
    pub fn to_instant(self, time_s: f64) -> Instant {
        Instant(
            self.origin
                .0
                .saturating_add_signed((time_s * 1e6).round() as i64),
        )
    }

    pub fn to_seconds(self, instant: Instant) -> f64 {
        (instant.0 as i64 - self.origin.0 as i64) as f64 / 1e6
    }

    pub fn read_wall_clock(self, now: Instant, offset_s: f64) -> FleetTime {
        let elapsed_ms = ((self.to_seconds(now) + offset_s) * 1e3).floor() as i64;
        FleetTime(WALL_ORIGIN.0.saturating_add_signed(elapsed_ms))
    }
}

/// One machine's wall clock and boot clock, which outlive its processes.
#[derive(Default)]
pub struct HostClock {
    pub wall_offset_s: f64,
    boot_count: u64,
    booted_at: Instant,
}

impl HostClock {
    pub fn reboot(&mut self, now: Instant) {
        (self.boot_count, self.booted_at) = (self.boot_count + 1, now);
    }

    pub fn read(&self, now: Instant, time_base: TimeBase) -> ClockReading {
        ClockReading {
            wall_time: time_base.read_wall_clock(now, self.wall_offset_s),
            boot_id: self.boot_count,
            uptime_ms: (now - self.booted_at).as_millis() as u64,
            is_synchronized: false,
        }
    }
}

/// One process's monotonic clock, with its own origin and rate.
#[derive(Clone, Copy)]
pub struct MonotonicClock {
    started_at: Instant,
    origin: Instant,
    drift_ppm: i64,
}

impl MonotonicClock {
    pub fn new(now: Instant, rng: &mut impl Rng) -> Self {
        Self {
            started_at: now,
            origin: Instant(rng.random_range(ORIGIN_RANGE_US)),
            drift_ppm: rng.random_range(-MAX_DRIFT_PPM..=MAX_DRIFT_PPM),
        }
    }

    pub fn read(self, now: Instant) -> Instant {
        let elapsed_us = (now.0 - self.started_at.0) as i64;
        Instant(self.origin.0 + (elapsed_us + elapsed_us * self.drift_ppm / 1_000_000) as u64)
    }

    /// The first virtual time at which this clock reads `deadline`, or just after `now` if it has passed.
    pub fn compute_wake_time(self, now: Instant, deadline: Instant) -> Instant {
        if deadline <= self.read(now) {
            return now + Duration::from_micros(10);
        }
        let local_us = i128::from(deadline.0 - self.origin.0);
        let elapsed_us = local_us * 1_000_000 / i128::from(1_000_000 + self.drift_ppm);
        let mut wake_time = self.started_at + Duration::from_micros(elapsed_us as u64);
        while self.read(wake_time) < deadline {
            wake_time += Duration::from_micros(1);
        }
        wake_time
    }
}
