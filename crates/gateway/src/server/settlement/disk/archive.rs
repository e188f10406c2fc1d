//! The segments of the ended periods. The directory may be a link to a slower disk, so a thread of its own fills it.

use super::directory::SEGMENT_DIRECTORY;
use nexbridge_settlement::Period;
use nexbridge_settlement::gateway::FileName;
use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(super) const ARCHIVE_DIRECTORY: &str = "archive";
/// Beside the archive. It exists once that has had a file.
pub(in crate::server) const USE_MARKER_NAME: &str = "archive-in-use";

#[derive(Clone)]
pub(in crate::server) struct Archive {
    store_directory: PathBuf,
    directory: PathBuf,
}

impl Archive {
    pub fn new(store_directory: &Path) -> Self {
        Self {
            store_directory: store_directory.to_owned(),
            directory: store_directory.join(ARCHIVE_DIRECTORY),
        }
    }

    pub fn get_path(&self, name: FileName) -> PathBuf {
        self.directory.join(name.to_string())
    }

    /// Whether the absent segments of `period` must not be fetched.
    pub fn is_offline(&self, period: Period) -> bool {
        self.directory
            .join(format!("period-{period}.offline"))
            .exists()
            || self.is_unmounted()
    }

    /// Whether the archive has had files, and is now a dangling link or an empty mount point. Fetching those files
    /// would fill the disk below it, and mounting theirs again would hide any new one.
    pub fn is_unmounted(&self) -> bool {
        let get_device = |path: &Path| Some(path.metadata().ok()?.dev());
        let is_period =
            |entry: fs::DirEntry| entry.file_name().as_encoded_bytes().starts_with(b"period-");
        self.store_directory.join(USE_MARKER_NAME).exists()
            && match fs::read_dir(&self.directory) {
                Ok(entries) => {
                    !entries.flatten().any(is_period)
                        && get_device(&self.directory) == get_device(&self.directory.join(".."))
                }
                Err(_) => self.directory.is_symlink(),
            }
    }

    /// Moves those of `names` that are in `segments/`. The error is a message for the operator.
    pub fn move_segments(&self, names: &[FileName]) -> Result<(), String> {
        let directory = self.directory.display();
        if self.is_unmounted() {
            return Err(format!(
                "{directory} has lost its files; mount their disk, or remove the directory to fetch them again"
            ));
        }
        (self.move_files(names)).map_err(|error| format!("cannot write in {directory}: {error}"))
    }

    fn move_files(&self, names: &[FileName]) -> io::Result<()> {
        let source_directory = self.store_directory.join(SEGMENT_DIRECTORY);
        let entries = fs::read_dir(&source_directory)?.flatten();
        let source_names: HashSet<_> = entries
            .filter_map(|entry| entry.file_name().into_string().ok())
            .collect();
        for name in names
            .iter()
            .map(FileName::to_string)
            .filter(|name| source_names.contains(name))
        {
            fs::create_dir_all(&self.directory)?;
            File::open(&self.store_directory)?.sync_all()?;
            let (source_path, path) = (source_directory.join(&name), self.directory.join(&name));
            let unfinished_path = path.with_extension("part");
            super::directory::remove_file_if_present(&unfinished_path)?;
            if fs::hard_link(&source_path, &unfinished_path).is_err() {
                fs::copy(&source_path, &unfinished_path)?;
                File::open(&unfinished_path)?.sync_all()?;
            }
            fs::rename(&unfinished_path, path)?;
            // After a crash here, both names are links to one file, and the rename leaves both.
            super::directory::remove_file_if_present(&unfinished_path)?;
            File::open(&self.directory)?.sync_all()?;
            File::create(self.store_directory.join(USE_MARKER_NAME))?;
            fs::remove_file(source_path)?;
        }
        Ok(())
    }
}
