//! The table `pool_rows`, in which neither a changed nor a missing row goes unnoticed.
//!
//! Each row names the next key, and its checksum covers that too. So a key is absent only if an intact
//! row says so, whatever SQLite's pages have lost. The chain starts at the empty key, which always exists.

use super::checksum::{build_corruption_error, compute_checksum};
use super::disk::convert_error;
use rusqlite::Connection;
use std::io;
use std::ops::Range;

const MIGRATION_BATCH_COUNT: i64 = 10_000;
const COLUMN_COUNT: usize = 4;

#[derive(Default)]
struct Row {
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

    fn parse(row: &rusqlite::Row) -> io::Result<Self> {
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

    fn take_pair(&mut self) -> (Vec<u8>, Vec<u8>) {
        (
            std::mem::take(&mut self.key),
            std::mem::take(&mut self.value),
        )
    }

    fn write(&self, connection: &Connection) -> rusqlite::Result<()> {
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

pub(super) enum Lookup {
    Found(Vec<u8>),
    /// No row lies between these two keys. The second is empty after the last row.
    Gap(Vec<u8>, Vec<u8>),
}

pub(super) fn look_up_key(connection: &Connection, key: &[u8]) -> io::Result<Lookup> {
    let row = read_last_row(connection, &build_successor(key))?;
    if row.key == key {
        return Ok(Lookup::Found(row.value));
    }
    Ok(Lookup::Gap(row.key, row.next_key))
}

pub(super) fn read_value(connection: &Connection, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
    Ok(match look_up_key(connection, key)? {
        Lookup::Found(value) => Some(value),
        Lookup::Gap(..) => None,
    })
}

/// Returns the first `max_count` keys in `keys`, each with its value.
pub(super) fn read_rows(
    connection: &Connection,
    keys: Range<&[u8]>,
    max_count: usize,
) -> io::Result<Vec<(Vec<u8>, Vec<u8>)>> {
    let mut pairs = Vec::new();
    let mut row = read_last_row(connection, &build_successor(keys.start))?;
    if keys.contains(&&*row.key) && max_count > 0 {
        pairs.push(row.take_pair());
    }
    let is_complete =
        |row: &Row, pair_count| pair_count >= max_count || row.is_last_before(keys.end);
    if is_complete(&row, pairs.len()) {
        return Ok(pairs);
    }
    let query = "SELECT * FROM pool_rows WHERE key >= ?1 ORDER BY key";
    let mut statement = connection.prepare_cached(query).map_err(convert_error)?;
    let mut rows = statement.query([&row.next_key]).map_err(convert_error)?;
    while !is_complete(&row, pairs.len()) {
        let next_row = rows.next().map_err(convert_error)?.map(Row::parse);
        row = (next_row.transpose()?)
            .filter(|next_row| next_row.key == row.next_key)
            .ok_or_else(build_order_error)?;
        pairs.push(row.take_pair());
    }
    Ok(pairs)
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

/// Returns the deleted keys. `keys` must not start with the empty key.
pub(super) fn delete_rows(connection: &Connection, keys: Range<&[u8]>) -> io::Result<Vec<Vec<u8>>> {
    // A row whose damaged key lies in the range must not vanish unnoticed.
    let pairs = read_rows(connection, keys.clone(), usize::MAX)?;
    if pairs.is_empty() {
        return Ok(Vec::new());
    }
    let mut previous = read_last_row(connection, keys.start)?;
    previous.next_key = read_last_row(connection, keys.end)?.next_key;
    previous.write(connection).map_err(convert_error)?;
    let statement = connection.prepare_cached("DELETE FROM pool_rows WHERE key >= ?1 AND key < ?2");
    let outcome = statement.and_then(|mut statement| statement.execute([keys.start, keys.end]));
    if outcome.map_err(convert_error)? != pairs.len() {
        return Err(build_order_error());
    }
    Ok(pairs.into_iter().map(|(key, _)| key).collect())
}

/// Creates the table, or adds the next keys and the checksums to that of release 0.2.0, in one transaction.
pub(super) fn prepare_table(connection: &mut Connection) -> rusqlite::Result<()> {
    let transaction = connection.transaction()?;
    transaction.execute_batch(
        "CREATE TABLE IF NOT EXISTS pool_rows (key BLOB PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID",
    )?;
    if (transaction.prepare("SELECT * FROM pool_rows")?).column_count() == COLUMN_COUNT {
        return Ok(());
    }
    transaction.execute_batch(
        "INSERT OR IGNORE INTO pool_rows VALUES (x'', x'');
        ALTER TABLE pool_rows ADD COLUMN next_key BLOB;
        ALTER TABLE pool_rows ADD COLUMN checksum BLOB;",
    )?;
    let mut previous = Row {
        value: transaction.query_row("SELECT value FROM pool_rows WHERE key = x''", [], |row| {
            row.get(0)
        })?,
        ..Row::default()
    };
    loop {
        let rows: Vec<(Vec<u8>, Vec<u8>)> = transaction
            .prepare_cached(
                "SELECT key, value FROM pool_rows WHERE key > ?1 ORDER BY key LIMIT ?2",
            )?
            .query_map((&previous.key, MIGRATION_BATCH_COUNT), |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        if rows.last().is_none_or(|(key, _)| *key <= previous.key) {
            previous.write(&transaction)?;
            return transaction.commit();
        }
        for (key, value) in rows {
            previous.next_key.clone_from(&key);
            previous.write(&transaction)?;
            previous = Row {
                key,
                value,
                ..Row::default()
            };
        }
    }
}
