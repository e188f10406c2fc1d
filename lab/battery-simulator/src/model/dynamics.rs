//! Closed-form dynamics of an inverter with a first-order lag and its energy store.

use nexbridge_types::{Instant, Power};
use std::time::Duration;

const LAG_SECONDS: f64 = 0.05;
const SECONDS_PER_HOUR: f64 = 3_600.0;
pub(crate) const NEVER: Instant = Instant(u64::MAX);

/// The fraction of the distance to the target power that remains after `elapsed`.
pub(crate) fn compute_decay(elapsed: Duration) -> f64 {
    let exponent = elapsed.as_secs_f64() / LAG_SECONDS;
    // The cutoff keeps subnormal numbers, which are slow, out of the state.
    if exponent > 40.0 {
        0.0
    } else {
        (-exponent).exp()
    }
}

/// Output power as `target + residual * exp(-t / lag)`. Responses add component by component.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Response {
    pub target: Power,
    pub residual_w: f64,
}

impl Response {
    pub fn get_power_w(self) -> f64 {
        self.target.0 as f64 + self.residual_w
    }

    pub fn apply_decay(&mut self, decay: f64) {
        self.residual_w *= decay;
        if self.residual_w.abs() < 1e-6 {
            self.residual_w = 0.0;
        }
    }
}

/// The continuous state at `time`.
#[derive(Clone)]
pub(super) struct Dynamics {
    pub time: Instant,
    pub response: Response,
    pub capacity_wh: f64,
    pub stored_wh: f64,
    /// Efficiency of each direction: the square root of the round-trip efficiency.
    pub efficiency: f64,
    pub discharged_wh: f64,
    pub charged_wh: f64,
}

impl Dynamics {
    /// Integrates to `end`, which must not be later than [`Self::compute_segment_end`].
    pub fn integrate(&mut self, end: Instant) {
        let elapsed = end - self.time;
        let decay = compute_decay(elapsed);
        let energy_wh = (self.response.target.0 as f64 * elapsed.as_secs_f64()
            + self.response.residual_w * LAG_SECONDS * (1.0 - decay))
            / SECONDS_PER_HOUR;
        if energy_wh > 0.0 {
            self.discharged_wh += energy_wh;
            self.stored_wh = (self.stored_wh - energy_wh / self.efficiency).max(0.0);
        } else {
            self.charged_wh -= energy_wh;
            self.stored_wh = (self.stored_wh - energy_wh * self.efficiency).min(self.capacity_wh);
        }
        self.response.apply_decay(decay);
        self.time = end;
    }

    /// Changes the target without a step in the output power.
    pub fn set_target(&mut self, target: Power) {
        self.response.residual_w += (self.response.target - target).0 as f64;
        self.response.target = target;
    }

    /// Energy at the terminals that is available in the direction of `power_w`.
    fn get_headroom_wh(&self, power_w: f64) -> f64 {
        if power_w > 0.0 {
            self.stored_wh * self.efficiency
        } else {
            (self.capacity_wh - self.stored_wh) / self.efficiency
        }
    }

    /// True if `power_w` would discharge an empty battery or charge a full one.
    pub fn is_blocked(&self, power_w: f64) -> bool {
        power_w != 0.0 && self.get_headroom_wh(power_w) <= 0.0
    }

    /// A time until which the power keeps its sign and the battery does not pass full or empty.
    ///
    /// The second bound assumes the segment's peak power, so it is early while the power changes,
    /// and successive segments converge on the limit to the microsecond.
    pub fn compute_segment_end(&self) -> Instant {
        let power_w = self.response.get_power_w();
        let target_w = self.response.target.0 as f64;
        let is_reversing = power_w * target_w < 0.0;
        let peak_w = if is_reversing || power_w.abs() > target_w.abs() {
            power_w
        } else {
            target_w
        };
        if peak_w == 0.0 {
            return NEVER;
        }
        let mut seconds = self.get_headroom_wh(peak_w) * SECONDS_PER_HOUR / peak_w.abs();
        if is_reversing {
            seconds = seconds.min(LAG_SECONDS * (-power_w / target_w).ln_1p());
        }
        Instant(
            self.time
                .0
                .saturating_add(((seconds * 1e6).ceil() as u64).max(1)),
        )
    }
}
