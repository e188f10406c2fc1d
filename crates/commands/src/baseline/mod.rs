//! Replicates the operator's newest baseline order to every node, which stores it.
//!
//! A node sends its order to each neighbor when it changes, and in each new session. A fleet that has never had one sends
//! nothing. An order never expires, so a gateway takes a new one only with the votes of a gateway majority. See `journal/baseline-layers.md`.

#[cfg(test)]
mod tests;

use crate::{OrderId, Refusal, RefusalCode, StoredService, UnconfirmedOrder};
use nexbridge_types::baseline::{BaselineOrder, HeldBaseline, RECOVERY_LEAD_RANGE_S};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{
    Channel, FleetParameters, GatewaySet, Instant, Member, NodeId, NodeManifest, Service,
    ServiceEvent, ServiceOutput, Signed,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const FILE_VERSION: u8 = 1;
/// How often a gateway asks whether its write has finished.
const STORE_POLL_PERIOD: Duration = Duration::from_millis(20);
/// Later votes do not count.
const PROPOSAL_TIMEOUT: Duration = Duration::from_millis(1_500);
/// It exceeds `PROPOSAL_TIMEOUT`, so only one edit of an order can have a majority.
const VOTE_DURATION: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
enum Message {
    Order(Signed<BaselineOrder>),
    /// The sender has refused an order, and its keys have changed since.
    Request,
    /// From or to a gateway.
    Progress {
        floor: u64,
        stored_sequence: u64,
    },
    /// Between gateways, as is its answer `Vote`.
    Proposal {
        id: OrderId,
        replaced_sequence: u64,
    },
    Vote(OrderId),
}

/// An order that this gateway has admitted, and that no node holds on its account yet.
struct Proposal {
    id: OrderId,
    order: Signed<BaselineOrder>,
    voters: Vec<NodeId>,
    deadline: Instant,
}

/// A node's file.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredBaseline {
    floor: u64,
    order: Option<Signed<BaselineOrder>>,
}

impl StoredBaseline {
    /// The version, the BLAKE3 hash of the rest, and the value. A damaged floor would spread to the other gateways.
    fn encode(&self) -> Vec<u8> {
        let value = encode_value(self);
        [&[FILE_VERSION][..], blake3::hash(&value).as_bytes(), &value].concat()
    }

    pub fn decode(content: &[u8]) -> anyhow::Result<Self> {
        let ((version, hash), value) = postcard::take_from_bytes::<(u8, [u8; 32])>(content)?;
        anyhow::ensure!(
            version == FILE_VERSION && blake3::hash(value) == hash,
            "it is damaged, or not of version {FILE_VERSION}"
        );
        Ok(postcard::from_bytes(value)?)
    }
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("encoding into a Vec is infallible")
}

/// Checks what every node requires of an order's values.
pub fn check_baseline_ranges(order: &BaselineOrder) -> Result<(), Refusal> {
    let message = if let Err((index, error)) = order.schedule.check_steps() {
        format!("steps[{index}]: {error}")
    } else if order.charge_target.is_some_and(|target| !target.is_valid()) {
        format!(
            "charge_target needs a stored_permille of at most 1000, a max_power_w above 0, and a lead_s in {RECOVERY_LEAD_RANGE_S:?}"
        )
    } else {
        return Ok(());
    };
    Err(Refusal::new(RefusalCode::InvalidRequest, message))
}

pub struct BaselineService {
    id: NodeId,
    fleet_id: [u8; 16],
    operator_keys: Vec<SignerKey>,
    gateways: GatewaySet,
    order: Option<Arc<Signed<BaselineOrder>>>,
    /// The highest sequence that any gateway has admitted. It outlasts that order's key. A gateway's sites only keep a copy.
    floor: u64,
    /// At a gateway, the floor that each of its sites has stated.
    site_floors: BTreeMap<NodeId, u64>,
    has_refused_order: bool,
    /// The edits of the held order, and the one that this gateway votes for until the given time.
    proposals: Vec<Proposal>,
    vote: Option<(OrderId, Instant)>,
    /// The neighbors with a session, each with the `stored_sequence` that it has stated.
    peers: BTreeMap<NodeId, u64>,
    stored_sequence: u64,
    is_store_due: bool,
    written_version: u64,
    /// `None` while the newest content is on the disk.
    store_poll_at: Option<Instant>,
    outputs: VecDeque<ServiceOutput>,
}

