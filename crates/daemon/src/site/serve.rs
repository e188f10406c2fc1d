//! `nexbridge site`: runs one site until it is stopped.

use super::device::DeviceArguments;
use nexbridge_site::SiteOptions;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct ServeArguments {
    /// The site's secret key file. The owner's limits and the inverter's profile are beside it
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
    /// Write the plaintext of the site's links to this new file, for `privacy decode`. It reveals
    /// the site's own charge level, and grows by about 1 GB a day
    #[arg(long, value_name = "FILE")]
    capture: Option<PathBuf>,
    /// For tests: a file with the seconds to add to the wall clock
    #[arg(long, hide = true)]
    clock_offset_file: Option<PathBuf>,
    /// For tests: a file to which each receipt is appended when it is reported as saved
    #[arg(long, hide = true)]
    saved_trace_file: Option<PathBuf>,
}

pub fn run(arguments: ServeArguments, device: &DeviceArguments) -> anyhow::Result<ExitCode> {
    nexbridge_site::run_site(SiteOptions {
        key_path: arguments.key,
        manifest_path: arguments.manifest,
        data_directory: arguments.data,
        listen: arguments.listen,
        battery: device.build_options()?,
        plaintext_tap: (arguments.capture.as_deref())
            .map(nexbridge_site::capture::create_capture)
            .transpose()?,
        clock_offset_path: arguments.clock_offset_file,
        saved_trace_path: arguments.saved_trace_file,
    })?;
    Ok(ExitCode::SUCCESS)
}
