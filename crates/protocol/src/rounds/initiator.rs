//! The initiator's part: starting epochs, and passing their totals to the issuer of leases.

use super::election::Priority;
use super::issuer::{FinishedEpoch, Issuer};
use super::{Context, Rounds};
use crate::wire::announcement::{Announcement, Basis, Fallback, Rank, Statement};
use crate::wire::lanes::{Gathered, Layout};
use nexbridge_dispatch::{LaneUnit, Topic};
use nexbridge_types::manifest::Finish;
use nexbridge_types::{Instant, RoundReport};
use std::time::Duration;

impl Rounds {
    pub fn handle_timeout(&mut self, context: &mut Context) {
        let (now, parameters) = (context.now, context.parameters);
        if !self.election.is_start_due(now) {
            return;
        }
        let mut time = None;
        if self.id.is_gateway() {
            time = self.clock.decide_time(now, context.peers.len());
            // An isolated gateway needs no time for the results that its status shows.
            if time.is_none() && (context.get_link_sets)().live != 0 {
                return self.election.postpone_start(now);
            }
        }
        let id = self.election.draw_next_id(context.rng);
        let held = context.command.get_newest_lease();
        if id.sequence == 0 {
            self.issuer = Issuer::new(self.id.is_gateway(), held);
        }
        // An epoch that has yet to finish shows a longer duration before any total does.
        let duration =
            (self.issuer.latency.get_duration()).max(self.measure_unfinished_time(now, id.rank));
        let latency = self.issuer.latency.limit_latency(duration);
        let stop = context.command.flood.stop;
        let mut statement = Statement {
            layout: Layout::from_level(parameters.get_active_level()),
            topic: Topic::select_for_epoch(id.sequence),
            initiator: self.id,
            unit_exponent: LaneUnit::from_parameters(parameters).exponent,
            time,
            is_time_provisional: !self.clock.is_established(),
            manifest_revision: parameters
                .revision
                .min(self.published_revision.unwrap_or(u64::MAX)),
            is_fleet_active: context.command.flood.may_be_active(now),
            stop_sequence: stop.is_stopped.then_some(stop.sequence),
            superseded_before: time
                .and_then(|time| context.command.flood.find_supersession_time(time)),
            fallback: Default::default(),
            duration_ms: duration.as_millis().try_into().unwrap_or(u16::MAX),
            latency_ms: latency.as_millis().try_into().unwrap_or(u16::MAX),
            basis: Basis::None,
        };
        let timing = statement.get_timing(parameters);
        let command = context
            .command
            .flood
            .get_commanded_power(now)
            .unwrap_or_default();
        statement.basis = match (self.issuer.issue_lease(now, timing, command), held) {
            (Some(lease), _) => Basis::Lease(lease),
            (None, Some(held)) => Basis::Inherited(held.result_id),
            (None, None) => Basis::None,
        };
        statement.fallback = self.decide_fallback(context, id.rank, &statement);
        log::debug!(
            "{:?} {} announces {id}: {statement}",
            self.clock.get_time(now),
            self.id
        );
        let priority = Priority::new(id.rank, &statement, parameters);
        self.election.start_epoch(now, id, priority, timing.period);
        // A gateway's neighbors are a sample of the fleet. Under bursts of loss their silence means nothing.
        if self.id.is_gateway() && !(context.get_link_sets)().has_loss_bursts {
            self.election.start_probes(now, timing.period);
        }
        context.counters.epochs_initiated += 1;
        let announcement = Announcement::new(id, statement, parameters, self.secret.as_ref());
        self.open_epoch(context, id, announcement, now);
        if let Some(lease) =
            (context.command.get_newest_lease()).filter(|lease| lease.announced_at == now)
        {
            self.issuer.record_lease(lease);
            if time.is_some() {
                (self.clock).handle_own_lease(now, lease.counts_most_sites(parameters));
            }
        }
        self.hasten_urgent_result(context);
        self.collect_results(context);
    }

