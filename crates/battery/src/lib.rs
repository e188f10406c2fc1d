//! The site's Modbus TCP client for its battery and meter, which a device file describes.
//!
//! [`BatteryDriver`] is the only code in a site that handles a [`TrueCharge`].

mod charge;
mod description;
mod driver;
mod error;
mod interface;
mod measurement;
pub mod modbus;
mod point;
mod point_type;
mod register_map;
pub mod sunspec;

pub use charge::{ChargeOffset, TrueCharge};
pub use description::{
    DEFAULT_BATTERY_DEVICE, DEFAULT_METER_DEVICE, DescriptionError, DeviceDescription, PowerSign,
};
pub use driver::{
    BatteryDriver, BlockingDriver, DeviceAddress, DeviceStatus, DriverOptions, MAX_POLL_INTERVAL,
    MIN_POLL_INTERVAL, MeterReader,
};
pub use error::DeviceError;
pub use interface::{Battery, BatteryEvent};
pub use measurement::{Identity, Measurement, Ratings};
pub use nexbridge_types::battery::REVERT_TIMEOUT;
pub use point::Point;

/// Modbus allows unit ids from 1 to 247.
pub const UNITS_PER_PORT: usize = 247;
