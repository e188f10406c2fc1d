//! The state that the node's thread, the HTTP handlers and the storage thread share.

use super::blocking::ThreadQuotas;
use super::history::{HistoryReader, Record};
use super::mesh::MeshMonitor;
use super::metrics::{ProcessHealth, RequestMetrics};
use super::recent_commands::RecentCommands;
use super::settlement::{PoolHandle, find_inlet_alarm};
use super::storage::Storage;
use super::tls::Certificate;
use crate::view::mesh::{find_mesh_alarm, find_stranding_alarm};
use crate::view::{FleetView, OrderServices};
use nexbridge_api::quantity::format_time;
use nexbridge_api::{Alarm, Event, EventKind, Refusal, RefusalCode, Severity, Status};
use nexbridge_fleet::update::ManifestStore;
use nexbridge_membership::CensusResult;
use nexbridge_node::{BaselineHandle, RuntimeHandle, StopHandle, read_clock};
use nexbridge_protocol::{Counters, Node};
use nexbridge_settlement::Interval;
use nexbridge_types::{
    Channel, FleetTime, Instant, PublicKeys, Service, ServiceEvent, ServiceOutput,
};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::{broadcast, oneshot};

/// For the handshakes of a gateway that has just started.
const FIRST_LINK_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);
const CERTIFICATE_WARNING_MS: u64 = 14 * 86_400_000;

/// An item of the server-sent event stream.
#[derive(Clone)]
pub(super) enum Notification {
    Status(Arc<Status>),
    Log(Arc<Event>),
}

pub(super) enum StorageRequest {
    /// Also stores the outages if they have changed.
    Append(Record),
    Stop,
}

pub(super) struct GatewayState {
    pub clock_offset_path: Option<PathBuf>,
    pub view: Mutex<FleetView>,
    pub recent_commands: Mutex<RecentCommands>,
    pub counters: Mutex<Counters>,
    pub mesh: MeshMonitor,
    pub node: RuntimeHandle,
    pub stop: StopHandle,
    pub baseline: BaselineHandle,
    pub certificate: Option<Arc<Certificate>>,
    pub manifests: ManifestStore,
    /// Those of this process, which a revision may have retired or replaced.
    pub keys: PublicKeys,
    pub pool: PoolHandle,
    pub storage: Storage,
    pub history: HistoryReader,
    pub is_history_failing: AtomicBool,
    /// When the oldest record that is not stored was appended, on the node's clock. `u64::MAX` without one.
    pub unstored_since_us: AtomicU64,
    pub storage_requests: SyncSender<StorageRequest>,
    pub notifications: broadcast::Sender<Notification>,
    pub thread_quotas: ThreadQuotas,
    pub metrics: RequestMetrics,
}

