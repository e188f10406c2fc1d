//! The bodies that concern stops and releases.

use ed25519_dalek::Signature;
use nexbridge_commands::{OrderId, Release, StopOrder};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{FleetTime, Signed};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A stop, and the operator's Ed25519 signature over it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StopRequest {
    /// The ID of the fleet, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
    pub fleet_id: [u8; 16],
    /// A number below 2^63 that no earlier stop has had, such as a random one. A repeated stop has no effect.
    pub sequence: u64,
    /// Must be true.
    pub is_stopped: bool,
    /// The time of signing, by any clock.
    pub issued_at_ms: u64,
    /// The signer's Ed25519 public key, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    pub operator_key: [u8; 32],
    /// The Ed25519 signature, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
    pub signature: [u8; 64],
}

impl From<&Signed<StopOrder>> for StopRequest {
    fn from(Signed { value, signature }: &Signed<StopOrder>) -> Self {
        Self {
            fleet_id: value.fleet_id,
            sequence: value.sequence,
            is_stopped: value.is_stopped,
            issued_at_ms: value.issued_at.0,
            operator_key: value.operator_key.0,
            signature: signature.to_bytes(),
        }
    }
}

impl From<StopRequest> for Signed<StopOrder> {
    fn from(request: StopRequest) -> Self {
        Self {
            value: StopOrder {
                fleet_id: request.fleet_id,
                sequence: request.sequence,
                is_stopped: request.is_stopped,
                issued_at: FleetTime(request.issued_at_ms),
                operator_key: SignerKey(request.operator_key),
            },
            signature: Signature::from_bytes(&request.signature),
        }
    }
}

/// The ID of a stop, in hexadecimal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
pub struct StopId(#[serde(with = "hex")] pub [u8; 16]);

impl From<StopId> for OrderId {
    fn from(id: StopId) -> Self {
        Self(id.0)
    }
}

/// A release, and the operator's Ed25519 signature over it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReleaseRequest {
    /// The ID of the fleet, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
    pub fleet_id: [u8; 16],
    /// Setpoints with a lower rank stay void. It is a ticket's `mesh_time_ms` times 1,000, and above its `highest_rank`.
    pub sequence: u64,
    /// The stops that it ends, from the status's `stops`. At most 256.
    pub stop_ids: Vec<StopId>,
    /// The signer's Ed25519 public key, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    pub operator_key: [u8; 32],
    /// The Ed25519 signature, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
    pub signature: [u8; 64],
}

impl From<&Signed<Release>> for ReleaseRequest {
    fn from(Signed { value, signature }: &Signed<Release>) -> Self {
        Self {
            fleet_id: value.fleet_id,
            sequence: value.sequence,
            stop_ids: value.stop_ids.iter().map(|id| StopId(id.0)).collect(),
            operator_key: value.operator_key.0,
            signature: signature.to_bytes(),
        }
    }
}

impl From<ReleaseRequest> for Signed<Release> {
    fn from(request: ReleaseRequest) -> Self {
        Self {
            value: Release {
                fleet_id: request.fleet_id,
                sequence: request.sequence,
                stop_ids: request.stop_ids.into_iter().map(OrderId::from).collect(),
                operator_key: SignerKey(request.operator_key),
            },
            signature: Signature::from_bytes(&request.signature),
        }
    }
}

/// A stop that a gateway holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActiveStop {
    /// The name of the stop in a release.
    pub id: StopId,
    /// That of its request.
    pub sequence: u64,
    /// The fleet time at which a gateway accepted it.
    pub issued_at_ms: u64,
    /// How long this gateway has held it, on a monotonic clock. It is too high after a restart.
    pub age_ms: u64,
    /// The key that has signed it, in hexadecimal.
    pub operator_key: String,
    /// Whether the manifest no longer lists `operator_key`. The stop holds nevertheless.
    pub is_key_removed: bool,
    /// Whether a release has ended it that no gateway majority has confirmed yet.
    pub is_released: bool,
}

impl ActiveStop {
    /// Names the key by its first digits.
    pub fn describe_key(&self) -> String {
        let kind = if self.is_key_removed {
            "removed key"
        } else {
            "key"
        };
        format!("the {kind} {:.8}", self.operator_key)
    }
}
