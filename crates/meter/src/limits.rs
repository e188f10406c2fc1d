//! The bounds and tolerances that follow from a site's nameplate and the step of its registers.

use super::estimate::MS_PER_HOUR;
use nexbridge_types::Nameplate;

/// Energy registers and power readings may disagree by the energy of this time at the rating.
const TOLERANCE_S: i64 = 3;
/// A power register shows a stop within this time.
const MAX_POWER_DELAY_S: i64 = 15;

/// What a site's battery can do to its registers.
#[derive(Clone, Copy)]
pub struct Limits {
    pub(super) rating_w: i64,
    pub(super) capacity_wh: i64,
    /// The step of the energy registers.
    pub(super) step_wh: i64,
}

impl Limits {
    /// `nameplate` must be the site's peak one. A lowered rating does not make the energy that moved
    /// before it implausible.
    pub fn new(nameplate: &Nameplate) -> Self {
        Self {
            rating_w: nameplate.get_rating().0,
            capacity_wh: nameplate.capacity.0,
            step_wh: 0,
        }
    }

    /// An owner may enroll less power than the battery has.
    fn get_rated_power_w(self) -> i64 {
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

    /// How far a register that works may be from the integral of prompt power readings.
    pub fn get_tolerance_wh(self) -> i64 {
        self.rating_w * TOLERANCE_S / 3_600 + self.step_wh
    }

    /// The same for late power readings.
    pub(super) fn get_delay_tolerance_wh(self) -> i64 {
        self.rating_w * MAX_POWER_DELAY_S / 3_600 + self.step_wh
    }

    /// The energy of a power peak between two readings, which are a second apart.
    pub(super) fn get_sampling_error_wh(self) -> i64 {
        self.get_max_power_w() / 3_600
    }

    /// Returns the most that a register can count in `elapsed_ms`.
    pub fn compute_max_increase_wh(self, elapsed_ms: u64) -> i64 {
        let limit_wh = i128::from(self.get_max_power_w()) * i128::from(elapsed_ms) / 3_600_000;
        (limit_wh + i128::from(self.get_resolution_wh()))
            .try_into()
            .unwrap_or(i64::MAX)
    }

    /// Whether a register can rise by `increase_wh` within `elapsed_ms`.
    pub fn is_plausible(self, increase_wh: i64, elapsed_ms: u64) -> bool {
        (0..=self.compute_max_increase_wh(elapsed_ms)).contains(&increase_wh)
    }

    /// The offset that commissioning allows a power register.
    fn get_max_offset_w(self) -> i64 {
        self.rating_w / 50
    }

    /// The most that a power register shows at an idle battery: its offset, and standby consumption.
    pub(super) fn get_max_idle_power_w(self) -> i64 {
        self.get_max_offset_w() + self.get_rated_power_w() / 200
    }

    /// Returns the energy of the offset in `elapsed_ms`.
    pub(super) fn compute_offset_wh(self, elapsed_ms: u64) -> f64 {
        self.get_max_offset_w() as f64 * elapsed_ms as f64 / MS_PER_HOUR
    }
}
