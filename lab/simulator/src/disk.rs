//! One host's data directory, and the faults that replace it.

use crate::ledger::Ledger;
use nexbridge_protocol::{CommandState, SavedClock};
use nexbridge_scenario::DiskState;
use nexbridge_settlement::gateway::MemoryStore;
use nexbridge_settlement::rows::LedgerRows;
use nexbridge_types::battery::LearnedLimits;
use std::collections::VecDeque;

#[derive(Clone, Default)]
pub struct DataDirectory {
    pub ledger: Ledger,
    pub command_state: CommandState,
    /// A gateway's log. A running process holds it.
    pub pool: MemoryStore,
    pub clock: Option<SavedClock>,
    pub limits: LearnedLimits,
    pub stop_file: Option<Vec<u8>>,
    pub baseline_file: Option<Vec<u8>>,
    /// Consecutive, and oldest first.
    pub manifest_updates: Vec<Vec<u8>>,
}

#[derive(Default)]
pub struct Disk {
    pub directory: DataDirectory,
    /// One copy per future rollback of this host, in the order of those faults.
    snapshots: VecDeque<DataDirectory>,
    /// The copy with which the dead process restarts.
    rollback: Option<DataDirectory>,
    /// What the replaced directories held. Their saved records must never change.
    lost_rows: LedgerRows,
}

impl Disk {
    /// `pool` is the log of the running process, if there is one.
    pub fn take_snapshot(&mut self, pool: Option<MemoryStore>) {
        let mut snapshot = self.directory.clone();
        snapshot.pool = pool.unwrap_or(snapshot.pool);
        snapshot.pool.set_current(false);
        self.snapshots.push_back(snapshot);
    }

    /// Of overlapping rollbacks, the first applies.
    pub fn start_rollback(&mut self) {
        let snapshot = self.snapshots.pop_front();
        self.rollback = self.rollback.take().or(snapshot);
    }

    pub fn prepare_restart(&mut self, state: DiskState) {
        let rollback = self.rollback.take();
        let replacement = match state {
            DiskState::Intact => return,
            DiskState::RolledBack => rollback.expect("start_rollback precedes the restart"),
            DiskState::Wiped => DataDirectory::default(),
        };
        let replaced = std::mem::replace(&mut self.directory, replacement);
        self.lost_rows.add_lost_ledger(replaced.ledger.list_rows());
    }

    pub fn list_ledger_rows(&self) -> LedgerRows {
        let mut rows = self.directory.ledger.list_rows();
        rows.add_lost_ledger(self.lost_rows.clone());
        rows
    }
}
