//! The power register: a periodic sample of the true power, with noise.

use nexbridge_types::Instant;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

#[derive(Clone)]
pub(super) struct PowerMeter {
    /// 1 for a register that is always current.
    refresh_us: u64,
    phase_us: u64,
    noise_w: f64,
    seed: u64,
    sampled_at: Instant,
    sampled_power_w: f64,
}

impl PowerMeter {
    pub fn new(refresh_s: f64, noise_w: f64, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let refresh_us = ((refresh_s * 1e6) as u64).max(1);
        Self {
            refresh_us,
            phase_us: rng.random_range(0..refresh_us),
            noise_w,
            seed: rng.random(),
            sampled_at: Instant(0),
            sampled_power_w: 0.0,
        }
    }

    /// Returns the time of the last refresh up to `now`.
    pub fn find_last_refresh(&self, now: Instant) -> Instant {
        Instant(
            now.0
                .saturating_sub((now.0 + self.phase_us) % self.refresh_us),
        )
    }

    pub fn record_sample(&mut self, time: Instant, power_w: f64) {
        (self.sampled_at, self.sampled_power_w) = (time, power_w);
    }

    /// The noise depends only on the sample's time, so polls do not affect each other.
    pub fn read_power_w(&self) -> f64 {
        if self.noise_w == 0.0 {
            return self.sampled_power_w;
        }
        let mut rng = SmallRng::seed_from_u64(self.seed ^ self.sampled_at.0);
        self.sampled_power_w + self.noise_w * rng.sample::<f64, _>(StandardNormal)
    }
}
