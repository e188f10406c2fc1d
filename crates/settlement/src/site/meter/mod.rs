//! Turns battery readings into metered energy. The registers decide whenever they continue, and the
//! power readings only for energy that no register holds.

mod estimate;
mod register;
#[cfg(test)]
mod tests;

use crate::{Registers, Sample};
use estimate::Estimate;
use nexbridge_types::{BatteryReading, FleetTime, Nameplate};
use register::Register;

/// A larger register value is a device's marker for an error, and is treated like zero.
const MAX_REGISTER_WH: i64 = 1 << 50;

/// What a site's battery can do to its registers.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    rated_power_w: i64,
    /// The coarsest step that is accepted regardless of the elapsed time.
    resolution_wh: i64,
}

impl Limits {
    pub fn new(nameplate: &Nameplate) -> Self {
        Self {
            // The manifest lowers a retiring site's rating to zero while its battery may still move.
            rated_power_w: nameplate.get_rating().0.max(nameplate.capacity.0),
            resolution_wh: (nameplate.capacity.0 / 100).clamp(1_000, 10_000),
        }
    }

    /// A lowered rating does not make the energy that moved before it implausible.
    pub fn widen(self, other: Self) -> Self {
        Self {
            rated_power_w: self.rated_power_w.max(other.rated_power_w),
            resolution_wh: self.resolution_wh.max(other.resolution_wh),
        }
    }

    fn get_max_power_w(self) -> i64 {
        self.rated_power_w * 3 / 2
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

pub(super) struct Meter {
    discharged: Register,
    charged: Register,
    time: FleetTime,
    /// The power at `time`, if it is known.
    power_w: Option<i64>,
}

impl Meter {
    pub fn new(baseline: Sample) -> Self {
        Self {
            discharged: Register::new(baseline.registers.discharged_wh),
            charged: Register::new(baseline.registers.charged_wh),
            time: baseline.time,
            power_w: None,
        }
    }

    pub fn handle_reading(&mut self, time: FleetTime, reading: &BatteryReading, limits: Limits) {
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
        let values = read_registers(reading);
        let registers = [
            (&mut self.discharged, values.discharged_wh, 1),
            (&mut self.charged, values.charged_wh, -1),
        ];
        for (register, value_wh, sign) in registers {
            let powers_w = (self.power_w.zip(power_w)).map(|(old, new)| [sign * old, sign * new]);
            let estimate = Estimate::new(powers_w, elapsed_ms, max_power_w);
            register.handle_value(value_wh, elapsed_ms, estimate, limits);
        }
        self.time = self.time.max(time);
        self.power_w = power_w;
    }

    /// A meter that starts from the result continues this one.
    pub fn get_sample(&self) -> Sample {
        Sample {
            time: self.time,
            registers: Registers {
                discharged_wh: self.discharged.get_state_wh().0,
                charged_wh: self.charged.get_state_wh().0,
            },
        }
    }

    /// The energy since the baseline.
    pub fn get_total(&self) -> Registers {
        Registers {
            discharged_wh: self.discharged.get_state_wh().1,
            charged_wh: self.charged.get_state_wh().1,
        }
    }
}
