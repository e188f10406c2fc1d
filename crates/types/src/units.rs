//! Integer power and energy. Positive values mean discharge.

use derive_more::{Add, AddAssign, Neg, Sub, SubAssign, Sum};
use serde::{Deserialize, Serialize};

/// Active power in watts.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Add,
    AddAssign,
    Sub,
    SubAssign,
    Neg,
    Sum,
    Serialize,
    Deserialize,
)]
pub struct Power(pub i64);

/// Energy in watt-hours.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Add,
    AddAssign,
    Sub,
    SubAssign,
    Neg,
    Sum,
    Serialize,
    Deserialize,
)]
pub struct Energy(pub i64);

impl Power {
    pub const ZERO: Self = Self(0);
}

impl Energy {
    pub const ZERO: Self = Self(0);
}

pub const METRIC_PREFIXES: [(&str, f64); 4] = [("G", 1e9), ("M", 1e6), ("k", 1e3), ("", 1.0)];

/// Formats `value` with a metric prefix and at most three decimals, as in `179.982 MW`.
pub fn format_quantity(value: i64, unit: &str) -> String {
    let value = value as f64;
    let (prefix, scale) = METRIC_PREFIXES
        .into_iter()
        .find(|(_, scale)| value.abs() >= *scale)
        .unwrap_or(("", 1.0));
    format!("{} {prefix}{unit}", (value / scale * 1e3).round() / 1e3)
}
