//! One host's data directory, and the faults that replace it.

use nexbridge_gateway::view::Watermark;
use nexbridge_protocol::SavedClock;
use nexbridge_scenario::DiskState;
use nexbridge_scenario::traces::SaveRow;
use nexbridge_settlement_v1::MemoryDisk;
use nexbridge_settlement_v1::view::TraceRows;
use nexbridge_types::battery::LearnedLimits;
use std::collections::VecDeque;

#[derive(Default)]
pub struct DataDirectory {
    pub ledger: MemoryDisk,
    /// A gateway's protection against replayed setpoints.
    pub watermark: Option<Watermark>,
    /// What a gateway holds for sites that reach no other site.
    pub held_checkpoints: Vec<u8>,
    pub clock: Option<SavedClock>,
    pub limits: LearnedLimits,
}

#[derive(Default)]
pub struct Disk {
    pub directory: DataDirectory,
    /// One copy per future rollback of this host, in the order of those faults.
    snapshots: VecDeque<DataDirectory>,
    /// The copy with which the dead process restarts.
    rollback: Option<DataDirectory>,
    /// Records that the replaced directories held as saved, and that must therefore never change.
    earlier_saves: Vec<SaveRow>,
}

impl Disk {
    pub fn take_snapshot(&mut self) {
        self.snapshots.push_back(DataDirectory {
            ledger: self.directory.ledger.copy_contents(),
            watermark: self.directory.watermark,
            held_checkpoints: self.directory.held_checkpoints.clone(),
            clock: self.directory.clock,
            limits: self.directory.limits,
        });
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
        self.earlier_saves
            .extend(replaced.ledger.read_trace_rows().saves);
    }

    pub fn read_trace_rows(&self) -> TraceRows {
        let mut rows = self.directory.ledger.read_trace_rows();
        rows.saves.extend(&self.earlier_saves);
        rows
    }
}
