//! Derives the history of the operator and gateway keys from consecutive updates.

use super::delta::ManifestUpdate;
use crate::build::FIRST_REVISION;
use nexbridge_types::FleetParameters;
use nexbridge_types::stop::{KeyHistory, KeyRemoval};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct KeyTracker {
    pub history: KeyHistory,
    /// Of the newest recorded revision. No update has those of the first one.
    parameters: Option<FleetParameters>,
}

impl KeyTracker {
    pub fn new(installed: &FleetParameters) -> Self {
        Self {
            history: KeyHistory::default(),
            parameters: (installed.revision == FIRST_REVISION).then(|| installed.clone()),
        }
    }

    pub fn record_update(&mut self, update: &ManifestUpdate) {
        let new = &update.parameters;
        let old = self.parameters.replace(new.clone());
        let old_keys = old.iter().flat_map(|old| &old.operator_keys);
        for &key in old_keys.chain(&update.removed_operator_keys) {
            if !self.history.is_removed(&key) {
                let revision = new.revision;
                self.history.removals.push(KeyRemoval { key, revision });
            }
        }
        (self.history.removals).retain(|removal| !new.operator_keys.contains(&removal.key));
        for parameters in old.iter().chain([new]) {
            if !self.history.gateway_keys.contains(&parameters.gateway_keys) {
                self.history
                    .gateway_keys
                    .push(parameters.gateway_keys.clone());
            }
        }
    }
}
