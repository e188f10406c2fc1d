//! Where a gateway keeps what follows from the log. `journal/receipt-segments.md` has the design.
//!
//! | Module | Job |
//! |---|---|
//! | `state`, `chain` | The state in memory |
//! | `bundle` | The receipts' bodies on their way to a segment |
//! | `file`, `segment` | The immutable files |
//! | `checkpoint` | Writes those files, and compacts the log |
//! | `history` | Finds a receipt and its body |
//! | `integrity` | What is damaged or missing, and its replacement |
//! | `disk`, `memory` | The interface to the disk, and its simulation |

mod chain;
mod checkpoint;
mod disk;
mod file;
mod file_name;
mod history;
mod integrity;
mod memory;
mod segment;
mod state;

pub(super) use chain::{BodyLocation, Chain, DecisionId, PeriodReceipt, ReceiptRow};
pub(super) use checkpoint::SnapshotFiles;
pub use disk::{Disk, Presence};
pub use file_name::{FileKind, FileName};
pub(super) use integrity::Unavailable;
pub use memory::MemoryStore;
pub(super) use state::State;

use super::bundle::BundleId;
use super::command::Command;
use crate::{Receipt, Sequence};
use checkpoint::PendingCheckpoint;
use integrity::Damage;
use nexbridge_log::{DamagedCommand, DurableState, Snapshot, Storage};
use nexbridge_types::{NodeId, Signed};
use rustc_hash::FxHashMap;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;

/// What the state machine and the queries use of a [`Database`].
pub(super) trait Store {
    fn get_state(&self) -> &State;

    fn get_state_mut(&mut self) -> &mut State;

    fn read_local_row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    fn write_local_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()>;

    fn has_bundle(&self, id: BundleId) -> bool;

    /// May fail with [`Unavailable`], so the state machine must not call it.
    fn read_decided_receipt(
        &self,
        site: NodeId,
        sequence: Sequence,
    ) -> io::Result<Option<ReceiptRow>>;

    /// May fail with [`Unavailable`].
    fn read_body(&self, row: &ReceiptRow) -> io::Result<Signed<Receipt>>;
}

/// After a crash or an error, the state is that of the snapshot, and the caller applies the later entries again.
pub(super) struct Database<D> {
    pub disk: D,
    state: State,
    /// Oldest first.
    checkpoints: VecDeque<PendingCheckpoint>,
    /// For each bundle, the greatest index of an entry that names it, or the log's end at its arrival.
    bundle_indexes: FxHashMap<BundleId, u64>,
    last_log_index: u64,
    /// The previous snapshot, until the commit that makes its successor durable.
    replaced_snapshot: Option<Snapshot>,
    /// Whether another gateway's snapshot has replaced the one that `state` follows from.
    pub is_state_stale: bool,
    damage: RefCell<Damage>,
    /// The segment in which the last search has ended.
    search_hint: Cell<usize>,
}

impl<D: Disk> Database<D> {
    pub fn open(disk: D) -> io::Result<Self> {
        let last_log_index = disk.read_state()?.get_outline().get_last_position().index;
        let mut database = Self {
            disk,
            state: State::default(),
            checkpoints: VecDeque::new(),
            bundle_indexes: FxHashMap::default(),
            last_log_index,
            replaced_snapshot: None,
            is_state_stale: false,
            damage: RefCell::default(),
            search_hint: Cell::default(),
        };
        database.load_snapshot()?;
        for index in database.get_snapshot_index() + 1..=last_log_index {
            // The replica repairs a damaged command when it needs it.
            if let Ok(command) = database.disk.read_command(index) {
                database.record_bundles(index, &command);
            }
        }
        database.find_missing_bundles();
        Ok(database)
    }

    pub fn get_snapshot_index(&self) -> u64 {
        (self.disk.get_snapshot()).map_or(0, |snapshot| snapshot.position.index)
    }

    fn get_snapshot_files(&self) -> io::Result<Option<SnapshotFiles>> {
        let snapshot = self.disk.get_snapshot();
        (snapshot.map(|snapshot| SnapshotFiles::decode(&snapshot.content))).transpose()
    }

    /// Replaces the state with that of the snapshot.
    pub fn load_snapshot(&mut self) -> io::Result<()> {
        if let Some(files) = self.get_snapshot_files()? {
            self.state = files.read_state(&self.disk)?;
        }
        self.checkpoints.clear();
        self.is_state_stale = false;
        self.find_missing_files();
        Ok(())
    }

