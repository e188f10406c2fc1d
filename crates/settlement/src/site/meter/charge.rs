//! Counts the rollovers of 16-bit registers that no reading has observed, from the charge level.
//!
//! The charge level only selects among the increases that the registers allow. It is never billed.

use super::Limits;
use super::estimate::RELATIVE_ERROR;
use super::register::{BINARY_MODULUS_WH, Register};
use crate::MaskedCharge;
use nexbridge_types::{OffsetCharge, SecretKey};

/// The error assumed of a charge level that has shown no coarser step.
const MIN_RESOLUTION_WH: f64 = BINARY_MODULUS_WH as f64 / 4.0;
const UNITS_PER_POINT: f64 = 1e6;
/// The assumed efficiency of one direction. `RELATIVE_ERROR` covers the deviation from it.
const ONE_WAY_EFFICIENCY: f64 = 0.95;

/// The secret summand of a site's [`MaskedCharge`] values.
#[derive(Clone, Copy)]
pub(in crate::site) struct ChargeMask(i64);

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

/// The change of the charge level across a gap in the readings.
pub(super) struct ChargeChange {
    /// The decrease of the stored energy.
    decrease_wh: f64,
    resolution_wh: f64,
}

impl ChargeChange {
    /// Returns `None` if the levels differ by over 100 points, as they do under different masks.
    pub fn new(start: MaskedCharge, end: MaskedCharge, step: u32, limits: Limits) -> Option<Self> {
        let decrease_points = start.0.wrapping_sub(end.0) as f64 / UNITS_PER_POINT;
        let wh_per_point = limits.capacity_wh as f64 / 100.0;
        (decrease_points.abs() <= 100.0).then_some(Self {
            decrease_wh: decrease_points * wh_per_point,
            resolution_wh: (f64::from(step) / UNITS_PER_POINT * wh_per_point)
                .max(MIN_RESOLUTION_WH),
        })
    }

    /// Returns the decrease that `increases_wh` of the discharge and charge registers leave unexplained.
    fn compute_residual_wh(&self, increases_wh: [i64; 2]) -> f64 {
        let [discharged_wh, charged_wh] = increases_wh.map(|wh| wh as f64);
        self.decrease_wh - discharged_wh / ONE_WAY_EFFICIENCY + charged_wh * ONE_WAY_EFFICIENCY
    }

    pub fn is_consistent_with(&self, increases_wh: [i64; 2]) -> bool {
        self.compute_residual_wh(increases_wh).abs()
            <= self.resolution_wh + compute_efficiency_error_wh(increases_wh)
    }

    /// Includes the unknown efficiency, so that large increases do not fit by cancelling each other.
    pub fn compute_max_error_wh(&self, increases_wh: [i64; 2]) -> f64 {
        self.compute_residual_wh(increases_wh).abs() + compute_efficiency_error_wh(increases_wh)
    }

    /// Returns the increases from `registers` to `values_wh`, modulo 65,536 Wh, that fit this change best.
    /// Further rollovers of both registers would cancel out in the charge level, and are not counted.
    pub fn unwrap_increases_wh(&self, registers: &[Register; 2], values_wh: [i64; 2]) -> [i64; 2] {
        let mut increases_wh = [0, 1].map(|index| {
            let difference_wh = values_wh[index] - registers[index].get_valid_value_wh();
            difference_wh.max(difference_wh.rem_euclid(BINARY_MODULUS_WH))
        });
        let residual_wh = self.compute_residual_wh(increases_wh);
        let (index, missing_wh) = if residual_wh > 0.0 {
            (0, residual_wh * ONE_WAY_EFFICIENCY)
        } else {
            (1, -residual_wh / ONE_WAY_EFFICIENCY)
        };
        if registers[index].may_hide_rollover(values_wh[index]) {
            let target_wh = increases_wh[index] + missing_wh as i64;
            increases_wh[index] =
                registers[index].unwrap_increase_wh(values_wh[index], BINARY_MODULUS_WH, target_wh);
        }
        increases_wh
    }
}
