//! The store's directory, and the removal of files from it.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

pub(super) const SEGMENT_DIRECTORY: &str = "segments";

pub(super) fn remove_file_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}

/// Removes the files in `directory` that have `extension`, except `kept_paths`.
pub(super) fn remove_files(
    directory: &Path,
    extension: &str,
    kept_paths: &[PathBuf],
) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|other| other == extension) && !kept_paths.contains(&path) {
            remove_file_if_present(&path)?;
        }
    }
    Ok(())
}
