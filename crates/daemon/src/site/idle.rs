//! `nexbridge site idle`.

use super::device::{DeviceArguments, SiteArguments};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    site: SiteArguments,
    #[command(flatten)]
    device: DeviceArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    arguments
        .device
        .remove_meter()
        .open_driver()?
        .idle_battery()?;
    println!("wrote 0 W");
    Ok(ExitCode::SUCCESS)
}
