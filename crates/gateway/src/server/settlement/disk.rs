//! The pool's store: `pool.sqlite`, and the archive files beside it.

mod salvage;

pub(super) use salvage::salvage_log;

use super::archive::{Archive, evict_file_pages};
use super::checksum::{append_checksum, build_corruption_error, verify_command};
use super::row_buffer::RowBuffer;
use super::rows::{prepare_table, read_value, verify_row, write_rows};
use super::state_witness::{StateWitness, derive_witness_key};
use nexbridge_log::{DurableState, Storage};
use nexbridge_settlement::gateway::Store;
use nexbridge_settlement::{FleetId, Period, decode, encode};
use nexbridge_types::SecretKey;
use rusqlite::{Connection, ErrorCode, OptionalExtension};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::Path;

const DATABASE_NAME: &str = "pool.sqlite";
/// The keys of the pool are longer than these two. They bypass the [`RowBuffer`].
const STATE_KEY: &[u8] = b"";
const WITNESS_KEY_ROW: &[u8] = b"\xFF";
/// With an exclusive lock, SQLite maps no sparse `-shm` file, whose use on a full disk raises SIGBUS.
/// `secure_delete` overwrites replaced rows, which a damaged page could otherwise return.
const SCHEMA: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA cell_size_check = ON;
    PRAGMA secure_delete = FAST;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = -65536;
    CREATE TABLE IF NOT EXISTS commands (log_index INTEGER PRIMARY KEY, content BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS archives (period INTEGER PRIMARY KEY, last_index INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS state_copy (id INTEGER PRIMARY KEY, content BLOB NOT NULL);";

/// Corruption becomes [`io::ErrorKind::InvalidData`].
pub(super) fn convert_error(error: rusqlite::Error) -> io::Error {
    use rusqlite::Error::{
        IntegralValueOutOfRange, InvalidColumnType, QueryReturnedNoRows, SqlInputError,
        SqliteFailure,
    };
    let is_corrupt = match &error {
        // The statements are constant, so only a damaged schema makes SQLite reject one.
        SqliteFailure(error, _) | SqlInputError { error, .. } => {
            matches!(
                error.code,
                ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase
            ) || error.extended_code.get() == rusqlite::ffi::SQLITE_ERROR
        }
        error => matches!(
            error,
            InvalidColumnType(..) | IntegralValueOutOfRange(..) | QueryReturnedNoRows
        ),
    };
    if is_corrupt {
        return io::Error::new(io::ErrorKind::InvalidData, error);
    }
    io::Error::other(error)
}

pub(super) fn read_durable_state(connection: &Connection) -> io::Result<DurableState> {
    let bytes = read_value(connection, STATE_KEY)?;
    (bytes.filter(|bytes| !bytes.is_empty()))
        .map_or(Some(DurableState::default()), |bytes| decode(&bytes))
        .ok_or_else(|| build_corruption_error("the log's state"))
}

pub(super) struct DiskStore {
    connection: Connection,
    /// The same file. It must be closed after `connection`, whose lock would end with it.
    database_file: File,
    rows: RowBuffer,
    committed_change_count: usize,
    archive: Archive,
    witness: Option<StateWitness>,
    is_current: bool,
    /// The encoded state of the log, if the open transaction has changed it.
    uncommitted_state: Option<Vec<u8>>,
}

impl DiskStore {
    pub fn open(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        salvage::install_salvaged_database(directory)?;
        let mut connection =
            Connection::open(directory.join(DATABASE_NAME)).map_err(convert_error)?;
        connection.execute_batch(SCHEMA).map_err(convert_error)?;
        prepare_table(&mut connection).map_err(convert_error)?;
        File::open(nexbridge_fleet::files::get_parent_directory(directory))?.sync_all()?;
        Ok(Self {
            rows: RowBuffer::open(&connection)?,
            committed_change_count: 0,
            connection,
            database_file: File::open(directory.join(DATABASE_NAME))?,
            archive: Archive::new(directory.join("archive")),
            witness: None,
            is_current: false,
            uncommitted_state: None,
        })
    }

    /// Call it before the first write. A reboot must empty `memory_directory`.
    pub fn attach_witness(
        &mut self,
        memory_directory: &Path,
        fleet_id: FleetId,
        secret: &SecretKey,
    ) -> io::Result<()> {
        let state = read_value(&self.connection, STATE_KEY)?.unwrap_or_default();
        let key = derive_witness_key(fleet_id, secret);
        let stored_key =
            read_value(&self.connection, WITNESS_KEY_ROW)?.and_then(|bytes| bytes.try_into().ok());
        self.write_own_row(WITNESS_KEY_ROW, &key)?;
        match StateWitness::open(memory_directory, key, stored_key, &state) {
            Ok((witness, is_current)) => {
                self.witness = Some(witness);
                self.is_current = is_current;
            }
            Err(error) => log::warn!(
                "cannot write in {}: {error}; after a restart, settlement waits for all gateways",
                memory_directory.display()
            ),
        }
        Ok(())
    }

    /// Another gateway can replace an archive that is lost, so the store writes one wherever it can.
    pub fn set_has_peers(&mut self, has_peers: bool) {
        self.archive.is_only_copy = !has_peers;
    }

    /// Moves some of the commands that were applied before `current_period` to the archive. The store
    /// stays usable after an inner error, which is one of the archive's files.
    pub fn archive_commands(
        &mut self,
        current_period: Period,
        applied_index: u64,
    ) -> io::Result<io::Result<()>> {
        assert!(self.connection.is_autocommit(), "the pool has committed");
        self.archive
            .move_commands(&self.connection, current_period, applied_index)
    }

    /// Returns the number of changes of rows that were committed since the last call.
    pub fn take_change_count(&mut self) -> usize {
        std::mem::take(&mut self.committed_change_count)
    }

    pub fn has_unmerged_rows(&self) -> bool {
        self.rows.has_unmerged_rows()
    }

    /// See [`RowBuffer::merge_rows`].
    pub fn merge_rows(&mut self) -> io::Result<()> {
        assert!(self.connection.is_autocommit(), "the pool has committed");
        self.begin_transaction()?;
        self.rows.merge_rows(&self.connection)?;
        self.commit()
    }

    /// See [`Archive::is_unmounted`].
    pub fn is_archive_unmounted(&self) -> io::Result<bool> {
        self.archive.is_unmounted(&self.connection)
    }

    /// See [`verify_row`].
    pub fn verify_row(&self, key: &[u8]) -> io::Result<(usize, Vec<u8>)> {
        verify_row(&self.connection, key)
    }

    /// Makes the next reads reach the disk. A cache would hide damage until the next restart.
    pub fn evict_cached_pages(&self) -> io::Result<()> {
        evict_file_pages(&self.database_file);
        self.archive.evict_cached_pages();
        (self.connection.execute_batch("PRAGMA shrink_memory")).map_err(convert_error)
    }

    fn write_own_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        write_rows(self.begin_transaction()?, [(key.to_vec(), value.to_vec())])
    }

    fn begin_transaction(&mut self) -> io::Result<&Connection> {
        if self.connection.is_autocommit() {
            self.connection
                .execute_batch("BEGIN")
                .map_err(convert_error)?;
        }
        Ok(&self.connection)
    }
}

impl Storage for DiskStore {
    fn is_current(&self) -> bool {
        self.is_current
    }

    fn read_state(&self) -> io::Result<DurableState> {
        read_durable_state(&self.connection)
    }

    fn write_state(&mut self, state: &DurableState) -> io::Result<()> {
        let state = encode(state);
        self.write_own_row(STATE_KEY, &state)?;
        // Without the state, no command could be salvaged.
        (self.connection)
            .prepare_cached("INSERT OR REPLACE INTO state_copy VALUES (0, ?1)")
            .and_then(|mut statement| statement.execute([append_checksum(0, &state)]))
            .map_err(convert_error)?;
        self.uncommitted_state = Some(state);
        Ok(())
    }

    fn read_command(&self, index: u64) -> io::Result<Vec<u8>> {
        let content = (self.connection)
            .prepare_cached("SELECT content FROM commands WHERE log_index = ?1")
            .and_then(|mut statement| statement.query_row([index.cast_signed()], |row| row.get(0)))
            .optional()
            .map_err(convert_error)?;
        match content.and_then(|content| verify_command(index, content).ok()) {
            Some(command) => Ok(command),
            None => self.archive.read_command(&self.connection, index),
        }
    }

    fn write_command(&mut self, index: u64, command: &[u8]) -> io::Result<()> {
        (self.archive).check_command(&self.connection, index, command)?;
        let row = (index.cast_signed(), append_checksum(index, command));
        self.begin_transaction()?
            .prepare_cached("INSERT OR REPLACE INTO commands VALUES (?1, ?2)")
            .and_then(|mut statement| statement.execute(row).map(drop))
            .map_err(convert_error)
    }
}

impl Store for DiskStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.rows.get_value(&self.connection, key)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.begin_transaction()?;
        self.rows.put_value(key, value);
        Ok(())
    }

    fn delete_range(&mut self, keys: Range<&[u8]>) -> io::Result<()> {
        self.begin_transaction()?;
        self.rows.delete_range(&self.connection, keys)
    }

    fn scan(&self, keys: Range<&[u8]>, max_count: usize) -> io::Result<Vec<Vec<u8>>> {
        self.rows.scan_values(&self.connection, keys, max_count)
    }

    fn commit(&mut self) -> io::Result<()> {
        if self.connection.is_autocommit() {
            return Ok(());
        }
        self.committed_change_count += self.rows.prepare_commit(&self.connection)?;
        let commit = || {
            self.connection
                .execute_batch("COMMIT")
                .map_err(convert_error)
        };
        match (&mut self.witness, self.uncommitted_state.take()) {
            (Some(witness), Some(state)) => witness.record_commit(&state, commit),
            _ => commit(),
        }
    }
}

#[cfg(test)]
mod tests;
