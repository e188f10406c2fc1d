//! Corrections of metered energy that is already filed.
//!
//! An adjustment is a part of a later receipt's record with the pool, priced by the headers of the intervals that it corrects.
//! The return of a register causes one, and so does a request that the treasurer has approved.

mod approval;
mod evidence;
mod history;

pub use approval::{
    AdjustmentMethod, AdjustmentRequest, Approval, ApprovalChain, ApprovalId, MAX_REASON_LENGTH,
};
pub use evidence::{Correction, CorrectionKind, Evidence, RegisterEvidence};
pub use history::{AdjustedInterval, AdjustmentError, AdjustmentPart, History};

use crate::{Amount, Header, Interval, Registers, Schedule, Statement};
use nexbridge_meter::Limits;
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AdjustmentCause {
    /// A register has returned after an outage.
    Register,
    Approval,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Adjustment {
    pub cause: AdjustmentCause,
    /// The intervals that it corrects.
    pub intervals: Range<Interval>,
    pub energy: Registers,
    /// Due to the site.
    pub amount: Amount,
}

impl Adjustment {
    /// The energy of a register's outage may reach into the interval of its return.
    pub fn compute_max_energy_wh(
        intervals: &Range<Interval>,
        schedule: Schedule,
        limits: Limits,
    ) -> i64 {
        limits.compute_max_increase_wh(
            (intervals.len() as u64 + 1).saturating_mul(schedule.interval_ms),
        )
    }

    pub fn is_within_rating(&self, schedule: Schedule, limits: Limits) -> bool {
        let max_wh = Self::compute_max_energy_wh(&self.intervals, schedule, limits);
        (self.energy.to_array().iter()).all(|wh| (-max_wh..=max_wh).contains(wh))
    }
}

/// Returns `energy_wh` in the direction with `index`.
fn build_directed_energy(index: usize, energy_wh: i64) -> Registers {
    let mut energies_wh = [0; 2];
    energies_wh[index] = energy_wh;
    energies_wh.into()
}

/// Returns what `energy` is worth by `header`.
fn compute_value(header: &Header, energy: Registers) -> Amount {
    header.compute_position(0, energy).amount
}

/// The filed intervals of a register's current outage. Its fixed length reveals no outage, and a site that has lost its
/// ledger can price the register's return from it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    #[serde(with = "postcard::fixint::le")]
    pub first_interval: Interval,
    /// The sum of the intervals' [`RegisterEvidence::weight`]. It is zero if there is no outage.
    #[serde(with = "postcard::fixint::le")]
    pub weight: u64,
    /// The sum of those weights times the value of a watt-hour.
    #[serde(with = "postcard::fixint::le")]
    pub value_picos: i128,
}

/// The end of an outage, which may have no energy.
pub(crate) struct OutageEnd {
    /// The register's.
    pub index: usize,
    pub outage: Outage,
    pub kind: CorrectionKind,
    pub adjustment: Adjustment,
}

impl Outage {
    /// `index` is the register's.
    fn add_interval(&mut self, index: usize, header: &Header, weight: u32) {
        if self.weight == 0 && weight > 0 {
            self.first_interval = header.interval;
        }
        self.weight = self.weight.saturating_add(weight.into());
        let value = compute_value(header, build_directed_energy(index, weight.into()));
        self.value_picos = self.value_picos.saturating_add(value.money_picos);
    }

    /// Ends the outage if `evidence` says so, and then adds the interval of `header` to it.
    pub(crate) fn advance(
        &mut self,
        index: usize,
        header: &Header,
        evidence: RegisterEvidence,
    ) -> Option<OutageEnd> {
        let Correction { kind, energy_wh } = evidence.correction;
        let end = (kind != CorrectionKind::None && self.weight > 0).then(|| {
            let outage = std::mem::take(self);
            let sign = [1, -1][index];
            let amount = Amount {
                energy_mwh: energy_wh.saturating_mul(sign * Amount::MWH_PER_WH),
                money_picos: outage.value_picos.saturating_mul(energy_wh.into())
                    / i128::from(outage.weight),
            };
            let adjustment = Adjustment {
                cause: AdjustmentCause::Register,
                intervals: outage.first_interval..header.interval,
                energy: build_directed_energy(index, energy_wh),
                amount,
            };
            OutageEnd {
                index,
                outage,
                kind,
                adjustment,
            }
        });
        self.add_interval(index, header, evidence.weight);
        end
    }
}

impl Statement {
    /// Returns the outages that end in the intervals of `headers`, and those after them.
    pub(crate) fn advance_outages<'a>(
        &self,
        headers: impl Iterator<Item = &'a Header>,
    ) -> (Vec<OutageEnd>, [Outage; 2]) {
        let (mut ends, mut outages) = (Vec::new(), self.outages);
        for (header, evidence) in headers.zip(&self.evidence) {
            for (index, outage) in outages.iter_mut().enumerate() {
                ends.extend(outage.advance(index, header, evidence.registers[index]));
            }
        }
        (ends, outages)
    }

    /// `headers` are those of the statement's intervals.
    pub(crate) fn list_adjustments<'a>(
        &self,
        headers: impl Iterator<Item = &'a Header>,
    ) -> Vec<Adjustment> {
        let (ends, _) = self.advance_outages(headers);
        (ends.into_iter().map(|end| end.adjustment))
            .filter(|adjustment| adjustment.energy != Registers::default())
            .chain(
                self.approval
                    .iter()
                    .map(|signed| signed.value.request.to_adjustment()),
            )
            .collect()
    }
}
