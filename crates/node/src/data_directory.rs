//! Exclusive use of a node's data directory.

use anyhow::{Context, Result, bail};
use rustix::fs::{Access, access};
use std::fs::{DirBuilder, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// Creates the directory for its owner only, and locks it until the returned file is dropped. Two
/// processes on one directory could sign conflicting records.
pub fn lock_data_directory(path: &Path) -> Result<File> {
    let name = path.display();
    let directory = (DirBuilder::new().recursive(true).mode(0o700).create(path))
        .and_then(|()| File::open(path))
        .with_context(|| format!("cannot create or open the data directory {name}"))?;
    (access(path, Access::WRITE_OK).map_err(std::io::Error::from))
        .with_context(|| format!("cannot write to the data directory {name}"))?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => {
            bail!("another process uses the data directory {name}; stop it first")
        }
        Err(TryLockError::Error(error)) => {
            Err(error).with_context(|| format!("cannot lock {name}"))
        }
    }
}
