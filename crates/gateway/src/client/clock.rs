//! Wall-clock readings and their monotonic extrapolation.

use nexbridge_types::FleetTime;
use std::time::{Duration, Instant, SystemTime};

pub(crate) fn read_wall_clock() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// One reading of the fleet clock. Steps of the local wall clock do not affect its extrapolation.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockSample {
    time: FleetTime,
    sampled_at: Instant,
}

impl ClockSample {
    pub fn new(time: FleetTime) -> Self {
        Self {
            time,
            sampled_at: Instant::now(),
        }
    }

    pub fn from_wall_clock() -> Self {
        Self::new(FleetTime(read_wall_clock().as_millis() as u64))
    }

    pub fn get_time(&self) -> FleetTime {
        FleetTime(
            self.time
                .0
                .saturating_add(self.sampled_at.elapsed().as_millis() as u64),
        )
    }
}
