//! The tables of the history.

pub(super) const HOUR_MS: u64 = 3_600_000;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Table {
    pub name: &'static str,
    /// All of them, in order. The first is `time_ms`.
    pub columns: &'static str,
}

pub(super) const POWER: Table = Table {
    name: "power",
    columns: "time_ms, commanded_w, delivered_w, shortfall_w, circulating_w, unreachable_site_count, min_age_ms, max_age_ms, is_command_known, ratio_mean_site_count, is_curve_from_ratio, pending_site_count, schedule_w, recovery_w, offset_w, override_w, stored_wh",
};
pub(super) const SCORES: Table = Table {
    name: "scores",
    columns: "time_ms, commanded_j, deviation_j, recorded_s, unmeasured_s",
};
pub(super) const EVENTS: Table = Table {
    name: "events",
    columns: "time_ms, kind, message, site_ids",
};
pub(super) const COMMANDS: Table = Table {
    name: "commands",
    columns: "time_ms, sequence, kind, power_w, operator_key, source, outcome",
};
pub(super) const ZONES: Table = Table {
    name: "zones",
    columns: "time_ms, zone, power_w, export_limit_w, import_limit_w",
};
pub(super) const TABLES: [Table; 5] = [POWER, SCORES, EVENTS, COMMANDS, ZONES];
/// `SCORES` follows from `POWER`.
pub(super) const REFILLED_TABLES: [Table; 4] = [POWER, EVENTS, COMMANDS, ZONES];

/// Every table of `TABLES` has an indexed `time_ms` and a rowid, which orders the rows of one millisecond.
pub(super) const SCHEMA: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    CREATE TABLE IF NOT EXISTS power (
        time_ms INTEGER PRIMARY KEY, commanded_w INTEGER NOT NULL, delivered_w INTEGER,
        shortfall_w INTEGER, circulating_w INTEGER, unreachable_site_count INTEGER);
    CREATE TABLE IF NOT EXISTS scores (
        time_ms INTEGER PRIMARY KEY, commanded_j INTEGER NOT NULL, deviation_j INTEGER NOT NULL,
        recorded_s INTEGER NOT NULL, unmeasured_s INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS events (
        time_ms INTEGER NOT NULL, kind TEXT NOT NULL, message TEXT NOT NULL, site_ids TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS events_by_time ON events (time_ms);
    CREATE INDEX IF NOT EXISTS events_without_setpoints ON events (time_ms)
        WHERE kind != 'setpoint_changed';
    CREATE TABLE IF NOT EXISTS event_time_steps (event_rowid INTEGER PRIMARY KEY, time_ms INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS commands (
        time_ms INTEGER NOT NULL, sequence INTEGER NOT NULL, kind TEXT NOT NULL, power_w INTEGER,
        operator_key BLOB NOT NULL, source TEXT NOT NULL, outcome TEXT NOT NULL);
    CREATE INDEX IF NOT EXISTS commands_by_time ON commands (time_ms);
    CREATE TABLE IF NOT EXISTS zones (
        time_ms INTEGER NOT NULL, zone TEXT NOT NULL, power_w INTEGER, export_limit_w INTEGER, import_limit_w INTEGER);
    CREATE INDEX IF NOT EXISTS zones_by_time ON zones (time_ms);
    CREATE TABLE IF NOT EXISTS scored_gap (end_ms INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS gaps (
        table_name TEXT NOT NULL, start_ms INTEGER NOT NULL, end_ms INTEGER NOT NULL,
        exhausted_gateways INTEGER NOT NULL);
    CREATE VIEW IF NOT EXISTS hourly_scores AS SELECT
        time_ms, time_ms AS rowid,
        round(max(0, 1 - 1.0 * deviation_j / nullif(commanded_j, 0)), 4) AS score,
        commanded_j / 3600 AS commanded_wh, deviation_j / 3600 AS deviation_wh, recorded_s, unmeasured_s
        FROM scores;
";
