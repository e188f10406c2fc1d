//! Reads the machine's clocks for a node, and keeps the node's state in its data directory.

use crate::Machine;
use crate::clock::{read_uptime, read_wall_clock};
use crate::state_file::StateFile;
use nexbridge_protocol::{ClockReading, Node, SavedClock};
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::{Setpoint, Signed};
use std::path::{Path, PathBuf};

const CLOCK_FILE_NAME: &str = "clock.json";
/// Release 0.1.0 took gain errors for limits, so its `battery-limits.json` is not read.
pub const LIMITS_FILE_NAME: &str = "learned-limits.json";
const SETPOINT_FILE_NAME: &str = "setpoint.json";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// A wall clock that is further from fleet time is reported in the log.
const MAX_SILENT_ERROR_MS: u64 = 5_000;

pub(crate) struct LocalMachine {
    clock_file: StateFile<SavedClock>,
    limits_file: StateFile<LearnedLimits>,
    limits: LearnedLimits,
    setpoint_file: StateFile<Signed<Setpoint>>,
    offset_path: Option<PathBuf>,
    boot_id: u64,
}

impl LocalMachine {
    /// Gives `node` the state that an earlier process saved.
    pub fn open(
        node: &mut Node,
        data_directory: &Path,
        offset_path: Option<PathBuf>,
    ) -> std::io::Result<Self> {
        let clock_file = StateFile::new(data_directory.join(CLOCK_FILE_NAME));
        let saved_clock = clock_file.read_value();
        if let Some(saved) = saved_clock {
            node.restore_clock(saved);
        }
        let limits_file = StateFile::new(data_directory.join(LIMITS_FILE_NAME));
        let limits = limits_file.read_value().unwrap_or_default();
        node.restore_limits(limits);
        let setpoint_file = StateFile::new(data_directory.join(SETPOINT_FILE_NAME));
        if let Some(setpoint) = setpoint_file.read_value() {
            node.restore_setpoint(setpoint);
        }
        Ok(Self {
            clock_file,
            limits_file,
            limits,
            setpoint_file,
            offset_path,
            // With a random id, every start counts as a boot.
            boot_id: read_boot_id().map_or_else(getrandom::u64, Ok)?,
        })
    }
}

impl Machine for LocalMachine {
    fn read_clocks(&mut self) -> ClockReading {
        ClockReading {
            wall_time: read_wall_clock(self.offset_path.as_deref()),
            boot_id: self.boot_id,
            uptime_ms: read_uptime().as_millis() as u64,
        }
    }

    fn save_clock(&mut self, clock: SavedClock) {
        let error_ms = clock.reading.wall_time.0 as i64 - clock.fleet_time.0 as i64;
        if error_ms.unsigned_abs() > MAX_SILENT_ERROR_MS {
            log::warn!("the wall clock differs from fleet time by {error_ms:+} ms");
        }
        self.clock_file.write_value(&clock);
    }

    fn save_setpoint(&mut self, setpoint: Signed<Setpoint>) {
        self.setpoint_file.write_value(&setpoint);
    }

    fn save_limits(&mut self, limits: LearnedLimits) {
        if std::mem::replace(&mut self.limits, limits) != limits {
            self.limits_file.write_value(&limits);
        }
    }
}

/// Returns the first 48 bits of the kernel's UUID.
fn read_boot_id() -> Option<u64> {
    let digits = std::fs::read_to_string(BOOT_ID_PATH).ok()?.replace('-', "");
    u64::from_str_radix(digits.get(..12)?, 16).ok()
}
