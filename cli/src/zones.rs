//! The table of `nexbridge status --zones`.

use nexbridge_api::quantity::format_quantity;
use nexbridge_api::zone::{ZoneLimit, ZoneList, ZoneStatus};
use std::collections::HashMap;

/// A zone whose power reaches this share of its limit is at that limit. The sites keep up to 5% in reserve.
const FULL_SHARE: f64 = 0.93;
const HEADER: [&str; 7] = [
    "ZONE",
    "SITES",
    "POWER",
    "AGE",
    "EXPORT LIMIT",
    "IMPORT LIMIT",
    "",
];

fn format_limit(limit: &ZoneLimit) -> String {
    let power = (limit.limit_w).map_or("none".into(), |power_w| format_quantity(power_w, "W"));
    power
        + if limit.limit_w == limit.manifest_limit_w {
            ""
        } else {
            " (lowered)"
        }
}

fn describe_condition(zone: &ZoneStatus) -> String {
    let is_binding = zone.power_w.is_some_and(|power_w| {
        let limit = if power_w > 0 {
            zone.export
        } else {
            zone.import
        };
        (limit.limit_w).is_some_and(|limit_w| {
            power_w != 0 && power_w.abs() as f64 >= FULL_SHARE * limit_w as f64
        })
    });
    let excluded_count = zone.excluded_site_count;
    let notes = [
        is_binding.then(|| "BINDING".to_owned()),
        (excluded_count > 0).then(|| format!("sites without an envelope: {excluded_count}")),
    ];
    Vec::from_iter(notes.into_iter().flatten()).join("; ")
}

pub fn format_zones(list: &ZoneList) -> Vec<String> {
    if list.zones.is_empty() {
        return vec!["The fleet has no zones".into()];
    }
    let (mut rows, mut depths) = (vec![HEADER.map(String::from)], HashMap::new());
    for zone in &list.zones {
        let depth =
            (zone.parent.as_ref().and_then(|name| depths.get(name))).map_or(0, |depth| depth + 1);
        depths.insert(&zone.zone, depth);
        let missing = if zone.is_reported {
            "unknown"
        } else {
            "private"
        };
        rows.push([
            "  ".repeat(depth) + &zone.zone,
            zone.site_count.to_string(),
            (zone.power_w).map_or(missing.into(), |power_w| format_quantity(power_w, "W")),
            (zone.age_s).map_or(String::new(), |age_s| format!("{age_s:.0} s")),
            format_limit(&zone.export),
            format_limit(&zone.import),
            describe_condition(zone),
        ]);
    }
    let measure_column = |index: usize| rows.iter().map(|row| row[index].chars().count()).max();
    let widths: [usize; HEADER.len()] =
        std::array::from_fn(|index| measure_column(index).unwrap_or(0));
    let format_row = |row: &[String; HEADER.len()]| {
        let cells = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}"));
        Vec::from_iter(cells).join("  ").trim_end().to_owned()
    };
    rows.iter().map(format_row).collect()
}
