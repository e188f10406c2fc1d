//! A gateway's decisions about the envelopes. Every gateway follows the plans, and the initiator issues them.

use crate::allocation::compute_factors;
use crate::claims::{Claim, apply_plan};
use crate::layout::Layout;
use crate::plan::{Factor, Plan, PlanHeader, ZoneEntry, scale_ratings};
use crate::reporting::{MIN_REPORTED_SITE_COUNT, select_reported_zones};
use nexbridge_membership::{SiteReport, SiteState};
use nexbridge_types::limit::{Limit, TermTracker};
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::zone::{Zone, ZoneId, ZoneSchedule};
use nexbridge_types::{FleetParameters, Instant, Manifest, MeshTime, NodeId, Power, RoundReport};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// A site keeps its envelope while it is absent for less, so that a restart changes no plan.
const MIN_ABSENCE: Duration = Duration::from_secs(15);
/// No other gateway majority can have moved an envelope from one site to another during a shorter gap between rounds.
const MAX_ROUND_GAP: Duration = Duration::from_secs(6);
/// A plan reaches the sites within this time, and within this multiple of the usual age of a result.
const MIN_SPREAD_TIME: Duration = Duration::from_millis(1_500);
const SPREAD_AGE_FACTOR: u32 = 2;
/// For the ramp at the end of a lease, and for the lag of an inverter without a profile.
const STOP_MARGIN: Duration = Duration::from_secs(1);
/// The sites use a raised envelope this long after its plan, and only then hide each other's powers.
const REPORT_DELAY: Duration = Duration::from_secs(4);
/// A plan then fits one message.
const MAX_VACATED_SITE_COUNT: usize = 100_000;
/// The spacing of the passes over all sites, while only a timeout is awaited.
const REVIEW_PERIOD: Duration = Duration::from_millis(900);
/// The same while no envelope changes.
const IDLE_REVIEW_PERIOD: Duration = Duration::from_secs(5);

/// One zone, as a gateway's status shows it.
#[derive(Clone, Copy, Debug)]
pub struct ZoneState {
    pub id: ZoneId,
    pub zone: Zone,
    /// The lowest that apply.
    pub limits: [Option<Power>; 2],
    /// The sums of its sites' envelopes, each up to the site's rating.
    pub granted: [Power; 2],
    pub site_count: u32,
    pub excluded_site_count: u32,
    pub is_reported: bool,
    /// The most that its sites may still deliver.
    bounds: [Power; 2],
    is_informed: bool,
}

#[derive(Default)]
pub(crate) struct Planner {
    manifest: Option<Arc<Manifest>>,
    layout: Layout,
    /// By the index of `layout.sites`, like `is_vacated`.
    claims: Vec<Claim>,
    /// The sites whose envelopes are to go to the others. It changes only between two transitions, so that frequent
    /// outages cannot keep one from ending.
    is_vacated: Vec<bool>,
    plan: Option<Arc<Plan>>,
    /// By site id, the watchdog timeouts of the gateway's previous run, until the first manifest.
    stored_timeouts_s: BTreeMap<u32, Option<u16>>,
    /// The arrival of each plan that no announcement requires yet.
    arrivals: VecDeque<(Instant, u64)>,
    operator_limits: Vec<Limit>,
    /// Those of `operator_limits` that a round with the gateway majority has applied since the last gap.
    reviewed_limits: Vec<Limit>,
    term: TermTracker,
    /// The newest round with a gateway majority, and its arrival.
    round: Option<(RoundReport, Instant)>,
    /// Whether the rounds have had a gap since the sites' plans were last known to be the only ones in use.
    has_gap: bool,
    /// Whether a site may hold a plan that was voided during a gap, and that `schedule` does not void.
    may_permit_void_plan: bool,
    /// Until this and the sites' stop times have passed, a site may use an envelope that `claims` lack.
    unknown_lease_end: Instant,
    /// Until then a site that has left its zone, or the fleet, may still deliver its envelope there.
    departures_end_at: Instant,
    /// Whether both times have passed since the last gap.
    may_redistribute: bool,
    is_settled: bool,
    is_new_term: bool,
    review_at: Instant,
    has_new_round: bool,
    schedule: ZoneSchedule,
    reported_ids: Arc<[ZoneId]>,
    /// Of the sites in service without a zone. `None` until a census follows the newest manifest.
    unzoned_ratings: Option<Vec<[Power; 2]>>,
    /// Until then `reported_ids` only loses zones.
    reselect_at: Option<Instant>,
    /// That of the newest list.
    listed_site_count: u32,
    states: Arc<[ZoneState]>,
    /// By direction, whether any site's envelope is below its rating.
    is_restricted: [bool; 2],
}

