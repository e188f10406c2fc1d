//! The bodies that concern limits on power.

use ed25519_dalek::Signature;
use nexbridge_commands::{LimitOrder, LimitRelease, OrderId};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::limit::{self, Limit};
use nexbridge_types::{FleetTime, Power, Signed};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The quantity that a limit bounds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LimitKind {
    /// The power that the fleet's sites move into each other.
    #[default]
    Circulating,
}

/// What a limit bounds, and when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LimitTerms {
    /// The bounded quantity.
    pub kind: LimitKind,
    /// Its largest magnitude, from 0.
    pub power_w: i64,
    /// The fleet time by which it binds. Null means at once.
    #[serde(default)]
    pub starts_at_ms: Option<u64>,
    /// The fleet time at which it ends. Null means at its release.
    #[serde(default)]
    pub ends_at_ms: Option<u64>,
}

impl From<Limit> for LimitTerms {
    fn from(limit: Limit) -> Self {
        Self {
            kind: match limit.kind {
                limit::LimitKind::Circulating => LimitKind::Circulating,
            },
            power_w: limit.power.0,
            starts_at_ms: limit.starts_at.map(|time| time.0),
            ends_at_ms: limit.ends_at.map(|time| time.0),
        }
    }
}

impl From<LimitTerms> for Limit {
    fn from(terms: LimitTerms) -> Self {
        Self {
            kind: match terms.kind {
                LimitKind::Circulating => limit::LimitKind::Circulating,
            },
            power: Power(terms.power_w),
            starts_at: terms.starts_at_ms.map(FleetTime),
            ends_at: terms.ends_at_ms.map(FleetTime),
        }
    }
}

/// A limit, and the operator's Ed25519 signature over it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LimitRequest {
    /// The ID of the fleet, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
    pub fleet_id: [u8; 16],
    /// A number below 2^63 that no earlier limit has had, such as a random one. A repeated limit has no effect.
    pub nonce: u64,
    /// What it bounds, and when.
    pub limit: LimitTerms,
    /// The signer's Ed25519 public key, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    pub operator_key: [u8; 32],
    /// The Ed25519 signature, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
    pub signature: [u8; 64],
}

impl From<&Signed<LimitOrder>> for LimitRequest {
    fn from(Signed { value, signature }: &Signed<LimitOrder>) -> Self {
        Self {
            fleet_id: value.fleet_id,
            nonce: value.nonce,
            limit: value.limit.into(),
            operator_key: value.operator_key.0,
            signature: signature.to_bytes(),
        }
    }
}

impl From<LimitRequest> for Signed<LimitOrder> {
    fn from(request: LimitRequest) -> Self {
        Self {
            value: LimitOrder {
                fleet_id: request.fleet_id,
                nonce: request.nonce,
                limit: request.limit.into(),
                operator_key: SignerKey(request.operator_key),
            },
            signature: Signature::from_bytes(&request.signature),
        }
    }
}

/// The ID of a limit, in hexadecimal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
pub struct LimitId(#[serde(with = "hex")] pub [u8; 16]);

/// A release of limits, and the operator's Ed25519 signature over it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LimitReleaseRequest {
    /// The ID of the fleet, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
    pub fleet_id: [u8; 16],
    /// The limits that it ends, from the status's `limits`. From 1 to 256.
    pub limit_ids: Vec<LimitId>,
    /// The signer's Ed25519 public key, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    pub operator_key: [u8; 32],
    /// The Ed25519 signature, in hexadecimal.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
    pub signature: [u8; 64],
}

impl From<&Signed<LimitRelease>> for LimitReleaseRequest {
    fn from(Signed { value, signature }: &Signed<LimitRelease>) -> Self {
        Self {
            fleet_id: value.fleet_id,
            limit_ids: value.limit_ids.iter().map(|id| LimitId(id.0)).collect(),
            operator_key: value.operator_key.0,
            signature: signature.to_bytes(),
        }
    }
}

impl From<LimitReleaseRequest> for Signed<LimitRelease> {
    fn from(request: LimitReleaseRequest) -> Self {
        Self {
            value: LimitRelease {
                fleet_id: request.fleet_id,
                limit_ids: request.limit_ids.iter().map(|id| OrderId(id.0)).collect(),
                operator_key: SignerKey(request.operator_key),
            },
            signature: Signature::from_bytes(&request.signature),
        }
    }
}

/// How far a limit has taken effect, as one gateway knows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LimitState {
    /// It starts later.
    Scheduled,
    /// Some sites may still exceed it.
    #[default]
    Pending,
    /// It binds at the reachable sites. Others have been unreachable since before the fleet had any limit, and may
    /// balance among themselves.
    Partial,
    /// It binds at every site, reachable or not.
    Delivered,
    /// Its time is over.
    Expired,
    /// A release has ended it that no gateway majority has confirmed yet.
    Released,
}

/// A limit that a gateway holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActiveLimit {
    /// The name of the limit in a release.
    pub id: LimitId,
    /// Those of its request.
    pub limit: LimitTerms,
    /// How far it has taken effect.
    pub state: LimitState,
    /// The key that has signed it, in hexadecimal.
    pub operator_key: String,
    /// Whether the manifest no longer lists `operator_key`. The limit holds nevertheless.
    pub is_key_removed: bool,
}

impl ActiveLimit {
    pub fn applies(&self) -> bool {
        use LimitState::*;
        matches!(self.state, Pending | Partial | Delivered)
    }
}
