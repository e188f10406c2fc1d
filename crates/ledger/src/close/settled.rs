//! Positions that an earlier close has settled from evidence that this one lacks or rejects.
//!
//! The member keeps such a position, so in a forced close the pool must hold its opposite.

use super::account::{Account, Part};
use super::basis::Basis;
use super::previous::PreviousAmount;
use crate::money::Cents;
use nexbridge_settlement::Interval;

/// The earlier output does not determine the position in each period.
pub(super) struct UnknownPosition;

/// What a settled position adds to that of a forced close.
#[derive(Clone, Copy)]
pub(super) struct Adjustment {
    pub part_index: usize,
    pub money_picos: i128,
}

fn is_part_covered(part: &Part, previous: &PreviousAmount) -> bool {
    (previous.scope.zip(part.period)).is_none_or(|(scope, period)| scope.has_period(period))
}

/// Whether `previous` may rest on a statement that `account` lacks.
fn lacks_statement(account: &Account, previous: &PreviousAmount) -> bool {
    match previous.basis {
        Basis::Complete => account.unstated_start.is_some(),
        Basis::Partial { stated_end, .. } => {
            (account.unstated_start).is_some_and(|start| start < stated_end)
        }
        Basis::Unknown { .. } => {
            (account.defect).is_some_and(|defect| defect.is_amount_withheld(false))
        }
    }
}

/// Returns `None` if the current evidence for the member at `index` explains `previous`, or is better.
pub(super) fn find_adjustment(
    parts: &[Part],
    index: usize,
    previous: &PreviousAmount,
) -> Result<Option<Adjustment>, UnknownPosition> {
    let covered_parts = Vec::from_iter(
        (parts.iter().enumerate()).filter(|(_, part)| is_part_covered(part, previous)),
    );
    let accounts = covered_parts.iter().map(|(_, part)| &part.accounts[index]);
    let unstated_parts = Vec::from_iter(
        (covered_parts.iter()).filter(|(_, part)| lacks_statement(&part.accounts[index], previous)),
    );
    let Some(&&(part_index, first)) = unstated_parts.first() else {
        return Ok(None);
    };
    let is_share_billed = !matches!(
        previous.basis,
        Basis::Partial {
            share_start: None,
            ..
        }
    );
    let is_explained = |picos| previous.position == Some(Cents::from_picos(picos));
    let mut covered_picos = 0;
    for account in accounts.clone() {
        covered_picos += account.compute_position_picos(is_share_billed);
        // An output of release 0.2.0 does not name its last period.
        if matches!(previous.basis, Basis::Unknown { .. }) && is_explained(covered_picos) {
            return Ok(None);
        }
    }
    if is_explained(covered_picos) {
        return Ok(None);
    }
    let is_current = match previous.basis {
        Basis::Complete => true,
        // A later receipt reduces the share that the settled position includes.
        Basis::Partial {
            stated_end,
            share_start,
        } => accounts.into_iter().all(|account| {
            account.stated_end <= stated_end && Some(account.filed_end) <= share_start
        }),
        Basis::Unknown { is_partial } => !is_partial,
    };
    let has_equal_weights =
        (unstated_parts.iter()).all(|(_, part)| part.weights_kwh == first.weights_kwh);
    let position = (previous.position)
        .filter(|_| has_equal_weights && is_current)
        .ok_or(UnknownPosition)?;
    Ok(Some(Adjustment {
        part_index,
        money_picos: position.to_picos() - covered_picos,
    }))
}

/// Returns the basis of the position of the member at `index`, which includes that of `settled`.
pub(super) fn compute_basis(
    parts: &[Part],
    index: usize,
    is_forced: bool,
    settled: Option<&PreviousAmount>,
) -> Basis {
    let (mut stated_end, mut filed_end, mut is_complete): (Interval, Interval, _) = (0, 0, true);
    for part in parts {
        let account = &part.accounts[index];
        stated_end = stated_end.max(account.stated_end);
        filed_end = filed_end.max(account.filed_end);
        let settled = settled.filter(|settled| is_part_covered(part, settled));
        match settled.map(|settled| settled.basis) {
            None => is_complete &= account.unstated_start.is_none(),
            Some(Basis::Complete) => stated_end = stated_end.max(part.end_interval),
            Some(Basis::Partial {
                stated_end: settled_end,
                share_start,
            }) => {
                is_complete = false;
                stated_end = stated_end.max(settled_end);
                filed_end = filed_end.max(share_start.unwrap_or(0));
            }
            Some(unknown) => return unknown,
        }
    }
    if is_complete {
        return Basis::Complete;
    }
    let is_share_billed = is_forced && parts.iter().all(|part| part.has_ended);
    Basis::Partial {
        stated_end,
        share_start: is_share_billed.then_some(filed_end.max(stated_end)),
    }
}

/// Returns what `amount` is known to rest on in a close of `parts`.
pub(super) fn resolve_basis(amount: PreviousAmount, parts: &[Part]) -> PreviousAmount {
    let basis = match amount.basis {
        basis if amount.scope.is_some() => basis,
        _ if amount.total == Cents::ZERO && amount.position.unwrap_or_default() == Cents::ZERO => {
            Basis::UNSTATED
        }
        Basis::Complete if parts.len() > 1 => Basis::Unknown { is_partial: false },
        basis => basis,
    };
    PreviousAmount { basis, ..amount }
}

/// Restores the settled `totals` if the new ones differ only because a settled position was rounded.
pub(super) fn keep_settled_rounding(totals: &mut Vec<Cents>, previous: &[PreviousAmount]) {
    let settled = Vec::from_iter(
        (previous.iter()).map(|amount| amount.position.unwrap_or_default() + amount.pool_share),
    );
    if settled.iter().copied().sum::<Cents>() == Cents::ZERO
        && (settled.iter().zip(&*totals)).all(|(old, new)| (old.0 - new.0).abs() <= 1)
    {
        *totals = settled;
    }
}