/// Shares a gateway's planner between its [`crate::ZoneService`] and its status.
#[derive(Clone, Default)]
pub struct PlannerHandle(Arc<Mutex<Planner>>);

impl PlannerHandle {
    pub(crate) fn lock_planner(&self) -> MutexGuard<'_, Planner> {
        self.0.lock().expect("no holder of the lock panics")
    }

    /// Takes each round and total, with the operator's limits that apply.
    pub fn handle_round(&self, now: Instant, report: &RoundReport, limits: Vec<Limit>) {
        self.lock_planner().handle_round(now, report, limits);
    }

    /// Takes the seconds without writes after which each site's battery idled in the gateway's previous run.
    pub fn restore_timeouts(&self, timeouts_s: BTreeMap<u32, Option<u16>>) {
        self.lock_planner().stored_timeouts_s = timeouts_s;
    }

    /// Takes each list of a census.
    pub fn handle_sites(&self, now: Instant, sites: &BTreeMap<NodeId, SiteReport>) {
        self.lock_planner().handle_sites(now, sites);
    }

    /// Depth first.
    pub fn list_zones(&self) -> Arc<[ZoneState]> {
        self.lock_planner().states.clone()
    }

    /// Returns, by direction, whether any site's envelope is below its rating.
    pub fn get_restrictions(&self) -> [bool; 2] {
        self.lock_planner().is_restricted
    }

    /// Whether the zone `id` still hides its sites. A revision or a census may follow the epoch that has summed it.
    pub fn is_reported(&self, id: ZoneId) -> bool {
        self.lock_planner().reported_ids.binary_search(&id).is_ok()
    }

    pub fn has_zone(&self, limit: &Limit) -> bool {
        self.lock_planner()
            .layout
            .find_limited_zone(limit)
            .is_some()
    }

    /// Returns `None` unless the envelopes that may be in use keep `limit`, and else whether all of its zone's sites
    /// know that the fleet has zones.
    pub fn check_delivery(&self, limit: &Limit) -> Option<bool> {
        let planner = self.lock_planner();
        let (index, direction) = planner.layout.find_limited_zone(limit)?;
        let state = planner.states.get(index)?;
        // Until the majority has the limit, it may still raise an envelope.
        let is_kept = planner.reviewed_limits.contains(limit);
        (is_kept && state.bounds[direction] <= limit.power).then_some(state.is_informed)
    }
}

impl Planner {
    fn handle_round(&mut self, now: Instant, report: &RoundReport, limits: Vec<Limit>) {
        if limits != self.operator_limits {
            self.reviewed_limits.retain(|limit| limits.contains(limit));
            (self.operator_limits, self.review_at) = (limits, now);
            self.is_settled = false;
            self.update_states();
        }
        if !report.holds_command {
            return;
        }
        let is_continuous = (self.round).is_some_and(|(_, time)| now - time <= MAX_ROUND_GAP);
        if self.term.handle_report(now, report, is_continuous) {
            self.unknown_lease_end = self.term.find_lease_end(now, report);
            (self.is_new_term, self.is_settled, self.review_at) = (true, false, now);
        }
        if !is_continuous {
            (
                self.has_gap,
                self.may_permit_void_plan,
                self.may_redistribute,
            ) = (true, true, false);
            self.reviewed_limits.clear();
            for (site, claim) in self.layout.sites.iter().zip(&mut self.claims) {
                claim.reset_bound(now, site);
            }
        }
        (self.round, self.has_new_round) = (Some((*report, now)), true);
    }

