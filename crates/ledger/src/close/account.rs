//! One member's position in a close, from its own claims and the headers alone.

use super::evidence::{Claim, Disclosure, Evidence};
use nexbridge_settlement::{Amount, Header, Interval, Schedule};
use nexbridge_types::{Manifest, Member, NodeId};

/// A meter may count this much more than the enrolled rating, in percent.
const RATING_TOLERANCE_PERCENT: i128 = 10;
/// A reading near the boundary of a period may hold energy of the neighboring interval.
const BOUNDARY_INTERVAL_COUNT: u32 = 1;
const MS_PER_HOUR: i128 = 3_600_000;

/// Why a member's position is not its final one. The order is that of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Defect {
    /// Its statement ends before that of another member or the gateways' log.
    Behind,
    /// Its version 1 statement and a neighbor's differ on their link.
    LinkMismatch,
    Missing,
    Contradicted,
    BeyondRating,
    WithheldOnRequest,
}

#[derive(Debug, Default)]
pub(super) struct Account {
    /// What the member has opened, and what a retired one owes for the rest of its period.
    pub position: Amount,
    /// Its share in the intervals for which it has no known receipt.
    pub unfiled_share: Amount,
    /// The most that it can owe besides `unfiled_share`, for the intervals that it has not opened.
    pub max_unknown_picos: i128,
    pub defect: Option<Defect>,
}

/// What the manifest says of one member, now or earlier.
pub(super) struct Enrollment {
    pub site: NodeId,
    /// The largest that it has had.
    rating_w: i128,
    first_revision: u64,
    is_retiring: bool,
    is_removed: bool,
}

impl Enrollment {
    pub fn new(manifest: &Manifest, site: NodeId, former_entries: &[&Member]) -> Self {
        let member = manifest.find_member(site);
        let entries = former_entries.iter().copied().chain(member);
        let first_revision = entries.clone().map(Member::get_first_revision).min();
        let ratings = entries.map(|entry| entry.nameplate.get_rating().0);
        Self {
            site,
            rating_w: ratings.max().unwrap_or(0).into(),
            first_revision: first_revision.unwrap_or(0),
            is_retiring: member.is_none_or(|member| member.is_retiring),
            is_removed: member.is_none(),
        }
    }

    /// Whether the close needs this member's statement for the period of `header`. One that has joined
    /// during the period has no weight, but may have moved energy unless the gateways know no receipt.
    pub fn takes_part(&self, manifest: &Manifest, header: &Header, evidence: &Evidence) -> bool {
        let has_joined = self.first_revision > header.weight_revision
            && (!header.is_period_end || self.first_revision <= header.next_weight_revision);
        manifest.get_weight_kwh(self.site, header.weight_revision) > 0
            || evidence.claims.contains_key(&(self.site, header.period))
            || (has_joined && !evidence.has_log)
    }
}

/// The part of a month that release 0.1.0 settled, if it is closed together with the first period.
pub(super) struct MigratedPart {
    pub first_interval: Interval,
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
    pub migrated_part: Option<&'a MigratedPart>,
    /// Whether the treasurer has audited the member, so that its rating does not limit it.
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

    /// `is_share_billed` says whether the position already includes `unfiled_share`.
    pub fn compute_max_owed(&self, is_share_billed: bool) -> i128 {
        let share_picos = self.unfiled_share.money_picos;
        self.max_unknown_picos + if is_share_billed { 0 } else { share_picos }
    }

    pub fn add_period(&mut self, terms: &PeriodTerms, evidence: &Evidence) {
        let (enrollment, header) = (terms.enrollment, terms.header);
        let site = enrollment.site;
        let claim = evidence.claims.get(&(site, header.period));
        let v1_statement = terms.migrated_part.and(evidence.v1_statements.get(&site));
        let v1_amount = Amount {
            energy_mwh: 0,
            money_picos: v1_statement.map_or(0, |statement| statement.sum_picos()),
        };
        if !enrollment.takes_part(terms.manifest, header, evidence) {
            self.position += v1_amount;
            return;
        }
        let is_filing_known = claim.is_some() || evidence.has_log;
        let claim = claim.copied().unwrap_or_default();
        let covered_count = claim.header.as_ref().map_or(0, count_intervals);
        let covered_share = compute_share(claim.header.as_ref(), terms.weight_kwh);
        let remaining_share = compute_share(Some(header), terms.weight_kwh) - covered_share;
        let lacks_v1_statement =
            terms.migrated_part.is_some() && terms.weight_kwh > 0 && v1_statement.is_none();
        let unfiled = claim.unfiled.filter(|_| enrollment.is_removed);
        let opened = [claim.net, unfiled.unwrap_or_default(), v1_amount];
        let defect = match claim.disclosure {
            Disclosure::Absent => Some(Defect::Missing),
            Disclosure::Contradicted => Some(Defect::Contradicted),
            Disclosure::Opened if lacks_v1_statement => Some(Defect::Missing),
            Disclosure::Opened if !is_within_rating(terms, opened, covered_share) => {
                Some(Defect::BeyondRating)
            }
            Disclosure::Opened => None,
        };
        if let Some(defect) = defect {
            self.add_defect(defect);
            self.max_unknown_picos += terms
                .compute_meter_limit(count_intervals(header))
                .money_picos;
            self.max_unknown_picos += covered_share.money_picos;
            if is_filing_known {
                self.unfiled_share += remaining_share;
            } else {
                self.max_unknown_picos += remaining_share.money_picos;
            }
            return;
        }
        self.position += opened.into_iter().sum();
        let remaining_count = count_intervals(header) - covered_count;
        if remaining_count == 0 || has_stopped_for_good(enrollment, &claim) {
            self.position -= remaining_share;
        } else {
            self.add_defect(Defect::Behind);
            self.unfiled_share += remaining_share;
            self.max_unknown_picos += terms.compute_meter_limit(remaining_count).money_picos;
        }
    }
}

fn has_stopped_for_good(enrollment: &Enrollment, claim: &Claim) -> bool {
    (enrollment.is_retiring && claim.is_final) || (enrollment.is_removed && claim.unfiled.is_some())
}

/// A position plus its share is what the member claims to have metered.
fn is_within_rating(terms: &PeriodTerms, opened: [Amount; 3], covered_share: Amount) -> bool {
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
