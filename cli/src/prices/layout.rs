//! The columns of a price file: this product's own, and those of markets' unchanged exports.

use crate::time_column::{DateOrder, TimeOptions};
use jiff::tz::TimeZone;
use nexbridge_tables::FileError;
use nexbridge_tables::table::{Columns, has_header};
use std::path::Path;

const ENTSO_E_COLUMNS: &[&str] = &["day_ahead_price_eur_mwh"];

pub struct Layout {
    /// The only required column has the start time, and the optional ones have the prices.
    pub columns: Columns<'static>,
    /// What the name of the time column states, as a POSIX `TZ` value, and the date order of its publisher.
    conventions: Option<(&'static str, DateOrder)>,
}

/// The names without `per` are those of headers such as `Price/MWh`.
const OWN_LAYOUT: Layout = Layout {
    columns: Columns {
        required: &["start_time"],
        optional: &[
            "price_per_mwh",
            "price_per_kwh",
            "price_mwh",
            "price_kwh",
            "throughput_price_per_mwh",
            "throughput_price_per_kwh",
            "throughput_price_mwh",
            "throughput_price_kwh",
        ],
    },
    conventions: None,
};

const fn build_entso_e_layout(required: &'static [&str], zone: &'static str) -> Layout {
    Layout {
        columns: Columns {
            required,
            optional: ENTSO_E_COLUMNS,
        },
        conventions: Some((zone, DateOrder::DayFirst)),
    }
}

const LAYOUTS: [Layout; 6] = [
    OWN_LAYOUT,
    build_entso_e_layout(&["mtu_utc"], "UTC0"),
    build_entso_e_layout(&["mtu_wet_west"], "WET0WEST,M3.5.0/1,M10.5.0"),
    build_entso_e_layout(&["mtu_cet_cest"], "CET-1CEST,M3.5.0,M10.5.0/3"),
    build_entso_e_layout(&["mtu_eet_eest"], "EET-2EEST,M3.5.0/3,M10.5.0/4"),
    // PJM's Data Miner.
    Layout {
        columns: Columns {
            required: &["datetime_beginning_utc"],
            optional: &["total_lmp_da", "total_lmp_rt"],
        },
        conventions: Some(("UTC0", DateOrder::MonthFirst)),
    },
];

impl Layout {
    /// Without any known header, it returns the layout that the error message should name.
    pub fn detect(path: &Path) -> Result<Self, FileError> {
        for layout in LAYOUTS {
            if has_header(path, layout.columns)? {
                return Ok(layout);
            }
        }
        Ok(OWN_LAYOUT)
    }

    pub fn get_time_column(&self) -> &'static str {
        self.columns.required[0]
    }

    /// The zone that the header states overrides that of `options`, whereas a spreadsheet may have rewritten the dates.
    pub fn complete_options(&self, options: &TimeOptions) -> TimeOptions {
        let Some((zone, date_order)) = self.conventions else {
            return options.clone();
        };
        TimeOptions {
            time_zone: Some(TimeZone::posix(zone).expect("the layouts have valid zones")),
            date_order: options.date_order.or(Some(date_order)),
        }
    }
}