    fn handle_sites(&mut self, now: Instant, reports: &BTreeMap<NodeId, SiteReport>) {
        let Some(manifest) =
            (self.manifest.as_ref()).filter(|manifest| manifest.parameters.has_zones)
        else {
            return;
        };
        for (site, claim) in self.layout.sites.iter().zip(&mut self.claims) {
            claim.handle_report(now, reports.get(&site.id));
        }
        let unzoned = manifest.members.iter().filter(|member| {
            member.zone.id.is_none()
                && (reports.get(&member.id))
                    .is_some_and(|report| report.state == SiteState::InService)
        });
        let ratings =
            unzoned.map(|member| [member.nameplate.max_discharge, member.nameplate.max_charge]);
        self.unzoned_ratings = Some(ratings.collect());
        self.update_reported_ids();
        let reachable = reports
            .values()
            .filter(|report| report.state.is_reachable());
        self.listed_site_count = reachable.count() as u32;
        self.review_at = now;
    }

    fn update_reported_ids(&mut self) {
        let Some(unzoned_ratings) = &self.unzoned_ratings else {
            self.reported_ids = Arc::default();
            return;
        };
        let zoned =
            (self.layout.sites.iter().zip(&self.claims)).filter(|(_, claim)| claim.is_in_service);
        let max_powers = zoned
            .map(|(site, claim)| {
                let envelope =
                    [0, 1].map(|direction| claim.granted[direction].min(site.ratings[direction]));
                (Some(site.zone_index), envelope)
            })
            .chain(unzoned_ratings.iter().map(|ratings| (None, *ratings)));
        let is_reported = select_reported_zones(&self.layout, max_powers);
        let zones = self.layout.zones.iter().zip(is_reported);
        let mut ids =
            Vec::from_iter(zones.filter_map(|(zone, is_reported)| is_reported.then_some(zone.id)));
        ids.retain(|id| self.reselect_at.is_none() || self.reported_ids.binary_search(id).is_ok());
        ids.sort_unstable();
        self.reported_ids = ids.into();
    }

    pub fn set_manifest(&mut self, now: Instant, manifest: Arc<Manifest>) {
        let old = std::mem::replace(&mut self.layout, Layout::new(&manifest));
        let get_entry = |site: &crate::layout::LayoutSite| (site.id, site.revision);
        if !old
            .sites
            .iter()
            .map(get_entry)
            .eq(self.layout.sites.iter().map(get_entry))
            && let Some((report, _)) = &self.round
        {
            // A site that has left its zone, or the fleet, keeps its envelope until it hears of that.
            self.unknown_lease_end = self.find_lease_end(now, report);
            let entries = BTreeSet::from_iter(self.layout.sites.iter().map(get_entry));
            for (site, claim) in old.sites.iter().zip(&self.claims) {
                if !entries.contains(&get_entry(site)) && claim.bound != [Power::ZERO; 2] {
                    let end = self.unknown_lease_end + claim.get_stop_time();
                    self.departures_end_at = self.departures_end_at.max(end);
                }
            }
        }
        let mut old_claims = BTreeMap::from_iter(
            (old.sites.iter().map(|site| site.id))
                .zip(self.claims.drain(..).zip(self.is_vacated.drain(..))),
        );
        (self.claims, self.is_vacated) = (self.layout.sites.iter())
            .map(|site| {
                let is_new =
                    (self.manifest.as_ref()).is_some_and(|old| old.find_member(site.id).is_none());
                (old_claims.remove(&site.id)).unwrap_or((Claim::new(now, site, is_new), false))
            })
            .unzip();
        let timeouts_s = std::mem::take(&mut self.stored_timeouts_s);
        for (site, claim) in self.layout.sites.iter().zip(&mut self.claims) {
            if let Some(timeout_s) = timeouts_s.get(&site.id.0) {
                claim.set_watchdog_timeout(*timeout_s);
            }
        }
        if let Some(plan) = &self.plan {
            apply_plan(now, plan, &self.layout, &mut self.claims);
        }
        // The next census decides again.
        self.unzoned_ratings = None;
        self.update_reported_ids();
        (self.manifest, self.is_settled, self.review_at) = (Some(manifest), false, now);
        self.update_states();
    }

    /// Takes each newer plan, the gateway's own too.
    pub fn handle_plan(&mut self, now: Instant, plan: Arc<Plan>) {
        apply_plan(now, &plan, &self.layout, &mut self.claims);
        self.arrivals.push_back((now, plan.header.version));
        (self.plan, self.is_settled) = (Some(plan), false);
        self.review_at = self.review_at.min(now + REVIEW_PERIOD);
        self.reselect_at = Some(now + REPORT_DELAY);
        self.update_reported_ids();
        self.update_states();
    }

