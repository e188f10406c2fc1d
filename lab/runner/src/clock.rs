//! Scenario time.

use crate::{Interrupt, Interrupted};
use std::time::{Duration, Instant, SystemTime};

const INTERRUPT_POLL_PERIOD_S: f64 = 0.1;

pub fn read_unix_time_s() -> f64 {
    (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()).as_secs_f64()
}

/// Seconds from time 0 on the monotonic clock; negative before time 0.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    reference: Instant,
    reference_time_s: f64,
}

impl RunClock {
    /// `origin_unix_s` is time 0 on this host's wall clock.
    pub fn from_unix_origin(origin_unix_s: f64) -> Self {
        Self {
            reference: Instant::now(),
            reference_time_s: read_unix_time_s() - origin_unix_s,
        }
    }

    pub fn convert_instant(&self, instant: Instant) -> f64 {
        self.reference_time_s + (instant - self.reference).as_secs_f64()
    }

    pub fn get_time_s(&self) -> f64 {
        self.convert_instant(Instant::now())
    }

    /// Time 0 on this host's wall clock.
    pub fn get_unix_origin_s(&self) -> f64 {
        read_unix_time_s() - self.get_time_s()
    }

    pub fn sleep_until(&self, time_s: f64, interrupt: &Interrupt) -> Result<(), Interrupted> {
        loop {
            interrupt.check()?;
            let remaining_s = time_s - self.get_time_s();
            if remaining_s <= 0.0 {
                return Ok(());
            }
            let step_s = remaining_s.min(INTERRUPT_POLL_PERIOD_S);
            std::thread::sleep(Duration::from_secs_f64(step_s));
        }
    }
}

/// Rounds down to 0.1 ms, so that traces print short numbers.
pub fn truncate_time(time_s: f64) -> f64 {
    (time_s * 1e4).floor() / 1e4
}
