//! The ledger file: its schema, its identity and the encoding of its values.

mod reader;
mod repair;
mod replacement;
mod writer;

pub use reader::LedgerReader;
pub use repair::repair_ledger;
pub(crate) use replacement::rename_ledger;
pub use writer::LedgerWriter;
pub(crate) use writer::mark_restored;

use crate::error::ErrorKind;
use crate::v1;
use nexbridge_migration::ledger::{Summary, read_summary};
use nexbridge_settlement::store::ReplicaKey;
use nexbridge_settlement::{
    Entry, FleetId, Reading, Sample, Schedule, decode, earlier_releases, encode,
};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{NodeId, NodeManifest};
use rusqlite::{Connection, Params};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub const LEDGER_FILE_NAME: &str = "ledger.sqlite";
/// Version 1 has the tables that [`v1`] reads. Later ones add [`SCHEMA`], and only append lost rows to those.
/// Version 2 lacks `replicas`. From version 3 on, `application_id` repeats the number, so that a
/// damaged one is not taken for a later one. Version 4 has the same tables, and values that release 0.3.0 would take for corrupt.
const SCHEMA_VERSION: i32 = 4;
/// It adds a column to `saved`, with the first entry of the test level. See [`nexbridge_types::Level::is_test`].
const TEST_SCHEMA_VERSION: i32 = SCHEMA_VERSION + 1;
const MAX_SCHEMA_VERSION: i32 = if nexbridge_types::level::IS_TEST_BUILD {
    TEST_SCHEMA_VERSION
} else {
    SCHEMA_VERSION
};
/// This table exists, in a file of any version, while the ledger may lack the newest receipts.
pub(crate) const RESTORED_TABLE: &str = "restored";
const CHECKSUM_LENGTH: usize = 8;

/// `saved.interval` is the one in which the entry's records are billed. `gaps` lists the saved entries
/// whose predecessor is absent, so that neither a start nor a commit scans the history. A commit that
/// reports an error may still have happened, so this can run twice. [`check_schema`] compares the text of each
/// definition, so not even its white space may change.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS owner (id INTEGER PRIMARY KEY CHECK (id = 0), bytes BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS saved (
        sequence INTEGER PRIMARY KEY, interval INTEGER NOT NULL, bytes BLOB NOT NULL
    ) STRICT;
    CREATE INDEX IF NOT EXISTS saved_by_interval ON saved (interval);
    CREATE TABLE IF NOT EXISTS gaps (sequence INTEGER PRIMARY KEY) STRICT;
    CREATE TABLE IF NOT EXISTS pending (sequence INTEGER PRIMARY KEY, bytes BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS readings (interval INTEGER PRIMARY KEY, bytes BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS replicas (key BLOB PRIMARY KEY, bytes BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS undated_sample (
        id INTEGER PRIMARY KEY CHECK (id = 0), bytes BLOB NOT NULL
    ) STRICT;";

/// What a ledger belongs to. A site refuses a ledger with a different identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub fleet_id: FleetId,
    pub site: NodeId,
    pub schedule: Schedule,
}

impl Identity {
    pub fn new(manifest: &NodeManifest) -> Self {
        Self {
            fleet_id: manifest.parameters.fleet_id,
            site: manifest.member.id,
            schedule: Schedule::new(&manifest.parameters),
        }
    }
}

/// The only row of the table `owner`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub identity: Identity,
    /// The key of the process that last wrote the ledger.
    pub signing_key: SignerKey,
}

/// What a file holds of either version. The options are `None` if nothing was committed yet.
#[derive(Default)]
struct Contents {
    owner: Option<Owner>,
    v1_summary: Option<Summary>,
    version: i32,
    is_restored: bool,
}

impl Contents {
    fn read(connection: &Connection) -> Result<Self, ErrorKind> {
        let version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        let application_id: i32 =
            connection.pragma_query_value(None, "application_id", |row| row.get(0))?;
        let owner = match version {
            0 | 1 if !connection.table_exists(None, "owner")? => None,
            2..=MAX_SCHEMA_VERSION => {
                check_schema(connection, version)?;
                let owner = query_values(connection, "SELECT bytes FROM owner", [])?.pop();
                Some(owner.ok_or_else(|| ErrorKind::Corrupt("it has no owner".into()))?)
            }
            _ if version > SCHEMA_VERSION && version == application_id => {
                return Err(ErrorKind::NewerSchema(version));
            }
            _ => {
                return Err(ErrorKind::Corrupt(format!(
                    "its schema version {version} is damaged"
                )));
            }
        };
        let v1_summary = read_summary(connection).map_err(|error| match error.into() {
            ErrorKind::Corrupt(reason) if owner.is_none() => {
                ErrorKind::CorruptBeforeMigration(reason)
            }
            error => error,
        })?;
        Ok(Self {
            owner,
            v1_summary,
            version,
            is_restored: connection.table_exists(None, RESTORED_TABLE)?,
        })
    }

    fn get_identity(&self) -> Option<Identity> {
        let v1_identity = self.v1_summary.as_ref().map(|summary| Identity {
            fleet_id: summary.fleet_id,
            site: NodeId(summary.site),
            schedule: v1::get_schedule(summary),
        });
        self.owner.map(|owner| owner.identity).or(v1_identity)
    }
}

/// Fails if a table or index of [`SCHEMA`] has another definition, on which the queries would fail forever.
/// `version` is at least 2.
fn check_schema(connection: &Connection, version: i32) -> Result<(), ErrorKind> {
    let list_definitions = |connection: &Connection| -> rusqlite::Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let query =
            "SELECT CAST(name AS BLOB), CAST(sql AS BLOB) FROM sqlite_schema WHERE sql NOT NULL";
        let mut statement = connection.prepare(query)?;
        statement.query_map([], |row| row.try_into())?.collect()
    };
    let reference = Connection::open_in_memory()?;
    reference.execute_batch(SCHEMA)?;
    let definitions = list_definitions(connection)?;
    let mut expected = list_definitions(&reference)?
        .into_iter()
        .filter(|(name, _)| version > 2 || name != b"replicas")
        .filter(|(name, _)| version != TEST_SCHEMA_VERSION || name != b"saved");
    if expected.all(|definition| definitions.contains(&definition)) {
        return Ok(());
    }
    Err(ErrorKind::Corrupt("its schema is damaged".into()))
}

