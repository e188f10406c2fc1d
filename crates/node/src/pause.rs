//! Keeps background threads off a busy processor while the node follows a new setpoint.
//! See `journal/background-load.md`.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Covers the setpoint's flood and the writes of an overdrive pulse.
const PAUSE_DURATION: Duration = Duration::from_millis(200);
/// Frequent setpoints must not starve settlement.
const MIN_PAUSE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct BackgroundPause {
    started_at: Mutex<Option<Instant>>,
}

impl BackgroundPause {
    fn lock_start(&self) -> MutexGuard<'_, Option<Instant>> {
        self.started_at
            .lock()
            .expect("no holder of the lock panics")
    }

    /// Call it only for public events, since it moves the times of datagrams.
    pub fn start_pause(&self) {
        let mut started_at = self.lock_start();
        started_at.take_if(|time| time.elapsed() >= MIN_PAUSE_INTERVAL);
        started_at.get_or_insert_with(Instant::now);
    }

    fn get_remaining_time(&self) -> Duration {
        (self.lock_start()).map_or(Duration::ZERO, |time| {
            PAUSE_DURATION.saturating_sub(time.elapsed())
        })
    }

    pub fn wait_for_end(&self) {
        std::thread::sleep(self.get_remaining_time());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_lasts_its_duration_and_is_not_renewed_within_the_interval() {
        let (pause, start) = (BackgroundPause::default(), Instant::now());
        pause.start_pause();
        pause.wait_for_end();
        assert!(start.elapsed() >= PAUSE_DURATION);
        pause.start_pause();
        assert!(pause.get_remaining_time().is_zero() || start.elapsed() >= MIN_PAUSE_INTERVAL);
    }
}
