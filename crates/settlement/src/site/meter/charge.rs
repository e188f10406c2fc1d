//! Counts the rollovers of 16-bit registers that no reading has observed, from the charge level.
//!
//! The charge level only selects among the increases that the registers allow. It is never billed.

use super::Limits;
use super::estimate::RELATIVE_ERROR;
use crate::MaskedCharge;
use nexbridge_types::{OffsetCharge, SecretKey};

const MODULUS_WH: i64 = 1 << 16;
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

/// The change of the charge level across a gap in the readings.
pub(super) struct ChargeChange {
    /// The decrease of the stored energy.
    decrease_wh: f64,
    /// One point, the coarsest resolution of a device's charge level.
    resolution_wh: f64,
}

impl ChargeChange {
    /// Returns `None` if the levels differ by over 100 points, as they do under different masks.
    pub fn new(start: MaskedCharge, end: MaskedCharge, limits: Limits) -> Option<Self> {
        let decrease_points = start.0.wrapping_sub(end.0) as f64 / UNITS_PER_POINT;
        let resolution_wh = limits.capacity_wh as f64 / 100.0;
        (decrease_points.abs() <= 100.0).then_some(Self {
            decrease_wh: decrease_points * resolution_wh,
            resolution_wh,
        })
    }

    /// Returns the decrease that `increases_wh` of the discharge and charge registers leave unexplained.
    pub fn compute_residual_wh(&self, increases_wh: [i64; 2]) -> f64 {
        let [discharged_wh, charged_wh] = increases_wh.map(|wh| wh as f64);
        self.decrease_wh - discharged_wh / ONE_WAY_EFFICIENCY + charged_wh * ONE_WAY_EFFICIENCY
    }

    pub fn is_consistent_with(&self, increases_wh: [i64; 2]) -> bool {
        let throughput_wh = (increases_wh[0].abs() + increases_wh[1].abs()) as f64;
        self.compute_residual_wh(increases_wh).abs()
            <= self.resolution_wh + RELATIVE_ERROR * throughput_wh
    }

    /// Returns the increases from `start_wh` to `end_wh`, modulo 65,536 Wh, that fit this change best.
    /// Further rollovers of both registers would cancel out in the charge level, and are not counted.
    pub fn unwrap_increases_wh(&self, start_wh: [i64; 2], end_wh: [i64; 2]) -> [i64; 2] {
        let mut increases_wh = [0, 1].map(|index| {
            let difference_wh = end_wh[index] - start_wh[index];
            difference_wh.max(difference_wh.rem_euclid(MODULUS_WH))
        });
        let residual_wh = self.compute_residual_wh(increases_wh);
        let (index, missing_wh) = if residual_wh > 0.0 {
            (0, residual_wh * ONE_WAY_EFFICIENCY)
        } else {
            (1, -residual_wh / ONE_WAY_EFFICIENCY)
        };
        if end_wh[index] < MODULUS_WH && end_wh[index] != start_wh[index] {
            increases_wh[index] += (missing_wh / MODULUS_WH as f64).round() as i64 * MODULUS_WH;
        }
        increases_wh
    }
}
