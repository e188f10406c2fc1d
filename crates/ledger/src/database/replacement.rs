//! The renames by which a restored or repaired file replaces the ledger.

use super::LEDGER_FILE_NAME;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Holds the copy of a repair, inside the data directory, until it is complete.
pub(super) const COPY_DIRECTORY_NAME: &str = "repair";

/// Renames the ledger and its log to `<label>-<index>.sqlite`, with the first unused index.
pub(crate) fn rename_ledger(directory: &Path, label: &str) -> io::Result<PathBuf> {
    let name = (1u64..)
        .map(|index| format!("{label}-{index}.sqlite"))
        .find(|name| !directory.join(name).exists())
        .expect("the range is unbounded");
    // The log goes first, because SQLite would apply a leftover one to the next ledger.
    for suffix in ["-wal", "-shm", ""] {
        let [from, to] =
            [LEDGER_FILE_NAME, &name].map(|stem| directory.join(stem.to_owned() + suffix));
        match fs::rename(from, to) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    Ok(directory.join(name))
}

/// Completes a repair that has renamed the corrupt ledger, also after a crash.
pub(super) fn install_repaired_ledger(directory: &Path) -> io::Result<()> {
    let copy_directory = directory.join(COPY_DIRECTORY_NAME);
    let [copy_path, path] = [&copy_directory, directory].map(|d| d.join(LEDGER_FILE_NAME));
    if copy_path.try_exists()? && !path.try_exists()? {
        fs::rename(copy_path, path)?;
        File::open(directory)?.sync_all()?;
        fs::remove_dir_all(copy_directory)?;
    }
    Ok(())
}
