//! `limits.csv` and `zone_limits.csv`.

use nexbridge_tables::error::FileError;
use nexbridge_tables::input::{MAX_ROW_COUNT, MAX_TIME_S};
use nexbridge_tables::table::{format_number, read_table, write_table};
use nexbridge_tables::zones::{format_limit, parse_limit, parse_zone_name};
use nexbridge_types::Power;
use nexbridge_types::limit::{Limit, LimitKind};
use nexbridge_types::setpoint::MAX_SETPOINT_POWER;
use nexbridge_types::zone::{Direction, ZoneTree};
use std::path::Path;

const COLUMNS: [&str; 2] = ["time_s", "circulating_mw"];
const ZONE_COLUMNS: [&str; 4] = ["time_s", "zone", "direction", "limit_kw"];

/// The operator replaces the cap on circulating power at `time_s`. That of time 0 is given during the start-up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LimitRow {
    pub time_s: f64,
    /// `None` clears it.
    pub circulating: Option<Power>,
}

/// The operator replaces a standing limit of any kind at `time_s`. Those of time 0 are given during the start-up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LimitChange {
    pub time_s: f64,
    pub kind: LimitKind,
    /// `None` clears it.
    pub power: Option<Power>,
}

impl From<LimitRow> for LimitChange {
    fn from(row: LimitRow) -> Self {
        Self {
            time_s: row.time_s,
            kind: LimitKind::Circulating,
            power: row.circulating,
        }
    }
}

impl LimitChange {
    pub fn to_limit(self) -> Option<Limit> {
        self.power.map(|power| Limit {
            kind: self.kind,
            power,
            starts_at: None,
            ends_at: None,
        })
    }
}

/// The times must ascend.
pub fn read_limits(path: &Path) -> Result<Vec<LimitRow>, FileError> {
    let (max_mw, mut previous_s) = (MAX_SETPOINT_POWER.0 as f64 / 1e6, None);
    read_table(path, &COLUMNS, MAX_ROW_COUNT, |row| {
        let time_s = row.get_number(COLUMNS[0], 0.0..=MAX_TIME_S)?;
        if previous_s.replace(time_s) >= Some(time_s) {
            return Err(row.reject_value(COLUMNS[0], "is not later than that of the previous row"));
        }
        let power_mw = row.get_optional_number(COLUMNS[1], 0.0..=max_mw)?;
        Ok(LimitRow {
            time_s,
            circulating: power_mw.map(|power_mw| Power((power_mw * 1e6).round() as i64)),
        })
    })
}

pub fn write_limits(path: &Path, limits: &[LimitRow]) -> Result<(), FileError> {
    let rows = limits.iter().map(|row| {
        let power_mw = (row.circulating).map(|power| format_number(power.0 as f64 / 1e6));
        [format_number(row.time_s), power_mw.unwrap_or_default()]
    });
    write_table(path, COLUMNS, rows)
}

/// The times must not descend.
pub fn read_zone_limits(path: &Path, zones: &ZoneTree) -> Result<Vec<LimitChange>, FileError> {
    let (ids_by_name, mut previous_s) = (zones.build_name_index(), 0.0);
    read_table(path, &ZONE_COLUMNS, MAX_ROW_COUNT, |row| {
        let time_s = row.get_number("time_s", 0.0..=MAX_TIME_S)?;
        if time_s < std::mem::replace(&mut previous_s, time_s) {
            return Err(row.reject_value("time_s", "is earlier than that of the previous row"));
        }
        let id = parse_zone_name(row, "zone")?.and_then(|name| ids_by_name.get(&name.fold_case()));
        let id = id.ok_or_else(|| row.reject_value("zone", "is not in zones.csv"))?;
        let is_named = |direction: &Direction| {
            row.get_text("direction")
                .eq_ignore_ascii_case(&direction.to_string())
        };
        let direction = (Direction::ALL.into_iter().find(is_named))
            .ok_or_else(|| row.reject_value("direction", "is neither export nor import"))?;
        Ok(LimitChange {
            time_s,
            kind: LimitKind::Zone(zones[id].name, direction),
            power: parse_limit(row, "limit_kw")?,
        })
    })
}

/// Writes the changes that concern a zone.
pub fn write_zone_limits(path: &Path, changes: &[LimitChange]) -> Result<(), FileError> {
    let rows = changes.iter().filter_map(|change| {
        let LimitKind::Zone(name, direction) = change.kind else {
            return None;
        };
        Some([
            format_number(change.time_s),
            name.to_string(),
            direction.to_string(),
            format_limit(change.power),
        ])
    });
    write_table(path, ZONE_COLUMNS, rows)
}
