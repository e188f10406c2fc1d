//! Reads the machine's clocks for a node, and keeps the node's saved clock in its data directory.

use crate::state_file::StateFile;
use nexbridge_protocol::{ClockReading, Node, SavedClock};
use nexbridge_types::{FleetTime, Instant};
use rustix::time::{ClockId, clock_gettime};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

const FILE_NAME: &str = "clock.json";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
const READING_PERIOD: Duration = Duration::from_secs(1);
/// A wall clock that is further from fleet time is reported in the log.
const MAX_SILENT_ERROR_MS: u64 = 5_000;

/// `offset_path` is for tests: a file with the seconds to add.
pub fn read_wall_clock(offset_path: Option<&Path>) -> FleetTime {
    let offset_s: f64 = offset_path
        .and_then(|path| fs::read_to_string(path).ok()?.trim().parse().ok())
        .unwrap_or(0.0);
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    FleetTime(((unix_time.as_secs_f64() + offset_s) * 1e3) as u64)
}

pub(crate) struct HostClock {
    file: StateFile,
    offset_path: Option<PathBuf>,
    boot_id: u64,
    next_reading_at: Instant,
}

impl HostClock {
    /// Gives `node` its saved clock and a first reading.
    pub fn start(
        now: Instant,
        node: &mut Node,
        data_directory: &Path,
        offset_path: Option<PathBuf>,
    ) -> std::io::Result<Self> {
        let mut clock = Self {
            file: StateFile::new(data_directory.join(FILE_NAME)),
            offset_path,
            // With a random id, every start counts as a boot.
            boot_id: read_boot_id().map_or_else(getrandom::u64, Ok)?,
            next_reading_at: now,
        };
        if let Some(saved) = clock.file.read_value() {
            node.restore_clock(saved);
        }
        clock.update_node(now, node);
        Ok(clock)
    }

    /// Needs no timer, because a node wakes at least once per epoch.
    pub fn update_node(&mut self, now: Instant, node: &mut Node) {
        if now < self.next_reading_at || !self.file.poll_ready() {
            return;
        }
        self.next_reading_at = now + READING_PERIOD;
        let uptime = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
        let reading = ClockReading {
            wall_time: read_wall_clock(self.offset_path.as_deref()),
            boot_id: self.boot_id,
            uptime_ms: uptime.as_millis() as u64,
        };
        if let Some(saved) = node.handle_clock_reading(now, reading) {
            report_clock_error(&saved);
            self.file.write_value(&saved);
        }
    }
}

/// Returns the first 48 bits of the kernel's UUID.
fn read_boot_id() -> Option<u64> {
    let digits = fs::read_to_string(BOOT_ID_PATH).ok()?.replace('-', "");
    u64::from_str_radix(digits.get(..12)?, 16).ok()
}

fn report_clock_error(saved: &SavedClock) {
    let error_ms = saved.reading.wall_time.0 as i64 - saved.fleet_time.0 as i64;
    if error_ms.unsigned_abs() > MAX_SILENT_ERROR_MS {
        log::warn!("the wall clock differs from fleet time by {error_ms:+} ms");
    }
}
