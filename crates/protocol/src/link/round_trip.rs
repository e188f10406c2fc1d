//! Estimates a link's round trip, and from it the time within which a reply is expected.

use nexbridge_types::Instant;
use std::time::Duration;

const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(60);
/// Within this many samples, a much shorter one shows that a stall at the start had inflated the estimate.
const EARLY_SAMPLE_COUNT: u8 = 8;
/// Two samples in a row below the estimate by this factor replace it. Jitter does not explain them.
const RECOVERY_DIVISOR: u32 = 4;
/// The least round trip rises by this much per sample, so that it follows a longer path within about a minute.
const LEAST_ROUND_TRIP_RISE: Duration = Duration::from_millis(1);
const MIN_RETRY_MARGIN: Duration = Duration::from_millis(20);
const MAX_REPLY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct RoundTrip {
    /// The least excess of the reply timeout over the round trip.
    pub min_retry_margin: Duration,
    pub mean: Duration,
    deviation: Duration,
    /// The part of the round trip that no queue causes. Zero before the first sample.
    pub least: Duration,
    /// Only a datagram that was sent at this time or later gives the next sample.
    sampled_at: Instant,
    previous_sample: Duration,
    sample_count: u8,
}

impl Default for RoundTrip {
    fn default() -> Self {
        Self {
            min_retry_margin: MIN_RETRY_MARGIN,
            mean: INITIAL_ROUND_TRIP,
            deviation: INITIAL_ROUND_TRIP / 4,
            least: Duration::ZERO,
            sampled_at: Instant::default(),
            previous_sample: Duration::MAX,
            sample_count: 0,
        }
    }
}

impl RoundTrip {
    pub fn has_sample(&self) -> bool {
        self.sample_count > 0
    }

    pub fn has_few_samples(&self) -> bool {
        self.sample_count < EARLY_SAMPLE_COUNT
    }

    pub fn get_reply_timeout(&self) -> Duration {
        (self.mean + (self.deviation * 4).max(self.min_retry_margin)).min(MAX_REPLY_TIMEOUT)
    }

    /// A stall of either process delays every datagram in flight, but yields only one sample, and
    /// a sample counts beyond the reply timeout only as far as the previous one was that long too.
    pub fn add_sample(
        &mut self,
        now: Instant,
        sent_at: Instant,
        round_trip: Duration,
        is_link_up: bool,
    ) {
        if sent_at < self.sampled_at {
            return;
        }
        let (timeout, previous) = (self.get_reply_timeout(), self.previous_sample);
        // A link that has timed out needs the whole rise at once, or it keeps failing.
        let max_sample = if is_link_up {
            timeout * 2
        } else {
            Duration::MAX
        };
        let sample = round_trip.min(previous.clamp(timeout, max_sample));
        // A congestion that has ended must not prolong the timeout, for which every epoch would wait.
        let longer_sample = round_trip.max(previous);
        if longer_sample < self.mean / RECOVERY_DIVISOR {
            (self.mean, self.deviation) = (longer_sample, longer_sample / 2);
        }
        self.sampled_at = now;
        self.previous_sample = round_trip;
        self.least = match self.sample_count {
            0 => round_trip,
            _ => round_trip.min(self.least + LEAST_ROUND_TRIP_RISE),
        };
        let is_restart =
            !self.has_sample() || (self.has_few_samples() && round_trip < self.mean / 2);
        self.sample_count = self.sample_count.saturating_add(1);
        if is_restart {
            (self.mean, self.deviation) = (round_trip, round_trip / 8);
            return;
        }
        // The smoothing gains are those of RFC 6298.
        self.deviation = (self.deviation * 3 + self.mean.abs_diff(sample)) / 4;
        self.mean = (self.mean * 7 + sample) / 8;
    }
}
