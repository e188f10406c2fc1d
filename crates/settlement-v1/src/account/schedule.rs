//! Converts between the monotonic clock, fleet time and intervals.

use crate::Interval;
use borsh::{BorshDeserialize, BorshSerialize};
use nexbridge_types::{FleetParameters, FleetTime, Instant};
use std::time::Duration;

/// Maps fleet time to intervals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    pub origin_ms: u64,
    pub interval_ms: u64,
}

impl Schedule {
    pub fn new(parameters: &FleetParameters) -> Self {
        Self {
            origin_ms: parameters.settlement_origin.0,
            interval_ms: u64::from(parameters.settlement_interval_s.max(1)) * 1000,
        }
    }

    /// Times before the origin belong to interval 0.
    pub fn get_interval(self, time_ms: u64) -> Interval {
        let index = time_ms.saturating_sub(self.origin_ms) / self.interval_ms;
        index.try_into().unwrap_or(Interval::MAX - 1)
    }

    pub fn get_start_ms(self, interval: Interval) -> u64 {
        self.origin_ms + u64::from(interval) * self.interval_ms
    }

    pub fn get_end_ms(self, interval: Interval) -> u64 {
        self.get_start_ms(interval) + self.interval_ms
    }

    /// A crash misplaces at most half a period of the site's share. A shorter period costs traffic.
    pub fn get_checkpoint_period(self) -> Duration {
        Duration::from_millis((self.interval_ms / 60).clamp(1_000, 5_000))
    }
}

/// Fleet time, extrapolated from the latest round.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    offset_ms: i128,
}

impl Clock {
    pub fn new(now: Instant, fleet_time: FleetTime) -> Self {
        Self {
            offset_ms: i128::from(fleet_time.0) - i128::from(now.0 / 1000),
        }
    }

    pub fn to_fleet_ms(self, time: Instant) -> u64 {
        (i128::from(time.0 / 1000) + self.offset_ms).max(0) as u64
    }

    /// Saturates at the origin of the monotonic clock.
    pub fn to_instant(self, fleet_ms: u64) -> Instant {
        Instant(((i128::from(fleet_ms) - self.offset_ms) * 1000).clamp(0, i64::MAX.into()) as u64)
    }
}
