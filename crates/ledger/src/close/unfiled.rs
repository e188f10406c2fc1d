//! Prices the energy that a member could not file before it was removed.

use super::account::PeriodTerms;
use super::defect::Defect;
use super::evidence::Evidence;
use crate::supplement::UnfiledSpan;
use nexbridge_settlement::{Amount, Interval, Schedule};

/// Returns the value of the `spans` from `first_interval` to the end of the period, without any share.
/// The membership ends with the interval in which `removal_revision` was signed.
pub(super) fn sum_unfiled_energy(
    terms: &PeriodTerms,
    evidence: &Evidence,
    spans: &[UnfiledSpan],
    first_interval: Interval,
    removal_revision: u64,
) -> Result<Amount, Defect> {
    let schedule = Schedule::new(&terms.manifest.parameters);
    let removal_time = terms.manifest.find_revision_time(removal_revision);
    let removal_interval = removal_time.map_or(Interval::MAX, |time| schedule.get_interval(time));
    let last_interval = terms.header.interval.min(removal_interval);
    let get_header = |interval| {
        evidence
            .interval_headers
            .get(&interval)
            .ok_or(Defect::UnknownPrice(interval))
    };
    let mut sum = Amount::ZERO;
    for span in spans {
        let (start, end) = span.intervals.clone().into_inner();
        if end < first_interval || start > last_interval {
            continue;
        }
        // A restarted site adds what it finds to the interval in which it stopped. Any other reading
        // ends within the next interval.
        let is_read_after_removal =
            schedule.get_interval(span.end_time) > removal_interval.saturating_add(1);
        if is_read_after_removal && start == end {
            continue;
        }
        if start < first_interval || end > last_interval || is_read_after_removal {
            return Err(Defect::UndividedEnergy);
        }
        let header = get_header(start)?;
        for interval in start..=end {
            let other = get_header(interval)?;
            if (other.energy_price, other.throughput_price)
                != (header.energy_price, header.throughput_price)
            {
                return Err(Defect::UndividedEnergy);
            }
        }
        sum += header.compute_position(0, span.metered).amount;
    }
    Ok(sum)
}
