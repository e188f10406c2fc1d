//! The hourly sums from which the scores follow.

use super::RETENTION_MS;
use super::schema::HOUR_MS;
use anyhow::Result;
use rusqlite::{Connection, OptionalExtension, params};
use std::ops::Range;

const UPSERT: &str = "INSERT INTO scores VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE SET
    commanded_j = commanded_j + ?2, deviation_j = deviation_j + ?3,
    recorded_s = recorded_s + ?4, unmeasured_s = unmeasured_s + ?5";

/// Until it is dropped, this table hides the other from the functions that add seconds.
const CREATE_TEMPORARY_SCORES: &str = "CREATE TEMP TABLE scores (
    time_ms INTEGER PRIMARY KEY, commanded_j, deviation_j, recorded_s, unmeasured_s)";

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
    let scored_until_ms = (connection.prepare_cached("DELETE FROM scored_gap RETURNING end_ms")?)
        .query_row([], |row| row.get(0))
        .optional()?
        .unwrap_or(0);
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
            let start_ms = (row_ms + 1000).max(scored_until_ms);
            add_undelivered_command(connection, start_ms..end_ms, command_w)?;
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

/// Makes `scores` and `power` agree after a repair, in which each may have lost other rows.
pub(super) fn reconcile_with_power(connection: &Connection) -> Result<()> {
    connection.execute_batch(CREATE_TEMPORARY_SCORES)?;
    let hours_ms: Vec<i64> = (connection.prepare("SELECT time_ms FROM main.scores ORDER BY 1")?)
        .query_map([], |row| row.get(0))?
        .collect::<Result<_, _>>()?;
    let mut start_ms = 0;
    for end_ms in hours_ms.iter().copied().chain([i64::MAX]) {
        if start_ms < end_ms {
            replace_scores(connection, start_ms..end_ms)?;
        }
        start_ms = end_ms.saturating_add(HOUR_MS as i64);
    }
    if let Some(&hour_ms) = hours_ms.last() {
        store_scored_gap(connection, hour_ms)?;
    }
    Ok(connection.execute_batch("DROP TABLE temp.scores")?)
}

/// Computes every hour that overlaps `range_ms` from `power` again.
pub(super) fn recompute_hours(connection: &Connection, range_ms: Range<i64>) -> Result<()> {
    let [start_ms, last_ms] =
        [range_ms.start, range_ms.end - 1].map(|time_ms| time_ms - time_ms % HOUR_MS as i64);
    connection.execute_batch(CREATE_TEMPORARY_SCORES)?;
    replace_scores(connection, start_ms..last_ms + HOUR_MS as i64)?;
    Ok(connection.execute_batch("DROP TABLE temp.scores")?)
}

/// `range_ms` consists of whole hours.
fn replace_scores(connection: &Connection, range_ms: Range<i64>) -> Result<()> {
    compute_temporary_scores(connection, range_ms.clone())?;
    for statement in [
        "DELETE FROM main.scores",
        "INSERT INTO main.scores SELECT * FROM temp.scores",
    ] {
        let query = format!("{statement} WHERE time_ms >= ? AND time_ms < ?");
        connection.execute(&query, [range_ms.start, range_ms.end])?;
    }
    Ok(())
}

/// Fills `temp.scores` from `power`. Only its hours in `range_ms` are complete.
fn compute_temporary_scores(connection: &Connection, range_ms: Range<i64>) -> Result<()> {
    connection.execute("DELETE FROM temp.scores", [])?;
    let mut query = connection.prepare(
        "SELECT time_ms, coalesce(shortfall_w + delivered_w, commanded_w), shortfall_w FROM power
            WHERE time_ms >= ? ORDER BY time_ms",
    )?;
    let mut rows = query.query([range_ms.start])?;
    while let Some(row) = rows.next()? {
        let (time_ms, command_w, shortfall_w): (i64, _, Option<i64>) = row.try_into()?;
        add_second(connection, time_ms as u64, command_w, shortfall_w)?;
        if shortfall_w.is_some() {
            add_missed_commands(connection, time_ms as u64)?;
            if time_ms >= range_ms.end {
                break;
            }
        }
    }
    Ok(())
}

/// If `hour_ms`, the newest hour, counts seconds after the newest row of `power`, their rows are lost. Stores their
/// end, so that the next measurement does not count them again.
fn store_scored_gap(connection: &Connection, hour_ms: i64) -> Result<()> {
    compute_temporary_scores(connection, hour_ms..hour_ms.saturating_add(HOUR_MS as i64))?;
    connection.execute(
        "INSERT INTO scored_gap SELECT max(?1, coalesce((SELECT max(time_ms) + 1000 FROM power), 0)) + 1000 * lost_s
            FROM (SELECT recorded_s - coalesce((SELECT recorded_s FROM temp.scores WHERE time_ms = ?1), 0) AS lost_s
                FROM main.scores WHERE time_ms = ?1)
            WHERE lost_s > 0 AND NOT EXISTS (SELECT 1 FROM power WHERE time_ms >= ?1 + ?2)",
        [hour_ms, HOUR_MS as i64],
    )?;
    Ok(())
}
