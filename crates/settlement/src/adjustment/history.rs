//! A site's intervals with the adjustments that later receipts have made to them.

use super::{
    Adjustment, AdjustmentCause, AdjustmentMethod, AdjustmentRequest, ApprovalId, CorrectionKind,
    Evidence, Outage, OutageEnd, build_directed_energy, compute_value,
};
use crate::{Amount, Entry, FleetId, Header, Interval, Position, Registers, Sequence, Statement};
use nexbridge_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeBounds};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdjustmentError {
    #[error("the ledger has no saved receipt for interval {0}")]
    MissingInterval(Interval),
    #[error("interval {0} was filed by an earlier release, which kept no integrated power")]
    MissingEvidence(Interval),
    #[error("the energy of interval {0} would be negative or out of range")]
    InvalidEnergy(Interval),
    #[error("an adjustment is not what the evidence and the headers of its intervals give")]
    WrongAmount,
    #[error("an approval is filed twice or out of order")]
    WrongOrder,
}

/// No interval's energy is larger, so no sum of a ledger overflows.
const MAX_ENERGY_WH: i64 = 1 << 36;

/// What one adjustment changes in one interval.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AdjustmentPart {
    pub cause: AdjustmentCause,
    /// The receipt that holds the adjustment, and its last interval.
    pub sequence: Sequence,
    pub filing_interval: Interval,
    pub energy: Registers,
    /// The parts are whole watt-hours. The last one of an adjustment gets the value that this leaves.
    pub rounding_picos: i128,
}

#[derive(Clone, Debug)]
pub struct AdjustedInterval {
    pub header: Header,
    pub weight_kwh: u32,
    pub filed: Registers,
    /// Whether the receipt with `filed` is acknowledged.
    pub is_saved: bool,
    /// `None` in a receipt of an earlier release.
    pub evidence: Option<Evidence>,
    pub parts: Vec<AdjustmentPart>,
    is_estimated: bool,
    /// Whether each register is still in the outage that it was in at the interval's end.
    is_awaited: [bool; 2],
}

/// An interval may hold more than `max_wh` after a late register, and an exchange keeps that.
fn is_raised_beyond(old: Registers, new: Registers, max_wh: i64) -> bool {
    new.discharged_wh.max(new.charged_wh) > max_wh.max(old.discharged_wh).max(old.charged_wh)
}

impl AdjustedInterval {
    fn sum_parts(&self, is_selected: impl Fn(&AdjustmentPart) -> bool) -> Registers {
        let parts = self.parts.iter().filter(|part| is_selected(part));
        parts.map(|part| part.energy).sum()
    }

    pub fn sum_energy(&self) -> Registers {
        self.filed + self.sum_parts(|_| true)
    }

    /// Returns the integrated power, in which the registers' count stands for a gap in the readings.
    pub fn sum_integrated_energy(&self) -> Option<Registers> {
        let evidence = self.evidence?;
        let integrated = evidence
            .registers
            .map(|found| i64::from(found.integrated_wh));
        let gap =
            self.sum_parts(|part| evidence.is_in_gap && part.cause == AdjustmentCause::Register);
        Some(gap + integrated.into())
    }

    pub fn compute_position(&self) -> Position {
        let mut position = (self.header).compute_position(self.weight_kwh, self.sum_energy());
        position.amount.money_picos +=
            (self.parts.iter().map(|part| part.rounding_picos)).sum::<i128>();
        position
    }

    pub fn compute_part_amount(&self, part: &AdjustmentPart) -> Amount {
        let mut amount = compute_value(&self.header, part.energy);
        amount.money_picos += part.rounding_picos;
        amount
    }

    /// Whether an approved adjustment has raised the energy beyond `max_wh`.
    pub fn is_raised_beyond(&self, max_wh: i64) -> bool {
        let mut energy = self.filed;
        self.parts.iter().any(|part| {
            let old = energy;
            energy += part.energy;
            part.cause == AdjustmentCause::Approval && is_raised_beyond(old, energy, max_wh)
        })
    }

    /// Whether the return of a register will still adjust this interval.
    pub fn is_awaited(&self) -> bool {
        self.is_awaited.contains(&true)
    }

    /// Whether no register holds the energy of exactly this interval, or the other readings contradict it.
    pub fn is_estimated(&self) -> bool {
        self.is_estimated || self.is_awaited()
    }
}

