//! The routes between gateways whose direct link is down.
//!
//! Such a gateway floods a beacon, and the neighbor from which it first arrives leads to that gateway.

use crate::{FleetId, GatewayKeys};
use nexbridge_types::signed::Signable;
use nexbridge_types::{Instant, NodeId, Signed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) const BEACON_PERIOD: Duration = Duration::from_secs(1);
/// Outlasts a flood and some lost beacons.
const ROUTE_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Beacon {
    pub fleet_id: FleetId,
    pub gateway_index: u8,
    /// The gateway's [`Instant`]. After a reboot it is lower, and counts once the route has expired.
    pub sequence: u64,
}

impl Signable for Beacon {
    const DOMAIN: &'static str = "nexbridge gateway beacon v1\0";
}

struct GatewayRoute {
    next_hop: NodeId,
    sequence: u64,
    expires_at: Instant,
}

#[derive(Default)]
pub(crate) struct GatewayRoutes(BTreeMap<u8, GatewayRoute>);

impl GatewayRoutes {
    fn find_route(&self, now: Instant, gateway_index: u8) -> Option<&GatewayRoute> {
        (self.0.get(&gateway_index)).filter(|route| now < route.expires_at)
    }

    pub fn find_next_hop(&self, now: Instant, gateway_index: u8) -> Option<NodeId> {
        Some(self.find_route(now, gateway_index)?.next_hop)
    }

    /// Returns whether the beacon from `peer` is new and genuine.
    pub fn accept_beacon(
        &mut self,
        now: Instant,
        peer: NodeId,
        signed: &Signed<Beacon>,
        (fleet_id, keys): (FleetId, &GatewayKeys),
    ) -> bool {
        let Beacon {
            gateway_index,
            sequence,
            ..
        } = signed.value;
        let is_accepted = (self.find_route(now, gateway_index))
            .is_none_or(|route| route.sequence < sequence)
            && signed.value.fleet_id == fleet_id
            && (keys.0.iter())
                .any(|(index, key)| *index == gateway_index && signed.is_signed_by(key));
        if is_accepted {
            let route = GatewayRoute {
                next_hop: peer,
                sequence,
                expires_at: now + ROUTE_LIFETIME,
            };
            self.0.insert(gateway_index, route);
        }
        is_accepted
    }
}
