//! `nexbridge site idle`.

use super::device::{DeviceArguments, SiteArguments};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    site: SiteArguments,
    /// Write nothing if the battery's watchdog returns it to 0 W within 3 s. The other sites count on
    /// a crashed site's power until then
    #[arg(long)]
    after_crash: bool,
    #[command(flatten)]
    device: DeviceArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut driver = arguments.device.remove_meter().open_driver()?;
    let has_written = if arguments.after_crash {
        driver.idle_after_crash()?
    } else {
        driver.idle_battery()?;
        true
    };
    if has_written {
        println!("wrote 0 W");
    } else {
        println!("the battery's watchdog returns it to 0 W");
    }
    Ok(ExitCode::SUCCESS)
}
