//! Replicates the operator's stops, limits and releases, and applies them to the node.
//!
//! A release names the stops that it ends, and the fleet is stopped while a stop is named by no valid release.
//! Neighbors merge their orders by union, and no clock is read. See `journal/causal-stops.md`.

mod dated_claim;
mod entry;
mod exchange;
mod file;
#[cfg(test)]
mod golden_bytes;
mod keyring;
mod limit;
mod migration;
#[cfg(test)]
mod model_check;
mod order;
mod register;
mod summary;
#[cfg(test)]
mod tests;

pub use file::StoredOrders;
pub use limit::{HeldLimit, MAX_LIMIT_COUNT};
pub use order::{LimitOrder, LimitRelease};
pub use order::{MAX_STOP_COUNT, OrderId, Release, StopOrder};
pub use summary::{HeldStop, StopSummary};

use entry::{Claim, Countersigner, Entry};
use exchange::{Peer, Received, decode_message};
use keyring::Keyring;
use nexbridge_types::limit::LimitSet;
use nexbridge_types::{
    Channel, Encoded, FleetParameters, FleetTime, Instant, NodeId, SecretKey, Service,
    ServiceEvent, ServiceOutput, Signed,
};
use order::Order;
use register::{Changes, Register};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// Why an order that the node has accepted may not take effect in the whole fleet, or may not last.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnconfirmedOrder {
    #[error("a release has ended it")]
    Released,
    #[error("a later order has replaced it")]
    Superseded,
    #[error("it does not name every stop of this gateway")]
    OtherStop,
    #[error("no gateway majority has confirmed it, so it may reach only part of the fleet")]
    NoMajority,
    #[error(
        "this gateway reaches at most half of the sites, so a removal of the key would undo the release"
    )]
    FewSites,
    #[error("no site has confirmed it")]
    NoSite,
    #[error("it is not stored yet, so a restart of every node may lose it")]
    NotStored,
}

impl UnconfirmedOrder {
    /// Whether waiting cannot help.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Released | Self::Superseded | Self::OtherStop)
    }
}

/// The caller writes the contents of [`Self::poll_store`] to the node's stop file, and reports each success with
/// [`Self::handle_stored`].
pub struct StopService {
    register: Register,
    summary: Arc<StopSummary>,
    /// `None` at a site.
    signer: Option<Countersigner>,
    site_count: u32,
    /// Whether the round in force counts most sites under this node's revision of the manifest. Any removal of a key
    /// that most sites have stored has then reached this node, whatever disk it has started with.
    reaches_most_sites: bool,
    is_history_incomplete: bool,
    peers: BTreeMap<NodeId, Peer>,
    /// At a gateway, the stops and the certified releases that a site has sent.
    site_copy_ids: BTreeSet<OrderId>,
    is_store_due: bool,
    written_version: u64,
    /// The entries whose newest state is not on the disk, each with the first version of the file that has it.
    unstored_versions: BTreeMap<OrderId, u64>,
    published_limits: LimitSet,
    outputs: VecDeque<ServiceOutput>,
}

impl StopService {
    /// `stored` is the default at a node without a readable file. The neighbors then supply the orders again.
    /// `gateway_secret` is `None` at a site.
    pub fn new(
        parameters: &FleetParameters,
        stored: StoredOrders,
        gateway_secret: Option<SecretKey>,
    ) -> Self {
        let mut service = Self {
            register: stored.register,
            summary: Arc::default(),
            signer: gateway_secret.map(Countersigner::new),
            site_count: parameters.site_count,
            reaches_most_sites: false,
            is_history_incomplete: false,
            peers: BTreeMap::new(),
            site_copy_ids: BTreeSet::new(),
            is_store_due: false,
            written_version: 0,
            unstored_versions: BTreeMap::new(),
            published_limits: LimitSet::default(),
            outputs: VecDeque::new(),
        };
        service.register.keyring.apply_parameters(parameters);
        let mut changes = Changes::default();
        if let Some(signer) = &service.signer {
            let claim = Claim::Dated(dated_claim::DatedClaim::Countersigned);
            for id in stored.trusted_ids {
                (service.register).countersign_order(id, claim, signer, &mut changes);
            }
            // With an acceptance, no earlier version's release ends it by its wrong date.
            if let Some((id, time)) = stored.undated_stop {
                let revision = parameters.revision;
                (service.register).countersign_order(
                    id,
                    Claim::Accepted { revision, time },
                    signer,
                    &mut changes,
                );
            }
        }
        service.apply_changes(Instant::default(), changes);
        service
    }

    pub fn get_summary(&self) -> Arc<StopSummary> {
        self.summary.clone()
    }

