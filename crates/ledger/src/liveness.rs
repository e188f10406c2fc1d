//! Tells a reader whether a running site stands behind the ledger's link states.
//!
//! An old copy of a ledger says that every link has caught up, as it did then. A site therefore locks a
//! file from its first commit, which resets those states, until it exits.

use crate::database::{LEDGER_FILE_NAME, open_private_file};
use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;

const LOCK_FILE_NAME: &str = "ledger.lock";

/// Waits only for readers, which release the lock at once.
pub(crate) fn lock_live_ledger(directory: &Path) -> io::Result<File> {
    let file = open_private_file(&directory.join(LOCK_FILE_NAME))?;
    file.lock()?;
    Ok(file)
}

pub(crate) fn is_ledger_live(path: &Path) -> bool {
    path.ends_with(LEDGER_FILE_NAME)
        && File::open(path.with_file_name(LOCK_FILE_NAME))
            .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
}
