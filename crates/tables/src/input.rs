//! `sites.csv`, `links.csv` and `setpoints.csv`.

use crate::error::FileError;
use crate::table::{Row, format_number, read_table, write_table};
use nexbridge_types::manifest::MAX_LINK_COUNT;
use nexbridge_types::setpoint::MAX_SETPOINT_POWER;
use nexbridge_types::zone::Zoning;
use nexbridge_types::{Energy, Nameplate, NodeId, Power};
use rustc_hash::{FxHashMap, FxHashSet};
use std::path::Path;

pub const MAX_SITE_COUNT: usize = 1_000_000;
/// Upper bound of every time and duration: 366 days.
pub const MAX_TIME_S: f64 = 366.0 * 86_400.0;
pub const MAX_ROW_COUNT: usize = 8_000_000;
/// Upper bound of a site's capacity in kWh and of its power limits in kW.
const MAX_RATING: f64 = 10_000_000.0;

const SITE_COLUMNS: [&str; 6] = [
    "site_id",
    "capacity_kwh",
    "max_charge_kw",
    "max_discharge_kw",
    "initial_soc_percent",
    "round_trip_efficiency_percent",
];
const LINK_COLUMNS: [&str; 2] = ["site_a", "site_b"];
const SETPOINT_COLUMNS: [&str; 2] = ["time_s", "power_mw"];

/// A row of `sites.csv`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Site {
    pub id: NodeId,
    pub nameplate: Nameplate,
    pub initial_soc_percent: f64,
    pub round_trip_efficiency_percent: f64,
}

impl Site {
    /// The losses are split equally between charge and discharge.
    pub fn get_one_way_efficiency(&self) -> f64 {
        (self.round_trip_efficiency_percent / 100.0).sqrt()
    }
}

/// An undirected link, with the lower id first.
pub type Link = (NodeId, NodeId);

/// A row of `setpoints.csv`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SetpointRow {
    pub time_s: f64,
    pub power: Power,
}

pub fn parse_nameplate(row: &Row) -> Result<Nameplate, FileError> {
    let get_base_units = |column, minimum| {
        row.get_number(column, minimum..=MAX_RATING)
            .map(|value| (value * 1e3).round() as i64)
    };
    Ok(Nameplate {
        capacity: Energy(get_base_units("capacity_kwh", 0.001)?),
        max_charge: Power(get_base_units("max_charge_kw", 0.0)?),
        max_discharge: Power(get_base_units("max_discharge_kw", 0.0)?),
    })
}

/// Returns at least one site, sorted by id.
pub fn read_sites(path: &Path) -> Result<Vec<Site>, FileError> {
    let mut lines_by_id = FxHashMap::default();
    let mut sites = read_table(path, &SITE_COLUMNS, MAX_SITE_COUNT, |row| {
        let id = row.get_site_id("site_id")?;
        if let Some(line) = lines_by_id.insert(id, row.line) {
            return Err(row.reject_value("site_id", format!("already occurs on line {line}")));
        }
        Ok(Site {
            id,
            nameplate: parse_nameplate(row)?,
            initial_soc_percent: row.get_number("initial_soc_percent", 0.0..=100.0)?,
            round_trip_efficiency_percent: row
                .get_number("round_trip_efficiency_percent", 10.0..=100.0)?,
        })
    })?;
    if sites.is_empty() {
        return Err(FileError::new(path, "the file lists no sites"));
    }
    sites.sort_by_key(|site| site.id);
    Ok(sites)
}

/// Returns sorted, distinct links. With `sites` (sorted by id), both ends must be among them.
pub fn read_links(path: &Path, sites: Option<&[Site]>) -> Result<Vec<Link>, FileError> {
    let mut links = FxHashSet::default();
    let mut degrees = FxHashMap::<NodeId, usize>::default();
    read_table(path, &LINK_COLUMNS, MAX_ROW_COUNT, |row| {
        let ends = [row.get_site_id("site_a")?, row.get_site_id("site_b")?];
        if ends[0] == ends[1] {
            return Err(row.reject_value("site_b", "equals site_a"));
        }
        if !links.insert((ends[0].min(ends[1]), ends[0].max(ends[1]))) {
            return Ok(());
        }
        for (id, column) in ends.into_iter().zip(LINK_COLUMNS) {
            if sites.is_some_and(|sites| find_site_index(sites, id).is_none()) {
                return Err(row.reject_value(column, "is not in the list of sites"));
            }
            let degree = degrees.entry(id).or_default();
            *degree += 1;
            if *degree > MAX_LINK_COUNT {
                let reason = format!("exceeds the limit of {MAX_LINK_COUNT} links per site");
                return Err(row.reject_value(column, reason));
            }
        }
        Ok(())
    })?;
    let mut links: Vec<_> = links.into_iter().collect();
    links.sort_unstable();
    Ok(links)
}

