//! One value in a device's registers: where it is, and how it is encoded.

use crate::point_type::PointType;
use crate::sunspec::points::{POINTS, normalize_model_id};
use serde::Deserialize;
use std::fmt;

/// A device file gives it as a table of these fields, or as a SunSpec name such as `"701.W"`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Point {
    #[serde(skip)]
    name: Option<&'static str>,
    /// With a SunSpec model, addresses count from its id register.
    pub(crate) model: Option<u16>,
    pub(crate) address: u16,
    #[serde(rename = "type")]
    pub(crate) point_type: PointType,
    /// The register with a decimal exponent for the value.
    pub(crate) scale_address: Option<u16>,
    /// Converts the value to watts, watt-hours or percent. A negative factor reverses the sign.
    #[serde(default = "get_default_factor")]
    pub(crate) factor: f64,
    #[serde(default, rename = "input")]
    pub(crate) is_input: bool,
    #[serde(default, rename = "low_word_first")]
    is_low_word_first: bool,
}

fn get_default_factor() -> f64 {
    1.0
}

impl<'de> Deserialize<'de> for Point {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        use serde::de::Error;
        let point = match toml::Value::deserialize(deserializer)? {
            toml::Value::String(name) => Self::from_name(&name).ok_or_else(|| {
                Error::custom(format!("unknown point `{name}`; give its address and type"))
            })?,
            table => Self::deserialize(table).map_err(Error::custom)?,
        };
        if !point.factor.is_normal() {
            return Err(Error::custom("factor must be finite and not 0"));
        }
        if (point.address.checked_add(point.get_register_count())).is_none() {
            return Err(Error::custom("the point extends past address 65534"));
        }
        Ok(Self {
            model: point.model.map(normalize_model_id),
            ..point
        })
    }
}

impl Point {
    pub(crate) fn from_name(name: &str) -> Option<Self> {
        let &(name, address, point_type, scale_address) =
            POINTS.iter().find(|(known_name, ..)| *known_name == name)?;
        Some(Self {
            name: Some(name),
            model: name.split_once('.')?.0.parse().ok(),
            address,
            point_type,
            scale_address,
            factor: 1.0,
            is_input: false,
            is_low_word_first: false,
        })
    }

    /// The holding registers from `address`, without a numeric value.
    pub(crate) fn from_range(address: u16, register_count: u16) -> Self {
        Self {
            name: None,
            model: None,
            address,
            point_type: PointType::Text(register_count),
            scale_address: None,
            factor: 1.0,
            is_input: false,
            is_low_word_first: false,
        }
    }

    pub(crate) fn get_scale_point(&self) -> Option<Self> {
        Some(Self {
            address: self.scale_address?,
            point_type: PointType::Int16,
            scale_address: None,
            factor: 1.0,
            ..*self
        })
    }

    pub(crate) fn get_register_count(&self) -> u16 {
        match self.point_type {
            PointType::Int16 | PointType::Uint16 => 1,
            PointType::Int32 | PointType::Uint32 | PointType::Float32 => 2,
            PointType::Uint64 | PointType::Float64 => 4,
            PointType::Text(register_count) => register_count,
        }
    }

    /// The largest unscaled magnitude of a type that a power could overflow.
    pub(crate) fn get_max_magnitude(&self) -> Option<f64> {
        match self.point_type {
            PointType::Int16 => Some(i16::MAX.into()),
            PointType::Int32 => Some(i32::MAX.into()),
            _ => None,
        }
    }

    /// Returns the unscaled value, or `None` for SunSpec's "not implemented" value of the type.
    pub(crate) fn decode_registers(&self, registers: &[u16]) -> Option<f64> {
        let append_word = |bits: u64, &word: &u16| bits << 16 | u64::from(word);
        let bits = if self.is_low_word_first {
            registers.iter().rev().fold(0, append_word)
        } else {
            registers.iter().fold(0, append_word)
        };
        let value = match self.point_type {
            PointType::Int16 => (bits != 0x8000).then_some(f64::from(bits as i16)),
            PointType::Uint16 => (bits != 0xffff).then_some(bits as f64),
            PointType::Int32 => (bits != 0x8000_0000).then_some(f64::from(bits as i32)),
            PointType::Uint32 => (bits != 0xffff_ffff).then_some(bits as f64),
            PointType::Uint64 => (bits != u64::MAX).then_some(bits as f64),
            PointType::Float32 => Some(f32::from_bits(bits as u32).into()),
            PointType::Float64 => Some(f64::from_bits(bits)),
            PointType::Text(_) => None,
        };
        value.filter(|value| value.is_finite())
    }

    /// Rounds the unscaled `value` toward zero and saturates, so its magnitude never grows.
    pub(crate) fn encode_registers(&self, value: f64) -> Vec<u16> {
        let bits = match self.point_type {
            PointType::Int16 => (value as i16).max(-i16::MAX) as u64,
            PointType::Uint16 => (value as u16).min(u16::MAX - 1).into(),
            PointType::Int32 => (value as i32).max(-i32::MAX) as u64,
            PointType::Uint32 => (value as u32).min(u32::MAX - 1).into(),
            PointType::Uint64 | PointType::Text(_) => value as u64,
            PointType::Float32 => (value as f32).to_bits().into(),
            PointType::Float64 => value.to_bits(),
        };
        let indexes = 0..self.get_register_count().min(4);
        let mut registers = Vec::from_iter(indexes.map(|index| (bits >> (16 * index)) as u16));
        if !self.is_low_word_first {
            registers.reverse();
        }
        registers
    }
}

impl fmt::Display for Point {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.name, self.model) {
            (Some(name), _) => formatter.write_str(name),
            (None, Some(model)) => write!(formatter, "register {} of model {model}", self.address),
            (None, None) => write!(formatter, "register {}", self.address),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_point(fields: &str) -> Point {
        toml::from_str(&format!("address = 0\n{fields}")).unwrap()
    }

    #[test]
    fn values_round_toward_zero_and_saturate_short_of_the_unimplemented_value() {
        for (point_type, value, expected) in [
            ("int16", -12.9, -12.0),
            ("int16", -1e9, -32_767.0),
            ("uint16", 1e9, 65_534.0),
            ("uint16", -5.0, 0.0),
            ("int32", -1e12, -2_147_483_647.0),
            ("uint32", 70_000.9, 70_000.0),
            ("uint64", 5e12, 5e12),
            ("float32", -1_500.5, -1_500.5),
            ("float64", 0.1, 0.1),
        ] {
            let point = parse_point(&format!("type = '{point_type}'"));
            let registers = point.encode_registers(value);
            assert_eq!(point.decode_registers(&registers), Some(expected));
        }
    }

    #[test]
    fn word_order_is_configurable() {
        let point = parse_point("type = 'int32'\nlow_word_first = true");
        assert_eq!(point.encode_registers(-2.0), [0xfffe, 0xffff]);
        assert_eq!(point.decode_registers(&[1, 2]), Some(131_073.0));
        assert_eq!(parse_point("type = 'int32'").encode_registers(1.0), [0, 1]);
    }
}
