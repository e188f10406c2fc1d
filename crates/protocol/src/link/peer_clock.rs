//! Estimates the offset of a neighbor's monotonic clock, and from it the transit time of each datagram.
//!
//! Every datagram bounds the offset from one side, and every acknowledgement from the other. Jitter,
//! queues and pauses only add delay, so the estimate is the midpoint of the tightest recent bounds, as in
//! the clock filter of RFC 5905. It assumes that both directions have the same least delay.

use crate::wire::datagram::Timestamp;
use nexbridge_types::Instant;
use std::time::Duration;

/// A bound is relaxed by this many µs times its squared age in s. It therefore outlasts about 10 s of
/// jitter, and follows any drift between the clocks.
const RELAXATION_US_PER_S2: f64 = 20.0;
const TICK_US: i64 = Timestamp::TICK_US as i64;
const WRAP_US: i64 = TICK_US << Timestamp::BITS;

/// The least recent difference between a receive time and its send time, each on its own node's clock.
#[derive(Clone, Copy)]
struct Bound {
    difference_us: i64,
    measured_at: Instant,
}

/// Updates `bound` with a sample, and discards `opposite` if the two imply a negative round trip, as
/// after a suspend of either host.
fn update_bound(bound: &mut Option<Bound>, opposite: &mut Option<Bound>, sample: Bound) {
    let is_tighter = bound.is_none_or(|bound| {
        let age_s = (sample.measured_at - bound.measured_at).as_secs_f64();
        (sample.difference_us - bound.difference_us) as f64 <= RELAXATION_US_PER_S2 * age_s * age_s
    });
    if is_tighter {
        *bound = Some(sample);
        opposite.take_if(|opposite| opposite.difference_us + sample.difference_us < 0);
    }
}

#[derive(Default)]
pub struct PeerClock {
    inbound: Option<Bound>,
    outbound: Option<Bound>,
}

impl PeerClock {
    /// Takes a datagram that arrives `now`, and the round trip that its acknowledgement measures.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        sent_at: Timestamp,
        round_trip: Option<Duration>,
    ) {
        let build_bound = |difference_us| Bound {
            difference_us,
            measured_at: now,
        };
        let inbound_us = self.compute_difference_us(now, sent_at);
        let sample = build_bound(inbound_us);
        update_bound(&mut self.inbound, &mut self.outbound, sample);
        if let Some(round_trip) = round_trip {
            // The truncation of `sent_at` adds up to one tick to `inbound_us`.
            let sample = build_bound(round_trip.as_micros() as i64 - inbound_us + TICK_US);
            update_bound(&mut self.outbound, &mut self.inbound, sample);
        }
    }

    /// Returns the transit time of a datagram that arrives `now`, once both bounds exist.
    pub fn estimate_transit(&self, now: Instant, sent_at: Timestamp) -> Option<Duration> {
        let offset_us = (self.inbound?.difference_us - self.outbound?.difference_us) / 2;
        let transit_us = self.compute_difference_us(now, sent_at) - offset_us - TICK_US / 2;
        Some(Duration::from_micros(transit_us.max(0) as u64))
    }

    /// Returns an upper bound of that time, which holds for any delays that the timestamp can represent.
    pub fn compute_max_transit(&self, now: Instant, sent_at: Timestamp) -> Duration {
        let transit_us = self.outbound.map_or(WRAP_US / 2, |outbound| {
            self.compute_difference_us(now, sent_at) + outbound.difference_us
        });
        Duration::from_micros(transit_us.max(0) as u64)
    }

    /// Returns `now` minus `sent_at`, unwrapped to the value nearest to the current bounds.
    fn compute_difference_us(&self, now: Instant, sent_at: Timestamp) -> i64 {
        let reference_us = (self.inbound.map(|bound| bound.difference_us))
            .or(self.outbound.map(|bound| -bound.difference_us))
            .unwrap_or(0);
        let excess_us = now.0 as i64 - i64::from(sent_at.0) * TICK_US - reference_us;
        reference_us + (excess_us + WRAP_US / 2).rem_euclid(WRAP_US) - WRAP_US / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    /// Exchanges 4 datagrams a second for 120 s, with one-way delays of 20 ms plus up to `jitter_us`.
    /// `get_peer_time_us` maps local time to the peer's. Returns the largest error of the transit time
    /// in µs from `start_s` on.
    fn measure_max_error_us(
        jitter_us: u64,
        start_s: u64,
        get_peer_time_us: impl Fn(u64) -> u64,
    ) -> u128 {
        let mut rng = rand_chacha::ChaCha12Rng::seed_from_u64(0);
        let (mut clock, mut max_error_us) = (PeerClock::default(), 0);
        for index in 0..480 {
            let [outbound, mut inbound] =
                [(); 2].map(|()| Duration::from_micros(20_000 + rng.random_range(0..=jitter_us)));
            // A pause of this process delays every 50th datagram.
            inbound += Duration::from_millis(if index % 50 == 49 { 200 } else { 0 });
            let sent_at = Instant(250_000 * index + rng.random_range(0..1000));
            let timestamp = Timestamp::from(Instant(get_peer_time_us(sent_at.0)));
            clock.handle_datagram(sent_at + inbound, timestamp, Some(outbound + inbound));
            if index >= 4 * start_s {
                assert!(clock.compute_max_transit(sent_at + inbound, timestamp) >= inbound);
                let transit = clock.estimate_transit(sent_at + inbound, timestamp);
                max_error_us = max_error_us.max(transit.unwrap().abs_diff(inbound).as_micros());
            }
        }
        max_error_us
    }

    #[test]
    fn transit_time_is_precise_despite_jitter_pauses_and_drift() {
        for (jitter_us, drift_ppm, limit_us) in [(0, 0, 500), (25_000, 100, 2500), (0, 500, 7000)] {
            let error_us = measure_max_error_us(jitter_us, 10, |time_us| {
                987_654_321 + time_us + time_us * drift_ppm / 1_000_000
            });
            assert!(
                error_us < limit_us,
                "error of {error_us} µs with {jitter_us} µs of jitter and {drift_ppm} ppm"
            );
        }
    }

    #[test]
    fn estimate_recovers_from_a_step_of_either_clock() {
        for step_us in [-3_000_000, -100_000, 100_000, 60_000_000] {
            let error_us = measure_max_error_us(0, 31, |time_us| {
                let offset_us = if time_us < 30_000_000 { 0 } else { step_us };
                time_us.strict_add_signed(offset_us)
            });
            assert!(error_us < 500, "error of {error_us} µs after {step_us} µs");
        }
    }
}