#[derive(Default)]
pub struct History {
    intervals: BTreeMap<Interval, AdjustedInterval>,
    /// The sequence of the newest entry, and the newest approval up to it.
    newest: Option<(Sequence, ApprovalId)>,
    filed_ids: BTreeSet<ApprovalId>,
}

impl History {
    pub fn get_interval(&self, interval: Interval) -> Option<&AdjustedInterval> {
        self.intervals.get(&interval)
    }

    pub fn iterate_intervals(
        &self,
        intervals: impl RangeBounds<Interval>,
    ) -> impl Iterator<Item = &AdjustedInterval> {
        self.intervals.range(intervals).map(|(_, found)| found)
    }

    /// Call it for a site's entries in their order. An adjustment that fails its check changes nothing, and the others apply.
    pub fn add_entry(
        &mut self,
        entry: &Entry,
        statement: &Statement,
    ) -> Result<(), AdjustmentError> {
        for (index, (header, filed)) in entry.headers.iter().zip(&statement.metered).enumerate() {
            let evidence = statement.evidence.get(index).copied();
            let is_awaited = [0, 1].map(|index| {
                evidence.is_some_and(|found| found.is_in_gap || found.registers[index].weight > 0)
            });
            let interval = AdjustedInterval {
                header: header.value,
                weight_kwh: statement.weight_kwh,
                filed: *filed,
                is_saved: entry.acknowledgement.is_some(),
                evidence,
                parts: Vec::new(),
                is_estimated: statement.is_estimated(index),
                is_awaited,
            };
            self.intervals.insert(header.value.interval, interval);
        }
        let (ends, _) = entry.advance_outages(statement);
        let mut results = Vec::from_iter(ends.iter().map(|end| self.end_outage(entry, end)));
        let sequence = entry.get_sequence();
        let previous = (self
            .newest
            .replace((sequence, statement.approvals.newest_id)))
        .filter(|(previous_sequence, _)| previous_sequence.checked_add(1) == Some(sequence));
        let request = statement
            .approval
            .as_ref()
            .map(|signed| &signed.value.request);
        if let Some((_, previous_id)) = previous
            && request.map_or(statement.approvals.newest_id, |found| found.previous_id)
                != previous_id
        {
            results.push(Err(AdjustmentError::WrongOrder));
        } else if let Some(request) = request {
            results.push(self.add_approved_request(entry, request));
        }
        results.into_iter().collect()
    }

    fn find_missing_interval(&self, intervals: &Range<Interval>) -> Result<(), AdjustmentError> {
        let missing = intervals
            .clone()
            .find(|interval| !self.intervals.contains_key(interval));
        missing.map_or(Ok(()), |interval| {
            Err(AdjustmentError::MissingInterval(interval))
        })
    }

    /// Divides the adjustment by the weights of its intervals, which must be those that the site has summed.
    fn end_outage(&mut self, entry: &Entry, end: &OutageEnd) -> Result<(), AdjustmentError> {
        let (index, adjustment) = (end.index, &end.adjustment);
        if adjustment.intervals.is_empty() {
            return Err(AdjustmentError::WrongAmount);
        }
        for (_, interval) in self.intervals.range_mut(adjustment.intervals.clone()) {
            let was_awaited = std::mem::take(&mut interval.is_awaited[index]);
            interval.is_estimated |= was_awaited && end.kind == CorrectionKind::Estimated;
        }
        let energy_wh = adjustment.energy.to_array()[index];
        if energy_wh == 0 {
            return Ok(());
        }
        self.find_missing_interval(&adjustment.intervals)?;
        let (mut outage, mut divided_wh, mut changes) = (Outage::default(), 0, Vec::new());
        for interval in self.iterate_intervals(adjustment.intervals.clone()) {
            let weight = interval
                .evidence
                .map_or(0, |found| found.registers[index].weight);
            outage.add_interval(index, &interval.header, weight);
            let sum_wh = i128::from(energy_wh) * i128::from(outage.weight.min(end.outage.weight))
                / i128::from(end.outage.weight);
            let part_wh = sum_wh - std::mem::replace(&mut divided_wh, sum_wh);
            changes.push(build_directed_energy(index, part_wh as i64));
        }
        if outage != end.outage || energy_wh.unsigned_abs() > MAX_ENERGY_WH as u64 {
            return Err(AdjustmentError::WrongAmount);
        }
        self.add_parts(entry, adjustment, changes);
        Ok(())
    }

