//! The range of the setpoints that may still affect a reading.

use crate::limits::PowerRange;
use nexbridge_types::Instant;
use std::collections::VecDeque;
use std::time::Duration;

/// Writes within this share of the window are merged, which bounds the memory.
const BUCKET_COUNT: u32 = 16;
/// Half of the longest watchdog. No usable device takes writes less often.
const MAX_LATENCY: Duration = Duration::from_secs(30);

struct Bucket {
    first_at: Instant,
    last_at: Instant,
    range: PowerRange,
    last: f64,
}

pub(crate) struct Envelope {
    /// The time in which a reading follows a write, without the time of a ramp.
    window: Duration,
    /// The newest time by which a write may have been late.
    latency: Duration,
    /// A lower bound of the inverter's ramp rate, which may be infinite.
    ramp_w_per_s: f64,
    /// The writes within the window, oldest first.
    buckets: VecDeque<Bucket>,
    /// Where earlier writes may have left the ramp at `tail_at`. It contracts toward `tail_target`.
    tail: PowerRange,
    tail_at: Instant,
    tail_target: f64,
}

impl Envelope {
    pub fn new(window: Duration, ramp_w_per_s: f64) -> Self {
        Self {
            window,
            latency: Duration::ZERO,
            ramp_w_per_s,
            buckets: VecDeque::new(),
            tail: PowerRange::from_point(0.0),
            tail_at: Instant::default(),
            tail_target: 0.0,
        }
    }

    pub fn set_window(&mut self, window: Duration) {
        self.window = window;
    }

    pub fn add_write(&mut self, now: Instant, power: f64) {
        self.add_range(now, PowerRange::from_point(power), power);
    }

    /// Takes an interval up to `now` in which the setpoint may have been anywhere in `range`.
    pub fn add_range(&mut self, now: Instant, range: PowerRange, last: f64) {
        match self.buckets.back_mut() {
            Some(bucket) if now - bucket.first_at < self.window / BUCKET_COUNT => {
                (bucket.last_at, bucket.range, bucket.last) = (now, bucket.range.join(range), last);
            }
            _ => {
                // A slow response may extend the window.
                self.retire_buckets(now, self.window.max(self.latency));
                self.buckets.push_back(Bucket {
                    first_at: now,
                    last_at: now,
                    range,
                    last,
                });
            }
        }
    }

    /// `latency` is the time by which a write may have been late.
    pub fn compute_range(&mut self, now: Instant, latency: Duration) -> PowerRange {
        self.latency = latency.min(MAX_LATENCY);
        self.retire_buckets(now, self.latency);
        (self.buckets.iter()).fold(self.tail, |range, bucket| range.join(bucket.range))
    }

    /// Returns the setpoint that was in force at `time`, which must be within the window.
    pub fn find_setpoint(&self, time: Instant) -> f64 {
        (self.buckets.iter().rfind(|bucket| bucket.first_at <= time))
            .map_or(self.tail_target, |bucket| bucket.last)
    }

    /// Returns the setpoints from `time` on, with the part of a ramp that earlier writes have left.
    pub fn compute_range_since(&self, time: Instant) -> PowerRange {
        let mut first = PowerRange::from_point(self.find_setpoint(time));
        if self.ramp_w_per_s.is_finite() {
            first = first.join(self.tail);
        }
        (self.buckets.iter().filter(|bucket| bucket.last_at >= time))
            .fold(first, |range, bucket| range.join(bucket.range))
    }

    /// Takes the setpoints between which a reading has shown the ramp at the start of the window.
    pub fn narrow_tail(&mut self, positions: PowerRange) {
        self.tail =
            (self.tail.clamp_range(positions)).join(PowerRange::from_point(self.tail_target));
    }

    fn retire_buckets(&mut self, now: Instant, latency: Duration) {
        let start = Instant(
            now.0
                .saturating_sub((self.window + latency).as_micros() as u64),
        );
        while let Some(bucket) = self.buckets.pop_front_if(|bucket| bucket.last_at <= start) {
            self.contract_tail(bucket.first_at, PowerRange::from_point(self.tail_target));
            self.tail = self.tail.join(bucket.range);
            self.contract_tail(bucket.last_at, bucket.range);
            (self.tail_at, self.tail_target) = (bucket.last_at, bucket.last);
        }
        self.contract_tail(start, PowerRange::from_point(self.tail_target));
    }

    /// `targets` holds the setpoints from `tail_at` to `time`.
    fn contract_tail(&mut self, time: Instant, targets: PowerRange) {
        if time > self.tail_at {
            let change = self.ramp_w_per_s * (time - self.tail_at).as_secs_f64();
            self.tail = PowerRange {
                lowest: (self.tail.lowest + change).min(targets.lowest),
                highest: (self.tail.highest - change).max(targets.highest),
            };
            self.tail_at = time;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequent_writes_do_not_slow_the_contraction() {
        let mut envelope = Envelope::new(Duration::from_secs(1), 10.0);
        envelope.add_write(Instant(1_000_000), 100.0);
        for time_ms in (30_000..35_000).step_by(50) {
            envelope.add_write(Instant(time_ms * 1_000), 20.0);
        }
        let highest = envelope
            .compute_range(Instant(35_000_000), Duration::ZERO)
            .highest;
        assert!((highest - 60.0).abs() < 1e-6, "{highest}");
    }

    #[test]
    fn superseded_write_counts_for_the_window_and_then_ramps_away() {
        for (ramp_w_per_s, expected) in [
            (f64::INFINITY, [100.0, 20.0, 20.0]),
            (10.0, [100.0, 90.0, 20.0]),
        ] {
            let mut envelope = Envelope::new(Duration::from_secs(1), ramp_w_per_s);
            envelope.add_write(Instant(1_000_000), 100.0);
            envelope.add_write(Instant(30_000_000), 20.0);
            let highest = [30_999_999, 32_000_000, 40_000_000].map(|time| {
                envelope
                    .compute_range(Instant(time), Duration::ZERO)
                    .highest
            });
            assert_eq!(highest, expected);
        }
    }
}
