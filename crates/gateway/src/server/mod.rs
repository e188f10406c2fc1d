//! The gateway process: the mesh node on the calling thread, and HTTP, storage and settlement on others.

mod access;
mod backup;
mod blocking;
mod command_routes;
mod commands;
mod dashboard;
#[cfg(test)]
mod golden_bytes;
mod grid_meter;
mod handler;
mod history;
mod listener;
mod mesh;
mod mesh_analysis;
mod metrics;
mod monitor;
mod recent_commands;
mod routes;
mod settlement;
mod state;
mod storage;
mod tls;
mod writer;
mod zone_metrics;

pub use access::read_access_token;
pub use backup::back_up_gateway;
pub use listener::HttpOptions;
pub use storage::URL_FILE_NAME;
pub use tls::TlsFiles;

use crate::view::FleetView;
use anyhow::{Context, Result};
use listener::Listener;
use nexbridge_audit::AuditService;
use nexbridge_commands::StopSummary;
use nexbridge_fleet::update::{ManifestService, ManifestStore};
use nexbridge_membership::MembershipService;
use nexbridge_node::{
    Runtime, RuntimeOptions, StateFile, build_background_executor, read_clock, read_wall_clock,
};
use nexbridge_settlement::ClearingTimes;
use nexbridge_types::{Manifest, NodeId, SecretKey};
use state::{GatewayState, RoundObserver, StorageRequest};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use storage::Storage;

const STORAGE_QUEUE_LENGTH: usize = 1024;
const NOTIFICATION_QUEUE_LENGTH: usize = 64;

pub struct GatewayOptions {
    pub secret: SecretKey,
    /// The installed manifest. Stored updates are applied on top of it.
    pub manifest: Manifest,
    pub data_directory: PathBuf,
    /// The UDP address of the mesh links.
    pub listen: SocketAddr,
    pub http: HttpOptions,
    /// The meter at the grid connection, whose export must be positive.
    pub grid_meter: Option<nexbridge_battery::DeviceAddress>,
    /// For tests: a file with the seconds to add to the wall clock.
    pub clock_offset_path: Option<PathBuf>,
}

