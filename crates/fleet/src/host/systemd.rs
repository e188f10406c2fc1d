//! The systemd units of a host bundle.

use super::{BATTERY_PROCESS_NAME, HostPlan};
use crate::FleetDirectory;
use anyhow::{Result, ensure};
use std::fs;
use std::path::PathBuf;

/// Where a bundle and the binaries are installed on every host.
#[derive(Clone, Debug)]
pub struct Installation {
    pub directory: PathBuf,
    /// `nexbridge`, beside which `nexbridged` is.
    pub program: PathBuf,
}

impl Installation {
    /// Refuses paths that systemd would split or expand.
    pub(crate) fn validate(&self) -> Result<()> {
        let is_literal =
            |character: char| character.is_ascii_alphanumeric() || "/._-".contains(character);
        for path in [&self.directory, &self.program] {
            ensure!(
                path.is_absolute() && path.to_string_lossy().chars().all(is_literal),
                "the installation path `{}` must be absolute and contain only letters, digits and /._-",
                path.display()
            );
        }
        Ok(())
    }

    /// Writes a template service, whose instances are the plan's nodes, and a target for all. The battery
    /// simulator is not part of `nexbridged`, so it has a unit of its own.
    pub(crate) fn write_units(&self, bundle: &FleetDirectory, plan: &HostPlan) -> Result<()> {
        let (directory, program) = (self.directory.display(), self.program.display());
        let daemon = self.program.with_file_name("nexbridged");
        let launch = format!("{} launch {directory} --process %i", daemon.display());
        let build_service = |start: &str| {
            format!(
                include_str!("nexbridge@.service.in"),
                directory = directory,
                start = start
            )
        };
        let service = build_service(&format!(
            "Type=notify\nWatchdogSec=10\nExecStart={launch}\nExecStopPost=-{launch} --after-exit"
        ));
        let dependencies: String = (plan.processes.keys())
            .map(|name| format!("Wants=nexbridge@{name}.service\n"))
            .collect();
        let target = format!(
            "[Unit]\nDescription=Nexbridge processes of this host\n{dependencies}\n[Install]\nWantedBy=multi-user.target\n"
        );
        bundle.create_subdirectories(&["systemd"])?;
        fs::write(bundle.root.join("systemd/nexbridge@.service"), service)?;
        if plan.processes.contains_key(BATTERY_PROCESS_NAME) {
            let path = format!("systemd/nexbridge@{BATTERY_PROCESS_NAME}.service");
            let start =
                format!("Type=exec\nExecStart={program} fleet exec {directory} --process %i");
            fs::write(bundle.root.join(path), build_service(&start))?;
        }
        Ok(fs::write(
            bundle.root.join("systemd/nexbridge.target"),
            target,
        )?)
    }
}
