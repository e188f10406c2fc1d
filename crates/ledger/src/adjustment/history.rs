//! Reads a ledger's intervals together with their adjustments, which are in later receipts.

use crate::database::LedgerReader;
use crate::error::LedgerError;
use nexbridge_settlement::{AdjustmentError, History, Interval, Sequence};
use std::ops::RangeInclusive;

pub struct AdjustedLedger {
    pub history: History,
    /// The selected receipts whose adjustments fail their check, each with the interval in which it is billed.
    pub problems: Vec<(Sequence, Interval, AdjustmentError)>,
}

/// The history has `intervals`, the adjustments of the receipts up to `last_interval`, and the earlier intervals that
/// these or the adjustments in the receipts of `intervals` depend on.
pub fn read_adjusted_ledger(
    reader: &LedgerReader,
    intervals: &RangeInclusive<Interval>,
    last_interval: Interval,
) -> Result<AdjustedLedger, LedgerError> {
    let mut first_interval = *intervals.start();
    loop {
        let (mut history, mut problems) = (History::default(), Vec::new());
        let mut needed_interval = first_interval;
        reader.visit_entries(&(first_interval..=last_interval), |entries| {
            for opened in entries {
                let is_selected = intervals.contains(&opened.interval);
                for adjustment in opened.list_adjustments() {
                    if is_selected || adjustment.intervals.end > first_interval {
                        needed_interval = needed_interval.min(adjustment.intervals.start);
                    }
                }
                if let Err(error) = history.add_entry(&opened.entry, &opened.statement)
                    && is_selected
                {
                    problems.push((opened.entry.get_sequence(), opened.interval, error));
                }
            }
        })?;
        if needed_interval == first_interval {
            return Ok(AdjustedLedger { history, problems });
        }
        first_interval = needed_interval;
    }
}
