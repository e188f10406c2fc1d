//! Assembles a site process from the node, the battery driver and the services.

use crate::backup::rename_foreign_files;
use crate::battery_report::BatteryReport;
use crate::control::{ControlServer, get_device};
use crate::history_keys::merge_history_keys;
use crate::owner_service::OwnerService;
use crate::privacy_seeds::PrivacySeeds;
use crate::profile::{get_profile_path, load_profile};
use crate::settings::SettingsStore;
use crate::watchdog::compute_watchdog_timeout;
use anyhow::{Result, ensure};
use nexbridge_audit::AuditService;
use nexbridge_battery::{BlockingDriver, ChargeOffset, DriverOptions};
use nexbridge_dispatch::StatusNoise;
use nexbridge_fleet::update::{ManifestService, ManifestStore};
use nexbridge_ledger::{Identity, LedgerOptions, LedgerReader, LedgerService};
use nexbridge_membership::MembershipService;
use nexbridge_node::{
    Runtime, RuntimeOptions, build_background_executor, lock_data_directory, read_clock,
};
use nexbridge_protocol::PlaintextTap;
use nexbridge_types::inverter::{BatteryCondition, Cause, InverterProfile};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

pub struct SiteOptions {
    pub key_path: PathBuf,
    pub manifest_path: PathBuf,
    pub data_directory: PathBuf,
    pub listen: SocketAddr,
    pub battery: DriverOptions,
    pub plaintext_tap: Option<PlaintextTap>,
    /// For tests: a file with the seconds to add to the wall clock.
    pub clock_offset_path: Option<PathBuf>,
    /// For tests: a file to which each receipt is appended when it is reported as saved.
    pub saved_trace_path: Option<PathBuf>,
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
    let settings_store = SettingsStore::new(&options.data_directory, &options.key_path);
    // Nothing of another site's backup may be copied beside the key, where it would outlast the mistake.
    let is_foreign = LedgerReader::open(&options.data_directory)
        .is_ok_and(|reader| reader.get_identity() != Identity::new(&installed_manifest));
    let own_directory = (!is_foreign).then_some(options.data_directory.as_path());
    let settings = if is_foreign {
        settings_store.read_settings()?
    } else {
        rename_foreign_files(&options.data_directory, Identity::new(&installed_manifest))?;
        settings_store.load_settings()?
    };
    let seeds = PrivacySeeds::load_or_create(&secret, &options.key_path, own_directory);
    let statement_roots = merge_history_keys(&secret, &options.key_path, own_directory);
    let manifest_store = ManifestStore::open_site(installed_manifest, &options.data_directory);
    let manifest = manifest_store.get_node_manifest();

    let profile = load_profile(&get_profile_path(&options.key_path))?;
    let battery = options.battery.with_profile(profile);
    call_driver_on_panic(battery.clone(), |driver| {
        driver.idle_after_crash().map(drop)
    });
    let mut runtime = Runtime::new(RuntimeOptions {
        secret: secret.clone(),
        manifest: manifest.clone(),
        listen: options.listen,
        battery: Some((battery, ChargeOffset::from_seed(seeds.charge_offset))),
        profile,
        data_directory: options.data_directory.clone(),
        clock_offset_path: options.clock_offset_path,
    })?;
    let handle = runtime.get_handle();
    let build_waker = || {
        let handle = handle.clone();
        move || handle.wake()
    };
    handle.submit(move |node, _| {
        let controller = node.get_controller_mut().expect("a site has a controller");
        controller.set_status_noise(StatusNoise::from_seed(seeds.status_noise));
    })?;
    if let Some(tap) = options.plaintext_tap {
        handle.submit(|node, _| node.set_plaintext_tap(tap))?;
    }

    let observer = OwnerService::default();
    let membership = MembershipService::new(id).with_links(read_clock(), &manifest);
    let site_state = membership.get_state_handle();
    runtime.add_service(Box::new(ManifestService::new(
        manifest_store,
        build_waker(),
    )));
    let progress = site_state.clone();
    let (ledger_handle, meter_observer) = (handle.clone(), observer.clone());
    let ledger_options = LedgerOptions {
        wait_for_dispatch: Arc::new(move || ledger_handle.wait_for_dispatch()),
        data_directory: options.data_directory.clone(),
        statement_roots,
        saved_trace_path: options.saved_trace_path,
        wake: Box::new(build_waker()),
        observe_meter_fault: Box::new(move |fault| meter_observer.set_meter_fault(fault)),
        observe_saved_interval: Box::new(move |interval| {
            progress.set_saved_interval(Some(interval.into()));
        }),
    };
    let ledger = LedgerService::start(&secret, &manifest, ledger_options)?;
    runtime.add_service(Box::new(ledger));
    runtime.add_service(Box::new(membership));
    runtime.add_service(Box::new(nexbridge_zones::ZoneService::for_site(&manifest)));
    runtime.add_service(Box::new(AuditService::for_site(
        (&manifest, &secret),
        runtime.get_sum_history(),
        build_background_executor(handle.clone()),
    )));
    runtime.add_service(Box::new(observer.clone()));
    let (battery_observer, watchdog_state) = (observer.clone(), site_state.clone());
    let mut watchdog_timeout = None;
    runtime.set_battery_observer(move |now, node, status| {
        let condition = get_device(node).get_condition(now);
        watchdog_state.set_active(status.resumes_own_control || !get_device(node).is_idle(now));
        let cause = Cause::FrozenMeter;
        watchdog_state.set_meter_frozen(condition == BatteryCondition::OutOfService { cause });
        let profile = get_device(node).get_profile();
        let lateness_s = InverterProfile::get_timer_tolerance(profile).max_error_s;
        let stop_time = (get_device(node).get_stop_time())
            .saturating_add(Duration::from_secs_f64(lateness_s.max(0.0)));
        watchdog_timeout = compute_watchdog_timeout(watchdog_timeout, condition, status, stop_time);
        watchdog_state.set_watchdog_timeout(watchdog_timeout);
        let refresh_period =
            Duration::from_secs_f64(profile.map_or(0.0, |profile| profile.refresh_s));
        watchdog_state.set_refresh_period(refresh_period + 2 * status.request_cycle);
        let enrolled = &node.get_manifest().member.nameplate;
        battery_observer.update_battery_report(BatteryReport::new(condition, status, enrolled));
    });
    let is_stopping = Arc::new(AtomicBool::new(false));
    let control = ControlServer {
        is_stopping: is_stopping.clone(),
        data_directory: options.data_directory,
        settings_store,
        settings,
        runtime: handle.clone(),
        observer,
        membership: site_state.clone(),
    };
    control.start(&mut runtime, &locked_directory)?;
    runtime.set_drain_handler(move || {
        is_stopping.store(true, Ordering::Relaxed);
        site_state.set_drained(true);
    });
    Ok(runtime.run()?)
}

/// A panic aborts the process, so the hook is the last code that runs. It opens its own connection.
pub fn call_driver_on_panic(
    options: DriverOptions,
    action: fn(&mut BlockingDriver) -> io::Result<()>,
) {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        let driver = BlockingDriver::open(options.clone(), read_clock);
        if let Err(error) = driver.and_then(|mut driver| action(&mut driver)) {
            log::warn!("{error}");
        }
    }));
}
