//! Tests whether a battery at 0 W follows its setpoint, before the fleet relies on it.
//!
//! A battery that ignores its setpoint reads 0 W, which a small assignment explains. A site that returns
//! to an active fleet therefore writes a probe. If a battery stays at 0 W under a probe or another small
//! write, the site writes a pulse: an inverter with a deadband follows it, and a faulty one is far
//! enough from it to be found stuck.

use super::backoff::Backoff;
use crate::limits::PowerRange;
use nexbridge_types::Instant;
use std::time::Duration;

/// The pulse as a share of the rating. It exceeds an inverter's deadband.
const PULSE_SHARE: f64 = 0.02;
/// A test ends after this time, also if the site's limits have kept it from a result.
const MAX_TEST_DURATION: Duration = Duration::from_secs(4);
/// A fault that ends during the pulse looks like a deadband, so the first suspension is short.
const MIN_DEADBAND_TIME: Duration = Duration::from_secs(8);

pub(super) struct IdleTester {
    pulse: f64,
    ends_at: Instant,
    /// Whether the running test writes the pulse instead of the probe.
    is_pulsing: bool,
    /// Active after the battery has followed a pulse.
    deadband: Backoff,
}

impl IdleTester {
    pub(super) fn new(rating: f64) -> Self {
        Self {
            pulse: rating * PULSE_SHARE,
            ends_at: Instant::default(),
            is_pulsing: false,
            deadband: Backoff::new(MIN_DEADBAND_TIME),
        }
    }

    pub(super) fn start_probe(&mut self, now: Instant) {
        self.ends_at = now + MAX_TEST_DURATION;
    }

    pub(super) fn stop_test(&mut self) {
        (self.ends_at, self.is_pulsing) = (Instant::default(), false);
    }

    pub(super) fn is_pulsing(&self) -> bool {
        self.is_pulsing
    }

    /// Returns `assigned`, raised to the magnitude that a running test needs.
    pub(super) fn adjust_write(
        &self,
        now: Instant,
        assigned: f64,
        probe: f64,
        limits: PowerRange,
    ) -> f64 {
        if now >= self.ends_at {
            return assigned;
        }
        let magnitude = if self.is_pulsing { self.pulse } else { probe };
        let sign = match assigned {
            0.0 if limits.highest >= magnitude => 1.0,
            0.0 => -1.0,
            _ => assigned,
        };
        assigned.abs().max(magnitude).copysign(sign)
    }

    /// Returns whether `metered` is 0 W under writes so small that a deadband may explain it. `expected`
    /// is the nearest power that the writes explain, and `resolution` a step of the power register.
    pub(super) fn handle_reading(
        &mut self,
        now: Instant,
        metered: f64,
        expected: f64,
        resolution: f64,
    ) -> bool {
        self.is_pulsing &= now < self.ends_at;
        if metered != 0.0 {
            if self.is_pulsing {
                self.deadband.start(now);
            }
            if self.is_pulsing || (metered - expected).abs() <= resolution {
                self.stop_test();
            }
            return false;
        }
        let is_small = expected.abs() < self.pulse / 2.0;
        let is_suspect = is_small && expected.abs() > resolution && !self.deadband.is_active(now);
        if is_suspect && !self.is_pulsing {
            (self.ends_at, self.is_pulsing) = (now + MAX_TEST_DURATION, true);
        }
        is_small
    }
}
