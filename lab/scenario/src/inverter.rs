//! `inverters.csv`: how each site's inverter and meter deviate from ideal ones.

use nexbridge_tables::error::FileError;
use nexbridge_tables::input::{MAX_SITE_COUNT, Site, find_site_index};
use nexbridge_tables::table::{
    Columns, Row, format_number, normalize_name, read_columns, write_table,
};
use nexbridge_types::Nameplate;
use std::path::Path;

const COLUMNS: [&str; 16] = [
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
    "revert_timer",
    "revert_delay_s",
];
/// The first columns are for the reader of the file. Ratings come from `sites.csv`.
const FIRST_PARAMETER_COLUMN: usize = 4;
/// A file without the last columns has exact timers.
const FIRST_TIMER_COLUMN: usize = 14;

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

/// When a reversion timer expires, relative to its timeout.
#[derive(Clone, Copy, Debug, Default, PartialEq, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum RevertTimer {
    #[default]
    Exact,
    /// A free-running tick of 1 s counts the timeout down, so it expires up to 1 s early.
    WholeSeconds,
    /// A free-running tick of `max_delay_s` checks for the expiry, so it is up to that late.
    Late { max_delay_s: f64 },
}

impl RevertTimer {
    /// The longest delay that SunSpec's conformance test accepts.
    pub const MAX_CONFORMING_DELAY_S: f64 = 2.0;

    pub fn get_max_delay_s(self) -> f64 {
        match self {
            Self::Late { max_delay_s } => max_delay_s,
            Self::Exact | Self::WholeSeconds => 0.0,
        }
    }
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
    pub revert_timer: RevertTimer,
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
        revert_timer: RevertTimer::Exact,
    };

    /// Whether it follows and measures setpoints like [`Self::IDEAL`], whatever its timer.
    pub fn has_ideal_response(&self) -> bool {
        let ideal = Self {
            class: self.class,
            revert_timer: self.revert_timer,
            ..Self::IDEAL
        };
        *self == ideal
    }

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

fn parse_timer(row: &Row) -> Result<RevertTimer, FileError> {
    let delay_s = row.get_optional_number("revert_delay_s", 0.0..=60.0)?;
    let name = normalize_name(row.get_text("revert_timer"));
    match (name.as_str(), delay_s.filter(|delay_s| *delay_s > 0.0)) {
        ("" | "exact", None) => Ok(RevertTimer::Exact),
        ("whole_seconds", None) => Ok(RevertTimer::WholeSeconds),
        ("" | "late", Some(max_delay_s)) => Ok(RevertTimer::Late { max_delay_s }),
        ("late", None) => Err(row.reject_value("revert_timer", "needs a revert_delay_s above 0")),
        ("exact" | "whole_seconds", Some(_)) => {
            Err(row.reject_value("revert_delay_s", "applies only to the revert_timer `late`"))
        }
        _ => Err(row.reject_value("revert_timer", "is not one of exact, whole_seconds, late")),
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
        revert_timer: parse_timer(row)?,
    })
}

/// Returns one inverter for each of `sites`, which must be sorted by id. Rows of other sites are
/// ignored, so that one population serves fleets of any size.
pub fn read_inverters(path: &Path, sites: &[Site]) -> Result<Vec<Inverter>, FileError> {
    let parameters = &COLUMNS[FIRST_PARAMETER_COLUMN..FIRST_TIMER_COLUMN];
    let columns = Columns {
        required: &[&COLUMNS[..1], parameters].concat(),
        optional: &COLUMNS[FIRST_TIMER_COLUMN..],
    };
    let mut rows = vec![None; sites.len()];
    read_columns(path, columns, MAX_SITE_COUNT, |row| {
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
            <&str>::from(inverter.revert_timer).to_owned(),
            format_number(inverter.revert_timer.get_max_delay_s()),
        ]
    });
    write_table(path, COLUMNS, rows)
}
