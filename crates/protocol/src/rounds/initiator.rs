//! The initiator's part: starting epochs, and passing their totals to the issuer of leases.

use super::election::Priority;
use super::finished_epoch::FinishedEpoch;
use super::issuer::{LeaseRequest, TotalKind};
use super::stalls::find_common_stall;
use super::{Context, Rounds};
use crate::command::{Command, HeldLease};
use crate::context::LinkActivity;
use crate::fleet_clock::{Attendance, StatedTime};
use crate::wire::announcement::{Announcement, Basis, Rank, Statement, Suspicion};
use crate::wire::gathered::Gathered;
use crate::wire::lanes::Layout;
use crate::wire::silent_link::SilenceReport;
use nexbridge_dispatch::{LaneUnit, LeaseTiming, RoundedMean, Topic};
use nexbridge_types::battery::REVERT_TIMEOUT;
use nexbridge_types::limit::LimitKind;
use nexbridge_types::{FleetParameters, GatewaySet, Instant, NodeId, RoundReport};
use std::time::Duration;

/// Exceeds the time in which a test of the links ends.
const LINK_TEST_TIME: Duration = Duration::from_millis(500);
/// The regular epochs have met an older fault.
const MAX_SUSPICION_AGE: Duration = Duration::from_secs(1);

impl Rounds {
    pub fn handle_timeout(&mut self, context: &mut Context) {
        let (now, parameters) = (context.now, context.parameters);
        if !self.election.is_start_due(now) {
            return;
        }
        let time = self.id.is_gateway().then(|| self.decide_time(context));
        let id = self.election.draw_next_id(context.rng);
        let held = context.command.get_newest_lease();
        if id.sequence == 0 {
            self.issuer.start_term(held);
            self.progress.start_term(now);
        }
        let command = (context.command.flood.get_commanded_power(now)).unwrap_or_default();
        self.issuer.record_command(now, command);
        // An epoch that has yet to finish shows a longer duration before any total does.
        let duration =
            (self.issuer.latency.get_duration()).max(self.measure_unfinished_time(now, id.rank));
        let links = (context.list_link_activities)();
        self.issuer.latency.handle_links(&links);
        let LeaseTiming { period, latency } =
            (self.issuer.latency).build_timing(parameters.get_epoch_period(), duration);
        // Under bursts of loss, silence means nothing.
        let is_silence_suspect = !(context.get_link_sets)().has_loss_bursts;
        let circulation_cap = (context.command.limits)
            .find_lowest(LimitKind::Circulating, self.get_trusted_time(now));
        let common_stall = find_common_stall(&links);
        let has_zones = parameters.has_zones && self.id.is_gateway();
        let mut statement = Statement {
            layout: Layout::from_level(parameters.get_active_level()),
            topic: Topic::select_for_epoch(id.sequence, circulation_cap.is_some(), has_zones),
            initiator: self.id,
            unit_exponent: LaneUnit::from_parameters(parameters).exponent,
            time,
            manifest_revision: parameters
                .revision
                .min(self.published_revision.unwrap_or(u64::MAX)),
            is_fleet_active: context.command.flood.may_be_active(now),
            operation: context.command.decide_operation(now, time),
            lockout: context.command.flood.get_lockout(now),
            floor: time.map_or(0, |stated| {
                (context.command.flood.ranks).take_announced_floor(stated.time)
            }),
            starts_fast_instance: false,
            duration_ms: duration.as_millis().try_into().unwrap_or(u16::MAX),
            latency_ms: latency.as_millis().try_into().unwrap_or(u16::MAX),
            suspicion: Suspicion::None,
            period: period.into(),
            tolerated_stall: common_stall
                .max(self.timeout_extension.get_duration())
                .into(),
            is_stall_common: !common_stall.is_zero(),
            held_commands: self.issuer.list_held_commands(now).map(Into::into),
            basis: Basis::None,
            circulation_cap,
            zones: None,
        };
        let timing = statement.get_timing(parameters);
        if id.sequence == 0 {
            let inherited = held.filter(|held| now < held.get_end());
            self.election
                .start_term(inherited.map(|held| held.times.renewal_at));
        }
        let request = LeaseRequest {
            now,
            timing,
            command,
            renewal_at: self.election.plan_renewal(now, timing.period),
            hears_majority: self.hears_majority(context, &links, timing.period),
        };
        let mut renewed_end = None;
        statement.basis = match (self.issuer.issue_lease(request, parameters), held) {
            (Some(lease), _) => Basis::Lease(lease),
            (None, Some(held)) => {
                renewed_end = self.issuer.renew_inherited_lease(request);
                Basis::Inherited {
                    result_id: held.result_id,
                    renewed_end: renewed_end.map(|end| (end - now).into()),
                }
            }
            (None, None) => Basis::None,
        };
        let has_found_silence =
            (self.silence_found_at.take()).is_some_and(|time| now - time < REVERT_TIMEOUT);
        let is_expired = self.issuer.has_result() && statement.get_lease().is_none();
        statement.suspicion = match self.progress.find_overdue_time(now, is_expired) {
            Some(time) if self.id.is_gateway() => Suspicion::OverdueTotal(time.into()),
            _ if has_found_silence && is_silence_suspect => Suspicion::LostSites,
            _ => Suspicion::None,
        };
        statement.zones = has_zones.then(|| self.zones.build_query(now, statement.topic));
        self.ratio.complete_statement(context, id, &mut statement);
        log::debug!(
            "{:?} {} announces {id}: {statement}",
            self.clock.get_time(now),
            self.id
        );
        let priority = Priority::new(id.rank, &statement, parameters);
        self.election.start_epoch(now, id, priority, timing.period);
        context.counters.epochs_initiated += 1;
        let announcement = Announcement::new(id, statement, parameters, self.secret.as_ref());
        self.open_epoch(context, id, announcement, now);
        if let Some(lease) =
            (context.command.get_newest_lease()).filter(|lease| lease.announced_at == now)
        {
            self.issuer.record_lease(lease);
        }
        if renewed_end.is_some()
            && let Some(mut lease) = context.command.get_newest_lease()
        {
            (lease.announced_at, lease.times.renewal_at) = (now, request.renewal_at);
            self.issuer.record_lease(lease);
        }
        self.hasten_urgent_result(now, parameters);
        self.collect_results(context);
    }

