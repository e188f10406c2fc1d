//! Estimates how long a step takes that writes to the disk. Most steps write nothing.

use nexbridge_types::Instant;
use std::time::Duration;

/// A shorter step does not matter to the log's timeouts.
const MIN_DURATION: Duration = Duration::from_millis(200);
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(60);

/// The end and the duration of the last two slow steps. A single one may be a pause of the process.
#[derive(Default)]
pub(super) struct StepLatency([(Instant, Duration); 2]);

impl StepLatency {
    /// Returns the new estimate.
    pub fn record_step(&mut self, start_time: Instant, end_time: Instant) -> Duration {
        if end_time - start_time >= MIN_DURATION {
            self.0 = [self.0[1], (end_time, end_time - start_time)];
        }
        let [(older_time, older_duration), (_, newer_duration)] = self.0;
        if end_time - older_time > MAX_SAMPLE_AGE {
            return Duration::ZERO;
        }
        older_duration.min(newer_duration)
    }
}
