//! Floods the operator's stop orders, stores them, and applies them to the node.
//!
//! Every node sends its register in each new session and after each change. It keeps each neighbor's
//! newest one, and judges that again whenever its own manifest changes. See `journal/emergency-stop.md`.

mod file;
mod register;
#[cfg(test)]
mod tests;

use crate::durable_file::{DurableFile, read_optional_file};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{
    Channel, FleetParameters, Instant, NodeId, SecretKey, Service, ServiceEvent, ServiceOutput,
    Signed, StopOrder, StopState,
};
use register::{Entry, MAX_ORDER_COUNT, Register};
use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

/// Above that of a full register that 16 gateways have countersigned.
const MAX_PAYLOAD_LENGTH: usize = 1 << 15;

/// Why an order that the node has accepted may not take effect in the whole fleet, or may not last.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnconfirmedOrder {
    #[error("another order has superseded it")]
    Superseded,
    #[error("no gateway majority has confirmed it, so it may reach only part of the fleet")]
    NoMajority,
    #[error("no site has confirmed it")]
    NoSite,
    #[error("it is not stored yet, so a restart of every node may lose it")]
    NotStored,
}

struct State {
    register: Register,
    parameters: FleetParameters,
    /// The newest register of each neighbor with which a session has begun. It is not verified.
    peers: BTreeMap<NodeId, Vec<Entry>>,
    /// The operator keys of all revisions that the node has seen.
    former_keys: Vec<SignerKey>,
    /// Whether an input has changed since the service last published the register.
    is_review_due: bool,
    file: DurableFile,
    /// The summary of the register that was last written, and the first version of the file with it.
    written_order: (Option<StopOrder>, u64),
}

impl State {
    fn merge_entries(&mut self, entries: &[Entry]) {
        for entry in entries {
            self.register.merge_entry(entry, &self.parameters);
        }
        (self.register).prune_entries(&self.parameters, &self.former_keys);
        self.is_review_due = true;
    }

    /// Must follow a change of the keys.
    fn merge_peer_registers(&mut self) {
        self.merge_entries(&Vec::from_iter(self.peers.values().flatten().cloned()));
    }
}

/// The node's stop orders. Clones share them.
#[derive(Clone)]
pub struct StopHandle(Arc<Mutex<State>>);

impl StopHandle {
    /// The neighbors supply the orders again, so an unreadable file does not prevent a start.
    pub(crate) fn open(data_directory: &Path, parameters: FleetParameters) -> Self {
        let path = data_directory.join(file::FILE_NAME);
        let register = read_optional_file(&path, |bytes| file::decode_register(bytes, &parameters))
            .unwrap_or_default();
        Self(Arc::new(Mutex::new(State {
            written_order: (register.summarize_orders(), 0),
            register,
            former_keys: parameters.operator_keys.clone(),
            parameters,
            peers: BTreeMap::new(),
            is_review_due: true,
            file: DurableFile::new(path),
        })))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Returns the latest stop in force, or else the latest release, with the highest sequence of all orders.
    pub fn get_order(&self) -> Option<StopOrder> {
        self.lock_state().register.summarize_orders()
    }

    /// Adds an operator's order. The node acts on it when it next polls its services.
    pub fn merge_order(&self, order: Signed<StopOrder>) {
        self.lock_state().merge_entries(&[order.into()]);
    }

    /// Succeeds if the order with `expected`, or a later one of its kind, is in force and stored at this
    /// gateway, and a gateway majority and a site hold it.
    pub fn check_delivery(&self, expected: StopState) -> Result<(), UnconfirmedOrder> {
        let state = self.lock_state();
        let is_expected = |order: &StopOrder| {
            order.state.is_stopped == expected.is_stopped && order.state >= expected
        };
        let summary = state.register.summarize_orders().filter(is_expected);
        let entry = (state.register.iterate_effective_entries())
            .find(|entry| summary.is_some() && is_expected(&entry.order.value))
            .ok_or(UnconfirmedOrder::Superseded)?;
        let mut site_entries = (state.peers.iter())
            .filter(|(peer, _)| !peer.is_gateway())
            .flat_map(|(_, entries)| entries);
        let (written_order, version) = &state.written_order;
        if !entry.has_gateway_majority(&state.parameters) {
            Err(UnconfirmedOrder::NoMajority)
        } else if !site_entries.any(|other| other.order.value == entry.order.value) {
            Err(UnconfirmedOrder::NoSite)
        } else if *written_order != summary || !state.file.is_stored(*version) {
            Err(UnconfirmedOrder::NotStored)
        } else {
            Ok(())
        }
    }

    /// Returns why the newest orders are not on the disk, while writes fail.
    pub fn get_storage_error(&self) -> Option<String> {
        self.lock_state().file.get_error()
    }

    /// Blocks until the newest orders are stored, or one more write has failed.
    pub(crate) fn close_file(&self) {
        let mut state = self.lock_state();
        let replacement = DurableFile::new(state.file.get_path().into());
        let file = std::mem::replace(&mut state.file, replacement);
        drop(state);
        drop(file);
    }
}

/// What a gateway needs in order to countersign orders.
pub(crate) struct Countersigner {
    pub secret: SecretKey,
    /// False on an empty data directory, whose manifest may list keys that were removed long ago.
    pub has_run_before: bool,
}

pub(crate) struct StopService {
    handle: StopHandle,
    /// `None` at a site.
    countersigner: Option<Countersigner>,
    /// Whether a round since the start has shown that the node's manifest is the fleet's.
    has_current_manifest: bool,
    /// Whether such a round has counted most sites. Fewer may all have lost their disks with the gateway.
    has_reached_most_sites: bool,
    /// The register as the node has last applied, sent and written it.
    published: Register,
    outputs: VecDeque<ServiceOutput>,
}

impl StopService {
    pub fn new(handle: StopHandle, countersigner: Option<Countersigner>) -> Self {
        let published = handle.lock_state().register.clone();
        handle.lock_state().merge_entries(&[]);
        let state = get_stop_state(&published);
        report_stop(state.is_stopped, false);
        Self {
            handle,
            countersigner,
            has_current_manifest: false,
            has_reached_most_sites: false,
            published,
            outputs: VecDeque::from([ServiceOutput::ApplyStop(state)]),
        }
    }

