//! Battery model, SunSpec driver and SunSpec server.
//!
//! [`BatteryModel`] and [`BatteryBank`] are free of I/O. [`BatteryDriver`] is the site's Modbus TCP
//! client for real and simulated batteries, and the only code in a site that handles a
//! [`TrueCharge`].

mod bank;
mod charge;
mod client;
pub mod commission;
pub mod control;
mod driver;
#[cfg(test)]
mod fuzz_tests;
mod modbus;
mod model;
mod scenario;
mod server;
mod sunspec;

pub use bank::{BatteryBank, POWER_SAMPLE_INTERVAL, PowerSample};
pub use charge::{ChargeOffset, TrueCharge};
pub use client::DeviceClient;
pub use driver::BatteryDriver;
pub use model::{BatteryModel, BatteryParameters, LimitViolations, Misbehavior};
pub use server::{BatteryServer, Session, SessionError, TraceOptions, UNITS_PER_PORT};
pub use sunspec::{DeviceError, DeviceInfo, Measurement, SetpointSign};

use std::time::Duration;

/// Time after the last setpoint write at which the inverter returns to 0 W by itself.
pub const REVERT_TIMEOUT: Duration = Duration::from_secs(2);
