//! What services exchange about the operator's stop, whose protocol is in `nexbridge-commands`.

use crate::FleetTime;
use crate::keys::SignerKey;
use serde::{Deserialize, Serialize};

/// The effect of a stop or a release. The default is that of a fleet that has never been stopped.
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
