//! What a site stores of its meter. Apart from the time, the encoding has a fixed length.

use derive_more::{Add, AddAssign, Neg, Sub, Sum};
use nexbridge_types::{FleetTime, MeterId};
use serde::{Deserialize, Serialize};

/// The values of the meter's two cumulative registers, or their increase.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Add,
    AddAssign,
    Sub,
    Neg,
    Sum,
    Serialize,
    Deserialize,
)]
pub struct Registers {
    #[serde(with = "postcard::fixint::le")]
    pub discharged_wh: i64,
    #[serde(with = "postcard::fixint::le")]
    pub charged_wh: i64,
}

impl Registers {
    /// Whether this difference is negative for either register.
    pub fn is_decrease(self) -> bool {
        self.discharged_wh < 0 || self.charged_wh < 0
    }

    /// Every array of two in this crate has this order: discharge, then charge.
    pub fn to_array(self) -> [i64; 2] {
        [self.discharged_wh, self.charged_wh]
    }
}

impl From<[i64; 2]> for Registers {
    fn from([discharged_wh, charged_wh]: [i64; 2]) -> Self {
        Self {
            discharged_wh,
            charged_wh,
        }
    }
}

/// An offset charge level in 10^-6 points, plus a secret constant modulo 2^64. A reader of the ledger
/// learns only its changes, which the metered energy implies too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskedCharge(#[serde(with = "postcard::fixint::le")] pub i64);

/// Which of the device's registers counts discharge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Orientation {
    /// The one that the device file names. If the owner has negated the power, it may be the other.
    #[default]
    Configured,
    /// The owner has negated the power, and the registers have proven to be as configured.
    Direct,
    /// The owner has negated the power, and the registers have proven to be reversed too.
    Exchanged,
    /// Release 0.3.0 has exchanged the registers, which it did without a negated power too.
    Inherited,
}

impl Orientation {
    pub fn is_exchanged(self) -> bool {
        matches!(self, Self::Exchanged | Self::Inherited)
    }
}

/// The state of one register.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterState {
    /// The last valid value.
    #[serde(with = "postcard::fixint::le")]
    pub value_wh: i64,
    /// The energy that is billed from power readings since then. The register's next count replaces it.
    #[serde(with = "postcard::fixint::le")]
    pub estimated_wh: i64,
    /// The next count is at most the energy of this time at the highest power.
    #[serde(with = "postcard::fixint::le")]
    pub age_s: u32,
    /// The part of `age_s` whose power is unknown.
    #[serde(with = "postcard::fixint::le")]
    pub unobserved_s: u32,
    /// The sum of the weights by which the register's outage is divided among intervals. It is zero without an outage.
    #[serde(with = "postcard::fixint::le")]
    pub outage_weight: i64,
    /// The value before a discontinuity, to which the register may still return. Zero if there is none.
    #[serde(with = "postcard::fixint::le")]
    pub former_value_wh: i64,
    /// The energy that is billed from `former_value_wh` to `value_wh`.
    #[serde(with = "postcard::fixint::le")]
    pub former_billed_wh: i64,
    /// The time between those two values.
    #[serde(with = "postcard::fixint::le")]
    pub former_age_s: u32,
    /// Whether the register has jumped, and has not yet counted at the rate of the power readings.
    pub has_jumped: bool,
    /// Whether the register rolls over at 65,536 Wh, by the device file or by observation, and has shown no higher value since.
    pub is_narrow: bool,
}

/// The state of the meter at `time`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub time: FleetTime,
    pub registers: [RegisterState; 2],
    pub meter_id: MeterId,
    /// `registers` are in the order of the billed directions.
    pub orientation: Orientation,
    /// Whether an interval has been closed after `time`, without a further reading.
    pub is_in_gap: bool,
    pub charge: MaskedCharge,
    /// The charge level at the last reading in which the registers had values.
    pub valid_charge: MaskedCharge,
    /// The last nonzero change of `charge` between consecutive readings, which bounds its resolution.
    #[serde(with = "postcard::fixint::le")]
    pub charge_step: u32,
    /// The longest time after which a register has caught up. It is zero while the registers are prompt.
    #[serde(with = "postcard::fixint::le")]
    pub refresh_period_s: u16,
}

impl Sample {
    /// The meter showed `values` and `charge` at `time`.
    pub fn new(time: FleetTime, values: Registers, charge: MaskedCharge) -> Self {
        Self {
            time,
            registers: values.to_array().map(|value_wh| RegisterState {
                value_wh,
                ..RegisterState::default()
            }),
            charge,
            valid_charge: charge,
            ..Self::default()
        }
    }

    /// Returns the last valid values.
    pub fn get_values(&self) -> Registers {
        self.registers.map(|register| register.value_wh).into()
    }

    pub fn get_estimates(&self) -> Registers {
        self.registers.map(|register| register.estimated_wh).into()
    }
}
