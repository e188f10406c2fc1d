//! `limits.csv`.

use nexbridge_tables::error::FileError;
use nexbridge_tables::input::{MAX_ROW_COUNT, MAX_TIME_S};
use nexbridge_tables::table::{format_number, read_table, write_table};
use nexbridge_types::Power;
use nexbridge_types::limit::{Limit, LimitKind};
use nexbridge_types::setpoint::MAX_SETPOINT_POWER;
use std::path::Path;

const COLUMNS: [&str; 2] = ["time_s", "circulating_mw"];

/// The operator replaces the cap on circulating power at `time_s`. That of time 0 is given during the start-up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LimitRow {
    pub time_s: f64,
    /// `None` clears it.
    pub circulating: Option<Power>,
}

impl LimitRow {
    pub fn to_limit(self) -> Option<Limit> {
        self.circulating.map(|power| Limit {
            kind: LimitKind::Circulating,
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
