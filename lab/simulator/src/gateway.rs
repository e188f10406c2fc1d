//! A gateway's view of the fleet, driven without its HTTP server.

use nexbridge_gateway::view::FleetView;
use nexbridge_membership::{CensusHandler, CensusResult};
use nexbridge_types::{Channel, Instant, Manifest, Service, ServiceEvent, ServiceOutput};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};

/// The queue is drained in every pass, and a pass finishes at most one census.
const CENSUS_QUEUE_LENGTH: usize = 4;

pub struct Gateway {
    pub view: FleetView,
    manifest: Arc<Manifest>,
    censuses: Receiver<CensusResult>,
}

impl Gateway {
    /// Also returns the handler for the gateway's membership service.
    pub fn new(view: FleetView, manifest: Arc<Manifest>) -> (Self, CensusHandler) {
        let (sender, censuses) = sync_channel(CENSUS_QUEUE_LENGTH);
        let handler = move |result| sender.try_send(result).expect("the census queue has room");
        (
            Self {
                view,
                manifest,
                censuses,
            },
            Box::new(handler),
        )
    }

    /// Returns whether `manifest` is new.
    pub fn replace_manifest(&mut self, manifest: &Arc<Manifest>) -> bool {
        let previous = std::mem::replace(&mut self.manifest, manifest.clone());
        !Arc::ptr_eq(&previous, manifest)
    }
}

impl Service for Gateway {
    fn get_channel(&self) -> Option<Channel> {
        None
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.view.handle_event(now, event);
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        for result in self.censuses.try_iter() {
            self.view.handle_census(now, result, &self.manifest);
        }
        None
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