impl BaselineService {
    /// `stored` is the default at a node without a readable file.
    pub fn new(manifest: &NodeManifest, stored: StoredBaseline) -> Self {
        let parameters = &manifest.parameters;
        let mut service = Self {
            id: manifest.member.id,
            fleet_id: parameters.fleet_id,
            operator_keys: parameters.operator_keys.clone(),
            gateways: parameters.gateways,
            order: None,
            floor: stored.floor,
            site_floors: BTreeMap::new(),
            has_refused_order: false,
            proposals: Vec::new(),
            vote: None,
            peers: BTreeMap::new(),
            stored_sequence: 0,
            is_store_due: false,
            written_version: 0,
            store_poll_at: None,
            outputs: VecDeque::new(),
        };
        service.set_neighbors(&manifest.neighbors);
        if let Some(order) = stored.order {
            service.merge_order(order);
        }
        service.stored_sequence = service.get_sequence();
        (service.outputs).push_back(ServiceOutput::ApplyBaseline(service.get_held()));
        service
    }

    fn get_sequence(&self) -> u64 {
        self.order.as_ref().map_or(0, |order| order.value.sequence)
    }

    pub fn get_held(&self) -> HeldBaseline {
        HeldBaseline {
            order: self.order.clone(),
            highest_sequence: self.get_min_sequence().max(self.get_sequence()),
        }
    }

    /// At a site, the announcements decide whether an order is superseded.
    fn get_min_sequence(&self) -> u64 {
        if self.id.is_gateway() { self.floor } else { 0 }
    }

    fn set_neighbors(&mut self, neighbors: &[Member]) {
        let ids = || neighbors.iter().map(|member| member.id);
        self.peers.retain(|peer, _| ids().any(|id| id == *peer));
        let sites = ids().filter(|id| self.id.is_gateway() && !id.is_gateway());
        let floors = sites.map(|id| (id, self.site_floors.get(&id).copied().unwrap_or(0)));
        self.site_floors = floors.collect();
    }

    /// Returns the highest floor that most of this gateway's sites have reached. No signature vouches for a site's.
    fn find_majority_floor(&self) -> u64 {
        let mut floors = Vec::from_iter(self.site_floors.values().copied());
        floors.sort_unstable();
        let index = floors.len() / 2;
        floors.into_iter().nth_back(index).unwrap_or(0)
    }

    fn raise_floor(&mut self, floor: u64) {
        if floor > self.floor {
            self.floor = floor;
            let min_sequence = self.get_min_sequence();
            (self.order).take_if(|order| order.value.sequence < min_sequence);
            self.apply_change();
        }
    }

    /// Proposes an order that this gateway has admitted.
    pub fn submit_order(&mut self, now: Instant, order: Signed<BaselineOrder>) -> OrderId {
        let id = OrderId::from_order(&order.value);
        let replaced_sequence = order.value.replaced_sequence;
        if self.order.as_deref() == Some(&order) {
            self.commit_order(order);
            return id;
        }
        (self.proposals).retain(|other| other.id != id && now < other.deadline);
        self.proposals.push(Proposal {
            id,
            order,
            voters: Vec::new(),
            deadline: now + PROPOSAL_TIMEOUT,
        });
        let message = Message::Proposal {
            id,
            replaced_sequence,
        };
        self.send_message(&message, |peer| peer.is_gateway());
        if self.cast_vote(now, id, replaced_sequence) {
            self.count_vote(now, self.id, id);
        }
        id
    }

