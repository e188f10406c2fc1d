//! The errors of power that count as none.

/// The tolerance of the fleet's power, as a share of that power and of the fleet's rating.
pub(crate) const POWER_TOLERANCE: f64 = 0.01;
pub(crate) const RATING_TOLERANCE: f64 = 1e-4;
/// A reading within this share of the rating is standby consumption or an error of the meter.
pub(crate) const MAX_STANDBY_SHARE: f64 = 0.01;
