//! The continuous state of a battery: its inverter's ramp and lag, and its energy store.

use super::Response;
use nexbridge_types::Instant;
use std::ops::RangeInclusive;

const SECONDS_PER_HOUR: f64 = 3_600.0;
pub(crate) const NEVER: Instant = Instant(u64::MAX);
/// The length of a segment in which the power may change its sign or reach a rating, at a time that has no
/// closed form.
const SHORT_SEGMENT_S: f64 = 0.01;
/// A smaller power beyond zero or a rating does not end a segment.
const MIN_EXCESS_W: f64 = 1.0;

/// The continuous state at `time`.
#[derive(Clone)]
pub(super) struct Dynamics {
    pub time: Instant,
    pub response: Response,
    /// The value that the input of `response` approaches at `ramp_w_per_s`, which may be infinite.
    pub target_w: f64,
    pub ramp_w_per_s: f64,
    /// The ratings, at which the inverter cuts off the overshoot of a second-order lag.
    pub power_range_w: RangeInclusive<f64>,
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
        let seconds = (end - self.time).as_secs_f64();
        let next = self.response.advance(seconds);
        let energy_wh = self.response.compute_energy_j(&next, seconds) / SECONDS_PER_HOUR;
        if energy_wh > 0.0 {
            self.discharged_wh += energy_wh;
            self.stored_wh = (self.stored_wh - energy_wh / self.efficiency).max(0.0);
        } else {
            self.charged_wh -= energy_wh;
            self.stored_wh = (self.stored_wh - energy_wh * self.efficiency).min(self.capacity_wh);
        }
        (self.response, self.time) = (next, end);
        let (lowest_w, highest_w) = self.power_range_w.clone().into_inner();
        if !self.power_range_w.contains(&next.power_w) {
            self.response.power_w = next.power_w.clamp(lowest_w, highest_w);
            self.response.power_w_per_s = 0.0;
        }
    }

    /// Changes the target without a step in the output power.
    pub fn set_target(&mut self, target_w: f64) {
        self.target_w = target_w;
        let distance_w = target_w - self.response.input_w;
        // Time has a resolution of 1 µs, so a ramp ends within that time of its target.
        if distance_w.abs() <= self.ramp_w_per_s * 2e-6 {
            (self.response.input_w, self.response.input_w_per_s) = (target_w, 0.0);
        } else {
            self.response.input_w_per_s = self.ramp_w_per_s.copysign(distance_w);
        }
    }

    /// Drops the power to 0 W at once.
    pub fn open_circuit(&mut self) {
        self.response = Response::new(self.response.lag_s, self.response.damping_ratio);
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

    /// A time until which the ramp continues, the power keeps its sign and the battery does not pass
    /// full or empty.
    ///
    /// The last bound assumes the segment's peak power, so it is early while the power changes,
    /// and successive segments converge on the limit to the microsecond.
    pub fn compute_segment_end(&self) -> Instant {
        let Response {
            power_w,
            input_w,
            input_w_per_s,
            lag_s,
            ..
        } = self.response;
        let target_w = self.target_w;
        let mut seconds = f64::INFINITY;
        if input_w_per_s != 0.0 {
            seconds = (target_w - input_w) / input_w_per_s;
        }
        let peak_w = if input_w_per_s == 0.0 && self.response.damping_ratio.is_none() {
            let is_reversing = power_w * target_w < 0.0;
            if is_reversing {
                seconds = lag_s * (-power_w / target_w).ln_1p();
            }
            if is_reversing || power_w.abs() > target_w.abs() {
                power_w
            } else {
                target_w
            }
        } else {
            let forced_w = self.response.get_forced_power_w();
            let transient_w = self.response.compute_transient_bound_w();
            let lowest_w = forced_w.min(target_w) - transient_w;
            let highest_w = forced_w.max(target_w) + transient_w;
            let excess_w =
                (highest_w - self.power_range_w.end()).max(self.power_range_w.start() - lowest_w);
            if highest_w.min(-lowest_w).max(excess_w) > MIN_EXCESS_W {
                seconds = seconds.min(SHORT_SEGMENT_S);
            }
            let direction_w = if power_w == 0.0 { target_w } else { power_w };
            if direction_w == 0.0 {
                0.0
            } else {
                highest_w.max(-lowest_w).copysign(direction_w)
            }
        };
        if peak_w != 0.0 {
            seconds = seconds.min(self.get_headroom_wh(peak_w) * SECONDS_PER_HOUR / peak_w.abs());
        }
        Instant((self.time.0).saturating_add(((seconds * 1e6).ceil() as u64).max(1)))
    }
}
