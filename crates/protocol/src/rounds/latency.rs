//! The initiator's measurement of the mesh's delay.
//!
//! An epoch crosses the mesh twice, but it also waits for failed links, which an announcement bypasses.
//! The age at which announcements reach the sites therefore limits the latency that leases allow for.

use crate::context::LinkActivity;
use crate::link::needs_copies;
use crate::wire::announcement::MAX_STRETCHED_PERIOD;
use nexbridge_dispatch::LeaseTiming;
use std::collections::VecDeque;
use std::time::Duration;

/// The median of this many epochs does not change with the few that meet one fault.
const SAMPLE_COUNT: usize = 7;
/// The last site hears an announcement at up to this multiple of the mean age, unless a retransmission takes longer.
pub const MAX_AGE_FACTOR: u32 = 2;
/// The period grows so that at most about this many epochs wait in queues. Without that, an overloaded fleet starts
/// epochs faster than it finishes them and never recovers.
const QUEUED_EPOCH_COUNT: u32 = 3;
/// An epoch of a random mesh spends about this many round trips on the links, where it causes no load.
const ROUND_TRIPS_PER_EPOCH: u32 = 6;

struct Sample {
    duration: Duration,
    max_latency: Duration,
}

#[derive(Default)]
pub struct LatencyEstimator {
    samples: VecDeque<Sample>,
    /// The median least round trip of the initiator's links.
    least_round_trip: Duration,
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
            ..Self::default()
        }
    }

    pub fn handle_links(&mut self, links: &[LinkActivity]) {
        let mut round_trips = Vec::from_iter(links.iter().map(|link| link.least_round_trip));
        round_trips.retain(|round_trip| !round_trip.is_zero());
        round_trips.sort_unstable();
        self.least_round_trip =
            (round_trips.get(round_trips.len() / 2).copied()).unwrap_or_default();
    }

    /// Returns the timing of a mesh whose epochs take `duration`. `base_period` is the manifest's.
    pub fn build_timing(&self, base_period: Duration, duration: Duration) -> LeaseTiming {
        let queueing_time = duration.saturating_sub(self.least_round_trip * ROUND_TRIPS_PER_EPOCH);
        let stretched_period = (queueing_time / QUEUED_EPOCH_COUNT).min(MAX_STRETCHED_PERIOD);
        // A multiple keeps the instants at which sites write, also for those that hear of it late.
        let multiple = stretched_period.div_duration_f64(base_period).round() as u32;
        let limit = self.samples.iter().map(|sample| sample.max_latency).max();
        LeaseTiming::new(
            (base_period * multiple)
                .min(MAX_STRETCHED_PERIOD)
                .max(base_period),
            limit.map_or(duration, |limit| duration.min(limit)),
        )
    }

    /// Takes an epoch's `duration`, and the mean age at which its sites joined it.
    pub fn add_sample(&mut self, duration: Duration, mean_age: Duration, reply_timeout: Duration) {
        // On slow links, waiting for the few sites that need a second retransmission costs more than their delay.
        let retransmission_count = if needs_copies(self.least_round_trip) {
            1
        } else {
            2
        };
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queues_stretch_the_period_and_long_links_do_not() {
        let [base_period, duration] = [500, 2_640].map(Duration::from_millis);
        for (round_trip_ms, expected_ms) in [(40, 1_000), (200, 500)] {
            let estimator = LatencyEstimator {
                least_round_trip: Duration::from_millis(round_trip_ms),
                ..LatencyEstimator::default()
            };
            let timing = estimator.build_timing(base_period, duration);
            assert_eq!(timing.period, Duration::from_millis(expected_ms));
        }
    }
}