    fn record_bundles(&mut self, index: u64, command: &[u8]) {
        for id in Command::list_bundles(command) {
            self.record_bundle(id, index);
        }
    }

    fn record_bundle(&mut self, id: BundleId, index: u64) {
        let last_index = self.bundle_indexes.entry(id).or_default();
        *last_index = index.max(*last_index);
    }

    pub fn write_bundle(&mut self, id: BundleId, content: &[u8]) -> io::Result<()> {
        self.record_bundle(id, self.last_log_index + 1);
        if !self.has_bundle(id) {
            self.disk.write_bundle(id, content)?;
            self.damage.get_mut().bundles.remove(&id);
        }
        Ok(())
    }

    fn compact_log(&mut self, snapshot: Snapshot) -> io::Result<()> {
        self.replaced_snapshot = Some(self.disk.get_snapshot().cloned().unwrap_or_default());
        self.disk.compact_log(snapshot)
    }

    pub fn count_pending_checkpoints(&self) -> usize {
        self.checkpoints.len()
    }

    pub fn commit(&mut self) -> io::Result<()> {
        self.disk.commit()?;
        (self.replaced_snapshot.take()).map_or(Ok(()), |previous| self.collect_garbage(&previous))
    }

    /// Another gateway may still be fetching the `previous` snapshot, or the entries after it.
    fn collect_garbage(&mut self, previous: &Snapshot) -> io::Result<()> {
        let files = [
            SnapshotFiles::decode(&previous.content).ok(),
            self.get_snapshot_files()?,
        ];
        let names = Vec::from_iter(files.iter().flatten().map(|files| files.state));
        self.disk.retain_state_files(&names)?;
        let indexes = &mut self.bundle_indexes;
        indexes.retain(|_, index| *index > previous.position.index);
        let damage = self.damage.get_mut();
        damage.bundles.retain(|id| indexes.contains_key(id));
        damage.files.retain(|name| name.kind != FileKind::State);
        self.disk.retain_bundles(&|id| indexes.contains_key(&id))
    }
}

impl<D: Disk> Store for Database<D> {
    fn get_state(&self) -> &State {
        &self.state
    }

    fn get_state_mut(&mut self) -> &mut State {
        &mut self.state
    }

    fn read_local_row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.disk.read_row(key)
    }

    fn write_local_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.disk.write_row(key, value)
    }

    fn has_bundle(&self, id: BundleId) -> bool {
        self.disk.get_bundle_length(id).is_some() && !self.damage.borrow().bundles.contains(&id)
    }

    fn read_decided_receipt(
        &self,
        site: NodeId,
        sequence: Sequence,
    ) -> io::Result<Option<ReceiptRow>> {
        self.find_decided_receipt(site, sequence)
    }

    fn read_body(&self, row: &ReceiptRow) -> io::Result<Signed<Receipt>> {
        self.decode_body(row)
    }
}

/// For the replica, a command includes its bundles.
impl<D: Disk> Storage for Database<D> {
    fn is_current(&self) -> bool {
        self.disk.is_current()
    }

    fn read_state(&self) -> io::Result<DurableState> {
        self.disk.read_state()
    }

    fn write_state(&mut self, state: &DurableState) -> io::Result<()> {
        self.last_log_index = state.get_outline().get_last_position().index;
        self.disk.write_state(state)
    }

    fn read_command(&self, index: u64) -> io::Result<Vec<u8>> {
        let command = self.disk.read_command(index)?;
        let damaged = &self.damage.borrow().bundles;
        if !damaged.is_empty()
            && (Command::list_bundles(&command).iter()).any(|id| damaged.contains(id))
        {
            let file_indexes = index..index + 1;
            return Err(DamagedCommand {
                index,
                file_indexes,
            }
            .into());
        }
        Ok(command)
    }

    fn write_command(&mut self, index: u64, command: &[u8]) -> io::Result<()> {
        self.record_bundles(index, command);
        self.disk.write_command(index, command)
    }

    fn get_snapshot(&self) -> Option<&Snapshot> {
        self.disk.get_snapshot()
    }

    fn write_snapshot(&mut self, snapshot: Snapshot) -> io::Result<()> {
        self.is_state_stale = true;
        self.replaced_snapshot = Some(snapshot.clone());
        self.disk.write_snapshot(snapshot)
    }
}

#[cfg(test)]
mod tests;
