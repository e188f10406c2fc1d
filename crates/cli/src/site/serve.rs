//! `nexbridge site serve`.

use std::process::ExitCode;

#[derive(clap::Args)]
pub struct ServeArguments {}

pub fn run(_arguments: ServeArguments) -> anyhow::Result<ExitCode> {
    anyhow::bail!("this command is not implemented yet")
}
