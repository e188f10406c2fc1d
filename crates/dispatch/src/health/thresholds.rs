//! The smallest differences in power that count, given a battery's rating and its registers.

/// Metered power may differ from the requested power by this share of the rating.
const RATING_MARGIN: f64 = 0.001;
/// A full probe exceeds the range by this share of the rating.
pub(super) const PROBE_SHARE: f64 = 0.0005;
/// The least margin and probe, in register steps. Both the setpoint and the reading are rounded.
const MIN_STEP_COUNT: f64 = 2.0;
/// A larger step, as a share of the rating, is taken for a glitch. It would cause a large probe.
const MAX_STEP_SHARE: f64 = 0.01;

#[derive(Clone, Copy)]
pub(super) struct Thresholds {
    rating: f64,
    /// The step of the power registers in the newest reading. A device may change its scale factors.
    pub resolution: f64,
    pub margin: f64,
    pub probe: f64,
}

impl Thresholds {
    pub fn new(rating: f64, resolution: f64) -> Self {
        Self {
            rating,
            resolution,
            margin: (rating * RATING_MARGIN).max(MIN_STEP_COUNT * resolution),
            probe: (rating * PROBE_SHARE).max(MIN_STEP_COUNT * resolution),
        }
    }

    pub fn record_power_step(&mut self, step: f64) {
        if step <= self.rating * MAX_STEP_SHARE {
            *self = Self::new(self.rating, step.max(1.0));
        }
    }
}