    /// Adds an operator's stop at a gateway whose fleet time is `time`. A repetition has no effect, even after its release.
    pub fn submit_stop(
        &mut self,
        now: Instant,
        time: FleetTime,
        stop: Signed<StopOrder>,
    ) -> OrderId {
        let entry = Entry::new(
            Order::Stop(Encoded::new(stop.value)),
            stop.signature,
            Vec::new(),
        );
        self.accept_restriction(now, time, entry)
    }

    fn accept_restriction(&mut self, now: Instant, time: FleetTime, entry: Entry) -> OrderId {
        let mut changes = Changes::default();
        let id = self.register.merge_entry(&entry, &mut changes);
        if let Some(signer) = self
            .signer
            .as_ref()
            .filter(|_| changes.updated_ids.contains(&id))
        {
            let revision = self.register.keyring.revision;
            (self.register).countersign_order(
                id,
                Claim::Accepted { revision, time },
                signer,
                &mut changes,
            );
        }
        self.apply_changes(now, changes);
        id
    }

    pub fn submit_release(&mut self, now: Instant, release: Signed<Release>) -> OrderId {
        let order = Order::Release(Encoded::new(release.value));
        let mut changes = Changes::default();
        let id = (self.register).merge_entry(
            &Entry::new(order, release.signature, Vec::new()),
            &mut changes,
        );
        self.apply_changes(now, changes);
        id
    }

    /// Succeeds if the stop `id` is in force and stored at this gateway, and a gateway majority and a site hold it.
    pub fn check_stop_delivery(&self, id: OrderId) -> Result<(), UnconfirmedOrder> {
        if !(self.summary.stops.iter()).any(|stop| stop.id == id && !stop.is_released) {
            return Err(UnconfirmedOrder::Released);
        }
        self.check_copies(id)
    }

    /// The same for a release, which must have ended every stop of this gateway for good.
    pub fn check_release_delivery(&self, id: OrderId) -> Result<(), UnconfirmedOrder> {
        if self.summary.state.is_stopped {
            return Err(UnconfirmedOrder::OtherStop);
        }
        match self.check_release_copies(id) {
            Ok(()) if !self.summary.stops.is_empty() => Err(UnconfirmedOrder::NoMajority),
            outcome => outcome,
        }
    }

    /// Succeeds if the release `id` is certified and stored at this gateway, and a site holds it.
    pub fn check_release_copies(&self, id: OrderId) -> Result<(), UnconfirmedOrder> {
        match self.check_copies(id) {
            Err(UnconfirmedOrder::NoMajority) if !self.reaches_most_sites => {
                Err(UnconfirmedOrder::FewSites)
            }
            outcome => outcome,
        }
    }

    /// Succeeds if every order is on the disk.
    pub fn check_storage(&self) -> Result<(), UnconfirmedOrder> {
        if self.unstored_versions.is_empty() {
            Ok(())
        } else {
            Err(UnconfirmedOrder::NotStored)
        }
    }

    fn check_copies(&self, id: OrderId) -> Result<(), UnconfirmedOrder> {
        let voters = &self.register.keyring.current_voters;
        if !(self.register.entries.get(&id)).is_some_and(|entry| entry.has_majority(voters)) {
            Err(UnconfirmedOrder::NoMajority)
        } else if !self.site_copy_ids.contains(&id) {
            Err(UnconfirmedOrder::NoSite)
        } else if self.unstored_versions.contains_key(&id) {
            Err(UnconfirmedOrder::NotStored)
        } else {
            Ok(())
        }
    }

