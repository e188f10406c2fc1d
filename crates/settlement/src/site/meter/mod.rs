//! Turns battery readings into metered energy. The registers decide whenever they continue, and the
//! power readings only for energy that no register holds.

mod charge;
mod estimate;
mod register;
mod step;
#[cfg(test)]
mod tests;

pub(super) use charge::ChargeMask;

use crate::{MaskedCharge, Registers, Sample};
use charge::ChargeChange;
use estimate::{Estimate, MAX_READING_GAP_MS};
use nexbridge_types::{BatteryReading, FleetTime, Nameplate};
use register::{Register, share_reset_evidence};
use step::Step;

/// A larger register value is a device's marker for an error, and is treated like zero.
const MAX_REGISTER_WH: i64 = 1 << 50;

/// What a site's battery can do to its registers.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    rated_power_w: i64,
    capacity_wh: i64,
    /// The coarsest step that is accepted regardless of the elapsed time.
    resolution_wh: i64,
}

impl Limits {
    pub fn new(nameplate: &Nameplate) -> Self {
        Self {
            // The manifest lowers a retiring site's rating to zero while its battery may still move.
            rated_power_w: nameplate.get_rating().0.max(nameplate.capacity.0),
            capacity_wh: nameplate.capacity.0,
            resolution_wh: (nameplate.capacity.0 / 100).clamp(1_000, 10_000),
        }
    }

    /// A lowered rating does not make the energy that moved before it implausible.
    pub fn widen(self, other: Self) -> Self {
        Self {
            rated_power_w: self.rated_power_w.max(other.rated_power_w),
            capacity_wh: self.capacity_wh.max(other.capacity_wh),
            resolution_wh: self.resolution_wh.max(other.resolution_wh),
        }
    }

    fn get_max_power_w(self) -> i64 {
        self.rated_power_w * 3 / 2
    }

    /// The energy of a power peak between two readings, which are a second apart.
    fn get_sampling_error_wh(self) -> i64 {
        self.get_max_power_w() / 3_600
    }

    /// Whether a register can rise by `increase_wh` within `elapsed_ms`.
    pub fn is_plausible(self, increase_wh: i64, elapsed_ms: u64) -> bool {
        let limit_wh = i128::from(self.get_max_power_w()) * i128::from(elapsed_ms) / 3_600_000;
        (0..=limit_wh + i128::from(self.resolution_wh)).contains(&increase_wh.into())
    }

    /// Whether `power_w` is as low as an inverter's standby consumption or its meter's offset.
    pub fn is_idle_power(self, power_w: i64) -> bool {
        power_w.saturating_abs() <= self.rated_power_w / 200
    }
}

pub(super) fn read_registers(reading: &BatteryReading) -> Registers {
    let filter_value = |value_wh| Some(value_wh).filter(|wh| (0..MAX_REGISTER_WH).contains(wh));
    Registers {
        discharged_wh: filter_value(reading.discharged_energy.0).unwrap_or(0),
        charged_wh: filter_value(reading.charged_energy.0).unwrap_or(0),
    }
}

/// Whether a register is lower in `reading` than in `previous`.
pub(super) fn has_decreased(previous: &BatteryReading, reading: &BatteryReading) -> bool {
    (read_registers(reading) - read_registers(previous)).is_decrease()
}

/// Whether the battery has moved, and by enough to count from zero to `values_wh`.
fn fits_estimates(values_wh: [i64; 2], estimates: [Estimate; 2]) -> bool {
    let iterate_registers = || values_wh.into_iter().zip(estimates);
    iterate_registers().any(|(wh, estimate)| wh > 0 && estimate.get_likely_wh() > 0)
        && iterate_registers().all(|(wh, estimate)| wh <= *estimate.get_range_wh().end())
}

