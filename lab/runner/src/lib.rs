//! Runs scenarios on real processes, sockets and disks.
//!
//! [`run_scenario`] runs a whole fleet on this machine, behind the [`emulator`].
//! [`run_host_share`] runs one machine's share of a fleet, and [`merge_parts`] joins the results.

mod battery_process;
mod capacity;
mod clock;
mod directory;
pub mod emulator;
mod exclusions;
mod execution;
mod host;
mod interrupt;
mod ledgers;
mod limits;
mod logs;
mod multi_host;
mod operator;
mod resources;
pub mod scheduling;
mod single_host;
mod stalls;
mod summary;

pub use capacity::{choose_site_count, choose_temporary_directory};
pub use exclusions::record_exclusions;
pub use interrupt::{Interrupt, Interrupted};
pub use logs::UnexpectedExit;
pub use multi_host::{HostOptions, MergedRun, merge_parts, run_host_share};
pub use operator::{SETPOINT_LIFETIME, convert_status, needs_renewal};
pub use single_host::run_scenario;
pub use summary::{report_error, report_traces};

use std::io::{self, Write};
use std::path::{Path, PathBuf};

#[derive(Clone)]
pub struct RunOptions {
    /// The `nexbridge` binary, which every child process runs.
    pub program: PathBuf,
    pub output_directory: PathBuf,
    /// Seconds between the rows of a site in `batteries.csv`.
    pub trace_interval_s: u32,
    /// Seconds between progress lines.
    pub progress_interval_s: u32,
    /// Seconds from the launch until time 0 on one host. `None` estimates it from the fleet's size.
    pub startup_time_s: Option<u32>,
    pub print_progress: fn(&str),
    pub interrupt: Interrupt,
}

impl RunOptions {
    /// Runs this binary, prints to standard output, and handles SIGINT and SIGTERM from now on.
    pub fn for_terminal(output_directory: &Path) -> io::Result<Self> {
        Ok(Self {
            program: std::env::current_exe()?,
            output_directory: output_directory.to_owned(),
            trace_interval_s: 1,
            progress_interval_s: 5,
            startup_time_s: None,
            // A closed standard output does not end the run.
            print_progress: |line| drop(writeln!(io::stdout(), "{line}")),
            interrupt: Interrupt::register_signals()?,
        })
    }
}
