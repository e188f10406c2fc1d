//! One digest for each hour of each table. SQLite has no checksums, so a damaged sector within a page would otherwise
//! change or hide rows without an error.

use super::schema::{HOUR_MS, TABLES, Table};
use anyhow::Result;
use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::ValueRef;
use std::ops::RangeInclusive;

/// The rows of an hour differ from those that the gateway has stored.
#[derive(Debug)]
pub(super) struct DigestMismatch;

impl std::fmt::Display for DigestMismatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the rows of an hour do not match their digest")
    }
}

impl std::error::Error for DigestMismatch {}

/// A digest is the sum of these hashes, so a change of one row updates it. Null values have no effect, so a new
/// column changes no hash.
fn hash_row(context: &mut Context) -> rusqlite::Result<u32> {
    let mut hasher = crc32fast::Hasher::new();
    for index in 0..context.len() {
        match context.get_raw(index) {
            ValueRef::Null => continue,
            ValueRef::Integer(value) => hasher.update(&value.to_le_bytes()),
            ValueRef::Real(value) => hasher.update(&value.to_le_bytes()),
            ValueRef::Text(bytes) | ValueRef::Blob(bytes) => hasher.update(bytes),
        }
        hasher.update(&[index as u8]);
    }
    Ok(hasher.finalize())
}

pub(super) fn register_hash_function(connection: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DETERMINISTIC;
    connection.create_scalar_function("hash_row", -1, flags, hash_row)
}

/// Makes every write of `connection` update the digests. The triggers are temporary, so that other programs can still
/// open the file.
pub(super) fn create_triggers(connection: &Connection) -> rusqlite::Result<()> {
    for Table { name, columns } in TABLES {
        let build_update = |row: &str, sign: char| {
            let values = columns.replace(", ", &format!(", {row}."));
            let hour_ms = format!("{row}.time_ms / {HOUR_MS} * {HOUR_MS}");
            format!(
                "INSERT INTO digests VALUES ('{name}', {hour_ms}, {sign}hash_row({row}.{values}))
                    ON CONFLICT DO UPDATE SET digest = digest + excluded.digest;"
            )
        };
        let (addition, removal) = (build_update("new", '+'), build_update("old", '-'));
        connection.execute_batch(&format!(
            "CREATE TEMP TRIGGER insert_{name} AFTER INSERT ON main.{name} BEGIN {addition} END;
            CREATE TEMP TRIGGER update_{name} AFTER UPDATE ON main.{name} BEGIN {removal} {addition} END;
            CREATE TEMP TRIGGER delete_{name} AFTER DELETE ON main.{name} BEGIN {removal}
                DELETE FROM digests WHERE table_name = '{name}' AND digest = 0
                    AND hour_ms = old.time_ms / {HOUR_MS} * {HOUR_MS};
            END;"
        ))?;
    }
    Ok(())
}

/// Returns the statements that create the digests of a file without any.
pub(super) fn build_migration() -> String {
    let inserts = TABLES.map(|Table { name, columns }| {
        format!(
            "INSERT INTO digests SELECT '{name}', time_ms / {HOUR_MS} * {HOUR_MS}, sum(hash_row({columns}))
                FROM {name} GROUP BY 2;"
        )
    });
    "CREATE TABLE digests (table_name TEXT, hour_ms INTEGER, digest INTEGER NOT NULL,
        PRIMARY KEY (table_name, hour_ms)) WITHOUT ROWID;"
        .to_owned()
        + &inserts.concat()
}

/// Fails with `DigestMismatch` if an hour of `table` that overlaps `range_ms` differs from its digest.
pub(super) fn verify_hours(
    connection: &Connection,
    Table { name, columns }: Table,
    range_ms: RangeInclusive<i64>,
) -> Result<()> {
    let mut query = connection.prepare_cached(&format!(
        "SELECT 1 FROM digests WHERE table_name = '{name}' AND hour_ms > ?1 - {HOUR_MS} AND hour_ms <= ?2
            AND digest != (SELECT coalesce(sum(hash_row({columns})), 0) FROM {name}
                WHERE time_ms >= hour_ms AND time_ms < hour_ms + {HOUR_MS})"
    ))?;
    if query.exists([range_ms.start(), range_ms.end()])? {
        return Err(DigestMismatch.into());
    }
    Ok(())
}

/// Verifies the newest hour that starts before `end_ms`, in every table. Returns its start, or `None` without one.
pub(super) fn verify_previous_hour(connection: &Connection, end_ms: i64) -> Result<Option<i64>> {
    let query = "SELECT max(hour_ms) FROM digests WHERE table_name = ? AND hour_ms < ?";
    let mut newest_ms = None;
    for table in TABLES {
        let hour_ms: Option<i64> =
            connection.query_row(query, (table.name, end_ms), |row| row.get(0))?;
        newest_ms = newest_ms.max(hour_ms);
    }
    if let Some(hour_ms) = newest_ms {
        for table in TABLES {
            verify_hours(connection, table, hour_ms..=hour_ms)?;
        }
    }
    Ok(newest_ms)
}
