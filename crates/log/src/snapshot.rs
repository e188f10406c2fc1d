//! Replaces the commands of a committed prefix of the log with the state that results from them.
//!
//! The outline is never compacted, so elections, recovery and the matching of logs do not depend on snapshots. A
//! replica sends one only instead of a command that it cannot read.

use crate::outline::{Outline, Position};
use serde::{Deserialize, Serialize};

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
