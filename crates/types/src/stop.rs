//! The operator's stop, which idles every battery until it is released.

use crate::FleetTime;
use crate::keys::SignerKey;
use crate::signed::Signable;
use serde::{Deserialize, Serialize};

/// The effect of a [`StopOrder`]. The default is that of a fleet that has never been stopped.
/// A stop outranks a release with the same sequence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StopState {
    /// Orders and setpoints share one sequence space.
    pub sequence: u64,
    /// False for a release.
    pub is_stopped: bool,
}

impl StopState {
    /// Whether a setpoint with `sequence` may be delivered. A release revives no earlier setpoint.
    pub fn permits_setpoint(self, sequence: u64) -> bool {
        !self.is_stopped && sequence >= self.sequence
    }
}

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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyRemoval {
    pub key: SignerKey,
    /// The first revision that lacks `key`.
    pub revision: u64,
    /// When that revision was published, or else signed. Revisions of releases up to 0.2.0 have no time.
    pub time: Option<FleetTime>,
}

/// What a node's manifest updates show about the keys that sign and countersign orders.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyHistory {
    /// Of the former operator keys.
    pub removals: Vec<KeyRemoval>,
    /// The time of the newest revision that may have changed the gateways or their keys.
    pub gateways_changed_at: Option<FleetTime>,
    /// Whether a neighbor has announced a revision that the node lacks.
    pub is_incomplete: bool,
}

impl KeyHistory {
    pub fn find_removal(&self, key: &SignerKey) -> Option<&KeyRemoval> {
        self.removals.iter().find(|removal| removal.key == *key)
    }

    pub fn is_removed(&self, key: &SignerKey) -> bool {
        self.find_removal(key).is_some()
    }

    pub fn find_removal_time(&self, key: &SignerKey) -> Option<FleetTime> {
        self.find_removal(key)?.time
    }
}
