//! Follows both registers of a meter from one reading to the next.

use super::charge::ChargeChange;
use super::discrepancy::Discrepancy;
use super::estimate::{MAX_READING_GAP_MS, RELATIVE_ERROR};
use super::motion::{Motion, PowerIntegrator};
use super::orientation::OrientationTest;
use super::register::{Cause, Explanation, NARROW_MODULUS_WH, Register, TrueUp};
use super::step::{Step, list_energies_wh};
use super::{Limits, MaskedCharge, Orientation, Registers, Sample};
use nexbridge_types::{BatteryReading, Energy, FleetTime, MeterId, MeterSource};

/// A larger register value is a device's marker for an error, and is treated like zero.
const MAX_REGISTER_WH: i64 = 1 << 50;

/// Returns `reading` as the first sample of a meter.
pub fn build_sample(time: FleetTime, reading: &BatteryReading, charge: MaskedCharge) -> Sample {
    Sample {
        meter_id: reading.meter_id,
        ..Sample::new(time, read_registers(reading), charge)
    }
}

pub(super) fn read_registers(reading: &BatteryReading) -> Registers {
    [reading.discharged_energy, reading.charged_energy]
        .map(|Energy(wh)| wh * i64::from((0..MAX_REGISTER_WH).contains(&wh)))
        .into()
}

/// Whether a register is lower in `reading` than in `previous`.
pub fn has_decreased(previous: &BatteryReading, reading: &BatteryReading) -> bool {
    (read_registers(reading) - read_registers(previous)).is_decrease()
}

/// What one reading adds to the bill.
#[derive(Clone, Copy, Debug, Default)]
pub struct Increase {
    /// It includes the differences of `true_ups`.
    pub billed: Registers,
    /// The integrated power. It is the billed energy where the power readings say nothing.
    pub integrated: Registers,
    /// Whether the reading ends a gap.
    pub is_after_gap: bool,
    pub true_ups: [Option<TrueUp>; 2],
    /// Whether a part of the energy is no count, and no later count will replace it, or the other readings contradict it.
    pub is_estimated: bool,
    /// Whether the energy cannot be recomputed from the registers before and after it.
    pub is_discontinuous: bool,
}

/// What the newest reading shows that the owner should know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MeterFault {
    /// A register has no valid value, or does not count.
    Outage,
    /// The registers count, but not what the power readings show.
    Discrepancy,
}

#[derive(Clone)]
pub struct Meter {
    registers: [Register; 2],
    integrator: PowerIntegrator,
    /// What rounding has left of [`Increase::integrated`].
    integrated_wh: [f64; 2],
    discrepancy: Discrepancy,
    orientation: Orientation,
    orientation_test: OrientationTest,
    id: MeterId,
    time: FleetTime,
    is_in_gap: bool,
    valid_charge: MaskedCharge,
    refresh_period_ms: u64,
    /// Whether both registers read zero at `time`, unlike their last valid values.
    has_fallen_to_zero: bool,
    /// Whether the power readings have contradicted the newest count.
    is_contradicted: bool,
    /// Whether too little energy has moved to show the registers' directions.
    is_orientation_pending: bool,
}

impl Meter {
    pub fn new(sample: Sample) -> Self {
        Self {
            registers: sample.registers.map(Register::new),
            integrator: PowerIntegrator::new(sample.charge, sample.charge_step),
            integrated_wh: [0.0; 2],
            discrepancy: Discrepancy::default(),
            orientation: sample.orientation,
            orientation_test: OrientationTest::default(),
            id: sample.meter_id,
            time: sample.time,
            is_in_gap: sample.is_in_gap,
            valid_charge: sample.valid_charge,
            refresh_period_ms: u64::from(sample.refresh_period_s) * 1_000,
            has_fallen_to_zero: false,
            is_contradicted: false,
            is_orientation_pending: false,
        }
    }

    /// A meter that starts from the result continues this one.
    pub fn get_sample(&self) -> Sample {
        Sample {
            time: self.time,
            registers: self.registers.each_ref().map(Register::get_state),
            meter_id: self.id,
            orientation: self.orientation,
            is_in_gap: self.is_in_gap,
            charge: self.integrator.get_charge(),
            valid_charge: self.valid_charge,
            charge_step: self.integrator.charge_step,
            refresh_period_s: self.refresh_period_ms.div_ceil(1_000) as u16,
        }
    }

