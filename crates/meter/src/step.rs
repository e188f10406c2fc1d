//! Explains the newest values of both registers.
//!
//! An increase that the rating allows is a count. Only for other values do the power readings and the charge
//! level choose between a rollover, a reset, a step back and a jump.

use super::Limits;
use super::charge::ChargeChange;
use super::estimate::Estimate;
use super::register::{Cause, Explanation, MAX_REFRESH_PERIOD_MS, NARROW_MODULUS_WH, Register};

/// The moduli of the narrowest binary and decimal registers. A wider binary one may be read as its low 16 bits.
const MODULI_WH: [i64; 2] = [NARROW_MODULUS_WH, 100_000];
/// A reset or a jump passes for a rollover by chance in the ratio of the possible energy to the register's span.
const MIN_SPAN_RATIO: i64 = 64;

/// The step from the state of both registers to their next values.
pub(super) struct Step<'a> {
    pub registers: &'a [Register; 2],
    pub values_wh: [i64; 2],
    /// The integrated power since the previous reading, if both registers had fallen to zero in that.
    pub estimates_since_zeros: Option<[Estimate; 2]>,
    /// Since the last valid values, if the power is unknown for a part of that time.
    pub charge_change: Option<ChargeChange>,
    pub limits: Limits,
}

pub(super) fn list_energies_wh(explanations: [Explanation; 2]) -> [i64; 2] {
    explanations.map(|explanation| explanation.energy_wh)
}

/// Returns the increase by `difference_wh`, modulo `modulus_wh`, that is nearest to `target_wh`.
fn unwrap_increase_wh(difference_wh: i64, modulus_wh: i64, target_wh: i64) -> i64 {
    let min_wh = (target_wh - modulus_wh / 2).max(0);
    min_wh + (difference_wh - min_wh).rem_euclid(modulus_wh)
}

/// Returns the count of at most `max_wh` across a rollover, if `old_wh` is so near its register's width that a reset would be a coincidence.
fn find_wrapped_count_wh(old_wh: i64, new_wh: i64, max_wh: i64) -> Option<i64> {
    let digit_count = old_wh.checked_ilog10()? + 1;
    let bit_count = (old_wh.ilog2() + 1).next_multiple_of(16);
    let spans_wh = [
        10_i64.checked_pow(digit_count),
        2_i64.checked_pow(bit_count),
    ];
    (spans_wh.into_iter().flatten())
        .filter(|span_wh| span_wh / MIN_SPAN_RATIO > max_wh)
        .map(|span_wh| span_wh - old_wh + new_wh)
        .find(|count_wh| *count_wh <= max_wh)
}

