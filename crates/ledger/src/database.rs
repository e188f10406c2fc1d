//! The ledger's schema, and the statements that read and write it.

use crate::error::{ErrorKind, LedgerError};
use crate::liveness::is_ledger_live;
use nexbridge_settlement_v1::store::{Commit, Entry, MAX_READ_COUNT, Read, Series};
use nexbridge_settlement_v1::view::{LedgerView, TraceRows};
use nexbridge_settlement_v1::{Interval, SiteId, Summary, decode_checked, encode_checked};
use rusqlite::{Connection, OpenFlags, params};
use std::fs::File;
use std::io;
use std::ops::RangeInclusive;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

pub const LEDGER_FILE_NAME: &str = "ledger.sqlite";
const SCHEMA_VERSION: i32 = 1;

/// The interval leads each key, so that a commit appends to one or two pages per table. `subject` is
/// the counterparty of a record, or -1 for a statement.
const SCHEMA: &str = "
    CREATE TABLE summary (id INTEGER PRIMARY KEY CHECK (id = 0), bytes BLOB NOT NULL) STRICT;
    CREATE TABLE entries (
        interval INTEGER, subject INTEGER, bytes BLOB NOT NULL, PRIMARY KEY (interval, subject)
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE backups (
        interval INTEGER, owner INTEGER, subject INTEGER, bytes BLOB NOT NULL,
        PRIMARY KEY (interval, owner, subject)
    ) STRICT, WITHOUT ROWID;";
const STATEMENT_SUBJECT: i64 = -1;

/// `synchronous = FULL` makes each commit survive a power loss.
const WRITER_SETTINGS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA cache_size = 8;
    PRAGMA wal_autocheckpoint = 256;";

/// Returns `None` if nothing was committed yet.
fn read_summary(connection: &Connection) -> Result<Option<Summary>, ErrorKind> {
    match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
        0 => Ok(None),
        SCHEMA_VERSION => {
            let mut statement = connection.prepare("SELECT bytes FROM summary")?;
            let bytes = statement
                .query_map([], |row| row.get::<_, Vec<u8>>(0))?
                .next();
            let summary = bytes.transpose()?.and_then(|bytes| decode_checked(&bytes));
            (summary.map(Some))
                .ok_or_else(|| ErrorKind::Corrupt("the summary fails its checksum".into()))
        }
        version => Err(ErrorKind::NewerSchema(version)),
    }
}

/// Opens or creates a file that only its owner can read, because a ledger's energy per interval
/// reveals the battery's charge over time. SQLite gives its log the same mode.
pub(crate) fn open_private_file(path: &Path) -> io::Result<File> {
    (File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600))
    .open(path)
}

fn get_subject(series: Series) -> i64 {
    match series {
        Series::Statements => STATEMENT_SUBJECT,
        Series::Records { peer: subject } | Series::Backup { subject, .. } => subject.into(),
    }
}

/// The site's own connection.
pub struct LedgerWriter {
    connection: Connection,
    directory: PathBuf,
    has_schema: bool,
}

impl LedgerWriter {
    pub fn open(directory: &Path) -> Result<(Self, Option<Summary>), ErrorKind> {
        let path = directory.join(LEDGER_FILE_NAME);
        // Closing a descriptor of an existing ledger would drop this process's SQLite locks on it.
        if !path.try_exists()? {
            open_private_file(&path)?;
        }
        let connection = Connection::open(path)?;
        let summary = read_summary(&connection)?;
        connection.execute_batch(WRITER_SETTINGS)?;
        let writer = Self {
            connection,
            directory: directory.to_owned(),
            has_schema: summary.is_some(),
        };
        Ok((writer, summary))
    }

    pub fn write_commit(&mut self, commit: &Commit) -> Result<(), ErrorKind> {
        let transaction = self.connection.transaction()?;
        if !self.has_schema {
            // SQLite synchronizes the data directory, but not that directory's own entry.
            File::open(self.directory.join(".."))?.sync_all()?;
            transaction.execute_batch(SCHEMA)?;
            transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?;
        }
        (transaction.prepare_cached("REPLACE INTO summary VALUES (0, ?)")?)
            .execute([encode_checked(&commit.summary)])?;
        for (series, Entry { interval, bytes }) in &commit.entries {
            let subject = get_subject(*series);
            if let Series::Backup { owner, .. } = series {
                (transaction.prepare_cached("REPLACE INTO backups VALUES (?, ?, ?, ?)")?)
                    .execute(params![interval, owner, subject, bytes])?;
            } else {
                (transaction.prepare_cached("REPLACE INTO entries VALUES (?, ?, ?)")?)
                    .execute(params![interval, subject, bytes])?;
            }
        }
        transaction.commit()?;
        self.has_schema = true;
        Ok(())
    }

