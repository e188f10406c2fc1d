//! The site's own connection, which executes the requests of its settlement.

use super::replacement::install_repaired_ledger;
use super::{
    Contents, LEDGER_FILE_NAME, Owner, RESTORED_TABLE, SCHEMA, SCHEMA_VERSION, TEST_SCHEMA_VERSION,
    Tail, encode_value, query_values,
};
use crate::error::ErrorKind;
use crate::receipts::get_billed_interval;
use crate::v1::build_migration;
use nexbridge_migration::ledger::recovery::{Event, Message, Recovery, has_started_empty};
use nexbridge_settlement::store::{Gap, MAX_GAP_COUNT, StoreRequest, StoreResponse, StoredState};
use nexbridge_settlement::{Entry, Price, Sequence, encode};
use nexbridge_types::NodeId;
use rusqlite::{Connection, params};
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// This table exists while `StoredState::has_lost_readings` is true.
const LOST_READINGS_TABLE: &str = "lost_readings";
/// `synchronous = FULL` makes each commit survive a power loss.
const SETTINGS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = 8;
    PRAGMA wal_autocheckpoint = 256;";

/// Of SQLite's file header.
const WRITE_VERSION_OFFSET: u64 = 18;
const MAX_WRITE_VERSION: u8 = 2;

pub struct LedgerWriter {
    directory: PathBuf,
    owner: Owner,
    /// `None` until there is a file, so that a site without one opens even on a full disk.
    connection: Option<Connection>,
    /// `None` until the file has the current version's tables.
    stored_owner: Option<Owner>,
}

impl LedgerWriter {
    /// `directory` has no ledger.
    pub(super) fn new(directory: &Path, owner: Owner) -> Self {
        Self {
            directory: directory.to_owned(),
            owner,
            connection: None,
            stored_owner: None,
        }
    }

    /// Changes no table. `tariff` is the manifest's, for the migration of a version 1 ledger.
    pub fn open(
        directory: &Path,
        owner: Owner,
        tariff: Price,
    ) -> Result<(Self, StoredState), ErrorKind> {
        install_repaired_ledger(directory)?;
        let mut writer = Self::new(directory, owner);
        let mut state = StoredState::default();
        let path = directory.join(LEDGER_FILE_NAME);
        if !path.try_exists()? {
            return Ok((writer, state));
        }
        check_write_version(&path)?;
        let connection = Connection::open(path)?;
        let contents = Contents::read(&connection)?;
        if let Some(foreign) = (contents.get_identity()).filter(|found| *found != owner.identity) {
            return Err(ErrorKind::ForeignIdentity(foreign.site));
        }
        connection.execute_batch(SETTINGS)?;
        // An emptied site may have billed the energy since a recovered summary long ago.
        if !has_started_empty(&connection)? {
            state.migration =
                (contents.v1_summary).and_then(|summary| build_migration(&summary, tariff));
        }
        if contents.owner.is_some() {
            let tail = Tail::read(&connection)?;
            state.last_saved = tail.last_saved;
            state.pending = tail.pending;
            state.readings = tail.readings;
            let query = "SELECT bytes FROM undated_sample";
            state.undated_sample = query_values(&connection, query, [])?.pop();
            state.gaps = list_gaps(&connection)?;
        }
        if connection.table_exists(None, "replicas")? {
            let replicas = query_values(&connection, "SELECT bytes FROM replicas", [])?;
            state.replicas = replicas.into_iter().collect();
        }
        if contents.version >= SCHEMA_VERSION {
            writer.stored_owner = contents.owner;
        }
        state.is_restored = contents.is_restored;
        state.has_lost_readings = connection.table_exists(None, LOST_READINGS_TABLE)?;
        writer.connection = Some(connection);
        Ok((writer, state))
    }

    /// Returns the payloads to send, each with its recipient.
    pub(crate) fn handle_recovery_event(
        &mut self,
        recovery: &mut Recovery,
        peer: NodeId,
        event: &Event,
    ) -> Result<Vec<(NodeId, Vec<u8>)>, ErrorKind> {
        if self.stored_owner.is_none() && matches!(event, Event::Message(Message::Offer(_))) {
            self.execute_request(&StoreRequest::default())?;
        }
        let Some(connection) = &mut self.connection else {
            return Ok(Vec::new());
        };
        let is_restored = connection.table_exists(None, super::RESTORED_TABLE)?;
        Ok(recovery.handle_event(connection, is_restored, peer, event)?)
    }

