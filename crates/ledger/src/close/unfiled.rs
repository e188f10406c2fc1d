//! Prices the energy that a member could not file before it was removed.

use super::claim::Claim;
use super::defect::Defect;
use super::evidence::Evidence;
use super::terms::PeriodTerms;
use crate::supplement::UnfiledSpan;
use nexbridge_settlement::{Amount, Interval, Registers, Schedule};

/// What is known of the value of a member's energy after its last stated receipt.
#[derive(Clone, Copy, Default)]
pub(super) struct RemainingEnergy {
    pub amount: Amount,
    /// The value beyond `amount` of energy that may follow the removal, and the reason.
    pub uncertain: Option<(Defect, Amount)>,
    /// The end of the intervals that `amount` states, if there is such energy.
    pub certain_end: Option<Interval>,
}

impl PeriodTerms<'_> {
    /// Whether a neighbor's file shows a receipt that follows `newest`, and that no other evidence has.
    pub fn has_unknown_receipt(&self, evidence: &Evidence, newest: &Claim) -> bool {
        let site = self.enrollment.site;
        let ledger_end = evidence
            .ledger_ends
            .get(&site)
            .map_or(0, |end| end.next_interval);
        !self
            .enrollment
            .is_log_complete(self.manifest, self.header, evidence)
            && evidence.has_link_record_from(site, self.get_next_interval(newest).max(ledger_end))
    }

    /// Returns the value of the member's energy from the end of `claim` to that of the period, or why it is unknown.
    pub fn find_remaining_energy(
        &self,
        evidence: &Evidence,
        claim: &Claim,
        newest: &Claim,
    ) -> Result<RemainingEnergy, Defect> {
        let (enrollment, next_interval) = (self.enrollment, self.get_next_interval(claim));
        if next_interval > self.header.interval {
            return Ok(RemainingEnergy::default());
        }
        if claim.sequence < newest.sequence || self.has_unknown_receipt(evidence, newest) {
            return Err(Defect::Outdated(next_interval));
        }
        if enrollment.is_retiring && claim.is_final {
            return Ok(RemainingEnergy::default());
        }
        // A member files that energy itself when it returns.
        let removal_revision = enrollment
            .removal_revision
            .ok_or(Defect::Behind(next_interval))?;
        match (evidence.ledger_ends.get(&enrollment.site), claim.unfiled) {
            (Some(end), _) if claim.header.is_none() || end.next_interval >= next_interval => {
                // The receipt that the file lacks may be of an earlier period.
                if evidence.get_next_interval(enrollment.site) > end.next_interval
                    || evidence.has_link_record_from(enrollment.site, end.next_interval)
                {
                    return Err(Defect::Outdated(end.next_interval));
                }
                sum_unfiled_energy(
                    self,
                    evidence,
                    &end.unfiled,
                    next_interval,
                    removal_revision,
                )
            }
            (_, Some(amount)) if amount == Amount::ZERO || self.is_accepted => {
                Ok(RemainingEnergy {
                    amount,
                    ..RemainingEnergy::default()
                })
            }
            (_, Some(_)) => Err(Defect::UnverifiedPrice),
            (_, None) => Err(Defect::Behind(next_interval)),
        }
    }
}

/// Returns the value of the `spans` from `first_interval` to the end of the period, without any share.
/// The membership ends with the interval in which `removal_revision` was published, and not before the
/// one after its last receipt. Release 0.2.0 dated no removal.
fn sum_unfiled_energy(
    terms: &PeriodTerms,
    evidence: &Evidence,
    spans: &[UnfiledSpan],
    first_interval: Interval,
    removal_revision: u64,
) -> Result<RemainingEnergy, Defect> {
    let site = terms.enrollment.site;
    let schedule = Schedule::new(&terms.manifest.parameters);
    let removal_time = terms.manifest.find_publication_time(removal_revision);
    let removal_interval = removal_time
        .map_or(Interval::MAX, |time| schedule.get_interval(time))
        .max(evidence.get_next_interval(site));
    let last_interval = terms.header.interval.min(removal_interval);
    let last_certain_interval =
        removal_time.map_or(evidence.get_next_interval(site), |_| removal_interval);
    let get_header = |interval| {
        evidence
            .interval_headers
            .get(&interval)
            .ok_or(Defect::UnknownPrice(interval))
    };
    // A restarted site adds what it finds to the interval in which it stopped. Any other reading
    // ends within the next interval.
    let is_read_after_removal = |span: &UnfiledSpan| {
        schedule.get_interval(span.end_time) > last_certain_interval.saturating_add(1)
    };
    let mut sum = RemainingEnergy::default();
    for span in spans {
        let (start, end) = span.intervals.clone().into_inner();
        if end < first_interval || start > last_interval {
            continue;
        }
        let is_extended = is_read_after_removal(span);
        let is_undated = removal_time.is_none() && (is_extended || end > last_certain_interval);
        let is_divided = if is_undated {
            terms.is_accepted || start > last_certain_interval || start == end
        } else {
            !is_extended || start == end
        };
        if start < first_interval || end > last_interval || !is_divided {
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
        let mut certain = span.metered;
        if is_undated && start > last_certain_interval && !terms.is_accepted {
            certain = Registers::default();
        } else if is_extended && !terms.is_accepted {
            certain = (evidence.unfiled_spans[&site].iter())
                .filter(|other| other.intervals == span.intervals && !is_read_after_removal(other))
                .max_by_key(|other| other.end_time)
                .map_or(Registers::default(), |other| other.metered);
        }
        sum.amount += header.compute_position(0, certain).amount;
        if certain != span.metered {
            let defect = if is_undated {
                Defect::UndatedRemoval(start)
            } else {
                Defect::ExtendedReading(start)
            };
            sum.certain_end
                .get_or_insert(start + u32::from(certain != Registers::default()));
            let (_, amount) = sum.uncertain.get_or_insert((defect, Amount::ZERO));
            *amount += header.compute_position(0, span.metered - certain).amount;
        }
    }
    Ok(sum)
}
