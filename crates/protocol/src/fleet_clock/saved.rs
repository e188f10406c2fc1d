//! What a node stores about the fleet time, and what that implies after a restart.

use nexbridge_types::FleetTime;
use serde::{Deserialize, Serialize};

/// A saved clock is renewed with this period.
const SAVE_PERIOD_MS: u64 = 20 * 60_000;
/// Over this time, drift and slewing take the boot clock at most 1 s from fleet time.
const MAX_CONTINUED_MS: u64 = 60 * 60_000;
/// A saved clock is renewed once its offset from the boot clock or the wall clock is this wrong.
const MAX_BOOT_ERROR_MS: u64 = 100;
const MAX_WALL_ERROR_MS: u64 = 500;

/// The clocks of a node's machine at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub wall_time: FleetTime,
    /// Differs after every boot of the machine.
    pub boot_id: u64,
    /// Time since that boot, which no setting of the wall clock affects.
    pub uptime_ms: u64,
}

impl ClockReading {
    /// Across a reboot, only the wall clock has measured the time. Returns `None` if it has gone back.
    pub fn measure_ms_since(&self, earlier: &Self) -> Option<u64> {
        if self.boot_id == earlier.boot_id {
            self.uptime_ms.checked_sub(earlier.uptime_ms)
        } else {
            self.wall_time.0.checked_sub(earlier.wall_time.0)
        }
    }
}

/// The fleet time at the instant of `reading`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedClock {
    pub fleet_time: FleetTime,
    pub reading: ClockReading,
    /// Whether no lease under this time had counted most sites.
    #[serde(default)]
    pub is_provisional: bool,
    /// Beside a provisional time, the `fleet_time` and `reading` of the last save of an established one.
    #[serde(default)]
    pub established: Option<(FleetTime, ClockReading)>,
}

impl SavedClock {
    /// Returns the last save of an established time. Only that may correct the wall clock in a vote.
    pub fn get_established(&self) -> Option<Self> {
        if !self.is_provisional {
            return Some(*self);
        }
        self.established.map(|(fleet_time, reading)| Self {
            fleet_time,
            reading,
            is_provisional: false,
            established: None,
        })
    }

    /// Returns the fleet time at `reading`, if the boot clock has measured the time since the save.
    pub(super) fn continue_time(&self, reading: &ClockReading) -> Option<FleetTime> {
        let elapsed_ms = reading.uptime_ms.checked_sub(self.reading.uptime_ms)?;
        (reading.boot_id == self.reading.boot_id && elapsed_ms <= MAX_CONTINUED_MS)
            .then(|| self.add_elapsed_time(elapsed_ms))
    }

    /// Returns the fleet time at `reading` if the wall clock has kept its offset from fleet time. A
    /// wall clock that has gone back has either been corrected or, if it precedes the save, been reset.
    pub(super) fn estimate_time(&self, reading: &ClockReading) -> Option<FleetTime> {
        match reading.wall_time.0.checked_sub(self.reading.wall_time.0) {
            Some(elapsed_ms) => Some(self.add_elapsed_time(elapsed_ms)),
            None => Some(reading.wall_time).filter(|time| *time >= self.fleet_time),
        }
    }

    pub(super) fn is_outdated(&self, current: &Self) -> bool {
        let is_accurate = |time: Option<FleetTime>, max_error_ms| {
            time.is_some_and(|time| time.0.abs_diff(current.fleet_time.0) <= max_error_ms)
        };
        current.fleet_time >= self.add_elapsed_time(SAVE_PERIOD_MS)
            || self.is_provisional != current.is_provisional
            || !is_accurate(self.continue_time(&current.reading), MAX_BOOT_ERROR_MS)
            || !is_accurate(self.estimate_time(&current.reading), MAX_WALL_ERROR_MS)
    }

    fn add_elapsed_time(&self, elapsed_ms: u64) -> FleetTime {
        FleetTime(self.fleet_time.0.saturating_add(elapsed_ms))
    }
}
