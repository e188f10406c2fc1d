//! `nexbridge gateway`, and the options with which other commands find the gateways.

use crate::site::resolve_address;
use anyhow::Result;
use nexbridge_battery::{DEFAULT_METER_DEVICE, DeviceAddress, DeviceDescription, PowerSign};
use nexbridge_fleet::{read_manifest, read_secret_key};
use nexbridge_gateway::server::{
    GatewayOptions, HttpOptions, TlsFiles, back_up_gateway, read_access_token, run_gateway,
};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, arg_required_else_help = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    serve: Option<ServeArguments>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Copy the data directory to a new one. The gateway may be running
    Backup {
        /// The gateway's data directory
        #[arg(long, value_name = "DIRECTORY")]
        data: PathBuf,
        /// Omit the ended periods' files, which never change
        #[arg(long)]
        without_archive: bool,
        backup_directory: PathBuf,
    },
}

#[derive(clap::Args)]
struct ServeArguments {
    /// The gateway's secret key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The full fleet manifest
    #[arg(long, value_name = "FILE")]
    manifest: PathBuf,
    /// Where the history, outages and manifest updates are stored
    #[arg(long, value_name = "DIRECTORY")]
    data: PathBuf,
    /// The UDP address of the mesh links
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The address of the API and dashboard; beyond loopback it requires TLS and a token
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8470")]
    http: SocketAddr,
    /// A PEM certificate chain; it is reloaded when it changes
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// A file with the access token that every request must carry
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The Modbus TCP address of a meter of the whole fleet; a mismatch with it starts an audit
    #[arg(long, value_name = "HOST:PORT")]
    grid_meter: Option<String>,
    /// The grid meter's Modbus unit id
    #[arg(long, value_name = "ID", default_value_t = 1, requires = "grid_meter")]
    grid_meter_unit: u8,
    /// A device file, or sunspec-meter for SunSpec models 201 to 204
    #[arg(long, value_name = "DEVICE", default_value = DEFAULT_METER_DEVICE, requires = "grid_meter")]
    grid_meter_device: String,
    /// The direction of a positive reading: discharge-positive or charge-positive
    #[arg(
        long,
        value_name = "SIGN",
        default_value = "discharge-positive",
        requires = "grid_meter"
    )]
    grid_meter_sign: PowerSign,
    /// For tests: a file with the seconds to add to the wall clock
    #[arg(long, hide = true)]
    clock_offset_file: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let Some(Command::Backup {
        data,
        without_archive,
        backup_directory,
    }) = arguments.command
    else {
        return serve_gateway(
            arguments
                .serve
                .expect("clap requires the arguments without a subcommand"),
        );
    };
    let length = back_up_gateway(&data, &backup_directory, !without_archive)?;
    println!(
        "wrote {:.1} MB to {}; keep a copy of the key file too",
        length as f64 / 1e6,
        backup_directory.display()
    );
    Ok(ExitCode::SUCCESS)
}

fn serve_gateway(arguments: ServeArguments) -> Result<ExitCode> {
    let tls_paths = arguments.tls_certificate.zip(arguments.tls_key);
    let build_meter = |address: &str| -> Result<_> {
        Ok(DeviceAddress {
            address: resolve_address("--grid-meter", address)?,
            host: Some(address.to_owned()),
            unit_id: arguments.grid_meter_unit,
            description: DeviceDescription::load(&arguments.grid_meter_device)?
                .with_power_sign(arguments.grid_meter_sign),
        })
    };
    run_gateway(GatewayOptions {
        grid_meter: arguments
            .grid_meter
            .as_deref()
            .map(build_meter)
            .transpose()?,
        secret: read_secret_key(&arguments.key)?,
        manifest: read_manifest(&arguments.manifest)?.value,
        data_directory: arguments.data,
        listen: arguments.listen,
        http: HttpOptions {
            address: arguments.http,
            tls: tls_paths.map(|(certificate_path, key_path)| TlsFiles {
                certificate_path,
                key_path,
            }),
            access_token: arguments
                .token_file
                .as_deref()
                .map(read_access_token)
                .transpose()?,
        },
        clock_offset_path: arguments.clock_offset_file,
    })?;
    Ok(ExitCode::SUCCESS)
}
