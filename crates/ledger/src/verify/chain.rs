//! The checks between the receipts of one site.

use super::receipt::{CheckedReceipt, require};
use nexbridge_settlement::{Interval, Sequence};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// `None` for a receipt that has failed its own checks.
pub(super) type Chain = BTreeMap<Sequence, Option<CheckedReceipt>>;

/// Checks that no receipt of `intervals` is missing before `checked`, and that it continues its predecessor.
pub(super) fn check_predecessor(
    chain: &Chain,
    sequence: Sequence,
    checked: &CheckedReceipt,
    intervals: &RangeInclusive<Interval>,
) -> Result<(), String> {
    if sequence == 0 || checked.interval < *intervals.start() {
        return Ok(());
    }
    // The opening receipt is billed in the first interval of its successor.
    let has_start = checked
        .intervals
        .start
        .saturating_add(u32::from(sequence == 1))
        <= *intervals.start();
    match chain.range(..sequence).next_back() {
        Some((_, Some(last))) if last.interval >= *intervals.end() && last.intervals.end > 0 => {
            Ok(())
        }
        Some((last_sequence, last)) if last_sequence + 1 == sequence => last
            .as_ref()
            .map_or(Ok(()), |last| check_succession(last, checked)),
        _ if has_start => Ok(()),
        Some((last_sequence, _)) => Err(format!(
            "the receipts from {} on are missing before it",
            last_sequence + 1
        )),
        None => Err("the receipts before it are missing".into()),
    }
}

/// No interval may be billed twice or skipped, and the gateways' sum must be that of the receipts.
fn check_succession(last: &CheckedReceipt, next: &CheckedReceipt) -> Result<(), String> {
    let last = last
        .acknowledgement
        .ok_or("altered; its predecessor is marked as unsaved")?;
    if let Some(weight_kwh) = next
        .weight_kwh
        .filter(|weight| *weight != last.next_weight_kwh)
    {
        return Err(format!(
            "its weight is {weight_kwh} kWh, but the gateways have signed {} kWh",
            last.next_weight_kwh
        ));
    }
    require(
        next.intervals.start == last.next_interval,
        "it does not start where its predecessor ends",
    )?;
    let Some(acknowledgement) = next.acknowledgement else {
        return Ok(());
    };
    let earlier_sum = (last.period == acknowledgement.period).then_some(last.period_sum);
    let earlier_sum = earlier_sum.and_then(|sum| sum.decompress());
    require(
        (earlier_sum.unwrap_or_default() + next.commitment_sum).compress()
            == acknowledgement.period_sum,
        "the gateways' sum for its period is not that of the receipts",
    )
}

/// Returns the interval after the newest saved receipt, unless that is a retiring site's last.
/// `is_retired` says that the gateways have saved a final receipt, whose acknowledgement the removed site may have missed.
pub(super) fn find_unsaved_interval(chain: &Chain, is_retired: bool) -> Option<Interval> {
    for checked in chain.values().rev() {
        let checked = checked
            .as_ref()
            .filter(|checked| !(is_retired && checked.is_final))?;
        if let Some(acknowledgement) = checked.acknowledgement {
            return (!checked.is_final).then_some(acknowledgement.next_interval);
        }
    }
    Some(chain.values().next()?.as_ref()?.intervals.start)
}
