//! The hourly sums from which the scores follow.

use super::{HOUR_MS, RETENTION_MS};
use anyhow::Result;
use rusqlite::{Connection, params};
use std::ops::Range;

const UPSERT: &str = "INSERT INTO scores VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE SET
    commanded_j = commanded_j + ?2, deviation_j = deviation_j + ?3,
    recorded_s = recorded_s + ?4, unmeasured_s = unmeasured_s + ?5";

/// Without `shortfall_w`, the second is unmeasured and counts as undelivered.
pub(super) fn add_second(
    connection: &Connection,
    time_ms: u64,
    command_w: i64,
    shortfall_w: Option<i64>,
) -> Result<()> {
    connection.prepare_cached(UPSERT)?.execute(params![
        (time_ms / HOUR_MS * HOUR_MS) as i64,
        command_w.abs(),
        shortfall_w.unwrap_or(command_w).abs(),
        1,
        shortfall_w.is_none(),
    ])?;
    Ok(())
}

/// Reverses `add_second` without a shortfall.
pub(super) fn remove_unmeasured_second(
    connection: &Connection,
    time_ms: i64,
    command_w: i64,
) -> Result<()> {
    let (hour_ms, energy_j) = (time_ms - time_ms % HOUR_MS as i64, -command_w.abs());
    (connection.prepare_cached(UPSERT)?).execute([hour_ms, energy_j, energy_j, -1, -1])?;
    let query = "DELETE FROM scores WHERE time_ms = ? AND recorded_s <= 0";
    connection.prepare_cached(query)?.execute([hour_ms])?;
    Ok(())
}

/// Completes the time without figures that the measurement at `time_ms` ends. A gateway that is down or cut off
/// misses the renewals of a hold, so each command of that time counts until the next known one.
///
/// It waits for a measurement, because only then is `time_ms` known to be the fleet's time.
pub(super) fn add_missed_commands(connection: &Connection, time_ms: u64) -> Result<()> {
    let mut query = connection.prepare_cached(
        "SELECT time_ms, commanded_w, shortfall_w IS NOT NULL, is_command_known IS 1 FROM power
            WHERE time_ms < ? AND time_ms >= ? ORDER BY time_ms DESC",
    )?;
    let mut rows = query.query([time_ms as i64, time_ms.saturating_sub(RETENTION_MS) as i64])?;
    let mut end_ms = time_ms as i64;
    while let Some(row) = rows.next()? {
        let (row_ms, command_w, is_measured, is_known): (i64, i64, bool, bool) = row.try_into()?;
        if command_w != 0 && row_ms + 1000 < end_ms {
            let end_ms = find_command_end(connection, row_ms..end_ms)?;
            add_undelivered_command(connection, row_ms + 1000..end_ms, command_w)?;
        }
        if command_w != 0 || is_known {
            end_ms = row_ms;
        }
        if is_measured {
            break;
        }
    }
    Ok(())
}

/// Returns the second of the first stop or setpoint of 0 W in `range_ms`, or else the end of the range.
fn find_command_end(connection: &Connection, range_ms: Range<i64>) -> Result<i64> {
    let query = "SELECT coalesce(min(time_ms) / 1000 * 1000, ?2) FROM events
        WHERE time_ms >= ?1 AND time_ms < ?2 AND (kind = 'stopped' OR message = 'Setpoint 0 W')";
    Ok(connection.query_row(query, [range_ms.start, range_ms.end], |row| row.get(0))?)
}

/// The rows of `range_ms` have neither a command nor a measurement, and are already counted as unmeasured.
fn add_undelivered_command(
    connection: &Connection,
    mut range_ms: Range<i64>,
    command_w: i64,
) -> Result<()> {
    let mut count_rows = connection
        .prepare_cached("SELECT count(*) FROM power WHERE time_ms >= ? AND time_ms < ?")?;
    while !range_ms.is_empty() {
        let hour_ms = range_ms.start - range_ms.start % HOUR_MS as i64;
        let end_ms = range_ms.end.min(hour_ms + HOUR_MS as i64);
        let duration_s = (end_ms - range_ms.start) / 1000;
        let row_count: i64 = count_rows.query_row([range_ms.start, end_ms], |row| row.get(0))?;
        let (energy_j, missing_s) = (command_w.abs() * duration_s, duration_s - row_count);
        (connection.prepare_cached(UPSERT)?)
            .execute([hour_ms, energy_j, energy_j, missing_s, missing_s])?;
        range_ms.start = end_ms;
    }
    Ok(())
}
