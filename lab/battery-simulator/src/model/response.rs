//! The output of a first- or second-order lag for an input that is constant or ramps, in closed form.

/// After this many time constants a transient is zero, which keeps slow subnormal numbers out.
const MAX_DECAY_EXPONENT: f64 = 40.0;
const MIN_TRANSIENT_W: f64 = 1e-6;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Response {
    /// The mean delay of either order.
    pub lag_s: f64,
    /// `None` for a first-order lag.
    pub damping_ratio: Option<f64>,
    pub input_w: f64,
    pub input_w_per_s: f64,
    pub power_w: f64,
    /// The derivative of `power_w`. It is unused by a first-order lag.
    pub power_w_per_s: f64,
}

impl Response {
    pub fn new(lag_s: f64, damping_ratio: Option<f64>) -> Self {
        Self {
            lag_s,
            damping_ratio,
            input_w: 0.0,
            input_w_per_s: 0.0,
            power_w: 0.0,
            power_w_per_s: 0.0,
        }
    }

    /// Returns the power without its transient: the input, delayed by the lag.
    pub fn get_forced_power_w(&self) -> f64 {
        self.input_w - self.input_w_per_s * self.lag_s
    }

    /// Returns the natural frequency in rad/s, which is infinite for a first-order lag.
    fn get_frequency(&self) -> f64 {
        (self.damping_ratio).map_or(f64::INFINITY, |ratio| 2.0 * ratio / self.lag_s)
    }

    /// Returns a bound on the transient's magnitude, now and later.
    pub fn compute_transient_bound_w(&self) -> f64 {
        let slope_term = (self.power_w_per_s - self.input_w_per_s) / self.get_frequency();
        ((self.power_w - self.get_forced_power_w()).powi(2) + slope_term.powi(2)).sqrt()
    }

    /// Returns the state `seconds` later.
    pub fn advance(&self, seconds: f64) -> Self {
        let mut next = Self {
            input_w: self.input_w + self.input_w_per_s * seconds,
            ..*self
        };
        let (value, slope) = self.compute_transient(seconds);
        next.power_w = next.get_forced_power_w() + value;
        next.power_w_per_s = self.input_w_per_s + slope;
        next
    }

    /// Returns the transient and its derivative `seconds` later.
    fn compute_transient(&self, seconds: f64) -> (f64, f64) {
        if self.compute_transient_bound_w() < MIN_TRANSIENT_W {
            return (0.0, 0.0);
        }
        let value = self.power_w - self.get_forced_power_w();
        let Some(ratio) = self.damping_ratio else {
            return (value * compute_decay(seconds / self.lag_s), 0.0);
        };
        let slope = self.power_w_per_s - self.input_w_per_s;
        let frequency = self.get_frequency();
        let decay_rate = ratio * frequency;
        // The floor makes critical damping a limit of the overdamped case.
        let spread = frequency * (ratio * ratio - 1.0).abs().sqrt().max(1e-6);
        let (even, odd) = if ratio < 1.0 {
            let (sine, cosine) = (spread * seconds).sin_cos();
            let decay = compute_decay(decay_rate * seconds);
            (decay * cosine, decay * sine / spread)
        } else {
            let slow = compute_decay((decay_rate - spread) * seconds);
            let fast = compute_decay((decay_rate + spread) * seconds);
            (slow.midpoint(fast), (slow - fast) / (2.0 * spread))
        };
        (
            value * even + (slope + decay_rate * value) * odd,
            slope * even - (decay_rate * slope + frequency * frequency * value) * odd,
        )
    }

    /// Returns the energy in J up to `next`, the state `seconds` later, by integrating the lag's equation.
    pub fn compute_energy_j(&self, next: &Self, seconds: f64) -> f64 {
        self.input_w.midpoint(next.input_w) * seconds
            - self.lag_s * (next.power_w - self.power_w)
            - (next.power_w_per_s - self.power_w_per_s) / self.get_frequency().powi(2)
    }
}

fn compute_decay(exponent: f64) -> f64 {
    if exponent > MAX_DECAY_EXPONENT {
        0.0
    } else {
        (-exponent).exp()
    }
}
