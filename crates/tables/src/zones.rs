//! `zones.csv`, and the column `zone` of `sites.csv`.

use crate::error::FileError;
use crate::input::MAX_SITE_COUNT;
use crate::table::{Columns, Row, format_number, read_columns, read_table, write_table};
use nexbridge_types::setpoint::MAX_SETPOINT_POWER;
use nexbridge_types::zone::{MAX_ZONE_COUNT, Zone, ZoneId, ZoneName, ZoneTree, Zoning};
use nexbridge_types::{NodeId, Power};
use std::collections::BTreeMap;
use std::path::Path;

const COLUMNS: [&str; 4] = ["zone", "parent", "max_export_kw", "max_import_kw"];
/// The names of a spreadsheet's last row with the sums of the columns.
const TOTAL_NAMES: [&str; 3] = ["total", "grand total", "sum"];

/// Returns `None` for an empty cell.
pub fn parse_zone_name(row: &Row, column: &str) -> Result<Option<ZoneName>, FileError> {
    let text = Some(row.get_text(column)).filter(|text| !text.is_empty());
    (text.map(str::parse).transpose())
        .map_err(|error| row.reject_value(column, format!("is invalid: {error}")))
}

/// Reads a magnitude in kW. Returns `None` for an empty cell and for `none`.
pub fn parse_limit(row: &Row, column: &str) -> Result<Option<Power>, FileError> {
    if row.get_text(column).eq_ignore_ascii_case("none") {
        return Ok(None);
    }
    let power_kw = row.get_optional_number(column, 0.0..=MAX_SETPOINT_POWER.0 as f64 / 1e3)?;
    Ok(power_kw.map(|power_kw| Power((power_kw * 1e3).round() as i64)))
}

pub fn format_limit(limit: Option<Power>) -> String {
    limit.map_or(String::new(), |limit| format_number(limit.0 as f64 / 1e3))
}

/// Numbers the zones in the order of their rows.
pub fn read_zones(path: &Path) -> Result<ZoneTree, FileError> {
    let mut lines_by_name = BTreeMap::new();
    let rows = read_table(path, &COLUMNS, MAX_ZONE_COUNT, |row| {
        let name = parse_zone_name(row, "zone")?.ok_or_else(|| row.build_error("zone is empty"))?;
        if let Some(line) = lines_by_name.insert(name.fold_case(), row.line) {
            return Err(row.reject_value("zone", format!("already occurs on line {line}")));
        }
        let zone = Zone {
            name,
            parent: None,
            limits: [parse_limit(row, COLUMNS[2])?, parse_limit(row, COLUMNS[3])?],
        };
        if row.get_text("parent").eq_ignore_ascii_case("fleet") {
            return Ok((zone, None, row.line));
        }
        Ok((zone, parse_zone_name(row, "parent")?, row.line))
    })?;
    if let [others @ .., (last, None, line)] = &rows[..]
        && TOTAL_NAMES.contains(&last.name.fold_case().as_str())
        && (others.iter()).all(|row| {
            row.1
                .is_none_or(|name| name.fold_case() != last.name.fold_case())
        })
        && (0..2).all(|index| {
            let limits = others.iter().filter_map(|row| row.0.limits[index]);
            limits.sum::<Power>() == last.limits[index].unwrap_or_default()
        })
    {
        let message = format!("`{}` is the sum of the rows above it; remove it", last.name);
        return Err(FileError::new(path, message).at_line(*line));
    }
    let mut zones = ZoneTree(
        (0..)
            .zip(&rows)
            .map(|(id, row)| (ZoneId(id), row.0))
            .collect(),
    );
    let ids_by_name = zones.build_name_index();
    for (zone, (_, parent, line)) in zones.values_mut().zip(rows) {
        let Some(parent) = parent else { continue };
        zone.parent = Some(*ids_by_name.get(&parent.fold_case()).ok_or_else(|| {
            FileError::new(path, format!("parent `{parent}` is not in the column zone"))
                .at_line(line)
        })?);
    }
    (zones.validate()).map_err(|error| FileError::new(path, error))?;
    Ok(zones)
}

