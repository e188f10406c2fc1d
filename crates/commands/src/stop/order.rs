//! What the operator signs to stop the fleet and to release it.

use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetTime, StopState};
use serde::{Deserialize, Serialize};

/// A stop or its release. It never expires and needs no gateway majority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopOrder {
    pub fleet_id: [u8; 16],
    pub state: StopState,
    pub issued_at: FleetTime,
    /// One of the manifest's `operator_keys`.
    pub operator_key: SignerKey,
}

impl StopOrder {
    /// Whether this order follows `other` both in sequence and in fleet time. Clients choose the sequence,
    /// and gateways check the time. If neither of two orders supersedes the other, a stop prevails.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.state > other.state && self.issued_at >= other.issued_at
            || self.state == other.state && self.issued_at > other.issued_at
    }
}

impl Signable for StopOrder {
    const DOMAIN: &'static str = "nexbridge stop v1\0";
}

/// The operator's statement that it gives `order` when one gateway's clock reads `gateway_time`. It shows
/// a gateway without the fleet time that a stop with the date of another clock is no replay.
#[derive(Clone, Debug, Serialize)]
pub struct StopConfirmation {
    pub order: StopOrder,
    pub gateway_time: FleetTime,
    /// Whether a gateway that holds the command has supplied the date of `order`.
    pub uses_majority_time: bool,
}

impl Signable for StopConfirmation {
    const DOMAIN: &'static str = "nexbridge stop confirmation v1\0";
}
