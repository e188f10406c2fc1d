//! A device's identity, ratings and register resolutions.

use super::Registers;
use super::device_map::decode_integer;
use super::points::{capacity, common, measurement, storage};
use nexbridge_types::{Energy, Power};

/// `None` and empty strings stand for points that the device does not implement.
#[derive(Clone, Debug, PartialEq)]
pub struct DeviceInfo {
    pub manufacturer: String,
    pub model: String,
    pub version: String,
    pub serial_number: String,
    pub capacity: Option<Energy>,
    pub max_charge: Option<Power>,
    pub max_discharge: Option<Power>,
    /// One step of the metered power.
    pub power_resolution_w: Option<f64>,
    /// One step of the energy meters.
    pub meter_resolution_wh: Option<f64>,
}

impl DeviceInfo {
    /// Decodes models 1, 702, 701 and 713.
    pub fn decode(
        identity: Registers,
        ratings: Registers,
        inverter: Registers,
        battery: Registers,
    ) -> Self {
        let decode_rating = |model: Registers, offset, scale_offset| {
            decode_integer(model, model.get_u16(offset).map(f64::from), scale_offset)
        };
        let decode_power = |offset| decode_rating(ratings, offset, capacity::W_SF).map(Power);
        let decode_resolution = |offset| {
            inverter
                .get_scale_factor(offset)
                .map(|scale| scale.decode(1.0))
        };
        Self {
            manufacturer: identity.get_string(common::MN),
            model: identity.get_string(common::MD),
            version: identity.get_string(common::VR),
            serial_number: identity.get_string(common::SN),
            capacity: decode_rating(battery, storage::WH_RTG, storage::WH_SF).map(Energy),
            max_charge: decode_power(capacity::W_CHA_RTE_MAX_RTG),
            max_discharge: decode_power(capacity::W_DIS_CHA_RTE_MAX_RTG)
                .or(decode_power(capacity::W_MAX_RTG)),
            power_resolution_w: decode_resolution(measurement::W_SF),
            meter_resolution_wh: decode_resolution(measurement::TOT_WH_SF),
        }
    }
}
