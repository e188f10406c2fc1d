//! The bounds and tolerances that follow from a site's nameplate and the steps of its registers.

use super::estimate::MS_PER_HOUR;
use nexbridge_types::Nameplate;

/// Energy registers and power readings may disagree by the energy of this time at the rating.
const TOLERANCE_S: i64 = 3;

/// What a site's battery can do to its registers.
#[derive(Clone, Copy)]
pub struct Limits {
    pub(super) rating_w: i64,
    pub(super) capacity_wh: i64,
    /// The step of the energy registers.
    pub(super) step_wh: i64,
    /// The last step of the charge level.
    pub(super) level_step_wh: i64,
}

impl Limits {
    /// `nameplate` must be the site's peak one. A lowered rating does not make the energy that moved
    /// before it implausible.
    pub fn new(nameplate: &Nameplate) -> Self {
        Self {
            rating_w: nameplate.get_rating().0,
            capacity_wh: nameplate.capacity.0,
            step_wh: 0,
            level_step_wh: 0,
        }
    }

    /// An owner may enroll less power than the battery has.
    pub(super) fn get_rated_power_w(self) -> i64 {
        self.rating_w.max(self.capacity_wh)
    }

    pub(super) fn get_max_power_w(self) -> i64 {
        self.get_rated_power_w() * 3 / 2
    }

    /// The coarsest step that is accepted regardless of the elapsed time.
    pub(super) fn get_resolution_wh(self) -> i64 {
        (self.capacity_wh / 100)
            .clamp(1_000, 10_000)
            .max(self.step_wh)
    }

    /// How far a register that works may be from the integral of the power readings.
    pub fn get_tolerance_wh(self) -> i64 {
        self.rating_w * TOLERANCE_S / 3_600 + self.step_wh
    }

    /// The energy of a power peak between two readings, which are a second apart.
    pub(super) fn get_sampling_error_wh(self) -> i64 {
        self.get_max_power_w() / 3_600
    }

    /// Whether a register can rise by `increase_wh` within `elapsed_ms`.
    pub fn is_plausible(self, increase_wh: i64, elapsed_ms: u64) -> bool {
        let limit_wh = i128::from(self.get_max_power_w()) * i128::from(elapsed_ms) / 3_600_000;
        (0..=limit_wh + i128::from(self.get_resolution_wh())).contains(&increase_wh.into())
    }

    /// Whether `power_w` is as low as an inverter's standby consumption or its meter's offset.
    pub fn is_idle_power(self, power_w: i64) -> bool {
        power_w.saturating_abs() <= self.get_idle_power_w()
    }

    pub(super) fn get_idle_power_w(self) -> i64 {
        self.get_rated_power_w() / 200
    }

    /// The most that a power register shows at an idle battery: commissioning allows 2% of the rating.
    pub(super) fn get_max_offset_w(self) -> i64 {
        self.rating_w / 50 + self.get_idle_power_w()
    }

    /// Returns the energy of that offset in `elapsed_ms`.
    pub(super) fn compute_offset_wh(self, elapsed_ms: u64) -> f64 {
        self.get_max_offset_w() as f64 * elapsed_ms as f64 / MS_PER_HOUR
    }

    /// Returns how far standby losses can move the charge level in `elapsed_ms`.
    pub(super) fn compute_drift_wh(self, elapsed_ms: u64) -> f64 {
        self.get_idle_power_w() as f64 * elapsed_ms as f64 / MS_PER_HOUR
    }
}
