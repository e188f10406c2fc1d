//! Deterministic simulation of a fleet: the production protocol code on virtual time, network and disk.
//!
//! The outcome depends on the scenario and the seed only, never on the thread count.

mod audit;
mod authority;
pub mod campaign;
mod capture;
mod clock;
mod command_services;
pub mod commands;
mod components;
mod disk;
mod executor;
mod gateway;
mod host;
mod ledger;
mod liar;
mod mailbox;
mod operator;
mod owner;
mod peripherals;
mod process;
mod schedule;
mod shard;
mod simulation;
mod sum_audit;
mod traffic;
mod world;

pub use capture::{Capture, CaptureKind};
pub use ledger::{Ledger, LedgerService};
pub use simulation::{MeanUse, Outcome, Simulation, SimulationOptions, configure_threads};
pub use traffic::Traffic;
