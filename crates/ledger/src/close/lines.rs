//! Shares out the pool and the operator's payment, and rounds each member's line to cents.

use super::account::{Account, Part};
use super::basis::Basis;
use super::coverage::Coverage;
use super::defect::Defect;
use super::previous::PreviousAmount;
use super::scope::Scope;
use super::settled::{
    Adjustment, compute_basis, find_adjustment, keep_settled_rounding, resolve_basis,
};
use crate::money::{Cents, divide_by_weight, round_keeping_sum};
use nexbridge_settlement::{AdjustmentRequest, Header, Interval, Period};
use nexbridge_types::NodeId;
use serde::{Serialize, Serializer};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

pub struct CloseOptions {
    /// The month. A period belongs to it if it starts there.
    pub intervals: RangeInclusive<Interval>,
    /// Closes only this period of the month.
    pub period: Option<Period>,
    /// What the grid operator has paid the cooperative, to be divided by weight.
    pub operator_payment: Cents,
    /// Shares the pool out although positions are unknown.
    pub is_forced: bool,
    /// Members whose amount the treasurer holds back, for example during a dispute.
    pub withheld_sites: BTreeSet<NodeId>,
    /// Members whose amount is paid although it exceeds rating times time.
    pub accepted_sites: BTreeSet<NodeId>,
    /// The amounts of an earlier close of the same month.
    pub previous_amounts: BTreeMap<NodeId, PreviousAmount>,
}

