//! A gateway's schedule of censuses, and the check of their results.

use crate::census::Census;
use crate::link_monitor::LinkFault;
use crate::message::{Query, SiteReport, SiteState, Summary};
use nexbridge_types::{Energy, FleetParameters, FleetTime, Instant, NodeId, Power, RoundReport};
use std::collections::BTreeMap;
use std::time::Duration;

const SUMMARY_PERIOD: Duration = Duration::from_secs(30);
/// A listing waits for unchanged totals, so that it does not compete with the recovery from a fault.
const STABLE_DURATION: Duration = Duration::from_secs(2);
/// The longest wait for unchanged totals, and the shortest spacing of summaries.
const MAX_DELAY: Duration = Duration::from_secs(10);
/// By itself, a change of the capacity in service or of the unmetered ratings counts only at a multiple of this fleet time. The time
/// at which a faulty battery is found depends on its charge level, and a wiretap sees a census start.
pub(super) const SERVICE_SAMPLE_PERIOD_MS: u64 = 10_000;
/// The forwarding period grows with the fleet, so that a census adds about the same datagram rate at any size.
/// See `journal/background-load.md`.
const FORWARDING_PERIOD_PER_SITE: Duration = Duration::from_micros(125);
/// Bounds the sum of the forwarding periods across the mesh.
const MAX_FORWARDING_DELAY: Duration = Duration::from_secs(4);

#[derive(Clone, Debug)]
pub struct CensusResult {
    /// The interval that `summary.saved_site_count` refers to.
    pub interval: Option<u64>,
    pub summary: Summary,
    /// Every reachable site, and their offline neighbors. `None` means unchanged.
    pub sites: Option<BTreeMap<NodeId, SiteReport>>,
    /// When the totals first differed from the previous list. `None` for the first list.
    pub changed_at: Option<FleetTime>,
    /// What the reachable nodes report of their links.
    pub link_faults: Vec<LinkFault>,
}

/// Receives the results on the node's thread, so it must not block.
pub type CensusHandler = Box<dyn FnMut(CensusResult) + Send>;

/// The totals of a round that change when a site changes its state.
type Totals = (u32, Energy, Energy, Power);

pub(super) struct Collector {
    pub gateway_index: u8,
    parameters: FleetParameters,
    settlement_delay: Duration,
    handler: CensusHandler,
    totals: Totals,
    totals_changed_at: Instant,
    /// Whether a round since the newest sample has had other totals. Two sites may have swapped their states.
    has_unsampled_change: bool,
    /// Since when the list may be outdated, not counting changes before the running census.
    outdated_since: Option<(Instant, FleetTime)>,
    /// The `outdated_since` that the running listing addresses.
    listing_cause: Option<(Instant, FleetTime)>,
    listed_digest: Option<u64>,
    /// The start of the newest census and its interval.
    newest_start: (Instant, Option<u64>),
    /// The lowest site count of the rounds since then.
    lowest_site_count: u32,
    /// Whether one of those rounds had fewer sites than its predecessor.
    has_lost_site: bool,
    /// What the previous listing collected.
    collected_sites: BTreeMap<NodeId, SiteReport>,
    fleet_time: FleetTime,
    /// The first of the consecutive rounds that had neither a site nor a fleet time.
    empty_since: Option<Instant>,
}

impl Collector {
    pub fn new(
        gateway_index: u8,
        parameters: FleetParameters,
        settlement_delay: Duration,
        handler: CensusHandler,
    ) -> Self {
        Self {
            gateway_index,
            parameters,
            settlement_delay,
            handler,
            totals: (u32::MAX, Energy::ZERO, Energy::ZERO, Power::ZERO),
            totals_changed_at: Instant(0),
            has_unsampled_change: false,
            outdated_since: None,
            listing_cause: None,
            listed_digest: None,
            newest_start: (Instant(0), None),
            lowest_site_count: 0,
            has_lost_site: false,
            collected_sites: BTreeMap::new(),
            fleet_time: FleetTime(0),
            empty_since: None,
        }
    }

    /// Adding, retiring or rerating an unreachable site changes the outages but no round's totals.
    pub fn handle_parameters(&mut self, now: Instant, parameters: FleetParameters) {
        self.parameters = parameters;
        if self.listed_digest.is_some() {
            // The listing waits as for a change of the totals, so that a joining site is in service.
            self.totals_changed_at = now;
            self.mark_outdated(now);
        }
    }