    fn decide_time(&mut self, context: &mut Context) -> StatedTime {
        let (now, parameters) = (context.now, context.parameters);
        let lease = (context.command.get_newest_lease())
            .filter(|lease| now < lease.get_end() && lease.initiator.is_gateway());
        let attendance = lease.map_or_else(Attendance::default, |lease| Attendance {
            has_gateway_majority: lease.gateways.is_majority_of(parameters.gateways),
            has_most_sites: lease.counts_most_sites(parameters),
        });
        let confirmed_rank = context.command.flood.ranks.state.confirmed_rank;
        let stated =
            (self.clock).decide_time(now, context.peers, confirmed_rank, attendance, context.rng);
        context.command.flood.clock = Some((stated.time, now));
        stated
    }

    /// Whether this gateway and those that have answered it within a period and a reply are a quorum. After an overdue
    /// total, no other gateway counts: it starts a term of its own, whose announcements may not arrive here.
    fn hears_majority(&self, context: &Context, links: &[LinkActivity], period: Duration) -> bool {
        let (now, parameters) = (context.now, context.parameters);
        let period = (context.command.get_newest_lease())
            .map_or(period, |held| held.timing.period.max(period));
        let since =
            (now - period - (context.get_reply_timeout)()).max(self.election.get_overdue_time());
        let is_replaced = self.election.has_announced_overdue_total();
        let peers = (links.iter()).filter(|link| link.heard_until >= since && !is_replaced);
        let gateways = GatewaySet::from_iter(peers.map(|link| link.peer).chain([self.id]));
        self.id.is_gateway() && (context.command.flood).has_quorum(now, gateways, parameters)
    }