pub(super) struct Meter {
    /// The discharge register and the charge register.
    registers: [Register; 2],
    time: FleetTime,
    /// The power at `time`, if it is known.
    power_w: Option<i64>,
    /// The charge level at the registers' last valid values.
    charge: MaskedCharge,
    charge_step: u32,
    /// Whether readings have been missing or zero since those values.
    has_reading_gap: bool,
    /// Whether both registers read zero at `time`, unlike their last valid values.
    has_fallen_to_zero: bool,
}

impl Meter {
    pub fn new(baseline: Sample, limits: Limits) -> Self {
        let values_wh = baseline.get_valid_values_wh();
        Self {
            registers: [0, 1]
                .map(|index| Register::new(values_wh[index], baseline.outages[index], limits)),
            time: baseline.time,
            power_w: None,
            charge: baseline.charge,
            charge_step: baseline.charge_step,
            has_reading_gap: false,
            has_fallen_to_zero: false,
        }
    }

    pub fn handle_reading(
        &mut self,
        time: FleetTime,
        reading: &BatteryReading,
        charge: MaskedCharge,
        limits: Limits,
    ) {
        let elapsed_ms = time.0.saturating_sub(self.time.0);
        let max_power_w = limits.get_max_power_w();
        let power_w = Some(reading.power.0)
            .filter(|power_w| power_w.saturating_abs() <= max_power_w)
            .map(|power_w| {
                if limits.is_idle_power(power_w) {
                    0
                } else {
                    power_w
                }
            });
        let estimates = [1, -1].map(|sign| {
            let powers_w = (self.power_w.zip(power_w)).map(|(old, new)| [sign * old, sign * new]);
            Estimate::new(powers_w, elapsed_ms, max_power_w)
        });
        for (register, estimate) in self.registers.iter_mut().zip(estimates) {
            register.advance(elapsed_ms, estimate);
        }
        let values = read_registers(reading);
        let values_wh = [values.discharged_wh, values.charged_wh];
        self.has_reading_gap |=
            elapsed_ms > MAX_READING_GAP_MS || self.power_w.is_none() || values_wh == [0, 0];
        let step = Step {
            registers: self.registers,
            values_wh,
            is_count_from_zero: self.has_fallen_to_zero && fits_estimates(values_wh, estimates),
            charge_change: ChargeChange::new(self.charge, charge, self.charge_step, limits)
                .filter(|_| self.has_reading_gap && values_wh != [0, 0]),
            limits,
        };
        self.registers = step.choose_successors();
        share_reset_evidence(&mut self.registers);
        if values_wh != [0, 0] {
            for (register, value_wh) in self.registers.iter_mut().zip(values_wh) {
                if value_wh == 0 {
                    register.confirm_zero();
                }
            }
            if self.registers.each_ref().map(Register::get_valid_value_wh) == values_wh {
                self.update_charge(charge);
            }
        }
        self.has_fallen_to_zero = values_wh == [0, 0]
            && self.registers.each_ref().map(Register::get_valid_value_wh) != [0, 0];
        self.time = self.time.max(time);
        self.power_w = power_w;
    }

    /// `charge` was read together with valid values of both registers.
    fn update_charge(&mut self, charge: MaskedCharge) {
        let step = charge.0.wrapping_sub(self.charge.0).unsigned_abs();
        if step != 0 && !self.has_reading_gap {
            self.charge_step = step.try_into().unwrap_or(u32::MAX);
        }
        self.charge = charge;
        self.has_reading_gap = false;
    }

    /// A meter that starts from the result continues this one.
    pub fn get_sample(&self) -> Sample {
        let [discharged, charged] = &self.registers;
        Sample {
            time: self.time,
            registers: Registers {
                discharged_wh: discharged.get_value_wh(),
                charged_wh: charged.get_value_wh(),
            },
            outages: [discharged.get_outage(), charged.get_outage()],
            charge: self.charge,
            charge_step: self.charge_step,
        }
    }

    /// The energy since the baseline.
    pub fn get_total(&self) -> Registers {
        let [discharged, charged] = &self.registers;
        Registers {
            discharged_wh: discharged.get_total_wh(),
            charged_wh: charged.get_total_wh(),
        }
    }
}
