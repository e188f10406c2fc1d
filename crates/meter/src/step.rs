//! Chooses one explanation for the newest values of both registers.

use super::Limits;
use super::charge::ChargeChange;
use super::register::{Discontinuity, Explanation, Register};

/// The explanations of the discharge register and the charge register.
type Candidate = [Explanation; 2];

/// The least score wins. The fields are in the order of their priority.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Score {
    /// Whether an explanation is inconclusive, or the charge level refutes them.
    is_inconclusive: bool,
    /// After a gap this is relative to the charge level's change, and otherwise to the power readings.
    error_wh: i64,
}

/// The step from the state of both registers to their next values.
pub(super) struct Step {
    pub registers: [Register; 2],
    pub values_wh: [i64; 2],
    /// Whether the registers had fallen to zero, and the power since that reading explains `values_wh`.
    /// Zeros that stand for no value would end at this moment only by chance.
    pub is_count_from_zero: bool,
    /// Whether nothing in the meter's identity suggests a replacement.
    pub is_same_meter: bool,
    /// Whether the identity would show one.
    pub has_serial_number: bool,
    /// Present after a gap in the readings.
    pub charge_change: Option<ChargeChange>,
    pub limits: Limits,
}

impl Step {
    /// Returns `None` if the charge level shows that the values are those of another meter. The flag says
    /// whether the energy includes a rollover that the values and the power readings do not prove, or
    /// counts that may be those of another meter.
    pub fn choose_successors(&self) -> Option<([Register; 2], bool)> {
        let best = (self.list_candidates().into_iter())
            .min_by_key(|candidate| self.compute_score(candidate))
            .expect("every value has an explanation");
        let counts_wh = best.map(|explanation| explanation.increase_wh);
        let likely_wh = self.registers.each_ref().map(Register::get_likely_wh);
        // The level may be late, stuck or recalibrated, so it does not refute registers that continue.
        let has_baseline =
            (self.registers.iter()).any(|register| register.get_valid_value_wh() != 0);
        let is_trusted = self.is_same_meter
            && has_baseline
            && best.iter().all(|explanation| explanation.cause.is_none());
        let is_refuted = (self.charge_change.as_ref())
            .is_some_and(|change| change.refutes_counts(counts_wh, likely_wh));
        let mut successors = best.map(|explanation| explanation.successor);
        let margins_wh =
            (self.charge_change.as_ref()).and_then(|change| change.bound_uncounted_wh(counts_wh));
        for (register, margin_wh) in successors.iter_mut().zip(margins_wh.into_iter().flatten()) {
            register.limit_backlog(margin_wh);
        }
        let has_inferred_rollover = best.iter().any(|explanation| {
            explanation.cause == Some(Discontinuity::Rollover) && !explanation.is_conclusive
        });
        let may_be_replaced = !self.has_serial_number
            && (self.charge_change.as_ref())
                .is_some_and(|change| !change.covers_counts(counts_wh, likely_wh, self.limits));
        (is_trusted || !is_refuted)
            .then_some((successors, has_inferred_rollover || may_be_replaced))
    }

    fn list_candidates(&self) -> Vec<Candidate> {
        let [discharged, charged] = [0, 1].map(|index| {
            self.registers[index].list_explanations(self.values_wh[index], self.limits)
        });
        let mut candidates = Vec::new();
        for first in discharged {
            candidates.extend(charged.iter().map(|second| [first, *second]));
        }
        candidates.extend(self.find_unobserved_rollovers());
        // One register does not show a reset if it stays at zero, or has already passed its old value.
        for candidate in &mut candidates {
            if self.is_count_from_zero
                || self.implies_reset(candidate) && self.permits_meter_reset()
            {
                *candidate = [0, 1]
                    .map(|index| self.registers[index].explain_as_reset(self.values_wh[index]));
            }
        }
        candidates
    }

    /// Whether `candidate` has a register that has fallen to zero, or to a count from zero.
    fn implies_reset(&self, candidate: &Candidate) -> bool {
        (0..2).any(|index| {
            let value_wh = self.values_wh[index];
            self.registers[index].is_decrease(value_wh)
                && (value_wh == 0 || candidate[index].cause == Some(Discontinuity::Reset))
        })
    }

    fn permits_meter_reset(&self) -> bool {
        self.values_wh != [0, 0]
            && (self.values_wh[0] - self.values_wh[1]).abs() <= self.limits.capacity_wh
            && (self.registers.iter().zip(self.values_wh))
                .all(|(register, value_wh)| register.permits_reset(value_wh, self.limits))
    }

    fn find_unobserved_rollovers(&self) -> Option<Candidate> {
        let change = self.charge_change.as_ref()?;
        let increases_wh = change.unwrap_increases_wh(&self.registers, self.values_wh);
        let [discharged, charged] = [0, 1].map(|index| {
            let register = &self.registers[index];
            register.find_increase(self.values_wh[index], increases_wh[index], self.limits)
        });
        (change.is_consistent_with(increases_wh)).then_some([discharged?, charged?])
    }

    fn compute_score(&self, candidate: &Candidate) -> Score {
        let increases_wh = candidate.map(|explanation| explanation.increase_wh);
        let error_wh = match &self.charge_change {
            Some(change) => change.compute_max_error_wh(increases_wh) as i64,
            None => (self.registers.iter().zip(increases_wh))
                .map(|(register, increase_wh)| (increase_wh - register.get_likely_wh()).abs())
                .sum(),
        };
        let is_refuted = (self.charge_change.as_ref())
            .is_some_and(|change| !change.is_consistent_with(increases_wh));
        Score {
            is_inconclusive: is_refuted
                || candidate
                    .iter()
                    .any(|explanation| !explanation.is_conclusive),
            error_wh,
        }
    }
}
