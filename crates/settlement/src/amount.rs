//! Energy and money in units so small that no product of a reading, an index and a price rounds.

use derive_more::{Add, AddAssign, Neg, Sub, SubAssign, Sum};
use serde::{Deserialize, Serialize};

/// Millionths of the currency unit per kWh. It may be negative.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Price(pub i64);

impl Price {
    /// Returns the value of `energy_mwh` in the unit of [`Amount::money_picos`].
    pub fn compute_value(self, energy_mwh: i64) -> i128 {
        i128::from(self.0) * i128::from(energy_mwh)
    }
}

/// What is due to a site. The encoding has a fixed length, so that it reveals no magnitude.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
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
pub struct Amount {
    /// Milliwatt-hours.
    #[serde(with = "postcard::fixint::le")]
    pub energy_mwh: i64,
    /// Units of 10^-12 of the currency unit.
    #[serde(with = "postcard::fixint::le")]
    pub money_picos: i128,
}

impl Amount {
    pub const ZERO: Self = Self {
        energy_mwh: 0,
        money_picos: 0,
    };
    pub const MWH_PER_WH: i64 = 1_000;
    pub const PICOS_PER_CURRENCY_UNIT: i128 = 1_000_000_000_000;
}