    pub fn find_fault(&self) -> Option<MeterFault> {
        let has_outage = !self.is_orientation_pending
            && (self.registers.iter())
                .any(|register| register.state.estimated_wh > 0 || register.state.has_jumped);
        (self.is_contradicted.then_some(MeterFault::Discrepancy))
            .or(has_outage.then_some(MeterFault::Outage))
    }

    /// Makes the next count a true-up of the time since the last reading. Call it before an interval is closed without
    /// a reading of its end.
    pub fn start_gap(&mut self, limits: Limits) {
        if !std::mem::replace(&mut self.is_in_gap, true) {
            (self.registers.iter_mut()).for_each(|register| register.add_gap(limits));
        }
    }

    /// Returns the energy between two samples of different processes.
    pub fn measure_gap(start: Sample, end: Sample, limits: Limits) -> Increase {
        let mut meter = Self::new(start);
        if start.orientation.is_exchanged() != end.orientation.is_exchanged() {
            meter.registers.reverse();
        }
        meter.record_narrow_width(end.registers.iter().any(|register| register.is_narrow));
        let motion = Motion {
            elapsed_ms: end.time.0.saturating_sub(start.time.0),
            ..Motion::default()
        };
        meter.integrator = PowerIntegrator::new(end.valid_charge, end.charge_step);
        let values_wh = end.get_values().to_array();
        let mut increase = meter.follow_values(&motion, values_wh, end.meter_id, limits);
        let estimates = end.get_estimates() - meter.get_sample().get_estimates();
        increase.billed += estimates;
        increase.integrated += estimates;
        increase
    }

    pub fn handle_reading(
        &mut self,
        time: FleetTime,
        reading: &BatteryReading,
        charge: MaskedCharge,
        limits: Limits,
    ) -> Increase {
        let step_wh = reading.energy_step.0.min(limits.capacity_wh).max(0);
        let limits = Limits { step_wh, ..limits };
        let elapsed_ms = time.0.saturating_sub(self.time.0);
        self.time = self.time.max(time);
        self.record_narrow_width(reading.has_narrow_energy_registers);
        let values = read_registers(reading);
        let motion =
            (self.integrator).measure_motion(elapsed_ms, (reading.power.0, values), charge, limits);
        let values_wh = self.orient_values(&motion, values.to_array(), reading, limits);
        self.follow_values(&motion, values_wh, reading.meter_id, limits)
    }

    /// Lets the charge level count the rollovers of a gap, even if the site has observed none.
    fn record_narrow_width(&mut self, is_narrow: bool) {
        (self.registers.iter_mut()).for_each(|register| register.state.is_narrow |= is_narrow);
    }

    fn is_replaced_by(&self, id: MeterId) -> bool {
        self.id.compare_meters(id) == Some(false)
    }

    /// Returns the device's `values_wh` in the order of the billed directions, or zeros while that is unknown.
    fn orient_values(
        &mut self,
        motion: &Motion,
        mut values_wh: [i64; 2],
        reading: &BatteryReading,
        limits: Limits,
    ) -> [i64; 2] {
        let is_replaced = self.is_replaced_by(reading.meter_id);
        let is_negated =
            reading.is_power_negated && reading.meter_id.source != MeterSource::Integrator;
        let orientation = match self.orientation {
            // A meter of the same model behind the same transformers has the same orientation.
            known @ (Orientation::Direct | Orientation::Exchanged)
                if is_negated && self.id.has_same_layout(reading.meter_id) =>
            {
                known
            }
            _ if is_replaced => {
                self.orientation_test =
                    OrientationTest::new(values_wh, self.integrator.get_charge());
                Orientation::Configured
            }
            Orientation::Configured if is_negated => (self.orientation_test)
                .add_values(
                    motion,
                    values_wh,
                    (self.integrator.get_charge(), self.integrator.charge_step),
                    limits,
                )
                .unwrap_or_default(),
            Orientation::Inherited if is_negated => Orientation::Exchanged,
            Orientation::Direct | Orientation::Exchanged if !is_negated => Orientation::Configured,
            unchanged => unchanged,
        };
        if std::mem::replace(&mut self.orientation, orientation).is_exchanged()
            != orientation.is_exchanged()
        {
            let [first, second] = &mut self.registers;
            std::mem::swap(&mut first.state.value_wh, &mut second.state.value_wh);
        }
        let is_unknown = is_negated && orientation == Orientation::Configured && !is_replaced;
        // Registers that work show their directions within the tolerance for late power readings.
        let max_estimate_wh = 2 * limits.get_delay_tolerance_wh();
        self.is_orientation_pending = is_unknown
            && (self.registers.iter())
                .all(|register| register.state.estimated_wh <= max_estimate_wh);
        if is_unknown {
            return [0, 0];
        }
        values_wh.rotate_left(orientation.is_exchanged().into());
        values_wh
    }

