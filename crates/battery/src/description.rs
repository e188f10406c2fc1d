//! The device file, which says where a device's values are and how it takes a setpoint.

use crate::modbus::MAX_READ_COUNT;
use crate::point_type::PointType;
use crate::register_map::Schedule;
use crate::{Point, REVERT_TIMEOUT};
use nexbridge_types::battery::TimerTolerance;
use serde::Deserialize;
use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

pub const DEFAULT_BATTERY_DEVICE: &str = "sunspec-704";
pub const DEFAULT_METER_DEVICE: &str = "sunspec-meter";
pub(crate) const MAX_WATCHDOG_S: u16 = 60;
const IDENTITY_POINT_NAMES: [&str; 4] = ["1.Mn", "1.Md", "1.Vr", "1.SN"];
/// The controller cannot follow a command with fewer writes.
const MAX_WRITE_INTERVAL_MS: u16 = 2_000;
/// With longer pauses, one setpoint and one poll would take longer than the dispatch deadline of 10 s.
const MAX_REQUEST_INTERVAL_MS: u16 = 1_500;

const BUILT_IN_DEVICES: [(&str, &str); 5] = [
    ("sunspec-704", include_str!("../devices/sunspec-704.toml")),
    (
        "sunspec-704-percent",
        include_str!("../devices/sunspec-704-percent.toml"),
    ),
    ("sunspec-124", include_str!("../devices/sunspec-124.toml")),
    ("fenecon-fems", include_str!("../devices/fenecon-fems.toml")),
    (
        "sunspec-meter",
        include_str!("../devices/sunspec-meter.toml"),
    ),
];

#[derive(Debug, thiserror::Error)]
#[error("device file {name}: {cause}")]
pub struct DescriptionError {
    name: String,
    cause: String,
}

/// The direction of a positive register value, which varies by vendor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum PowerSign {
    #[default]
    DischargePositive,
    ChargePositive,
}

