//! Notes the bundles and files that are damaged or missing, for the pool to fetch from another gateway.

use super::Database;
use super::disk::{Disk, Presence};
use super::file_name::FileName;
use crate::gateway::bundle::BundleId;
use crate::gateway::command::Command;
use std::collections::BTreeSet;
use std::io;

/// The one error of a read after which the pool continues.
#[derive(Debug, thiserror::Error)]
#[error("a receipt is in a file that is damaged, missing or offline")]
pub(in crate::gateway) struct Unavailable;

impl From<Unavailable> for io::Error {
    fn from(error: Unavailable) -> Self {
        Self::other(error)
    }
}

impl Unavailable {
    /// Returns `None` if `result` has failed with this error.
    pub fn catch<T>(result: io::Result<T>) -> io::Result<Option<T>> {
        (result.map(Some)).or_else(|error| error.downcast::<Self>().map(|_| None))
    }
}

#[derive(Default)]
pub(super) struct Damage {
    pub bundles: BTreeSet<BundleId>,
    /// The newest segment is last, apart from a state.
    pub files: BTreeSet<FileName>,
}

impl<D: Disk> Database<D> {
    /// The state and the next checkpoint need the newest segment, wherever the rest of its period is.
    pub fn find_file(&self, name: FileName) -> Presence {
        let is_newest = || {
            (self.get_snapshot_files().ok().flatten())
                .is_some_and(|files| files.newest_segment == name)
        };
        match self.disk.find_file(name) {
            Presence::Offline if is_newest() => Presence::Missing,
            presence => presence,
        }
    }

    pub(super) fn report_damaged_bundle(&self, id: BundleId) {
        self.damage.borrow_mut().bundles.insert(id);
    }

    pub(super) fn report_damaged_file(&self, name: FileName) {
        if self.find_file(name) != Presence::Offline {
            self.damage.borrow_mut().files.insert(name);
        }
    }

    pub(super) fn find_missing_bundles(&self) {
        for &id in self.bundle_indexes.keys() {
            if self.disk.get_bundle_length(id).is_none() {
                self.report_damaged_bundle(id);
            }
        }
    }

    pub(super) fn find_missing_files(&mut self) {
        let mut names = BTreeSet::from_iter(self.list_files());
        names.retain(|name| self.find_file(*name) == Presence::Missing);
        self.damage.get_mut().files = names;
    }

    /// Returns the files of the snapshot: its segments from the oldest to the newest, and then its state.
    pub fn list_files(&self) -> Vec<FileName> {
        let segments = &self.state.segments[..self.state.segments.len() - self.checkpoints.len()];
        let files = self.get_snapshot_files().ok().flatten();
        let names = segments.iter().map(|segment| segment.name);
        names.chain(files.map(|files| files.state)).collect()
    }

    /// Returns the damaged bundles that an entry names.
    pub fn list_damaged_bundles(&self) -> Vec<BundleId> {
        let ids = &self.damage.borrow().bundles;
        (ids.iter()
            .copied()
            .filter(|id| self.bundle_indexes.contains_key(id)))
        .collect()
    }

    pub fn count_damaged_files(&self) -> usize {
        self.damage.borrow().files.len()
    }

    pub fn is_file_damaged(&self, name: FileName) -> bool {
        self.damage.borrow().files.contains(&name)
    }

    /// Returns the newest one for which `is_eligible` holds.
    pub fn find_damaged_file(&self, is_eligible: impl Fn(&FileName) -> bool) -> Option<FileName> {
        self.damage
            .borrow()
            .files
            .iter()
            .copied()
            .rfind(is_eligible)
    }

    pub fn clear_file_damage(&mut self, name: FileName) {
        self.damage.get_mut().files.remove(&name);
    }

    /// Returns `None` if the bundle is damaged or missing. The commands that name it are then unreadable too, so
    /// that no gateway gets one that it cannot complete.
    pub fn read_bundle(&self, id: BundleId) -> Option<Vec<u8>> {
        let content = (self.disk.get_bundle_length(id))
            .and_then(|length| self.disk.read_bundle(id, 0..length))
            .filter(|content| BundleId::compute(content) == id);
        if content.is_none() {
            self.report_damaged_bundle(id);
        }
        content
    }

    /// Returns `None` if the chunk is damaged or missing.
    pub fn read_chunk(&self, name: FileName, chunk_index: u64) -> Option<Vec<u8>> {
        name.read_chunk(&self.disk, chunk_index)
    }

    /// Like [`Self::read_chunk`], and notes the damage if the snapshot needs the file.
    pub fn verify_chunk(&self, name: FileName, chunk_index: u64) -> Option<Vec<u8>> {
        let pages = self.read_chunk(name, chunk_index);
        if pages.is_none() && !self.is_file_damaged(name) && self.list_files().contains(&name) {
            self.report_damaged_file(name);
        }
        pages
    }

    /// Reads the bundles of the command at `index`, and returns their length.
    pub fn verify_bundles(&self, index: u64) -> usize {
        let command = self.disk.read_command(index).unwrap_or_default();
        let ids = Command::list_bundles(&command).into_iter();
        ids.filter_map(|id| self.read_bundle(id))
            .map(|content| content.len())
            .sum()
    }
}
