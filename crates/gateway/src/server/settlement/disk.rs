//! The pool's disk. `pool.sqlite` has the log since the last snapshots and this gateway's rows. The bundles and the
//! immutable files are beside it.

mod archive;
mod bundles;
mod directory;
mod files;
mod migration;
mod salvage;

pub(in crate::server) use archive::{Archive, USE_MARKER_NAME};
pub(super) use salvage::{empty_store, salvage_log};

use super::checksum::{append_checksum, build_corruption_error, verify_command};
use super::corruption::convert_error;
use super::rows::{ROW_SCHEMA, Row, read_value, verify_row, write_rows};
use super::state_witness::{StateWitness, derive_witness_key};

use bundles::Bundles;
use files::Files;
use nexbridge_log::{DamagedCommand, DurableState, Snapshot, Storage};
use nexbridge_settlement::gateway::{BundleId, Disk, FileName, Presence};
use nexbridge_settlement::{FleetId, decode, encode};
use nexbridge_types::SecretKey;
use rusqlite::{Connection, OptionalExtension};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::Path;

const DATABASE_NAME: &str = "pool.sqlite";
/// The keys of the pool are longer than these.
const STATE_KEY: &[u8] = b"";
const SNAPSHOT_KEY: &[u8] = b"\xFD";
const WITNESS_KEY_ROW: &[u8] = b"\xFF";
/// Their copies in `state_copy`, without which no command could be salvaged.
const STATE_COPY_ID: u8 = 0;
const SNAPSHOT_COPY_ID: u8 = 1;

/// With an exclusive lock, SQLite maps no sparse `-shm` file, whose use on a full disk raises SIGBUS.
/// `secure_delete` overwrites replaced rows, which a damaged page could otherwise return.
const PRAGMAS: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA cell_size_check = ON;
    PRAGMA secure_delete = FAST;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = -16384;";