    /// Returns when no lease permits the envelopes from before a plan that has arrived at `time`.
    fn find_lease_end(&self, time: Instant, report: &RoundReport) -> Instant {
        (self.term).find_lease_end(time + compute_spread_time(report), report) + STOP_MARGIN
    }

    /// Acts on the newest round. Returns what the node is to announce, and any plan that `own_id` is to sign.
    pub fn poll_decision(
        &mut self,
        now: Instant,
        own_id: NodeId,
    ) -> Option<(ZoneSchedule, Option<Plan>)> {
        let has_new_round = std::mem::take(&mut self.has_new_round);
        let (report, _) = self.round.filter(|_| has_new_round)?;
        let parameters = &self.manifest.as_ref()?.parameters;
        let has_most_sites = report.site_count > parameters.site_count / 2;
        let mut knows_all_envelopes = self.rules_out_unknown_envelopes(&report, parameters);
        if !parameters.has_zones {
            (self.has_gap, self.may_permit_void_plan) = (false, false);
            (self.schedule.valid_until, self.schedule.is_synced) = (now + MAX_ROUND_GAP, true);
            return Some((self.schedule.clone(), None));
        }
        if let Some(epoch) = report.zones.filter(|epoch| !epoch.query.is_suspended)
            && report.initiator != Some(own_id)
        {
            self.require_version(epoch.query.required_version);
            self.may_permit_void_plan = false;
            knows_all_envelopes |= (self.plan.as_ref())
                .is_some_and(|plan| plan.header.version >= self.schedule.required_version);
        }
        let spread_time = compute_spread_time(&report);
        while let Some((_, version)) =
            (self.arrivals).pop_front_if(|(time, _)| *time + spread_time <= now)
        {
            self.require_version(version);
        }
        if self.reselect_at.take_if(|time| *time <= now).is_some() {
            self.update_reported_ids();
        }
        let mut plan = None;
        if now >= self.review_at || self.may_permit_void_plan && knows_all_envelopes {
            plan = self.review_claims(now, &report, has_most_sites);
            let is_idle = self.is_settled && self.may_redistribute;
            self.review_at = now
                + if is_idle {
                    IDLE_REVIEW_PERIOD
                } else {
                    REVIEW_PERIOD
                };
        }
        // Otherwise the inverter of an absent site may hold any envelope, until the stop times have passed.
        self.has_gap &= !(knows_all_envelopes || self.may_redistribute);
        let time = report.zones.map(|zones| zones.time);
        let plan = (plan.zip(time).zip(own_id.get_gateway_index()))
            .filter(|_| report.initiator == Some(own_id) && !self.has_gap)
            .map(|((plan, time), gateway_index)| self.complete_plan(plan, time, gateway_index));
        if let Some(plan) = &plan
            && std::mem::take(&mut self.may_permit_void_plan)
        {
            self.require_version(plan.header.version);
        }
        let is_valid = !self.has_gap && !self.may_permit_void_plan;
        self.schedule.is_synced |= is_valid;
        self.schedule.valid_until = now + MAX_ROUND_GAP * u32::from(is_valid);
        self.schedule.min_site_count =
            (self.listed_site_count).saturating_sub(MIN_REPORTED_SITE_COUNT / 3);
        self.schedule.reported_ids = if report.site_count >= self.schedule.min_site_count {
            self.reported_ids.clone()
        } else {
            Arc::default()
        };
        Some((self.schedule.clone(), plan))
    }

    /// Whether the round of `report` has brought a plan that excludes every site whose envelope has passed to the others,
    /// or shows that no battery uses any envelope.
    ///
    /// Raised envelopes are in use only under rounds with most sites and most gateways. No node stores a plan, so only
    /// those count toward an intersecting majority that have learned the plan in force since their restart. One site
    /// suffices if it has had that plan recently.
    fn rules_out_unknown_envelopes(
        &self,
        report: &RoundReport,
        parameters: &FleetParameters,
    ) -> bool {
        let is_suspended = report.zones.is_some_and(|epoch| epoch.query.is_suspended);
        (report.zone_sums.filter(|_| is_suspended)).is_some_and(|sums| {
            let has_synced_nodes = sums.synced_site_count > parameters.site_count / 2
                || sums.synced_gateways.is_majority_of(parameters.gateways)
                || sums.recent_site_count > 0;
            has_synced_nodes && self.plan.is_some() || sums.idle_site_count >= parameters.site_count
        })
    }

