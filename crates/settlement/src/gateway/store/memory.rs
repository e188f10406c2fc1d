//! The disk of simulations and tests.

use super::disk::{Disk, Presence};
use super::file_name::{FileKind, FileName};
use crate::gateway::bundle::BundleId;
use nexbridge_log::{DurableState, MemoryStorage, Snapshot, Storage};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

/// A crash falls between two calls of the pool. The default is an empty disk, and a clone is a backup.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    log: MemoryStorage,
    snapshot: Option<Snapshot>,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    pub bundles: BTreeMap<BundleId, Arc<Vec<u8>>>,
    pub files: BTreeMap<FileName, Arc<Vec<u8>>>,
    unfinished_files: BTreeMap<FileName, Vec<u8>>,
}

impl MemoryStore {
    /// Sets the result of [`Storage::is_current`].
    pub fn set_current(&mut self, is_current: bool) {
        self.log.is_current = is_current;
    }

    /// See [`MemoryStorage::remove_commands`].
    pub fn remove_commands(&mut self, indexes: Range<u64>) {
        self.log.remove_commands(indexes);
    }
}

impl Storage for MemoryStore {
    fn is_current(&self) -> bool {
        self.log.is_current
    }

    fn read_state(&self) -> io::Result<DurableState> {
        self.log.read_state()
    }

    fn write_state(&mut self, state: &DurableState) -> io::Result<()> {
        self.log.write_state(state)
    }

    fn read_command(&self, index: u64) -> io::Result<Vec<u8>> {
        self.log.read_command(index)
    }

    fn write_command(&mut self, index: u64, command: &[u8]) -> io::Result<()> {
        self.log.write_command(index, command)
    }

    fn get_snapshot(&self) -> Option<&Snapshot> {
        self.snapshot.as_ref()
    }

    fn write_snapshot(&mut self, snapshot: Snapshot) -> io::Result<()> {
        self.remove_commands(0..snapshot.position.index + 1);
        self.snapshot = Some(snapshot);
        Ok(())
    }
}

impl Disk for MemoryStore {
    fn read_row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.rows.get(key).cloned())
    }

    fn write_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.rows.insert(key.to_vec(), value.to_vec());
        Ok(())
    }

    fn compact_log(&mut self, snapshot: Snapshot) -> io::Result<()> {
        if let Some(previous) = self.snapshot.replace(snapshot) {
            self.remove_commands(0..previous.position.index + 1);
        }
        Ok(())
    }

    fn get_bundle_length(&self, id: BundleId) -> Option<usize> {
        self.bundles.get(&id).map(|content| content.len())
    }

    fn read_bundle(&self, id: BundleId, offsets: Range<usize>) -> Option<Vec<u8>> {
        Some(self.bundles.get(&id)?.get(offsets)?.to_vec())
    }

    fn write_bundle(&mut self, id: BundleId, content: &[u8]) -> io::Result<()> {
        self.bundles.insert(id, Arc::new(content.to_vec()));
        Ok(())
    }

    fn retain_bundles(&mut self, is_needed: &dyn Fn(BundleId) -> bool) -> io::Result<()> {
        self.bundles.retain(|id, _| is_needed(*id));
        Ok(())
    }

    fn find_file(&self, name: FileName) -> Presence {
        if self.files.contains_key(&name) {
            Presence::Present
        } else {
            Presence::Missing
        }
    }

    fn read_file(&self, name: FileName, offsets: Range<u64>) -> Option<Vec<u8>> {
        let offsets = offsets.start as usize..offsets.end as usize;
        Some(self.files.get(&name)?.get(offsets)?.to_vec())
    }

    fn write_file(&mut self, name: FileName, offset: u64, content: &[u8]) -> io::Result<()> {
        let file = self.unfinished_files.entry(name).or_default();
        let offsets = offset as usize..offset as usize + content.len();
        file.resize(file.len().max(offsets.end), 0);
        file[offsets].copy_from_slice(content);
        Ok(())
    }

    fn finish_file(&mut self, name: FileName) -> io::Result<()> {
        let content = self.unfinished_files.remove(&name).unwrap_or_default();
        self.files.insert(name, Arc::new(content));
        Ok(())
    }

    fn retain_state_files(&mut self, names: &[FileName]) -> io::Result<()> {
        (self.files).retain(|name, _| name.kind != FileKind::State || names.contains(name));
        Ok(())
    }

    fn commit(&mut self) -> io::Result<()> {
        Ok(())
    }
}