    /// `changes` has one element per interval of `adjustment`.
    fn add_parts(&mut self, entry: &Entry, adjustment: &Adjustment, changes: Vec<Registers>) {
        let last_index = changes
            .iter()
            .rposition(|energy| *energy != Registers::default());
        let mut remaining_picos = adjustment.amount.money_picos;
        let intervals = self.intervals.range_mut(adjustment.intervals.clone());
        for (index, ((_, interval), energy)) in intervals.zip(changes).enumerate() {
            remaining_picos -= compute_value(&interval.header, energy).money_picos;
            if energy != Registers::default() {
                interval.parts.push(AdjustmentPart {
                    cause: adjustment.cause,
                    sequence: entry.get_sequence(),
                    filing_interval: entry.receipt.value.get_last_interval().unwrap_or_default(),
                    energy,
                    rounding_picos: remaining_picos * i128::from(Some(index) == last_index),
                });
            }
        }
    }

    /// Returns the change of each of `intervals` by `method`, after the receipts up to `sequence`, and their value.
    fn apply_method(
        &self,
        intervals: &Range<Interval>,
        method: AdjustmentMethod,
        sequence: Sequence,
    ) -> Result<(Vec<Registers>, Amount), AdjustmentError> {
        self.find_missing_interval(intervals)?;
        let (mut changes, mut amount) = (Vec::new(), Amount::ZERO);
        for number in intervals.clone() {
            let mut interval = self.intervals[&number].clone();
            interval.parts.retain(|part| part.sequence <= sequence);
            let old = interval.sum_energy();
            let new = (method.compute_energy(old, interval.sum_integrated_energy()))
                .ok_or(AdjustmentError::MissingEvidence(number))?;
            // Other methods keep the sign, and an earlier release may have billed a step back.
            let min_wh = match method {
                AdjustmentMethod::Add(_) => old.discharged_wh.min(old.charged_wh).min(0),
                _ => -MAX_ENERGY_WH,
            };
            if !(new.to_array().iter()).all(|wh| (min_wh..=MAX_ENERGY_WH).contains(wh)) {
                return Err(AdjustmentError::InvalidEnergy(number));
            }
            amount += compute_value(&interval.header, new - old);
            changes.push(new - old);
        }
        Ok((changes, amount))
    }

    /// Returns the change of each interval, if they sum to what `request` states.
    pub fn check_request(
        &self,
        request: &AdjustmentRequest,
    ) -> Result<Vec<Registers>, AdjustmentError> {
        let (changes, amount) =
            self.apply_method(&request.intervals, request.method, request.sequence)?;
        if (changes.iter().copied().sum(), amount) != (request.energy, request.amount) {
            return Err(AdjustmentError::WrongAmount);
        }
        Ok(changes)
    }

    /// Returns the first interval whose energy `request` would raise beyond `max_wh`.
    pub fn find_excessive_interval(
        &self,
        request: &AdjustmentRequest,
        max_wh: i64,
    ) -> Result<Option<Interval>, AdjustmentError> {
        let changes = self.check_request(request)?;
        let mut intervals = self
            .iterate_intervals(request.intervals.clone())
            .zip(changes);
        Ok(intervals.find_map(|(interval, change)| {
            let old = interval.sum_energy();
            is_raised_beyond(old, old + change, max_wh).then_some(interval.header.interval)
        }))
    }

    fn add_approved_request(
        &mut self,
        entry: &Entry,
        request: &AdjustmentRequest,
    ) -> Result<(), AdjustmentError> {
        if !self.filed_ids.insert(request.compute_id()) {
            return Err(AdjustmentError::WrongOrder);
        }
        self.add_parts(
            entry,
            &request.to_adjustment(),
            self.check_request(request)?,
        );
        Ok(())
    }

    pub fn has_filed(&self, request: &AdjustmentRequest) -> bool {
        self.filed_ids.contains(&request.compute_id())
    }

    pub fn get_newest_approval(&self) -> ApprovalId {
        self.newest.unwrap_or_default().1
    }

    /// The history must end with the site's newest saved receipt.
    pub fn build_request(
        &self,
        (fleet_id, site): (FleetId, NodeId),
        intervals: Range<Interval>,
        method: AdjustmentMethod,
        reason: String,
    ) -> Result<AdjustmentRequest, AdjustmentError> {
        let (sequence, previous_id) = self.newest.unwrap_or_default();
        let (changes, amount) = self.apply_method(&intervals, method, sequence)?;
        Ok(AdjustmentRequest {
            fleet_id,
            site,
            sequence,
            previous_id,
            intervals,
            method,
            energy: changes.into_iter().sum(),
            amount,
            reason,
        })
    }
}
