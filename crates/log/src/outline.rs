//! The structure of a log without its commands.

use crate::voters::Voters;
use nexbridge_types::GatewaySet;
use noraft::{ClusterConfig, LogEntries, LogEntry, LogIndex, LogPosition, Term};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Identifies an entry, and with it every entry before it. A greater position belongs to a newer log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    pub term: u64,
    /// The first entry has index 1.
    pub index: u64,
}

impl From<LogPosition> for Position {
    fn from(position: LogPosition) -> Self {
        Self {
            term: position.term.get(),
            index: position.index.get(),
        }
    }
}

impl From<Position> for LogPosition {
    fn from(position: Position) -> Self {
        Self::new(Term::new(position.term), LogIndex::new(position.index))
    }
}

/// An entry that is not a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Marker {
    Term(u64),
    /// `next` is empty except during a change of the voters.
    Voters {
        current: GatewaySet,
        next: GatewaySet,
    },
}

impl Marker {
    pub fn from_raft_entry(entry: &LogEntry) -> Option<Self> {
        let to_set = |ids: &std::collections::BTreeSet<noraft::NodeId>| {
            GatewaySet(ids.iter().fold(0, |bits, id| bits | 1 << id.get()))
        };
        match entry {
            LogEntry::Term(term) => Some(Self::Term(term.get())),
            LogEntry::ClusterConfig(config) => Some(Self::Voters {
                current: to_set(&config.voters),
                next: to_set(&config.new_voters),
            }),
            LogEntry::Command => None,
        }
    }

    pub fn to_raft_entry(self) -> LogEntry {
        match self {
            Self::Term(term) => LogEntry::Term(Term::new(term)),
            Self::Voters { current, next } => LogEntry::ClusterConfig(build_config(current, next)),
        }
    }
}

pub(crate) fn to_raft_id(index: u8) -> noraft::NodeId {
    noraft::NodeId::new(index.into())
}

/// Every other gateway receives the log without a vote, so a new one can catch up before it gets one.
pub(crate) fn build_config(current: GatewaySet, next: GatewaySet) -> ClusterConfig {
    ClusterConfig {
        voters: current.iterate_indexes().map(to_raft_id).collect(),
        new_voters: next.iterate_indexes().map(to_raft_id).collect(),
        non_voters: GatewaySet(!(current.0 | next.0))
            .iterate_indexes()
            .map(to_raft_id)
            .collect(),
    }
}

/// Its size grows with the number of elections only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outline {
    last_index: u64,
    markers: BTreeMap<u64, Marker>,
}

impl Outline {
    pub fn get_last_position(&self) -> Position {
        self.get_position(self.last_index)
    }

    /// `index` must not exceed the last index.
    pub fn get_position(&self, index: u64) -> Position {
        assert!(index <= self.last_index, "index {index} is beyond the log");
        let term = self
            .markers
            .range(..=index)
            .rev()
            .find_map(|(_, marker)| match marker {
                Marker::Term(term) => Some(*term),
                Marker::Voters { .. } => None,
            });
        Position {
            term: term.unwrap_or(0),
            index,
        }
    }

    pub fn find_position(&self, index: u64) -> Option<Position> {
        (index <= self.last_index).then(|| self.get_position(index))
    }

    pub fn contains(&self, position: Position) -> bool {
        self.find_position(position.index) == Some(position)
    }

    /// Whether the entry at `index` exists and is a command.
    pub fn is_command(&self, index: u64) -> bool {
        (1..=self.last_index).contains(&index) && !self.markers.contains_key(&index)
    }

    pub(crate) fn get_marker(&self, index: u64) -> Option<Marker> {
        self.markers.get(&index).copied()
    }

    pub(crate) fn get_voters(&self) -> Voters {
        self.get_voters_at(self.last_index)
    }

    pub(crate) fn get_voters_at(&self, index: u64) -> Voters {
        let voters = self
            .markers
            .range(..=index)
            .rev()
            .find_map(|(_, marker)| match *marker {
                Marker::Term(_) => None,
                Marker::Voters { current, next } => Some(Voters { current, next }),
            });
        voters.unwrap_or_default()
    }

    /// Returns the last position whose term and index are at most those of `bound`. If another log has no
    /// entry in common with this one after its position `bound`, it has none after the result either.
    pub(crate) fn find_position_within(&self, bound: Position) -> Position {
        let mut index = self.last_index.min(bound.index);
        for (&marker_index, marker) in self.markers.range(..=index).rev() {
            match *marker {
                Marker::Term(term) if term > bound.term => index = marker_index - 1,
                Marker::Term(_) => break,
                Marker::Voters { .. } => {}
            }
        }
        self.get_position(index)
    }

    pub(crate) fn truncate(&mut self, last_index: u64) {
        self.last_index = self.last_index.min(last_index);
        self.markers.split_off(&(last_index + 1));
    }

    /// Appends a command if `marker` is `None`, and returns the new entry's index.
    pub(crate) fn push(&mut self, marker: Option<Marker>) -> u64 {
        self.last_index += 1;
        self.markers
            .extend(marker.map(|marker| (self.last_index, marker)));
        self.last_index
    }

    pub(crate) fn to_raft_log(&self) -> noraft::Log {
        let mut entries = LogEntries::new(LogPosition::ZERO);
        let markers = self
            .markers
            .iter()
            .map(|(index, marker)| (*index, Some(*marker)));
        for (index, marker) in markers.chain([(self.last_index + 1, None)]) {
            // A year has tens of millions of them.
            for _ in entries.len() as u64 + 1..index {
                entries.push(LogEntry::Command);
            }
            if let Some(marker) = marker {
                entries.push(marker.to_raft_entry());
            }
        }
        noraft::Log::new(ClusterConfig::new(), entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of `terms` is that of one entry.
    fn build_outline(terms: &[u64]) -> Outline {
        let mut outline = Outline::default();
        for &term in terms {
            let is_new = outline.get_last_position().term != term;
            outline.push(is_new.then_some(Marker::Term(term)));
        }
        outline
    }

    #[test]
    fn alternating_bounds_end_at_the_last_common_position() {
        for (own_terms, other_terms, expected_index) in [
            (&[][..], &[1, 1][..], 0),
            (&[1, 1], &[1, 1, 1, 2], 2),
            (&[1, 1, 1, 1, 1], &[1, 1, 2], 2),
            (&[1, 1, 2, 2, 4, 4, 6], &[1, 1, 1, 3, 3, 5, 5, 7], 2),
            (&[2, 2], &[1, 3], 0),
        ] {
            let [own, other] = [own_terms, other_terms].map(build_outline);
            let mut bound = own.get_last_position();
            while !other.contains(bound) {
                bound = own.find_position_within(other.find_position_within(bound));
            }
            assert_eq!(bound.index, expected_index, "{own_terms:?}");
        }
    }
}
