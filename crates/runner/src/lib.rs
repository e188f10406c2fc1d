//! Runs scenarios on real processes, sockets and disks.
//!
//! [`run_scenario`] runs a whole fleet on this machine, behind the [`emulator`].
//! [`run_host_share`] runs one machine's share of a fleet, and [`merge_parts`] joins the results.

mod battery_process;
mod clock;
mod directory;
pub mod emulator;
mod execution;
mod host;
mod interrupt;
mod ledgers;
mod logs;
mod multi_host;
mod operator;
mod resources;
mod single_host;

pub use interrupt::{Interrupt, Interrupted};
pub use logs::UnexpectedExit;
pub use multi_host::{HostOptions, merge_parts, run_host_share};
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
