//! Battery models and a SunSpec server for them.
//!
//! [`BatteryModel`] and [`BatteryBank`] are free of I/O.

mod bank;
mod commission;
pub mod control;
#[cfg(test)]
mod fuzz_tests;
mod model;
mod scenario;
mod server;

pub use bank::{BatteryBank, POWER_SAMPLE_INTERVAL, PowerSample};
pub use commission::{commission_model, commission_site};
pub use model::{BatteryModel, BatteryParameters, LimitViolations, Misbehavior};
pub use server::{BatteryServer, Session, SessionError, TraceOptions, TransportFaults};
