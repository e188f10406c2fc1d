//! `nexbridge site`: runs one site until it is stopped.

use anyhow::Context;
use nexbridge_battery::SetpointSign;
use nexbridge_site::SiteOptions;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct ServeArguments {
    /// The site's secret key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The site's own manifest file
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    /// Holds the ledger, manifest updates and the owner's settings
    #[arg(long, value_name = "DIRECTORY")]
    data: PathBuf,
    /// UDP address for the links to the neighbors
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Modbus TCP address of the battery
    #[arg(long, value_name = "HOST:PORT")]
    battery: String,
    /// Modbus unit id of the battery
    #[arg(long, value_name = "ID", default_value_t = 1)]
    battery_unit: u8,
    /// Sign of the inverter's WSet register: discharge-positive or charge-positive
    #[arg(long, value_name = "SIGN", default_value = "discharge-positive")]
    battery_sign: SetpointSign,
    /// Write the plaintext of the site's links to this new file, for `privacy decode`. It reveals
    /// the site's own charge level, and grows by about 1 GB a day
    #[arg(long, value_name = "FILE")]
    capture: Option<PathBuf>,
    /// For tests: a file with the seconds to add to the wall clock
    #[arg(long, hide = true)]
    clock_offset_file: Option<PathBuf>,
}

pub fn run(arguments: ServeArguments) -> anyhow::Result<ExitCode> {
    let battery_address = (arguments
        .battery
        .to_socket_addrs()
        .ok()
        .and_then(|mut addresses| addresses.next()))
    .with_context(|| {
        format!(
            "--battery {} is not a resolvable HOST:PORT",
            arguments.battery
        )
    })?;
    nexbridge_site::run_site(SiteOptions {
        key_path: arguments.key,
        manifest_path: arguments.manifest,
        data_directory: arguments.data,
        listen: arguments.listen,
        battery_address,
        battery_unit: arguments.battery_unit,
        battery_sign: arguments.battery_sign,
        plaintext_tap: (arguments.capture.as_deref())
            .map(nexbridge_site::capture::create_capture)
            .transpose()?,
        clock_offset_path: arguments.clock_offset_file,
    })?;
    Ok(ExitCode::SUCCESS)
}
