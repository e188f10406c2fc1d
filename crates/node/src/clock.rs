//! The machine's clocks.

use mio::unix::SourceFd;
use nexbridge_types::{FleetTime, Instant};
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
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

/// Wakes a poll at an absolute time. A poll's own timeout is rounded to 1 ms from the previous wake-up, so
/// the times of datagrams would show a wiretap when the battery was last written, which depends on its level.
pub(crate) struct DeadlineTimer {
    descriptor: OwnedFd,
    deadline: Option<Instant>,
}

impl DeadlineTimer {
    pub fn new(registry: &mio::Registry, token: mio::Token) -> io::Result<Self> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let descriptor = timerfd_create(TimerfdClockId::Boottime, flags)?;
        registry.register(
            &mut SourceFd(&descriptor.as_raw_fd()),
            token,
            mio::Interest::READABLE,
        )?;
        Ok(Self {
            descriptor,
            deadline: None,
        })
    }

    /// `deadline` must be in the future. Setting it clears an earlier expiry, so the timer is never read.
    pub fn set_deadline(&mut self, deadline: Instant) -> io::Result<()> {
        if self.deadline.replace(deadline) != Some(deadline) {
            let setting = Itimerspec {
                it_interval: Timespec::default(),
                it_value: (deadline - CLOCK_ORIGIN)
                    .try_into()
                    .map_err(io::Error::other)?,
            };
            timerfd_settime(&self.descriptor, TimerfdTimerFlags::ABSTIME, &setting)?;
        }
        Ok(())
    }
}

/// False on a host without a time service, and where a sandbox refuses the call.
pub(crate) fn is_wall_clock_synchronized() -> bool {
    // SAFETY: `timex` has only integers, and with `modes` of 0 the call only writes to it.
    let state = unsafe { libc::adjtimex(&mut std::mem::zeroed()) };
    !matches!(state, -1 | libc::TIME_ERROR)
}

/// `offset_path` is for tests: a file with the seconds to add.
pub fn read_wall_clock(offset_path: Option<&Path>) -> FleetTime {
    let offset_s: f64 = offset_path
        .and_then(|path| std::fs::read_to_string(path).ok()?.trim().parse().ok())
        .unwrap_or(0.0);
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    FleetTime(((unix_time.as_secs_f64() + offset_s) * 1e3) as u64)
}