/// Reads the columns `site_id` and, if the file has it, `zone`. A site with an empty cell maps to `None`.
pub fn read_site_zones(
    path: &Path,
    zones: &ZoneTree,
) -> Result<BTreeMap<NodeId, Option<ZoneId>>, FileError> {
    let (ids_by_name, mut site_zones) = (zones.build_name_index(), BTreeMap::new());
    let columns = Columns {
        required: &["site_id"],
        optional: &["zone"],
    };
    read_columns(path, columns, MAX_SITE_COUNT, |row| {
        if !row.get_column_names().iter().any(|name| name == "zone") {
            return Ok(());
        }
        let find_id = |name: ZoneName| {
            let id = ids_by_name.get(&name.fold_case()).copied();
            id.ok_or_else(|| row.reject_value("zone", "is not defined; a zones.csv must list it"))
        };
        let zone_id = parse_zone_name(row, "zone")?.map(find_id).transpose()?;
        match site_zones.insert(row.get_site_id("site_id")?, zone_id) {
            Some(_) => Err(row.reject_value("site_id", "occurs twice")),
            None => Ok(()),
        }
    })?;
    Ok(site_zones)
}

/// Fails if a site names a zone that `zones_path` lacks, or if there are zones and no site has one.
pub fn read_zoning(zones_path: Option<&Path>, sites_path: &Path) -> Result<Zoning, FileError> {
    let zones = zones_path.map(read_zones).transpose()?.unwrap_or_default();
    let site_zones = read_site_zones(sites_path, &zones)?.into_iter();
    let site_zones = BTreeMap::from_iter(site_zones.filter_map(|(id, zone)| Some((id, zone?))));
    if !zones.is_empty() && site_zones.is_empty() {
        let message = "no site has a value in the column zone, so the zones would limit nothing";
        return Err(FileError::new(sites_path, message));
    }
    Ok(Zoning { zones, site_zones })
}

pub fn write_zones(path: &Path, zones: &ZoneTree) -> Result<(), FileError> {
    let rows = zones.values().map(|zone| {
        let parent = (zone.parent).map_or(String::new(), |id| zones[&id].name.to_string());
        let [export, import] = zone.limits.map(format_limit);
        [zone.name.to_string(), parent, export, import]
    });
    write_table(path, COLUMNS, rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    const ZONES: &str = "zone,parent,max_export_kw,max_import_kw\nleaf,top,1500,\ntop,,3000,2000\n";
    const SITES: &str = "site_id,zone\n0,leaf\n1,\n2,top\n";

    fn parse_zoning(zones: &str, sites: &str) -> Result<Zoning, FileError> {
        let directory = tempfile::tempdir().unwrap();
        let [zones_path, sites_path] = [("zones.csv", zones), ("sites.csv", sites)].map(|file| {
            let path = directory.path().join(file.0);
            std::fs::write(&path, file.1).unwrap();
            path
        });
        read_zoning((!zones.is_empty()).then_some(&zones_path), &sites_path)
    }

    #[test]
    fn spreadsheet_export_reads_like_a_clean_file() {
        let expected = parse_zoning(ZONES, SITES).unwrap();
        let leaf = expected.zones[&expected.site_zones[&NodeId(0)]];
        assert_eq!(leaf.limits, [Some(Power(1_500_000)), None]);
        assert_eq!(leaf.parent, Some(expected.site_zones[&NodeId(2)]));
        let zones = "\u{feff}Feeders\r\nZone;Parent;Max export (kW);Max import (kW)\r\n\
                     leaf ; TOP;1500,0;None\r\n;;;\r\ntop;Fleet;3000;2000 kW\r\n";
        let sites = "Site ID\tOwner\tZone\n0\ta\tLeaf\n1\tb\t\n2\tc\tTop\n";
        assert_eq!(parse_zoning(zones, sites).unwrap(), expected);
    }

    #[test]
    fn inconsistent_files_get_an_error_that_names_the_cause() {
        for (zones, sites, expected) in [
            ("", SITES, "zone `leaf` is not defined"),
            (
                ZONES,
                "site_id\n0\n",
                "no site has a value in the column zone",
            ),
            (&ZONES.replace("top,,", "top,leaf,"), SITES, "form a cycle"),
            (
                &ZONES.replace("top,,", "Leaf,,"),
                SITES,
                "already occurs on line 2",
            ),
            (
                &ZONES.replace("top,,", "other,,"),
                SITES,
                "parent `top` is not",
            ),
            (
                &format!("{ZONES}Total,,4500,2000\n"),
                SITES,
                "line 4: `Total` is the sum",
            ),
            (&ZONES.replace("1500", "-1"), SITES, "max_export_kw"),
        ] {
            let message = parse_zoning(zones, sites).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
