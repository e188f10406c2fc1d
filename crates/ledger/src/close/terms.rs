//! What the manifest and the headers determine about one member in one period.

use super::claim::Claim;
use super::defect::Defect;
use super::enrollment::Enrollment;
use super::evidence::Evidence;
use super::v1_records::V1Records;
use nexbridge_settlement::{Amount, Header, Interval, Schedule};
use nexbridge_types::Manifest;
use nexbridge_types::manifest::RevisionKind;

/// A meter may count this much more than the enrolled rating, in percent.
const RATING_TOLERANCE_PERCENT: i128 = 10;
const MS_PER_HOUR: i128 = 3_600_000;

/// The part of a month that release 0.1.0 settled, if it is closed together with the first period.
pub(super) struct MigratedPart<'a> {
    pub first_interval: Interval,
    pub records: &'a V1Records<'a>,
}

/// Bounds of the magnitudes of an amount.
#[derive(Clone, Copy, Default)]
pub(super) struct Limit {
    pub energy_mwh: i128,
    pub money_picos: i128,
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
    pub fn contains(self, amounts: &[Amount]) -> bool {
        let energy_mwh: i128 = amounts.iter().map(|a| i128::from(a.energy_mwh)).sum();
        let money_picos = (amounts.iter()).try_fold(0i128, |sum, a| sum.checked_add(a.money_picos));
        energy_mwh.abs() <= self.energy_mwh
            && money_picos.is_some_and(|picos| picos.unsigned_abs() <= self.money_picos as u128)
    }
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
    pub fn compute_meter_limit(&self, interval_count: u32) -> Limit {
        let totals = self.header.totals;
        let price = i128::from(totals.max_energy_price.0 + totals.max_throughput_price.0);
        let schedule = Schedule::new(&self.manifest.parameters);
        let mut limit = Limit::default();
        limit.add_span(schedule, self.enrollment.rating_w, interval_count, price);
        limit
    }

    /// The most that the meter can have counted in the period's last `interval_count` intervals. A site
    /// that is down adds what it finds at its return to the interval in which it stopped.
    pub fn compute_unstated_limit(&self, evidence: &Evidence, interval_count: u32) -> i128 {
        let later_count = evidence
            .current_interval
            .unwrap_or(0)
            .saturating_sub(self.header.interval);
        self.compute_meter_limit(interval_count + later_count)
            .money_picos
    }

    /// Includes the part of the month that release 0.1.0 settled.
    pub fn get_first_interval(&self) -> Interval {
        (self.migrated_part).map_or(self.header.totals.first_interval, |part| {
            part.first_interval
        })
    }

    pub fn get_next_interval(&self, claim: &Claim) -> Interval {
        (claim.header).map_or(self.header.totals.first_interval, |header| {
            header.interval + 1
        })
    }

    pub fn find_wrong_weight(&self, claims: &[Claim]) -> Option<u32> {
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
    pub fn find_lost_receipts(&self, claim: &Claim) -> Option<Interval> {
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
    pub fn is_newest_in_log(&self, evidence: &Evidence, newest: &Claim) -> bool {
        let follows_rebuilds = || {
            let rebuild_interval = self.iterate_rebuild_intervals().max();
            rebuild_interval.is_some_and(|interval| self.get_next_interval(newest) > interval)
        };
        (self.enrollment).is_log_complete(self.manifest, self.header, evidence)
            || (evidence.has_log
                && (self.is_accepted || newest.header.is_some() && follows_rebuilds()))
    }

    pub fn find_migrated_amounts(&self, evidence: &Evidence) -> Result<[Amount; 2], Defect> {
        let site = self.enrollment.site;
        match self.migrated_part {
            Some(part) if self.weight_kwh > 0 || part.records.has_site(site) => (part.records)
                .find_migrated_amounts(self.manifest, evidence, site, self.is_accepted),
            _ => Ok([Amount::ZERO; 2]),
        }
    }

    /// A version 1 position is the member's own energy minus its share of the whole fleet's.
    pub fn extend_limit_to_v1(&self, limit: &mut Limit, part: &MigratedPart) {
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
