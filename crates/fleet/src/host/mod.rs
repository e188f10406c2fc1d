//! Runs one host's share of a fleet, under the built-in supervisor or under systemd.

mod control;
mod plan;
mod supervisor;
pub(crate) mod systemd;

pub use control::{
    detach_from_terminal, find_supervisor, remove_retired_nodes, restart_processes,
    start_supervisor, stop_supervisor, wait_until,
};
pub use plan::{BATTERY_PROCESS_NAME, GatewayEndpoint, HostPlan, ProcessEntry, Program};
pub use supervisor::{READY_MESSAGE, run_supervisor};

use crate::FleetDirectory;
use std::path::PathBuf;

impl FleetDirectory {
    /// Locked by the supervisor, whose process id it contains.
    fn get_lock_path(&self) -> PathBuf {
        self.root.join("run/supervisor.lock")
    }

    /// A JSON object with the process id of each running process, by name.
    pub fn get_process_table_path(&self) -> PathBuf {
        self.root.join("run/processes.json")
    }

    pub fn get_log_path(&self, process_name: &str) -> PathBuf {
        self.root.join(format!("logs/{process_name}.log"))
    }
}