/// Reads `time_s` and one value per row, sorted by time. No time may occur twice.
pub fn read_time_series(
    path: &Path,
    value_column: &str,
    max_magnitude: f64,
) -> Result<Vec<(f64, f64)>, FileError> {
    let mut lines_by_time = FxHashMap::default();
    let mut series = read_table(path, &["time_s", value_column], MAX_ROW_COUNT, |row| {
        let time_s = row.get_number("time_s", 0.0..=MAX_TIME_S)?;
        if let Some(line) = lines_by_time.insert(time_s.to_bits(), row.line) {
            return Err(row.reject_value("time_s", format!("already occurs on line {line}")));
        }
        Ok((
            time_s,
            row.get_number(value_column, -max_magnitude..=max_magnitude)?,
        ))
    })?;
    series.sort_by(|left, right| left.0.total_cmp(&right.0));
    Ok(series)
}

/// Returns the setpoints sorted by time.
pub fn read_setpoints(path: &Path) -> Result<Vec<SetpointRow>, FileError> {
    let series = read_time_series(path, "power_mw", MAX_SETPOINT_POWER.0 as f64 / 1e6)?;
    let setpoints = series.into_iter().map(|(time_s, power_mw)| SetpointRow {
        time_s,
        power: Power((power_mw * 1e6).round() as i64),
    });
    Ok(setpoints.collect())
}

fn format_site(site: &Site) -> [String; SITE_COLUMNS.len()] {
    [
        site.id.0.into(),
        site.nameplate.capacity.0 as f64 / 1e3,
        site.nameplate.max_charge.0 as f64 / 1e3,
        site.nameplate.max_discharge.0 as f64 / 1e3,
        site.initial_soc_percent,
        site.round_trip_efficiency_percent,
    ]
    .map(format_number)
}

pub fn write_sites(path: &Path, sites: &[Site]) -> Result<(), FileError> {
    write_table(path, SITE_COLUMNS, sites.iter().map(format_site))
}

/// Adds the column `zone` if there are zones.
pub fn write_zoned_sites(path: &Path, sites: &[Site], zoning: &Zoning) -> Result<(), FileError> {
    if zoning.zones.is_empty() {
        return write_sites(path, sites);
    }
    let header: [_; SITE_COLUMNS.len() + 1] =
        std::array::from_fn(|index| *SITE_COLUMNS.get(index).unwrap_or(&"zone"));
    let rows = sites.iter().map(|site| {
        let name = (zoning.site_zones.get(&site.id)).map(|id| zoning.zones[id].name.to_string());
        let mut cells = format_site(site).into_iter().chain(name);
        std::array::from_fn(|_| cells.next().unwrap_or_default())
    });
    write_table(path, header, rows)
}

pub fn write_links(path: &Path, links: &[Link]) -> Result<(), FileError> {
    let rows = links.iter().map(|(a, b)| [a.to_string(), b.to_string()]);
    write_table(path, LINK_COLUMNS, rows)
}

pub fn write_setpoints(path: &Path, setpoints: &[SetpointRow]) -> Result<(), FileError> {
    let rows = setpoints
        .iter()
        .map(|setpoint| [setpoint.time_s, setpoint.power.0 as f64 / 1e6].map(format_number));
    write_table(path, SETPOINT_COLUMNS, rows)
}

/// `sites` must be sorted by id.
pub fn find_site_index(sites: &[Site], id: NodeId) -> Option<usize> {
    // Ids are usually 0, 1, 2 and so on.
    if sites.get(id.0 as usize).is_some_and(|site| site.id == id) {
        return Some(id.0 as usize);
    }
    sites.binary_search_by_key(&id, |site| site.id).ok()
}
