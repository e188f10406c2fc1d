//! Compares energy with the change of the charge level, which counts unobserved rollovers and shows
//! replaced or miscounting registers.
//!
//! The charge level only selects among what the registers and the power readings give. It is never billed.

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

/// Returns the decrease of the stored energy for `increases_wh` of the discharge and charge registers.
pub(super) fn compute_decrease_wh(increases_wh: [i64; 2]) -> f64 {
    increases_wh[0] as f64 / ONE_WAY_EFFICIENCY - increases_wh[1] as f64 * ONE_WAY_EFFICIENCY
}

/// Returns the level from which `increases_wh` lead to `charge`.
pub(super) fn compute_earlier_charge(
    charge: MaskedCharge,
    increases_wh: [i64; 2],
    limits: Limits,
) -> MaskedCharge {
    let points = 100.0 * compute_decrease_wh(increases_wh) / limits.capacity_wh.max(1) as f64;
    MaskedCharge(charge.0.wrapping_add((points * UNITS_PER_POINT) as i64))
}

fn compute_efficiency_error_wh(increases_wh: [i64; 2]) -> f64 {
    RELATIVE_ERROR * (increases_wh[0].abs() + increases_wh[1].abs()) as f64
}

/// The change of the charge level between two readings.
pub(super) struct ChargeChange {
    /// The decrease of the stored energy.
    pub decrease_wh: f64,
    /// The level's last step, and one percentage point.
    step_wh: f64,
    point_wh: f64,
}

impl ChargeChange {
    /// Returns `None` if the levels differ by over 100 points, as they do under different masks.
    pub fn new(start: MaskedCharge, end: MaskedCharge, step: u32, limits: Limits) -> Option<Self> {
        let decrease_points = start.0.wrapping_sub(end.0) as f64 / UNITS_PER_POINT;
        let wh_per_point = limits.capacity_wh as f64 / 100.0;
        (decrease_points.abs() <= 100.0).then_some(Self {
            decrease_wh: decrease_points * wh_per_point,
            step_wh: f64::from(step) / UNITS_PER_POINT * wh_per_point,
            point_wh: wh_per_point,
        })
    }

    /// Returns the decrease that `increases_wh` of the discharge and charge registers leave unexplained.
    fn compute_residual_wh(&self, increases_wh: [i64; 2]) -> f64 {
        self.decrease_wh - compute_decrease_wh(increases_wh)
    }

    fn is_within(&self, increases_wh: [i64; 2], resolution_wh: f64) -> bool {
        self.compute_residual_wh(increases_wh).abs()
            <= resolution_wh + compute_efficiency_error_wh(increases_wh)
    }

    /// Whether `increases_wh` can be the energy of a gap in the readings.
    pub fn is_consistent_with(&self, increases_wh: [i64; 2]) -> bool {
        self.is_within(increases_wh, self.step_wh.max(MIN_RESOLUTION_WH))
    }

    /// Whether the energy of a gap is `likely_wh` and not `counts_wh`, even if the level has steps of a
    /// whole point that it has not shown yet.
    pub fn refutes_counts(&self, counts_wh: [i64; 2], likely_wh: [i64; 2]) -> bool {
        let resolution_wh = self.step_wh.max(self.point_wh).max(MIN_RESOLUTION_WH);
        (compute_decrease_wh(counts_wh) - compute_decrease_wh(likely_wh)).abs() > resolution_wh
            && self.is_within(likely_wh, resolution_wh)
            && !self.is_within(counts_wh, resolution_wh)
    }

    /// Whether the level has moved by as much as each register has counted beyond `likely_wh`.
    pub fn covers_counts(&self, counts_wh: [i64; 2], likely_wh: [i64; 2], limits: Limits) -> bool {
        let residual_wh = self.compute_residual_wh(likely_wh);
        let margin_wh = (limits.level_step_wh + limits.get_tolerance_wh()) as f64;
        [residual_wh, -residual_wh]
            .into_iter()
            .enumerate()
            .all(|(index, level_wh)| {
                let unobserved_wh = (counts_wh[index] - likely_wh[index]) as f64;
                unobserved_wh <= (1.0 + 2.0 * RELATIVE_ERROR) * level_wh.max(0.0) + margin_wh
            })
    }

    /// Returns whether `increases_wh` can be the energy of consecutive readings. A constant level
    /// gives `None`, because it may be coarse or frozen.
    pub fn confirm_increases(&self, increases_wh: [i64; 2], limits: Limits) -> Option<bool> {
        let resolution_wh = self.step_wh + limits.get_tolerance_wh() as f64;
        (self.decrease_wh != 0.0).then(|| self.is_within(increases_wh, resolution_wh))
    }

    /// Returns the most that each register can still count beyond `increases_wh`, unless the level is constant.
    pub fn bound_uncounted_wh(&self, increases_wh: [i64; 2]) -> Option<[f64; 2]> {
        let residual_wh = self.compute_residual_wh(increases_wh) * (1.0 + 2.0 * RELATIVE_ERROR);
        let error_wh =
            self.step_wh.max(MIN_RESOLUTION_WH) + compute_efficiency_error_wh(increases_wh);
        (self.decrease_wh != 0.0)
            .then(|| [residual_wh, -residual_wh].map(|wh| wh.max(0.0) + error_wh))
    }

    /// Returns the level's step, which is a whole point until it has shown one.
    pub fn get_step_wh(step: u32, limits: Limits) -> i64 {
        let points = if step > 0 {
            f64::from(step) / UNITS_PER_POINT
        } else {
            1.0
        };
        (points * limits.capacity_wh as f64 / 100.0).ceil() as i64
    }

    /// Whether the level has moved by less than half of `energy_wh`, beyond its step.
    pub fn is_far_below(&self, energy_wh: i64, limits: Limits) -> bool {
        energy_wh.abs() as f64
            > 2.0 * (self.decrease_wh.abs() + limits.level_step_wh as f64)
                + limits.get_tolerance_wh() as f64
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
        if registers[index].may_hide_rollover(values_wh[index], values_wh[1 - index]) {
            let target_wh = increases_wh[index] + missing_wh as i64;
            increases_wh[index] =
                registers[index].unwrap_increase_wh(values_wh[index], BINARY_MODULUS_WH, target_wh);
        }
        increases_wh
    }
}
