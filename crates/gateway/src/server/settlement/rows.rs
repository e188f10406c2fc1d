//! The table `pool_rows`, in which neither a changed nor a missing row goes unnoticed.
//!
//! Each row names the next key, and its checksum covers that too. So a key is absent only if an intact
//! row says so, whatever SQLite's pages have lost. The chain starts at the empty key, which always exists.

use super::checksum::{build_corruption_error, compute_checksum};
use super::corruption::convert_error;
use rusqlite::Connection;
use std::io;

pub(super) const ROW_SCHEMA: &str = "CREATE TABLE IF NOT EXISTS pool_rows
    (key BLOB PRIMARY KEY, value BLOB NOT NULL, next_key BLOB, checksum BLOB) WITHOUT ROWID";

#[derive(Default)]
pub(super) struct Row {
    key: Vec<u8>,
    value: Vec<u8>,
    /// Empty in the last row.
    next_key: Vec<u8>,
}

impl Row {
    fn compute_checksum(&self) -> [u8; 8] {
        let lengths = [&self.key, &self.next_key].map(|key| (key.len() as u32).to_be_bytes());
        let keys = [lengths.as_flattened(), &self.key, &self.next_key].concat();
        compute_checksum(&keys, &self.value)
    }

    pub fn parse(row: &rusqlite::Row) -> io::Result<Self> {
        let (key, value, next_key, checksum): (_, _, _, Vec<u8>) =
            row.try_into().map_err(convert_error)?;
        let row = Self {
            key,
            value,
            next_key,
        };
        if checksum != row.compute_checksum() {
            return Err(build_corruption_error("a row of pool.sqlite"));
        }
        Ok(row)
    }

    /// Whether no other row has a key below `end` that is greater than this one.
    fn is_last_before(&self, end: &[u8]) -> bool {
        self.next_key.is_empty() || *self.next_key >= *end
    }

    pub fn take_pair(&mut self) -> (Vec<u8>, Vec<u8>) {
        (
            std::mem::take(&mut self.key),
            std::mem::take(&mut self.value),
        )
    }

    pub fn write(&self, connection: &Connection) -> rusqlite::Result<()> {
        let mut statement = connection
            .prepare_cached("INSERT OR REPLACE INTO pool_rows VALUES (?1, ?2, ?3, ?4)")?;
        let checksum = self.compute_checksum();
        (statement.execute((&self.key, &self.value, &self.next_key, checksum))).map(drop)
    }
}

fn build_order_error() -> io::Error {
    build_corruption_error("the order of the rows of pool.sqlite")
}

fn build_successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

/// Returns the row with the greatest key below `end`, which must not be empty.
fn read_last_row(connection: &Connection, end: &[u8]) -> io::Result<Row> {
    let query = "SELECT * FROM pool_rows WHERE key < ?1 ORDER BY key DESC LIMIT 1";
    let mut statement = connection.prepare_cached(query).map_err(convert_error)?;
    let row = (statement.query_row([end], |row| Ok(Row::parse(row)))).map_err(convert_error)??;
    if *row.key >= *end || !row.is_last_before(end) {
        return Err(build_order_error());
    }
    Ok(row)
}

pub(super) fn read_value(connection: &Connection, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
    let row = read_last_row(connection, &build_successor(key))?;
    Ok((row.key == key).then_some(row.value))
}

/// Checks the row of `key`, or its absence. Returns the length of what was read and the next key, which is empty at the end.
pub(super) fn verify_row(connection: &Connection, key: &[u8]) -> io::Result<(usize, Vec<u8>)> {
    let row = read_last_row(connection, &build_successor(key))?;
    Ok((row.value.len(), row.next_key))
}

/// `pairs` holds keys with their values, in ascending order. A run of new keys takes one write per row.
pub(super) fn write_rows(
    connection: &Connection,
    pairs: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>,
) -> io::Result<()> {
    let write_row = |row: &Row| row.write(connection).map_err(convert_error);
    // The next key may still change its `next_key`.
    let mut unwritten_row: Option<Row> = None;
    for (key, value) in pairs {
        let end = build_successor(&key);
        if let Some(row) = unwritten_row.take_if(|row| !row.is_last_before(&end)) {
            write_row(&row)?;
        }
        let mut previous = match unwritten_row {
            Some(row) => row,
            None => read_last_row(connection, &end)?,
        };
        let next_key = std::mem::replace(&mut previous.next_key, key.clone());
        if previous.key != key {
            write_row(&previous)?;
        }
        unwritten_row = Some(Row {
            key,
            value,
            next_key,
        });
    }
    unwritten_row.iter().try_for_each(write_row)
}