    fn follow_values(
        &mut self,
        motion: &Motion,
        values_wh: [i64; 2],
        id: MeterId,
        limits: Limits,
    ) -> Increase {
        if !motion.is_observed && motion.elapsed_ms > 0 {
            self.start_gap(limits);
        }
        let is_after_gap = std::mem::take(&mut self.is_in_gap);
        for (index, register) in self.registers.iter_mut().enumerate() {
            register.advance(motion, index);
            // No count will replace the estimate of a register that is reset.
            if values_wh[index] < register.state.value_wh && register.state.estimated_wh == 0 {
                (register.uncounted).subtract_energy(std::mem::take(&mut register.late_power_wh));
            }
        }
        let (explanations, is_doubtful) = self.explain_values(motion, values_wh, id, limits);
        self.handle_counts(motion, explanations, limits);
        // Counts in both directions show a reversal that the two power readings do not.
        let has_reversed = (0..2).all(|index| {
            explanations[index].cause == Cause::Count
                && self.registers[index].age_ms <= MAX_READING_GAP_MS
        });
        let mut increase = Increase {
            is_after_gap,
            ..Increase::default()
        };
        let billed_wh = [0, 1].map(|index| {
            // With a late power reading, the other register would count after a reversal.
            let is_other_silent =
                motion.is_flowing[1 - index] && explanations[1 - index].cause == Cause::Unchanged;
            let is_stalled = self.is_stalled(motion, index, limits)
                || is_other_silent && self.registers[index].state.estimated_wh > 0;
            let register = &mut self.registers[index];
            let (billed_wh, true_up) =
                register.accept_value(values_wh[index], explanations[index], is_stalled, limits);
            let difference_wh = true_up.map_or(0, |true_up| true_up.difference_wh);
            increase.true_ups[index] = true_up;
            self.integrated_wh[index] += if !motion.is_observed {
                billed_wh as f64
            } else if motion.is_conclusive && !has_reversed {
                motion.estimates[index].likely_wh
            } else {
                (billed_wh - difference_wh) as f64
            };
            billed_wh
        });
        increase.billed = billed_wh.into();
        // One register may have counted what was estimated for the other.
        if increase
            .true_ups
            .iter()
            .flatten()
            .any(|true_up| true_up.is_estimated)
        {
            (increase.true_ups.iter_mut().flatten())
                .for_each(|true_up| true_up.is_estimated = true);
        }
        let integrated_wh = self.integrated_wh.map(|wh| wh.round() as i64);
        (0..2).for_each(|index| self.integrated_wh[index] -= integrated_wh[index] as f64);
        increase.integrated = integrated_wh.into();
        // An idle register cannot confirm a discontinuity itself.
        if (self.registers.iter_mut()).any(|register| register.confirm_run(limits)) {
            for (register, true_up) in self.registers.iter_mut().zip(&mut increase.true_ups) {
                *true_up = register.accept_run().or(*true_up);
            }
        }
        let is_contradicted = motion.is_observed
            && !has_reversed
            && (self.discrepancy).add_energy(motion, billed_wh, limits);
        if is_contradicted || motion.is_conclusive {
            self.is_contradicted = is_contradicted;
        }
        let causes = explanations.map(|explanation| explanation.cause);
        increase.is_discontinuous = (causes.iter())
            .any(|cause| matches!(cause, Cause::Rollover | Cause::Reset | Cause::Replacement));
        let has_new_values = (causes.iter())
            .any(|cause| matches!(cause, Cause::Reset | Cause::Jump | Cause::Replacement));
        increase.is_estimated = is_doubtful
            || is_contradicted
            || has_new_values && self.id.source != MeterSource::Absent
            || id.source == MeterSource::Integrator;
        self.id = id;
        self.has_fallen_to_zero = values_wh == [0, 0] && causes.contains(&Cause::Missing);
        if values_wh != [0, 0] {
            self.valid_charge = self.integrator.get_charge();
        }
        increase
    }

