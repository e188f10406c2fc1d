//! A read-only snapshot of a ledger. Its site may be running.

use super::{Contents, Identity, LEDGER_FILE_NAME, Tail, decode_value, query_values, visit_values};
use crate::error::{ErrorKind, LedgerError};
use crate::receipts::{OpenedEntry, get_billed_interval};
use crate::v1;
use nexbridge_migration::ledger::Summary;
use nexbridge_migration::ledger::recovery::read_complete_peers;
use nexbridge_settlement::{Entry, Interval, MAX_RECEIPT_INTERVAL_COUNT, StatementKey};
use nexbridge_types::keys::SignerKey;
use rusqlite::{Connection, ErrorCode, OpenFlags};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::{fs, io};
use tempfile::TempDir;

/// The entries that a visit holds at a time, about 4 MB.
const CHUNK_LENGTH: usize = 1_024;

pub struct LedgerReader {
    connection: Connection,
    path: PathBuf,
    identity: Identity,
    contents: Contents,
    /// Holds the copy that `connection` reads, if the ledger is on a read-only file system.
    _copy_directory: Option<TempDir>,
}

fn open_snapshot(path: &Path) -> Result<(Connection, Contents), ErrorKind> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    connection.execute_batch("BEGIN")?;
    let contents = Contents::read(&connection)?;
    Ok((connection, contents))
}

/// Even a reader of a write-ahead log must create an index file beside it, unless a writer has.
fn needs_writable_directory(error: &ErrorKind) -> bool {
    matches!(error, ErrorKind::Sqlite(error)
        if matches!(error.sqlite_error_code(), Some(ErrorCode::CannotOpen | ErrorCode::ReadOnly)))
}

/// Copies the ledger and its log, with their modes.
fn copy_ledger(path: &Path) -> io::Result<TempDir> {
    let directory = tempfile::tempdir()?;
    for suffix in ["", "-wal"] {
        let mut source = path.as_os_str().to_owned();
        source.push(suffix);
        let destination = directory.path().join(format!("{LEDGER_FILE_NAME}{suffix}"));
        if fs::exists(&source)? {
            fs::copy(source, destination)?;
        }
    }
    Ok(directory)
}

/// Whether the entry was fetched by a site that had lost every secret which opens it.
fn lacks_key(entry: &Entry) -> bool {
    entry.statement_key == StatementKey::default()
}

impl LedgerReader {
    /// `path` is a data directory or a ledger file.
    pub fn open(path: &Path) -> Result<Self, LedgerError> {
        let path = if path.is_dir() {
            path.join(LEDGER_FILE_NAME)
        } else {
            path.to_owned()
        };
        Self::open_file(&path).map_err(|kind| kind.with_path(&path))
    }

    fn open_file(path: &Path) -> Result<Self, ErrorKind> {
        if !path.try_exists()? {
            return Err(ErrorKind::Missing);
        }
        let mut copy_directory = None;
        let (connection, contents) = match open_snapshot(path) {
            Err(error) if needs_writable_directory(&error) => {
                let directory = copy_directory.insert(copy_ledger(path)?);
                open_snapshot(&directory.path().join(LEDGER_FILE_NAME))?
            }
            result => result?,
        };
        let mut reader = Self {
            connection,
            path: path.to_owned(),
            identity: contents.get_identity().ok_or(ErrorKind::Missing)?,
            contents,
            _copy_directory: copy_directory,
        };
        reader.mark_pending_records().map_err(|error| error.kind)?;
        Ok(reader)
    }

    fn mark_pending_records(&mut self) -> Result<(), LedgerError> {
        if self.read_recovered_peers()?.is_some()
            && let Some(opening) = self.read_opening_entry()?
            && let Some(summary) = &mut self.contents.v1_summary
        {
            v1::recovery::mark_pending_records(&self.connection, summary, &opening)
                .map_err(|kind| kind.with_path(&self.path))?;
        }
        Ok(())
    }

    pub fn get_identity(&self) -> Identity {
        self.identity
    }

    /// The key with which the site last ran. A version 1 ledger does not store it.
    pub(crate) fn get_signing_key(&self) -> Option<SignerKey> {
        self.contents.owner.map(|owner| owner.signing_key)
    }

    /// The newest interval up to which every record is saved.
    pub fn find_saved_interval(&self) -> Result<Option<Interval>, LedgerError> {
        let last_saved = self.read_tail()?.last_saved;
        let interval = last_saved.and_then(|entry| entry.receipt.value.get_last_interval());
        let v1_summary = self.contents.v1_summary.as_ref();
        Ok(interval.or(v1_summary.and_then(Summary::get_saved_interval)))
    }