    fn require_version(&mut self, version: u64) {
        self.schedule.required_version = self.schedule.required_version.max(version);
    }

    fn complete_plan(&mut self, mut plan: Plan, time: MeshTime, gateway_index: u8) -> Plan {
        let gateway_count = u64::from(MAX_GATEWAY_COUNT);
        let previous = (self.plan.as_ref()).map_or(0, |plan| plan.header.version / gateway_count);
        plan.header.version = time.0.max(previous + 1) * gateway_count + u64::from(gateway_index);
        plan.header.gateway_index = gateway_index;
        self.is_new_term = false;
        plan
    }

    /// Returns the next plan, unless the current one is that. A site may have heard the version of a plan that is lost,
    /// so every term has one.
    fn review_claims(
        &mut self,
        now: Instant,
        report: &RoundReport,
        has_most_sites: bool,
    ) -> Option<Plan> {
        let mut claims = std::mem::take(&mut self.claims);
        for claim in &mut claims {
            claim.release_bound(now, |time| self.find_lease_end(time, report));
            if report.site_count >= self.listed_site_count {
                claim.confirm_report(now);
            }
        }
        self.claims = claims;
        let stop_time = (self.claims.iter().map(Claim::get_stop_time).max()).unwrap_or_default();
        let may_grow = now >= (self.unknown_lease_end + stop_time).max(self.departures_end_at);
        self.may_redistribute |= may_grow;
        let limits = self.layout.compute_limits(&self.operator_limits);
        let may_redistribute = self.may_redistribute && has_most_sites;
        self.select_vacated_sites(now, &limits, may_redistribute);
        let is_counted = |index: usize| {
            !(may_redistribute
                && self.is_vacated[index]
                && self.claims[index].bound == [Power::ZERO; 2])
        };
        let targets = compute_factors(&self.layout, &limits, is_counted);
        let (plan, is_final) = self.build_plan(&limits, &targets, may_grow);
        let is_current = self.plan.as_ref().is_some_and(|current| {
            (
                current.header.revision,
                &current.zones,
                &current.excluded_sites,
            ) == (plan.header.revision, &plan.zones, &plan.excluded_sites)
        });
        self.is_settled = is_current
            && is_final
            && (self.claims.iter()).all(|claim| claim.bound == claim.granted);
        if now >= self.departures_end_at {
            self.reviewed_limits.clone_from(&self.operator_limits);
        }
        self.update_states();
        (!is_current || self.is_new_term).then_some(plan)
    }

    fn select_vacated_sites(
        &mut self,
        now: Instant,
        limits: &[[Option<Power>; 2]],
        may_redistribute: bool,
    ) {
        let excluded_sites = self.plan.as_ref().map(|plan| &plan.excluded_sites);
        let factors = compute_factors(&self.layout, limits, |_| true);
        let full_factor = Factor::from_value(1.0);
        let sites = self.layout.sites.iter().zip(&self.claims);
        for ((site, claim), is_vacated) in sites.zip(&mut self.is_vacated) {
            let is_excluded = excluded_sites.is_some_and(|sites| sites.contains(&site.id));
            let is_scarce = factors[site.zone_index]
                .iter()
                .any(|factor| *factor < full_factor);
            let is_long_absent =
                (claim.absent_since).is_some_and(|since| now - since >= MIN_ABSENCE);
            let is_due = is_scarce
                && (is_long_absent && may_redistribute
                    || is_excluded && claim.absent_since.is_some());
            // A site that returns before the others have its envelope gets it back at once.
            let is_cancelled = !is_due && claim.bound != [Power::ZERO; 2];
            if self.is_settled || self.is_new_term || is_cancelled {
                *is_vacated = is_due;
            }
        }
        let vacated = self.is_vacated.iter_mut().filter(|is_vacated| **is_vacated);
        (vacated.skip(MAX_VACATED_SITE_COUNT)).for_each(|is_vacated| *is_vacated = false);
    }

