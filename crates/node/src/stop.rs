//! Floods the operator's newest stop order, stores it, and applies it to the node.
//!
//! Every node keeps the order with the greatest [`StopState`] and sends it in each new session. The
//! order therefore reaches an island when its partition heals, and a node that has lost its disk.
//! See `journal/emergency-stop.md`.

use nexbridge_types::{
    Channel, FleetParameters, Instant, NodeId, Service, ServiceEvent, ServiceOutput, Signed,
    StopOrder, StopState,
};
use std::collections::{BTreeSet, VecDeque};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

const FILE_NAME: &str = "stop.bin";

struct Register {
    order: Mutex<Option<Signed<StopOrder>>>,
    /// Locked during a write, so that an older order cannot overwrite a newer one.
    path: Mutex<PathBuf>,
}

/// The node's newest stop order. Clones share it.
#[derive(Clone)]
pub struct StopHandle(Arc<Register>);

impl StopHandle {
    /// The neighbors supply the order again, so an unreadable file does not prevent a start.
    pub(crate) fn open(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let order = std::fs::read(&path)
            .and_then(|content| postcard::from_bytes(&content).map_err(std::io::Error::other))
            .inspect_err(|error| {
                if error.kind() != ErrorKind::NotFound {
                    log::warn!("ignoring {}: {error}", path.display());
                }
            });
        Self(Arc::new(Register {
            order: Mutex::new(order.ok()),
            path: Mutex::new(path),
        }))
    }

    fn lock_order(&self) -> MutexGuard<'_, Option<Signed<StopOrder>>> {
        self.0.order.lock().expect("no holder of the lock panics")
    }

    pub fn get_order(&self) -> Option<StopOrder> {
        self.lock_order().as_ref().map(|order| order.value.clone())
    }

    fn get_state(&self) -> StopState {
        self.get_order()
            .map(|order| order.state)
            .unwrap_or_default()
    }

    /// Keeps `order`, which the caller has verified, unless the node has a newer one. The node acts on
    /// it when it next polls its services.
    pub fn merge_order(&self, order: Signed<StopOrder>) {
        let mut newest = self.lock_order();
        if (newest.as_ref()).is_none_or(|newest| newest.value.state < order.value.state) {
            *newest = Some(order);
        }
    }

    /// Blocks until the newest order is on the disk. A failure is logged, because the other nodes
    /// hold the order too.
    pub fn store_order(&self) {
        let path = self.0.path.lock().expect("no holder of the lock panics");
        if let Some(content) = self.encode_order()
            && let Err(error) = nexbridge_fleet::replace_file(&path, &content)
        {
            log::warn!("the stop order is not stored: {error:#}");
        }
    }

    fn encode_order(&self) -> Option<Vec<u8>> {
        let encode = |order| postcard::to_stdvec(order).expect("encoding into a Vec is infallible");
        self.lock_order().as_ref().map(encode)
    }
}

pub(crate) struct StopService {
    handle: StopHandle,
    parameters: FleetParameters,
    applied_state: StopState,
    /// The neighbors with which a session has begun.
    peers: BTreeSet<NodeId>,
    outputs: VecDeque<ServiceOutput>,
}

impl StopService {
    pub fn new(handle: StopHandle, parameters: FleetParameters) -> Self {
        let state = handle.get_state();
        report_stop(state.is_stopped, false);
        Self {
            handle,
            parameters,
            applied_state: state,
            peers: BTreeSet::new(),
            outputs: VecDeque::from([ServiceOutput::ApplyStop(state)]),
        }
    }

    fn handle_message(&mut self, peer: NodeId, payload: &[u8]) {
        let Ok(signed) = postcard::from_bytes::<Signed<StopOrder>>(payload) else {
            return;
        };
        let order = &signed.value;
        if order.state <= self.handle.get_state() {
            return;
        }
        if order.fleet_id == self.parameters.fleet_id
            && self.parameters.operator_keys.contains(&order.operator_key)
            && signed.is_signed_by(&order.operator_key)
        {
            self.handle.merge_order(signed);
        } else {
            log::debug!("ignoring a stop order from {peer}: no operator key has signed it");
        }
    }

