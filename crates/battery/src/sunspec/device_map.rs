//! Encodes setpoints for a discovered device and decodes its measurements.

use super::discovery::ModelRange;
use super::points::{UNIMPLEMENTED_SIGNED, controls, measurement, storage};
use super::{DeviceError, Measurement, Registers, ScaleFactor, SetpointSign};
use crate::modbus::Request;
use crate::{REVERT_TIMEOUT, TrueCharge};
use nexbridge_types::{Energy, Power};

/// Bound on decoded watts and watt-hours, which keeps later integer arithmetic from overflowing.
const MAX_MAGNITUDE: f64 = 1e15;

/// The addresses of a device's models and the encoding of its setpoint.
#[derive(Clone, Copy, Debug)]
pub struct DeviceMap {
    pub common: ModelRange,
    pub measurement: ModelRange,
    pub capacity: ModelRange,
    controls: ModelRange,
    pub storage: ModelRange,
    pub setpoint_scale: ScaleFactor,
    /// Values for `WSetPct` and `WSetPctRvrt`, which are inside the written range and unused.
    percent_registers: [u16; 2],
}

impl DeviceMap {
    /// Rejects a device without a revert timer: it would keep a dead site's last setpoint.
    pub(super) fn new(ranges: [ModelRange; 5], registers: Registers) -> Result<Self, DeviceError> {
        let [common, measurement, capacity, controls, storage] = ranges;
        let setpoint_scale = registers
            .get_scale_factor(controls::W_SET_SF)
            .ok_or(DeviceError::InvalidPoint("704.WSet_SF"))?;
        registers
            .get_u32(controls::W_SET_RVRT_TMS)
            .ok_or(DeviceError::InvalidPoint("704.WSetRvrtTms"))?;
        let percent_registers = [controls::W_SET_PCT, controls::W_SET_PCT_RVRT].map(|offset| {
            registers
                .get_i16(offset)
                .map_or(UNIMPLEMENTED_SIGNED, |_| 0)
        });
        Ok(Self {
            common,
            measurement,
            capacity,
            controls,
            storage,
            setpoint_scale,
            percent_registers,
        })
    }

    /// One write of `WSetEna` to `WSetRvrtTms`, which also restarts the revert timer.
    ///
    /// `power` is rounded toward zero, so that rounding never exceeds a limit.
    pub fn build_setpoint_request(&self, power: Power, sign: SetpointSign) -> Request {
        let register = (self.setpoint_scale.encode(power.0 as f64) as i32).max(-i32::MAX);
        let register = match sign {
            SetpointSign::DischargePositive => register,
            SetpointSign::ChargePositive => -register,
        };
        let values = [
            [controls::ENABLED, controls::W_SET_MOD_WATTS].as_slice(),
            &[(register >> 16) as u16, register as u16],
            // WSetRvrt is 0 W and stays enabled, so the inverter does not fall back to local control.
            &[0, 0],
            &self.percent_registers,
            &[controls::ENABLED],
            &[0, REVERT_TIMEOUT.as_secs() as u16],
        ];
        Request::Write {
            address: self.controls.address + controls::W_SET_ENA as u16,
            values: values.concat(),
        }
    }
}

/// Applies the scale factor at `scale_offset` to `register`, for a point in watts or watt-hours.
pub(super) fn decode_integer(
    registers: Registers,
    register: Option<f64>,
    scale_offset: usize,
) -> Option<i64> {
    register
        .zip(registers.get_scale_factor(scale_offset))
        .map(|(register, scale)| scale.decode(register).round())
        .filter(|value| value.abs() <= MAX_MAGNITUDE)
        .map(|value| value as i64)
}

impl Measurement {
    /// Decodes models 701 and 713. Each value uses the scale factor from the same response,
    /// because some devices change scale factors while they run.
    pub fn decode(inverter: Registers, battery: Registers) -> Result<Self, DeviceError> {
        let decode_meter = |offset, point_name| {
            let register = inverter.get_u64(offset).map(|value| value as f64);
            decode_integer(inverter, register, measurement::TOT_WH_SF)
                .map(Energy)
                .ok_or(DeviceError::InvalidPoint(point_name))
        };
        let charge_percent = battery
            .get_u16(storage::SOC)
            .zip(battery.get_scale_factor(storage::PCT_SF))
            .map(|(register, scale)| scale.decode(register.into()))
            .filter(|&percent| percent <= 100.0)
            .ok_or(DeviceError::InvalidPoint("713.SoC"))?;
        let power_register = inverter.get_i16(measurement::W).map(f64::from);
        // A status point that is not implemented does not stop the battery.
        let is_stopped = inverter.get_u16(measurement::ST) == Some(0)
            || inverter.get_u16(measurement::CONN_ST) == Some(0)
            || battery.get_u16(storage::STA) == Some(storage::STA_ERROR)
            || matches!(
                inverter.get_u16(measurement::INV_ST),
                Some(
                    measurement::INV_ST_OFF
                        | measurement::INV_ST_SHUTTING_DOWN
                        | measurement::INV_ST_FAULT
                )
            );
        Ok(Self {
            charge: TrueCharge::from_percent(charge_percent),
            power: Power(
                decode_integer(inverter, power_register, measurement::W_SF)
                    .ok_or(DeviceError::InvalidPoint("701.W"))?,
            ),
            power_step: (inverter.get_scale_factor(measurement::W_SF))
                .ok_or(DeviceError::InvalidPoint("701.W_SF"))?
                .get_power_step(),
            discharged_energy: decode_meter(measurement::TOT_WH_INJ, "701.TotWhInj")?,
            charged_energy: decode_meter(measurement::TOT_WH_ABS, "701.TotWhAbs")?,
            is_operating: !is_stopped,
        })
    }
}
