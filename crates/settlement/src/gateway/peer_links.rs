//! Carries the pool's messages to and from the other gateways and the inlets, on a [`BulkLink`] to each.

use super::inlet_links::InletLinks;
use super::tunnels::Tunnels;
use crate::transport::message::{Message, TRANSPORT_TAG, decode_tagged};
use crate::transport::routes::{UNREACHABLE, compute_standby_distance};
use nexbridge_protocol::bulk::{BulkLink, find_bulk_sender};
use nexbridge_protocol::{MAX_DATAGRAM_LENGTH, Transmit};
use nexbridge_types::{
    Instant, Manifest, NodeId, NodeManifest, SecretKey, ServiceEvent, ServiceOutput,
};
use rand::CryptoRng;
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

/// Which part of a gateway takes an event of the node's settlement channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    Pool,
    PeerLinks,
    Both,
}

impl Recipient {
    /// The pool learns of the other gateways only from [`PeerLinks::poll_event`].
    pub fn select(event: &ServiceEvent) -> Self {
        match event {
            ServiceEvent::LinkUp { peer, .. }
            | ServiceEvent::LinkDown { peer }
            | ServiceEvent::Message { peer, .. }
                if peer.is_gateway() =>
            {
                Self::PeerLinks
            }
            ServiceEvent::LinkUp { .. }
            | ServiceEvent::LinkDown { .. }
            | ServiceEvent::ManifestChanged(_) => Self::Both,
            ServiceEvent::Message { payload, .. } => match decode_tagged(TRANSPORT_TAG, payload) {
                Some(Message::Beacon(_) | Message::Tunnel { .. }) => Self::PeerLinks,
                _ => Self::Pool,
            },
            _ => Self::Pool,
        }
    }
}

/// It never waits for the disk, so a gateway process runs it on a thread and a socket of its own.
///
/// After any input, and at [`Self::poll_timeout`], the caller drains [`Self::poll_transmit`], and then
/// [`Self::poll_mesh_output`] and [`Self::poll_event`].
pub struct PeerLinks {
    manifest: NodeManifest,
    secret: SecretKey,
    entropy: Box<dyn CryptoRng + Send>,
    links: BTreeMap<NodeId, BulkLink>,
    inlets: InletLinks,
    /// The one from which `inlets` are.
    fleet: Option<Arc<Manifest>>,
    tunnels: Tunnels,
    /// Those that no link has caused.
    events: VecDeque<ServiceEvent>,
    mesh_outputs: VecDeque<ServiceOutput>,
}

impl PeerLinks {
    /// `entropy` is like that of [`nexbridge_protocol::Node::new`].
    pub fn new(
        now: Instant,
        manifest: &NodeManifest,
        secret: &SecretKey,
        entropy: impl CryptoRng + Send + 'static,
    ) -> Self {
        let mut peer_links = Self {
            manifest: manifest.clone(),
            secret: secret.clone(),
            entropy: Box::new(entropy),
            links: BTreeMap::new(),
            inlets: InletLinks::default(),
            fleet: None,
            tunnels: Tunnels::new(manifest.member.id, secret),
            events: VecDeque::new(),
            mesh_outputs: VecDeque::new(),
        };
        peer_links.apply_manifest(now, manifest);
        peer_links
    }

    fn apply_manifest(&mut self, now: Instant, manifest: &NodeManifest) {
        self.manifest = manifest.clone();
        let mut previous_links = std::mem::take(&mut self.links);
        for peer in (manifest.neighbors.iter()).filter(|member| member.id.is_gateway()) {
            let mut link = previous_links.remove(&peer.id).unwrap_or_else(|| {
                BulkLink::new(now, (manifest, &self.secret), peer, &mut self.entropy)
            });
            let level = manifest.parameters.protocol_level;
            link.apply_manifest(now, peer, level, &mut self.entropy);
            self.links.insert(peer.id, link);
        }
        let removed_peers = previous_links.into_keys();
        (self.events).extend(removed_peers.map(|peer| ServiceEvent::LinkDown { peer }));
    }

    /// Takes [`super::Pool::get_manifest`], before the outputs of each step.
    pub fn set_fleet(&mut self, now: Instant, fleet: &Arc<Manifest>) {
        if (self.fleet.as_ref()).is_some_and(|other| Arc::ptr_eq(other, fleet)) {
            return;
        }
        self.fleet = Some(fleet.clone());
        let inlets = fleet.list_inlets(self.manifest.member.id);
        self.inlets.set_inlets(
            now,
            (&inlets, fleet.parameters.protocol_level),
            |inlet, rng| BulkLink::new(now, (&self.manifest, &self.secret), inlet, rng),
            &mut self.entropy,
        );
    }

    /// Sends the inlets to the other gateways while the pool waits for its disk, and has it greet them afterwards.
    pub fn set_pool_blocked(&mut self, now: Instant, is_blocked: bool) {
        for peer in self.inlets.list_up_inlets() {
            if is_blocked {
                self.send_output(now, Message::Distance(UNREACHABLE).build_output(peer));
            } else {
                self.events.push_back(ServiceEvent::LinkUp {
                    peer,
                    is_new_session: false,
                });
            }
        }
    }

