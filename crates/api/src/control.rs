//! The bodies that concern who has control.

use ed25519_dalek::Signature;
use nexbridge_commands::HandBack;
use nexbridge_types::Signed;
use nexbridge_types::keys::SignerKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Control {
    /// Every client may command the power.
    #[default]
    Remote,
    /// A setpoint without `is_remote` has locked out those with it, such as the IEC 104 station's, until a hand-back.
    Manual,
}

/// A hand-back of control, and the operator's Ed25519 signature over it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct HandBackRequest {
    /// The ID of the fleet, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
    pub fleet_id: [u8; 16],
    /// A ticket's `mesh_time_ms` times 1,000, and above its `highest_rank`.
    pub sequence: u64,
    /// The signer's Ed25519 public key, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    pub operator_key: [u8; 32],
    /// The Ed25519 signature, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
    pub signature: [u8; 64],
}

impl From<&Signed<HandBack>> for HandBackRequest {
    fn from(Signed { value, signature }: &Signed<HandBack>) -> Self {
        Self {
            fleet_id: value.fleet_id,
            sequence: value.sequence,
            operator_key: value.operator_key.0,
            signature: signature.to_bytes(),
        }
    }
}

impl From<HandBackRequest> for Signed<HandBack> {
    fn from(request: HandBackRequest) -> Self {
        Self {
            value: HandBack {
                fleet_id: request.fleet_id,
                sequence: request.sequence,
                operator_key: SignerKey(request.operator_key),
            },
            signature: Signature::from_bytes(&request.signature),
        }
    }
}