    /// Must follow every new setpoint. Lost sites do not follow it, which the survivors may have to learn at once.
    pub fn handle_command(
        &mut self,
        now: Instant,
        command: &Command,
        parameters: &FleetParameters,
    ) {
        let power = command.flood.get_commanded_power(now).unwrap_or_default();
        if self.issuer.record_command(now, power) && self.election.get_own_rank().is_some() {
            self.hasten_urgent_result(now, parameters);
        }
    }

    /// Takes each announcement of a gateway, whose epoch has `started_at`.
    pub(super) fn plan_probes(
        &mut self,
        context: &Context,
        statement: &Statement,
        started_at: Instant,
    ) {
        // Under bursts of loss, silence means nothing.
        if !self.id.is_gateway() || (context.get_link_sets)().has_loss_bursts {
            return self.probes.stop();
        }
        let period = statement.get_timing(context.parameters).period;
        let renewal_at = started_at
            + (statement.get_lease()).map_or(period, |lease| lease.times.renewal_at.into());
        let transit_time = estimate_transit_time(&(context.list_link_activities)());
        (self.probes).start(context.now, renewal_at, period, transit_time);
    }

    /// Takes the `report` that another `gateway` has sent at `sent_at`.
    pub fn handle_silence_report(
        &mut self,
        context: &Context,
        gateway: NodeId,
        sent_at: Instant,
        report: &SilenceReport,
    ) {
        self.silences.record_report(gateway, sent_at, report);
        if let Some(age) = report.suspect_heard_age.map(Duration::from)
            && age < MAX_SUSPICION_AGE
        {
            self.suspect_loss(context, sent_at - age);
        }
    }

    /// Starts the next epoch at once, and has all nodes test their links. A fault that has silenced a gateway's neighbor
    /// after `heard_until` has probably struck many other sites. Returns whether the suspicion is a new one.
    pub fn suspect_loss(&mut self, context: &Context, heard_until: Instant) -> bool {
        let now = context.now;
        // The other neighbors that the same fault has struck fall silent a little later.
        let is_new = self.id.is_gateway()
            && heard_until >= self.suspected_at
            && !(self.silences).has_recent_stall(now, &(context.list_link_activities)());
        if is_new {
            self.silence_found_at = Some(now);
            if self.probes.is_active() && self.election.get_own_rank().is_some() {
                self.election.hasten_start(now);
            }
        }
        is_new
    }

    /// Starts the next epoch at once if it may count lost sites again before their takeover.
    pub fn handle_restored_link(&mut self, now: Instant) {
        if self.election.get_own_rank().is_some() && self.issuer.awaits_return() {
            self.election.hasten_start(now);
        }
    }

    /// Returns the age of the oldest epoch of the term `rank` that no finished one has overtaken. One that has every
    /// child's sum and no total has met a crash, and shows no load.
    fn measure_unfinished_time(&mut self, now: Instant, rank: Rank) -> Duration {
        let own_epochs = (self.epochs.iterate_attached()).filter(|epoch| epoch.id.rank == rank);
        let oldest = own_epochs
            .rev()
            .take_while(|epoch| !epoch.is_collected && epoch.engine.get_sum().is_none())
            .last();
        oldest.map_or(Duration::ZERO, |epoch| now - epoch.started_at)
    }

    fn hasten_urgent_result(&mut self, now: Instant, parameters: &FleetParameters) {
        if let Some(time) = self.issuer.find_urgent_time(now, parameters) {
            self.election.hasten_start(time.max(now));
        }
    }

    /// Returns the report of each epoch that this gateway has initiated, once it has finished with a quorum.
    pub fn poll_total(&mut self) -> Option<RoundReport> {
        self.unsent_total.take().map(|report| *report)
    }