impl GatewayState {
    pub fn lock_view(&self) -> MutexGuard<'_, FleetView> {
        self.view.lock().expect("no holder of the view lock panics")
    }

    pub fn lock_counters(&self) -> MutexGuard<'_, Counters> {
        self.counters
            .lock()
            .expect("no holder of the counter lock panics")
    }

    pub fn read_wall_clock(&self) -> FleetTime {
        nexbridge_node::read_wall_clock(self.clock_offset_path.as_deref())
    }

    /// Runs `job` on the node's thread, after the view has taken the newest stops and releases.
    pub async fn run_on_node<T: Send + 'static>(
        self: &Arc<Self>,
        job: impl FnOnce(&Self, &mut Node, Instant) -> Result<T, Refusal> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (sender, receiver) = oneshot::channel();
        let state = self.clone();
        // A job that cannot be queued drops `sender`, which fails `receiver`.
        let _ = self.node.submit(move |node, now| {
            state.lock_view().set_stops(now, state.stop.get_summary());
            drop(sender.send(job(&state, node, now)));
        });
        let message = "the node is overloaded or stopping";
        (receiver.await).map_err(|_| Refusal::new(RefusalCode::Unavailable, message))?
    }

    /// Calls `operation` under the locks of the services. The view's lock comes first.
    pub fn with_order_services<T>(&self, operation: impl FnOnce(OrderServices) -> T) -> T {
        self.stop.with_service(|stops| {
            (self.baseline).with_service(|baseline| operation(OrderServices { stops, baseline }))
        })
    }

    /// Returns the newest stored revision. A process that has left the mesh hands over the revision
    /// that removed it, so it must confirm no later one.
    pub fn submit_manifest_update(&self, update: &[u8]) -> anyhow::Result<u64> {
        let revision = self.manifests.submit_update(update)?;
        anyhow::ensure!(
            nexbridge_fleet::host::wait_until(FIRST_LINK_TIMEOUT, || Ok(self
                .manifests
                .has_had_link()))?,
            "no neighbor has accepted this gateway's key since its start, so it cannot forward revision {revision}"
        );
        let manifest = (self.manifests.get_manifest()).expect("a gateway has the full manifest");
        let is_member = (manifest.members.iter()).any(|member| member.keys == self.keys);
        let is_handing_over = (manifest.former_members.iter())
            .any(|former| former.member.keys == self.keys && revision <= former.last_revision + 1);
        anyhow::ensure!(
            is_member || is_handing_over,
            "this gateway is retired or its key is replaced, so it has no links to forward revision {revision}"
        );
        Ok(revision)
    }

    pub fn build_status(&self) -> Status {
        let mut status = self.lock_view().build_status(read_clock());
        let unstored_since = Instant(self.unstored_since_us.load(Ordering::Relaxed));
        status.history_lag_s = (read_clock() - unstored_since).as_secs_f64();
        status.mesh = self.mesh.get_status(0).summary;
        if let Some((mesh, count)) = status.mesh.as_mut().zip(status.unreachable_site_count) {
            // A round counts a site that has connected sooner than a census does.
            mesh.stranded_site_count = mesh.stranded_site_count.min(count);
        }
        status
            .alarms
            .extend(status.mesh.as_ref().and_then(find_mesh_alarm));
        (status.alarms).extend(status.mesh.as_ref().and_then(find_stranding_alarm));
        status.alarms.extend(self.find_certificate_alarm());
        let settlement = self.pool.get_status();
        let reachable_share = f64::from(status.reachable_site_count.unwrap_or(0))
            / f64::from(status.site_count - status.pending_site_count);
        (status.alarms).extend(find_inlet_alarm(&settlement, reachable_share));
        if settlement.is_stalled {
            status.alarms.push(Alarm {
                severity: Severity::Warning,
                message: format!("Settlement is delayed: {}", settlement.description),
            });
        } else if settlement.missing_file_count > 0 {
            status.alarms.push(Alarm {
                severity: Severity::Warning,
                message: format!(
                    "Receipts have fewer copies than usual: {}",
                    settlement.description
                ),
            });
        }
        status
            .alarms
            .extend(self.stop.get_storage_error().map(|error| Alarm {
                severity: Severity::Warning,
                message: format!("The newest stop or release is not stored: {error}"),
            }));
        (status.alarms).extend(self.baseline.get_storage_error().map(|error| Alarm {
            severity: Severity::Warning,
            message: format!("The newest schedule or charge target is not stored: {error}"),
        }));
        if self.is_history_failing.load(Ordering::Relaxed) {
            status.alarms.push(Alarm {
                severity: Severity::Warning,
                message: "The history cannot be stored; see the gateway's log".into(),
            });
        }
        if self.history.repair_state.is_damaged() {
            status.alarms.push(Alarm {
                severity: Severity::Warning,
                message: "The history is damaged; see the gateway's log".into(),
            });
        }
        status
    }

    pub fn get_health(&self) -> ProcessHealth {
        let settlement = self.pool.get_status();
        ProcessHealth {
            certificate_expiry_ms: (self.certificate.as_ref())
                .map(|certificate| certificate.get_expiry_ms()),
            is_settlement_stalled: settlement.is_stalled,
            missing_settlement_file_count: settlement.missing_file_count,
            inlet_count: settlement.inlet_count,
            connected_inlet_count: settlement.connected_inlet_count,
            is_storage_failing: self.is_history_failing.load(Ordering::Relaxed)
                || self.history.repair_state.is_damaged()
                || self.stop.get_storage_error().is_some()
                || self.baseline.get_storage_error().is_some(),
        }
    }

    pub fn find_certificate_alarm(&self) -> Option<Alarm> {
        let expires_at_ms = self.certificate.as_ref()?.get_expiry_ms();
        let now_ms = self.read_wall_clock().0;
        let verb = if expires_at_ms < now_ms {
            "expired"
        } else {
            "expires"
        };
        (expires_at_ms < now_ms + CERTIFICATE_WARNING_MS).then(|| Alarm {
            severity: Severity::Warning,
            message: format!("The TLS certificate {verb} {}", format_time(expires_at_ms)),
        })
    }

    pub fn record_event(&self, event: Event) {
        if event.kind != EventKind::SetpointChanged {
            log::info!("{}", event.message);
        }
        // Sending fails only when there is no subscriber.
        drop(
            self.notifications
                .send(Notification::Log(Arc::new(event.clone()))),
        );
        self.append_record(Record::Event(event));
    }

    pub fn append_record(&self, record: Record) {
        (self.unstored_since_us).fetch_min(read_clock().0, Ordering::Relaxed);
        if (self.storage_requests)
            .try_send(StorageRequest::Append(record))
            .is_err()
        {
            self.report_dropped_record();
        }
    }

    pub fn report_dropped_record(&self) {
        if !self.is_history_failing.swap(true, Ordering::Relaxed) {
            log::error!("the disk is too slow for the history, so records are dropped");
        }
    }

    pub fn handle_census(self: &Arc<Self>, mut result: CensusResult) {
        let gateways = self.lock_view().get_reachable_gateways();
        self.mesh.handle_census(&mut result, gateways);
        let (interval, saved_site_count) = (result.interval, result.summary.saved_site_count);
        let manifest = self
            .manifests
            .get_manifest()
            .expect("a gateway has the full manifest");
        let events = self
            .lock_view()
            .handle_census(read_clock(), result, &manifest);
        events
            .into_iter()
            .for_each(|event| self.record_event(event));
        if let Some(interval) = interval.and_then(|interval| interval.try_into().ok()) {
            self.count_saved_sites(interval, saved_site_count);
        }
    }

    /// Adds the unreachable sites, which no census counts, from their receipts in the settlement log.
    fn count_saved_sites(self: &Arc<Self>, interval: Interval, reachable_count: u32) {
        let (state, sites) = (self.clone(), self.lock_view().list_unreachable_sites());
        if !sites.is_empty() {
            (self.pool).count_settled_sites(sites, interval, move |count| {
                (state.lock_view())
                    .raise_saved_site_count(interval.into(), reachable_count + count);
            });
        }
    }
}

/// Feeds the node's rounds and manifest changes into the view.
pub(super) struct RoundObserver(pub Arc<GatewayState>);

impl Service for RoundObserver {
    fn get_channel(&self) -> Option<Channel> {
        None
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.0.lock_view().handle_event(now, event);
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        None
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
