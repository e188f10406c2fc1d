//! Saves and restores the charge and meters of a server's batteries.

use super::BatteryServer;
use crate::model::SavedState;
use nexbridge_fleet::files::replace_file_with_mode;
use nexbridge_types::NodeId;
use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::Path;

type SavedStates = BTreeMap<NodeId, SavedState>;

impl BatteryServer {
    /// Replaces `path` atomically: after a power loss it holds this state or an earlier one.
    pub(super) fn save_state(&self, path: &Path) -> io::Result<()> {
        let mut states = SavedStates::new();
        for (mut shard, now) in self.state.lock_each_shard() {
            states.extend(shard.save_states(now));
        }
        replace_file_with_mode(path, &serde_json::to_vec(&states)?, 0o644)
    }

    /// Does nothing if `path` does not exist. The file must list exactly this server's sites.
    pub(super) fn restore_state(&self, path: &Path) -> io::Result<()> {
        let states: SavedStates = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            bytes => serde_json::from_slice(&bytes?)?,
        };
        if states.len() != self.devices.len()
            || self
                .devices
                .iter()
                .any(|device| !states.contains_key(&device.site_id))
        {
            return Err(io::Error::other(
                "it was saved for a different set of sites",
            ));
        }
        for (mut shard, now) in self.state.lock_each_shard() {
            shard.restore_states(now, |site_id| states[&site_id]);
        }
        Ok(())
    }
}
