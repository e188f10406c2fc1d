//! Floods the plans. A node sends each neighbor the difference from its previous plan, and the whole one on request.

use crate::plan::{Plan, PlanDelta};
use crate::planner::PlannerHandle;
use nexbridge_types::{
    Channel, Instant, Manifest, NodeId, NodeManifest, SecretKey, Service, ServiceEvent,
    ServiceOutput, Signed,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// Returns the gateway's current manifest.
pub type ManifestSource = Box<dyn Fn() -> Arc<Manifest> + Send>;

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// That of the sender's newest plan.
    Version(u64),
    /// Asks for the whole plan, if it is newer than this version.
    Request(u64),
    Delta(PlanDelta),
}

struct Gateway {
    planner: PlannerHandle,
    secret: SecretKey,
    get_manifest: ManifestSource,
    has_new_manifest: bool,
}

#[derive(Default)]
struct Peer {
    is_up: bool,
    /// Whether it lacks a message, because its link was down.
    is_behind: bool,
    /// Whether a whole plan is on its way. A further request waits for its arrival.
    is_receiving: bool,
    waiting_request: Option<u64>,
}

pub struct ZoneService {
    /// Without its neighbors.
    manifest: NodeManifest,
    plan: Option<Signed<Arc<Plan>>>,
    peers: BTreeMap<NodeId, Peer>,
    gateway: Option<Gateway>,
    /// Whether a plan had a signature that the manifest's keys do not verify.
    has_rejected_plan: bool,
    /// Drained after every event, which adds at most two outputs per link.
    outputs: VecDeque<ServiceOutput>,
}

fn remove_neighbors(manifest: &NodeManifest) -> NodeManifest {
    NodeManifest {
        neighbors: Vec::new(),
        ..manifest.clone()
    }
}

impl ZoneService {
    pub fn for_site(manifest: &NodeManifest) -> Self {
        Self {
            manifest: remove_neighbors(manifest),
            plan: None,
            peers: BTreeMap::new(),
            gateway: None,
            has_rejected_plan: false,
            outputs: VecDeque::new(),
        }
    }

    pub fn for_gateway(
        (manifest, secret): (&NodeManifest, &SecretKey),
        get_manifest: ManifestSource,
        planner: PlannerHandle,
    ) -> Self {
        Self {
            gateway: Some(Gateway {
                planner,
                secret: secret.clone(),
                get_manifest,
                has_new_manifest: true,
            }),
            ..Self::for_site(manifest)
        }
    }

    fn get_version(&self) -> u64 {
        (self.plan.as_ref()).map_or(0, |plan| plan.value.header.version)
    }

    fn send_message(&mut self, peer: NodeId, message: &Message) {
        let payload = postcard::to_stdvec(message).expect("encoding into a Vec is infallible");
        (self.outputs).push_back(ServiceOutput::SendReliable { peer, payload });
    }

    fn request_plan(&mut self, peer: NodeId) {
        self.send_message(peer, &Message::Request(self.get_version()));
    }

    fn answer_request(&mut self, peer: NodeId) {
        if let Some((state, plan)) = self.peers.get_mut(&peer).zip(self.plan.as_ref())
            && !state.is_receiving
            && (state.waiting_request.take())
                .is_some_and(|version| version < plan.value.header.version)
        {
            state.is_receiving = true;
            let delta = PlanDelta::new(&Plan::default(), &plan.value, plan.signature);
            self.send_message(peer, &Message::Delta(delta));
        }
    }

    fn handle_message(&mut self, now: Instant, peer: NodeId, message: Message) {
        let own_version = self.get_version();
        match (message, &self.plan) {
            (Message::Version(version), _) if version > own_version => self.request_plan(peer),
            (Message::Request(version), _) => {
                self.peers.entry(peer).or_default().waiting_request = Some(version);
                self.answer_request(peer);
            }
            (Message::Delta(delta), current) if delta.header.version > own_version => {
                let base = match current {
                    _ if delta.base_version == 0 => Plan::default(),
                    Some(current) if delta.base_version == own_version => {
                        Plan::clone(&current.value)
                    }
                    _ => return self.request_plan(peer),
                };
                let plan = delta.apply_to_plan(base);
                let key = (self.manifest.parameters).get_gateway_key(delta.header.gateway_index);
                if key.is_some_and(|key| plan.is_signed_by(&key)) {
                    self.adopt_plan(now, plan, Some(peer));
                } else {
                    self.has_rejected_plan = true;
                }
            }
            _ => {}
        }
    }