    /// After a loss of sites, new diffused totals take two instances or more. The epochs' leases bridge that time.
    fn decide_fallback(&self, context: &Context, rank: Rank, statement: &Statement) -> Fallback {
        let (now, parameters, command) = (context.now, context.parameters, &context.command);
        let holds_command = (statement.get_lease()).is_some_and(|lease| {
            (command.flood).has_quorum(now, lease.result.gateways, parameters)
        });
        let has_changed_sites = self.issuer.has_changed_sites;
        // Otherwise the open instance may lack this term's weight, or the sites that had no lease at its start.
        let is_continuous = (command.get_newest_lease())
            .is_some_and(|held| held.result_id.rank == rank && held.has_quorum);
        if parameters.finish != Finish::Diffuse || !holds_command {
            Fallback::Inactive
        } else if has_changed_sites && !is_continuous {
            Fallback::Starting
        } else if (has_changed_sites || command.is_in_fallback(now))
            && !self.diffusion.is_instance_ending(now)
        {
            Fallback::Active
        } else {
            Fallback::Inactive
        }
    }

    /// Starts the next epoch at once if the silent peer has joined the newest one, which then cannot show
    /// its loss. A fault that strikes one neighbor of the initiator has probably struck many other sites.
    pub fn handle_silent_link(&mut self, now: Instant, link_index: usize) {
        let own_rank = self.election.get_own_rank();
        let newest =
            (self.epochs.iterate_attached()).rfind(|epoch| Some(epoch.id.rank) == own_rank);
        if self.election.is_probing()
            && newest.is_some_and(|epoch| epoch.engine.has_peer_joined(link_index))
        {
            self.election.hasten_start(now);
            self.issuer.record_silence(now);
        }
    }

    /// Returns the age of the oldest epoch of the term `rank` that no finished one has overtaken.
    fn measure_unfinished_time(&mut self, now: Instant, rank: Rank) -> Duration {
        let own_epochs = (self.epochs.iterate_attached()).filter(|epoch| epoch.id.rank == rank);
        let oldest = own_epochs
            .rev()
            .take_while(|epoch| !epoch.is_collected)
            .last();
        oldest.map_or(Duration::ZERO, |epoch| now - epoch.started_at)
    }

    fn hasten_urgent_result(&mut self, context: &Context) {
        if let Some(time) = self.issuer.find_urgent_time(context.parameters) {
            self.election.hasten_start(time);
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
            let Some(total) = epoch.engine.get_total() else {
                continue;
            };
            epoch.is_collected = true;
            let gathered = Gathered::from_lanes(
                epoch.id.sequence,
                &epoch.announcement.statement,
                epoch.basis_site_count,
                epoch.basis_command,
                total,
            );
            let commanded_power = context.command.flood.get_commanded_power(now);
            let finished = FinishedEpoch {
                has_quorum: self.id.is_gateway()
                    && (context.command.flood).has_quorum(
                        now,
                        gathered.result.gateways,
                        parameters,
                    ),
                gathered,
                withdrawn_count: epoch.engine.count_withdrawn_nodes().into(),
                started_at: epoch.started_at,
                has_loss_bursts: (context.get_link_sets)().has_loss_bursts,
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
            let reply_timeout = (context.get_reply_timeout)();
            let target = commanded_power.filter(|_| finished.has_quorum);
            let (statement, result) = (&epoch.announcement.statement, &finished.gathered.result);
            let report = RoundReport {
                age: now - epoch.started_at,
                usual_age: statement.get_duration() + statement.get_timing(parameters).period,
                initiator: Some(self.id),
                gateways: result.gateways,
                holds_command: finished.has_quorum,
                commanded_power,
                ..result.totals.build_report(target.unwrap_or_default())
            };
            if !(self.issuer).handle_total(
                now,
                finished,
                reply_timeout,
                parameters,
                self.peak_rating,
            ) {
                context.counters.implausible_results += 1;
            } else if report.holds_command && !self.issuer.awaits_confirmation() {
                self.unsent_total = Some(Box::new(report));
            }
            has_new_total = true;
        }
        if has_new_total {
            self.hasten_urgent_result(context);
        }
    }
}
