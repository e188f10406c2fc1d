//! Maps fleet time to intervals.

use crate::Interval;
use nexbridge_types::{FleetParameters, FleetTime};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub origin: FleetTime,
    pub interval_ms: u64,
}

impl Schedule {
    pub fn new(parameters: &FleetParameters) -> Self {
        Self {
            origin: parameters.settlement_origin,
            interval_ms: u64::from(parameters.settlement_interval_s.max(1)) * 1000,
        }
    }

    /// Times before the origin belong to interval 0.
    pub fn get_interval(self, time: FleetTime) -> Interval {
        let index = time.0.saturating_sub(self.origin.0) / self.interval_ms;
        index.try_into().unwrap_or(Interval::MAX)
    }

    /// Returns the first interval that starts at or after `time`.
    pub fn get_first_interval_from(self, time: FleetTime) -> Interval {
        self.get_interval(FleetTime(time.0.saturating_add(self.interval_ms - 1)))
    }

    pub fn get_start_time(self, interval: Interval) -> FleetTime {
        FleetTime(self.origin.0 + u64::from(interval) * self.interval_ms)
    }

    pub fn get_end_time(self, interval: Interval) -> FleetTime {
        FleetTime(self.get_start_time(interval).0 + self.interval_ms)
    }
}
