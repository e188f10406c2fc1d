//! Replaces `pool.sqlite` with a new database that is built from it. A corrupt one loses its rows, and the pool asks
//! for the signatures again.

use super::super::checksum::verify_command;
use super::super::rows::read_value;
use super::archive::{ARCHIVE_DIRECTORY, USE_MARKER_NAME};
use super::directory::{SEGMENT_DIRECTORY, remove_file_if_present, remove_files};
use super::{
    DATABASE_NAME, DiskStore, ENTRY_TABLES, SNAPSHOT_COPY_ID, SNAPSHOT_KEY, STATE_COPY_ID,
    STATE_KEY, convert_error,
};
use nexbridge_log::{DurableState, Snapshot, Storage};
use nexbridge_settlement::decode;
use nexbridge_settlement::gateway::Disk;
use rusqlite::Connection;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// Bounds the length of the write-ahead log.
pub(super) const COMMIT_ENTRY_COUNT: u64 = 256;
/// The complete new database, until it has replaced the corrupt one and its write-ahead log.
const SALVAGED_NAME: &str = "pool.salvaged.sqlite";

/// Replaces the database in `directory` with one that has its intact commands, and keeps the old one as
/// `corrupt_name`. An error loses nothing. It is `InvalidData` if the log itself is lost.
pub(in crate::server::settlement) fn salvage_log(
    directory: &Path,
    corrupt_name: &str,
) -> io::Result<()> {
    replace_database(directory, corrupt_name, copy_log)
}

/// Renames `directory` to `corrupt_directory`, and leaves only the segments in it. Their names identify their
/// contents, so the next log uses those that it has too.
pub(in crate::server::settlement) fn empty_store(
    directory: &Path,
    corrupt_directory: &Path,
) -> io::Result<()> {
    fs::rename(directory, corrupt_directory)?;
    fs::create_dir(directory)?;
    for name in [ARCHIVE_DIRECTORY, USE_MARKER_NAME, SEGMENT_DIRECTORY] {
        if corrupt_directory.join(name).symlink_metadata().is_ok() {
            fs::rename(corrupt_directory.join(name), directory.join(name))?;
        }
    }
    fs::create_dir_all(directory.join(SEGMENT_DIRECTORY))?;
    remove_files(&directory.join(SEGMENT_DIRECTORY), "state", &[])
}

/// `fill_store` takes the old database and the new store. The old one remains as `old_name`.
pub(super) fn replace_database(
    directory: &Path,
    old_name: &str,
    fill_store: impl FnOnce(&Connection, &mut DiskStore) -> io::Result<()>,
) -> io::Result<()> {
    prepare_salvaged_database(directory, old_name, fill_store)?;
    install_salvaged_database(directory)
}

/// Changes no file that a start reads, except for the last step and for added bundles.
pub(super) fn prepare_salvaged_database(
    directory: &Path,
    old_name: &str,
    fill_store: impl FnOnce(&Connection, &mut DiskStore) -> io::Result<()>,
) -> io::Result<()> {
    let (path, new_directory) = (directory.join(DATABASE_NAME), directory.join("salvage"));
    if new_directory.exists() {
        fs::remove_dir_all(&new_directory)?;
    }
    fs::create_dir(&new_directory)?;
    let outcome = build_database(directory, &new_directory, fill_store).and_then(|()| {
        fs::hard_link(&path, directory.join(old_name))?;
        let journal_path = get_journal_path(directory);
        if journal_path.exists() {
            let old_journal_path = directory.join(format!("{old_name}-wal"));
            remove_file_if_present(&old_journal_path)?;
            fs::hard_link(journal_path, old_journal_path)?;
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

fn build_database(
    directory: &Path,
    new_directory: &Path,
    fill_store: impl FnOnce(&Connection, &mut DiskStore) -> io::Result<()>,
) -> io::Result<()> {
    let source = Connection::open(directory.join(DATABASE_NAME)).map_err(convert_error)?;
    (source.execute_batch("PRAGMA locking_mode = EXCLUSIVE")).map_err(convert_error)?;
    let connection = Connection::open(new_directory.join(DATABASE_NAME)).map_err(convert_error)?;
    let mut store = DiskStore::new(directory, connection)?;
    fill_store(&source, &mut store)?;
    store.commit()?;
    // Unlike closing the connection, this reports a failure to empty the write-ahead log.
    (store
        .connection
        .execute_batch("PRAGMA journal_mode = DELETE"))
    .map_err(convert_error)
}

/// Returns `None` if the command is absent or damaged.
pub(super) fn find_command(connection: &Connection, table: &str, index: u64) -> Option<Vec<u8>> {
    let query = format!("SELECT content FROM {table} WHERE log_index = ?1");
    let mut statement = connection.prepare_cached(&query).ok()?;
    let content = statement.query_row([index.cast_signed()], |row| row.get(0));
    verify_command(index, content.ok()?).ok()
}

pub(super) fn read_copied_row(source: &Connection, id: u8) -> io::Result<Vec<u8>> {
    let content = source.query_row(
        "SELECT content FROM state_copy WHERE id = ?1",
        [id],
        |row| row.get(0),
    );
    verify_command(id.into(), content.map_err(convert_error)?)
}

fn read_row_or_copy(source: &Connection, key: &[u8], copy_id: u8) -> Vec<u8> {
    let value = read_value(source, key).map(Option::unwrap_or_default);
    (value.or_else(|_| read_copied_row(source, copy_id))).unwrap_or_default()
}

pub(super) fn copy_log(source: &Connection, store: &mut DiskStore) -> io::Result<()> {
    let state: DurableState = decode(&read_row_or_copy(source, STATE_KEY, STATE_COPY_ID))
        .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "it has no log"))?;
    let mut first_index = 1;
    if let Some(snapshot) =
        decode::<Snapshot>(&read_row_or_copy(source, SNAPSHOT_KEY, SNAPSHOT_COPY_ID))
    {
        first_index += snapshot.position.index;
        store.write_snapshot(snapshot)?;
    }
    for index in first_index..=state.get_outline().get_last_position().index {
        if let Some(command) =
            (ENTRY_TABLES.iter()).find_map(|table| find_command(source, table, index))
        {
            store.write_command(index, &command)?;
        }
        if index % COMMIT_ENTRY_COUNT == 0 {
            store.commit()?;
        }
    }
    store.write_state(&state)
}