    /// Reads the totals of this node's epochs that have just finished.
    pub(super) fn collect_results(&mut self, context: &mut Context) {
        let Some(own_rank) = self.election.get_own_rank() else {
            return;
        };
        let (now, parameters) = (context.now, context.parameters);
        let mut has_new_total = false;
        let open = (self.epochs.iterate_attached())
            .filter(|epoch| epoch.id.rank == own_rank && !epoch.is_collected);
        for epoch in open {
            if epoch.engine.iterate_child_sums().next().is_some() {
                self.progress.record_child_sum(epoch.started_at);
            }
            let Some(total) = epoch.engine.get_total() else {
                continue;
            };
            epoch.is_collected = true;
            let mut gathered = Gathered::from_lanes(
                epoch.id.sequence,
                &epoch.announcement.statement,
                epoch.basis.as_deref().map(HeldLease::get_site_count),
                total,
            );
            let zone_query = epoch.announcement.statement.zones.as_ref();
            (self.zones).redact_totals(&mut gathered.result.totals, zone_query);
            let commanded_power = context.command.flood.get_commanded_power(now);
            let finished = FinishedEpoch {
                has_quorum: self.id.is_gateway()
                    && (context.command.flood).has_quorum(
                        now,
                        gathered.result.gateways,
                        parameters,
                    ),
                gathered,
                started_at: epoch.started_at,
                withdrawn_count: epoch.engine.count_withdrawn_nodes().into(),
                basis: epoch.basis.as_deref().copied(),
                enrolled_capacity: parameters.total_capacity,
            };
            log::debug!(
                "{:?} {} sums {} in {:.2?}: {} sites, {} withdrawn",
                self.clock.get_time(now),
                self.id,
                epoch.id,
                now - epoch.started_at,
                finished.gathered.result.totals.get_site_count(),
                finished.withdrawn_count
            );
            let result = &finished.gathered.result;
            if result.totals.get_site_count() + result.gateways.0.count_ones() > 1 {
                let duration = (self.issuer.latency.get_duration()).max(now - epoch.started_at);
                self.progress.record_total(now, duration);
            }
            let reply_timeout = (context.get_reply_timeout)();
            let links = (context.list_link_activities)();
            (self.timeout_extension).handle_total(finished.withdrawn_count, &links);
            // Its links have timed out on stalls, for which the next epochs wait.
            if finished.withdrawn_count > 0
                && !epoch.announcement.statement.is_stall_common
                && self.stalls.is_stall_common
            {
                continue;
            }
            // So have the links that were tested without a least timeout, if the silent neighbor had only stalled.
            if epoch.started_at < self.suspected_at + LINK_TEST_TIME
                && finished.count_lost_sites() > 0
                && self.silences.has_recent_stall(now, &links)
            {
                self.election.hasten_start(now);
                continue;
            }
            // Under bursts of loss, the silence of a link shows nothing about its peer.
            let mut silences = self.silences.list_all();
            silences.retain(|_| !(context.get_link_sets)().has_loss_bursts);
            let target = commanded_power.filter(|_| finished.has_quorum);
            let statement = &epoch.announcement.statement;
            let report = RoundReport {
                age: now - epoch.started_at,
                usual_age: statement.get_duration() + statement.get_timing(parameters).period,
                initiator: Some(self.id),
                gateways: result.gateways,
                holds_command: finished.has_quorum,
                commanded_power,
                circulation_cap: statement.circulation_cap,
                zones: statement.get_zone_epoch(),
                stored_energy: RoundedMean::new(&result.totals, result.membership_digest)
                    .map(RoundedMean::to_stored_energy),
                ..result.totals.build_report(target.unwrap_or_default())
            };
            let kind = (self.issuer).handle_total(
                now,
                finished,
                (&silences, reply_timeout),
                parameters,
                self.peak_rating,
            );
            context.counters.implausible_results += u64::from(kind == TotalKind::Implausible);
            if kind == TotalKind::Complete && report.holds_command {
                self.unsent_total = Some(Box::new(report));
            }
            has_new_total = true;
        }
        if has_new_total {
            self.hasten_urgent_result(now, parameters);
        }
    }
}

/// Returns the median time in which a datagram reaches a neighbor.
fn estimate_transit_time(links: &[LinkActivity]) -> Duration {
    let mut round_trips = Vec::from_iter(links.iter().map(|link| link.round_trip));
    round_trips.sort_unstable();
    (round_trips.get(round_trips.len() / 2)).map_or(Duration::ZERO, |round_trip| *round_trip / 2)
}