/// Appends a checksum, because SQLite does not notice a flipped bit in a value.
fn encode_value(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = encode(value);
    let checksum = blake3::hash(&bytes);
    bytes.extend(&checksum.as_bytes()[..CHECKSUM_LENGTH]);
    bytes
}

/// A type that a column holds.
trait StoredValue: DeserializeOwned {
    /// Decodes what an earlier release stored, if that differs. No value decodes in both ways.
    fn decode_earlier_release(_bytes: &[u8]) -> Option<Self> {
        None
    }
}

impl StoredValue for Owner {}
impl StoredValue for Entry {}
impl StoredValue for (ReplicaKey, Vec<u8>) {}

impl StoredValue for Reading {
    fn decode_earlier_release(bytes: &[u8]) -> Option<Self> {
        earlier_releases::decode_reading(bytes)
    }
}

impl StoredValue for Sample {
    fn decode_earlier_release(bytes: &[u8]) -> Option<Self> {
        earlier_releases::decode_sample(bytes)
    }
}

fn decode_value<T: StoredValue>(bytes: &[u8]) -> Option<T> {
    let (content, checksum) = bytes.split_last_chunk::<CHECKSUM_LENGTH>()?;
    if !blake3::hash(content).as_bytes().starts_with(checksum) {
        return None;
    }
    decode(content).or_else(|| T::decode_earlier_release(content))
}

/// Decodes the first column of each row.
fn query_values<T: StoredValue>(
    connection: &Connection,
    query: &str,
    parameters: impl Params,
) -> Result<Vec<T>, ErrorKind> {
    let mut values = Vec::new();
    visit_values(connection, query, parameters, |value| {
        values.push(value);
        Ok(())
    })?;
    Ok(values)
}

/// Like [`query_values`], one row at a time.
fn visit_values<T: StoredValue>(
    connection: &Connection,
    query: &str,
    parameters: impl Params,
    mut visit_value: impl FnMut(T) -> Result<(), ErrorKind>,
) -> Result<(), ErrorKind> {
    let mut statement = connection.prepare(query)?;
    let mut rows = statement.query(parameters)?;
    while let Some(row) = rows.next()? {
        let bytes = row.get_ref(0)?.as_blob().unwrap_or_default();
        let to_error = || ErrorKind::Corrupt("a stored value fails its checksum".into());
        visit_value(decode_value(bytes).ok_or_else(to_error)?)?;
    }
    Ok(())
}

/// The end of a ledger, from which its site continues.
#[derive(Clone, Debug, Default)]
pub struct Tail {
    pub last_saved: Option<Entry>,
    /// Newer than `last_saved`.
    pub pending: Option<Entry>,
    /// Those that no saved entry covers, sorted by interval.
    pub readings: Vec<Reading>,
}

impl Tail {
    fn read(connection: &Connection) -> Result<Self, ErrorKind> {
        let saved_query = "SELECT bytes FROM saved ORDER BY sequence DESC LIMIT 1";
        let pending_query = "
            SELECT bytes FROM pending WHERE sequence > (SELECT ifnull(max(sequence), -1) FROM saved)
            ORDER BY sequence DESC LIMIT 1";
        let readings_query = "SELECT bytes FROM readings ORDER BY interval";
        Ok(Self {
            last_saved: query_values(connection, saved_query, [])?.pop(),
            pending: query_values(connection, pending_query, [])?.pop(),
            readings: query_values(connection, readings_query, [])?,
        })
    }
}

#[cfg(test)]
mod golden_bytes;
