//! The queries of a recovery, at the holder of the copies and at their owner.

use super::Batch;
use crate::ledger::Interval;
use crate::ledger::TableError;
use crate::ledger::{SavedRecord, Summary};
use rusqlite::{Connection, OptionalExtension, params};
use std::collections::BTreeSet;

/// A batch of a site with eight neighbors has about 50 kB.
const BATCH_INTERVAL_COUNT: Interval = 32;
/// The row of `recovery` with the interval from which a neighbor is first asked.
const ANY_PEER: i64 = -1;

/// The first three are those of release 0.1.0.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS summary (id INTEGER PRIMARY KEY CHECK (id = 0), bytes BLOB NOT NULL) STRICT;
    CREATE TABLE IF NOT EXISTS entries (
        interval INTEGER, subject INTEGER, bytes BLOB NOT NULL, PRIMARY KEY (interval, subject)
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS backups (
        interval INTEGER, owner INTEGER, subject INTEGER, bytes BLOB NOT NULL,
        PRIMARY KEY (interval, owner, subject)
    ) STRICT, WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS recovery (
        peer INTEGER PRIMARY KEY, next_interval INTEGER NOT NULL, is_complete INTEGER NOT NULL
    ) STRICT;";

/// How far a neighbor has returned its copies.
pub(super) struct Cursor {
    pub next_interval: Interval,
    pub is_complete: bool,
}

/// Returns `None` unless a recovery has changed the ledger.
pub(super) fn read_cursor(
    connection: &Connection,
    peer: u32,
) -> Result<Option<Cursor>, TableError> {
    if !connection.table_exists(None, "recovery")? {
        return Ok(None);
    }
    let query =
        "SELECT next_interval, is_complete FROM recovery WHERE peer IN (?, ?) ORDER BY peer DESC";
    let row = connection.query_row(query, [peer.into(), ANY_PEER], |row| row.try_into());
    Ok(
        (row.optional()?).map(|(next_interval, is_complete)| Cursor {
            next_interval,
            is_complete,
        }),
    )
}

/// Returns the neighbors that have returned all their copies, or `None` unless a recovery has changed the ledger.
pub fn read_complete_peers(connection: &Connection) -> Result<Option<BTreeSet<u32>>, TableError> {
    if !connection.table_exists(None, "recovery")? {
        return Ok(None);
    }
    let mut query = connection.prepare("SELECT peer FROM recovery WHERE is_complete")?;
    let peers = query
        .query_map([], |row| row.get(0))?
        .collect::<Result<_, _>>();
    Ok(Some(peers?))
}

/// Whether a recovery has started from interval 0, as that of an empty ledger does.
pub fn has_started_empty(connection: &Connection) -> Result<bool, TableError> {
    let query = "SELECT 1 FROM recovery WHERE peer = ? AND next_interval = 0";
    Ok(connection.table_exists(None, "recovery")?
        && connection.prepare(query)?.exists([ANY_PEER])?)
}

/// `first_interval` is the oldest that the ledger may lack. `complete_peers` have nothing to return.
pub(super) fn create_tables(
    connection: &Connection,
    first_interval: Interval,
    complete_peers: &BTreeSet<u32>,
) -> Result<(), TableError> {
    connection.execute_batch(SCHEMA)?;
    let mut insert = connection.prepare("REPLACE INTO recovery VALUES (?, ?, ?)")?;
    insert.execute(params![ANY_PEER, first_interval, false])?;
    for peer in complete_peers {
        insert.execute(params![peer, first_interval, true])?;
    }
    Ok(())
}

pub(super) fn write_entry(
    connection: &Connection,
    interval: Interval,
    subject: i64,
    value: &impl borsh::BorshSerialize,
) -> Result<(), TableError> {
    connection.execute(
        "REPLACE INTO entries VALUES (?, ?, ?)",
        params![interval, subject, borsh::to_vec(value)?],
    )?;
    Ok(())
}

pub(super) fn write_progress(
    connection: &Connection,
    summary: &Summary,
    peer: u32,
    cursor: Cursor,
) -> Result<(), TableError> {
    connection.execute("REPLACE INTO summary VALUES (0, ?)", [summary.encode()])?;
    let values = params![peer, cursor.next_interval, cursor.is_complete];
    connection.execute("REPLACE INTO recovery VALUES (?, ?, ?)", values)?;
    Ok(())
}

/// Returns the next records with `owner`, and what it has sealed. No row of another site is in it.
pub(super) fn read_batch(
    connection: &Connection,
    summary: &Summary,
    owner: u32,
    first_interval: Interval,
) -> Result<Batch, TableError> {
    let mut sources = vec!["entries WHERE subject"];
    // A repair may have dropped this table.
    sources.extend(
        connection
            .table_exists(None, "backups")?
            .then_some("backups WHERE owner"),
    );
    let find_interval = |first: Interval| -> Result<Option<Interval>, TableError> {
        let mut intervals = Vec::new();
        for source in &sources {
            let query = format!(
                "SELECT interval FROM {source} = ? AND interval >= ? ORDER BY interval LIMIT 1"
            );
            intervals.extend(
                connection
                    .query_row(&query, [owner, first], |row| row.get::<_, Interval>(0))
                    .optional()?,
            );
        }
        Ok(intervals.into_iter().min())
    };
    let start = find_interval(first_interval)?.unwrap_or(first_interval);
    let end = start.saturating_add(BATCH_INTERVAL_COUNT);
    let mut batch = Batch {
        first_interval,
        next_interval: first_interval,
        is_last: find_interval(end)?.is_none(),
        records: Vec::new(),
        backups: Vec::new(),
    };
    for (source, values) in sources.iter().zip([&mut batch.records, &mut batch.backups]) {
        let query = format!(
            "SELECT interval, bytes FROM {source} = ? AND interval >= ? AND interval < ? ORDER BY interval"
        );
        let mut query = connection.prepare(&query)?;
        let mut rows = query.query([owner, start, end])?;
        while let Some(row) = rows.next()? {
            batch.next_interval = batch.next_interval.max(row.get::<_, Interval>(0)? + 1);
            values.push(row.get(1)?);
        }
    }
    // The owner may have saved it.
    let unconfirmed = summary
        .chains
        .get(&owner)
        .and_then(|chain| chain.unconfirmed);
    if let Some(signed) = unconfirmed.filter(|_| batch.is_last) {
        let saved_at_ms = None;
        batch.records.push(borsh::to_vec(&SavedRecord {
            signed,
            saved_at_ms,
        })?);
    }
    Ok(batch)
}