    /// Commits with one fsync. After an error the same request may be repeated.
    pub fn execute_request(&mut self, request: &StoreRequest) -> Result<StoreResponse, ErrorKind> {
        let connection = match &mut self.connection {
            Some(connection) => connection,
            absent => absent.insert(create_database(&self.directory)?),
        };
        let transaction = connection.transaction()?;
        if self.stored_owner.is_none() {
            // SQLite synchronizes the data directory, but not that directory's own entry.
            File::open(self.directory.join(".."))?.sync_all()?;
            transaction.execute_batch(SCHEMA)?;
            transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?;
            transaction.pragma_update(None, "application_id", SCHEMA_VERSION)?;
        }
        if self.stored_owner != Some(self.owner) {
            let bytes = encode_value(&self.owner);
            transaction.execute("REPLACE INTO owner VALUES (0, ?)", [bytes])?;
        }
        for reading in &request.readings {
            let values = params![reading.interval, encode_value(reading)];
            transaction.execute("REPLACE INTO readings VALUES (?, ?)", values)?;
        }
        for entry in &request.entries {
            insert_entry(&transaction, entry)?;
        }
        if let Some(sample) = &request.undated_sample {
            let bytes = encode_value(sample);
            transaction.execute("REPLACE INTO undated_sample VALUES (0, ?)", [bytes])?;
        }
        for (key, bytes) in &request.replicas {
            match bytes {
                Some(bytes) => {
                    let values = [encode(key), encode_value(&(key, bytes))];
                    transaction.execute("REPLACE INTO replicas VALUES (?, ?)", values)?
                }
                None => transaction.execute("DELETE FROM replicas WHERE key = ?", [encode(key)])?,
            };
        }
        if request.has_newest_receipt {
            transaction.execute_batch(&format!("DROP TABLE IF EXISTS {RESTORED_TABLE}"))?;
        }
        if let Some(has_lost_readings) = request.has_lost_readings {
            transaction.execute_batch(&if has_lost_readings {
                format!("CREATE TABLE IF NOT EXISTS {LOST_READINGS_TABLE} (id INTEGER) STRICT")
            } else {
                format!("DROP TABLE IF EXISTS {LOST_READINGS_TABLE}")
            })?;
        }
        transaction.commit()?;
        self.stored_owner = Some(self.owner);
        let query = "SELECT bytes FROM saved WHERE sequence = ?";
        let entry = match request.read_sequence {
            Some(sequence) => query_values(connection, query, [sequence])?
                .pop()
                .map(Box::new),
            None => None,
        };
        Ok(StoreResponse::Stored {
            gaps: list_gaps(connection)?,
            entry,
        })
    }
}

/// SQLite takes a file with an unknown write version for a read-only one. No connection to `path` may be
/// open, because closing the file releases the locks of this process.
fn check_write_version(path: &Path) -> Result<(), ErrorKind> {
    let mut version = [0];
    File::open(path)?.read_at(&mut version, WRITE_VERSION_OFFSET)?;
    if version[0] > MAX_WRITE_VERSION {
        return Err(ErrorKind::Corrupt("its header is damaged".into()));
    }
    Ok(())
}

/// Only the file's owner can read it, because a ledger's energy per interval reveals the battery's
/// charge over time. SQLite gives its log the same mode.
fn create_database(directory: &Path) -> Result<Connection, ErrorKind> {
    let path = directory.join(LEDGER_FILE_NAME);
    (File::options().append(true).create(true).mode(0o600)).open(&path)?;
    let connection = Connection::open(path)?;
    // The change to WAL writes the first page of an empty file, which leaves nothing to roll back. That page
    // is still synchronized, and the journal's three further `fsync` calls are saved.
    connection.execute_batch("PRAGMA journal_mode = OFF")?;
    connection.execute_batch(SETTINGS)?;
    Ok(connection)
}

fn insert_entry(connection: &Connection, entry: &Entry) -> Result<(), ErrorKind> {
    let sequence = entry.get_sequence();
    if (connection.prepare("SELECT 1 FROM saved WHERE sequence = ?")?).exists([sequence])? {
        return Ok(());
    }
    let bytes = encode_value(entry);
    let Some(acknowledgement) = &entry.acknowledgement else {
        let values = params![sequence, bytes];
        connection.execute("REPLACE INTO pending VALUES (?, ?)", values)?;
        return Ok(());
    };
    let values = params![sequence, get_billed_interval(entry), bytes];
    connection.execute(
        "INSERT INTO saved (sequence, interval, bytes) VALUES (?, ?, ?)",
        values,
    )?;
    if (entry.headers.last()).is_some_and(|header| header.value.level.is_test()) {
        write_test_column(connection, sequence)?;
    }
    for change in [
        "DELETE FROM pending WHERE sequence <= ?1",
        "DELETE FROM gaps WHERE sequence = ?1 + 1",
        "INSERT INTO gaps SELECT ?1
         WHERE ?1 > 0 AND NOT EXISTS (SELECT 1 FROM saved WHERE sequence = ?1 - 1)",
    ] {
        connection.execute(change, [sequence])?;
    }
    let next_interval = acknowledgement.value.next_interval;
    connection.execute("DELETE FROM readings WHERE interval < ?", [next_interval])?;
    connection.execute("DELETE FROM undated_sample WHERE id = 0", [])?;
    Ok(())
}

fn write_test_column(connection: &Connection, sequence: Sequence) -> rusqlite::Result<()> {
    if !connection.column_exists(None, "saved", "is_test")? {
        connection.execute_batch("ALTER TABLE saved ADD COLUMN is_test INTEGER")?;
        connection.pragma_update(None, "user_version", TEST_SCHEMA_VERSION)?;
        connection.pragma_update(None, "application_id", TEST_SCHEMA_VERSION)?;
    }
    connection.execute(
        "UPDATE saved SET is_test = 1 WHERE sequence = ?",
        [sequence],
    )?;
    Ok(())
}

/// Records that the ledger may lack the newest receipts, until the gateways have answered its site.
pub(crate) fn mark_restored(connection: &Connection) -> Result<(), ErrorKind> {
    let change = format!("CREATE TABLE IF NOT EXISTS {RESTORED_TABLE} (id INTEGER) STRICT");
    Ok(connection.execute_batch(&change)?)
}

fn list_gaps(connection: &Connection) -> Result<Vec<Gap>, ErrorKind> {
    let query =
        "SELECT bytes FROM gaps CROSS JOIN saved USING (sequence) ORDER BY gaps.sequence DESC";
    let successors: Vec<Entry> = query_values(connection, query, [])?;
    let mut gaps = Vec::new();
    for successor in successors {
        let query = "SELECT max(sequence) FROM saved WHERE sequence < ?";
        let predecessor =
            connection.query_row(query, [successor.get_sequence()], |row| row.get(0))?;
        gaps.extend(Gap::find_between(predecessor, &successor));
    }
    gaps.truncate(MAX_GAP_COUNT);
    Ok(gaps)
}
