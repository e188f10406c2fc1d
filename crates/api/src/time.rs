//! The bodies that concern the fleet time and its anchor.

use ed25519_dalek::Signature;
use nexbridge_commands::AnchorOrder;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{FleetTime, MeshTime, Signed};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// How the fleet time compares with the wall clocks of the gateway and its neighbors. An error is the time of those
/// clocks minus the fleet time. A clock that is known to be wrong does not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClockStatus {
    /// Whether agreeing clocks or the operator have set the fleet time. Until then it is an estimate, and no interval ends.
    pub is_anchored: bool,
    /// Null unless the clocks agree.
    pub agreed_error_ms: Option<i64>,
    /// The median of the gateways' clocks.
    pub gateway_error_ms: Option<i64>,
    /// The median of the sites' clocks.
    pub site_error_ms: Option<i64>,
}

/// A new anchor of the fleet time, and the operator's Ed25519 signature over it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AnchorRequest {
    /// The ID of the fleet, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
    pub fleet_id: [u8; 16],
    /// The current mesh time, from a ticket.
    pub mesh_time_ms: u64,
    /// The UTC of that instant.
    pub fleet_time_ms: u64,
    /// The signer's Ed25519 public key, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    pub operator_key: [u8; 32],
    /// The Ed25519 signature, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
    pub signature: [u8; 64],
}

impl From<&Signed<AnchorOrder>> for AnchorRequest {
    fn from(Signed { value, signature }: &Signed<AnchorOrder>) -> Self {
        Self {
            fleet_id: value.fleet_id,
            mesh_time_ms: value.mesh_time.0,
            fleet_time_ms: value.fleet_time.0,
            operator_key: value.operator_key.0,
            signature: signature.to_bytes(),
        }
    }
}

impl From<AnchorRequest> for Signed<AnchorOrder> {
    fn from(request: AnchorRequest) -> Self {
        Self {
            value: AnchorOrder {
                fleet_id: request.fleet_id,
                mesh_time: MeshTime(request.mesh_time_ms),
                fleet_time: FleetTime(request.fleet_time_ms),
                operator_key: SignerKey(request.operator_key),
            },
            signature: Signature::from_bytes(&request.signature),
        }
    }
}