    /// The intervals from the oldest statement of either version to the newest.
    pub fn find_interval_range(&self) -> Result<Option<RangeInclusive<Interval>>, LedgerError> {
        let mut intervals = Vec::new();
        if let Some(summary) = &self.contents.v1_summary {
            intervals.extend(
                summary
                    .first_statement
                    .into_iter()
                    .chain(summary.last_statement),
            );
        }
        let query = "SELECT bytes FROM saved ORDER BY sequence LIMIT 1";
        let oldest = self.query(|connection| query_values(connection, query, []))?;
        let tail = self.read_tail()?;
        let entries = oldest
            .into_iter()
            .chain(tail.last_saved)
            .chain(tail.pending);
        intervals.extend(entries.filter_map(|entry| get_billed_interval(&entry)));
        let bounds = intervals.iter().min().zip(intervals.iter().max());
        Ok(bounds.map(|(first, last)| *first..=*last))
    }

    pub fn read_tail(&self) -> Result<Tail, LedgerError> {
        self.query(Tail::read)
    }

    /// Returns the opening receipt, if it is saved and this ledger has it.
    pub fn read_opening_entry(&self) -> Result<Option<OpenedEntry>, LedgerError> {
        let query = "SELECT bytes FROM saved WHERE sequence = 0";
        let mut entries = self.query(|connection| query_values(connection, query, []))?;
        Ok(entries.pop().and_then(OpenedEntry::new))
    }

    /// Whether receipts of `intervals` that the gateways hold may be absent, because the site has not
    /// finished fetching its history, has not reached them since a restore, or lacks their keys.
    pub fn has_gap(&self, intervals: &RangeInclusive<Interval>) -> Result<bool, LedgerError> {
        if self.contents.is_restored && self.find_saved_interval()? < Some(*intervals.end()) {
            return Ok(true);
        }
        let query = "
            SELECT 1 FROM gaps CROSS JOIN saved USING (sequence) WHERE interval > ?1
            AND ?2 > ifnull((SELECT older.interval FROM saved AS older
                WHERE older.sequence < gaps.sequence ORDER BY older.sequence DESC LIMIT 1), -1)";
        let parameters = [intervals.start(), intervals.end()];
        let mut has_gap =
            self.query(|connection| Ok(connection.prepare(query)?.exists(parameters)?))?;
        self.visit_sealed_entries(intervals, |entries| {
            has_gap |= entries.iter().any(lacks_key);
            Ok(())
        })?;
        Ok(has_gap)
    }

    fn visit_sealed_entries(
        &self,
        intervals: &RangeInclusive<Interval>,
        mut visit_chunk: impl FnMut(Vec<Entry>) -> Result<(), ErrorKind>,
    ) -> Result<(), LedgerError> {
        let is_selected = |entry: &Entry| {
            get_billed_interval(entry).is_some_and(|interval| intervals.contains(&interval))
                || (entry.receipt.value.intervals.clone()).any(|other| intervals.contains(&other))
        };
        self.query(|connection| {
            // Ordering the selected rows themselves would sort their bytes.
            let query = "SELECT bytes FROM saved WHERE sequence IN
                (SELECT sequence FROM saved WHERE interval BETWEEN ? AND ?) ORDER BY sequence";
            let last_interval = intervals.end().saturating_add(MAX_RECEIPT_INTERVAL_COUNT);
            let mut chunk = Vec::new();
            visit_values(
                connection,
                query,
                [*intervals.start(), last_interval],
                |entry| {
                    chunk.extend(Some(entry).filter(is_selected));
                    if chunk.len() == CHUNK_LENGTH {
                        visit_chunk(std::mem::take(&mut chunk))?;
                    }
                    Ok(())
                },
            )?;
            chunk.extend(Tail::read(connection)?.pending.filter(is_selected));
            visit_chunk(chunk)
        })
    }

    /// Returns the saved entries that cover any of `intervals` in order, then the pending one if it does.
    /// One whose key is lost counts as a gap.
    pub fn read_entries(
        &self,
        intervals: &RangeInclusive<Interval>,
    ) -> Result<Vec<OpenedEntry>, LedgerError> {
        let mut entries = Vec::new();
        self.visit_entries(intervals, |chunk| entries.extend(chunk))?;
        Ok(entries)
    }

