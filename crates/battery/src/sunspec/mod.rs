//! The SunSpec information models 1, 701, 702, 704 and 713, free of I/O.

mod device_map;
mod discovery;
mod info;
pub mod points;
mod registers;

pub use device_map::DeviceMap;
pub use discovery::{Discovery, DiscoveryStep};
pub use info::DeviceInfo;
pub use registers::{Registers, ScaleFactor};

use crate::modbus::{Exception, FrameError};
use crate::{ChargeOffset, TrueCharge};
use nexbridge_types::{BatteryReading, Energy, Power};
use std::io;
use std::str::FromStr;

/// The direction that a positive `WSet` commands, which varies by vendor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SetpointSign {
    #[default]
    DischargePositive,
    ChargePositive,
}

impl FromStr for SetpointSign {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "discharge-positive" => Ok(Self::DischargePositive),
            "charge-positive" => Ok(Self::ChargePositive),
            _ => Err("expected discharge-positive or charge-positive"),
        }
    }
}

/// One poll of a device, before the charge offset is applied.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Measurement {
    pub charge: TrueCharge,
    pub power: Power,
    /// The step of `power`.
    pub power_step: Power,
    pub discharged_energy: Energy,
    pub charged_energy: Energy,
    pub is_operating: bool,
}

impl Measurement {
    pub fn to_reading(self, offset: ChargeOffset) -> BatteryReading {
        BatteryReading {
            charge: offset.apply(self.charge),
            power: self.power,
            power_step: self.power_step,
            discharged_energy: self.discharged_energy,
            charged_energy: self.charged_energy,
            is_operating: self.is_operating,
            ..BatteryReading::default()
        }
    }
}

/// A failure to use a device. No variant contains a register value, which could be a charge level.
#[derive(Debug, thiserror::Error)]
pub enum DeviceError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("no response within the request timeout")]
    Timeout,
    #[error("the device returned Modbus exception {0}")]
    Exception(u8),
    #[error("no SunSpec marker at register 40000, 0 or 50000; check the unit id")]
    MissingMarker,
    #[error("SunSpec model {0} is missing or truncated")]
    MissingModel(u16),
    #[error("SunSpec point {0} is not implemented or out of range")]
    InvalidPoint(&'static str),
}

impl From<Exception> for DeviceError {
    fn from(exception: Exception) -> Self {
        Self::Exception(exception.0)
    }
}
