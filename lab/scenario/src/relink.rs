//! `relinks.csv`.

use nexbridge_tables::error::FileError;
use nexbridge_tables::input::{Link, MAX_ROW_COUNT, MAX_TIME_S, Site, find_site_index};
use nexbridge_tables::table::{format_number, normalize_name, read_table, write_table};
use nexbridge_types::NodeId;
use std::path::Path;

const COLUMNS: [&str; 4] = ["time_s", "action", "site_a", "site_b"];

/// The authority adds or removes `link` at `time_s`. Rows with equal times make one revision.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RelinkRow {
    pub time_s: f64,
    pub is_added: bool,
    /// With the lower id first.
    pub link: Link,
}

/// Returns the rows sorted by time. `sites` must be sorted by id.
pub fn read_relinks(path: &Path, sites: &[Site]) -> Result<Vec<RelinkRow>, FileError> {
    let mut rows = read_table(path, &COLUMNS, MAX_ROW_COUNT, |row| {
        let read_site = |column| {
            let number = row.get_number(column, 0.0..=f64::from(u32::MAX))?;
            Some(NodeId(number as u32))
                .filter(|id| number.fract() == 0.0 && find_site_index(sites, *id).is_some())
                .ok_or_else(|| row.reject_value(column, "is not a site of the fleet"))
        };
        let (a, b) = (read_site("site_a")?, read_site("site_b")?);
        Ok(RelinkRow {
            time_s: row.get_number("time_s", 0.0..=MAX_TIME_S)?,
            is_added: match &*normalize_name(row.get_text("action")) {
                "add" => true,
                "remove" => false,
                _ => return Err(row.reject_value("action", "is neither add nor remove")),
            },
            link: (a.min(b), a.max(b)),
        })
    })?;
    rows.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    Ok(rows)
}

pub fn write_relinks(path: &Path, relinks: &[RelinkRow]) -> Result<(), FileError> {
    let rows = relinks.iter().map(|row| {
        let action = if row.is_added { "add" } else { "remove" };
        let (a, b) = row.link;
        [
            format_number(row.time_s),
            action.into(),
            a.to_string(),
            b.to_string(),
        ]
    });
    write_table(path, COLUMNS, rows)
}
