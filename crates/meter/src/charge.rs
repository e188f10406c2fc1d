//! Compares energy with the change of the charge level. The level is never billed.

use super::Limits;
use super::estimate::RELATIVE_ERROR;
use crate::MaskedCharge;
use nexbridge_types::{OffsetCharge, SecretKey};

/// The error assumed of a charge level that has shown no coarser step.
const MIN_RESOLUTION_WH: f64 = 16_384.0;
const UNITS_PER_POINT: f64 = 1e6;
/// The assumed efficiency of one direction. `RELATIVE_ERROR` covers the deviation from it.
const ONE_WAY_EFFICIENCY: f64 = 0.95;

/// The secret summand of a site's [`MaskedCharge`] values.
#[derive(Clone, Copy)]
pub struct ChargeMask(i64);

impl ChargeMask {
    pub fn from_secret(secret: &SecretKey) -> Self {
        let bytes = secret.derive_secret("nexbridge v2 sample charge mask");
        let prefix = bytes.first_chunk().expect("a secret has 32 bytes");
        Self(i64::from_le_bytes(*prefix))
    }

    pub fn mask_charge(self, charge: OffsetCharge) -> MaskedCharge {
        let unit_count = (charge.get_percent() * UNITS_PER_POINT) as i64;
        MaskedCharge(unit_count.wrapping_add(self.0))
    }
}

fn compute_efficiency_error_wh(increases_wh: [i64; 2]) -> f64 {
    RELATIVE_ERROR * (increases_wh[0].abs() + increases_wh[1].abs()) as f64
}

/// The change of the charge level between two readings.
#[derive(Clone, Copy)]
pub struct ChargeChange {
    /// The decrease of the stored energy.
    pub decrease_wh: f64,
    /// The level's last step, which is a whole point until it has shown one.
    pub(super) step_wh: f64,
}

impl ChargeChange {
    /// Returns `None` if the levels differ by over 100 points, as they do under different masks.
    pub fn new(start: MaskedCharge, end: MaskedCharge, step: u32, limits: Limits) -> Option<Self> {
        let decrease_points = start.0.wrapping_sub(end.0) as f64 / UNITS_PER_POINT;
        let wh_per_point = limits.capacity_wh as f64 / 100.0;
        let step_points = if step > 0 {
            f64::from(step) / UNITS_PER_POINT
        } else {
            1.0
        };
        (decrease_points.abs() <= 100.0).then_some(Self {
            decrease_wh: decrease_points * wh_per_point,
            step_wh: step_points * wh_per_point,
        })
    }

    /// Returns the energy that `increases_wh` lack in each direction. One of the two is negative.
    pub(super) fn compute_missing_wh(self, increases_wh: [i64; 2]) -> [f64; 2] {
        let [discharged_wh, charged_wh] = increases_wh.map(|wh| wh as f64);
        let residual_wh =
            self.decrease_wh - discharged_wh / ONE_WAY_EFFICIENCY + charged_wh * ONE_WAY_EFFICIENCY;
        [
            residual_wh * ONE_WAY_EFFICIENCY,
            -residual_wh / ONE_WAY_EFFICIENCY,
        ]
    }

    fn compute_residual_wh(self, increases_wh: [i64; 2]) -> f64 {
        self.compute_missing_wh(increases_wh)[0].abs() / ONE_WAY_EFFICIENCY
    }

    /// Includes the unknown efficiency, so that large increases do not fit by cancelling each other.
    pub(super) fn compute_max_error_wh(self, increases_wh: [i64; 2]) -> f64 {
        self.compute_residual_wh(increases_wh) + compute_efficiency_error_wh(increases_wh)
    }

    /// Whether `increases_wh` can be the energy of a gap in the readings.
    pub(super) fn is_consistent_with(self, increases_wh: [i64; 2]) -> bool {
        self.compute_residual_wh(increases_wh)
            <= self.step_wh.max(MIN_RESOLUTION_WH) + compute_efficiency_error_wh(increases_wh)
    }

    /// Whether the level has moved by as much as each of `increases_wh` exceeds `likely_wh`.
    pub(super) fn covers_increases(
        self,
        increases_wh: [i64; 2],
        likely_wh: [i64; 2],
        limits: Limits,
    ) -> bool {
        let missing_wh = self.compute_missing_wh(likely_wh);
        let margin_wh = self.step_wh + limits.get_tolerance_wh() as f64;
        (0..2).all(|index| {
            (increases_wh[index] - likely_wh[index]) as f64
                <= (1.0 + 2.0 * RELATIVE_ERROR) * missing_wh[index].max(0.0) + margin_wh
        })
    }
}
