//! The site's Modbus TCP client for its battery.
//!
//! [`BatteryDriver`] is the only code in a site that handles a [`TrueCharge`].

mod charge;
mod client;
pub mod commission;
mod driver;
mod interface;
pub mod modbus;
pub mod sunspec;

pub use charge::{ChargeOffset, TrueCharge};
pub use client::DeviceClient;
pub use driver::BatteryDriver;
pub use interface::{Battery, BatteryEvent};
pub use sunspec::{DeviceError, DeviceInfo, Measurement, SetpointSign};

use std::time::Duration;

/// Modbus allows unit ids from 1 to 247.
pub const UNITS_PER_PORT: usize = 247;
/// Time after the last setpoint write at which the inverter returns to 0 W by itself.
pub const REVERT_TIMEOUT: Duration = Duration::from_secs(2);
