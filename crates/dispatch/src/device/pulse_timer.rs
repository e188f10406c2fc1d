//! How late the writes that end a pulse leave the driver, and how long a pulse must therefore last.

use std::time::Duration;

/// A pulse lasts at least this multiple of the lateness, so that it leaves a small part of the error that it removes.
pub(super) const HOLD_PER_LATENESS: u32 = 4;
/// No pulse is shorter, however fast the device answers. Its control loop may sample the setpoint less often.
const MIN_HOLD: Duration = Duration::from_millis(20);
/// No lateness demands a pulse of more lags, because only pulses measure it. Its excess is then 5% of the step.
pub(super) const MAX_HOLD_LAG_COUNT: f64 = 3.0;
/// The weight of one pulse in the means.
const MEAN_WEIGHT: f64 = 0.125;

#[derive(Default)]
pub(super) struct PulseTimer {
    /// The newest first.
    recent_latenesses: [Option<Duration>; 3],
    mean_lateness_s: f64,
    /// Of the distances from the usual lateness.
    mean_deviation_s: f64,
}

impl PulseTimer {
    pub fn record_lateness(&mut self, lateness: Duration, lag_s: f64) {
        // One pause of the process does not outweigh many pulses.
        let max_lateness_s = MAX_HOLD_LAG_COUNT * lag_s / f64::from(HOLD_PER_LATENESS);
        let update_mean = |mean_s: &mut f64, value: Duration| {
            *mean_s += MEAN_WEIGHT * (value.as_secs_f64().min(max_lateness_s) - *mean_s);
        };
        let deviation = lateness.abs_diff(self.compute_usual_lateness());
        update_mean(&mut self.mean_deviation_s, deviation);
        update_mean(&mut self.mean_lateness_s, lateness);
        self.recent_latenesses.rotate_right(1);
        self.recent_latenesses[0] = Some(lateness);
    }

    /// Returns the mean error of a timer that is set early by the usual lateness. `None` before the first pulse.
    pub fn get_mean_deviation_s(&self) -> Option<f64> {
        self.recent_latenesses[0].map(|_| self.mean_deviation_s)
    }

    /// Returns the lateness that all of the newest pulses have had, such as the time to read a scale factor.
    pub fn compute_usual_lateness(&self) -> Duration {
        (self.recent_latenesses.into_iter().flatten().min()).unwrap_or_default()
    }

    /// Returns the shortest time for which a write may be held at a device that needs `write_interval` for each.
    pub fn compute_min_hold(&self, write_interval: Duration) -> Duration {
        (HOLD_PER_LATENESS * Duration::from_secs_f64(self.mean_lateness_s))
            .max(2 * write_interval)
            .max(MIN_HOLD)
    }
}
