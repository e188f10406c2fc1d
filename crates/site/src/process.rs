//! Assembles a site process from the node, the battery driver and the services.

use crate::OwnerSettings;
use crate::control::ControlServer;
use crate::data_directory::lock_data_directory;
use crate::owner_service::OwnerService;
use crate::profile::{get_profile_path, load_profile};
use anyhow::{Result, ensure};
use nexbridge_battery::{BatteryDriver, ChargeOffset, SetpointSign};
use nexbridge_fleet::update::{ManifestService, ManifestStore};
use nexbridge_ledger::LedgerService;
use nexbridge_membership::MembershipService;
use nexbridge_node::{Runtime, RuntimeOptions};
use nexbridge_protocol::PlaintextTap;
use std::net::SocketAddr;
use std::path::PathBuf;

pub struct SiteOptions {
    pub key_path: PathBuf,
    pub manifest_path: PathBuf,
    pub data_directory: PathBuf,
    pub listen: SocketAddr,
    pub battery_address: SocketAddr,
    pub battery_unit: u8,
    pub battery_sign: SetpointSign,
    pub plaintext_tap: Option<PlaintextTap>,
    /// For tests: a file with the seconds to add to the wall clock.
    pub clock_offset_path: Option<PathBuf>,
}

/// Runs the site on this thread until a signal stops it.
pub fn run_site(options: SiteOptions) -> Result<()> {
    let secret = nexbridge_fleet::read_secret_key(&options.key_path)?;
    let installed_manifest = nexbridge_fleet::read_node_manifest(&options.manifest_path)?.value;
    let id = installed_manifest.member.id;
    ensure!(
        !id.is_gateway(),
        "{} is the manifest of gateway {id}, not of a site",
        options.manifest_path.display()
    );
    let locked_directory = lock_data_directory(&options.data_directory)?;
    let settings = OwnerSettings::load(&options.data_directory)?;
    let manifest_store = ManifestStore::open_site(installed_manifest, &options.data_directory);
    let manifest = manifest_store.get_node_manifest();

    let battery = BatteryDriver::new(
        options.battery_address,
        options.battery_unit,
        ChargeOffset::from_secret(&secret),
    )
    .with_setpoint_sign(options.battery_sign);
    let mut runtime = Runtime::new(RuntimeOptions {
        secret: secret.clone(),
        manifest: manifest.clone(),
        listen: options.listen,
        battery: Some(battery),
        profile: load_profile(&get_profile_path(&options.key_path))?,
        data_directory: options.data_directory.clone(),
        clock_offset_path: options.clock_offset_path,
    })?;
    let handle = runtime.get_handle();
    let build_waker = || {
        let handle = handle.clone();
        move || handle.wake()
    };
    if let Some(tap) = options.plaintext_tap {
        handle.submit(|node, _| node.set_plaintext_tap(tap))?;
    }

    let (observer, membership) = (OwnerService::default(), MembershipService::new(id));
    let site_state = membership.get_state_handle();
    runtime.add_service(Box::new(ManifestService::new(
        manifest_store,
        build_waker(),
    )));
    let mut ledger = LedgerService::start(
        &secret,
        &manifest,
        &options.data_directory,
        Box::new(build_waker()),
    )?;
    let progress = site_state.clone();
    ledger
        .observe_saved_interval(move |interval| progress.set_saved_interval(Some(interval.into())));
    runtime.add_service(Box::new(ledger));
    runtime.add_service(Box::new(membership));
    runtime.add_service(Box::new(observer.clone()));
    let control = ControlServer {
        data_directory: options.data_directory,
        settings,
        runtime: handle.clone(),
        observer,
        membership: site_state.clone(),
    };
    control.start(&locked_directory)?;
    runtime.set_drain_handler(move || site_state.set_drained(true));
    Ok(runtime.run()?)
}
