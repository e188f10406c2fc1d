//! The effect of the operator's stops and releases on a node, and what judges their keys.

use crate::keys::SignerKey;
use serde::{Deserialize, Serialize};

/// The default is that of a fleet that has never been stopped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct StopState {
    /// The highest rank of a release. Setpoints with a lower one stay void.
    pub sequence: u64,
    pub is_stopped: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRemoval {
    pub key: SignerKey,
    /// The first revision that lacks `key`.
    pub revision: u64,
}

/// What a node's manifest updates show about the keys that sign and countersign orders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyHistory {
    /// Of the former operator keys.
    pub removals: Vec<KeyRemoval>,
    /// The `gateway_keys` of all revisions, without repetitions.
    pub gateway_keys: Vec<Vec<SignerKey>>,
    /// Whether a neighbor has announced a revision that the node lacks.
    pub is_incomplete: bool,
}

impl KeyHistory {
    pub fn is_removed(&self, key: &SignerKey) -> bool {
        self.removals.iter().any(|removal| removal.key == *key)
    }
}
