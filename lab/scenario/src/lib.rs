//! Scenario input, traces, promise checkers and reports.
//!
//! All times are seconds from time 0, when the fleet is up and a settlement interval begins.

mod baseline;
pub mod check;
mod fault;
mod generate;
mod html;
mod inverter;
mod limit;
mod network;
mod price;
mod relink;
mod scenario;
mod settings;
mod timeline;
pub mod traces;

pub use baseline::{ChargeTargetSettings, MIN_STEP_TIME_S};
pub use check::{CentralDispatcher, Report, Verdict, check_promises};
pub use fault::{Fault, FaultAction, read_faults, write_faults};
pub use generate::{
    FaultPreset, FaultTiming, GenerateError, GeneratorOptions, InverterPopulation, SetpointPattern,
    TimerPopulation, Workload, assign_timers, generate_inverters, generate_scenario,
};
pub use html::write_report;
pub use inverter::{Inverter, InverterClass, RevertTimer, read_inverters, write_inverters};
pub use limit::{
    LimitChange, LimitRow, read_limits, read_zone_limits, write_limits, write_zone_limits,
};
pub use network::{Delivery, NetworkModel};
pub use nexbridge_tables::error::FileError;
pub use nexbridge_tables::input::{
    Link, MAX_SITE_COUNT, SetpointRow, Site, read_links, read_setpoints, read_sites, write_links,
    write_setpoints, write_sites,
};
pub use price::{PriceRow, read_prices, write_prices};
pub use relink::{RelinkRow, read_relinks, write_relinks};
pub use scenario::{SETPOINT_REPEAT_PERIOD_S, Scenario};
pub use settings::Settings;
pub use timeline::{DiskState, FaultEvent, NodeChange, build_timeline, compute_snapshot_time_s};
pub use traces::Traces;
