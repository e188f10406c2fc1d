//! The reasons for which a site offers less than its rating.

use serde::{Deserialize, Serialize};
use std::fmt;

/// Why a site is derated, out of service or latched off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    NoReading,
    NotOperating,
    IgnoresSetpoint,
    UnreliableCharge,
    MovesAgainstSetpoint,
    ReportedLimit,
    HiddenLimit,
    OwnerLimit,
    ChargeLimit,
    FrozenMeter,
    LevelMovesAgainstPower,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::NoReading => "the device gives no valid reading",
            Self::NotOperating => "the device is off, faulted or rejects setpoints",
            Self::IgnoresSetpoint => {
                "the metered power does not follow the setpoint; the device ignores it or another controller overrides it"
            }
            Self::UnreliableCharge => "the charge reading does not follow the metered energy",
            Self::MovesAgainstSetpoint => {
                "the metered power moves against the setpoint; check the sign of the setpoint and of the meter, and the range of the power register"
            }
            Self::LevelMovesAgainstPower => {
                "the charge level moves against the metered power; reverse both --battery-sign and --meter-sign"
            }
            Self::ReportedLimit => "the device reports a limit below the enrolled rating",
            Self::HiddenLimit => {
                "the device delivers no more for a larger setpoint, and reports no such limit"
            }
            Self::OwnerLimit => "the owner's power limit",
            Self::ChargeLimit => "the charge level is near its limit",
            Self::FrozenMeter => {
                "the power reading is constant, and the energy registers or the charge level contradict it"
            }
        })
    }
}