    /// Returns the next content of the node's stop file. The first content has version 1, and each further one the
    /// next version.
    pub fn poll_store(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.is_store_due).then(|| {
            self.written_version += 1;
            file::encode_register(&self.register)
        })
    }

    /// Takes the `version` of the newest content that is on the disk.
    pub fn handle_stored(&mut self, version: u64) {
        let unstored_count = self.unstored_versions.len();
        (self.unstored_versions).retain(|_, first_version| *first_version > version);
        if self.unstored_versions.len() < unstored_count {
            self.publish_limits();
        }
    }

    fn is_manifest_current(&self) -> bool {
        self.reaches_most_sites && !self.is_history_incomplete
    }

    /// Reviews the register, and applies, sends and stores what has changed.
    fn apply_changes(&mut self, now: Instant, mut changes: Changes) {
        let is_manifest_current = self.is_manifest_current();
        (self.register).review_entries(self.signer.as_ref(), is_manifest_current, &mut changes);
        let summary = self.summary.derive_next(now, &self.register);
        if summary.state != self.summary.state {
            report_change(&self.summary, &summary);
            self.outputs
                .push_back(ServiceOutput::ApplyStop(summary.state));
        }
        self.summary = Arc::new(summary);
        self.is_store_due |= changes.has_removal || !changes.updated_ids.is_empty();
        let next_version = self.written_version + 1;
        (self.unstored_versions).extend(changes.updated_ids.iter().map(|id| (*id, next_version)));
        self.publish_limits();
        (self.site_copy_ids).retain(|id| self.register.entries.contains_key(id));
        for (&id, peer) in &mut self.peers {
            peer.unsent_ids.extend(&changes.updated_ids);
            peer.send_messages(id, &self.register, &mut self.outputs);
        }
    }

    /// After a change of the keys, the neighbors' entries may hold orders and countersignatures that this node has
    /// had to ignore.
    fn update_keyring(&mut self, now: Instant, update: impl FnOnce(&mut Keyring)) {
        let previous = self.register.keyring.clone();
        update(&mut self.register.keyring);
        if self.register.keyring.has_same_keys(&previous) {
            return;
        }
        self.is_store_due |= !self.register.entries.is_empty();
        for peer in self.peers.values_mut() {
            peer.is_digest_due |= peer.has_orders;
        }
        self.apply_changes(now, Changes::default());
    }

    fn update_peer(&mut self, id: NodeId, update: impl FnOnce(&mut Peer, &Register)) {
        if let Some(peer) = self.peers.get_mut(&id) {
            update(peer, &self.register);
            peer.send_messages(id, &self.register, &mut self.outputs);
        }
    }

    fn start_session(&mut self, id: NodeId) {
        let stops = self.summary.stops.iter().filter(|stop| !stop.is_released);
        let limit_ids = self.summary.limits.iter().map(|limit| limit.id);
        let stop_ids = stops.map(|stop| stop.id).chain(limit_ids).collect();
        self.peers.insert(id, Peer::default());
        self.update_peer(id, |peer, register| {
            (peer.unsent_ids, peer.is_digest_due) = (stop_ids, !register.entries.is_empty());
        });
    }

    fn record_site_copy(&mut self, sender: NodeId, id: OrderId, copy: &Entry) {
        if self.signer.is_some()
            && !sender.is_gateway()
            && (copy.order.is_restriction() || copy.is_certified(&self.register.keyring))
        {
            self.site_copy_ids.insert(id);
        }
    }

    fn handle_message(&mut self, now: Instant, sender: NodeId, message: Received) {
        self.update_peer(sender, |peer, _| peer.has_orders = true);
        match message {
            Received::Digest(digest) if digest == self.register.compute_digest() => {
                for (id, entry) in self.register.entries.clone() {
                    self.record_site_copy(sender, id, &entry);
                }
            }
            Received::Digest(_) => self.update_peer(sender, |peer, register| {
                peer.unsent_ids.extend(register.entries.keys());
                peer.is_digest_due |= !peer.has_sent_digest;
            }),
            Received::Entries(entries) => {
                let mut changes = Changes::default();
                for entry in &entries {
                    let id = self.register.merge_entry(entry, &mut changes);
                    self.record_site_copy(sender, id, entry);
                }
                if !changes.updated_ids.is_empty() {
                    self.apply_changes(now, changes);
                }
            }
        }
    }
}

fn report_change(old: &StopSummary, new: &StopSummary) {
    match (old.state.is_stopped, new.find_newest_stop()) {
        (false, Some(stop)) => log::warn!(
            "the operator key {:.8} has stopped the fleet; every battery idles until the release",
            hex::encode(stop.operator_key.0)
        ),
        (true, None) => log::info!("the operator has released the stop"),
        _ => {}
    }
}

impl Service for StopService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Stop)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        let was_manifest_current = self.is_manifest_current();
        match event {
            &ServiceEvent::LinkUp {
                peer,
                is_new_session: true,
            } => self.start_session(peer),
            ServiceEvent::Message { peer, payload } => {
                if let Some(message) = decode_message(payload) {
                    self.handle_message(now, *peer, message);
                }
            }
            &ServiceEvent::Drained { peer } => {
                self.update_peer(peer, |peer, _| peer.unacknowledged_release_count = 0);
            }
            ServiceEvent::ManifestChanged(manifest) => {
                let neighbors = &manifest.neighbors;
                (self.peers).retain(|peer, _| neighbors.iter().any(|member| member.id == *peer));
                self.site_count = manifest.parameters.site_count;
                self.update_keyring(now, |keyring| {
                    keyring.apply_parameters(&manifest.parameters)
                });
            }
            ServiceEvent::OperatorKeyHistory(history) => {
                self.is_history_incomplete = history.is_incomplete;
                self.update_keyring(now, |keyring| keyring.apply_history(history));
            }
            ServiceEvent::Round(report) if self.signer.is_some() => {
                self.reaches_most_sites =
                    report.is_manifest_current && report.site_count > self.site_count / 2;
            }
            ServiceEvent::RoundExpired => self.reaches_most_sites = false,
            _ => {}
        }
        if self.is_manifest_current() && !was_manifest_current {
            self.apply_changes(now, Changes::default());
        }
    }

    fn poll_output(&mut self, _now: Instant) -> Option<ServiceOutput> {
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