    /// Passes the result of [`Self::read_entries`] to `visit_chunk` in parts of bounded length.
    pub fn visit_entries(
        &self,
        intervals: &RangeInclusive<Interval>,
        mut visit_chunk: impl FnMut(Vec<OpenedEntry>),
    ) -> Result<(), LedgerError> {
        let open_entry = |entry: Entry| {
            let sequence = entry.get_sequence();
            OpenedEntry::new(entry).ok_or_else(|| {
                ErrorKind::Corrupt(format!(
                    "the statement of receipt {sequence} cannot be decrypted"
                ))
            })
        };
        self.visit_sealed_entries(intervals, |entries| {
            let entries = entries.into_iter().filter(|entry| !lacks_key(entry));
            visit_chunk(entries.map(open_entry).collect::<Result<_, _>>()?);
            Ok(())
        })
    }

    /// Returns `None` unless release 0.1.0 has written this ledger.
    pub fn read_v1_view(
        &self,
        intervals: &RangeInclusive<Interval>,
    ) -> Result<Option<v1::LedgerView>, LedgerError> {
        let summary = self.contents.v1_summary.clone();
        let view =
            summary.map(|summary| v1::LedgerView::read(&self.connection, summary, intervals));
        view.transpose().map_err(|kind| kind.with_path(&self.path))
    }

    /// Returns the neighbors that have returned all their records of release 0.1.0, or `None` if the site has fetched none.
    pub(crate) fn read_recovered_peers(&self) -> Result<Option<BTreeSet<u32>>, LedgerError> {
        self.query(|connection| Ok(read_complete_peers(connection)?))
    }

    /// Checks the structure of every page. Values are checked when they are read.
    pub fn check_integrity(&self) -> Result<(), LedgerError> {
        self.run_integrity_check("1")
    }

    /// The same for the tables of receipts and their index, whose damage would hide or repeat rows.
    pub fn check_receipt_tables(&self) -> Result<(), LedgerError> {
        let has_receipts = self.contents.owner.is_some();
        let has_v1_records = self.contents.v1_summary.is_some();
        let tables = [
            ("saved", has_receipts),
            ("gaps", has_receipts),
            ("entries", has_v1_records),
        ];
        (tables.into_iter().filter(|(_, exists)| *exists))
            .try_for_each(|(table, _)| self.run_integrity_check(table))
    }

    /// `argument` is a table, or the number of errors to report of all tables.
    fn run_integrity_check(&self, argument: &str) -> Result<(), LedgerError> {
        let check_pages = || {
            let query = format!("PRAGMA integrity_check({argument})");
            let verdict: String = self.connection.query_row(&query, [], |row| row.get(0))?;
            if verdict != "ok" {
                return Err(ErrorKind::Corrupt(verdict.replace('\n', " ")));
            }
            Ok(())
        };
        check_pages().map_err(|kind| kind.with_path(&self.path))
    }

    /// Checks every page, and each saved entry against its checksum, its columns and the table `gaps`.
    pub fn check_entries(&self) -> Result<(), LedgerError> {
        self.check_integrity()?;
        self.query(|connection| {
            let query =
                "SELECT sequence, interval, sequence IN gaps, bytes FROM saved ORDER BY sequence";
            let mut statement = connection.prepare(query)?;
            let (mut rows, mut next_sequence) = (statement.query([])?, 0);
            while let Some(row) = rows.next()? {
                let columns: (i64, Option<i64>, bool) = (row.get(0)?, row.get(1)?, row.get(2)?);
                let entry = decode_value::<Entry>(row.get_ref(3)?.as_blob().unwrap_or_default());
                let expected = entry.map(|entry| {
                    let sequence = i64::from(entry.get_sequence());
                    (
                        sequence,
                        get_billed_interval(&entry).map(i64::from),
                        sequence != next_sequence,
                    )
                });
                if expected != Some(columns) {
                    return Err(ErrorKind::Corrupt(format!(
                        "receipt {} is damaged",
                        columns.0
                    )));
                }
                next_sequence = columns.0 + 1;
            }
            Ok(())
        })
    }

    /// Writes a consistent copy into an empty file.
    pub(crate) fn copy_into(self, path: &Path) -> Result<(), ErrorKind> {
        self.connection.execute_batch("COMMIT")?;
        (self.connection).execute("VACUUM INTO ?", [path.to_string_lossy()])?;
        Ok(())
    }

    /// Runs `read` on the version 2 tables, or returns the default if the file has none.
    fn query<T: Default>(
        &self,
        read: impl FnOnce(&Connection) -> Result<T, ErrorKind>,
    ) -> Result<T, LedgerError> {
        if self.contents.owner.is_none() {
            return Ok(T::default());
        }
        read(&self.connection).map_err(|kind| kind.with_path(&self.path))
    }
}
