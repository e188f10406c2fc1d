//! Battery model, SunSpec driver and SunSpec server.
//!
//! [`BatteryModel`] and [`BatteryBank`] are free of I/O. [`BatteryDriver`] is the site's Modbus TCP
//! client for real and simulated batteries, and the only code in a site that handles a
//! [`TrueCharge`].

mod bank;
mod charge;
mod driver;
mod modbus;
mod model;
mod sunspec;

pub use bank::{BatteryBank, POWER_SAMPLE_INTERVAL, PowerSample};
pub use charge::{ChargeOffset, TrueCharge};
pub use driver::BatteryDriver;
pub use model::{BatteryModel, BatteryParameters, LimitViolations, Misbehavior};
pub use sunspec::{DeviceError, Measurement, SetpointSign};

use std::time::Duration;

/// Time after the last setpoint write at which the inverter returns to 0 W by itself.
pub const REVERT_TIMEOUT: Duration = Duration::from_secs(2);
