//! What an operator signs in order to set the fleet time.

use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetTime, MeshTime};
use serde::Serialize;

/// States that `fleet_time` is the UTC of `mesh_time`. Gateways take it only while `mesh_time` is recent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AnchorOrder {
    pub fleet_id: [u8; 16],
    pub mesh_time: MeshTime,
    pub fleet_time: FleetTime,
    pub operator_key: SignerKey,
}

impl Signable for AnchorOrder {
    const DOMAIN: &'static str = "nexbridge time v1\0";
}
