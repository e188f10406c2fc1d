//! The gateway's history in SQLite: power once a second, commands, events and hourly scores.
//! See `journal/gateway-history.md`.

mod database;
mod digests;
mod events;
mod exchange;
#[cfg(test)]
mod golden_bytes;
mod refill;
mod repair;
pub(super) mod routes;
mod schema;
mod scores;
mod service;
mod zones;

pub(super) use exchange::{Envelope, RefillExchange};
pub(super) use service::RefillService;
pub(super) use zones::ZoneSampler;

use anyhow::{Context, Result};
use database::open_database;
use digests::verify_hours;
use events::{insert_event, read_newest_events};
use nexbridge_api::{Event, EventKind, HistoryTable, HourlyScore, PowerSample, Status};
use repair::{RepairState, is_caused_by_corruption, repair_history};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OpenFlags, params};
use schema::{COMMANDS, EVENTS, HOUR_MS, POWER, SCORES, TABLES, Table, ZONES};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

const FILE_NAME: &str = "history.sqlite";
/// The logs of release 0.1.0, oldest first.
const LEGACY_EVENT_FILE_NAMES: [&str; 2] = ["events.1.jsonl", "events.jsonl"];
/// No 13 months have more than 397 days.
const RETENTION_MS: u64 = 400 * 24 * HOUR_MS;
/// Per table and call. It bounds the pause, and the damage of a clock that jumps years ahead.
const MAX_DELETED_ROW_COUNT: u32 = 4;
const EXPORT_PAGE_ROW_COUNT: usize = 2_000;
/// An export waits this long for a repair. Its client waits 30 s for data.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Debug)]
pub(super) struct CommandRecord {
    pub time_ms: u64,
    pub sequence: u64,
    /// Such as `setpoint`, `offset` or `stop`.
    pub kind: &'static str,
    pub power_w: Option<i64>,
    pub operator_key: [u8; 32],
    /// The client's address, then its own description.
    pub source: String,
    pub outcome: String,
}

pub(super) enum Record {
    /// The first status of each second is kept.
    Status(Box<Status>),
    Command(CommandRecord),
    Event(Event),
    Zones(Vec<zones::ZoneRecord>),
    /// For `RefillExchange`. It is not stored.
    RefillMessage(Envelope),
}

pub(super) struct HistoryWriter {
    path: PathBuf,
    repair_state: Arc<RepairState>,
    /// A failure closes it, and the next write opens the file again. A full disk does not, because SQLite would map
    /// a new, sparse `-shm` file, whose use raises SIGBUS if the disk's blocks are smaller than a memory page.
    connection: Option<Connection>,
    /// That of the newest stored measurement.
    unreachable_site_count: u32,
}

impl HistoryWriter {
    pub fn open(directory: &Path, repair_state: Arc<RepairState>) -> Result<Self> {
        let mut writer = Self {
            path: directory.join(FILE_NAME),
            repair_state,
            connection: None,
            unreachable_site_count: 0,
        };
        writer.run_with_repair(|connection| import_legacy_events(connection, directory))?;
        Ok(writer)
    }

    fn run_operation<T>(&mut self, operation: impl Fn(&mut Connection) -> Result<T>) -> Result<T> {
        let mut connection = match self.connection.take() {
            Some(connection) => connection,
            None => open_database(&self.path)
                .with_context(|| format!("cannot open {}", self.path.display()))?,
        };
        let result = operation(&mut connection);
        let code = (result.as_ref().err())
            .and_then(|error| error.downcast_ref::<rusqlite::Error>()?.sqlite_error_code());
        if result.is_ok() || code == Some(rusqlite::ErrorCode::DiskFull) {
            self.connection = Some(connection);
        }
        result
    }