    pub fn read_entries(&self, read: &Read) -> Result<Vec<Entry>, ErrorKind> {
        let (first, last) = (*read.intervals.start(), *read.intervals.end());
        let mut parameters = vec![first.into(), last.into(), get_subject(read.series)];
        let query = if let Series::Backup { owner, .. } = read.series {
            parameters.push(owner.into());
            "SELECT interval, bytes FROM backups
             WHERE interval BETWEEN ? AND ? AND subject = ? AND owner = ? ORDER BY interval"
        } else {
            "SELECT interval, bytes FROM entries
             WHERE interval BETWEEN ? AND ? AND subject = ? ORDER BY interval"
        };
        let mut statement = self.connection.prepare_cached(query)?;
        let entries = statement.query_map(rusqlite::params_from_iter(parameters), |row| {
            Ok(Entry {
                interval: row.get(0)?,
                bytes: row.get(1)?,
            })
        })?;
        Ok(entries.take(MAX_READ_COUNT).collect::<Result<_, _>>()?)
    }
}

/// A read-only snapshot of a ledger. The site may be running.
pub struct LedgerReader {
    pub(crate) connection: Connection,
    path: PathBuf,
    summary: Summary,
    is_live: bool,
}

impl LedgerReader {
    /// `path` is a data directory or a ledger file.
    pub fn open(path: &Path) -> Result<Self, LedgerError> {
        let path = match path.is_dir() {
            true => path.join(LEDGER_FILE_NAME),
            false => path.to_owned(),
        };
        let open_snapshot = || {
            if !path.try_exists()? {
                return Err(ErrorKind::Missing);
            }
            let connection = Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
            connection.execute_batch("BEGIN")?;
            let summary = read_summary(&connection)?.ok_or(ErrorKind::Missing)?;
            Ok((connection, summary))
        };
        // The site may start or stop while the snapshot is opened.
        let was_live = is_ledger_live(&path);
        let (connection, summary) = open_snapshot().map_err(|kind| kind.with_path(&path))?;
        Ok(Self {
            is_live: was_live && is_ledger_live(&path),
            connection,
            path,
            summary,
        })
    }

    pub fn get_summary(&self) -> &Summary {
        &self.summary
    }

    /// Why the ledger may lack records, or `None` if its site is running and has caught up.
    pub fn find_incomplete_reason(&self) -> Option<&'static str> {
        if self.is_live {
            (!self.summary.is_complete()).then_some("not every link has caught up")
        } else {
            Some("no running site has compared this ledger with its neighbors")
        }
    }

    pub fn read_view(&self, range: RangeInclusive<Interval>) -> Result<LedgerView, LedgerError> {
        let first = *range.start();
        let mut view = LedgerView::new(self.summary.clone(), range);
        let mut add_entries = || {
            let query = "SELECT interval, subject, bytes FROM entries WHERE interval >= ?";
            let mut statement = self.connection.prepare(query)?;
            let mut rows = statement.query([first])?;
            while let Some(row) = rows.next()? {
                let series = SiteId::try_from(row.get::<_, i64>(1)?)
                    .map_or(Series::Statements, |peer| Series::Records { peer });
                let bytes = row.get_ref(2)?.as_blob().unwrap_or_default();
                if view.add_entry(series, bytes).is_none() {
                    let interval: i64 = row.get(0)?;
                    let reason = format!("an entry of interval {interval} is malformed");
                    return Err(ErrorKind::Corrupt(reason));
                }
            }
            Ok(())
        };
        add_entries().map_err(|kind| kind.with_path(&self.path))?;
        Ok(view)
    }
}

/// Returns no rows if the site has not written a ledger yet.
pub fn read_trace_rows(data_directory: &Path) -> Result<TraceRows, LedgerError> {
    match LedgerReader::open(data_directory) {
        Ok(reader) => Ok(reader.read_view(0..=Interval::MAX)?.build_trace_rows()),
        Err(error) if matches!(error.kind, ErrorKind::Missing) => Ok(TraceRows::default()),
        Err(error) => Err(error),
    }
}
