//! Runs scenarios on real processes, sockets and disks.
//!
//! [`run_scenario`] runs a whole fleet on this machine, behind the [`emulator`].

mod battery_process;
mod clock;
mod directory;
pub mod emulator;
mod execution;
mod host;
mod interrupt;
mod ledgers;
mod logs;
mod operator;
mod resources;
mod single_host;

pub use interrupt::{Interrupt, Interrupted};
pub use logs::UnexpectedExit;
pub use single_host::run_scenario;

use std::path::PathBuf;

#[derive(Clone)]
pub struct RunOptions {
    /// The `nexbridge` binary, which every child process runs.
    pub program: PathBuf,
    pub output_directory: PathBuf,
    /// Seconds between the rows of a site in `batteries.csv`.
    pub trace_interval_s: u32,
    /// Seconds between progress lines.
    pub progress_interval_s: u32,
    pub print_progress: fn(&str),
    pub interrupt: Interrupt,
}
