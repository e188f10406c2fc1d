//! The state that the node's thread, the HTTP handlers and the storage thread share.

use super::metrics::RequestMetrics;
use super::storage::Storage;
use super::view::{FleetView, Round};
use crate::api::{
    Acknowledgement, Event, EventKind, Refusal, RefusalCode, SettlementProgress, Status,
};
use crate::membership::CensusResult;
use nexbridge_fleet::update::ManifestStore;
use nexbridge_node::RuntimeHandle;
use nexbridge_protocol::{Node, SetpointError};
use nexbridge_types::{Channel, Service, ServiceEvent, ServiceOutput, Setpoint, Signed};
use std::sync::mpsc::{Receiver, SyncSender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;
use tokio::sync::broadcast;

/// An item of the server-sent event stream.
#[derive(Clone)]
pub(super) enum Notification {
    Status(Arc<Status>),
    Log(Arc<Event>),
}

pub(super) enum StorageRequest {
    AppendEvent(Event),
    /// Stores the watermark and the outages if they have changed. Every request implies this.
    SaveState,
    Stop,
}

pub(super) struct GatewayState {
    pub view: Mutex<FleetView>,
    pub node: RuntimeHandle,
    pub manifests: ManifestStore,
    pub storage: Storage,
    pub storage_requests: SyncSender<StorageRequest>,
    pub notifications: broadcast::Sender<Notification>,
    pub metrics: RequestMetrics,
}

impl GatewayState {
    pub fn lock_view(&self) -> MutexGuard<'_, FleetView> {
        self.view.lock().expect("no holder of the view lock panics")
    }

    pub fn build_status(&self) -> Status {
        self.lock_view().build_status(Instant::now())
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

    /// Runs on the node's thread, which forwards the setpoint as soon as this returns.
    pub fn submit_setpoint(
        &self,
        node: &mut Node,
        node_time: nexbridge_types::Instant,
        signed: Signed<Setpoint>,
    ) -> Result<Acknowledgement, Refusal> {
        let (now, mut view) = (Instant::now(), self.lock_view());
        let setpoint = signed.value.clone();
        view.read_node(node, node_time);
        let time = view.clock.get_time();
        // The mesh often delivers another gateway's copy before the operator's own request arrives.
        if view
            .setpoint
            .as_ref()
            .is_none_or(|(newest, _)| *newest != setpoint)
        {
            view.admission.admit_setpoint(&setpoint, now, time)?;
            node.submit_setpoint(node_time, signed).map_err(|error| {
                let code = match error {
                    SetpointError::OutOfRange => RefusalCode::InvalidRequest,
                    SetpointError::Stale { .. } => RefusalCode::StaleSequence,
                    _ => RefusalCode::Forbidden,
                };
                Refusal::new(code, error.to_string())
            })?;
            view.read_node(node, node_time);
        }
        Ok(Acknowledgement {
            gateway: view.id.to_string(),
            sequence: setpoint.sequence,
            fleet_time_ms: time.0,
            expires_in_ms: (node.get_setpoint(node_time))
                .map_or(0, |status| status.remaining_lifetime.as_millis() as u64),
            holds_command: (view.get_fresh_report(now))
                .is_some_and(|report| report.gateways.is_majority_of(setpoint.gateways)),
        })
    }

    pub fn handle_census(&self, result: CensusResult) {
        let mut view = self.lock_view();
        view.settlement = SettlementProgress {
            due_interval: result.interval,
            saved_site_count: result.summary.saved_site_count,
            counted_site_count: result.summary.site_count,
            newest_saved_interval: result.summary.newest_saved_interval,
            ..view.settlement
        };
        if let Some((sites, manifest)) = result.sites.zip(self.manifests.get_manifest()) {
            let time = result.changed_at.unwrap_or(view.clock.get_time());
            for event in view.roster.apply_list(&manifest, &sites, time) {
                self.record_event(event);
            }
        }
    }

    /// The body of the storage thread. A failed write is repeated with the next request.
    pub fn process_storage_requests(&self, requests: Receiver<StorageRequest>) {
        let log_error = |error: &anyhow::Error| log::error!("{error:#}");
        let (mut stored_watermark, mut stored_version) = (None, 0);
        for request in requests {
            let view = self.lock_view();
            let (watermark, version) = (view.admission.watermark, view.roster.version);
            let outages = (version != stored_version).then(|| view.roster.outages.clone());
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

    fn handle_event(&mut self, _now: nexbridge_types::Instant, event: &ServiceEvent) {
        match event {
            &ServiceEvent::Round(report) => {
                self.0.lock_view().round = Some(Round {
                    report,
                    received_at: Instant::now(),
                    is_expired: false,
                });
            }
            ServiceEvent::RoundExpired => {
                if let Some(round) = &mut self.0.lock_view().round {
                    round.is_expired = true;
                }
            }
            ServiceEvent::ManifestChanged(manifest) => {
                self.0.lock_view().parameters = manifest.parameters.clone()
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, _now: nexbridge_types::Instant) -> Option<ServiceOutput> {
        None
    }

    fn poll_timeout(&self) -> Option<nexbridge_types::Instant> {
        None
    }
}
