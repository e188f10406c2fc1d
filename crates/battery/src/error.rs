//! Why a device cannot be used.

use crate::Point;
use crate::modbus::{Exception, FrameError};

/// No variant contains a register value, which could be a charge level.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum DeviceError {
    #[error("{0}")]
    Io(String),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("the device does not answer")]
    Timeout,
    #[error("the device keeps answering with {0}")]
    Unavailable(Exception),
    #[error(
        "no SunSpec marker at register 40000, 0 or 50000; check the unit id and the device file"
    )]
    MissingMarker,
    #[error("SunSpec model {0} is missing; check the device file")]
    MissingModel(u16),
    #[error("the device has changed its SunSpec models")]
    ChangedModels,
    #[error("{0} is not implemented or out of range")]
    InvalidPoint(Point),
    #[error("the scale factor of {0} is not implemented or out of range; check the device file")]
    InvalidScaleFactor(Point),
    #[error("the device refuses a write of {0} with {1}")]
    RefusedWrite(Point, Exception),
}

impl From<std::io::Error> for DeviceError {
    fn from(error: std::io::Error) -> Self {
        Self::Io(error.to_string())
    }
}
