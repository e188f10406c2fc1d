//! A site process and its owner's controls.

pub mod backup;
pub mod battery_report;
pub mod capture;
pub mod control;
#[cfg(test)]
mod golden_bytes;
mod history_keys;
mod key_material;
mod owner_service;
mod privacy_seeds;
mod process;
pub mod profile;
mod settings;
mod watchdog;

pub use process::{SiteOptions, call_driver_on_panic, run_site};
pub use settings::{OwnerSettings, SettingsChange, read_owner_limits};
pub use watchdog::compute_watchdog_timeout;