    /// Returns the query of the census to start now, if one is due and none is running.
    pub fn handle_round(
        &mut self,
        now: Instant,
        report: &RoundReport,
        is_running: bool,
    ) -> Option<Query> {
        if report.site_count == 0 && report.fleet_time.is_none() {
            self.handle_empty_round(now);
        } else {
            self.empty_since = None;
        }
        let previous_time = std::mem::replace(&mut self.fleet_time, report.fleet_time?);
        let totals = (
            report.site_count,
            report.reachable_capacity,
            report.in_service_capacity,
            report.unmetered_rating,
        );
        self.has_lost_site |= report.site_count < self.totals.0;
        let is_sampled = (totals.0, totals.1) != (self.totals.0, self.totals.1)
            || self.outdated_since.is_some()
            || previous_time.0 / SERVICE_SAMPLE_PERIOD_MS
                != self.fleet_time.0 / SERVICE_SAMPLE_PERIOD_MS;
        self.has_unsampled_change |= totals != self.totals;
        if is_sampled && std::mem::take(&mut self.has_unsampled_change) {
            (self.totals, self.totals_changed_at) = (totals, now);
            self.mark_outdated(now);
        }
        self.lowest_site_count = self.lowest_site_count.min(report.site_count);
        if is_running {
            return None;
        }
        // A listing that timed out or was rejected has left its cause behind.
        self.outdated_since = self.listing_cause.take().or(self.outdated_since);
        let interval = self.get_due_interval();
        let idle_duration = now - self.newest_start.0;
        let is_due = match self.outdated_since {
            Some((since, _)) if now - self.totals_changed_at < STABLE_DURATION => {
                (now - since).min(idle_duration) >= MAX_DELAY
            }
            Some(_) => idle_duration >= STABLE_DURATION,
            None if interval != self.newest_start.1 => idle_duration >= MAX_DELAY,
            None => idle_duration >= SUMMARY_PERIOD,
        };
        is_due.then(|| {
            self.listing_cause = self.outdated_since.take();
            self.newest_start = (now, interval);
            self.lowest_site_count = report.site_count;
            self.has_lost_site = false;
            Query {
                gateway_index: self.gateway_index,
                started_at: self.fleet_time,
                interval,
                is_listing: self.listing_cause.is_some(),
                forwarding_period_ms: self.compute_forwarding_period().as_millis() as u16,
            }
        })
    }

    fn compute_forwarding_period(&self) -> Duration {
        let max_period = MAX_FORWARDING_DELAY / self.parameters.site_diameter.max(1);
        max_period.min(FORWARDING_PERIOD_PER_SITE * self.parameters.site_count)
    }

    /// New gateways have no fleet time, and so take no census, until they reach a site. If that
    /// outlasts a normal start, the list is empty.
    fn handle_empty_round(&mut self, now: Instant) {
        let since = *self.empty_since.get_or_insert(now);
        if now - since >= MAX_DELAY && self.listed_digest.is_none() {
            let summary = Summary::default();
            self.listed_digest = Some(summary.digest);
            (self.handler)(CensusResult {
                interval: None,
                summary,
                sites: Some(BTreeMap::new()),
                changed_at: None,
                link_faults: Vec::new(),
            });
        }
    }

    pub fn handle_finished(&mut self, now: Instant, census: &mut Census) {
        let summary = census.summary;
        let mut result = CensusResult {
            interval: census.query.interval,
            summary,
            sites: None,
            changed_at: None,
            link_faults: std::mem::take(&mut census.link_faults),
        };
        if census.query.is_listing {
            let mut sites = BTreeMap::new();
            for (id, report) in std::mem::take(&mut census.entries) {
                sites.entry(id).or_insert(report).merge(report);
            }
            // A crash during the census loses the subtree's entries, and those sites are not down.
            let listed_count = sites
                .values()
                .filter(|report| report.state.is_reachable())
                .count();
            if listed_count < self.lowest_site_count as usize {
                return;
            }
            // Sites that crashed after they were listed can hide such a loss from the count.
            let previous_sites = std::mem::replace(&mut self.collected_sites, sites.clone());
            if self.has_lost_site {
                for (id, report) in previous_sites {
                    let known_report = sites.entry(id).or_insert(report);
                    // One link that is down does not show that the site is.
                    if known_report.state == SiteState::Offline {
                        known_report.merge(report);
                    }
                }
            }
            let cause = self.listing_cause.take();
            result.changed_at = self.listed_digest.and(cause).map(|(_, time)| time);
            result.sites = Some(sites);
            self.listed_digest = Some(summary.digest);
            if self.has_lost_site || listed_count != self.totals.0 as usize {
                self.mark_outdated(now);
            }
        } else if self.listed_digest != Some(summary.digest) {
            return self.mark_outdated(now);
        }
        (self.handler)(result);
    }

    fn mark_outdated(&mut self, now: Instant) {
        self.outdated_since.get_or_insert((now, self.fleet_time));
    }

    /// The newest interval that ended at least `settlement_delay` ago.
    fn get_due_interval(&self) -> Option<u64> {
        let elapsed_ms = (self
            .fleet_time
            .0
            .checked_sub(self.parameters.settlement_origin.0))?
        .checked_sub(self.settlement_delay.as_millis() as u64)?;
        let interval_ms = u64::from(self.parameters.settlement_interval_s) * 1000;
        elapsed_ms.checked_div(interval_ms)?.checked_sub(1)
    }
}
