//! Exclusive use of a site's data directory.

use anyhow::{Context, Result, bail};
use std::fs::{DirBuilder, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// Creates the directory for its owner only, and locks it until the returned file is dropped. Two
/// processes on one ledger could sign conflicting records.
pub fn lock_data_directory(path: &Path) -> Result<File> {
    let directory = (DirBuilder::new().recursive(true).mode(0o700).create(path))
        .and_then(|()| File::open(path))
        .with_context(|| {
            format!(
                "cannot create or open the data directory {}",
                path.display()
            )
        })?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => bail!(
            "a running site uses the data directory {}; stop it first",
            path.display()
        ),
        Err(TryLockError::Error(error)) => {
            Err(error).with_context(|| format!("cannot lock {}", path.display()))
        }
    }
}
