//! Replaces a corrupt ledger with a copy of everything in it that is intact.

use super::replacement::{COPY_DIRECTORY_NAME, install_repaired_ledger, rename_ledger};
use super::writer::mark_restored;
use super::{LEDGER_FILE_NAME, LedgerWriter, Owner, StoredValue, decode_value};
use crate::error::ErrorKind;
use nexbridge_migration::ledger::copy_tables;
use nexbridge_settlement::Entry;
use nexbridge_settlement::store::{ReplicaKey, StoreRequest};
use rusqlite::Connection;
use std::fs;
use std::path::{Path, PathBuf};

const ENTRIES_PER_COMMIT: usize = 256;
/// No row is shorter, which bounds the number of rows that the damaged pages of a file can hold.
const MIN_ROW_LENGTH: u64 = 64;
/// The search for a flipped bit takes quadratic time: about a second at this length.
const MAX_CORRECTED_LENGTH: usize = 16 << 10;

/// Returns the new path of the corrupt ledger. No connection to it may be open.
pub fn repair_ledger(directory: &Path, owner: Owner) -> Result<PathBuf, ErrorKind> {
    let copy_directory = directory.join(COPY_DIRECTORY_NAME);
    if copy_directory.try_exists()? {
        fs::remove_dir_all(&copy_directory)?;
    }
    fs::create_dir(&copy_directory)?;
    let source = Source::open(&directory.join(LEDGER_FILE_NAME))?;
    source.copy_rows(LedgerWriter::new(&copy_directory, owner), owner)?;
    let mut copy = Connection::open(copy_directory.join(LEDGER_FILE_NAME))?;
    mark_restored(&copy)?;
    if ignore_corruption(
        copy_tables(
            &source.connection,
            &mut copy,
            &["summary", "entries", "recovery"],
        )
        .map_err(Into::into),
    )?
    .is_some()
    {
        // These are the neighbors' copies, on which no record depends.
        ignore_corruption(
            copy_tables(&source.connection, &mut copy, &["backups"]).map_err(Into::into),
        )?;
    }
    // Unlike closing, this reports a failure to move the write-ahead log into the file.
    copy.pragma_update(None, "journal_mode", "DELETE")?;
    drop((source, copy));
    let corrupt_path = rename_ledger(directory, "corrupt")?;
    install_repaired_ledger(directory)?;
    Ok(corrupt_path)
}

/// Any other error may be temporary, so it must not cost a row.
fn ignore_corruption<T>(result: Result<T, ErrorKind>) -> Result<Option<T>, ErrorKind> {
    match result {
        Err(ErrorKind::Corrupt(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// Also finds a single flipped bit by the checksum, because the row may be the only copy.
fn decode_damaged_value<T: StoredValue>(bytes: &[u8]) -> Option<T> {
    decode_value(bytes).or_else(|| {
        let mut bytes = (bytes.len() <= MAX_CORRECTED_LENGTH).then(|| bytes.to_vec())?;
        (0..8 * bytes.len()).find_map(|index| {
            bytes[index / 8] ^= 1 << (index % 8);
            let value = decode_value(&bytes);
            bytes[index / 8] ^= 1 << (index % 8);
            value
        })
    })
}

/// The corrupt ledger.
struct Source {
    connection: Connection,
    max_row_count: u64,
}

impl Source {
    fn open(path: &Path) -> Result<Self, ErrorKind> {
        let connection = Connection::open(path)?;
        // SQLite otherwise refuses every page of a truncated file.
        let result = connection.pragma_update(None, "writable_schema", true);
        ignore_corruption(result.map_err(ErrorKind::from))?;
        Ok(Self {
            connection,
            max_row_count: path.metadata()?.len() / MIN_ROW_LENGTH,
        })
    }

    /// Passes each intact value of `table` to `consume`, and continues after a damaged page.
    fn scan_table<T: StoredValue>(
        &self,
        table: &str,
        mut consume: impl FnMut(T) -> Result<(), ErrorKind>,
    ) -> Result<(), ErrorKind> {
        let exists = self.connection.table_exists(None, table);
        if ignore_corruption(exists.map_err(ErrorKind::from))? != Some(true) {
            return Ok(());
        }
        let query = format!("SELECT rowid, * FROM {table} WHERE rowid >= ? ORDER BY rowid");
        let mut statement = self.connection.prepare(&query)?;
        let value_index = statement.column_count() - 1;
        let mut next_row_id = 0_i64;
        for _ in 0..=self.max_row_count {
            let mut scan_rows = || {
                let mut rows = statement.query([next_row_id])?;
                while let Some(row) = rows.next()? {
                    next_row_id = next_row_id.max(row.get(0)?);
                    let bytes = row.get_ref(value_index)?.as_bytes().unwrap_or_default();
                    decode_damaged_value(bytes).map_or(Ok(()), &mut consume)?;
                }
                Ok(())
            };
            if ignore_corruption(scan_rows())?.is_some() {
                break;
            }
            next_row_id = next_row_id.saturating_add(1);
        }
        Ok(())
    }

    fn list_values<T: StoredValue>(&self, table: &str) -> Result<Vec<T>, ErrorKind> {
        let mut values = Vec::new();
        self.scan_table(table, |value| {
            values.push(value);
            Ok(())
        })?;
        Ok(values)
    }

    /// The row that names the ledger's owner may be the damaged one, so each entry must name `owner`.
    fn copy_rows(&self, mut writer: LedgerWriter, owner: Owner) -> Result<(), ErrorKind> {
        let (mut request, mut is_foreign) = (StoreRequest::default(), false);
        for table in ["saved", "pending"] {
            self.scan_table(table, |entry: Entry| {
                let (receipt, identity) = (&entry.receipt.value, owner.identity);
                is_foreign |=
                    (receipt.fleet_id, receipt.site) != (identity.fleet_id, identity.site);
                request.entries.extend((!is_foreign).then_some(entry));
                if request.entries.len() == ENTRIES_PER_COMMIT {
                    writer.execute_request(&std::mem::take(&mut request))?;
                }
                Ok(())
            })?;
        }
        if !is_foreign {
            request.readings = self.list_values("readings")?;
            request.undated_sample = self.list_values("undated_sample")?.pop();
            let replicas = self.list_values::<(ReplicaKey, Vec<u8>)>("replicas")?;
            (request.replicas).extend(replicas.into_iter().map(|(key, bytes)| (key, Some(bytes))));
        }
        writer.execute_request(&request).map(drop)
    }
}
