//! What a site stores of its meter.

use derive_more::{Add, AddAssign, Sub, Sum};
use nexbridge_types::{FleetTime, MeterId};
use serde::{Deserialize, Serialize};

/// The values of the meter's two cumulative registers, or their increase.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Add, AddAssign, Sub, Sum, Serialize, Deserialize,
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
}

/// What has happened since a register's last valid value. It is zero while the register works.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegisterOutage {
    /// The battery has moved at most the energy of this time at its highest power.
    #[serde(with = "postcard::fixint::le")]
    pub duration_s: u32,
    /// The energy billed from power readings, which the register's next valid value replaces.
    #[serde(with = "postcard::fixint::le")]
    pub estimated_wh: i64,
}

/// An offset charge level in 10^-6 points, plus a secret constant modulo 2^64. A reader of the ledger
/// learns only its changes, which the metered energy implies too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskedCharge(#[serde(with = "postcard::fixint::le")] pub i64);

/// How certain [`MeterState::is_reversed`] is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OrientationStatus {
    #[default]
    Unconfirmed,
    /// The charge level has confirmed it.
    Confirmed,
    /// It has changed so shortly after a gap in the readings that late registers may be the cause.
    Provisional,
}

/// What a site has learned about its meter. The arrays are of the discharge and the charge register.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeterState {
    pub id: MeterId,
    /// The device's charge register counts discharge and vice versa, so a sample holds them exchanged.
    pub is_reversed: bool,
    pub orientation_status: OrientationStatus,
    /// Until it is confirmed, the counted discharge minus the counted charge, which an exchange corrects.
    #[serde(with = "postcard::fixint::le")]
    pub unconfirmed_net_wh: i32,
    /// The register has not changed although the battery has moved.
    pub is_stalled: [bool; 2],
    /// The register counts at a wrong rate.
    pub is_miscounting: [bool; 2],
    /// The billed energy beyond the count that later evidence can revoke, as a little-endian `i32`.
    pub disputed_wh: [[u8; 4]; 2],
    /// The longest time after which a register has caught up. It is zero while the registers are prompt.
    #[serde(with = "postcard::fixint::le")]
    pub refresh_period_s: u16,
}

/// The state of the meter at `time`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub time: FleetTime,
    /// The last valid values, plus the `estimated_wh` of `outages`.
    pub registers: Registers,
    /// Of the discharge register and the charge register.
    pub outages: [RegisterOutage; 2],
    /// The charge level at the last valid values.
    pub charge: MaskedCharge,
    /// The last nonzero change of `charge` between consecutive readings, which bounds its resolution.
    #[serde(with = "postcard::fixint::le")]
    pub charge_step: u32,
    pub meter: MeterState,
}

impl Sample {
    /// The meter showed `registers` and `charge` at `time`.
    pub fn new(time: FleetTime, registers: Registers, charge: MaskedCharge) -> Self {
        Self {
            time,
            registers,
            outages: Default::default(),
            charge,
            charge_step: 0,
            meter: MeterState::default(),
        }
    }

    /// Returns the last valid values of the discharge register and the charge register.
    pub fn get_valid_values_wh(&self) -> [i64; 2] {
        [
            self.registers.discharged_wh - self.outages[0].estimated_wh,
            self.registers.charged_wh - self.outages[1].estimated_wh,
        ]
    }
}
