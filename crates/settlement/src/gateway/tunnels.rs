//! Finds routes through the sites to the gateways to which the direct link is down.
//!
//! The sites relay the datagrams of the same encrypted session, so none of them queues anything.

use crate::GatewayKeys;
use crate::transport::gateway_routes::{BEACON_PERIOD, Beacon, GatewayRoutes};
use crate::transport::message::Message;
use ed25519_dalek::{Signer, SigningKey};
use nexbridge_types::signed::Signable;
use nexbridge_types::{
    FleetParameters, GatewaySet, Instant, NodeId, SecretKey, ServiceOutput, Signed,
};
use std::collections::BTreeSet;
use std::time::Duration;

/// Direct links come up within this time of a start.
const BEACON_DELAY: Duration = Duration::from_secs(3);

pub(super) struct Tunnels {
    own_index: u8,
    signing_key: SigningKey,
    /// The gateways whose mesh links are up, and this one.
    linked_gateways: GatewaySet,
    linked_sites: BTreeSet<NodeId>,
    /// Whether even a majority of direct links is not enough for the log.
    pub awaits_gateways: bool,
    routes: GatewayRoutes,
    /// `None` while this gateway needs no tunnel.
    beacon_time: Option<Instant>,
}

impl Tunnels {
    pub fn new(own_id: NodeId, secret: &SecretKey) -> Self {
        let own_index = own_id.get_gateway_index().expect("only gateways tunnel");
        Self {
            own_index,
            signing_key: secret.derive_signing_key(),
            linked_gateways: GatewaySet(1 << own_index),
            linked_sites: BTreeSet::new(),
            awaits_gateways: false,
            routes: GatewayRoutes::default(),
            beacon_time: None,
        }
    }

    pub fn set_link_state(&mut self, peer: NodeId, is_up: bool) {
        match peer.get_gateway_index() {
            Some(index) if is_up => self.linked_gateways.0 |= 1 << index,
            Some(index) => self.linked_gateways.0 &= !(1 << index),
            None if is_up => _ = self.linked_sites.insert(peer),
            None => _ = self.linked_sites.remove(&peer),
        }
    }

    /// Returns the site that leads to `gateway`, unless the direct link is up.
    pub fn find_next_hop(&self, now: Instant, gateway: NodeId) -> Option<NodeId> {
        let index = gateway.get_gateway_index()?;
        let next_hop = self.routes.find_next_hop(now, index);
        next_hop.filter(|_| !self.linked_gateways.contains_index(index))
    }

    pub fn handle_beacon(
        &mut self,
        now: Instant,
        peer: NodeId,
        beacon: &Signed<Beacon>,
        parameters: &FleetParameters,
    ) {
        let index = beacon.value.gateway_index;
        let is_new_route = self.routes.find_next_hop(now, index).is_none();
        let keys = GatewayKeys::new(parameters);
        if (self.routes).accept_beacon(now, peer, beacon, (parameters.fleet_id, &keys))
            && is_new_route
            && !self.linked_gateways.contains_index(index)
        {
            // The other gateway needs a route too.
            let time = self.beacon_time.map(|time| time.min(now + BEACON_PERIOD));
            self.beacon_time = time.or(Some(now));
        }
    }

    /// Returns a beacon for each neighboring site, if one is due.
    pub fn poll_beacons(
        &mut self,
        now: Instant,
        parameters: &FleetParameters,
    ) -> Vec<ServiceOutput> {
        let gateways = parameters.gateways;
        let has_tunnel = (gateways.iterate_indexes())
            .any(|index| (self.find_next_hop(now, NodeId::from_gateway_index(index))).is_some());
        let is_needed = !self.linked_gateways.is_majority_of(gateways)
            || (self.awaits_gateways && gateways.0 & !self.linked_gateways.0 != 0)
            || has_tunnel;
        self.beacon_time = is_needed.then(|| self.beacon_time.unwrap_or(now + BEACON_DELAY));
        if self.beacon_time.is_none_or(|time| now < time) {
            return Vec::new();
        }
        self.beacon_time = Some(now + BEACON_PERIOD);
        let value = Beacon {
            fleet_id: parameters.fleet_id,
            gateway_index: self.own_index,
            sequence: now.0,
        };
        let signature = self.signing_key.sign(&value.to_signed_bytes());
        let beacon = Message::Beacon(Signed { value, signature });
        Vec::from_iter(
            self.linked_sites
                .iter()
                .map(|site| beacon.build_output(*site)),
        )
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.beacon_time
    }
}
