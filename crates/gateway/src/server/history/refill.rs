//! Fetches the hours that a damaged or new history lacks from the other gateways, newest first.
//! See `journal/history-refill.md`.

use super::digests::verify_hours;
use super::schema::{HOUR_MS, POWER, REFILLED_TABLES, Table};
use super::scores;
use anyhow::{Result, ensure};
use nexbridge_types::service::MAX_RELIABLE_MESSAGE_LENGTH;
use nexbridge_types::{GatewaySet, NodeId};
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension, params, params_from_iter};
use serde::{Deserialize, Serialize};

/// A page ends at the first change of the time after this many bytes. At two pages a second, that is about 1 Mbit/s.
const PAGE_LENGTH: usize = 64 << 10;
/// Leaves room for the request, which a page repeats.
const MAX_PAGE_LENGTH: usize = MAX_RELIABLE_MESSAGE_LENGTH - 100;

/// A range of one table in which this gateway has no row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::server) struct Gap {
    table_name: String,
    start_ms: i64,
    end_ms: i64,
}

impl Gap {
    fn find_table(&self) -> Result<Table> {
        (REFILLED_TABLES
            .into_iter()
            .find(|table| table.name == self.table_name))
        .ok_or_else(|| anyhow::anyhow!("the history has no table {:?}", self.table_name))
    }
}

#[derive(Serialize, Deserialize)]
enum Cell {
    Null,
    Integer(i64),
    Text(String),
    Blob(Vec<u8>),
}

impl From<Value> for Cell {
    fn from(value: Value) -> Self {
        match value {
            Value::Integer(value) => Self::Integer(value),
            Value::Text(text) => Self::Text(text),
            Value::Blob(bytes) => Self::Blob(bytes),
            Value::Null | Value::Real(_) => Self::Null,
        }
    }
}

impl From<&Cell> for Value {
    fn from(cell: &Cell) -> Self {
        match cell {
            Cell::Null => Self::Null,
            Cell::Integer(value) => Self::Integer(*value),
            Cell::Text(text) => Self::Text(text.clone()),
            Cell::Blob(bytes) => Self::Blob(bytes.clone()),
        }
    }
}

/// Another gateway's newest rows in a gap.
#[derive(Serialize, Deserialize)]
pub(in crate::server) struct Page {
    gap: Gap,
    /// The time of the oldest row, of which the page has all rows. `None` if that gateway has no row in the gap.
    start_ms: Option<i64>,
    /// Newest first.
    rows: Vec<Vec<Cell>>,
}

/// The payload of `Channel::History`, encoded with postcard.
#[derive(Serialize, Deserialize)]
pub(in crate::server) enum Message {
    Request(Gap),
    Reply(Page),
}

/// Records every hour without a row as a gap. The last gap of a table is open until `end_open_gaps`.
pub(super) fn record_gaps(connection: &Connection) -> rusqlite::Result<()> {
    connection.execute("DELETE FROM gaps", [])?;
    for table in REFILLED_TABLES {
        connection.execute(
            &format!(
                "INSERT INTO gaps SELECT ?1, start_ms, end_ms, 0 FROM (
                    SELECT lag(hour_ms + {HOUR_MS}, 1, 0) OVER (ORDER BY hour_ms) AS start_ms, hour_ms AS end_ms
                    FROM (SELECT hour_ms FROM digests WHERE table_name = ?1 UNION ALL SELECT ?2))
                WHERE start_ms < end_ms"
            ),
            params![table.name, i64::MAX - HOUR_MS as i64],
        )?;
    }
    Ok(())
}

/// This gateway stores its own rows from `time_ms` on.
pub(super) fn end_open_gaps(connection: &Connection, time_ms: u64) -> Result<()> {
    let query = "UPDATE gaps SET end_ms = max(start_ms, ?1) WHERE end_ms > max(start_ms, ?1)";
    connection
        .prepare_cached(query)?
        .execute([time_ms as i64])?;
    Ok(())
}