impl FromStr for PowerSign {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "discharge-positive" => Ok(Self::DischargePositive),
            "charge-positive" => Ok(Self::ChargePositive),
            _ => Err("expected discharge-positive or charge-positive"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub(crate) enum Value {
    Constant(f64),
    /// The setpoint times this sign.
    Power(f64),
    WatchdogSeconds,
}

impl TryFrom<toml::Value> for Value {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match (value.as_str(), value.as_integer()) {
            (Some("power"), _) => Ok(Self::Power(1.0)),
            (Some("-power"), _) => Ok(Self::Power(-1.0)),
            (Some("watchdog_s"), _) => Ok(Self::WatchdogSeconds),
            (_, Some(integer)) => Ok(Self::Constant(integer as f64)),
            _ => Err(format!(
                r#"expected an integer, "power", "-power" or "watchdog_s", not {value}"#
            )),
        }
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Condition {
    pub point: Point,
    pub value: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Assignment {
    pub point: Point,
    pub value: Value,
    /// When a step of `start` is due. By default, whenever `point` does not hold `value`.
    pub when: Option<Condition>,
}

impl Assignment {
    /// The value of a SunSpec setting, which needs no write while the device holds it. The meaning of a write to any
    /// other register is the vendor's, and may be a command.
    pub fn get_setting(&self) -> Option<f64> {
        match self.value {
            Value::Constant(value) if self.point.model.is_some() => Some(value),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Fault {
    pub point: Point,
    pub value: f64,
    pub cause: String,
    /// The inverter still runs, but follows another controller.
    #[serde(default, rename = "local_control")]
    pub is_local_control: bool,
}

/// docs/devices.md describes each key.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeviceDescription {
    extends: Option<String>,
    pub(crate) setpoint: Vec<Assignment>,
    pub(crate) start: Vec<Assignment>,
    pub(crate) heartbeat: Option<Point>,
    pub(crate) percent_of: Vec<Point>,
    pub(crate) power: Vec<Point>,
    pub(crate) discharged_energy: Vec<Point>,
    pub(crate) charged_energy: Vec<Point>,
    pub(crate) charge_percent: Vec<Point>,
    pub(crate) capacity: Vec<Point>,
    pub(crate) max_charge: Vec<Point>,
    pub(crate) max_discharge: Vec<Point>,
    pub(crate) faults: Vec<Fault>,
    watchdog_s: Option<u16>,
    /// When the watchdog expires, the device returns to its own control instead of 0 W.
    pub(crate) resumes_own_control: bool,
    #[serde(rename = "dc_source")]
    pub(crate) has_dc_source: bool,
    min_write_interval_ms: u16,
    min_request_interval_ms: u16,
    max_read_count: Option<u16>,
    /// The device fits the scale factor of `power` to the power. The driver finds that out by itself only if the
    /// range at 0 W is small enough to be exceeded safely. See journal/bugs/driver-10-automatic-power-scale.md.
    #[serde(rename = "automatic_power_scale")]
    pub(crate) has_automatic_power_scale: bool,
    /// Saves the read of the scale factor before each write, which is one round trip. It is off
    /// because a changed scale factor would multiply the power. Turn it on if the vendor guarantees
    /// a constant one. See journal/battery-driver.md.
    #[serde(rename = "fixed_scale")]
    pub(crate) has_fixed_scale: bool,
    /// Whether [`Self::with_power_sign`] has reversed the sign of `power`.
    #[serde(skip)]
    pub(crate) is_power_negated: bool,
    /// What the site's profile says about the revert timer and about the pause between requests.
    #[serde(skip)]
    pub(crate) timer_tolerance: Option<TimerTolerance>,
    #[serde(skip)]
    pub(crate) measured_request_interval: Duration,
}

impl DeviceDescription {
    /// `name` is a built-in device or the path of a file.
    pub fn load(name: &str) -> Result<Self, DescriptionError> {
        let text = match find_built_in_device(name) {
            Ok(text) => Ok(text.to_owned()),
            Err(cause) if !Path::new(name).exists() => Err(format!("no such file, and {cause}")),
            Err(_) => std::fs::read_to_string(name).map_err(|error| error.to_string()),
        };
        text.and_then(|text| Self::parse(&text))
            .map_err(|cause| DescriptionError {
                name: name.to_owned(),
                cause,
            })
    }

    pub(crate) fn parse(text: &str) -> Result<Self, String> {
        // Parsing the text by itself first gives errors with line numbers.
        let mut description: Self = toml::from_str(text).map_err(|error| error.to_string())?;
        if description.extends.is_some() {
            description = (merge_tables(text)?.try_into()).map_err(|error| format!("{error}"))?;
        }
        description.validate()?;
        Ok(description)
    }

    fn validate(&self) -> Result<(), String> {
        let require = |condition, cause: &str| if condition { Ok(()) } else { Err(cause.into()) };
        let is_power = |assignment: &Assignment| matches!(assignment.value, Value::Power(_));
        require(!self.power.is_empty(), "`power` names no point")?;
        require(
            self.charged_energy.is_empty() == self.discharged_energy.is_empty(),
            "give both `charged_energy` and `discharged_energy`, or neither",
        )?;
        require(
            self.setpoint.is_empty() || self.setpoint.iter().any(is_power),
            r#"no entry of `setpoint` has the value "power""#,
        )?;
        require(
            self.setpoint.is_empty() || !self.charge_percent.is_empty(),
            "`charge_percent` names no point",
        )?;
        require(
            !self.start.iter().any(is_power)
                && self.setpoint.iter().all(|entry| entry.when.is_none()),
            r#""power" belongs only in `setpoint`, and `when` only in `start`"#,
        )?;
        require(
            self.setpoint.is_empty() || self.watchdog_s.is_some() || self.find_timer().is_some(),
            r#"the device needs a watchdog: set `watchdog_s`, or write "watchdog_s" to its timer"#,
        )?;
        require(
            (1..=MAX_WATCHDOG_S).contains(&self.get_watchdog_s()),
            "`watchdog_s` must be from 1 to 60",
        )?;
        require(
            self.min_write_interval_ms <= MAX_WRITE_INTERVAL_MS,
            "`min_write_interval_ms` must be at most 2000",
        )?;
        require(
            self.min_request_interval_ms <= MAX_REQUEST_INTERVAL_MS,
            "`min_request_interval_ms` must be at most 1500",
        )?;
        require(
            self.find_timer().is_some()
                || self.min_write_interval_ms <= 500 * self.get_watchdog_s(),
            "`min_write_interval_ms` must be at most half of `watchdog_s`",
        )?;
        require(
            (1..=MAX_READ_COUNT).contains(&self.get_max_read_count()),
            "`max_read_count` must be from 1 to 125",
        )?;
        require(
            list_points(self).iter().all(|(point, _)| {
                let is_text = matches!(point.point_type, PointType::Text(_));
                // A string is read in parts, but the header of its model has two registers.
                self.get_max_read_count()
                    >= if is_text {
                        2
                    } else {
                        point.get_register_count()
                    }
            }),
            "`max_read_count` must hold the longest number and a SunSpec model's header, which need one read each",
        )
    }

    pub fn accepts_setpoints(&self) -> bool {
        !self.setpoint.is_empty()
    }

    #[must_use]
    pub fn with_setpoint_sign(mut self, sign: PowerSign) -> Self {
        for assignment in &mut self.setpoint {
            if let (Value::Power(factor), PowerSign::ChargePositive) = (&mut assignment.value, sign)
            {
                *factor = -*factor;
            }
        }
        self
    }

    #[must_use]
    pub fn with_power_sign(mut self, sign: PowerSign) -> Self {
        if sign == PowerSign::ChargePositive {
            (self.power.iter_mut()).for_each(|point| point.factor = -point.factor);
            self.is_power_negated ^= true;
        }
        self
    }

    #[must_use]
    pub fn with_dc_source(mut self, has_dc_source: bool) -> Self {
        self.has_dc_source |= has_dc_source;
        self
    }

    #[must_use]
    pub fn with_exchanged_energy(mut self, is_exchanged: bool) -> Self {
        if is_exchanged {
            std::mem::swap(&mut self.discharged_energy, &mut self.charged_energy);
        }
        self
    }

    pub(crate) fn get_timer_tolerance(&self) -> TimerTolerance {
        self.timer_tolerance.unwrap_or(TimerTolerance::SUNSPEC)
    }

    pub(crate) fn get_min_request_interval(&self) -> Duration {
        Duration::from_millis(self.min_request_interval_ms.into())
            .max(self.measured_request_interval)
    }

    pub(crate) fn get_watchdog_s(&self) -> u16 {
        self.watchdog_s.unwrap_or(REVERT_TIMEOUT.as_secs() as u16)
    }

    pub(crate) fn get_min_write_interval(&self) -> Duration {
        Duration::from_millis(self.min_write_interval_ms.into())
    }

    pub(crate) fn get_max_read_count(&self) -> u16 {
        self.max_read_count.unwrap_or(MAX_READ_COUNT)
    }

    /// The point that holds the watchdog's timeout, if the driver sets it.
    pub(crate) fn find_timer(&self) -> Option<&Point> {
        let mut assignments = self.start.iter().chain(&self.setpoint);
        let timer = assignments.find(|assignment| assignment.value == Value::WatchdogSeconds)?;
        Some(&timer.point)
    }

    /// The step of `start` that every setpoint repeats. SunSpec certifies only that a write of the timeout restarts a
    /// timer. Any other register may be a stored parameter, whose flash memory such writes would wear.
    pub(crate) fn find_repeated_timer(&self) -> Option<&Assignment> {
        let is_timer = |assignment: &Assignment| assignment.value == Value::WatchdogSeconds;
        (self.start.iter()).find(|step| {
            is_timer(step) && step.point.model.is_some() && !self.setpoint.iter().any(is_timer)
        })
    }

    /// Whether the first point that takes the power gets it with a reversed sign.
    pub(crate) fn is_setpoint_negated(&self) -> bool {
        let factor = self.setpoint.iter().find_map(|entry| match entry.value {
            Value::Power(sign) => Some(sign * entry.point.factor),
            _ => None,
        });
        factor.is_some_and(|factor| factor < 0.0)
    }

    /// The points that take the setpoint's power.
    pub(crate) fn find_power_points(&self) -> impl Iterator<Item = &Point> {
        (self.setpoint.iter())
            .filter(|assignment| matches!(assignment.value, Value::Power(_)))
            .map(|assignment| &assignment.point)
    }
}

fn find_built_in_device(name: &str) -> Result<&'static str, String> {
    let device = BUILT_IN_DEVICES.iter().find(|device| device.0 == name);
    device.map(|device| device.1).ok_or_else(|| {
        let names = BUILT_IN_DEVICES.map(|device| device.0).join(", ");
        format!("`{name}` is none of the built-in devices {names}")
    })
}

/// Each key of `text` replaces that of the built-in device which it extends.
fn merge_tables(text: &str) -> Result<toml::Table, String> {
    let table: toml::Table = text.parse().map_err(|error| format!("{error}"))?;
    let mut merged = match table.get("extends").and_then(toml::Value::as_str) {
        Some(name) => merge_tables(find_built_in_device(name)?)?,
        None => toml::Table::new(),
    };
    merged.extend(table);
    Ok(merged)
}

/// Returns every point to read, with its scale factor.
pub(crate) fn list_points(description: &DeviceDescription) -> Vec<(Point, Schedule)> {
    let mut points = Vec::new();
    let mut add_point = |point: &Point, schedule| {
        points.push((*point, schedule));
        points.extend(point.get_scale_point().map(|point| (point, schedule)));
    };
    for (list, schedule) in [
        (&description.power, Schedule::EveryPoll),
        (&description.discharged_energy, Schedule::EveryPoll),
        (&description.charged_energy, Schedule::EveryPoll),
        (&description.charge_percent, Schedule::Level),
        (&description.percent_of, Schedule::BeforeWrite),
        (&description.capacity, Schedule::Periodic),
        (&description.max_charge, Schedule::Periodic),
        (&description.max_discharge, Schedule::Periodic),
    ] {
        list.iter().for_each(|point| add_point(point, schedule));
    }
    let scale_points = description.find_power_points();
    for point in scale_points.filter_map(Point::get_scale_point) {
        add_point(&point, Schedule::BeforeWrite);
    }
    let start_points = (description.start.iter())
        .map(|step| (step.when.as_ref()).map_or(&step.point, |condition| &condition.point));
    let settings = (description.setpoint.iter()).filter(|entry| entry.get_setting().is_some());
    for point in (description.faults.iter().map(|fault| &fault.point))
        .chain(start_points)
        .chain(settings.map(|entry| &entry.point))
        .chain(description.find_timer())
        .chain(&description.heartbeat)
    {
        add_point(point, Schedule::Periodic);
    }
    if points.iter().any(|(point, _)| point.model.is_some()) {
        points.extend(get_identity_points().map(|point| (point, Schedule::Identity)));
    }
    points
}

/// Returns the points that limit or stop the battery.
pub(crate) fn list_constraint_points(
    description: &DeviceDescription,
) -> impl Iterator<Item = &Point> {
    (description.faults.iter().map(|fault| &fault.point))
        .chain(&description.max_charge)
        .chain(&description.max_discharge)
        .chain(&description.percent_of)
}

pub(crate) fn get_identity_points() -> [Point; 4] {
    IDENTITY_POINT_NAMES.map(|name| Point::from_name(name).expect("model 1 is in the table"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_replaces_only_its_own_keys_of_a_built_in_device() {
        let text = "\u{feff}extends = 'sunspec-704-percent'\r\nwatchdog_s = 30\r\n";
        let description = DeviceDescription::parse(text).unwrap();
        assert_eq!(description.get_watchdog_s(), 30);
        assert_eq!(description.setpoint[0].point.to_string(), "704.WSetPct");
        assert_eq!(description.power[0].to_string(), "701.W");
    }

    #[test]
    fn an_invalid_file_names_the_cause() {
        for (line, expected) in [
            ("watchdog_s = 0", "from 1 to 60"),
            ("watchdog_s = 61", "from 1 to 60"),
            ("watchdog = 5", "unknown field `watchdog`"),
            ("start = []", "needs a watchdog"),
            (
                "start = []\nwatchdog_s = 2\nmin_write_interval_ms = 1500",
                "half of `watchdog_s`",
            ),
            ("min_write_interval_ms = 2001", "at most 2000"),
            ("min_request_interval_ms = 1501", "at most 1500"),
            ("max_read_count = 3", "must hold the longest number"),
            ("max_read_count = 0", "from 1 to 125"),
            ("power = ['701.Watts']", "unknown point `701.Watts`"),
            ("power = [{ address = 1 }]", "missing field `type`"),
            (
                "power = [{ address = 65535, type = 'int32' }]",
                "extends past",
            ),
            (
                "power = [{ address = 1, type = 'int16', factor = 0 }]",
                "factor",
            ),
            ("charged_energy = []", "or neither"),
            ("setpoint = [{ point = '704.WSet', value = 1 }]", "no entry"),
        ] {
            let text = format!("extends = 'sunspec-704'\n{line}");
            let cause = DeviceDescription::parse(&text).unwrap_err();
            assert!(cause.contains(expected), "{line}: {cause}");
        }
        let error = DeviceDescription::load("sunspec704").unwrap_err();
        assert!(error.to_string().contains("devices sunspec-704, "));
    }
}