    /// Takes the node's events for which [`Recipient::select`] names it.
    pub fn handle_mesh_event(&mut self, now: Instant, event: &ServiceEvent) {
        match *event {
            ServiceEvent::LinkUp { peer, .. } => self.tunnels.set_link_state(peer, true),
            ServiceEvent::LinkDown { peer } => self.tunnels.set_link_state(peer, false),
            ServiceEvent::ManifestChanged(ref manifest) => self.apply_manifest(now, manifest),
            ServiceEvent::Message { peer, ref payload } => {
                match decode_tagged(TRANSPORT_TAG, payload) {
                    Some(Message::Beacon(beacon)) => {
                        (self.tunnels).handle_beacon(now, peer, &beacon, &self.manifest.parameters)
                    }
                    Some(Message::Tunnel { packet, .. }) => {
                        self.handle_datagram(now, None, &packet)
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    /// Takes any bytes. `source` is `None` if sites have carried them.
    pub fn handle_datagram(&mut self, now: Instant, source: Option<SocketAddr>, datagram: &[u8]) {
        if let Some(peer) = find_bulk_sender(datagram)
            && let Some(link) =
                (self.links.get_mut(&peer)).or_else(|| self.inlets.find_link(now, peer))
            && let Err(error) = link.handle_datagram(now, source, datagram, &mut self.entropy)
        {
            log::trace!("dropping a bulk datagram from {peer}: {error}");
        }
    }

    /// Takes an output of the pool. Returns it if it is for an entry site.
    pub fn send_output(&mut self, now: Instant, output: ServiceOutput) -> Option<ServiceOutput> {
        match output {
            ServiceOutput::Send { peer, payload } if peer.is_gateway() => {
                self.links.get_mut(&peer)?.send_message(payload);
            }
            ServiceOutput::SendReliable { peer, payload } if peer.is_gateway() => {
                (self.links.get_mut(&peer)?).send_reliable_message(
                    now,
                    &payload,
                    &mut self.entropy,
                );
            }
            ServiceOutput::SendReliable { peer, ref payload } => {
                let Some(link) = self.inlets.find_link(now, peer) else {
                    return Some(output);
                };
                link.send_reliable_message(now, payload, &mut self.entropy);
            }
            output => return Some(output),
        }
        None
    }

    /// Starts a new session with every gateway. A pool that replaces a failed one needs that, because the peers
    /// would otherwise wait for ever for the answers to the reliable messages that its predecessor has discarded.
    pub fn restart_sessions(&mut self, now: Instant) {
        for link in self.links.values_mut() {
            link.replace_link(now, &mut self.entropy);
        }
    }

    /// Takes [`super::Pool::awaits_gateways`].
    pub fn set_awaits_gateways(&mut self, awaits_gateways: bool) {
        self.tunnels.awaits_gateways = awaits_gateways;
    }

    /// Writes the next datagram for the socket to the start of `datagram`.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        datagram: &mut [u8; MAX_DATAGRAM_LENGTH],
    ) -> Option<Transmit> {
        let parameters = &self.manifest.parameters;
        for (&peer, link) in &mut self.links {
            let next_hop = self.tunnels.find_next_hop(now, peer);
            link.set_relayed(next_hop.is_some());
            if now >= link.poll_timeout() {
                link.handle_timeout(now, &mut self.entropy);
            }
            while let Some((destination, length)) = link.poll_transmit(now, datagram) {
                if let Some(next_hop) = next_hop {
                    let message = Message::Tunnel {
                        destination_index: peer.get_gateway_index()?,
                        remaining_hop_count: 2 * compute_standby_distance(parameters),
                        packet: datagram[..length].to_vec(),
                    };
                    self.mesh_outputs.push_back(message.build_output(next_hop));
                } else if let Some(destination) = destination {
                    return Some(Transmit {
                        peer,
                        destination,
                        length,
                    });
                }
            }
        }
        (self.mesh_outputs).extend(self.tunnels.poll_beacons(now, parameters));
        self.inlets.poll_transmit(now, datagram, &mut self.entropy)
    }

    /// Returns the next message for a site, which the node sends.
    pub fn poll_mesh_output(&mut self) -> Option<ServiceOutput> {
        self.mesh_outputs.pop_front()
    }

    /// Returns the next event for the pool.
    pub fn poll_event(&mut self) -> Option<ServiceEvent> {
        (self.events.pop_front())
            .or_else(|| self.links.values_mut().find_map(BulkLink::poll_event))
            .or_else(|| self.inlets.events.pop_front())
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let link_timeouts = self.links.values().map(BulkLink::poll_timeout);
        (link_timeouts.chain(self.tunnels.poll_timeout()))
            .chain(self.inlets.poll_timeout())
            .min()
    }
}
