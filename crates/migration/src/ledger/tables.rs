//! Reads and copies the tables of release 0.1.0.

use super::{Interval, SavedRecord, SignedRecord, Statement, Summary};
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension, params_from_iter};

/// In the table `entries`, any other subject is the counterparty of a record.
pub(super) const STATEMENT_SUBJECT: i64 = -1;

#[derive(Debug, thiserror::Error)]
pub enum TableError {
    #[error("{0}")]
    Corrupt(String),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
}

pub enum Entry {
    Statement(Statement),
    Record(SignedRecord),
}

/// Returns `None` if the ledger has no version 1 tables.
pub fn read_summary(connection: &Connection) -> Result<Option<Summary>, TableError> {
    if !connection.table_exists(None, "summary")? {
        return Ok(None);
    }
    let bytes: Option<Vec<u8>> =
        (connection.query_row("SELECT bytes FROM summary", [], |row| row.get(0))).optional()?;
    match bytes.and_then(|bytes| Summary::decode(&bytes)) {
        Some(summary) => Ok(Some(summary)),
        None => Err(TableError::Corrupt("the summary fails its checksum".into())),
    }
}

/// Visits the entries from `first_interval` on.
pub fn visit_entries(
    connection: &Connection,
    first_interval: Interval,
    mut visit_entry: impl FnMut(Entry),
) -> Result<(), TableError> {
    let query = "SELECT interval, subject, bytes FROM entries WHERE interval >= ?";
    let mut query = connection.prepare(query)?;
    let mut rows = query.query([first_interval])?;
    while let Some(row) = rows.next()? {
        let (interval, subject): (i64, i64) = (row.get(0)?, row.get(1)?);
        let bytes = row.get_ref(2)?.as_blob().unwrap_or_default();
        let entry = if subject == STATEMENT_SUBJECT {
            borsh::from_slice(bytes).map(Entry::Statement)
        } else {
            borsh::from_slice(bytes).map(|SavedRecord { signed, .. }| Entry::Record(signed))
        };
        visit_entry(entry.map_err(|_| {
            TableError::Corrupt(format!("an entry of interval {interval} is malformed"))
        })?);
    }
    Ok(())
}

/// Copies `tables` completely or not at all, because nothing would show that
/// rows are missing from a month. The corrupt ledger keeps them in either case.
pub fn copy_tables(
    source: &Connection,
    copy: &mut Connection,
    tables: &[&str],
) -> Result<(), TableError> {
    if read_summary(source)?.is_none() {
        return Ok(());
    }
    let transaction = copy.transaction()?;
    for table in tables {
        if *table == "recovery" && !source.table_exists(None, *table)? {
            continue;
        }
        let query = "SELECT sql FROM sqlite_schema WHERE name = ?";
        let schema: String = source.query_row(query, [table], |row| row.get(0))?;
        transaction.execute_batch(&schema)?;
        let mut select = source.prepare(&format!("SELECT * FROM {table}"))?;
        let column_count = select.column_count();
        let placeholders = vec!["?"; column_count].join(", ");
        let mut insert =
            transaction.prepare(&format!("REPLACE INTO {table} VALUES ({placeholders})"))?;
        let mut rows = select.query([])?;
        while let Some(row) = rows.next()? {
            let values = (0..column_count).map(|index| row.get::<_, Value>(index));
            insert.execute(params_from_iter(values.collect::<Result<Vec<_>, _>>()?))?;
        }
    }
    Ok(transaction.commit()?)
}
