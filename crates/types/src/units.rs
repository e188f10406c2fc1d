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