    /// Lowers the envelopes to `targets`, and raises those whose zones have room beside all bounds. Also returns whether
    /// that is all of them.
    fn build_plan(
        &self,
        limits: &[[Option<Power>; 2]],
        targets: &[[Factor; 2]],
        may_grow: bool,
    ) -> (Plan, bool) {
        let layout = &self.layout;
        let list_values = |factors: &[[Factor; 2]]| {
            Vec::from_iter(factors.iter().map(|pair| pair.map(Factor::get_value)))
        };
        let compute_envelope = |index: usize, values: &[[f64; 2]]| {
            let site = &layout.sites[index];
            let scale = f64::from(!self.is_vacated[index]);
            scale_ratings(
                site.ratings,
                values[site.zone_index].map(|value| value * scale),
            )
        };
        let target_values = list_values(targets);
        let has_room = [0, 1].map(|direction| {
            let sums_w = layout.sum_sites(|index| {
                compute_envelope(index, &target_values)[direction]
                    .max(self.claims[index].bound[direction])
                    .0
            });
            let fits = (sums_w.into_iter().zip(limits)).map(|(sum_w, limits)| {
                may_grow && limits[direction].is_none_or(|limit| sum_w <= limit.0)
            });
            layout.fold_paths(fits.collect(), |outer, inner| outer && inner)
        });
        let mut factors = targets.to_vec();
        for (index, zone) in layout.zones.iter().enumerate() {
            let current = self.plan.as_ref().and_then(|plan| plan.zones.get(&zone.id));
            for direction in (0..2).filter(|direction| !has_room[*direction][index]) {
                let factor = &mut factors[index][direction];
                *factor = current.map_or(*factor, |entry| entry.factors[direction].min(*factor));
            }
        }
        let values = list_values(&factors);
        let is_waiting = |index: usize| {
            let (envelope, zone_index) = (
                compute_envelope(index, &values),
                layout.sites[index].zone_index,
            );
            (0..2).any(|direction| {
                !has_room[direction][zone_index]
                    && envelope[direction] > self.claims[index].granted[direction]
            })
        };
        let indexes = 0..layout.sites.len();
        let is_final = factors == targets && !indexes.clone().any(is_waiting);
        let excluded = indexes.filter(|index| self.is_vacated[*index] || is_waiting(*index));
        let entries = layout.zones.iter().zip(factors).map(|(zone, factors)| {
            let parent = zone.zone.parent;
            (zone.id, ZoneEntry { parent, factors })
        });
        let plan = Plan {
            header: PlanHeader {
                revision: layout.revision,
                ..PlanHeader::default()
            },
            zones: entries.collect(),
            excluded_sites: excluded.map(|index| layout.sites[index].id).collect(),
        };
        (plan, is_final)
    }

    fn update_states(&mut self) {
        let (layout, claims) = (&self.layout, &self.claims);
        let limits = layout.compute_limits(&self.operator_limits);
        let get_granted = |index: usize, direction: usize| {
            claims[index].granted[direction].min(layout.sites[index].ratings[direction])
        };
        let granted_w =
            [0, 1].map(|direction| layout.sum_sites(|index| get_granted(index, direction).0));
        let bounds_w =
            [0, 1].map(|direction| layout.sum_sites(|index| claims[index].bound[direction].0));
        let site_counts = layout.sum_sites(|_| 1);
        let excluded_counts = layout.sum_sites(|index| {
            let plan = self.plan.as_ref();
            plan.is_some_and(|plan| plan.excluded_sites.contains(&layout.sites[index].id))
                .into()
        });
        let uninformed_counts = layout.sum_sites(|index| (!claims[index].is_informed).into());
        let states = layout
            .zones
            .iter()
            .enumerate()
            .map(|(index, zone)| ZoneState {
                id: zone.id,
                zone: zone.zone,
                limits: limits[index],
                granted: [0, 1].map(|direction| Power(granted_w[direction][index])),
                site_count: site_counts[index] as u32,
                excluded_site_count: excluded_counts[index] as u32,
                is_reported: self.reported_ids.binary_search(&zone.id).is_ok(),
                bounds: [0, 1].map(|direction| Power(bounds_w[direction][index])),
                is_informed: uninformed_counts[index] == 0,
            });
        self.states = states.collect();
        self.is_restricted = [0, 1].map(|direction| {
            let mut sites = layout.sites.iter().zip(claims);
            sites.any(|(site, claim)| claim.granted[direction] < site.ratings[direction])
        });
    }
}

fn compute_spread_time(report: &RoundReport) -> Duration {
    MIN_SPREAD_TIME.max(report.usual_age * SPREAD_AGE_FACTOR)
}
