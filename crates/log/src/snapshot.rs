//! Replaces the commands of a committed prefix of the log with the state that results from them.
//!
//! The outline is never compacted, so elections, recovery and the matching of logs do not depend on snapshots. A
//! replica sends one only instead of a command that it cannot read.

use crate::context::Context;
use crate::outline::{Outline, Position};
use crate::storage::Storage;
use serde::{Deserialize, Serialize};
use std::io;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshot {
    /// Of the last entry that it covers, which is committed.
    pub position: Position,
    /// Opaque to the log. It must fit a message, so it names a large state instead of containing it.
    #[serde(with = "serde_bytes")]
    pub content: Vec<u8>,
}

/// A snapshot in a message. Its position is the end of `outline`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct CompactedPrefix {
    pub outline: Outline,
    #[serde(with = "serde_bytes")]
    pub content: Vec<u8>,
}

impl CompactedPrefix {
    pub fn new(outline: &Outline, snapshot: &Snapshot) -> Self {
        let mut outline = outline.clone();
        outline.truncate(snapshot.position.index);
        Self {
            outline,
            content: snapshot.content.clone(),
        }
    }
}

/// Returns 0 if there is no snapshot.
pub(crate) fn get_snapshot_index(storage: &impl Storage) -> u64 {
    (storage.get_snapshot()).map_or(0, |snapshot| snapshot.position.index)
}

impl Context {
    /// Returns whether `prefix` has replaced the log. An entry that conflicts with a committed one, or follows
    /// such an entry, can never be committed.
    pub fn install_prefix(
        &mut self,
        prefix: &CompactedPrefix,
        storage: &mut impl Storage,
    ) -> io::Result<bool> {
        let position = prefix.outline.get_last_position();
        let is_replaced = !self.state.outline.contains(position);
        if is_replaced {
            self.state.outline.clone_from(&prefix.outline);
            storage.write_state(&self.state)?;
        }
        if position.index > get_snapshot_index(storage) {
            storage.write_snapshot(Snapshot {
                position,
                content: prefix.content.clone(),
            })?;
        }
        Ok(is_replaced)
    }
}
