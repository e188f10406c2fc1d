//! `nexbridge site`: runs one site until it is stopped.

use anyhow::Context;
use nexbridge_battery::{BatteryDriver, ChargeOffset, SetpointSign};
use nexbridge_fleet::update::{ManifestService, ManifestStore};
use nexbridge_gateway::membership::MembershipService;
use nexbridge_node::{Runtime, RuntimeOptions};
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
}

pub fn run(arguments: ServeArguments) -> anyhow::Result<ExitCode> {
    let secret = nexbridge_fleet::read_secret_key(&arguments.key)?;
    let installed_manifest = nexbridge_fleet::read_node_manifest(&arguments.manifest)?.value;
    let id = installed_manifest.member.id;
    anyhow::ensure!(
        !id.is_gateway(),
        "{} is the manifest of gateway {id}, not of a site",
        arguments.manifest.display()
    );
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
    std::fs::create_dir_all(&arguments.data)
        .with_context(|| format!("cannot create {}", arguments.data.display()))?;

    let battery = BatteryDriver::new(
        battery_address,
        arguments.battery_unit,
        ChargeOffset::from_secret(&secret),
    )
    .with_setpoint_sign(arguments.battery_sign);
    let manifest_store = ManifestStore::open_site(installed_manifest, &arguments.data);
    let manifest = manifest_store.get_node_manifest();
    let mut runtime = Runtime::new(RuntimeOptions {
        secret,
        manifest,
        listen: arguments.listen,
        battery: Some(battery),
    })?;
    let handle = runtime.get_handle();
    runtime.add_service(Box::new(ManifestService::new(manifest_store, move || {
        handle.wake()
    })));
    runtime.add_service(Box::new(MembershipService::new(id)));
    runtime.run()?;
    Ok(ExitCode::SUCCESS)
}
