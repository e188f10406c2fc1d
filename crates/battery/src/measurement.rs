//! Decodes a device's registers according to its description.

use crate::description::{Fault, get_identity_points};
use crate::point_type::PointType;
use crate::register_map::RegisterMap;
use crate::{ChargeOffset, DeviceDescription, DeviceError, Point, TrueCharge};
use nexbridge_types::{BatteryReading, Energy, MeterId, MeterSource, Power};

/// Bound on decoded watts and watt-hours, which keeps later integer arithmetic from overflowing.
const MAX_MAGNITUDE: f64 = 1e15;
/// A battery management system may report a full or empty battery this far beyond 0 to 100%.
const MAX_CHARGE_EXCESS_PERCENT: f64 = 5.0;

/// One poll of a battery, before the charge offset is applied.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Measurement {
    pub charge: TrueCharge,
    pub power: Power,
    /// The step of the power register or of the setpoint register, whichever is larger.
    pub power_step: Power,
    pub discharged_energy: Energy,
    pub charged_energy: Energy,
    pub is_operating: bool,
}

impl Measurement {
    pub fn to_reading(self, offset: ChargeOffset) -> BatteryReading {
        BatteryReading {
            charge: offset.apply(self.charge),
            power: self.power,
            power_step: self.power_step,
            discharged_energy: self.discharged_energy,
            charged_energy: self.charged_energy,
            is_operating: self.is_operating,
            ..BatteryReading::default()
        }
    }
}

/// The strings of SunSpec model 1, which are empty if the device lacks them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Identity {
    pub manufacturer: String,
    pub model: String,
    pub version: String,
    pub serial_number: String,
}