    /// The flag says whether the charge level speaks against the energy of a gap.
    fn explain_values(
        &self,
        motion: &Motion,
        values_wh: [i64; 2],
        id: MeterId,
        limits: Limits,
    ) -> ([Explanation; 2], bool) {
        let likely_wh = self.registers.map(|found| found.uncounted.get_likely_wh());
        let (charge, step) = (self.integrator.get_charge(), self.integrator.charge_step);
        let has_gap = !motion.is_observed
            || (self.registers.iter()).any(|found| found.is_interrupted && found.unobserved_ms > 0);
        let charge_change = ChargeChange::new(self.valid_charge, charge, step, limits)
            .filter(|_| has_gap && values_wh != [0, 0]);
        let step = Step {
            registers: &self.registers,
            values_wh,
            estimates_since_zeros: self.has_fallen_to_zero.then_some(motion.estimates),
            charge_change,
            limits,
        };
        let explanations = step.explain_values();
        let energies_wh = list_energies_wh(explanations);
        // A serial number that appears or disappears proves no replacement by itself.
        let is_refuted = self.id != id
            && self.id.source != MeterSource::Unknown
            && charge_change.is_some_and(|change| !change.is_consistent_with(energies_wh));
        if self.is_replaced_by(id) || is_refuted {
            let cause = Cause::Replacement;
            return (
                likely_wh.map(|energy_wh| Explanation { cause, energy_wh }),
                false,
            );
        }
        let is_doubtful = charge_change.is_some_and(|change| {
            let may_be_replaced = self.id.compare_meters(id).is_none()
                && !change.covers_increases(energies_wh, likely_wh, limits);
            let may_hide_rollover = values_wh.iter().all(|wh| *wh < NARROW_MODULUS_WH)
                && (!change.is_consistent_with(energies_wh)
                    || (explanations.iter()).any(|found| found.cause == Cause::Rollover));
            may_be_replaced || may_hide_rollover
        });
        (explanations, is_doubtful)
    }

    /// Learns the refresh period. Energy that one register counts against the power readings is not missing from the other.
    fn handle_counts(&mut self, motion: &Motion, explanations: [Explanation; 2], limits: Limits) {
        for (index, Explanation { cause, energy_wh }) in explanations.into_iter().enumerate() {
            if cause != Cause::Count {
                continue;
            }
            let register = self.registers[index];
            self.refresh_period_ms = match register.measure_refresh_period_ms(energy_wh, limits) {
                Some(0) => 0,
                period_ms => self.refresh_period_ms.max(period_ms.unwrap_or(0)),
            };
            let excess_wh = energy_wh - register.get_range_wh(limits).end();
            if explanations[1 - index].cause != Cause::Unchanged {
                continue;
            }
            let other = &mut self.registers[1 - index];
            if excess_wh > 0 {
                (other.uncounted).subtract_energy(energy_wh as f64 * (1.0 + RELATIVE_ERROR));
            }
            if self.refresh_period_ms == 0 && !motion.is_flowing[1 - index] {
                other.late_power_wh = (other.uncounted.likely_wh - limits.step_wh as f64).max(0.0);
            }
        }
    }

    /// Whether an unchanged register lacks more energy than a late power reading explains.
    fn is_stalled(&self, motion: &Motion, index: usize, limits: Limits) -> bool {
        let min_wh = if motion.is_flowing[index] || self.refresh_period_ms > 0 {
            limits.get_tolerance_wh()
        } else {
            limits.get_delay_tolerance_wh()
        };
        let register = &self.registers[index];
        self.id.source != MeterSource::Integrator
            && (register.uncounted.get_likely_wh() > min_wh || register.state.has_jumped)
    }
}