    fn send_order(&mut self, peers: impl IntoIterator<Item = NodeId>) {
        if let Some(payload) = self.handle.encode_order() {
            (self.outputs).extend(peers.into_iter().map(|peer| ServiceOutput::SendReliable {
                peer,
                payload: payload.clone(),
            }));
        }
    }
}

fn report_stop(is_stopped: bool, was_stopped: bool) {
    if is_stopped && !was_stopped {
        log::warn!("the operator has stopped the fleet; every battery idles until the release");
    } else if was_stopped && !is_stopped {
        log::info!("the operator has released the stop");
    }
}

impl Service for StopService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Stop)
    }

    fn handle_event(&mut self, _now: Instant, event: &ServiceEvent) {
        match event {
            &ServiceEvent::LinkUp {
                peer,
                is_new_session: true,
            } => {
                self.peers.insert(peer);
                self.send_order([peer]);
            }
            ServiceEvent::Message { peer, payload } => self.handle_message(*peer, payload),
            ServiceEvent::ManifestChanged(manifest) => {
                self.parameters = manifest.parameters.clone();
                let neighbors = &manifest.neighbors;
                (self.peers).retain(|peer| neighbors.iter().any(|member| member.id == *peer));
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        let state = self.handle.get_state();
        if state != self.applied_state {
            report_stop(state.is_stopped, self.applied_state.is_stopped);
            self.applied_state = state;
            self.outputs.push_back(ServiceOutput::ApplyStop(state));
            self.send_order(self.peers.clone());
            // A slow disk must not delay the event loop.
            let handle = self.handle.clone();
            if let Err(error) = std::thread::Builder::new().spawn(move || handle.store_order()) {
                log::warn!("the stop order is not stored: {error}");
            }
        }
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_types::{FleetTime, SecretKey};

    const OPERATOR: SecretKey = SecretKey::from_bytes([1; 32]);
    const PEER: NodeId = NodeId(7);

    fn build_message(sequence: u64, is_stopped: bool, secret: &SecretKey) -> ServiceEvent {
        let order = StopOrder {
            fleet_id: [0; 16],
            state: StopState {
                sequence,
                is_stopped,
            },
            issued_at: FleetTime(0),
            operator_key: OPERATOR.derive_public_keys().signing,
        };
        let payload = postcard::to_stdvec(&Signed::new(order, secret)).unwrap();
        ServiceEvent::Message {
            peer: PEER,
            payload,
        }
    }

    /// Returns whether the service stops or releases the node, and how many messages it sends.
    fn handle_event(service: &mut StopService, event: &ServiceEvent) -> (Option<bool>, usize) {
        service.handle_event(Instant(0), event);
        let (mut is_stopped, mut message_count) = (None, 0);
        while let Some(output) = service.poll_output(Instant(0)) {
            match output {
                ServiceOutput::ApplyStop(state) => is_stopped = Some(state.is_stopped),
                _ => message_count += 1,
            }
        }
        (is_stopped, message_count)
    }

    #[test]
    fn only_a_newer_signed_order_is_applied_forwarded_and_restored() {
        let directory = tempfile::tempdir().unwrap();
        let parameters = FleetParameters {
            operator_keys: vec![OPERATOR.derive_public_keys().signing],
            ..FleetParameters::default()
        };
        let start_service =
            || StopService::new(StopHandle::open(directory.path()), parameters.clone());
        let link_up = ServiceEvent::LinkUp {
            peer: PEER,
            is_new_session: true,
        };
        let mut service = start_service();
        for (event, expected) in [
            (link_up.clone(), (Some(false), 0)),
            (build_message(5, false, &OPERATOR), (Some(false), 1)),
            (build_message(5, true, &OPERATOR), (Some(true), 1)),
            (build_message(5, false, &OPERATOR), (None, 0)),
            (
                build_message(6, false, &SecretKey::from_bytes([2; 32])),
                (None, 0),
            ),
        ] {
            assert_eq!(handle_event(&mut service, &event), expected, "{event:?}");
        }
        service.handle.store_order();
        assert_eq!(
            handle_event(&mut start_service(), &link_up),
            (Some(true), 1)
        );
    }
}