/// Each command is in the first, and also in the second while no other gateway has it.
const ENTRY_TABLES: [&str; 2] = ["entries", "entry_copies"];
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS entries (log_index INTEGER PRIMARY KEY, content BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS entry_copies (log_index INTEGER PRIMARY KEY, content BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS state_copy (id INTEGER PRIMARY KEY, content BLOB NOT NULL);";

/// Drops the kernel's clean copies of the pages of `file`, if its file system supports that.
fn evict_file_pages(file: &File) {
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
}

fn open_database(directory: &Path) -> io::Result<Connection> {
    let connection = Connection::open(directory.join(DATABASE_NAME)).map_err(convert_error)?;
    (connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")).map_err(convert_error)?;
    Ok(connection)
}

fn create_tables(connection: &mut Connection) -> rusqlite::Result<()> {
    connection.execute_batch(PRAGMAS)?;
    if connection.table_exists(None, "entries")? || connection.table_exists(None, "pool_rows")? {
        return Ok(());
    }
    let transaction = connection.transaction()?;
    transaction.execute_batch(SCHEMA)?;
    transaction.execute_batch(ROW_SCHEMA)?;
    Row::default().write(&transaction)?;
    transaction.commit()
}

pub(super) struct DiskStore {
    connection: Connection,
    /// The same file. It must be closed after `connection`, whose lock would end with it.
    database_file: File,
    snapshot: Option<Snapshot>,
    bundles: Bundles,
    files: Files,
    witness: Option<StateWitness>,
    is_current: bool,
    /// The encoded state of the log, if the open transaction has changed it.
    uncommitted_state: Option<Vec<u8>>,
    /// Whether that transaction may name a new bundle.
    has_uncommitted_command: bool,
    /// Whether another gateway can replace a damaged command, without which a start cannot restore the state.
    pub has_peers: bool,
}

impl DiskStore {
    pub fn open(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        salvage::install_salvaged_database(directory)?;
        let mut connection = open_database(directory)?;
        if migration::needs_migration(&connection)? {
            drop(connection);
            migration::migrate_store(directory)?;
            connection = open_database(directory)?;
        }
        Self::new(directory, connection)
    }

    /// `connection` may be that of a database in another directory, which will replace the one in `directory`.
    fn new(directory: &Path, mut connection: Connection) -> io::Result<Self> {
        create_tables(&mut connection).map_err(convert_error)?;
        let snapshot = read_value(&connection, SNAPSHOT_KEY)?
            .map(|bytes| decode(&bytes).ok_or_else(|| build_corruption_error("the snapshot")));
        let store = Self {
            snapshot: snapshot.transpose()?,
            connection,
            database_file: File::open(directory.join(DATABASE_NAME))?,
            bundles: Bundles::open(directory.join("bundles"))?,
            files: Files::open(directory)?,
            witness: None,
            is_current: false,
            uncommitted_state: None,
            has_uncommitted_command: false,
            has_peers: true,
        };
        File::open(directory)?.sync_all()?;
        File::open(nexbridge_fleet::files::get_parent_directory(directory))?.sync_all()?;
        Ok(store)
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
        self.write_row(WITNESS_KEY_ROW, &key)?;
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

    pub fn get_archive(&self) -> &Archive {
        &self.files.archive
    }

    /// See [`verify_row`].
    pub fn verify_row(&self, key: &[u8]) -> io::Result<(usize, Vec<u8>)> {
        verify_row(&self.connection, key)
    }

    /// Makes the next reads reach the disk. A cache would hide damage until the next restart.
    pub fn evict_cached_pages(&self) -> io::Result<()> {
        evict_file_pages(&self.database_file);
        self.bundles.iterate_files().for_each(evict_file_pages);
        (self.connection.execute_batch("PRAGMA shrink_memory")).map_err(convert_error)
    }

    /// Like [`Self::evict_cached_pages`].
    pub fn evict_file(&self, name: FileName) {
        self.files.open_file(name).iter().for_each(evict_file_pages);
    }

    fn write_row_with_copy(&mut self, key: &[u8], copy_id: u8, value: &[u8]) -> io::Result<()> {
        self.write_row(key, value)?;
        let row = (copy_id, append_checksum(copy_id.into(), value));
        (self.connection)
            .prepare_cached("INSERT OR REPLACE INTO state_copy VALUES (?1, ?2)")
            .and_then(|mut statement| statement.execute(row).map(drop))
            .map_err(convert_error)
    }

    /// Stores `snapshot`, and deletes the commands up to `last_index`.
    fn replace_snapshot(&mut self, snapshot: Snapshot, last_index: u64) -> io::Result<()> {
        self.write_row_with_copy(SNAPSHOT_KEY, SNAPSHOT_COPY_ID, &encode(&snapshot))?;
        self.snapshot = Some(snapshot);
        for table in ENTRY_TABLES {
            let statement = format!("DELETE FROM {table} WHERE log_index <= ?1");
            (self
                .connection
                .execute(&statement, [last_index.cast_signed()]))
            .map_err(convert_error)?;
        }
        Ok(())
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
        let bytes = read_value(&self.connection, STATE_KEY)?;
        (bytes.filter(|bytes| !bytes.is_empty()))
            .map_or(Some(DurableState::default()), |bytes| decode(&bytes))
            .ok_or_else(|| build_corruption_error("the log's state"))
    }

    fn write_state(&mut self, state: &DurableState) -> io::Result<()> {
        let state = encode(state);
        self.write_row_with_copy(STATE_KEY, STATE_COPY_ID, &state)?;
        self.uncommitted_state = Some(state);
        Ok(())
    }

    fn read_command(&self, index: u64) -> io::Result<Vec<u8>> {
        for table in ENTRY_TABLES {
            let content = (self.connection)
                .prepare_cached(&format!("SELECT content FROM {table} WHERE log_index = ?1"))
                .and_then(|mut statement| {
                    statement.query_row([index.cast_signed()], |row| row.get(0))
                })
                .optional()
                .map_err(convert_error)?;
            if let Some(command) = content.and_then(|content| verify_command(index, content).ok()) {
                return Ok(command);
            }
        }
        let damage = DamagedCommand {
            index,
            file_indexes: index..index + 1,
        };
        Err(damage.into())
    }

    fn get_snapshot(&self) -> Option<&Snapshot> {
        self.snapshot.as_ref()
    }

    fn write_snapshot(&mut self, snapshot: Snapshot) -> io::Result<()> {
        let index = snapshot.position.index;
        self.replace_snapshot(snapshot, index)
    }

    fn write_command(&mut self, index: u64, command: &[u8]) -> io::Result<()> {
        self.has_uncommitted_command = true;
        let (key, content) = (index.cast_signed(), append_checksum(index, command));
        let has_peers = self.has_peers;
        let connection = self.begin_transaction()?;
        let write_command = || {
            connection
                .prepare_cached("INSERT OR REPLACE INTO entries VALUES (?1, ?2)")?
                .execute((key, &content))?;
            if has_peers {
                // It may be that of an entry that this one replaces.
                connection
                    .prepare_cached("DELETE FROM entry_copies WHERE log_index = ?1")?
                    .execute([key])
            } else {
                connection
                    .prepare_cached("INSERT OR REPLACE INTO entry_copies VALUES (?1, ?2)")?
                    .execute((key, &content))
            }
        };
        write_command().map(drop).map_err(convert_error)
    }
}

impl Disk for DiskStore {
    fn read_row(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        read_value(&self.connection, key)
    }

    fn write_row(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        write_rows(self.begin_transaction()?, [(key.to_vec(), value.to_vec())])
    }

    fn compact_log(&mut self, snapshot: Snapshot) -> io::Result<()> {
        let previous_index = (self.snapshot.as_ref()).map_or(0, |previous| previous.position.index);
        self.replace_snapshot(snapshot, previous_index)
    }

    fn get_bundle_length(&self, id: BundleId) -> Option<usize> {
        self.bundles.get_length(id)
    }

    fn read_bundle(&self, id: BundleId, offsets: Range<usize>) -> Option<Vec<u8>> {
        self.bundles.read_bundle(id, offsets)
    }

    fn write_bundle(&mut self, id: BundleId, content: &[u8]) -> io::Result<()> {
        self.bundles.write_bundle(id, content)
    }

    fn retain_bundles(&mut self, is_needed: &dyn Fn(BundleId) -> bool) -> io::Result<()> {
        self.bundles.retain_bundles(is_needed)
    }

    fn find_file(&self, name: FileName) -> Presence {
        self.files.find_file(name)
    }

    fn read_file(&self, name: FileName, offsets: Range<u64>) -> Option<Vec<u8>> {
        self.files.read_file(name, offsets)
    }

    fn write_file(&mut self, name: FileName, offset: u64, content: &[u8]) -> io::Result<()> {
        self.files.write_file(name, offset, content)
    }

    fn finish_file(&mut self, name: FileName) -> io::Result<()> {
        self.files.finish_file(name)
    }

    fn retain_state_files(&mut self, names: &[FileName]) -> io::Result<()> {
        self.files.retain_state_files(names)
    }

    fn commit(&mut self) -> io::Result<()> {
        self.files.sync_unfinished_files()?;
        if self.connection.is_autocommit() {
            return Ok(());
        }
        // A bundle must be durable before the first command that names it.
        if std::mem::take(&mut self.has_uncommitted_command) {
            self.bundles.sync_bundles()?;
        }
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
