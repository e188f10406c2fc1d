//! Takes the log out of a corrupt `pool.sqlite`. The pool then derives its rows from the log again.

use super::super::archive::find_command;
use super::super::checksum::verify_command;
use super::super::rows::read_value;
use super::{DATABASE_NAME, DiskStore, STATE_KEY, convert_error};
use nexbridge_log::{DurableState, Storage};
use nexbridge_settlement::gateway::Store;
use nexbridge_settlement::{Period, decode};
use rusqlite::Connection;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Bounds the length of the write-ahead log.
const COMMIT_ENTRY_COUNT: u64 = 256;
/// The complete new database, until it has replaced the corrupt one and its write-ahead log.
const SALVAGED_NAME: &str = "pool.salvaged.sqlite";

/// Replaces the database in `directory` with one that has its intact commands, and keeps the old one as
/// `corrupt_name`. An error loses nothing. It is `InvalidData` if the log itself is lost.
pub(in crate::server::settlement) fn salvage_log(
    directory: &Path,
    corrupt_name: &str,
) -> io::Result<()> {
    prepare_salvaged_database(directory, corrupt_name)?;
    install_salvaged_database(directory)
}

/// Changes no file that a start reads, except for the last step.
pub(super) fn prepare_salvaged_database(directory: &Path, corrupt_name: &str) -> io::Result<()> {
    let (path, new_directory) = (directory.join(DATABASE_NAME), directory.join("salvage"));
    if new_directory.exists() {
        fs::remove_dir_all(&new_directory)?;
    }
    let outcome = copy_log(&path, &new_directory).and_then(|()| {
        fs::hard_link(&path, directory.join(corrupt_name))?;
        let journal_path = get_journal_path(directory);
        if journal_path.exists() {
            fs::hard_link(journal_path, directory.join(format!("{corrupt_name}-wal")))?;
        }
        fs::rename(
            new_directory.join(DATABASE_NAME),
            directory.join(SALVAGED_NAME),
        )
    });
    // The next attempt removes whatever remains.
    let _ = fs::remove_dir_all(new_directory);
    outcome
}

/// Also completes a salvage that a crash has interrupted. Does nothing if there is none.
pub(super) fn install_salvaged_database(directory: &Path) -> io::Result<()> {
    let salvaged_path = directory.join(SALVAGED_NAME);
    if !salvaged_path.exists() {
        return Ok(());
    }
    let sync_directory = || File::open(directory)?.sync_all();
    sync_directory()?;
    // SQLite would apply it to the new file.
    let journal_path = get_journal_path(directory);
    if journal_path.exists() {
        fs::remove_file(journal_path)?;
        sync_directory()?;
    }
    fs::rename(salvaged_path, directory.join(DATABASE_NAME))?;
    sync_directory()
}

fn get_journal_path(directory: &Path) -> PathBuf {
    directory.join(format!("{DATABASE_NAME}-wal"))
}

fn read_state(source: &Connection) -> io::Result<DurableState> {
    let read_copy = || {
        let content = source.query_row("SELECT content FROM state_copy", [], |row| row.get(0));
        verify_command(0, content.map_err(convert_error)?)
    };
    let bytes = match read_value(source, STATE_KEY) {
        Ok(value) => value.unwrap_or_default(),
        Err(_) => read_copy()?,
    };
    decode(&bytes).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it has no log"))
}

fn copy_log(path: &Path, new_directory: &Path) -> io::Result<()> {
    let source = Connection::open(path).map_err(convert_error)?;
    (source.execute_batch("PRAGMA locking_mode = EXCLUSIVE")).map_err(convert_error)?;
    let state = read_state(&source)?;
    let boundaries: Vec<(Period, i64)> = source
        .prepare("SELECT period, last_index FROM archives")
        .and_then(|mut statement| statement.query_map([], |row| row.try_into())?.collect())
        .map_err(convert_error)?;

    let mut store = DiskStore::open(new_directory)?;
    for index in 1..=state.get_outline().get_last_position().index {
        if let Some(command) = find_command(&source, index) {
            store.write_command(index, &command)?;
        }
        if index % COMMIT_ENTRY_COUNT == 0 {
            store.commit()?;
        }
    }
    for boundary in boundaries {
        store
            .begin_transaction()?
            .execute("INSERT INTO archives VALUES (?1, ?2)", boundary)
            .map_err(convert_error)?;
    }
    store.write_state(&state)?;
    store.commit()?;
    // Unlike closing the connection, this reports a failure to empty the write-ahead log.
    (store
        .connection
        .execute_batch("PRAGMA journal_mode = DELETE"))
    .map_err(convert_error)
}