/// Returns the newest gap for which `peer` may have rows. Forgets those for which none of `peers` has any.
pub(super) fn select_gap(
    connection: &Connection,
    peers: GatewaySet,
    peer: NodeId,
) -> Result<Option<Gap>> {
    let query = "DELETE FROM gaps WHERE start_ms >= end_ms OR ? & ~exhausted_gateways = 0";
    connection.prepare_cached(query)?.execute([peers.0])?;
    let mut query = connection.prepare_cached(
        "SELECT table_name, start_ms, end_ms FROM gaps WHERE exhausted_gateways & ? = 0 ORDER BY end_ms DESC LIMIT 1",
    )?;
    let gap = query.query_row([GatewaySet::from_iter([peer]).0], |row| {
        Ok(Gap {
            table_name: row.get(0)?,
            start_ms: row.get(1)?,
            end_ms: row.get(2)?,
        })
    });
    Ok(gap.optional()?)
}

pub(super) fn read_page(connection: &Connection, gap: Gap) -> Result<Page> {
    let table @ Table { name, columns } = gap.find_table()?;
    let mut query = connection.prepare(&format!(
        "SELECT {columns} FROM {name} WHERE time_ms >= ? AND time_ms < ? ORDER BY time_ms DESC, rowid DESC"
    ))?;
    let column_count = query.column_count();
    let mut source_rows = query.query([gap.start_ms, gap.end_ms])?;
    let (mut rows, mut length, mut start_ms) = (Vec::new(), 0, None);
    while let Some(row) = source_rows.next()? {
        let time_ms: i64 = row.get(0)?;
        if length >= PAGE_LENGTH && start_ms != Some(time_ms) {
            break;
        }
        start_ms = Some(time_ms);
        let cells = (0..column_count).map(|index| row.get::<_, Value>(index).map(Cell::from));
        let cells = cells.collect::<Result<Vec<_>, _>>()?;
        length += postcard::to_stdvec(&cells)?.len();
        // Only the events of one millisecond that list over 100,000 sites exceed a message.
        if length <= MAX_PAGE_LENGTH {
            rows.push(cells);
        }
    }
    verify_hours(
        connection,
        table,
        start_ms.unwrap_or(gap.start_ms)..=gap.end_ms,
    )?;
    Ok(Page {
        gap,
        start_ms,
        rows,
    })
}

/// Stores the rows of `page` and shortens its gap. A page of a gap that has changed since the request has no effect.
pub(super) fn store_page(connection: &mut Connection, peer: NodeId, page: &Page) -> Result<()> {
    let (gap, transaction) = (&page.gap, connection.transaction()?);
    let table = gap.find_table()?;
    let start_ms = page.start_ms.unwrap_or(gap.end_ms);
    let exhausted = GatewaySet::from_iter(page.start_ms.is_none().then_some(peer));
    let gap_count = transaction.execute(
        "UPDATE gaps SET end_ms = min(end_ms, ?), exhausted_gateways = exhausted_gateways | ?
            WHERE table_name = ? AND start_ms = ? AND end_ms = ?",
        params![start_ms, exhausted.0, table.name, gap.start_ms, gap.end_ms],
    )?;
    if gap_count == 0 {
        return Ok(());
    }
    let column_count = table.columns.split(',').count();
    let mut insert = transaction.prepare(&format!(
        "INSERT OR IGNORE INTO {} VALUES ({})",
        table.name,
        vec!["?"; column_count].join(", ")
    ))?;
    for cells in page.rows.iter().rev() {
        ensure!(
            matches!(cells[..], [Cell::Integer(time_ms), ..] if (gap.start_ms..gap.end_ms).contains(&time_ms)),
            "gateway {peer} has sent a row outside the requested range"
        );
        // Another release may have more or fewer columns.
        let values = cells
            .iter()
            .map(Value::from)
            .chain(std::iter::repeat(Value::Null));
        insert.execute(params_from_iter(values.take(column_count)))?;
    }
    drop(insert);
    if table == POWER && !page.rows.is_empty() {
        scores::recompute_hours(&transaction, start_ms..gap.end_ms)?;
    }
    Ok(transaction.commit()?)
}