impl CloseOptions {
    /// Whether the close covers the period of `header`.
    pub fn covers_period(&self, header: &Header) -> bool {
        self.intervals.contains(&header.totals.first_interval)
            && self.period.is_none_or(|period| period == header.period)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    Final,
    Provisional,
    Missing,
    Disputed,
    Withheld,
}

/// Positive amounts are due to the member. `amount` = `position` + `pool_share` + `operator_share`.
#[derive(Clone, Debug, Serialize)]
pub struct Line {
    /// `None` for the pool.
    #[serde(serialize_with = "serialize_site")]
    pub site_id: Option<NodeId>,
    pub amount: Cents,
    pub status: Status,
    pub position: Cents,
    pub pool_share: Cents,
    pub operator_share: Cents,
    /// The amount of the earlier close.
    pub previous: Cents,
    /// `amount` minus `previous`: what changes hands now.
    pub due: Cents,
    /// The most that the member can still owe for what it has not stated.
    pub max_owed: Cents,
    /// An amount that is kept from the earlier close keeps its scope.
    pub scope: Scope,
}

fn serialize_site<S: Serializer>(site: &Option<NodeId>, serializer: S) -> Result<S::Ok, S::Error> {
    match site {
        Some(NodeId(id)) => serializer.serialize_u32(*id),
        None => serializer.serialize_str("pool"),
    }
}

pub struct Closing {
    /// The amounts sum to exactly the operator's payment. The pool has a line unless it is shared out.
    pub lines: Vec<Line>,
    /// What is missing, disputed or withheld.
    pub problems: Vec<String>,
    /// Names an unfinished period, and earlier ones that `--previous` omits.
    pub note: Option<String>,
    /// The approved adjustments that the members have filed in this time.
    pub approved_requests: Vec<AdjustmentRequest>,
}

/// Returns each member's position and its part of the pool, both exact.
fn sum_parts(
    parts: &[Part],
    adjustments: &[Option<Adjustment>],
    is_forced: bool,
) -> Vec<[i128; 2]> {
    let mut sums = vec![[0; 2]; adjustments.len()];
    for (part_index, part) in parts.iter().enumerate() {
        let compute_position = |(account, adjustment): (&Account, &Option<Adjustment>)| {
            let adjustment = adjustment.filter(|found| is_forced && found.part_index == part_index);
            account.compute_position_picos(is_forced)
                + adjustment.map_or(0, |found| found.money_picos)
        };
        let positions = Vec::from_iter(part.accounts.iter().zip(adjustments).map(compute_position));
        let shares = divide_by_weight(-positions.iter().sum::<i128>(), &part.weights_kwh);
        for (index, [position, share]) in sums.iter_mut().enumerate() {
            *position += positions[index];
            *share += shares[index];
        }
    }
    sums
}

/// This is the only place that calls a close final: when no interval and no member's position is unknown,
/// or the treasurer has stopped waiting for members whose share is known.
pub(super) fn build_closing(
    sites: &[NodeId],
    parts: &[Part],
    coverage: Coverage,
    scope: Scope,
    options: &CloseOptions,
) -> Closing {
    let find_defect = |(index, site): (usize, _)| {
        let request = (options.withheld_sites.contains(site)).then_some(Defect::WithheldOnRequest);
        // The statements of an open period are signed at different times.
        let get_defect = |part: &Part| {
            (part.accounts[index].defect)
                .filter(|defect| part.has_ended || defect.get_status() != Status::Provisional)
        };
        parts.iter().map(get_defect).max().flatten().max(request)
    };
    let defects: Vec<_> = sites.iter().enumerate().map(find_defect).collect();
    let has_gap = !coverage.gaps.is_empty();
    let has_ended = !has_gap && parts.iter().all(|part| part.has_ended);
    let mut problems = coverage.gaps;
    let mut is_forced = options.is_forced;
    let previous_amounts = Vec::from_iter(sites.iter().map(|site| {
        let amount = options.previous_amounts.get(site).copied();
        resolve_basis(amount.unwrap_or_default(), parts)
    }));
    let mut adjustments = vec![None; sites.len()];
    for (index, site) in sites.iter().enumerate().filter(|_| options.is_forced) {
        if let Ok(adjustment) = find_adjustment(parts, index, &previous_amounts[index]) {
            adjustments[index] = adjustment;
        } else {
            is_forced = false;
            problems.push(format!(
                "--final is ignored, because the previous amount of site {site} rests on a statement that this close lacks; pass that file"
            ));
        }
        if parts
            .iter()
            .any(|part| part.has_ended && part.accounts[index].is_share_unknown)
        {
            is_forced = false;
            problems.push(format!(
                "--final is ignored, because the last receipt of site {site} is unknown; pass --with-gateways, and after a rebuild of the log its file or --accept {site}"
            ));
        }
    }
    // A position that is withheld on request is known, so it does not delay the pool.
    let is_pool_known = (parts.iter().flat_map(|part| &part.accounts)).all(|a| a.defect.is_none());
    let is_pool_shared = is_pool_known || is_forced;
    let is_final = is_pool_shared && has_ended;
    let sums = sum_parts(parts, &adjustments, is_forced);
    let totals: Vec<_> = sums
        .iter()
        .map(|[position, share]| position + share)
        .collect();
    let mut totals = round_keeping_sum(&totals);
    if is_forced && adjustments.iter().any(Option::is_some) {
        keep_settled_rounding(&mut totals, &previous_amounts);
    }
    let sum_weights = |index: usize| parts.iter().map(|part| part.payment_weights[index]).sum();
    let weights: Vec<u64> = (0..sites.len()).map(sum_weights).collect();
    let payment_picos = options.operator_payment.to_picos();
    let operator_shares = round_keeping_sum(&divide_by_weight(payment_picos, &weights));

    let mut closing = Closing {
        lines: Vec::new(),
        problems,
        note: coverage.note,
        approved_requests: (parts.iter().flat_map(|part| &part.accounts))
            .flat_map(|account| account.approved_requests.iter().rev().cloned())
            .collect(),
    };
    for (index, &site) in sites.iter().enumerate() {
        let mut line = Line::new(Some(site), is_final, scope);
        let previous_amount = previous_amounts[index];
        let previous = previous_amount.total;
        // The earlier close may have had the evidence that this one lacks.
        let is_partial = has_gap
            || (!is_forced && defects[index].map(Defect::get_status) == Some(Status::Provisional));
        let lacks_evidence = !matches!(find_adjustment(parts, index, &previous_amount), Ok(None));
        let is_held_back = (is_partial && previous != Cents::ZERO)
            || (lacks_evidence && !is_forced)
            || defects[index].is_some_and(|defect| defect.is_amount_withheld(is_forced));
        let mut unbilled_picos = 0;
        if is_held_back {
            line.pool_share = previous_amount.pool_share;
            line.position = (previous_amount.position).unwrap_or(previous - line.pool_share);
            line.operator_share = previous - line.position - line.pool_share;
            line.scope = previous_amount.scope.unwrap_or(scope);
            line.scope.basis = previous_amount.basis;
            let positions = parts
                .iter()
                .map(|part| part.accounts[index].position.money_picos);
            unbilled_picos = (previous.to_picos() - positions.sum::<i128>()).max(0);
        } else {
            let is_settled =
                lacks_evidence || (is_forced && previous_amount.basis == Basis::Complete);
            let settled = is_settled.then_some(&previous_amount);
            line.scope.basis = compute_basis(parts, index, is_forced, settled);
            line.position = Cents::from_picos(sums[index][0]);
            line.operator_share = operator_shares[index];
            line.pool_share = if is_pool_shared {
                totals[index] - line.position
            } else {
                previous_amount.pool_share
            };
        }
        let accounts = parts.iter().map(|part| &part.accounts[index]);
        let owed_picos =
            accounts.map(|account| account.compute_max_owed(is_forced && !is_held_back));
        line.max_owed = Cents::from_picos((owed_picos.sum::<i128>() + unbilled_picos).max(0));
        let lacks_statement = defects[index].is_some_and(Defect::is_statement_partial);
        if lacks_statement && line.scope == scope {
            line.max_owed = Cents::ZERO;
        }
        if let Some(defect) = defects[index] {
            if !matches!(defect, Defect::Behind(_)) {
                line.status = defect.get_status();
            }
            closing.problems.push(format!("site {site} {defect}"));
        }
        line.set_totals(previous);
        closing.lines.push(line);
    }
    let sum_lines = |get: fn(&Line) -> Cents| closing.lines.iter().map(get).sum::<Cents>();
    let mut pool = Line::new(None, false, scope);
    pool.position = -sum_lines(|line| line.position + line.pool_share);
    pool.operator_share = options.operator_payment - sum_lines(|line| line.operator_share);
    pool.set_totals(Cents::ZERO);
    if !is_pool_shared || pool.amount != Cents::ZERO || pool.position != Cents::ZERO {
        closing.lines.push(pool);
    }
    closing
}

impl Line {
    fn new(site_id: Option<NodeId>, is_final: bool, scope: Scope) -> Self {
        Self {
            site_id,
            amount: Cents::ZERO,
            status: if is_final {
                Status::Final
            } else {
                Status::Provisional
            },
            position: Cents::ZERO,
            pool_share: Cents::ZERO,
            operator_share: Cents::ZERO,
            previous: Cents::ZERO,
            due: Cents::ZERO,
            max_owed: Cents::ZERO,
            scope,
        }
    }

    /// The pool pays nothing, so its `due` stays zero.
    fn set_totals(&mut self, previous: Cents) {
        self.amount = self.position + self.pool_share + self.operator_share;
        self.previous = previous;
        if self.site_id.is_some() {
            self.due = self.amount - previous;
        }
    }
}
