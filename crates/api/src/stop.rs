//! The bodies that concern stops and releases.

use crate::request::{convert_field, define_request};
use nexbridge_commands::{OrderId, Release, StopOrder};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

define_request! {
    /// A stop, and the operator's Ed25519 signature over it.
    StopRequest for StopOrder at "v1/stop" {
        /// A number below 2^63 that no earlier stop has had, such as a random one. A repeated stop has no effect.
        sequence: u64 => sequence,
        /// Must be true.
        is_stopped: bool => is_stopped,
        /// The time of signing, by any clock.
        issued_at_ms: u64 => issued_at,
    }
}

/// The ID of a stop, in hexadecimal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
pub struct StopId(#[serde(with = "hex")] pub [u8; 16]);

convert_field!(StopId, OrderId, |id| StopId(id.0), id.into());

impl From<StopId> for OrderId {
    fn from(id: StopId) -> Self {
        Self(id.0)
    }
}

define_request! {
    /// A release, and the operator's Ed25519 signature over it.
    ReleaseRequest for Release at "v1/stop/release" {
        /// Setpoints with a lower rank stay void. It is a ticket's `mesh_time_ms` times 1,000, and above its `highest_rank`.
        sequence: u64 => sequence,
        /// The stops that it ends, from the status's `stops`. At most 256.
        stop_ids: Vec<StopId> => stop_ids,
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
