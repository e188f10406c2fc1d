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
/// The shortest of this many samples has a path's standing queue, but hardly any stall.
const RECENT_SAMPLE_COUNT: usize = 8;
/// The reply timeout exceeds twice that sample by at most this.
const MAX_JITTER_MARGIN: Duration = Duration::from_millis(100);

pub struct RoundTrip {
    /// The least excess of the reply timeout over the round trip.
    pub min_retry_margin: Duration,
    pub mean: Duration,
    deviation: Duration,
    /// The part of the round trip that no queue causes. Zero before the first sample.
    pub least: Duration,
    /// Only a datagram that was sent at this time or later gives the next sample.
    sampled_at: Instant,
    /// Newest first.
    recent_samples: [Duration; RECENT_SAMPLE_COUNT],
    recent_minimum: Duration,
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
            recent_samples: [Duration::MAX; _],
            recent_minimum: MAX_REPLY_TIMEOUT,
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

    /// Stalls of either host do not prolong it. A retransmission that waited for them would add one stall to the next.
    pub fn get_reply_timeout(&self) -> Duration {
        let limit = self.recent_minimum * 2 + MAX_JITTER_MARGIN.max(self.min_retry_margin);
        self.get_smoothed_timeout().min(limit)
    }

    fn get_smoothed_timeout(&self) -> Duration {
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
        let (timeout, previous) = (self.get_smoothed_timeout(), self.recent_samples[0]);
        // A link that has timed out needs the whole rise at once, or it keeps failing.
        let max_sample = if is_link_up {
            timeout * 2
        } else {
            Duration::MAX
        };
        let sample = round_trip.min(previous.clamp(timeout, max_sample));
        // Stalls give scattered samples, and a longer path or a queue similar ones.
        let is_similar = |other: &Duration| other.abs_diff(round_trip) < round_trip / 4;
        if !is_link_up || self.recent_samples[..2].iter().all(is_similar) {
            self.recent_samples.fill(previous);
        }
        // A congestion that has ended must not prolong the timeout, for which every epoch would wait.
        let longer_sample = round_trip.max(previous);
        if longer_sample < self.mean / RECOVERY_DIVISOR {
            (self.mean, self.deviation) = (longer_sample, longer_sample / 2);
        }
        self.sampled_at = now;
        self.recent_samples.rotate_right(1);
        self.recent_samples[0] = round_trip;
        self.recent_minimum = self.recent_samples.into_iter().fold(round_trip, Ord::min);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_follows_a_standing_queue_and_ignores_stalls() {
        let measure_timeout = |samples_ms: &[u64]| {
            let (mut round_trip, mut now) = (RoundTrip::default(), Instant(0));
            for sample_ms in [40; 20].iter().chain(samples_ms.iter().cycle().take(60)) {
                let (sent_at, sample) = (now, Duration::from_millis(*sample_ms));
                now += sample;
                round_trip.add_sample(now, sent_at, sample, true);
            }
            round_trip.get_reply_timeout().as_millis()
        };
        assert!(measure_timeout(&[400, 450]) > 450);
        assert!(measure_timeout(&[700, 400, 600, 50, 300]) <= 200);
    }
}