impl Step<'_> {
    pub fn explain_values(&self) -> [Explanation; 2] {
        let mut explanations = [0, 1].map(|index| self.explain_value(index));
        if self.is_count_from_zeros() || self.is_meter_reset(explanations) {
            explanations = [0, 1].map(|index| self.explain_as_reset(index));
        } else {
            // A register that has risen was reset only together with the other.
            explanations = [0, 1].map(|index| match explanations[index].cause {
                Cause::Reset => self.find_count(index).unwrap_or(explanations[index]),
                _ => explanations[index],
            });
        }
        // The counts of another meter may be plausible by chance for a register that was idle.
        for index in 0..2 {
            let Explanation { cause, energy_wh } = explanations[index];
            if matches!(cause, Cause::Count | Cause::Rollover)
                && explanations[1 - index].cause == Cause::Jump
                && !self.registers[index].can_count(energy_wh, self.limits)
            {
                explanations[index] = self.explain_by_estimate(index, Cause::Jump);
            }
        }
        (self.find_unobserved_rollovers(explanations)).unwrap_or(explanations)
    }

    fn explain_by_estimate(&self, index: usize, cause: Cause) -> Explanation {
        let energy_wh = self.registers[index].uncounted.get_likely_wh();
        Explanation { cause, energy_wh }
    }

    /// The power readings may prove that energy preceded the reset, or that the register has restarted above zero.
    fn explain_as_reset(&self, index: usize) -> Explanation {
        let (value_wh, cause) = (self.values_wh[index], Cause::Reset);
        if (self.registers[index].get_range_wh(self.limits)).contains(&value_wh) {
            let energy_wh = value_wh;
            return Explanation { cause, energy_wh };
        }
        self.explain_by_estimate(index, cause)
    }

    fn explain_value(&self, index: usize) -> Explanation {
        let (register, value_wh) = (&self.registers[index], self.values_wh[index]);
        if value_wh == register.state.value_wh {
            let (cause, energy_wh) = (Cause::Unchanged, 0);
            return Explanation { cause, energy_wh };
        }
        if value_wh == 0 {
            return self.explain_by_estimate(index, Cause::Missing);
        }
        let mut candidates = Vec::from_iter(self.find_count(index));
        // A count is in doubt only if a discontinuity or a reading without a value precedes it, and the power readings exclude it.
        let range_wh = register.get_range_wh(self.limits);
        if (candidates.iter())
            .all(|count| register.unobserved_ms == 0 && !range_wh.contains(&count.energy_wh))
        {
            candidates.extend(self.find_return(index));
        }
        let min_wh = range_wh.start() - self.limits.get_sampling_error_wh();
        if (candidates.iter()).all(|found| {
            found.cause == Cause::Count && register.is_interrupted && found.energy_wh < min_wh
        }) {
            if let Some(rollover) = self.find_wide_rollover(index) {
                return rollover;
            }
            candidates.extend(self.list_discontinuities(index));
        }
        let likely_wh = register.uncounted.get_likely_wh();
        (candidates.into_iter())
            .min_by_key(|found| (found.energy_wh - likely_wh).abs())
            .unwrap_or_else(|| self.explain_by_estimate(index, Cause::Jump))
    }

    fn find_count(&self, index: usize) -> Option<Explanation> {
        let (register, limits) = (&self.registers[index], self.limits);
        let (cause, energy_wh) = (
            Cause::Count,
            self.values_wh[index] - register.state.value_wh,
        );
        // A register that has shown only zeros may have had no value.
        let is_first_value = register.state.value_wh == 0
            && (self.registers[1 - index].state.value_wh == 0 || energy_wh > limits.capacity_wh);
        let is_count = limits.is_plausible(energy_wh, register.age_ms)
            && !(is_first_value && register.is_surprising(energy_wh, limits))
            && (!register.state.has_jumped || register.unobserved_ms > 0);
        is_count.then_some(Explanation { cause, energy_wh })
    }

    /// The bound of a return grows for as long as the battery idles, so the value of a further discontinuity can meet it by
    /// chance. If both registers have left their values, far more energy than the power readings show takes the return of both.
    fn find_return(&self, index: usize) -> Option<Explanation> {
        self.find_plausible_return(index).filter(|found| {
            !self.registers[index].is_surprising(found.energy_wh, self.limits)
                || self.registers[1 - index].state.former_value_wh == 0
                || self.find_plausible_return(1 - index).is_some()
        })
    }

    fn find_plausible_return(&self, index: usize) -> Option<Explanation> {
        let (register, cause) = (&self.registers[index], Cause::Return);
        let state = register.state;
        let age_ms = u64::from(state.former_age_s) * 1_000 + register.age_ms;
        let max_wh = self.limits.compute_max_increase_wh(age_ms);
        let count_wh = find_wrapped_count_wh(state.former_value_wh, self.values_wh[index], max_wh)
            .unwrap_or(self.values_wh[index] - state.former_value_wh);
        let energy_wh = count_wh - state.former_billed_wh;
        // The values after a jump may also rise to the former one.
        let is_return = state.former_value_wh != 0
            && self.values_wh[index] != 0
            && self.limits.is_plausible(count_wh, age_ms)
            && !(state.has_jumped
                && register.can_count(self.values_wh[index] - state.value_wh, self.limits));
        is_return.then_some(Explanation { cause, energy_wh })
    }

    fn find_wide_rollover(&self, index: usize) -> Option<Explanation> {
        let (register, cause) = (&self.registers[index], Cause::Rollover);
        let old_wh = Some(register.state.value_wh).filter(|_| !register.state.has_jumped)?;
        let stale_wh =
            (self.limits).compute_max_increase_wh(register.age_ms.min(MAX_REFRESH_PERIOD_MS));
        let max_wh = stale_wh.max(*register.get_range_wh(self.limits).end());
        find_wrapped_count_wh(old_wh, self.values_wh[index], max_wh)
            .map(|energy_wh| Explanation { cause, energy_wh })
    }

    /// Returns the rollovers, the step back and the reset that the power readings allow.
    fn list_discontinuities(&self, index: usize) -> Vec<Explanation> {
        let (register, limits) = (&self.registers[index], self.limits);
        let value_wh = self.values_wh[index];
        let difference_wh = value_wh - register.state.value_wh;
        let may_be_reset = register.can_count(value_wh, limits);
        let mut explanations = Vec::new();
        // Without power readings, a rollover fits any value. The charge level may still show one.
        let has_gap = register.compute_unobserved_wh(limits) > NARROW_MODULUS_WH / MIN_SPAN_RATIO;
        for modulus_wh in MODULI_WH.into_iter().filter(|_| !has_gap || !may_be_reset) {
            let likely_wh = register.uncounted.get_likely_wh();
            let energy_wh = unwrap_increase_wh(difference_wh, modulus_wh, likely_wh);
            if value_wh < modulus_wh
                && (register.state.value_wh < modulus_wh || modulus_wh == NARROW_MODULUS_WH)
                && energy_wh != difference_wh
                && register.get_range_wh(limits).contains(&energy_wh)
            {
                let cause = Cause::Rollover;
                explanations.push(Explanation { cause, energy_wh });
            }
        }
        // A meter that loses power resumes from an older value. If a reset fits too, a step back is believed only
        // for a small part of the value.
        let max_step_back_wh =
            limits
                .get_resolution_wh()
                .min(if may_be_reset { value_wh / 8 } else { i64::MAX });
        if (-max_step_back_wh..0).contains(&difference_wh) {
            let (cause, energy_wh) = (Cause::Unchanged, 0);
            explanations.push(Explanation { cause, energy_wh });
        } else if register.get_range_wh(limits).contains(&value_wh)
            || may_be_reset && explanations.is_empty()
        {
            explanations.push(self.explain_as_reset(index));
        }
        explanations
    }

    /// Whether the power since two zeros explains the values. Zeros that stand for no value would end at the moment at
    /// which the battery starts to move only by chance.
    fn is_count_from_zeros(&self) -> bool {
        self.estimates_since_zeros.is_some_and(|estimates| {
            let iterate_registers = || self.values_wh.into_iter().zip(estimates);
            iterate_registers().any(|(wh, estimate)| wh > 0 && estimate.high_wh >= 1.0)
                && iterate_registers().all(|(wh, estimate)| wh <= *estimate.get_range_wh().end())
        })
    }

    /// One register does not show a reset if it stays at zero, or has already passed its old value.
    fn is_meter_reset(&self, explanations: [Explanation; 2]) -> bool {
        let permits_reset = |(register, value_wh): (&Register, i64)| {
            value_wh == 0
                || value_wh != register.state.value_wh && register.can_count(value_wh, self.limits)
        };
        (explanations.iter()).any(|found| matches!(found.cause, Cause::Reset | Cause::Missing))
            && self.values_wh != [0, 0]
            && (self.values_wh[0] - self.values_wh[1]).abs() <= self.limits.capacity_wh
            && self.registers.iter().zip(self.values_wh).all(permits_reset)
    }

    /// Returns the 16-bit rollovers that fit the charge level better than `explanations` do. Only a register that has
    /// fallen, or that is known to be narrow, can have any.
    fn find_unobserved_rollovers(
        &self,
        explanations: [Explanation; 2],
    ) -> Option<[Explanation; 2]> {
        let change = (self.charge_change).filter(|_| {
            (0..2).all(|index| {
                explanations[index].cause != Cause::Rollover
                    || self.find_wide_rollover(index).is_none()
            })
        })?;
        let differences_wh =
            [0, 1].map(|index| self.values_wh[index] - self.registers[index].state.value_wh);
        let is_narrow = (self.registers.iter()).any(|register| register.state.is_narrow);
        let may_wrap = [0, 1].map(|index| {
            let has_fallen =
                differences_wh[index] < 0 && explanations[index].cause != Cause::Unchanged;
            (1..NARROW_MODULUS_WH).contains(&self.values_wh[index])
                && (has_fallen || is_narrow && differences_wh[index] != 0)
        });
        let mut candidate = [0, 1].map(|index| match differences_wh[index] {
            energy_wh if energy_wh >= 0 && explanations[index].cause == Cause::Reset => {
                let cause = if energy_wh > 0 {
                    Cause::Count
                } else {
                    Cause::Unchanged
                };
                Explanation { cause, energy_wh }
            }
            difference_wh if difference_wh < 0 && may_wrap[index] => Explanation {
                cause: Cause::Rollover,
                energy_wh: difference_wh.rem_euclid(NARROW_MODULUS_WH),
            },
            _ => explanations[index],
        });
        // Further rollovers of both registers would cancel out in the charge level, and are not counted.
        let missing_wh = change.compute_missing_wh(list_energies_wh(candidate));
        for index in (0..2).filter(|index| may_wrap[*index] && missing_wh[*index] > 0.0) {
            let target_wh = candidate[index].energy_wh + missing_wh[index] as i64;
            let energy_wh = unwrap_increase_wh(differences_wh[index], NARROW_MODULUS_WH, target_wh);
            if energy_wh != differences_wh[index] {
                let cause = Cause::Rollover;
                candidate[index] = Explanation { cause, energy_wh };
            }
        }
        let energies_wh = list_energies_wh(candidate);
        let is_better = (candidate.iter()).any(|found| found.cause == Cause::Rollover)
            && (candidate.iter()).all(|found| found.cause != Cause::Reset)
            && (0..2).all(|index| self.registers[index].can_count(energies_wh[index], self.limits))
            && change.is_consistent_with(energies_wh)
            && change.compute_max_error_wh(energies_wh)
                < change.compute_max_error_wh(list_energies_wh(explanations));
        is_better.then_some(candidate)
    }
}
