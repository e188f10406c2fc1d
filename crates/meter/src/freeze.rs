//! Discards the power of a meter that repeats its last reading while the battery stands still.

use super::charge::ChargeChange;
use super::{Limits, Meter, read_registers};
use crate::{MaskedCharge, Registers, Sample};
use nexbridge_types::{BatteryReading, FleetTime, Power};

/// A [`Meter`], and what it would be without the power of the repeated readings. Those may also come
/// from stalled registers at a constant power, so the charge level chooses between the two.
pub struct FreezeFilter {
    meter: Meter,
    frozen_meter: Meter,
    is_frozen: bool,
    /// The newest reading, and the time and the charge level of its first occurrence.
    repeated: Option<(Power, Registers)>,
    first_time: FleetTime,
    first_charge: MaskedCharge,
}

impl FreezeFilter {
    pub fn new(baseline: Sample, limits: Limits) -> Self {
        let meter = Meter::new(baseline, limits);
        Self {
            frozen_meter: meter.clone(),
            meter,
            is_frozen: false,
            repeated: None,
            first_time: baseline.time,
            first_charge: baseline.charge,
        }
    }

    pub fn get_meter(&self) -> &Meter {
        if self.is_frozen {
            &self.frozen_meter
        } else {
            &self.meter
        }
    }

    pub fn handle_reading(
        &mut self,
        time: FleetTime,
        reading: &BatteryReading,
        charge: MaskedCharge,
        limits: Limits,
    ) {
        let values = (reading.power, read_registers(reading));
        let is_repeated = self.repeated.replace(values) == Some(values);
        if !is_repeated && std::mem::take(&mut self.is_frozen) {
            self.meter = self.frozen_meter.clone();
        }
        self.meter.handle_reading(time, reading, charge, limits);
        if !is_repeated {
            self.frozen_meter = self.meter.clone();
            (self.first_time, self.first_charge) = (time, charge);
            return;
        }
        // A power beyond the rating counts as unknown.
        let without_power = BatteryReading {
            power: Power(i64::MAX),
            ..*reading
        };
        self.frozen_meter
            .handle_reading(time, &without_power, charge, limits);
        let elapsed_s = (time.0.saturating_sub(self.first_time.0) / 1_000) as i64;
        let energy_wh = self.meter.power_w.unwrap_or(0).saturating_mul(elapsed_s) / 3_600;
        let limits = self.meter.limits;
        let change = ChargeChange::new(self.first_charge, charge, self.meter.charge_step, limits);
        self.is_frozen = self.meter.is_supplementing()
            && change.is_some_and(|change| change.is_far_below(energy_wh, limits));
    }
}