    /// Returns whether this gateway votes for the order `id`.
    fn cast_vote(&mut self, now: Instant, id: OrderId, replaced_sequence: u64) -> bool {
        let is_granted = self.get_held().highest_sequence <= replaced_sequence
            && (self.vote).is_none_or(|(voted_id, end)| voted_id == id || end <= now);
        if is_granted {
            self.vote = Some((id, now + VOTE_DURATION));
        }
        is_granted
    }

    fn count_vote(&mut self, now: Instant, voter: NodeId, id: OrderId) {
        let mut proposals = self.proposals.iter_mut();
        if let Some(proposal) = proposals.find(|other| other.id == id && now < other.deadline) {
            proposal.voters.push(voter);
            if GatewaySet::from_iter(proposal.voters.iter().copied()).is_majority_of(self.gateways)
            {
                let order = proposal.order.clone();
                self.commit_order(order);
            }
        }
    }

    fn commit_order(&mut self, order: Signed<BaselineOrder>) {
        let sequence = order.value.sequence;
        if self.merge_order(order) {
            self.send_order(|_| true);
        } else if sequence <= self.floor {
            return;
        }
        self.floor = self.floor.max(sequence);
        self.apply_change();
    }

    /// Succeeds if this gateway and a gateway majority have stored the order `id`.
    pub fn check_delivery(&self, id: OrderId) -> Result<(), UnconfirmedOrder> {
        let sequence = self.get_sequence();
        let held_id = (self.order.as_ref()).map(|order| OrderId::from_order(&order.value));
        let holders = (self.peers.iter()).filter(|(_, stored)| **stored == sequence);
        let holders = GatewaySet::from_iter(holders.map(|(id, _)| *id).chain([self.id]));
        if self.proposals.iter().any(|proposal| proposal.id == id) {
            Err(UnconfirmedOrder::NoMajority)
        } else if held_id != Some(id) {
            Err(UnconfirmedOrder::Superseded)
        } else if self.stored_sequence != sequence {
            Err(UnconfirmedOrder::NotStored)
        } else if !holders.is_majority_of(self.gateways) {
            Err(UnconfirmedOrder::NoMajority)
        } else {
            Ok(())
        }
    }

    /// Returns whether `signed` is valid, and has become the newest.
    fn merge_order(&mut self, signed: Signed<BaselineOrder>) -> bool {
        // The signature breaks a tie between two operators.
        let get_key =
            |signed: &Signed<BaselineOrder>| (signed.value.sequence, signed.signature.to_bytes());
        let order = &signed.value;
        if order.sequence < self.get_min_sequence()
            || self.order.as_deref().map(get_key) >= Some(get_key(&signed))
        {
            return false;
        }
        if order.fleet_id != self.fleet_id
            || !self.operator_keys.contains(&order.operator_key)
            || check_baseline_ranges(order).is_err()
            || !signed.is_signed_by(&order.operator_key)
        {
            self.has_refused_order = true;
            return false;
        }
        self.order = Some(Arc::new(signed));
        self.proposals.clear();
        self.vote = None;
        true
    }

    fn apply_change(&mut self) {
        (self.outputs).push_back(ServiceOutput::ApplyBaseline(self.get_held()));
        (self.is_store_due, self.store_poll_at) = (true, Some(Instant::default()));
        // A site states its floor only in a new session.
        if self.id.is_gateway() {
            self.send_progress(|_| true);
        }
    }

    fn send_message(&mut self, message: &Message, is_recipient: impl Fn(NodeId) -> bool) {
        let payload = encode_value(message);
        for &peer in self.peers.keys().filter(|peer| is_recipient(**peer)) {
            let payload = payload.clone();
            (self.outputs).push_back(ServiceOutput::SendReliable { peer, payload });
        }
    }