/// `None` stands for a value that the device does not report.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Ratings {
    pub capacity: Option<Energy>,
    /// The lowest of the device's ratings and live limits, as a magnitude.
    pub max_charge: Option<Power>,
    pub max_discharge: Option<Power>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct EnergyCounters {
    pub discharged: Energy,
    pub charged: Energy,
    pub step: Energy,
    /// Whether both roll over at 65,536 Wh.
    pub is_narrow: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct MeterSample {
    pub power: Power,
    pub power_step: Power,
    /// The largest magnitude that the power register holds at its current scale factor.
    pub power_range: Option<Power>,
    /// `None` if the description has no energy points.
    pub energy: Option<EnergyCounters>,
}

impl Identity {
    pub(crate) fn decode(map: &RegisterMap) -> Self {
        let [manufacturer, model, version, serial_number] =
            get_identity_points().map(|point| map.get_text(&point));
        Self {
            manufacturer,
            model,
            version,
            serial_number,
        }
    }
}

impl Ratings {
    pub(crate) fn decode(map: &RegisterMap, description: &DeviceDescription) -> Self {
        let decode_rating =
            |point| Some(map.get_latest_value(point)?.clamp(0.0, MAX_MAGNITUDE) as i64);
        // A setpoint in percent ends at 100 in both directions.
        let reference = description.percent_of.iter().find_map(decode_rating);
        let [max_charge, max_discharge] = [&description.max_charge, &description.max_discharge]
            .map(|points| {
                points
                    .iter()
                    .filter_map(decode_rating)
                    .chain(reference)
                    .min()
                    .map(Power)
            });
        Self {
            capacity: description
                .capacity
                .iter()
                .find_map(decode_rating)
                .map(Energy),
            max_charge,
            max_discharge,
        }
    }

    pub(crate) fn clamp_power(&self, power: Power) -> Power {
        let power = self.max_discharge.map_or(power, |limit| power.min(limit));
        self.max_charge.map_or(power, |limit| power.max(-limit))
    }
}

pub(crate) fn decode_power(
    map: &RegisterMap,
    description: &DeviceDescription,
) -> Result<Power, DeviceError> {
    Ok(Power(
        decode_integer(map, &description.power, -MAX_MAGNITUDE)?.0,
    ))
}

impl MeterSample {
    pub fn decode(map: &RegisterMap, description: &DeviceDescription) -> Result<Self, DeviceError> {
        let (power, power_step) = decode_integer(map, &description.power, -MAX_MAGNITUDE)?;
        let (point, _) = map.find_implemented_point(&description.power)?;
        let step = map.get_step(point)?;
        let power_range = (point.get_max_magnitude()).map(|max| Power((max * step) as i64));
        Ok(Self {
            power: Power(power),
            power_step: Power(power_step),
            power_range,
            energy: EnergyCounters::decode(map, description)?,
        })
    }
}

impl EnergyCounters {
    /// Returns `None` if `description` has no energy points.
    pub fn decode(
        map: &RegisterMap,
        description: &DeviceDescription,
    ) -> Result<Option<Self>, DeviceError> {
        if description.charged_energy.is_empty() {
            return Ok(None);
        }
        let (discharged, discharged_step) =
            decode_integer(map, &description.discharged_energy, 0.0)?;
        let (charged, charged_step) = decode_integer(map, &description.charged_energy, 0.0)?;
        let is_narrow = |points| {
            map.find_implemented_point(points).is_ok_and(|(point, _)| {
                point.point_type == PointType::Uint16 && map.get_step(point) == Ok(1.0)
            })
        };
        Ok(Some(Self {
            discharged: Energy(discharged),
            charged: Energy(charged),
            step: Energy(discharged_step.max(charged_step)),
            is_narrow: is_narrow(&description.discharged_energy)
                && is_narrow(&description.charged_energy),
        }))
    }
}

/// Ledgers store the result, so its inputs must not change between releases. It omits the device's
/// address and firmware version, which change without a new meter.
pub(crate) fn identify_meter(map: &RegisterMap, description: &DeviceDescription) -> MeterId {
    if description.charged_energy.is_empty() {
        return MeterSource::Integrator.into();
    }
    let points = (description.discharged_energy.iter()).chain(&description.charged_energy);
    let layout = String::from_iter(points.map(|point| {
        format!(
            "{} {} {};",
            point.model.unwrap_or(0),
            point.address,
            point.factor
        )
    }));
    MeterId::from_registers(&layout, &Identity::decode(map).serial_number)
}

/// Returns the value and the step of the first of `points` that is implemented.
fn decode_integer(
    map: &RegisterMap,
    points: &[Point],
    min_value: f64,
) -> Result<(i64, i64), DeviceError> {
    let (point, value) = map.find_implemented_point(points)?;
    if !(min_value..=MAX_MAGNITUDE).contains(&value) {
        return Err(DeviceError::InvalidPoint(*point));
    }
    let step = map.get_step(point)?.min(MAX_MAGNITUDE);
    Ok((value.round() as i64, step.ceil() as i64))
}

pub(crate) fn decode_charge(
    map: &RegisterMap,
    description: &DeviceDescription,
) -> Result<TrueCharge, DeviceError> {
    let (point, percent) = map.find_implemented_point(&description.charge_percent)?;
    let level_percent = percent.clamp(0.0, 100.0);
    if (percent - level_percent).abs() > MAX_CHARGE_EXCESS_PERCENT {
        return Err(DeviceError::InvalidPoint(*point));
    }
    Ok(TrueCharge::from_percent(level_percent))
}

/// A status point that is not implemented does not stop the battery.
fn iterate_active_faults<'a>(
    map: &RegisterMap,
    description: &'a DeviceDescription,
) -> impl Iterator<Item = &'a Fault> {
    (description.faults.iter())
        .filter(|fault| map.get_latest_value(&fault.point) == Some(fault.value))
}

/// Whether the device reports local control, and no other fault.
pub(crate) fn is_under_local_control(map: &RegisterMap, description: &DeviceDescription) -> bool {
    let mut faults = iterate_active_faults(map, description).peekable();
    faults.peek().is_some() && faults.all(|fault| fault.is_local_control)
}

pub(crate) fn find_fault(map: &RegisterMap, description: &DeviceDescription) -> Option<String> {
    let fault = iterate_active_faults(map, description).next()?;
    Some(format!(
        "{} ({} is {})",
        fault.cause, fault.point, fault.value
    ))
}
