//! `nexbridged launch`, which the systemd units of a host bundle run.

use anyhow::Result;
use nexbridge_fleet::FleetDirectory;
use nexbridge_fleet::host::HostPlan;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};

#[derive(clap::Args)]
pub struct Arguments {
    /// The host bundle
    directory: PathBuf,
    /// The id of a site or gateway
    #[arg(long = "process", value_name = "NAME")]
    name: String,
    /// Do not start the node; run `site idle --after-crash` for it, unless SERVICE_RESULT is `success`
    #[arg(long)]
    after_exit: bool,
}

/// Replaces this process, so that the node keeps the process id that systemd watches.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let (program, directory) = (
        std::env::current_exe()?,
        FleetDirectory::new(arguments.directory),
    );
    let mut command = HostPlan::load_command(&program, &directory, &arguments.name)?;
    if !arguments.after_exit {
        return Err(command.exec().into());
    }
    // A site that exits by itself has written 0 W already.
    let is_clean_exit = std::env::var("SERVICE_RESULT").is_ok_and(|result| result == "success");
    let mut node_arguments = command.get_args();
    if is_clean_exit || node_arguments.next().is_none_or(|name| name != "site") {
        return Ok(ExitCode::SUCCESS);
    }
    Err(Command::new(program)
        .args(["site", "idle", "--after-crash"])
        .args(node_arguments)
        .exec()
        .into())
}
