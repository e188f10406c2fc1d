//! The state that the node's thread, the HTTP handlers and the storage thread share.

use super::metrics::RequestMetrics;
use super::storage::Storage;
use crate::api::{Event, EventKind, PowerSample, Status};
use crate::view::FleetView;
use nexbridge_fleet::update::ManifestStore;
use nexbridge_membership::CensusResult;
use nexbridge_node::RuntimeHandle;
use nexbridge_protocol::Counters;
use nexbridge_settlement_v1::CheckpointSnapshot;
use nexbridge_types::{Channel, FleetTime, Instant, Service, ServiceEvent, ServiceOutput};
use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::broadcast;

/// An item of the server-sent event stream.
#[derive(Clone)]
pub(super) enum Notification {
    Status(Arc<Status>),
    Log(Arc<Event>),
}

pub(super) enum StorageRequest {
    AppendEvent(Event),
    /// Stores the watermark, the outages and the checkpoints if they have changed. Every request implies this.
    SaveState,
    Stop,
}

pub(super) struct GatewayState {
    /// The origin of the view's clock.
    pub started_at: std::time::Instant,
    pub clock_offset_path: Option<PathBuf>,
    pub view: Mutex<FleetView>,
    pub power_samples: Mutex<VecDeque<PowerSample>>,
    pub counters: Mutex<Counters>,
    pub node: RuntimeHandle,
    pub manifests: ManifestStore,
    pub checkpoints: CheckpointSnapshot,
    pub storage: Storage,
    pub storage_requests: SyncSender<StorageRequest>,
    pub notifications: broadcast::Sender<Notification>,
    pub metrics: RequestMetrics,
}

impl GatewayState {
    pub fn lock_view(&self) -> MutexGuard<'_, FleetView> {
        self.view.lock().expect("no holder of the view lock panics")
    }

    pub fn lock_power_samples(&self) -> MutexGuard<'_, VecDeque<PowerSample>> {
        self.power_samples
            .lock()
            .expect("no holder of the sample lock panics")
    }

    pub fn lock_counters(&self) -> MutexGuard<'_, Counters> {
        self.counters
            .lock()
            .expect("no holder of the counter lock panics")
    }

    pub fn read_clock(&self) -> Instant {
        Instant(0) + self.started_at.elapsed()
    }

    pub fn read_wall_clock(&self) -> FleetTime {
        nexbridge_node::read_wall_clock(self.clock_offset_path.as_deref())
    }

    pub fn build_status(&self) -> Status {
        self.lock_view().build_status(self.read_clock())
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
        if let Err(error) = self
            .storage_requests
            .try_send(StorageRequest::AppendEvent(event))
        {
            log::warn!("an event is not stored: {error}");
        }
    }

    /// A full queue is no error, because every queued request saves the state too.
    pub fn request_save(&self) {
        drop(self.storage_requests.try_send(StorageRequest::SaveState));
    }

    pub fn handle_census(&self, result: CensusResult) {
        let manifest = self
            .manifests
            .get_manifest()
            .expect("a gateway has the full manifest");
        let events = self
            .lock_view()
            .handle_census(self.read_clock(), result, &manifest);
        events
            .into_iter()
            .for_each(|event| self.record_event(event));
    }

    /// The body of the storage thread. A failed write is repeated with the next request.
    pub fn process_storage_requests(&self, requests: Receiver<StorageRequest>) {
        let log_error = |error: &anyhow::Error| log::error!("{error:#}");
        let (mut stored_watermark, mut stored_version) = (None, 0);
        let mut stored_checkpoints = Vec::new();
        for request in requests {
            let view = self.lock_view();
            let (watermark, (outages, version)) = (view.get_watermark(), view.get_outages());
            let outages = (version != stored_version).then(|| outages.to_vec());
            drop(view);
            if watermark != stored_watermark
                && self
                    .storage
                    .write_watermark(watermark)
                    .inspect_err(log_error)
                    .is_ok()
            {
                stored_watermark = watermark;
            }
            if outages.is_some_and(|outages| {
                self.storage
                    .write_outages(&outages)
                    .inspect_err(log_error)
                    .is_ok()
            }) {
                stored_version = version;
            }
            let checkpoints = self.checkpoints.get_bytes();
            if checkpoints != stored_checkpoints
                && (self.storage.write_checkpoints(&checkpoints))
                    .inspect_err(log_error)
                    .is_ok()
            {
                stored_checkpoints = checkpoints;
            }
            match request {
                StorageRequest::AppendEvent(event) => {
                    drop(self.storage.append_events(&[event]).inspect_err(log_error))
                }
                StorageRequest::SaveState => {}
                StorageRequest::Stop => return,
            }
        }
    }
}

/// Feeds the node's rounds and manifest changes into the view.
pub(super) struct RoundObserver(pub Arc<GatewayState>);

impl Service for RoundObserver {
    fn get_channel(&self) -> Option<Channel> {
        None
    }

    fn handle_event(&mut self, _now: Instant, event: &ServiceEvent) {
        self.0.lock_view().handle_event(self.0.read_clock(), event);
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        None
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
