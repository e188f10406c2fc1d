//! What a site stores of its meter.

use crate::Interval;
use derive_more::{Add, AddAssign, Sub, Sum};
use nexbridge_types::FleetTime;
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

/// The registers as the meter showed them at `time`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub time: FleetTime,
    pub registers: Registers,
}

/// The energy between two samples, which is billed in `interval`.
///
/// An interval without a reading had no sample, and its energy is in a neighboring reading.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub interval: Interval,
    pub start: Sample,
    pub end: Sample,
    /// `end` minus `start`, unless a register was reset or rolled over in between.
    pub metered: Registers,
}
