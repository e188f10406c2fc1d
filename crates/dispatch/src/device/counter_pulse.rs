//! Cancels the overshoot of an overdrive pulse that has ended late, as on a busy host. It only ever opposes
//! the step, so a wrong estimate cannot take the power beyond the command.

use nexbridge_types::Instant;
use std::time::Duration;

/// The write opposes an overshoot by this share of it. A larger share ends sooner, and is more sensitive to
/// its own lateness.
const COUNTER_SHARE: f64 = 0.5;
/// An overshoot below this share of the step is not worth another write. It is half of a reversal's tolerance.
const MIN_OVERSHOOT_SHARE: f64 = 0.0025;

#[derive(Clone, Copy)]
pub(super) struct CounterPulse {
    lag_s: f64,
    /// The overdrive pulse's excess, in W, and the time from which that causes an overshoot.
    excess: f64,
    due_at: Instant,
    min_overshoot: f64,
    /// When the write that ends the overdrive pulse was sent or, until then, last computed.
    started_at: Instant,
    pub is_sent: bool,
}

impl CounterPulse {
    pub fn new(lag_s: f64, step_size: f64, excess: f64, due_at: Instant) -> Self {
        Self {
            lag_s,
            excess,
            due_at,
            min_overshoot: MIN_OVERSHOOT_SHARE * step_size.abs(),
            started_at: due_at,
            is_sent: false,
        }
    }

    /// Returns the overshoot that this pulse cancels, in W.
    pub fn compute_overshoot(&self) -> f64 {
        self.compute_overshoot_at(self.started_at)
    }

    /// Returns the overshoot if the overdrive pulse has ended at `time`, in W.
    pub fn compute_overshoot_at(&self, time: Instant) -> f64 {
        let lateness_s = (time - self.due_at).as_secs_f64();
        let overshoot = -self.excess * (-lateness_s / self.lag_s).exp_m1();
        if overshoot.abs() < self.min_overshoot {
            0.0
        } else {
            overshoot
        }
    }

    /// Returns the power to add to a write at `now`, or `None` once the pulse has ended.
    pub fn poll_extra(&mut self, now: Instant) -> Option<f64> {
        if !self.is_sent {
            self.started_at = now;
        }
        let is_active = self.get_end_time().is_none_or(|end_at| now < end_at);
        is_active.then(|| -COUNTER_SHARE * self.compute_overshoot())
    }

    pub fn get_end_time(&self) -> Option<Instant> {
        let duration = Duration::from_secs_f64(self.lag_s * COUNTER_SHARE.recip().ln_1p());
        self.is_sent.then_some(self.started_at + duration)
    }
}