/// Runs a gateway until SIGTERM or SIGINT.
pub fn run_gateway(options: GatewayOptions) -> Result<()> {
    let gateway_index = find_gateway_index(&options.manifest, &options.secret)?;
    let id = NodeId::from_gateway_index(gateway_index);
    let keys = options.secret.derive_public_keys();
    let http_runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .max_blocking_threads(blocking::MAX_BLOCKING_THREAD_COUNT)
        .enable_all()
        .build()?;
    let listener = http_runtime.block_on(Listener::bind(&options.http))?;
    let storage = Storage::open(&options.data_directory)?;
    let manifests = ManifestStore::open_gateway(options.manifest, id, &options.data_directory)?;
    let manifest = manifests.get_node_manifest();
    let parameters = manifest.parameters.clone();
    let wall_time = read_wall_clock(options.clock_offset_path.as_deref());
    let mut view = FleetView::new(read_clock(), wall_time, &manifest, storage.read_outages());
    view.restore_watchdog_timeouts(storage.read_watchdog_timeouts());
    let mut runtime = Runtime::new(RuntimeOptions {
        secret: options.secret.clone(),
        manifest: manifest.clone(),
        listen: options.listen,
        battery: None,
        profile: None,
        data_directory: options.data_directory.clone(),
        clock_offset_path: options.clock_offset_path.clone(),
    })
    .with_context(|| format!("cannot start the node on {}", options.listen))?;

    if let Some(address) = options.grid_meter {
        grid_meter::start_grid_meter(
            address,
            view.get_audit_handle(),
            runtime.get_grid_readings(),
        )?;
    }
    let audited_manifests = manifests.clone();
    let mut audit = AuditService::for_gateway(
        read_clock(),
        (&manifest, &options.secret),
        runtime.get_sum_history(),
        build_background_executor(runtime.get_handle()),
        Box::new(move || {
            (audited_manifests.get_manifest()).expect("a gateway has the full manifest")
        }),
        view.get_audit_handle(),
    );
    let planned_manifests = manifests.clone();
    runtime.add_service(Box::new(nexbridge_zones::ZoneService::for_gateway(
        (&manifest, &options.secret),
        Box::new(move || {
            (planned_manifests.get_manifest()).expect("a gateway has the full manifest")
        }),
        view.get_planner_handle(),
    )));
    let verdict_file = StateFile::new(options.data_directory.join("verdicts.json"));
    audit.restore_verdicts(
        read_clock(),
        verdict_file.read_value().unwrap_or_default(),
        Box::new(move |verdicts| verdict_file.write_value(&verdicts.to_vec())),
    );
    runtime.add_service(Box::new(audit));
    let (pool_service, pool) = settlement::start_pool(
        id,
        options.secret,
        &options.data_directory,
        manifests.clone(),
        &mut runtime,
    )
    .context("cannot start settlement")?;
    let (storage_requests, storage_queue) = mpsc::sync_channel(STORAGE_QUEUE_LENGTH);
    let state = Arc::new(GatewayState {
        clock_offset_path: options.clock_offset_path,
        view: Mutex::new(view),
        recent_commands: Mutex::default(),
        counters: Mutex::default(),
        mesh: mesh::MeshMonitor::new(),
        node: runtime.get_handle(),
        stop: runtime.get_stop_handle(),
        baseline: runtime.get_baseline_handle(),
        certificate: listener.certificate.clone(),
        manifests: manifests.clone(),
        keys,
        pool,
        storage,
        history: history::HistoryReader::new(&options.data_directory),
        is_history_failing: false.into(),
        unstored_since_us: u64::MAX.into(),
        storage_requests,
        notifications: tokio::sync::broadcast::Sender::new(NOTIFICATION_QUEUE_LENGTH),
        thread_quotas: blocking::ThreadQuotas::new(),
        metrics: metrics::RequestMetrics::new()?,
    });
    let (handle, census_state) = (runtime.get_handle(), state.clone());
    let handle_census = Box::new(move |result| census_state.handle_census(result));
    runtime.add_service(Box::new(RoundObserver(state.clone())));
    runtime.add_service(Box::new(pool_service));
    runtime.add_service(Box::new(
        ManifestService::new(manifests, move || handle.wake())
            .with_polling_sites(state.mesh.polling_sites.clone()),
    ));
    let census_delay = ClearingTimes::new(&parameters).census_delay;
    runtime.add_service(Box::new(
        MembershipService::with_collector(gateway_index, parameters, census_delay, handle_census)
            .with_links(read_clock(), &manifest),
    ));

    state.storage.write_url(&listener.url)?;
    log::info!(
        "gateway {id} serves its API and dashboard at {}",
        listener.url
    );
    let (refill_sender, refill_outputs) = mpsc::channel();
    runtime.add_service(Box::new(history::RefillService {
        storage_requests: state.storage_requests.clone(),
        outputs: refill_outputs,
    }));
    let writer = writer::Writer::new(&state, refill_sender);
    let stops = state.stop.get_summary();
    // Without orders the file is lost, and the neighbors will tell whether the recorded stop has ended.
    if *stops != StopSummary::default() {
        let is_recorded = state.history.has_unreleased_stop().unwrap_or(false);
        (state.lock_view()).restore_stops(read_clock(), stops, is_recorded);
    }
    runtime.set_pass_observer(monitor::build_command_observer(state.clone()));
    if let Some(certificate) = listener.certificate.clone() {
        http_runtime.spawn(monitor::monitor_certificate(state.clone(), certificate));
    }
    http_runtime.spawn(monitor::monitor_fleet(state.clone()));
    http_runtime.spawn(mesh_analysis::monitor_mesh(state.clone()));
    http_runtime.spawn(mesh_analysis::monitor_unfiled_sites(state.clone()));
    http_runtime.spawn(listener.serve(state.clone()));
    std::thread::scope(|scope| {
        scope.spawn(|| writer.process_requests(storage_queue));
        let outcome = runtime.run();
        http_runtime.shutdown_background();
        state
            .storage_requests
            .send(StorageRequest::Stop)
            .expect("the storage thread runs until this request");
        Ok(outcome?)
    })
}

fn find_gateway_index(manifest: &Manifest, secret: &SecretKey) -> Result<u8> {
    let keys = secret.derive_public_keys();
    (manifest.members.iter())
        .find(|member| member.keys == keys)
        .and_then(|member| member.id.get_gateway_index())
        .with_context(|| {
            format!(
                "the key {} belongs to no gateway of the manifest",
                hex::encode(keys.signing.0)
            )
        })
}
