//! `inverters.csv`: how each site's inverter and meter deviate from ideal ones.

use nexbridge_tables::error::FileError;
use nexbridge_tables::input::{MAX_SITE_COUNT, Site, find_site_index};
use nexbridge_tables::table::{Row, format_number, normalize_name, read_table, write_table};
use nexbridge_types::Nameplate;
use std::path::Path;

const COLUMNS: [&str; 14] = [
    "site_id",
    "device_class",
    "capacity_mwh",
    "rating_mw",
    "gain",
    "offset_percent",
    "dead_time_s",
    "lag_s",
    "lag_order",
    "damping_ratio",
    "ramp_limit_percent_per_s",
    "reading_refresh_s",
    "reading_noise_percent",
    "hidden_limit_percent",
];
/// The first columns are for the reader of the file. Ratings come from `sites.csv`.
const FIRST_PARAMETER_COLUMN: usize = 4;

/// A label for a family of parameters. It has no effect on the model.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum InverterClass {
    Fast,
    Standard,
    RampLimited,
    Slow,
    #[default]
    Other,
}

/// A setpoint passes the dead time, the gain and offset, the limits, the ramp limit and the lag, in
/// that order. Percentages refer to the larger of the site's two ratings.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Inverter {
    pub class: InverterClass,
    pub gain: f64,
    pub offset_percent: f64,
    pub dead_time_s: f64,
    /// The mean delay of the lag, of either order.
    pub lag_s: f64,
    /// `None` for a first-order lag.
    pub damping_ratio: Option<f64>,
    /// Infinite if there is no limit.
    pub ramp_limit_percent_per_s: f64,
    /// The time between updates of the power register, or 0 if it is always current.
    pub reading_refresh_s: f64,
    /// The standard deviation of the power register's error.
    pub reading_noise_percent: f64,
    /// A limit in both directions that the device does not report.
    pub hidden_limit_percent: f64,
}

impl Inverter {
    /// The inverter of the reference conditions.
    pub const IDEAL: Self = Self {
        class: InverterClass::Other,
        gain: 1.0,
        offset_percent: 0.0,
        dead_time_s: 0.0,
        lag_s: 0.05,
        damping_ratio: None,
        ramp_limit_percent_per_s: f64::INFINITY,
        reading_refresh_s: 0.0,
        reading_noise_percent: 0.0,
        hidden_limit_percent: 100.0,
    };

    /// Returns the steady power in W for `setpoint_w`.
    pub fn compute_steady_power(&self, nameplate: &Nameplate, setpoint_w: f64) -> f64 {
        let watts_per_percent = nameplate.get_rating().0 as f64 / 100.0;
        let hidden_limit_w = self.hidden_limit_percent * watts_per_percent;
        (self.gain * setpoint_w + self.offset_percent * watts_per_percent).clamp(
            -hidden_limit_w.min(nameplate.max_charge.0 as f64),
            hidden_limit_w.min(nameplate.max_discharge.0 as f64),
        )
    }

    /// Returns the lowest and the highest power in W that setpoints within `nameplate` yield.
    pub fn compute_power_range(&self, nameplate: &Nameplate) -> (f64, f64) {
        (
            self.compute_steady_power(nameplate, -nameplate.max_charge.0 as f64),
            self.compute_steady_power(nameplate, nameplate.max_discharge.0 as f64),
        )
    }
}

fn parse_inverter(row: &Row) -> Result<Inverter, FileError> {
    let order = row.get_number("lag_order", 1.0..=2.0)?;
    if order.fract() != 0.0 {
        return Err(row.reject_value("lag_order", "is neither 1 nor 2"));
    }
    let ramp_column = "ramp_limit_percent_per_s";
    let ramp_limit_percent_per_s = match normalize_name(row.get_text(ramp_column)).as_str() {
        "" | "inf" | "infinity" | "none" => f64::INFINITY,
        _ => row.get_number(ramp_column, 0.01..=1e6)?,
    };
    let damping_ratio = (order == 2.0).then(|| row.get_number("damping_ratio", 0.1..=10.0));
    Ok(Inverter {
        class: (normalize_name(row.get_text("device_class")).parse()).unwrap_or_default(),
        gain: row.get_number("gain", -10.0..=10.0)?,
        offset_percent: row.get_number("offset_percent", -100.0..=100.0)?,
        dead_time_s: row.get_number("dead_time_s", 0.0..=60.0)?,
        lag_s: row.get_number("lag_s", 0.001..=60.0)?,
        damping_ratio: damping_ratio.transpose()?,
        ramp_limit_percent_per_s,
        reading_refresh_s: row.get_number("reading_refresh_s", 0.0..=60.0)?,
        reading_noise_percent: row.get_number("reading_noise_percent", 0.0..=100.0)?,
        hidden_limit_percent: row.get_number("hidden_limit_percent", 0.0..=100.0)?,
    })
}

/// Returns one inverter for each of `sites`, which must be sorted by id. Rows of other sites are
/// ignored, so that one population serves fleets of any size.
pub fn read_inverters(path: &Path, sites: &[Site]) -> Result<Vec<Inverter>, FileError> {
    let required = [&COLUMNS[..1], &COLUMNS[FIRST_PARAMETER_COLUMN..]].concat();
    let mut rows = vec![None; sites.len()];
    read_table(path, &required, MAX_SITE_COUNT, |row| {
        let inverter = parse_inverter(row)?;
        if let Some(index) = find_site_index(sites, row.get_site_id("site_id")?)
            && let Some((line, _)) = rows[index].replace((row.line, inverter))
        {
            return Err(row.reject_value("site_id", format!("already occurs on line {line}")));
        }
        Ok(())
    })?;
    let inverters = rows.into_iter().zip(sites).map(|(row, site)| {
        row.map(|(_, inverter)| inverter).ok_or_else(|| {
            FileError::new(path, format!("the file has no row for site {}", site.id))
        })
    });
    inverters.collect()
}

pub fn write_inverters(
    path: &Path,
    sites: &[Site],
    inverters: &[Inverter],
) -> Result<(), FileError> {
    let rows = sites.iter().zip(inverters).map(|(site, inverter)| {
        [
            site.id.to_string(),
            inverter.class.to_string(),
            format_number(site.nameplate.capacity.0 as f64 / 1e6),
            format_number(site.nameplate.get_rating().0 as f64 / 1e6),
            format_number(inverter.gain),
            format_number(inverter.offset_percent),
            format_number(inverter.dead_time_s),
            format_number(inverter.lag_s),
            inverter.damping_ratio.map_or(1, |_| 2).to_string(),
            format_number(inverter.damping_ratio.unwrap_or(1.0)),
            format_number(inverter.ramp_limit_percent_per_s),
            format_number(inverter.reading_refresh_s),
            format_number(inverter.reading_noise_percent),
            format_number(inverter.hidden_limit_percent),
        ]
    });
    write_table(path, COLUMNS, rows)
}
