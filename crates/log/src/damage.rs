//! The damaged commands of a replica, and the state of their repair.

use crate::message::Fetch;
use crate::storage::DamagedCommand;
use nexbridge_types::{GatewaySet, Instant};
use std::collections::BTreeMap;
use std::ops::Range;

/// A later read reports any further command again.
pub(crate) const MAX_DAMAGED_COUNT: usize = 32;

#[derive(Clone, Default)]
pub(crate) struct Repair {
    /// The end of the file's range of indexes, by the index of each damaged command.
    pub damaged: BTreeMap<u64, u64>,
    /// The first unchecked index of each file with damage, by the end of its range.
    pub unchecked: BTreeMap<u64, u64>,
    /// The gateways that have yet to answer a request.
    pub busy_peers: GatewaySet,
    /// By gateway index, a `Fetch` that starts with a damaged command.
    pub deferred_fetches: BTreeMap<u8, Fetch>,
    pub deadline: Instant,
}

impl Repair {
    pub fn insert_damage(&mut self, damage: DamagedCommand) {
        let Range { start, end } = damage.file_indexes;
        if self.damaged.len() < MAX_DAMAGED_COUNT {
            self.damaged.insert(damage.index, end);
        }
        self.unchecked.entry(end).or_insert(start);
    }

    pub fn iterate_damaged_indexes(&self) -> impl Iterator<Item = u64> {
        self.damaged.keys().copied()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        (!self.damaged.is_empty() || !self.unchecked.is_empty()).then_some(self.deadline)
    }
}
