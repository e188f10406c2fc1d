//! Turns battery readings into metered energy. The registers decide whenever they continue, and the
//! power readings only for energy that no register holds.

mod charge;
mod estimate;
mod register;
#[cfg(test)]
mod tests;

pub(super) use charge::ChargeMask;

use crate::{MaskedCharge, Registers, Sample};
use charge::ChargeChange;
use estimate::{Estimate, MAX_READING_GAP_MS};
use nexbridge_types::{BatteryReading, FleetTime, Nameplate};
use register::Register;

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
    let increase = read_registers(reading) - read_registers(previous);
    increase.discharged_wh < 0 || increase.charged_wh < 0
}

pub(super) struct Meter {
    /// The discharge register and the charge register.
    registers: [Register; 2],
    time: FleetTime,
    /// The power at `time`, if it is known.
    power_w: Option<i64>,
    /// The charge level at the registers' last valid values.
    charge: MaskedCharge,
    /// Whether the power is unknown for some time since those values.
    has_reading_gap: bool,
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
            has_reading_gap: false,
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
        for (register, sign) in self.registers.iter_mut().zip([1, -1]) {
            let powers_w = (self.power_w.zip(power_w)).map(|(old, new)| [sign * old, sign * new]);
            register.advance(elapsed_ms, Estimate::new(powers_w, elapsed_ms, max_power_w));
        }
        let values = read_registers(reading);
        let values_wh = [values.discharged_wh, values.charged_wh];
        self.has_reading_gap |= elapsed_ms > MAX_READING_GAP_MS || self.power_w.is_none();
        let previous = self.registers;
        let is_reset = self.is_reset(values_wh, limits);
        for (register, value_wh) in self.registers.iter_mut().zip(values_wh) {
            if is_reset {
                register.handle_reset(value_wh);
            } else {
                register.handle_value(value_wh, limits);
            }
        }
        if values_wh != [0, 0] {
            if self.has_reading_gap
                && let Some(change) = ChargeChange::new(self.charge, charge, limits)
            {
                self.count_unobserved_rollovers(previous, values_wh, &change, limits);
            }
            for (register, value_wh) in self.registers.iter_mut().zip(values_wh) {
                if value_wh == 0 {
                    register.confirm_zero();
                }
            }
            if self.registers.each_ref().map(Register::get_valid_value_wh) == values_wh {
                self.charge = charge;
                self.has_reading_gap = false;
            }
        }
        self.time = self.time.max(time);
        self.power_w = power_w;
    }

    /// Replaces the explanation of the step from `previous` to `values_wh` by rollovers, if those fit
    /// `change` better. An exact explanation is replaced only if `change` refutes it.
    fn count_unobserved_rollovers(
        &mut self,
        previous: [Register; 2],
        values_wh: [i64; 2],
        change: &ChargeChange,
        limits: Limits,
    ) {
        let explained_wh =
            [0, 1].map(|index| self.registers[index].compute_increase_wh(&previous[index]));
        let is_exact = !self.registers.iter().any(Register::is_inexact);
        if is_exact && change.is_consistent_with(explained_wh) {
            return;
        }
        let start_wh = previous.each_ref().map(Register::get_valid_value_wh);
        let unwrapped_wh = change.unwrap_increases_wh(start_wh, values_wh);
        let is_permitted = (0..2).all(|index| {
            previous[index].permits_increase(values_wh[index], unwrapped_wh[index], limits)
        });
        let is_closer = change.compute_residual_wh(unwrapped_wh).abs()
            < change.compute_residual_wh(explained_wh).abs();
        if is_permitted && is_closer && change.is_consistent_with(unwrapped_wh) {
            self.registers = previous;
            for (index, register) in self.registers.iter_mut().enumerate() {
                register.handle_increase(values_wh[index], unwrapped_wh[index], limits);
            }
        }
    }

    /// Whether both registers have restarted from zero. A single register does not show that if it
    /// stays at zero, or has already passed its old value.
    fn is_reset(&self, values_wh: [i64; 2], limits: Limits) -> bool {
        let iterate_registers = || self.registers.iter().zip(values_wh);
        values_wh != [0, 0]
            && (values_wh[0] - values_wh[1]).abs() <= limits.capacity_wh
            && iterate_registers().any(|(register, wh)| register.indicates_reset(wh, limits))
            && iterate_registers().all(|(register, wh)| register.permits_reset(wh, limits))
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
