//! A CSV file whose rows start at times: this product's own layouts, and those of markets' unchanged exports.

use super::spelling::{Conventions, PeriodEnd, parse_end_time};
use super::{DateOrder, TimeError, TimeOptions, is_time, parse_time_column};
use jiff::tz::TimeZone;
use nexbridge_tables::FileError;
use nexbridge_tables::table::{Columns, Row, has_header, read_columns};
use nexbridge_types::FleetTime;
use std::fmt::Display;
use std::path::Path;

/// The time columns of ENTSO-E's exports, and the POSIX `TZ` value that each name states.
pub const ENTSO_E_ZONES: [(&[&str], &str); 4] = [
    (&["mtu_utc"], "UTC0"),
    (&["mtu_wet_west"], "WET0WEST,M3.5.0/1,M10.5.0"),
    (&["mtu_cet_cest"], "CET-1CEST,M3.5.0,M10.5.0/3"),
    (&["mtu_eet_eest"], "EET-2EEST,M3.5.0/3,M10.5.0/4"),
];

/// The columns that give the date of a start or an end that is only a time of day.
const START_DATE_COLUMNS: [&str; 5] =
    ["start_date", "date", "day", "delivery_date", "delivery_day"];
const END_DATE_COLUMNS: [&str; 1] = ["end_date"];

#[derive(Clone, Copy)]
pub struct Layout {
    /// The only required column has the start time, and the optional ones have the numbers.
    pub columns: Columns<'static>,
    /// What the name of the time column states, as a POSIX `TZ` value, and the date order of its publisher.
    pub conventions: Option<(&'static str, DateOrder)>,
}

impl Layout {
    pub fn new(required: &'static [&str], optional: &'static [&str]) -> Self {
        Self {
            columns: Columns { required, optional },
            conventions: None,
        }
    }

    pub fn from_entso_e(
        (required, zone): (&'static [&str], &'static str),
        optional: &'static [&str],
    ) -> Self {
        Self {
            conventions: Some((zone, DateOrder::DayFirst)),
            ..Self::new(required, optional)
        }
    }

    /// Without any known header, it returns the first of `layouts`, which the error message should name.
    pub fn detect(path: &Path, layouts: &[Self]) -> Result<Self, FileError> {
        for layout in layouts {
            if has_header(path, layout.columns)? {
                return Ok(*layout);
            }
        }
        Ok(layouts[0])
    }

    fn get_time_column(&self) -> &'static str {
        self.columns.required[0]
    }

    /// The zone that the header states overrides that of `options`, whereas a spreadsheet may have rewritten the dates.
    fn complete_options(&self, options: &TimeOptions) -> TimeOptions {
        let Some((zone, date_order)) = self.conventions else {
            return options.clone();
        };
        TimeOptions {
            time_zone: Some(TimeZone::posix(zone).expect("the layouts have valid zones")),
            date_order: options.date_order.or(Some(date_order)),
        }
    }
}

pub struct TimedRow<'a> {
    pub row: &'a Row<'a>,
    pub start: Result<FleetTime, TimeError>,
    /// Builds an error that quotes the start, with its date.
    pub reject_start: &'a dyn Fn(&dyn Display) -> FileError,
    /// That of the time column's period, or of an end column. It is after `start`.
    pub end: Result<Option<PeriodEnd>, TimeError>,
}

fn find_text<'a>(row: &'a Row, columns: &[&str]) -> Option<&'a str> {
    (columns.iter().map(|column| row.get_text(column))).find(|text| !text.is_empty())
}

/// Returns the first of `time_columns` that has a value. Unless that has a date, the one of `date_columns` precedes it.
fn join_date_and_time(row: &Row, date_columns: &[&str], time_columns: &[&str]) -> Option<String> {
    let time = find_text(row, time_columns)?;
    let Some(date) = find_text(row, date_columns).filter(|_| !is_time(time)) else {
        return Some(time.into());
    };
    // A spreadsheet may save a date with the time of its start.
    let date = (date.trim_end_matches(" 00:00:00")).trim_end_matches(" 00:00");
    Some(format!("{date} {time}"))
}

/// Passes each row to `read_row`. A time's meaning can depend on the other rows, so the file is read twice.
pub fn read_timed_rows(
    path: &Path,
    layout: Layout,
    end_columns: &[&str],
    max_row_count: usize,
    options: &TimeOptions,
    mut read_row: impl FnMut(TimedRow) -> Result<(), FileError>,
) -> Result<(), FileError> {
    let (columns, time_column) = (layout.columns, layout.get_time_column());
    let texts = read_columns(path, columns, max_row_count, |row| {
        Ok(join_date_and_time(row, &START_DATE_COLUMNS, &[time_column]).unwrap_or_default())
    })?;
    let options = layout.complete_options(options);
    let conventions = Conventions::from_column(&texts, &options);
    let mut starts = parse_time_column(&texts, &options).into_iter().enumerate();
    read_columns(path, columns, max_row_count, |row| {
        let (index, start) = (starts.next())
            .ok_or_else(|| row.build_error("the file has changed while it was read"))?;
        if index == 0 {
            row.check_title(is_time)?;
        }
        let end_text = join_date_and_time(row, &END_DATE_COLUMNS, end_columns);
        let end = start.and_then(|start| {
            parse_end_time(&texts[index], end_text.as_deref(), start, conventions)
        });
        let reject_start = &|reason: &dyn Display| {
            row.build_error(format!("{time_column} `{:.60}` {reason}", texts[index]))
        };
        read_row(TimedRow {
            row,
            start,
            reject_start,
            end,
        })
    })?;
    Ok(())
}