    /// Repairs the file first if a reader has met damage. Repairs it and repeats `operation` if that meets damage.
    fn run_with_repair<T>(
        &mut self,
        operation: impl Fn(&mut Connection) -> Result<T>,
    ) -> Result<T> {
        if self.repair_state.is_repair_requested() {
            self.connection = None;
            repair_history(&self.path, &self.repair_state, true)?;
        }
        match self.run_operation(&operation) {
            Err(error) if is_caused_by_corruption(&error) => {
                repair_history(&self.path, &self.repair_state, false)?;
                self.run_operation(operation)
            }
            result => result,
        }
    }

    /// Like a reader, it requests a repair if it meets damage.
    fn run_query<T>(&mut self, query: impl Fn(&Connection) -> Result<T>) -> Result<T> {
        let repair_state = self.repair_state.clone();
        repair_state.run_read(|| self.run_operation(|connection| query(connection)))
    }

    /// Verifies the newest hour that starts before `end_ms`, and returns its start.
    pub fn verify_previous_hour(&mut self, end_ms: i64) -> Result<Option<i64>> {
        self.run_query(|connection| digests::verify_previous_hour(connection, end_ms))
    }

    /// Stores all of `records` or none.
    pub fn append_records(&mut self, records: &[Record]) -> Result<()> {
        let count = self.unreachable_site_count;
        self.unreachable_site_count =
            self.run_with_repair(|connection| insert_records(connection, records, count))?;
        Ok(())
    }
}

/// The files stay. Once the table has a row, they have been imported.
fn import_legacy_events(connection: &mut Connection, directory: &Path) -> Result<()> {
    if connection.prepare("SELECT 1 FROM events")?.exists([])? {
        return Ok(());
    }
    let mut records = Vec::new();
    for path in LEGACY_EVENT_FILE_NAMES.map(|name| directory.join(name)) {
        if path.exists() {
            let content = std::fs::read(&path)?;
            // A power loss may have torn a line.
            let lines = content.split(|byte| *byte == b'\n');
            let events = lines.filter_map(|line| serde_json::from_slice(line).ok());
            records.extend(events.map(Record::Event));
        }
    }
    insert_records(connection, &records, 0).map(drop)
}

/// Takes and returns the `unreachable_site_count` of the newest measurement.
fn insert_records(
    connection: &mut Connection,
    records: &[Record],
    mut unreachable_site_count: u32,
) -> Result<u32> {
    let transaction = connection.transaction()?;
    for record in records {
        match record {
            Record::Status(status) => {
                if status.holds_command {
                    unreachable_site_count = status.unreachable_site_count.unwrap_or(0);
                }
                let is_known = is_command_known(status, unreachable_site_count);
                insert_status(&transaction, status, is_known)?;
            }
            Record::Command(command) => insert_command(&transaction, command)?,
            Record::Event(event) => insert_event(&transaction, event)?,
            Record::Zones(records) => zones::insert_zones(&transaction, records)?,
            Record::RefillMessage(_) => {}
        }
    }
    transaction.commit().context("cannot store the history")?;
    Ok(unreachable_site_count)
}

/// Whether a `commanded_w` of 0 means that nothing is commanded, rather than that this gateway misses the renewals.
/// Every site passes setpoints on, so a gateway without a majority still gets them while it has lost no site.
fn is_command_known(status: &Status, measured_unreachable_count: u32) -> bool {
    let reaches_fleet = status.is_fresh
        && (status.unreachable_site_count).is_some_and(|count| count <= measured_unreachable_count);
    status.holds_command || status.stop.is_some() || status.setpoint.is_some() || reaches_fleet
}

