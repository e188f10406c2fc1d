//! Reads the machine's clocks for a node, and keeps the node's state in its data directory.

use crate::Machine;
use crate::clock::{is_wall_clock_synchronized, read_uptime, read_wall_clock};
use crate::state_file::StateFile;
use nexbridge_protocol::{ClockReading, CommandState, Node, SavedClock};
use nexbridge_types::battery::LearnedLimits;
use std::path::{Path, PathBuf};

const CLOCK_FILE_NAME: &str = "clock.json";
/// Release 0.1.0 took gain errors for limits, so its `battery-limits.json` is not read.
pub const LIMITS_FILE_NAME: &str = "learned-limits.json";
const COMMAND_FILE_NAME: &str = "commands.json";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// A wall clock that is further from fleet time is reported in the log.
const MAX_SILENT_ERROR_MS: u64 = 5_000;

pub(crate) struct LocalMachine {
    clock_file: StateFile<SavedClock>,
    limits_file: StateFile<LearnedLimits>,
    limits: LearnedLimits,
    command_file: StateFile<CommandState>,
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
        let command_file = StateFile::new(data_directory.join(COMMAND_FILE_NAME));
        node.restore_command_state(command_file.read_value().unwrap_or_default());
        Ok(Self {
            clock_file,
            limits_file,
            limits,
            command_file,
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
            is_synchronized: is_wall_clock_synchronized(),
        }
    }

    fn save_clock(&mut self, clock: SavedClock) {
        let error_ms = clock.reading.wall_time.0 as i64 - clock.fleet_time.0 as i64;
        if error_ms.unsigned_abs() > MAX_SILENT_ERROR_MS {
            log::warn!("the wall clock differs from fleet time by {error_ms:+} ms");
        }
        self.clock_file.write_value(&clock);
    }

    fn save_command_state(&mut self, state: CommandState) {
        self.command_file.write_value(&state);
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
