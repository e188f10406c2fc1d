//! The immutable files: in `segments/` at first, and those of ended periods in the archive.

use super::archive::Archive;
use super::directory::{SEGMENT_DIRECTORY, remove_files};
use nexbridge_settlement::gateway::{FileKind, FileName, Presence};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub(super) struct Files {
    directory: PathBuf,
    pub archive: Archive,
    /// The unfinished files with writes since the last sync.
    unsynced_names: BTreeSet<FileName>,
}

impl Files {
    /// `store_directory` is the parent of `segments/` and `archive/`.
    pub fn open(store_directory: &Path) -> io::Result<Self> {
        let directory = store_directory.join(SEGMENT_DIRECTORY);
        fs::create_dir_all(&directory)?;
        remove_files(&directory, "part", &[])?;
        // The previous process may have ended just after a rename.
        File::open(&directory)?.sync_all()?;
        Ok(Self {
            directory,
            archive: Archive::new(store_directory),
            unsynced_names: BTreeSet::new(),
        })
    }

    fn get_path(&self, name: FileName) -> PathBuf {
        self.directory.join(name.to_string())
    }

    fn get_unfinished_path(&self, name: FileName) -> PathBuf {
        self.directory.join(format!("{name}.part"))
    }

    /// A file moves to the archive concurrently, so the order of the attempts matters.
    pub fn open_file(&self, name: FileName) -> Option<File> {
        (File::open(self.get_path(name)).or_else(|_| File::open(self.archive.get_path(name)))).ok()
    }

    pub fn find_file(&self, name: FileName) -> Presence {
        match name.kind {
            _ if self.open_file(name).is_some() => Presence::Present,
            FileKind::Segment { period, .. } if self.archive.is_offline(period) => {
                Presence::Offline
            }
            _ => Presence::Missing,
        }
    }

    pub fn read_file(&self, name: FileName, offsets: Range<u64>) -> Option<Vec<u8>> {
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        self.open_file(name)?
            .read_exact_at(&mut bytes, offsets.start)
            .ok()?;
        Some(bytes)
    }

    fn open_unfinished_file(&self, name: FileName) -> io::Result<File> {
        (File::options().write(true).create(true).truncate(false))
            .open(self.get_unfinished_path(name))
    }

    pub fn write_file(&mut self, name: FileName, offset: u64, content: &[u8]) -> io::Result<()> {
        self.unsynced_names.insert(name);
        self.open_unfinished_file(name)?
            .write_all_at(content, offset)
    }

    /// Without this after each step, finishing a large file would delay the log's heartbeats.
    pub fn sync_unfinished_files(&mut self) -> io::Result<()> {
        while let Some(name) = self.unsynced_names.pop_first() {
            self.open_unfinished_file(name)?.sync_data()?;
        }
        Ok(())
    }

    pub fn finish_file(&mut self, name: FileName) -> io::Result<()> {
        self.unsynced_names.remove(&name);
        self.open_unfinished_file(name)?.sync_data()?;
        fs::rename(self.get_unfinished_path(name), self.get_path(name))?;
        File::open(&self.directory)?.sync_all()
    }

    pub fn retain_state_files(&self, names: &[FileName]) -> io::Result<()> {
        let kept_paths = Vec::from_iter(names.iter().map(|name| self.get_path(*name)));
        remove_files(&self.directory, "state", &kept_paths)
    }
}
