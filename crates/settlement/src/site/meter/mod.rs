//! Turns battery readings into metered energy. The registers decide whenever they count plausibly, and
//! the power readings only for energy that no register holds.

mod backlog;
mod charge;
mod estimate;
mod freeze;
#[cfg(test)]
mod property_tests;
mod register;
mod step;
#[cfg(test)]
mod tests;
mod window;

pub(super) use charge::ChargeMask;
pub(super) use estimate::MAX_READING_GAP_MS;
pub(super) use freeze::FreezeFilter;

use crate::{MaskedCharge, MeterState, Registers, Sample};
use charge::{ChargeChange, compute_earlier_charge};
use estimate::Estimate;
use nexbridge_types::{BatteryReading, Energy, FleetTime, MeterId, MeterSource, Nameplate};
use register::{Register, share_reset_evidence};
use step::Step;
use window::Window;

/// A larger register value is a device's marker for an error, and is treated like zero.
const MAX_REGISTER_WH: i64 = 1 << 50;
/// Energy registers and power readings may disagree by the energy of this time at the rating.
const TOLERANCE_S: i64 = 3;

/// What a site's battery can do to its registers.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    rating_w: i64,
    capacity_wh: i64,
    /// The step of the energy registers.
    step_wh: i64,
}

impl Limits {
    /// `nameplate` must be the site's peak one. A lowered rating does not make the energy that moved
    /// before it implausible.
    pub fn new(nameplate: &Nameplate) -> Self {
        Self {
            rating_w: nameplate.get_rating().0,
            capacity_wh: nameplate.capacity.0,
            step_wh: 0,
        }
    }

    /// An owner may enroll less power than the battery has.
    fn get_rated_power_w(self) -> i64 {
        self.rating_w.max(self.capacity_wh)
    }

    fn get_max_power_w(self) -> i64 {
        self.get_rated_power_w() * 3 / 2
    }

    /// The coarsest step that is accepted regardless of the elapsed time.
    fn get_resolution_wh(self) -> i64 {
        (self.capacity_wh / 100)
            .clamp(1_000, 10_000)
            .max(self.step_wh)
    }

    /// How far a register that works may be from the integral of the power readings.
    fn get_tolerance_wh(self) -> i64 {
        self.rating_w * TOLERANCE_S / 3_600 + self.step_wh
    }

    /// The energy of a power peak between two readings, which are a second apart.
    fn get_sampling_error_wh(self) -> i64 {
        self.get_max_power_w() / 3_600
    }

    /// Whether a register can rise by `increase_wh` within `elapsed_ms`.
    pub fn is_plausible(self, increase_wh: i64, elapsed_ms: u64) -> bool {
        let limit_wh = i128::from(self.get_max_power_w()) * i128::from(elapsed_ms) / 3_600_000;
        (0..=limit_wh + i128::from(self.get_resolution_wh())).contains(&increase_wh.into())
    }

    /// Whether `power_w` is as low as an inverter's standby consumption or its meter's offset.
    pub fn is_idle_power(self, power_w: i64) -> bool {
        power_w.saturating_abs() <= self.get_rated_power_w() / 200
    }
}

/// Returns `reading` as the first sample of a meter.
pub(super) fn build_sample(
    time: FleetTime,
    reading: &BatteryReading,
    charge: MaskedCharge,
) -> Sample {
    let mut sample = Sample::new(time, read_registers(reading), charge);
    sample.meter.id = reading.meter_id;
    sample
}

/// Returns the energy between two samples of different processes, and whether it is an estimate.
pub(super) fn measure_gap(start: Sample, end: Sample, limits: Limits) -> (Registers, bool) {
    let mut values = end.get_valid_values_wh().map(Energy);
    values.rotate_left(end.meter.is_reversed.into());
    let reading = BatteryReading {
        discharged_energy: values[0],
        charged_energy: values[1],
        meter_id: end.meter.id,
        ..BatteryReading::default()
    };
    let mut meter = Meter::new(start, limits);
    meter.handle_reading(end.time, &reading, end.charge, limits);
    let get_estimates = |sample: Sample| Registers {
        discharged_wh: sample.outages[0].estimated_wh,
        charged_wh: sample.outages[1].estimated_wh,
    };
    (
        meter.get_total() - get_estimates(meter.get_sample()) + get_estimates(end),
        meter.is_estimating(),
    )
}