    fn adopt_plan(&mut self, now: Instant, plan: Signed<Plan>, sender: Option<NodeId>) {
        let previous = self.plan.take().map(|plan| plan.value).unwrap_or_default();
        let message = Message::Delta(PlanDelta::new(&previous, &plan.value, plan.signature));
        let mut recipients = Vec::new();
        for (id, peer) in self.peers.iter_mut().filter(|(id, _)| Some(**id) != sender) {
            peer.is_behind |= !peer.is_up;
            recipients.extend(peer.is_up.then_some(*id));
        }
        for peer in recipients {
            self.send_message(peer, &message);
        }
        let (value, signature) = (Arc::new(plan.value), plan.signature);
        if let Some(gateway) = &self.gateway {
            gateway
                .planner
                .lock_planner()
                .handle_plan(now, value.clone());
        }
        self.plan = Some(Signed { value, signature });
        self.publish_grant();
    }

    fn publish_grant(&mut self) {
        let NodeManifest {
            parameters, member, ..
        } = &self.manifest;
        let plan = self.plan.as_ref().filter(|_| self.gateway.is_none());
        let grant = plan.and_then(|plan| plan.value.compute_grant(member, parameters.revision));
        self.outputs
            .extend(grant.map(ServiceOutput::ApplyZoneGrant));
    }

    fn poll_planner(&mut self, now: Instant) {
        let Some(gateway) = &mut self.gateway else {
            return;
        };
        let mut planner = gateway.planner.lock_planner();
        if std::mem::take(&mut gateway.has_new_manifest) {
            planner.set_manifest(now, (gateway.get_manifest)());
        }
        let Some((schedule, plan)) = planner.poll_decision(now, self.manifest.member.id) else {
            return;
        };
        drop(planner);
        self.outputs
            .push_back(ServiceOutput::ScheduleZones(schedule));
        if let Some(plan) = plan.map(|plan| Signed::new(plan, &gateway.secret)) {
            self.adopt_plan(now, plan, None);
        }
    }
}

impl Service for ZoneService {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Zones)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        match event {
            &ServiceEvent::LinkUp {
                peer,
                is_new_session,
            } => {
                let state = self.peers.entry(peer).or_default();
                state.is_up = true;
                state.is_receiving &= !is_new_session;
                if (std::mem::take(&mut state.is_behind) || is_new_session) && self.plan.is_some() {
                    self.send_message(peer, &Message::Version(self.get_version()));
                }
            }
            &ServiceEvent::Drained { peer } => {
                self.peers.entry(peer).or_default().is_receiving = false;
                self.answer_request(peer);
            }
            ServiceEvent::LinkDown { peer } => self.peers.entry(*peer).or_default().is_up = false,
            ServiceEvent::Message { peer, payload } => {
                if let Ok(message) = postcard::from_bytes(payload) {
                    self.handle_message(now, *peer, message);
                }
            }
            ServiceEvent::ManifestChanged(manifest) => {
                (self.peers)
                    .retain(|id, _| manifest.neighbors.iter().any(|member| member.id == *id));
                self.manifest = remove_neighbors(manifest);
                if let Some(gateway) = &mut self.gateway {
                    gateway.has_new_manifest = true;
                }
                if std::mem::take(&mut self.has_rejected_plan) {
                    for peer in Vec::from_iter(self.peers.keys().copied()) {
                        self.request_plan(peer);
                    }
                }
                self.publish_grant();
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        if self.outputs.is_empty() {
            self.poll_planner(now);
        }
        self.outputs.pop_front()
    }

    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}
