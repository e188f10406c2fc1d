//! Derives the history of the operator and gateway keys from consecutive updates.

use super::delta::ManifestUpdate;
use crate::build::FIRST_REVISION;
use nexbridge_types::FleetParameters;
use nexbridge_types::manifest::RevisionKind;
use nexbridge_types::stop::{KeyHistory, KeyRemoval};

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
        let (new, time) = (&update.parameters, update.record.map(|record| record.time));
        let old = self.parameters.replace(new.clone());
        let old_keys = old.iter().flat_map(|old| &old.operator_keys);
        for key in old_keys.chain(&update.removed_operator_keys) {
            if !self.history.is_removed(key) {
                self.history.removals.push(KeyRemoval {
                    key: *key,
                    revision: new.revision,
                    time,
                });
            }
        }
        (self.history.removals).retain(|removal| !new.operator_keys.contains(&removal.key));
        if let Some(RevisionKind::Publication { first_revision }) =
            update.record.map(|record| record.kind)
        {
            // A removal without a time may have been published long before, by an earlier release.
            for removal in &mut self.history.removals {
                if removal.revision >= first_revision && removal.time.is_some() {
                    removal.time = time;
                }
            }
        }
        let mut changed_ids =
            (update.members.iter().map(|member| &member.id)).chain(&update.removed_members);
        if changed_ids.any(|id| id.is_gateway())
            && old.is_none_or(|old| old.gateway_keys != new.gateway_keys)
        {
            self.history.gateways_changed_at = time;
        }
    }
}
