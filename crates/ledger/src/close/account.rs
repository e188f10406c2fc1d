//! One member's position in a close, from its own claims and the headers alone.

use super::defect::Defect;
use super::enrollment::Enrollment;
use super::evidence::{Claim, Disclosure, Evidence};
use super::unfiled::{RemainingEnergy, sum_unfiled_energy};
use super::v1_records::V1Records;
use nexbridge_settlement::{Amount, Header, Interval, Schedule};
use nexbridge_types::Manifest;
use nexbridge_types::manifest::RevisionKind;

/// A meter may count this much more than the enrolled rating, in percent.
const RATING_TOLERANCE_PERCENT: i128 = 10;
/// A reading near the boundary of a period may hold energy of the neighboring interval.
const BOUNDARY_INTERVAL_COUNT: u32 = 1;
const MS_PER_HOUR: i128 = 3_600_000;

#[derive(Debug, Default)]
pub(super) struct Account {
    /// What the member has opened, and what a retired one owes for the rest of its period.
    pub position: Amount,
    /// Its share in the intervals for which it has no known receipt.
    pub unfiled_share: Amount,
    /// The most that it can owe besides `unfiled_share`, for the intervals that it has not opened.
    pub max_unknown_picos: i128,
    /// Whether it may owe a share that `unfiled_share` lacks, because its newest receipt is unknown.
    pub is_share_unknown: bool,
    pub defect: Option<Defect>,
    /// The end of the intervals that `position` states, or 0 if it states none.
    pub stated_end: Interval,
    /// The first interval that `position` does not state, unless it states the whole period.
    pub unstated_start: Option<Interval>,
    /// The interval after the member's newest known receipt in the period, or 0.
    pub filed_end: Interval,
}

/// The part of a month that release 0.1.0 settled, if it is closed together with the first period.
pub(super) struct MigratedPart<'a> {
    pub first_interval: Interval,
    pub records: &'a V1Records<'a>,
}

/// Bounds of the magnitudes of an amount.
#[derive(Clone, Copy, Default)]
struct Limit {
    energy_mwh: i128,
    money_picos: i128,
}

impl Limit {
    fn add_span(&mut self, schedule: Schedule, power_w: i128, interval_count: u32, price: i128) {
        let duration_ms = i128::from(schedule.interval_ms) * i128::from(interval_count);
        let tolerated_mw = power_w * 10 * (100 + RATING_TOLERANCE_PERCENT);
        let energy_mwh = tolerated_mw * duration_ms / MS_PER_HOUR;
        self.energy_mwh += energy_mwh;
        self.money_picos += energy_mwh * price;
    }

    /// Takes amounts that a member has chosen, so it must not overflow.
    fn contains(self, amounts: &[Amount]) -> bool {
        let energy_mwh: i128 = amounts.iter().map(|a| i128::from(a.energy_mwh)).sum();
        let money_picos = (amounts.iter()).try_fold(0i128, |sum, a| sum.checked_add(a.money_picos));
        energy_mwh.abs() <= self.energy_mwh
            && money_picos.is_some_and(|picos| picos.unsigned_abs() <= self.money_picos as u128)
    }
}

fn compute_share(header: Option<&Header>, weight_kwh: u64) -> Amount {
    let per_kwh = header.map_or(Amount::ZERO, |header| header.totals.share_per_kwh);
    Amount {
        energy_mwh: per_kwh.energy_mwh * weight_kwh as i64,
        money_picos: per_kwh.money_picos * i128::from(weight_kwh),
    }
}

pub(super) fn count_intervals(header: &Header) -> u32 {
    header.interval - header.totals.first_interval + 1
}

/// One member in one period.
pub(super) struct PeriodTerms<'a> {
    pub manifest: &'a Manifest,
    pub enrollment: &'a Enrollment,
    /// The newest that is known.
    pub header: &'a Header,
    pub weight_kwh: u64,
    pub migrated_part: Option<&'a MigratedPart<'a>>,
    /// Whether the treasurer has audited the member, so that its statement counts as it is.
    pub is_accepted: bool,
}

