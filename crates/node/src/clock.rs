//! The machine's clocks.

use nexbridge_types::{FleetTime, Instant};
use rustix::time::{ClockId, clock_gettime};
use std::path::Path;
use std::time::{Duration, SystemTime};

/// The node's clock starts here instead of at zero, so that times before the boot are representable.
const CLOCK_ORIGIN: Instant = Instant(3_600_000_000);

/// The node's clock. Unlike [`std::time::Instant`], it counts a suspend, so that no setpoint or
/// result outlives its lifetime on a machine that was suspended.
pub fn read_clock() -> Instant {
    CLOCK_ORIGIN + read_uptime()
}

pub(crate) fn read_uptime() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).expect("the uptime is not negative")
}

/// `offset_path` is for tests: a file with the seconds to add.
pub fn read_wall_clock(offset_path: Option<&Path>) -> FleetTime {
    let offset_s: f64 = offset_path
        .and_then(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok())
        .unwrap_or(0.0);
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    FleetTime(((unix_time.as_secs_f64() + offset_s) * 1e3) as u64)
}
