//! Takes the log out of a corrupt `pool.sqlite`. The pool then derives its rows from the log again.

use super::super::archive::find_command;
use super::super::rows::read_values;
use super::{ARCHIVE_NAME, DATABASE_NAME, DiskStore, STATE_KEY, convert_error};
use nexbridge_log::{DurableState, Storage};
use nexbridge_settlement::gateway::Store;
use nexbridge_settlement::{Period, decode};
use rusqlite::{Connection, OpenFlags};
use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Bounds the length of the write-ahead log.
const COMMIT_ENTRY_COUNT: u64 = 256;

/// Creates a store in `directory` with the intact commands and the archive of `corrupt_directory`.
/// After an error, that store has no log.
pub(in crate::server::settlement) fn salvage_log(
    corrupt_directory: &Path,
    directory: &Path,
) -> io::Result<()> {
    let source = Connection::open_with_flags(
        corrupt_directory.join(DATABASE_NAME),
        OpenFlags::SQLITE_OPEN_READ_WRITE,
    )
    .map_err(convert_error)?;
    (source.execute_batch("PRAGMA locking_mode = EXCLUSIVE")).map_err(convert_error)?;
    let state: DurableState = (read_values(&source, STATE_KEY..&[0], 1)?.pop())
        .and_then(|bytes| decode(&bytes))
        .ok_or_else(|| io::Error::other("it has no log"))?;
    let boundaries: Vec<(Period, i64)> = source
        .prepare("SELECT period, last_index FROM archives")
        .and_then(|mut statement| statement.query_map([], |row| row.try_into())?.collect())
        .map_err(convert_error)?;

    let mut store = DiskStore::open(directory)?;
    for index in 1..=state.get_outline().get_last_position().index {
        if let Some(command) = find_command(&source, index) {
            store.write_command(index, &command)?;
        }
        if index % COMMIT_ENTRY_COUNT == 0 {
            store.commit()?;
        }
    }
    let archive_path = corrupt_directory.join(ARCHIVE_NAME);
    if archive_path.symlink_metadata().is_ok() {
        fs::rename(archive_path, directory.join(ARCHIVE_NAME))?;
        File::open(directory)?.sync_all()?;
    }
    for boundary in boundaries {
        store
            .begin_transaction()?
            .execute("INSERT INTO archives VALUES (?1, ?2)", boundary)
            .map_err(convert_error)?;
    }
    store.write_state(&state)?;
    store.commit()
}