impl PeriodTerms<'_> {
    fn compute_meter_limit(&self, interval_count: u32) -> Limit {
        let totals = self.header.totals;
        let price = i128::from(totals.max_energy_price.0 + totals.max_throughput_price.0);
        let schedule = Schedule::new(&self.manifest.parameters);
        let mut limit = Limit::default();
        limit.add_span(schedule, self.enrollment.rating_w, interval_count, price);
        limit
    }

    /// The most that the meter can have counted in the period's last `interval_count` intervals. A site
    /// that is down adds what it finds at its return to the interval in which it stopped.
    fn compute_unstated_limit(&self, evidence: &Evidence, interval_count: u32) -> i128 {
        let later_count = evidence
            .current_interval
            .unwrap_or(0)
            .saturating_sub(self.header.interval);
        self.compute_meter_limit(interval_count + later_count)
            .money_picos
    }

    /// Includes the part of the month that release 0.1.0 settled.
    fn get_first_interval(&self) -> Interval {
        (self.migrated_part).map_or(self.header.totals.first_interval, |part| {
            part.first_interval
        })
    }

    fn get_next_interval(&self, claim: &Claim) -> Interval {
        (claim.header).map_or(self.header.totals.first_interval, |header| {
            header.interval + 1
        })
    }

    fn find_wrong_weight(&self, claims: &[Claim]) -> Option<u32> {
        let mut weights_kwh = claims.iter().flat_map(|claim| claim.weights_kwh).flatten();
        weights_kwh
            .find(|weight_kwh| !self.is_accepted && u64::from(*weight_kwh) != self.weight_kwh)
    }

    /// Yields the interval of each rebuild of the log after the member joined.
    fn iterate_rebuild_intervals(&self) -> impl Iterator<Item = Interval> {
        let schedule = Schedule::new(&self.manifest.parameters);
        (self.manifest.revisions.iter())
            .filter(|record| {
                record.kind == RevisionKind::LogRebuild
                    && record.revision > self.enrollment.first_revision
            })
            .map(move |record| schedule.get_interval(record.time))
    }

    /// Returns the end of the intervals that `claim` states anew, if a lost log may have had receipts for them.
    fn find_lost_receipts(&self, claim: &Claim) -> Option<Interval> {
        let start = claim.chain_start.filter(|_| !self.is_accepted)?;
        // A continuation has `sample_interval == filing_interval`. A rebuilt log would have started the
        // receipts of a member that joined during this period with the period's first interval.
        let is_opening_original = self.enrollment.first_revision > self.header.weight_revision
            && start.sample_interval < start.filing_interval
            && start.first_interval > self.header.totals.first_interval;
        (self.iterate_rebuild_intervals())
            .filter(|interval| {
                start.first_interval < *interval && *interval <= start.filing_interval
            })
            .map(|interval| interval.min(start.sample_interval))
            .max()
            .filter(|interval| {
                *interval > self.header.totals.first_interval && !is_opening_original
            })
    }

    /// Whether the gateways have shown that no receipt of the period follows `newest`.
    fn is_newest_in_log(&self, evidence: &Evidence, newest: &Claim) -> bool {
        let follows_rebuilds = || {
            let rebuild_interval = self.iterate_rebuild_intervals().max();
            rebuild_interval.is_some_and(|interval| self.get_next_interval(newest) > interval)
        };
        (self.enrollment).is_log_complete(self.manifest, self.header, evidence)
            || (evidence.has_log
                && (self.is_accepted || newest.header.is_some() && follows_rebuilds()))
    }

    fn find_migrated_amounts(&self, evidence: &Evidence) -> Result<[Amount; 2], Defect> {
        let site = self.enrollment.site;
        match self.migrated_part {
            Some(part) if self.weight_kwh > 0 || part.records.has_site(site) => (part.records)
                .find_migrated_amounts(self.manifest, evidence, site, self.is_accepted),
            _ => Ok([Amount::ZERO; 2]),
        }
    }

    /// Whether a neighbor's file shows a receipt that follows `newest`, and that no other evidence has.
    fn has_unknown_receipt(&self, evidence: &Evidence, newest: &Claim) -> bool {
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
    fn find_remaining_energy(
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

    /// A version 1 position is the member's own energy minus its share of the whole fleet's.
    fn extend_limit_to_v1(&self, limit: &mut Limit, part: &MigratedPart) {
        let parameters = &self.manifest.parameters;
        let share_w = i128::from(parameters.total_rating.0) * i128::from(self.weight_kwh)
            / i128::from(self.header.total_weight_kwh.max(1));
        limit.add_span(
            Schedule::new(parameters),
            self.enrollment.rating_w + share_w,
            (self.header.totals.first_interval).saturating_sub(part.first_interval),
            parameters.tariff_micros_per_kwh.abs().into(),
        );
    }
}

impl Account {
    pub fn add_defect(&mut self, defect: Defect) {
        self.defect = self.defect.max(Some(defect));
    }

    /// A forced close bills `unfiled_share` too.
    pub fn compute_position_picos(&self, is_forced: bool) -> i128 {
        let share_picos = self.unfiled_share.money_picos;
        self.position.money_picos - if is_forced { share_picos } else { 0 }
    }

    /// `is_share_billed` says whether the position already includes `unfiled_share`.
    pub fn compute_max_owed(&self, is_share_billed: bool) -> i128 {
        let share_picos = self.unfiled_share.money_picos;
        self.max_unknown_picos + if is_share_billed { 0 } else { share_picos }
    }

    fn set_stated_end(&mut self, terms: &PeriodTerms, end: Interval) {
        if end > terms.get_first_interval() {
            self.stated_end = end;
        }
        if end <= terms.header.interval || !terms.header.is_period_end {
            self.unstated_start = Some(end);
        }
    }

    pub fn add_period(&mut self, terms: &PeriodTerms, evidence: &Evidence) {
        let (enrollment, header) = (terms.enrollment, terms.header);
        let migrated = terms.find_migrated_amounts(evidence);
        if !enrollment.takes_part(terms.manifest, header, evidence) {
            match migrated {
                Ok([saved, _]) if saved == Amount::ZERO => {}
                Ok([saved, _]) => {
                    self.position += saved;
                    self.stated_end = header.totals.first_interval;
                }
                Err(defect) => {
                    self.add_defect(defect);
                    self.unstated_start = Some(terms.get_first_interval());
                }
            }
            return;
        }
        let mut claims = evidence.list_claims(enrollment.site, header.period);
        if claims.is_empty() && evidence.is_unmigrated(enrollment.site) {
            // A site moves no power before its opening receipt.
            claims.push(Claim {
                disclosure: Disclosure::Opened,
                is_final: enrollment.removal_revision.is_some()
                    && enrollment.is_log_complete(terms.manifest, header, evidence),
                ..Claim::default()
            });
        }
        let newest = claims.last().copied().unwrap_or_default();
        self.filed_end = newest.header.map_or(0, |header| header.interval + 1);
        let stated = claims
            .iter()
            .rfind(|claim| claim.disclosure != Disclosure::Absent);
        let claim = stated.copied().unwrap_or_default();
        let [stated_share, filed_share, whole_share] =
            [claim.header.as_ref(), newest.header.as_ref(), Some(header)]
                .map(|header| compute_share(header, terms.weight_kwh));
        let remaining = terms.find_remaining_energy(evidence, &claim, &newest);
        let [v1_saved, v1_omitted] = migrated.unwrap_or_default();
        let opened = [
            claim.net,
            remaining.unwrap_or_default().amount,
            v1_saved,
            v1_omitted,
        ];
        let rejection = match (claim.disclosure, migrated) {
            (Disclosure::Absent, _) => Some(Defect::Missing),
            (Disclosure::Contradicted, _) => Some(Defect::Contradicted),
            (Disclosure::Opened, Err(defect)) => Some(defect),
            (Disclosure::Opened, Ok(_)) => (!is_within_rating(terms, opened, stated_share))
                .then_some(Defect::BeyondRating)
                .or(terms.find_wrong_weight(&claims).map(Defect::WrongWeight))
                .or(terms.find_lost_receipts(&claim).map(Defect::LostReceipts)),
        };
        let Some(defect) = rejection.or(remaining.err()) else {
            self.position += opened.into_iter().sum::<Amount>() - (whole_share - stated_share);
            let remaining = remaining.unwrap_or_default();
            self.set_stated_end(terms, remaining.certain_end.unwrap_or(header.interval + 1));
            if let Some((defect, amount)) = remaining.uncertain {
                self.add_defect(defect);
                self.max_unknown_picos += (-amount.money_picos).max(0);
            }
            return;
        };
        self.add_defect(defect);
        if rejection.is_none() {
            self.position += opened.into_iter().sum();
            self.set_stated_end(terms, terms.get_next_interval(&claim));
            let remaining_count = header.interval + 1 - terms.get_next_interval(&claim);
            self.max_unknown_picos += terms.compute_unstated_limit(evidence, remaining_count)
                + (filed_share - stated_share).money_picos;
        } else {
            self.set_stated_end(terms, terms.get_first_interval());
            let limit_picos = terms.compute_unstated_limit(evidence, count_intervals(header))
                + filed_share.money_picos;
            let max_picos = MAX_ACCEPTED.money_picos;
            let stated_picos = opened.map(|amount| amount.money_picos.clamp(-max_picos, max_picos));
            self.max_unknown_picos += limit_picos.max(-stated_picos.iter().sum::<i128>());
        }
        let unfiled_share = whole_share - filed_share;
        if terms.is_newest_in_log(evidence, &newest)
            || (stated.is_some() && !terms.has_unknown_receipt(evidence, &newest))
        {
            self.unfiled_share += unfiled_share;
        } else {
            self.max_unknown_picos += unfiled_share.money_picos;
            self.is_share_unknown = unfiled_share != Amount::ZERO;
        }
    }
}

/// A position plus its share is what the member claims to have metered.
fn is_within_rating(terms: &PeriodTerms, opened: [Amount; 4], covered_share: Amount) -> bool {
    let mut limit =
        terms.compute_meter_limit(count_intervals(terms.header) + BOUNDARY_INTERVAL_COUNT);
    if let Some(part) = terms.migrated_part {
        terms.extend_limit_to_v1(&mut limit, part);
        // A version 1 statement has no energy that would cancel the masks in the opening balance.
        limit.energy_mwh = MAX_ACCEPTED.energy_mwh;
    }
    if terms.is_accepted {
        limit = MAX_ACCEPTED;
    }
    limit.contains(&[&opened[..], &[covered_share]].concat())
        && opened
            .iter()
            .all(|amount| MAX_ACCEPTED.contains(&[*amount]))
}

/// A thousand terawatt-hours and 10^15 currency units, below which no sum of a close overflows.
const MAX_ACCEPTED: Limit = Limit {
    energy_mwh: 10i128.pow(18),
    money_picos: 10i128.pow(27),
};
