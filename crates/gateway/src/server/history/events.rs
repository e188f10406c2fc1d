//! The table of events, which is read in the order of occurrence even if the fleet time has stepped back.
//!
//! The rowids do not give that order, because a refill inserts old events late. So `event_time_steps` lists each event that
//! this gateway has dated before its predecessor.

use anyhow::Result;
use nexbridge_api::{Event, get_variant_name};
use rusqlite::{Connection, Row, params};
use std::collections::BTreeSet;

pub(super) fn insert_event(connection: &Connection, event: &Event) -> Result<()> {
    let site_ids: Vec<_> = event.site_ids.iter().map(u32::to_string).collect();
    let (time_ms, kind) = (event.time_ms as i64, get_variant_name(event.kind));
    let mut insert = connection.prepare_cached("INSERT INTO events VALUES (?, ?, ?, ?)")?;
    let rowid = insert.insert(params![time_ms, kind, event.message, site_ids.join(" ")])?;
    let mut insert_step = connection.prepare_cached(
        "INSERT OR REPLACE INTO event_time_steps SELECT ?1, ?2
            WHERE ?2 < (SELECT time_ms FROM events WHERE rowid < ?1 ORDER BY rowid DESC LIMIT 1)",
    )?;
    insert_step.execute([rowid, time_ms])?;
    Ok(())
}

fn convert_row(row: &Row) -> Result<Event> {
    let site_ids: String = row.get("site_ids")?;
    Ok(Event {
        time_ms: row.get::<_, i64>("time_ms")? as u64,
        kind: serde_json::from_value(row.get::<_, String>("kind")?.into())?,
        message: row.get("message")?,
        site_ids: (site_ids.split_whitespace().map(str::parse)).collect::<Result<_, _>>()?,
    })
}

/// Returns the newest `limit` events that satisfy the SQL `condition`, oldest first.
pub(super) fn read_newest_events(
    connection: &Connection,
    condition: &str,
    limit: u32,
) -> Result<Vec<Event>> {
    let mut select_steps = connection.prepare("SELECT * FROM event_time_steps ORDER BY 1 DESC")?;
    let steps = select_steps.query_map([], |row| <(i64, i64)>::try_from(row))?;
    // The plus keeps the query on an index of the time.
    let mut select = connection.prepare(&format!(
        "SELECT rowid, * FROM events WHERE {condition} AND +rowid >= ? AND time_ms >= ?
            ORDER BY time_ms DESC, rowid DESC LIMIT {limit}"
    ))?;
    let (mut events, mut rowids) = (Vec::new(), BTreeSet::<i64>::new());
    for step in steps.chain([Ok((i64::MIN, i64::MIN))]) {
        let mut rows = select.query(step?)?;
        while let Some(row) = rows.next()? {
            if rowids.insert(row.get(0)?) {
                events.push(convert_row(row)?);
            }
        }
        if events.len() >= limit as usize {
            break;
        }
    }
    events.truncate(limit as usize);
    events.reverse();
    Ok(events)
}
