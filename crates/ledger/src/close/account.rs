//! One member's position in a close, from its own claims and the headers alone.

use super::approvals::list_filed_requests;
use super::claim::{Claim, Disclosure};
use super::defect::Defect;
use super::evidence::Evidence;
use super::terms::{Limit, PeriodTerms};
use nexbridge_settlement::{AdjustmentRequest, Amount, Header, Interval, Period};

/// A reading near the boundary of a period may hold energy of the neighboring interval.
const BOUNDARY_INTERVAL_COUNT: u32 = 1;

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
    /// The approved adjustments that the member's amount includes.
    pub approved_requests: Vec<AdjustmentRequest>,
}

/// The members' accounts of a period, or of a month of release 0.1.0.
pub(super) struct Part {
    pub period: Option<Period>,
    /// By member, like `accounts`.
    pub weights_kwh: Vec<u64>,
    /// Weight times intervals, by which the operator's payment is divided.
    pub payment_weights: Vec<u64>,
    pub accounts: Vec<Account>,
    pub has_ended: bool,
    /// The interval after the last known one, or 0 in a month of release 0.1.0.
    pub end_interval: Interval,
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
        let requests = list_filed_requests(evidence, enrollment.site, &claim);
        let unknown_approval = requests
            .as_ref()
            .err()
            .copied()
            .filter(|_| !terms.is_accepted);
        self.approved_requests = requests.unwrap_or_default();
        let approved: Amount = self
            .approved_requests
            .iter()
            .map(|request| request.amount)
            .sum();
        let rejection = match (claim.disclosure, migrated) {
            (Disclosure::Absent, _) => Some(Defect::Missing),
            (Disclosure::Contradicted, _) => Some(Defect::Contradicted),
            (Disclosure::Opened, Err(defect)) => Some(defect),
            (Disclosure::Opened, Ok(_)) => unknown_approval
                .or((!is_within_rating(terms, opened, stated_share - approved))
                    .then_some(Defect::BeyondRating))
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

/// A position plus its share, and without the approved adjustments, is what the member claims to have metered.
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
