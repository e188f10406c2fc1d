//! The clocks of a node's machine, what the node stores about them, and what that implies after a restart.

use super::StatedTime;
use super::utc::{UtcOffset, WallClock};
use nexbridge_types::{FleetTime, Instant, MeshTime};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A saved clock is renewed with this period.
const SAVE_PERIOD_MS: u64 = 20 * 60_000;
/// Over this time, drift and slewing take the boot clock at most 1 s from the mesh time.
const MAX_CONTINUED_MS: u64 = 60 * 60_000;
/// A saved clock is renewed once its offset from the boot clock is this wrong.
const MAX_BOOT_ERROR_MS: u64 = 100;
/// A wall clock that is further from the anchored time is wrong, and one that moves by more has been set.
const MAX_WALL_ERROR_MS: u64 = 2_000;

/// The clocks of a node's machine at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub wall_time: FleetTime,
    /// Differs after every boot of the machine.
    pub boot_id: u64,
    /// Time since that boot, which no setting of the wall clock affects.
    pub uptime_ms: u64,
    /// Whether the kernel reports that a time service disciplines the wall clock.
    #[serde(default)]
    pub is_synchronized: bool,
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

    fn get_boot_time_ms(&self) -> i64 {
        self.wall_time.0.wrapping_sub(self.uptime_ms) as i64
    }
}

/// A node's times at the instant of `reading`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedClock {
    pub fleet_time: FleetTime,
    pub reading: ClockReading,
    /// Whether `fleet_time` has no anchor.
    #[serde(default)]
    is_provisional: bool,
    /// Beside a provisional time, the `fleet_time` and `reading` of the last save of an anchored one.
    #[serde(default)]
    established: Option<(FleetTime, ClockReading)>,
    /// Absent up to release 0.3.0.
    #[serde(default)]
    mesh: Option<StatedTime>,
}

impl SavedClock {
    /// Returns the time at `reading`, if the boot clock has measured the time since the save.
    pub(super) fn continue_time(&self, reading: &ClockReading) -> Option<StatedTime> {
        let stated = self.mesh.or(self.convert_fleet_time())?;
        let elapsed_ms = reading.uptime_ms.checked_sub(self.reading.uptime_ms)?;
        let time = MeshTime(stated.time.0.saturating_add(elapsed_ms));
        (reading.boot_id == self.reading.boot_id && elapsed_ms <= MAX_CONTINUED_MS)
            .then_some(StatedTime { time, ..stated })
    }

    /// The established fleet time of release 0.3.0 becomes the first anchor, so that the intervals continue.
    fn convert_fleet_time(&self) -> Option<StatedTime> {
        let time = MeshTime::from_era(MeshTime::PROVISIONAL_ERA);
        let utc = UtcOffset::new(time, self.fleet_time, 1);
        (!self.is_provisional).then_some(StatedTime { time, utc })
    }

    fn get_anchored_save(&self) -> Option<(FleetTime, ClockReading)> {
        if self.is_provisional {
            return self.established;
        }
        Some((self.fleet_time, self.reading))
    }

    /// Whether, under the last anchor, the wall clock was wrong, and whether it was synchronized.
    fn classify_wall_clock(&self) -> (bool, bool) {
        (self.get_anchored_save()).map_or((false, false), |(time, reading)| {
            (
                time.0.abs_diff(reading.wall_time.0) > MAX_WALL_ERROR_MS,
                reading.is_synchronized,
            )
        })
    }
}

#[derive(Default)]
pub(super) struct MachineClock {
    pub saved: Option<SavedClock>,
    reading: Option<(Instant, ClockReading)>,
    /// The first reading of this process, while it is known to be wrong and nothing has set the wall clock since.
    wrong_reading: Option<ClockReading>,
}

impl MachineClock {
    /// Returns the time since the previous reading.
    pub fn insert_reading(&mut self, now: Instant, reading: ClockReading) -> Duration {
        let Some((previous_at, _)) = self.reading.replace((now, reading)) else {
            let is_wrong = self
                .saved
                .is_some_and(|saved| saved.classify_wall_clock().0)
                || (self.get_anchored_save())
                    .is_some_and(|(_, saved)| reading.wall_time < saved.wall_time);
            self.wrong_reading = is_wrong.then_some(reading);
            return Duration::ZERO;
        };
        self.wrong_reading.take_if(|wrong| {
            wrong
                .get_boot_time_ms()
                .abs_diff(reading.get_boot_time_ms())
                > MAX_WALL_ERROR_MS
        });
        now - previous_at
    }

    fn get_anchored_save(&self) -> Option<(FleetTime, ClockReading)> {
        self.saved?.get_anchored_save()
    }

    pub fn has_had_anchor(&self) -> bool {
        self.get_anchored_save().is_some()
    }

    pub fn get_saved_time(&self) -> MeshTime {
        (self.saved.and_then(|saved| saved.mesh)).map_or(MeshTime(0), |stated| stated.time)
    }

    /// Returns `None` for a clock that may not vote on an anchor: it is not synchronized, and it was synchronized or
    /// wrong under the last anchor, or has gone back since. With an anchor, every clock that is set checks that.
    pub fn read_wall_clock(&self, now: Instant, has_anchor: bool) -> Option<WallClock> {
        let (read_at, reading) = self.reading?;
        let saved = self.get_anchored_save();
        let is_doubtful =
            self.wrong_reading.is_some() || saved.is_some_and(|(_, saved)| saved.is_synchronized);
        let time = FleetTime(reading.wall_time.0 + (now - read_at).as_millis() as u64);
        let is_synchronized = reading.is_synchronized;
        (FleetTime::PLAUSIBLE_RANGE.contains(&time)
            && (is_synchronized || has_anchor || !is_doubtful))
            .then_some(WallClock {
                time,
                is_synchronized,
            })
    }

    /// Returns the wall clock's time, but none before the last anchored one.
    pub fn estimate_time(&self, now: Instant) -> FleetTime {
        let Some((read_at, reading)) = self.reading else {
            return FleetTime::default();
        };
        let min_time_ms = (self.get_anchored_save()).map_or(0, |(time, saved)| {
            time.0 + reading.uptime_ms * u64::from(reading.boot_id != saved.boot_id)
        });
        FleetTime(reading.wall_time.0.max(min_time_ms) + (now - read_at).as_millis() as u64)
    }

    /// Takes the node's time at `reading`. A provisional era would hide the last established one, so it is not saved.
    pub fn take_due_save(&mut self, own: StatedTime, reading: ClockReading) -> Option<SavedClock> {
        if !own.time.is_established() {
            return None;
        }
        let is_provisional = !own.utc.is_anchored();
        let current = SavedClock {
            fleet_time: own.to_fleet_time(),
            reading,
            is_provisional,
            established: self.get_anchored_save().filter(|_| is_provisional),
            mesh: Some(own),
        };
        let is_current = self.saved.is_some_and(|saved| {
            let is_continued = saved.continue_time(&reading).is_some_and(|carried| {
                carried.time.0.abs_diff(own.time.0) <= MAX_BOOT_ERROR_MS && carried.utc == own.utc
            });
            is_continued
                && own.time.0 < self.get_saved_time().0 + SAVE_PERIOD_MS
                && saved.classify_wall_clock() == current.classify_wall_clock()
        });
        (!is_current).then(|| *self.saved.insert(current))
    }
}