/// A gateway outside the majority sees only its own component, so its figures are not the fleet's.
fn insert_status(connection: &Connection, status: &Status, is_command_known: bool) -> Result<()> {
    let time_ms = status.fleet_time_ms / 1000 * 1000;
    let measured = Some(status).filter(|status| status.holds_command);
    let shortfall_w = measured.and_then(|status| status.shortfall_w);
    let delivered_w = measured.and_then(|status| status.delivered_w);
    let [min_age_ms, max_age_ms] = [status.min_age_s, status.max_age_s].map(|age_s| {
        measured
            .and(age_s)
            .map(|age_s| (age_s * 1e3).round() as i64)
    });
    refill::end_open_gaps(connection, time_ms)?;
    if shortfall_w.is_some() {
        delete_future_rows(connection, time_ms)?;
    }
    let mut insert = connection.prepare_cached(
        "INSERT OR IGNORE INTO power VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
    )?;
    let row_count = insert.execute(params![
        time_ms as i64,
        status.commanded_w,
        delivered_w,
        shortfall_w,
        measured.and_then(|status| status.circulating_w),
        measured.and_then(|status| status.unreachable_site_count),
        min_age_ms,
        max_age_ms,
        is_command_known,
        measured.and_then(|status| status.ratio_mean_site_count),
        measured.and_then(|status| status.ratio_consensus.is_curve_from_ratio),
        measured.map(|status| status.pending_site_count),
        status.layers.schedule_w,
        status.layers.recovery_w,
        status.layers.offset_w,
        status.layers.override_w,
        measured.and_then(|status| status.stored_wh),
    ])?;
    if row_count == 0 {
        return Ok(());
    }
    let command_w = (shortfall_w.zip(delivered_w))
        .map_or(status.commanded_w, |(shortfall_w, delivered_w)| {
            shortfall_w + delivered_w
        });
    scores::add_second(connection, time_ms, command_w, shortfall_w)?;
    // Only a measurement shows that `time_ms` is the fleet's time.
    if shortfall_w.is_none() {
        return Ok(());
    }
    scores::add_missed_commands(connection, time_ms)?;
    for Table { name: table, .. } in TABLES {
        let mut delete = connection.prepare_cached(&format!(
            "DELETE FROM {table} WHERE rowid IN
                (SELECT rowid FROM {table} WHERE time_ms < ? LIMIT {MAX_DELETED_ROW_COUNT})"
        ))?;
        delete.execute([time_ms.saturating_sub(RETENTION_MS) as i64])?;
    }
    Ok(())
}

/// Deletes the rows after `time_ms` that follow the newest measurement. A fast clock has dated them, and they would
/// block the measurements of their seconds.
fn delete_future_rows(connection: &Connection, time_ms: u64) -> Result<()> {
    let mut delete = connection.prepare_cached(
        "DELETE FROM power WHERE time_ms > coalesce((SELECT time_ms FROM power
            WHERE time_ms > ?1 AND shortfall_w IS NOT NULL ORDER BY time_ms DESC LIMIT 1), ?1)
            RETURNING time_ms, commanded_w",
    )?;
    let rows = delete.query_map([time_ms as i64], |row| row.try_into())?;
    for (time_ms, command_w) in rows.collect::<Result<Vec<_>, _>>()? {
        scores::remove_unmeasured_second(connection, time_ms, command_w)?;
    }
    Ok(())
}

fn insert_command(connection: &Connection, command: &CommandRecord) -> Result<()> {
    let mut insert =
        connection.prepare_cached("INSERT INTO commands VALUES (?, ?, ?, ?, ?, ?, ?)")?;
    insert.execute(params![
        command.time_ms as i64,
        i64::try_from(command.sequence).unwrap_or(i64::MAX),
        command.kind,
        command.power_w,
        command.operator_key,
        command.source,
        command.outcome,
    ])?;
    Ok(())
}

/// The position of an export: the `time_ms` and rowid after which the next page starts.
#[derive(Clone, Copy)]
pub(super) struct ExportCursor(i64, i64);

/// Opens a connection per query, so readers wait neither for the writer nor for each other.
#[derive(Clone)]
pub(super) struct HistoryReader {
    path: PathBuf,
    pub repair_state: Arc<RepairState>,
}

impl HistoryReader {
    pub fn new(directory: &Path) -> Self {
        Self {
            path: directory.join(FILE_NAME),
            repair_state: Arc::default(),
        }
    }

    fn run_query<T>(&self, query: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        self.repair_state.run_read(|| {
            let flags = OpenFlags::SQLITE_OPEN_READ_ONLY;
            let connection = Connection::open_with_flags(&self.path, flags);
            let mut connection = connection.context("cannot open the history")?;
            digests::register_hash_function(&connection)?;
            // The rows and their digests must be of one commit.
            query(&*connection.transaction()?)
        })
    }