    fn send_order(&mut self, is_recipient: impl Fn(NodeId) -> bool) {
        if let Some(order) = self.order.as_deref().cloned() {
            self.send_message(&Message::Order(order), is_recipient);
        }
    }

    /// It follows the order on the same stream, so no gateway has a floor that merely precedes its order.
    fn send_progress(&mut self, is_recipient: impl Fn(NodeId) -> bool) {
        let (floor, stored_sequence) = (self.floor, self.stored_sequence);
        if floor > 0 {
            let message = Message::Progress {
                floor,
                stored_sequence,
            };
            let is_gateway = self.id.is_gateway();
            self.send_message(&message, |peer| {
                (is_gateway || peer.is_gateway()) && is_recipient(peer)
            });
        }
    }

    fn handle_message(&mut self, now: Instant, sender: NodeId, message: Message) {
        match message {
            Message::Order(order) => {
                if self.merge_order(order) {
                    self.send_order(|peer| peer != sender);
                    self.apply_change();
                }
            }
            Message::Request => self.send_order(|peer| peer == sender),
            Message::Progress {
                floor,
                stored_sequence,
            } if sender.is_gateway() => {
                self.peers.insert(sender, stored_sequence);
                self.raise_floor(floor);
            }
            Message::Progress { floor, .. } => {
                (self.site_floors.entry(sender)).and_modify(|stated| *stated = floor);
                self.raise_floor(self.find_majority_floor());
            }
            _ if !self.id.is_gateway() || !sender.is_gateway() => {}
            Message::Proposal {
                id,
                replaced_sequence,
            } => {
                if self.cast_vote(now, id, replaced_sequence) {
                    self.send_message(&Message::Vote(id), |peer| peer == sender);
                }
            }
            Message::Vote(id) => self.count_vote(now, sender, id),
        }
    }

    fn apply_parameters(&mut self, parameters: &FleetParameters) {
        self.gateways = parameters.gateways;
        if self.operator_keys == parameters.operator_keys {
            return;
        }
        self.operator_keys.clone_from(&parameters.operator_keys);
        let keys = &self.operator_keys;
        let removed = (self.order).take_if(|order| !keys.contains(&order.value.operator_key));
        if removed.is_some() {
            self.apply_change();
        }
        // The removed key's order may have outranked a valid one.
        if std::mem::take(&mut self.has_refused_order) || removed.is_some() {
            self.send_message(&Message::Request, |_| true);
        }
    }
}

impl StoredService for BaselineService {
    fn poll_store(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.is_store_due).then(|| {
            self.written_version += 1;
            let (floor, order) = (self.floor, self.order.as_deref().cloned());
            StoredBaseline { floor, order }.encode()
        })
    }

    fn handle_stored(&mut self, version: u64) {
        if version == self.written_version
            && !self.is_store_due
            && self.store_poll_at.take().is_some()
        {
            self.stored_sequence = self.get_sequence();
            if self.id.is_gateway() {
                self.send_progress(NodeId::is_gateway);
            }
        }
    }

    fn has_unstored_content(&self) -> bool {
        self.store_poll_at.is_some()
    }
}

impl Service for BaselineService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Baseline)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        match event {
            &ServiceEvent::LinkUp {
                peer: new_peer,
                is_new_session: true,
            } => {
                self.peers.insert(new_peer, 0);
                self.send_order(|peer| peer == new_peer);
                self.send_progress(|peer| peer == new_peer);
            }
            ServiceEvent::Message { peer, payload } => {
                if let Ok(message) = postcard::from_bytes(payload) {
                    self.handle_message(now, *peer, message);
                }
            }
            ServiceEvent::ManifestChanged(manifest) => {
                self.set_neighbors(&manifest.neighbors);
                self.apply_parameters(&manifest.parameters);
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        self.store_poll_at = self.store_poll_at.map(|_| now + STORE_POLL_PERIOD);
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        // No answer waits for a site's write.
        self.store_poll_at.filter(|_| self.id.is_gateway())
    }
}
