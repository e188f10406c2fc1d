//! Turns battery readings into metered energy.
//!
//! Exact energy registers are billed exactly, whatever the power register and the charge level show. Those
//! two supplement or overrule a register only together, and later evidence revokes what they have decided.

mod agreement;
mod backlog;
mod charge;
mod delay;
mod discrepancy;
mod estimate;
#[cfg(test)]
mod exactness_tests;
mod freeze;
mod interpolation;
mod limits;
mod motion;
mod orientation;
#[cfg(test)]
mod property_tests;
mod register;
#[cfg(test)]
mod reversal_tests;
mod sample;
mod step;
#[cfg(test)]
mod tests;
mod trend;
mod window;

pub use charge::ChargeMask;
pub use estimate::MAX_READING_GAP_MS;
pub use freeze::FreezeFilter;
pub use interpolation::interpolate_reading;
pub use limits::Limits;
pub use sample::{MaskedCharge, MeterState, OrientationStatus, RegisterOutage, Registers, Sample};

use charge::{ChargeChange, compute_earlier_charge};
use discrepancy::Discrepancy;
use estimate::Estimate;
use motion::Motion;
use nexbridge_types::{BatteryReading, Energy, FleetTime, MeterId, MeterSource};
use orientation::Orientation;
use register::{Register, share_reset_evidence};
use step::Step;
use window::Window;

/// A larger register value is a device's marker for an error, and is treated like zero.
const MAX_REGISTER_WH: i64 = 1 << 50;
/// A register that holds its value for longer has stalled.
const MAX_REFRESH_PERIOD_MS: u64 = 300_000;

/// Returns `reading` as the first sample of a meter.
pub fn build_sample(time: FleetTime, reading: &BatteryReading, charge: MaskedCharge) -> Sample {
    let mut sample = Sample::new(time, read_registers(reading), charge);
    sample.meter.id = reading.meter_id;
    sample
}

