//! Positions that an earlier close has settled from evidence that a forced close lacks or rejects.
//!
//! The member keeps such a position, so the pool must hold its opposite.

use super::lines::Part;
use super::previous::PreviousAmount;
use crate::money::Cents;

/// The earlier output does not determine the position in each period.
pub(super) struct UnknownPosition;

/// What a settled position adds to that of a forced close.
#[derive(Clone, Copy)]
pub(super) struct Adjustment {
    pub part_index: usize,
    pub money_picos: i128,
}

/// Returns `None` if the current evidence for the member at `index` explains `previous`.
pub(super) fn find_adjustment(
    parts: &[Part],
    index: usize,
    previous: &PreviousAmount,
) -> Result<Option<Adjustment>, UnknownPosition> {
    let is_covered = |(_, part): &(usize, &Part)| {
        (previous.scope.zip(part.period)).is_none_or(|(scope, period)| scope.has_period(period))
    };
    let mut covered_picos = 0;
    let mut unstated_parts = Vec::new();
    for (part_index, part) in parts.iter().enumerate().filter(is_covered) {
        let account = &part.accounts[index];
        covered_picos += account.compute_position_picos(true);
        // An output of release 0.2.0 does not name its last period.
        if previous.position == Some(Cents::from_picos(covered_picos)) {
            return Ok(None);
        }
        if (account.defect).is_some_and(|defect| {
            defect.is_amount_withheld(false)
                || (previous.is_complete && defect.is_statement_partial())
        }) {
            unstated_parts.push((part_index, part));
        }
    }
    let Some(&(part_index, first)) = unstated_parts.first() else {
        return Ok(None);
    };
    if previous.total == Cents::ZERO && previous.position.is_none_or(|cents| cents == Cents::ZERO) {
        return Ok(None);
    }
    let has_equal_weights =
        (unstated_parts.iter()).all(|(_, part)| part.weights_kwh == first.weights_kwh);
    let position = (previous.position)
        .filter(|_| has_equal_weights && !previous.is_partial)
        .ok_or(UnknownPosition)?;
    Ok(Some(Adjustment {
        part_index,
        money_picos: position.to_picos() - covered_picos,
    }))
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