fn read_registers(reading: &BatteryReading) -> Registers {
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

#[derive(Clone)]
pub(super) struct Meter {
    /// The discharge register and the charge register.
    registers: [Register; 2],
    window: Window,
    limits: Limits,
    id: MeterId,
    is_reversed: bool,
    /// Whether the reading at `time` was the first of another meter.
    is_replaced: bool,
    /// Whether it follows a rollover that only the charge level suggests.
    has_inferred_rollover: bool,
    time: FleetTime,
    /// The power at `time`, if it is known.
    power_w: Option<i64>,
    /// The charge level at the registers' last valid values.
    charge: MaskedCharge,
    /// The level and the device's registers at `time`, if this process has read them.
    last_charge: Option<MaskedCharge>,
    last_values: Registers,
    charge_step: u32,
    /// Whether readings have been missing or zero since those values.
    has_reading_gap: bool,
    /// Whether both registers read zero at `time`, unlike their last valid values.
    has_fallen_to_zero: bool,
}

impl Meter {
    pub fn new(baseline: Sample, limits: Limits) -> Self {
        let values_wh = baseline.get_valid_values_wh();
        let state = baseline.meter;
        let registers = [0, 1].map(|index| {
            Register::new(
                values_wh[index],
                baseline.outages[index],
                state.is_stalled[index],
                limits,
            )
        });
        Self {
            registers,
            window: Window::new(&registers, baseline.charge, [0, 0], state.is_miscounting),
            limits,
            id: state.id,
            is_reversed: state.is_reversed,
            is_replaced: false,
            has_inferred_rollover: false,
            last_charge: None,
            last_values: Registers::default(),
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
        let step_wh = reading.energy_step.0.min(limits.capacity_wh).max(0);
        let limits = Limits { step_wh, ..limits };
        self.limits = limits;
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
            register.advance(elapsed_ms, estimate, limits);
        }
        // The registers count an inverter's standby consumption, which the estimates omit.
        let idle_power_w = Some(reading.power.0).filter(|power_w| limits.is_idle_power(*power_w));
        let window_estimates = [(0, 1), (1, -1)].map(|(index, sign)| {
            estimates[index].allow_power(sign * idle_power_w.unwrap_or(0), elapsed_ms)
        });
        self.window.advance(elapsed_ms, window_estimates);
        let values = read_registers(reading);
        let mut values_wh = [values.discharged_wh, values.charged_wh];
        values_wh.rotate_left(self.is_reversed.into());
        let is_after_gap = elapsed_ms > MAX_READING_GAP_MS || self.power_w.is_none();
        self.has_reading_gap |= is_after_gap || values_wh == [0, 0];
        let has_changed = std::mem::replace(&mut self.last_values, values) != values;
        self.follow_registers(values_wh, reading.meter_id, charge, estimates);
        let previous_charge = self.last_charge.replace(charge);
        if let Some(previous) =
            previous_charge.filter(|previous| *previous != charge && !is_after_gap)
        {
            let step = charge.0.wrapping_sub(previous.0).unsigned_abs();
            self.charge_step = step.try_into().unwrap_or(u32::MAX);
        }
        if self.is_replaced {
            self.start_window(charge, [false; 2]);
        } else if is_after_gap {
            let is_miscounting = self.window.is_miscounting;
            if let Some(change) = self.compute_window_change(charge) {
                self.window.check_gap(&self.registers, &change, limits);
            }
            self.start_window(charge, is_miscounting);
        } else if has_changed && self.check_window(values_wh, charge) {
            self.start_window(charge, self.window.is_miscounting);
        }
        self.time = self.time.max(time);
        self.power_w = power_w;
    }

    fn get_valid_values_wh(&self) -> [i64; 2] {
        self.registers.each_ref().map(Register::get_valid_value_wh)
    }

    /// `estimates` are those since the previous reading.
    fn follow_registers(
        &mut self,
        values_wh: [i64; 2],
        id: MeterId,
        charge: MaskedCharge,
        estimates: [Estimate; 2],
    ) {
        let is_same_meter = std::mem::replace(&mut self.id, id).compare_meters(id);
        let step = Step {
            registers: self.registers,
            values_wh,
            is_count_from_zero: self.has_fallen_to_zero && fits_estimates(values_wh, estimates),
            is_same_meter: is_same_meter == Some(true),
            charge_change: ChargeChange::new(self.charge, charge, self.charge_step, self.limits)
                .filter(|_| self.has_reading_gap && values_wh != [0, 0]),
            limits: self.limits,
        };
        let successors = step
            .choose_successors()
            .filter(|_| is_same_meter != Some(false));
        self.is_replaced = successors.is_none();
        self.has_inferred_rollover = successors.is_some_and(|(_, is_inferred)| is_inferred);
        match successors {
            Some((successors, _)) => self.registers = successors,
            None => (self.registers.iter_mut().zip(values_wh))
                .for_each(|(register, value_wh)| register.replace_meter(value_wh)),
        }
        share_reset_evidence(&mut self.registers);
        if values_wh != [0, 0] {
            for (register, value_wh) in self.registers.iter_mut().zip(values_wh) {
                if value_wh == 0 {
                    register.confirm_zero();
                }
            }
        }
        let are_values_valid = values_wh != [0, 0] && self.get_valid_values_wh() == values_wh;
        if self.is_replaced || are_values_valid || !self.has_reading_gap {
            let likely_wh = self.registers.each_ref().map(Register::get_likely_wh);
            self.charge = compute_earlier_charge(charge, likely_wh, self.limits);
            self.has_reading_gap = false;
        }
        self.has_fallen_to_zero = values_wh == [0, 0] && self.get_valid_values_wh() != [0, 0];
    }

    fn compute_window_change(&self, charge: MaskedCharge) -> Option<ChargeChange> {
        ChargeChange::new(
            self.window.start_charge,
            charge,
            self.charge_step,
            self.limits,
        )
    }

    /// Returns whether the window is complete. Call it when a register has changed, as it is then fresh.
    fn check_window(&mut self, values_wh: [i64; 2], charge: MaskedCharge) -> bool {
        let limits = self.limits;
        let change = self.compute_window_change(charge);
        if self.registers.iter().any(Register::is_stalled)
            && let Some(change) = &change
            && let Some(totals_wh) = self
                .window
                .find_reversed_totals_wh(values_wh, change, limits)
        {
            self.is_reversed ^= true;
            self.registers = [1, 0]
                .map(|index| Register::new(values_wh[index], Default::default(), false, limits));
            self.charge = charge;
            self.window = Window::new(&self.registers, charge, totals_wh, [false; 2]);
            return false;
        }
        self.window
            .check_registers(&self.registers, change.as_ref(), limits)
    }

    fn start_window(&mut self, charge: MaskedCharge, is_miscounting: [bool; 2]) {
        let totals_wh = self.window.get_totals_wh(&self.registers);
        self.window = Window::new(&self.registers, charge, totals_wh, is_miscounting);
    }

    /// Whether the newest energy is not only a count of the registers.
    pub fn is_estimating(&self) -> bool {
        self.is_replaced
            || self.has_inferred_rollover
            || self.window.is_unconfirmed
            || self.id.source == MeterSource::Integrator
            || self.window.is_miscounting.contains(&true)
            || self.registers.iter().any(Register::is_estimating)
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
            outages: self
                .registers
                .map(|register| register.get_outage(self.limits)),
            charge: self.charge,
            charge_step: self.charge_step,
            meter: MeterState {
                id: self.id,
                is_reversed: self.is_reversed,
                is_stalled: self.registers.each_ref().map(Register::is_stalled),
                is_miscounting: self.window.is_miscounting,
            },
        }
    }

    /// The energy since the baseline.
    pub fn get_total(&self) -> Registers {
        let [discharged_wh, charged_wh] = self.window.get_totals_wh(&self.registers);
        Registers {
            discharged_wh,
            charged_wh,
        }
    }
}
