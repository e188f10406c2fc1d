//! The initiator's measurement of the mesh's delay.
//!
//! An epoch crosses the mesh twice, but it also waits for failed links, which an announcement bypasses.
//! The age at which announcements reach the sites therefore limits the latency that leases allow for.

use crate::link::needs_copies;
use nexbridge_dispatch::LeaseTiming;
use std::collections::VecDeque;
use std::time::Duration;

/// The median of this many epochs does not change with the few that meet one fault.
const SAMPLE_COUNT: usize = 7;
/// The last site hears an announcement at up to this multiple of the mean age, unless a retransmission takes longer.
pub const MAX_AGE_FACTOR: u32 = 2;

struct Sample {
    duration: Duration,
    max_latency: Duration,
}

#[derive(Default)]
pub struct LatencyEstimator {
    samples: VecDeque<Sample>,
}

impl LatencyEstimator {
    /// Starts from the latency that an earlier term has stated.
    pub fn from_latency(latency: Duration) -> Self {
        let sample = Sample {
            duration: latency,
            max_latency: latency,
        };
        Self {
            samples: [sample].into(),
        }
    }

    /// Takes an epoch's `duration`, and the mean age at which its sites joined it.
    pub fn add_sample(&mut self, duration: Duration, mean_age: Duration, reply_timeout: Duration) {
        // On slow links, waiting for the few sites that need a second retransmission costs more than their delay.
        let retransmission_count = if needs_copies(reply_timeout) { 1 } else { 2 };
        let flood_time =
            (mean_age * MAX_AGE_FACTOR).max(mean_age + reply_timeout * retransmission_count);
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(Sample {
            duration,
            max_latency: LeaseTiming::compute_latency(flood_time),
        });
    }

    /// The usual time from the start of an epoch to its total.
    pub fn get_duration(&self) -> Duration {
        let mut durations = Vec::from_iter(self.samples.iter().map(|sample| sample.duration));
        durations.sort_unstable();
        (durations.get(durations.len() / 2).copied()).unwrap_or_default()
    }

    /// Returns the latency of a mesh whose epochs take `duration`.
    pub fn limit_latency(&self, duration: Duration) -> Duration {
        let limit = self.samples.iter().map(|sample| sample.max_latency).max();
        limit.map_or(duration, |limit| duration.min(limit))
    }
}
