//! The range of power that a site may offer, from its ratings, its owner's limits and its charge.

use crate::SECONDS_PER_POINT_AT_1C;
use nexbridge_types::battery::MAX_CHARGE_OFFSET_PERCENT;
use nexbridge_types::{Nameplate, Power};

/// Limits that an owner sets on top of the nameplate.
///
/// The charge limits apply to the offset level with a reserve of 0.75 points. The true level then stops
/// 0 to 1.5 points short of the limit, and the level at which the mesh sees it stop does not depend on
/// the secret offset.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OwnerLimits {
    /// The site is not discharged below this level, from 0 to 100.
    pub min_charge_percent: f64,
    /// The site is not charged above this level, from `min_charge_percent` to 100.
    pub max_charge_percent: f64,
    /// A magnitude. `None` leaves the nameplate's limit.
    pub max_charge_power: Option<Power>,
    pub max_discharge_power: Option<Power>,
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum OwnerLimitsError {
    #[error(
        "min_charge_percent ({0}) and max_charge_percent ({1}) must be from 0 to 100, in ascending order"
    )]
    ChargeRange(f64, f64),
    #[error("{0} is a magnitude and must not be negative, but is {1} W")]
    NegativePower(&'static str, i64),
}

impl Default for OwnerLimits {
    fn default() -> Self {
        Self {
            min_charge_percent: 0.0,
            max_charge_percent: 100.0,
            max_charge_power: None,
            max_discharge_power: None,
        }
    }
}

impl OwnerLimits {
    pub fn validate(&self) -> Result<(), OwnerLimitsError> {
        let (min, max) = (self.min_charge_percent, self.max_charge_percent);
        if !(0.0 <= min && min <= max && max <= 100.0) {
            return Err(OwnerLimitsError::ChargeRange(min, max));
        }
        for (name, limit) in [
            ("max_charge_power", self.max_charge_power),
            ("max_discharge_power", self.max_discharge_power),
        ] {
            if let Some(Power(watts @ ..0)) = limit {
                return Err(OwnerLimitsError::NegativePower(name, watts));
            }
        }
        Ok(())
    }

    /// Returns the powers that reach no charge limit within `duration_s` from `level_percent`.
    pub(crate) fn compute_power_range(
        &self,
        nameplate: &Nameplate,
        level_percent: f64,
        duration_s: f64,
    ) -> PowerRange {
        let watts_per_point = nameplate.capacity.0 as f64 * SECONDS_PER_POINT_AT_1C / duration_s;
        let compute_limit = |headroom_percent: f64, rating: Power, owner_limit: Option<Power>| {
            let rating = owner_limit.map_or(rating, |limit| limit.min(rating));
            (watts_per_point * (headroom_percent - MAX_CHARGE_OFFSET_PERCENT))
                .min(rating.0 as f64)
                .max(0.0)
        };
        PowerRange {
            lowest: -compute_limit(
                self.max_charge_percent - level_percent,
                nameplate.max_charge,
                self.max_charge_power,
            ),
            highest: compute_limit(
                level_percent - self.min_charge_percent,
                nameplate.max_discharge,
                self.max_discharge_power,
            ),
        }
    }
}

/// A closed interval of power in W.
#[derive(Clone, Copy)]
pub(crate) struct PowerRange {
    pub(crate) lowest: f64,
    pub(crate) highest: f64,
}

impl PowerRange {
    pub(crate) const UNBOUNDED: Self = Self {
        lowest: f64::NEG_INFINITY,
        highest: f64::INFINITY,
    };

    pub(crate) const fn from_point(power: f64) -> Self {
        Self {
            lowest: power,
            highest: power,
        }
    }

    /// Returns the smallest range that contains all of `powers`, which must not be empty.
    pub(crate) fn from_points(powers: impl Iterator<Item = f64> + Clone) -> Self {
        Self {
            lowest: powers.clone().fold(f64::INFINITY, f64::min),
            highest: powers.fold(f64::NEG_INFINITY, f64::max),
        }
    }

    /// Returns the smallest range that contains both.
    pub(crate) fn join(self, other: Self) -> Self {
        Self {
            lowest: self.lowest.min(other.lowest),
            highest: self.highest.max(other.highest),
        }
    }

    /// Converts the finite ends. `convert` must not decrease.
    pub(crate) fn map(self, convert: impl Fn(f64) -> f64) -> Self {
        let [lowest, highest] =
            [self.lowest, self.highest].map(|end| if end.is_finite() { convert(end) } else { end });
        Self { lowest, highest }
    }

    pub(crate) fn widen(self, margin: f64) -> Self {
        Self {
            lowest: self.lowest - margin,
            highest: self.highest + margin,
        }
    }

    pub(crate) fn get_width(self) -> f64 {
        self.highest - self.lowest
    }

    pub(crate) fn clamp(self, power: f64) -> f64 {
        power.max(self.lowest).min(self.highest)
    }

    /// Returns the intersection, or the nearest end of `self` if there is none.
    pub(crate) fn clamp_range(self, other: Self) -> Self {
        Self {
            lowest: self.clamp(other.lowest),
            highest: self.clamp(other.highest),
        }
    }

    /// Returns the magnitude of the limit in the direction of `sign`, or zero if there is none.
    pub(crate) fn get_limit(self, sign: f64) -> f64 {
        if sign > 0.0 {
            self.highest
        } else {
            -self.lowest
        }
        .max(0.0)
    }
}

pub(crate) fn get_rating(nameplate: &Nameplate) -> f64 {
    nameplate.get_rating().0 as f64
}