/// Returns the energy between two samples of different processes, and whether it is an estimate.
pub fn measure_gap(start: Sample, end: Sample, limits: Limits) -> (Registers, bool) {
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
pub fn has_decreased(previous: &BatteryReading, reading: &BatteryReading) -> bool {
    (read_registers(reading) - read_registers(previous)).is_decrease()
}

/// Whether the battery has moved, and by enough to count from zero to `values_wh`.
fn fits_estimates(values_wh: [i64; 2], estimates: [Estimate; 2]) -> bool {
    let iterate_registers = || values_wh.into_iter().zip(estimates);
    iterate_registers().any(|(wh, estimate)| wh > 0 && estimate.get_likely_wh() > 0)
        && iterate_registers().all(|(wh, estimate)| wh <= *estimate.get_range_wh().end())
}

#[derive(Clone)]
pub struct Meter {
    /// The discharge register and the charge register.
    registers: [Register; 2],
    window: Window,
    discrepancy: Discrepancy,
    limits: Limits,
    id: MeterId,
    orientation: Orientation,
    /// Whether the reading at `time` was the first of another meter.
    is_replaced: bool,
    /// Whether its energy rests on one of several explanations, or corrects that of earlier readings.
    is_inferred: bool,
    time: FleetTime,
    /// The power at `time`, if it is known.
    power_w: Option<i64>,
    /// The charge level at the registers' last valid values.
    charge: MaskedCharge,
    /// The level and the device's registers at `time`, if this process has read them.
    last_charge: Option<MaskedCharge>,
    last_values: Registers,
    charge_step: u32,
    /// The time after which a register last caught up. It is zero while the registers are prompt.
    refresh_period_ms: u64,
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
            window: Window::new(&registers, baseline.charge, [0, 0], state),
            discrepancy: Discrepancy::default(),
            limits,
            id: state.id,
            orientation: Orientation::new(state, limits),
            is_replaced: false,
            is_inferred: false,
            last_charge: None,
            last_values: Registers::default(),
            time: baseline.time,
            power_w: None,
            charge: baseline.charge,
            charge_step: baseline.charge_step,
            refresh_period_ms: u64::from(state.refresh_period_s) * 1_000,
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
        self.limits = Limits { step_wh, ..limits };
        self.orientation.is_power_negated = reading.is_power_negated;
        let motion = self.measure_motion(time, reading.power.0, charge);
        let previous_total = self.get_total();
        self.update_total(motion, reading, charge);
        let increase = self.get_total() - previous_total;
        let billed_wh = [increase.discharged_wh, increase.charged_wh];
        self.discrepancy.add_energy(&motion, billed_wh, self.limits);
    }

    fn update_total(&mut self, motion: Motion, reading: &BatteryReading, charge: MaskedCharge) {
        let limits = self.limits;
        let values = read_registers(reading);
        let [previous_wh, values_wh] = [std::mem::replace(&mut self.last_values, values), values]
            .map(|values| {
                let mut values_wh = [values.discharged_wh, values.charged_wh];
                values_wh.rotate_left(self.orientation.is_reversed.into());
                values_wh
            });
        let has_changed = [0, 1].map(|index| values_wh[index] != previous_wh[index]);
        for (index, register) in self.registers.iter_mut().enumerate() {
            register.advance(&motion, index, self.refresh_period_ms, limits);
        }
        let earlier_registers = self.registers;
        if let Some(index) = motion
            .direction_index
            .filter(|index| !has_changed[1 - index])
        {
            let is_level_reliable = self.window.is_level_reliable();
            self.registers[index].check_stall(
                &earlier_registers[1 - index],
                &motion,
                index,
                is_level_reliable,
                limits,
            );
        }
        let is_after_gap = motion.power_w.is_none();
        self.has_reading_gap |= is_after_gap || values_wh == [0, 0];
        for (index, other) in [1, 0].into_iter().zip(&earlier_registers) {
            let may_be_reversed = !self.orientation.is_confirmed || other.is_stalled();
            if has_changed[index] && may_be_reversed && !is_after_gap {
                self.registers[index].admit_backlog_of(other);
            }
        }
        self.follow_registers(values_wh, reading.meter_id, charge, motion.estimates);
        let counts_wh = [0, 1].map(|index| {
            self.registers[index].get_counted_wh() - earlier_registers[index].get_counted_wh()
        });
        self.window
            .advance(&motion, &self.registers, counts_wh, charge, limits);
        if self.is_replaced {
            self.orientation.restart_comparison(false);
            self.window.start_next(&self.registers, charge);
            self.window.clear_verdicts();
            return;
        }
        if !is_after_gap && previous_wh != [0, 0] {
            self.update_refresh_period(&earlier_registers, counts_wh);
        }
        let change = ChargeChange::new(self.window.start_charge, charge, self.charge_step, limits);
        let is_continuous = (0..2).all(|index| {
            values_wh[index] - earlier_registers[index].get_valid_value_wh() == counts_wh[index]
                && counts_wh[index] >= 0
        });
        if let Some(moved_wh) =
            self.orientation
                .add_counts(&motion, counts_wh, is_continuous, limits)
        {
            self.exchange_registers(moved_wh, charge);
        } else if is_after_gap {
            if let Some(change) = change {
                self.window.check_gap(&self.registers, &change, limits);
            }
            self.window.start_next(&self.registers, charge);
        } else if has_changed.contains(&true)
            && (self.window).check_registers(&self.registers, has_changed, change.as_ref(), limits)
        {
            self.window.start_next(&self.registers, charge);
        }
    }

    /// Stores the time, the power and the level of a reading, and returns their change.
    fn measure_motion(&mut self, time: FleetTime, power_w: i64, charge: MaskedCharge) -> Motion {
        let limits = self.limits;
        let elapsed_ms = time.0.saturating_sub(self.time.0);
        self.time = self.time.max(time);
        let max_power_w = limits.get_max_power_w();
        // Two zeros are billed by the power alone, but may be the exact registers of a new meter.
        let is_offset = self.get_valid_values_wh() == [0, 0]
            && !self.registers.iter().any(Register::is_stalled)
            && power_w.saturating_abs() <= limits.get_max_offset_w();
        let power_w = Some(power_w)
            .filter(|power_w| power_w.saturating_abs() <= max_power_w)
            .map(|power_w| power_w * i64::from(!is_offset && !limits.is_idle_power(power_w)));
        let powers_w = (std::mem::replace(&mut self.power_w, power_w).zip(power_w))
            .filter(|_| elapsed_ms <= MAX_READING_GAP_MS);
        let directed_powers_w =
            [1, -1].map(|sign| powers_w.map(|(old, new)| [sign * old, sign * new]));
        let previous_charge = self.last_charge.replace(charge).unwrap_or(self.charge);
        if previous_charge != charge && powers_w.is_some() {
            let step = charge.0.wrapping_sub(previous_charge.0).unsigned_abs();
            self.charge_step = step.try_into().unwrap_or(u32::MAX);
        }
        self.limits.level_step_wh = ChargeChange::get_step_wh(self.charge_step, limits);
        Motion {
            elapsed_ms,
            estimates: directed_powers_w
                .map(|powers_w| Estimate::new(powers_w, elapsed_ms, max_power_w)),
            power_w: powers_w.map(|(_, new)| new),
            direction_index: directed_powers_w.iter().position(|powers_w| {
                powers_w.is_some_and(|[old, new]| old.min(new) > limits.get_max_offset_w())
            }),
            level_decrease_wh: ChargeChange::new(previous_charge, charge, 0, limits)
                .map_or(0.0, |change| change.decrease_wh),
        }
    }

    /// `counts_wh` are the increases from `registers` to the next reading.
    fn update_refresh_period(&mut self, registers: &[Register; 2], counts_wh: [i64; 2]) {
        let max_prompt_wh = self.limits.get_tolerance_wh() + self.limits.get_sampling_error_wh();
        for (register, count_wh) in registers.iter().zip(counts_wh) {
            let (elapsed_ms, moving_ms) = register.get_backlog_times_ms();
            if count_wh > max_prompt_wh {
                self.refresh_period_ms = moving_ms
                    .min(MAX_REFRESH_PERIOD_MS)
                    .max(self.refresh_period_ms);
            } else if count_wh > 0 && elapsed_ms <= MAX_READING_GAP_MS {
                self.refresh_period_ms = 0;
            }
        }
    }

    /// Continues with the registers exchanged, and moves `moved_wh` of their counts from discharge to charge.
    fn exchange_registers(&mut self, moved_wh: i64, charge: MaskedCharge) {
        self.is_inferred = true;
        self.window.revoke_disputes();
        let mut totals_wh = self.window.get_totals_wh(&self.registers);
        totals_wh[0] -= self.registers[0].get_likely_wh() + moved_wh;
        totals_wh[1] -= self.registers[1].get_likely_wh() - moved_wh;
        let values_wh = self.get_valid_values_wh();
        self.registers = [1, 0]
            .map(|index| Register::new(values_wh[index], Default::default(), false, self.limits));
        self.charge = charge;
        self.window = Window::new(&self.registers, charge, totals_wh, MeterState::default());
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
        let previous_id = std::mem::replace(&mut self.id, id);
        let step = Step {
            registers: self.registers,
            values_wh,
            is_count_from_zero: self.has_fallen_to_zero && fits_estimates(values_wh, estimates),
            is_same_meter: previous_id == id || previous_id.source == MeterSource::Unknown,
            has_serial_number: previous_id.compare_meters(id).is_some(),
            charge_change: ChargeChange::new(self.charge, charge, self.charge_step, self.limits)
                .filter(|_| self.has_reading_gap && values_wh != [0, 0]),
            limits: self.limits,
        };
        let successors = step
            .choose_successors()
            .filter(|_| previous_id.compare_meters(id) != Some(false));
        self.is_replaced = successors.is_none();
        self.is_inferred = successors.is_some_and(|(_, is_inferred)| is_inferred);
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

    /// Whether the newest energy is not only a count of the registers.
    fn is_supplementing(&self) -> bool {
        self.is_replaced
            || self.is_inferred
            || self.window.is_unconfirmed
            || self.id.source == MeterSource::Integrator
            || self.window.list_overruled().contains(&true)
            || self.registers.iter().any(Register::is_estimating)
    }

    /// The same, or whether the power readings contradict that count.
    pub fn is_estimating(&self) -> bool {
        self.is_supplementing()
            || self.discrepancy.is_excessive
            || self.orientation.is_doubtful(self.limits)
    }

    /// A meter that starts from the result continues this one.
    pub fn get_sample(&self) -> Sample {
        let [discharged, charged] = &self.registers;
        let orientation = self.orientation;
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
                is_reversed: orientation.is_reversed,
                orientation_status: orientation.get_status(),
                unconfirmed_net_wh: (orientation.unconfirmed_wh
                    * i64::from(orientation.get_status() != OrientationStatus::Confirmed))
                .try_into()
                .unwrap_or(0),
                is_stalled: self.registers.each_ref().map(Register::is_stalled),
                is_miscounting: self.window.list_overruled(),
                disputed_wh: (self.window.compute_disputed_wh(&self.registers))
                    .map(|wh| i32::try_from(wh).unwrap_or(0).to_le_bytes()),
                refresh_period_s: self.refresh_period_ms.div_ceil(1_000) as u16,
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
