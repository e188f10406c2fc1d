//! Consecutive entries of a log, as a replica reads and sends them.

use crate::outline::{Marker, Position};
use crate::snapshot::CompactedPrefix;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Suffix {
    /// It ends at `previous`, and replaces the requested commands that the sender no longer has.
    pub prefix: Option<Box<CompactedPrefix>>,
    pub previous: Position,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Entry {
    Marker(Marker),
    Command(#[serde(with = "serde_bytes")] Vec<u8>),
}

impl Entry {
    pub fn get_marker(&self) -> Option<Marker> {
        match self {
            Self::Marker(marker) => Some(*marker),
            Self::Command(_) => None,
        }
    }
}

impl Suffix {
    pub fn is_empty(&self) -> bool {
        self.prefix.is_none() && self.entries.is_empty()
    }

    /// Returns the bytes of its commands.
    pub fn compute_length(&self) -> usize {
        let get_length = |entry: &Entry| match entry {
            Entry::Marker(_) => 0,
            Entry::Command(command) => command.len(),
        };
        self.entries.iter().map(get_length).sum()
    }

    pub fn get_last_position(&self) -> Position {
        self.entries
            .iter()
            .fold(self.previous, |position, entry| Position {
                term: match entry {
                    Entry::Marker(Marker::Term(term)) => *term,
                    _ => position.term,
                },
                index: position.index.saturating_add(1),
            })
    }
}
