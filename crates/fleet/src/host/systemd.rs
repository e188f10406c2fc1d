//! The systemd units of a host bundle.

use super::HostPlan;
use crate::FleetDirectory;
use anyhow::{Result, ensure};
use std::fs;
use std::path::PathBuf;

/// Where a bundle and the binary are installed on every host.
#[derive(Clone, Debug)]
pub struct Installation {
    pub directory: PathBuf,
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

    /// Writes a template service, whose instances are the plan's processes, and a target for all.
    pub(crate) fn write_units(&self, bundle: &FleetDirectory, plan: &HostPlan) -> Result<()> {
        let (directory, program) = (self.directory.display(), self.program.display());
        let service = format!(
            include_str!("nexbridge@.service.in"),
            directory = directory,
            program = program
        );
        let dependencies: String = (plan.processes.keys())
            .map(|name| format!("Wants=nexbridge@{name}.service\n"))
            .collect();
        let target = format!(
            "[Unit]\nDescription=Nexbridge processes of this host\n{dependencies}\n[Install]\nWantedBy=multi-user.target\n"
        );
        bundle.create_subdirectories(&["systemd"])?;
        fs::write(bundle.root.join("systemd/nexbridge@.service"), service)?;
        Ok(fs::write(
            bundle.root.join("systemd/nexbridge.target"),
            target,
        )?)
    }
}
