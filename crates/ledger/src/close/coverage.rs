//! Whether the known periods account for every interval that a close covers.

use super::{CloseOptions, Evidence};
use nexbridge_settlement::{Header, Interval};
use nexbridge_types::FleetParameters;

#[derive(Default)]
pub(super) struct Coverage {
    /// No amount is final while there is any.
    pub gaps: Vec<String>,
    /// Names the end of a month that is unfinished.
    pub note: Option<String>,
}

/// `headers` are the newest of the periods in the close, in order.
pub(super) fn check_coverage(
    parameters: &FleetParameters,
    evidence: &Evidence,
    headers: &[&Header],
    options: &CloseOptions,
) -> Coverage {
    let mut coverage = Coverage::default();
    let (Some(first), Some(last)) = (headers.first(), headers.last()) else {
        return coverage;
    };
    let mut next_interval = match options.period {
        None => find_first_interval(parameters, evidence, first, *options.intervals.start()),
        Some(_) => first.totals.first_interval,
    };
    for header in headers {
        if next_interval < header.totals.first_interval {
            let last_interval = header.totals.first_interval - 1;
            coverage
                .gaps
                .push(describe_gap(&format!("{next_interval} to {last_interval}")));
        }
        next_interval = header.interval + 1;
    }
    if last.is_period_end && (options.period.is_some() || next_interval > *options.intervals.end())
    {
        return coverage;
    }
    let open_period = last.period + u32::from(last.is_period_end);
    let has_ended = evidence.find_newest_period() > Some(open_period);
    let has_month_ended = evidence.current_interval > Some(*options.intervals.end());
    if has_ended || (last.is_period_end && has_month_ended) {
        coverage
            .gaps
            .push(describe_gap(&format!("from {next_interval} on")));
    } else if last.is_period_end && !evidence.omitted_headers.contains_key(&open_period) {
        coverage.note = Some(format!(
            "period {open_period}: ignored, because no statement or header covers it"
        ));
    } else if !last.is_period_end {
        coverage.note = Some(format!(
            "period {open_period} has not ended, so every amount is provisional; --period closes an ended one alone"
        ));
    }
    coverage
}

fn describe_gap(intervals: &str) -> String {
    format!(
        "no statement covers the intervals {intervals}; close again once the gateways have them, or pass the members' files"
    )
}

/// Returns where the month's first period starts, or a lower bound if `first` may not be that period.
fn find_first_interval(
    parameters: &FleetParameters,
    evidence: &Evidence,
    first: &Header,
    month_start: Interval,
) -> Interval {
    let first_interval = first.totals.first_interval;
    let Some(previous_period) = first.period.checked_sub(1) else {
        return first_interval;
    };
    let is_first = match evidence.find_period_header(previous_period) {
        Some(previous) => previous.totals.first_interval < month_start,
        // The files of release 0.2.0 have no header of the period that crosses the month's start.
        None => {
            !evidence.has_log
                && !evidence.has_supplement
                && (parameters.period_interval_count)
                    .is_some_and(|count| first_interval - month_start < count.get())
        }
    };
    if is_first {
        first_interval
    } else {
        month_start
    }
}
