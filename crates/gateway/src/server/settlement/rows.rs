//! Reads the table `pool_rows`, and verifies every row on the way.
//!
//! A search that a damaged key has misdirected ends next to that key. So a read also verifies the row on
//! each side of its range, and a damaged row never passes as an absent one.

use super::checksum::{build_corruption_error, compute_checksum};
use super::disk::convert_error;
use rusqlite::{Connection, Row};
use std::io;
use std::ops::Range;

const MIGRATION_BATCH_COUNT: i64 = 10_000;

/// Returns the key and the value.
fn verify_row<'a>(row: &'a Row) -> io::Result<(&'a [u8], &'a [u8])> {
    match [0, 1, 2].map(|index| row.get_ref(index).ok()?.as_blob().ok()) {
        [Some(key), Some(value), Some(checksum)] if checksum == compute_checksum(key, value) => {
            Ok((key, value))
        }
        _ => Err(build_corruption_error("a row of pool.sqlite")),
    }
}

/// Returns the values of the first `max_count` keys in `keys`.
pub(super) fn read_values(
    connection: &Connection,
    keys: Range<&[u8]>,
    max_count: usize,
) -> io::Result<Vec<Vec<u8>>> {
    let query = "SELECT key, value, checksum FROM pool_rows WHERE key >= ?1 ORDER BY key";
    let mut statement = connection.prepare_cached(query).map_err(convert_error)?;
    let mut rows = statement.query([keys.start]).map_err(convert_error)?;
    let mut values = Vec::new();
    let mut has_first_key = false;
    while values.len() < max_count
        && let Some(row) = rows.next().map_err(convert_error)?
    {
        let (key, value) = verify_row(row)?;
        if key < keys.start {
            return Err(build_corruption_error(
                "the order of the rows of pool.sqlite",
            ));
        }
        if key >= keys.end {
            break;
        }
        has_first_key |= key == keys.start;
        values.push(value.to_vec());
    }
    if !has_first_key {
        let query = "SELECT key, value, checksum FROM pool_rows WHERE key < ?1 ORDER BY key DESC";
        let mut statement = connection.prepare_cached(query).map_err(convert_error)?;
        let mut rows = statement.query([keys.start]).map_err(convert_error)?;
        rows.next()
            .map_err(convert_error)?
            .map(verify_row)
            .transpose()?;
    }
    Ok(values)
}

/// Adds the checksums to a store of release 0.2.0, in one transaction.
pub(super) fn add_checksums(connection: &mut Connection) -> rusqlite::Result<()> {
    if connection
        .prepare("SELECT * FROM pool_rows")?
        .column_count()
        != 2
    {
        return Ok(());
    }
    let transaction = connection.transaction()?;
    transaction.execute_batch("ALTER TABLE pool_rows ADD COLUMN checksum BLOB")?;
    let mut first_key = Vec::new();
    loop {
        let rows: Vec<(Vec<u8>, Vec<u8>)> = transaction
            .prepare_cached(
                "SELECT key, value FROM pool_rows WHERE key >= ?1 ORDER BY key LIMIT ?2",
            )?
            .query_map((&first_key, MIGRATION_BATCH_COUNT), |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        let Some((last_key, _)) = rows.last().filter(|(key, _)| *key >= first_key) else {
            return transaction.commit();
        };
        first_key = [last_key, &[0][..]].concat();
        let mut update =
            transaction.prepare_cached("UPDATE pool_rows SET checksum = ?2 WHERE key = ?1")?;
        for (key, value) in &rows {
            update.execute((key, compute_checksum(key, value)))?;
        }
    }
}
