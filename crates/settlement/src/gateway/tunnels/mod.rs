//! Carries the messages between gateways through the sites while the log lacks direct links.
//!
//! A tunnel gives the pool the events of a link. It uses only datagrams, so no relay queues anything.

mod session;

use crate::GatewayKeys;
use crate::transport::gateway_routes::{BEACON_PERIOD, Beacon, GatewayRoutes};
use crate::transport::message::Message;
use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::{Signer, SigningKey};
use nexbridge_types::signed::Signable;
use nexbridge_types::{
    GatewaySet, Instant, Manifest, NodeId, SecretKey, ServiceEvent, ServiceOutput, Signed,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use session::{Session, SessionEvent};
use std::collections::BTreeMap;
use std::time::Duration;

/// Direct links come up within this time of a start.
const BEACON_DELAY: Duration = Duration::from_secs(3);

pub(super) struct Tunnels {
    own_index: u8,
    link_secret: [u8; 32],
    rng: ChaCha12Rng,
    /// The gateways whose direct links are up, and this one.
    linked_gateways: GatewaySet,
    /// Those to which a tunnel may have lost reliable messages since their direct link was last up.
    tunneled_gateways: GatewaySet,
    routes: GatewayRoutes,
    /// By gateway index, while that gateway has a route and no direct link.
    sessions: BTreeMap<u8, Session>,
    /// `None` while this gateway needs no tunnel.
    beacon_time: Option<Instant>,
}

impl Tunnels {
    /// `seed` must differ at every start.
    pub fn new(own_index: u8, secret: &SecretKey, seed: [u8; 32]) -> Self {
        Self {
            own_index,
            link_secret: secret.derive_link_secret(),
            rng: ChaCha12Rng::from_seed(blake3::derive_key("nexbridge v1 tunnel ids", &seed)),
            linked_gateways: GatewaySet(1 << own_index),
            tunneled_gateways: GatewaySet::default(),
            routes: GatewayRoutes::default(),
            sessions: BTreeMap::new(),
            beacon_time: None,
        }
    }

    /// Returns whether a tunnel has carried messages in place of this direct link.
    pub fn handle_link_up(&mut self, index: u8) -> bool {
        self.linked_gateways.0 |= 1 << index;
        self.sessions.remove(&index);
        let was_tunneled = self.tunneled_gateways.contains_index(index);
        self.tunneled_gateways.0 &= !(1 << index);
        was_tunneled
    }

    /// Returns whether a tunnel still reaches that gateway.
    pub fn handle_link_down(&mut self, index: u8) -> bool {
        self.linked_gateways.0 &= !(1 << index);
        (self.sessions.get(&index)).is_some_and(Session::is_established)
    }

    pub fn handle_beacon(
        &mut self,
        now: Instant,
        peer: NodeId,
        beacon: &Signed<Beacon>,
        manifest: &Manifest,
    ) {
        let (index, parameters) = (beacon.value.gateway_index, &manifest.parameters);
        let keys = GatewayKeys::new(parameters);
        if !(self.routes).accept_beacon(now, peer, beacon, (parameters.fleet_id, &keys))
            || self.linked_gateways.contains_index(index)
        {
            return;
        }
        if !self.sessions.contains_key(&index)
            && let Some(member) = manifest.find_member(NodeId::from_gateway_index(index))
        {
            let shared_point = MontgomeryPoint(member.keys.link).mul_clamped(self.link_secret);
            let keys = [[self.own_index, index], [index, self.own_index]].map(|direction| {
                let material = [&shared_point.0[..], &parameters.fleet_id, &direction].concat();
                blake3::derive_key("nexbridge v1 gateway tunnel", &material)
            });
            (self.sessions).insert(index, Session::new(self.rng.random(), keys));
            // The other gateway needs a route too.
            self.beacon_time = Some(
                self.beacon_time
                    .map_or(now, |time| time.min(now + BEACON_PERIOD)),
            );
        }
    }

    pub fn handle_packet(&mut self, now: Instant, index: u8, packet: &[u8]) -> Vec<ServiceEvent> {
        let session = self.sessions.get_mut(&index);
        let events = session.and_then(|session| session.handle_packet(now, packet));
        let convert_event = |event| {
            let peer = NodeId::from_gateway_index(index);
            match event {
                SessionEvent::Established => {
                    self.tunneled_gateways.0 |= 1 << index;
                    ServiceEvent::LinkUp {
                        peer,
                        is_new_session: true,
                    }
                }
                SessionEvent::Message(payload) => ServiceEvent::Message { peer, payload },
                SessionEvent::Drained => ServiceEvent::Drained { peer },
            }
        };
        events.into_iter().flatten().map(convert_event).collect()
    }

    /// Returns the gateways whose sessions have ended. After a change of the keys, all have.
    pub fn close_sessions(&mut self, now: Instant, have_keys_changed: bool) -> Vec<NodeId> {
        let ended = self.sessions.extract_if(.., |index, session| {
            have_keys_changed
                || session.has_ended(now)
                || self.routes.find_next_hop(now, *index).is_none()
        });
        ended
            .map(|(index, _)| NodeId::from_gateway_index(index))
            .collect()
    }

    /// Returns a beacon for all neighboring sites, if one is due. `awaits_gateways` says that even a
    /// majority of direct links is not enough.
    pub fn poll_beacon(
        &mut self,
        now: Instant,
        manifest: &Manifest,
        signing_key: &SigningKey,
        awaits_gateways: bool,
    ) -> Option<Message> {
        let gateways = manifest.parameters.gateways;
        let is_needed = !self.linked_gateways.is_majority_of(gateways)
            || (awaits_gateways && gateways.0 & !self.linked_gateways.0 != 0)
            || !self.sessions.is_empty();
        self.beacon_time = is_needed.then(|| self.beacon_time.unwrap_or(now + BEACON_DELAY));
        *self.beacon_time.as_mut().filter(|time| now >= **time)? = now + BEACON_PERIOD;
        let value = Beacon {
            fleet_id: manifest.parameters.fleet_id,
            gateway_index: self.own_index,
            sequence: now.0,
        };
        let signature = signing_key.sign(&value.to_signed_bytes());
        Some(Message::Beacon(Signed { value, signature }))
    }

    /// Replaces those of `outputs` that go through a tunnel with the packets that are due.
    pub fn redirect_outputs(
        &mut self,
        now: Instant,
        max_hop_count: u32,
        outputs: &mut Vec<ServiceOutput>,
    ) {
        if self.sessions.is_empty() {
            return;
        }
        outputs.retain(|output| {
            let (ServiceOutput::Send { peer, payload }
            | ServiceOutput::SendReliable { peer, payload }) = output
            else {
                return true;
            };
            let session = (peer.get_gateway_index())
                .and_then(|index| self.sessions.get_mut(&index))
                .filter(|session| session.is_established());
            match (session, output) {
                (None, _) => return true,
                (Some(session), ServiceOutput::Send { .. }) => session.send_datagram(payload),
                (Some(session), _) => session.send_reliable(payload),
            }
            false
        });
        for (&destination_index, session) in &mut self.sessions {
            let next_hop = self.routes.find_next_hop(now, destination_index);
            for packet in session.take_packets(now) {
                let message = Message::Tunnel {
                    source_index: self.own_index,
                    destination_index,
                    remaining_hop_count: max_hop_count,
                    packet,
                };
                outputs.extend(next_hop.map(|peer| message.build_output(peer)));
            }
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (self.sessions.values().map(Session::poll_timeout))
            .chain(self.beacon_time)
            .min()
    }
}
