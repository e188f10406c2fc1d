//! Passes the refill's messages between the node's thread and the history's.

use super::Record;
use super::exchange::Envelope;
use crate::server::state::StorageRequest;
use nexbridge_types::{Channel, Instant, Service, ServiceEvent, ServiceOutput};
use std::sync::mpsc::{Receiver, SyncSender};

pub(in crate::server) struct RefillService {
    pub storage_requests: SyncSender<StorageRequest>,
    pub outputs: Receiver<Envelope>,
}

impl Service for RefillService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::History)
    }

    fn handle_event(&mut self, _now: Instant, event: &ServiceEvent) {
        if let ServiceEvent::Message { peer, payload } = event
            && peer.is_gateway()
        {
            // If the queue is full, the request is repeated.
            let record = Record::RefillMessage((*peer, payload.to_vec()));
            drop(
                self.storage_requests
                    .try_send(StorageRequest::Append(record)),
            );
        }
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        let (peer, payload) = self.outputs.try_recv().ok()?;
        Some(ServiceOutput::SendReliable { peer, payload })
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