    /// Countersigns the register, and applies, sends and stores it if it has changed.
    fn publish_register(&mut self) {
        let mut state = self.handle.lock_state();
        if !state.is_review_due {
            return;
        }
        if let Some(signer) = &self.countersigner {
            state.register.countersign_orders(&signer.secret, |order| {
                if order.state.is_stopped {
                    self.has_current_manifest || signer.has_run_before
                } else {
                    self.has_reached_most_sites
                        || self.has_current_manifest && signer.has_run_before
                }
            });
            state.merge_entries(&[]);
        }
        state.is_review_due = false;
        if state.register == self.published {
            return;
        }
        let previous = std::mem::replace(&mut self.published, state.register.clone());
        let [old, new] = [&previous, &self.published].map(get_stop_state);
        if old != new {
            report_stop(new.is_stopped, old.is_stopped);
            self.outputs.push_back(ServiceOutput::ApplyStop(new));
        }
        let peers = state.peers.keys();
        (self.outputs).extend(peers.map(|peer| build_message(*peer, &self.published)));
        let version = (state.file).write_content(file::encode_register(&self.published));
        let summary = self.published.summarize_orders();
        if state.written_order.0 != summary {
            state.written_order = (summary, version);
        }
    }
}

fn get_stop_state(register: &Register) -> StopState {
    (register.summarize_orders()).map_or_else(StopState::default, |order| order.state)
}

fn build_message(peer: NodeId, register: &Register) -> ServiceOutput {
    let payload = postcard::to_stdvec(&register.entries);
    let payload = payload.expect("encoding into a Vec is infallible");
    ServiceOutput::SendReliable { peer, payload }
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
                self.handle.lock_state().peers.insert(peer, Vec::new());
                if !self.published.entries.is_empty() {
                    self.outputs.push_back(build_message(peer, &self.published));
                }
            }
            ServiceEvent::Message { peer, payload } if payload.len() <= MAX_PAYLOAD_LENGTH => {
                if let Ok(entries) = postcard::from_bytes::<Vec<Entry>>(payload)
                    && entries.len() <= MAX_ORDER_COUNT
                {
                    let mut state = self.handle.lock_state();
                    state.merge_entries(&entries);
                    state.peers.insert(*peer, entries);
                }
            }
            ServiceEvent::ManifestChanged(manifest) => {
                let (mut state, neighbors) = (self.handle.lock_state(), &manifest.neighbors);
                state.parameters = manifest.parameters.clone();
                (state.peers).retain(|peer, _| neighbors.iter().any(|member| member.id == *peer));
                state.merge_peer_registers();
            }
            ServiceEvent::OperatorKeyHistory(keys) => {
                let mut state = self.handle.lock_state();
                state.former_keys.clone_from(keys);
                state.merge_peer_registers();
            }
            ServiceEvent::Round(report)
                if !self.has_reached_most_sites
                    && report.is_manifest_current
                    && report.site_count > 0 =>
            {
                self.has_current_manifest = true;
                let mut state = self.handle.lock_state();
                self.has_reached_most_sites = report.site_count > state.parameters.site_count / 2;
                state.is_review_due = true;
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        self.publish_register();
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
