//! The congestion window of a stream. It keeps bulk data from filling a slow link's queue ahead of dispatch frames.
//!
//! Like LEDBAT (RFC 6817), it grows while the round trip exceeds its minimum by less than a target, and
//! shrinks beyond that. Loss counts little, because links lose a few percent without any congestion.
//! See `journal/bulk-links.md`.

use nexbridge_types::Instant;
use std::time::Duration;

/// In segments.
pub const MIN_WINDOW: usize = 4;
/// The delay that a stream may add to a link, unless half of the minimum round trip is longer. Slow links have more jitter.
const MIN_TARGET_DELAY_US: u32 = 25_000;
/// In segments. The window stops growing at 11 to 33% loss, as on a link that drops instead of queueing.
const DECREASE_PER_LOSS: f32 = 3.0;
/// The least of this many round trips is free of most jitter.
const RECENT_SAMPLE_COUNT: usize = 8;
/// The minimum round trip is that of the last one or two such periods, so that it follows a longer path.
const MINIMUM_PERIOD: Duration = Duration::from_secs(10);

pub struct Window {
    /// In segments.
    size: f32,
    max_size: usize,
    /// The newest round trips, in a ring.
    recent_us: [u32; RECENT_SAMPLE_COUNT],
    sample_count: usize,
    /// Of the previous period and of the current one.
    minimums_us: [u32; 2],
    period_end: Instant,
}

impl Window {
    pub fn new(max_size: usize) -> Self {
        Self {
            size: MIN_WINDOW as f32,
            max_size,
            recent_us: [u32::MAX; _],
            sample_count: 0,
            minimums_us: [u32::MAX; 2],
            period_end: Instant::default(),
        }
    }

    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    /// Includes the delay of the queues. It is `None` before the first sample.
    pub fn get_round_trip(&self) -> Option<Duration> {
        let round_trip_us = self.recent_us.into_iter().min()?;
        (self.sample_count > 0).then(|| Duration::from_micros(round_trip_us.into()))
    }

    /// Returns the longest of the recent round trips, or zero.
    pub fn get_max_round_trip(&self) -> Duration {
        let samples_us = self.recent_us.into_iter().take(self.sample_count);
        Duration::from_micros(samples_us.max().unwrap_or(0).into())
    }

    pub fn record_round_trip(&mut self, now: Instant, round_trip: Duration) {
        let round_trip_us = u32::try_from(round_trip.as_micros()).unwrap_or(u32::MAX);
        if now >= self.period_end {
            self.period_end = now + MINIMUM_PERIOD;
            self.minimums_us = [self.minimums_us[1], u32::MAX];
        }
        self.minimums_us[1] = self.minimums_us[1].min(round_trip_us);
        self.recent_us[self.sample_count % RECENT_SAMPLE_COUNT] = round_trip_us;
        self.sample_count = self.sample_count.wrapping_add(1);
    }

    /// `in_flight_count` includes the `segment_count` segments that have arrived.
    pub fn handle_arrivals(&mut self, segment_count: usize, in_flight_count: usize) {
        let Some(round_trip) = self.get_round_trip() else {
            return;
        };
        let round_trip_us = round_trip.as_micros().max(1) as f32;
        let minimum_us = self.minimums_us[0].min(self.minimums_us[1]);
        let target_us = minimum_us as f32 + MIN_TARGET_DELAY_US.max(minimum_us / 2) as f32;
        // A window of such changes scales the round trip to its target.
        let change = ((target_us - round_trip_us) / round_trip_us).clamp(-0.5, 1.0);
        // Only a window that is in use shows that the link carries it.
        if change < 0.0 || 2 * in_flight_count >= self.get_size() {
            self.set_size(self.size + change * segment_count as f32);
        }
    }

    pub fn handle_losses(&mut self, segment_count: usize) {
        let decrease = segment_count as f32 * DECREASE_PER_LOSS;
        self.set_size(self.size - decrease.min(self.size / 2.0));
    }

    fn set_size(&mut self, size: f32) {
        self.size = size.clamp(MIN_WINDOW as f32, self.max_size as f32);
    }
}