    /// Returns the newest `limit` events, oldest first.
    pub fn read_events(&self, limit: u32, includes_setpoints: bool) -> Result<Vec<Event>> {
        let condition = if includes_setpoints {
            "TRUE"
        } else {
            "kind != 'setpoint_changed'"
        };
        self.run_query(|connection| read_newest_events(connection, condition, limit))
    }

    /// Whether the newest event of a stop or a release is a stop.
    pub fn has_unreleased_stop(&self) -> Result<bool> {
        // The first term selects the partial index.
        let condition = "kind != 'setpoint_changed' AND kind IN ('stopped', 'released')";
        let events = self.run_query(|connection| read_newest_events(connection, condition, 1))?;
        Ok(events.iter().any(|event| event.kind == EventKind::Stopped))
    }

    /// Returns one sample for each multiple of `step_ms` that has rows. A second between the first and the last
    /// row of the history that has no measurement counts as 0 W.
    pub fn read_power(&self, range_ms: Range<u64>, step_ms: u64) -> Result<Vec<PowerSample>> {
        self.run_query(|connection| {
        let mut query = connection.prepare(
            "SELECT start_ms, commanded_w, delivered_j / duration_s, duration_s - measured_s FROM (
                SELECT *, (min(start_ms + ?3, (?2 + 999) / 1000 * 1000, (SELECT max(time_ms) FROM power) + 1000)
                    - max(start_ms, (?1 + 999) / 1000 * 1000, (SELECT min(time_ms) FROM power))) / 1000 AS duration_s
                FROM (SELECT time_ms / ?3 * ?3 AS start_ms, avg(commanded_w) AS commanded_w,
                        sum(1.0 * delivered_w) AS delivered_j, count(delivered_w) AS measured_s
                    FROM power WHERE time_ms >= ?1 AND time_ms < ?2 GROUP BY 1)) ORDER BY 1",
        )?;
        let values = [range_ms.start, range_ms.end, step_ms].map(|value| value as i64);
        verify_hours(connection, POWER, values[0]..=values[1])?;
        let rows = query.query_map(values, |row| {
            Ok(PowerSample {
                time_ms: row.get::<_, i64>(0)? as u64,
                commanded_w: row.get::<_, f64>(1)? as i64,
                delivered_w: row.get::<_, Option<f64>>(2)?.map(|power_w| power_w as i64),
                unmeasured_s: row.get(3)?,
            })
        })?;
        Ok(rows.collect::<Result<_, _>>()?)
})
    }

    /// Returns the newest `limit` hours, oldest first.
    pub fn read_scores(&self, limit: u32) -> Result<Vec<HourlyScore>> {
        self.run_query(|connection| {
        let mut query = connection.prepare(
            "SELECT * FROM (SELECT * FROM hourly_scores ORDER BY time_ms DESC LIMIT ?) ORDER BY time_ms",
        )?;
        let rows = query.query_map([limit], |row| {
            Ok(HourlyScore {
                time_ms: row.get::<_, i64>("time_ms")? as u64,
                score: row.get("score")?,
                commanded_wh: row.get("commanded_wh")?,
                deviation_wh: row.get("deviation_wh")?,
                recorded_s: row.get("recorded_s")?,
                unmeasured_s: row.get("unmeasured_s")?,
            })
        })?;
        let scores: Vec<_> = rows.collect::<Result<_, _>>()?;
        let start_ms = scores.first().map_or(0, |score| score.time_ms as i64);
        verify_hours(connection, SCORES, start_ms..=i64::MAX)?;
        Ok(scores)
})
    }

    /// Returns one page of CSV, with the header if `cursor` is `None`, and the cursor of the next page.
    /// No text cell starts with a client's text, so a spreadsheet takes none for a formula.
    pub fn export_page(
        &self,
        table: HistoryTable,
        range_ms: &Range<i64>,
        cursor: Option<ExportCursor>,
    ) -> Result<(Vec<u8>, Option<ExportCursor>)> {
        let read_page = || {
            self.run_query(|connection| Self::read_export_page(connection, table, range_ms, cursor))
        };
        match read_page() {
            // A repair keeps the rowids, so `cursor` stays valid.
            Err(error) if is_caused_by_corruption(&error) => {
                self.repair_state.wait_for_repair(REPAIR_TIMEOUT);
                read_page()
                    .context("the history is damaged and not yet repaired; see the gateway's log")
            }
            result => result,
        }
    }

    fn read_export_page(
        connection: &Connection,
        table: HistoryTable,
        range_ms: &Range<i64>,
        cursor: Option<ExportCursor>,
    ) -> Result<(Vec<u8>, Option<ExportCursor>)> {
        let (stored_table, source, columns) = match table {
            HistoryTable::Power => (
                POWER,
                "power",
                "commanded_w,delivered_w,shortfall_w,circulating_w,unreachable_site_count,min_age_ms,max_age_ms,is_command_known,ratio_mean_site_count,is_curve_from_ratio,pending_site_count,schedule_w,recovery_w,offset_w,override_w,stored_wh",
            ),
            HistoryTable::Commands => (
                COMMANDS,
                "commands",
                "sequence,kind,power_w,operator_key,source,outcome",
            ),
            HistoryTable::Events => (EVENTS, "events", "kind,message,site_ids"),
            HistoryTable::Zones => (ZONES, "zones", "zone,power_w,export_limit_w,import_limit_w"),
            HistoryTable::Scores => (
                SCORES,
                "hourly_scores",
                "score,commanded_wh,deviation_wh,recorded_s,unmeasured_s",
            ),
        };
        let mut writer = csv::Writer::from_writer(Vec::new());
        if cursor.is_none() {
            writer.write_record(["time"].into_iter().chain(columns.split(',')))?;
        }
        let mut query = connection.prepare(&format!(
            "SELECT time_ms, rowid, strftime('%Y-%m-%dT%H:%M:%fZ', time_ms / 1000.0, 'unixepoch'), {columns}
                FROM {source} WHERE time_ms >= ?1 AND (time_ms > ?1 OR rowid > ?2) AND time_ms < ?3
                ORDER BY time_ms, rowid LIMIT {EXPORT_PAGE_ROW_COUNT}"
        ))?;
        let column_count = query.column_count();
        // A score belongs to every range that overlaps its hour.
        let start_ms = match table {
            HistoryTable::Scores => range_ms.start.saturating_sub(HOUR_MS as i64 - 1),
            _ => range_ms.start,
        };
        let mut position = cursor.unwrap_or(ExportCursor(start_ms, i64::MIN));
        let mut rows = query.query([position.0, position.1, range_ms.end])?;
        let mut row_count = 0;
        while let Some(row) = rows.next()? {
            position = ExportCursor(row.get(0)?, row.get(1)?);
            for index in 2..column_count {
                match row.get_ref(index)? {
                    ValueRef::Null => writer.write_field(""),
                    ValueRef::Integer(value) => writer.write_field(value.to_string()),
                    ValueRef::Real(value) => writer.write_field(value.to_string()),
                    ValueRef::Text(text) => writer.write_field(text),
                    ValueRef::Blob(bytes) => writer.write_field(hex::encode(bytes)),
                }?;
            }
            writer.write_record(None::<&[u8]>)?;
            row_count += 1;
        }
        let next = (row_count == EXPORT_PAGE_ROW_COUNT).then_some(position);
        // The previous page has verified the hour of its last row.
        let first_ms = cursor.map_or(start_ms, |cursor| {
            cursor.0 - cursor.0 % HOUR_MS as i64 + HOUR_MS as i64
        });
        let last_ms = next.map_or(range_ms.end.saturating_sub(1), |next| next.0);
        verify_hours(connection, stored_table, first_ms..=last_ms)?;
        Ok((writer.into_inner()?, next))
    }
}

#[cfg(test)]
mod tests;
