//! What a gateway knows about the fleet, and the status that follows from it. It has no I/O.

mod alarms;
mod baseline;
mod clock;
mod coarse_power;
mod commands;
mod events;
mod integrity;
mod limits;
pub(crate) mod mesh;
mod pending;
mod ratio_shares;
mod releases;
mod request;
mod roster;
mod shortfall;
mod shortfall_log;
mod status;
mod submission;
mod zones;

pub use pending::UnfiledSites;
pub use request::{Answer, OrderServices, PendingAnswer, RequestSummary, VerifiedRequest};
pub use roster::{NEVER_MS, WatchdogTimeouts};

use clock::ViewClock;
use commands::CommandTimeline;
use events::EventDetector;
use nexbridge_api::{Control, Event, Outage, SettlementProgress};
use nexbridge_audit::AuditHandle;
use nexbridge_commands::{RateLimit, StopSummary};
use nexbridge_dispatch::{READING_AGE, discount_sustainable_power};
use nexbridge_membership::CensusResult;
use nexbridge_protocol::{BaselineStatus, Node, SetpointStatus, add_layers};
use nexbridge_types::service::SustainedPeriod;
use nexbridge_types::{
    FleetParameters, FleetTime, GatewaySet, Instant, Manifest, NodeId, NodeManifest, Power,
    RoundReport, ServiceEvent,
};
use ratio_shares::RatioShares;
use roster::Roster;
use shortfall::MeasuredCommand;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

/// Figures are stale at an age of this many epoch periods plus twice the usual age of a result.
const FRESH_PERIOD_COUNT: u32 = 4;

struct Round {
    report: RoundReport,
    received_at: Instant,
    /// When a result first counted sites that its predecessor did not. They had no mean level until then.
    grown_at: Instant,
    /// Since when every round has been fresh and has held the command.
    held_since: Option<Instant>,
    /// The command that was in force when the sites read their meters. `None` if the gateway did not
    /// hold the command throughout, and so may have missed one.
    measured_command: Option<MeasuredCommand>,
    /// When the node stopped using the result.
    expired_at: Option<Instant>,
}

impl Round {
    /// Whether every counted site knew the mean level when the round started.
    fn has_mean_level(&self) -> bool {
        self.received_at - self.grown_at >= self.report.age
    }

    /// Returns the time since the round started.
    fn get_age(&self, now: Instant) -> Duration {
        now - self.received_at + self.report.age
    }
}

/// Every `now` is on the node's clock.
pub struct FleetView {
    id: NodeId,
    parameters: FleetParameters,
    started_at: Instant,
    clock: ViewClock,
    round: Option<Round>,
    /// By `SustainedPeriod`, with the time of its round.
    sustainable_powers: [Option<(Power, Instant)>; SustainedPeriod::ALL.len()],
    /// The node's newest setpoint and its expiry.
    newest: Option<(SetpointStatus, Instant)>,
    setpoint_rank: u64,
    interrupted_at: Option<Instant>,
    baseline: BaselineStatus,
    control: Control,
    stops: Arc<StopSummary>,
    limits: limits::LimitTracker,
    zones: zones::ZoneView,
    timeline: CommandTimeline,
    rate_limit: RateLimit,
    event_detector: EventDetector,
    roster: Roster,
    ratio_shares: RatioShares,
    settlement: SettlementProgress,
    audit: AuditHandle,
}

impl FleetView {
    /// `wall_time` stands in until the node has the fleet time. `outages` are those of the previous run.
    pub fn new(
        now: Instant,
        wall_time: FleetTime,
        manifest: &NodeManifest,
        outages: Vec<Outage>,
    ) -> Self {
        Self {
            id: manifest.member.id,
            parameters: manifest.parameters.clone(),
            started_at: now,
            clock: ViewClock::new(now, wall_time),
            round: None,
            sustainable_powers: Default::default(),
            newest: None,
            setpoint_rank: 0,
            interrupted_at: None,
            baseline: BaselineStatus::default(),
            control: Control::default(),
            stops: Arc::default(),
            limits: Default::default(),
            zones: Default::default(),
            timeline: CommandTimeline::default(),
            rate_limit: RateLimit::default(),
            event_detector: EventDetector::default(),
            roster: Roster::new(outages),
            ratio_shares: RatioShares::default(),
            settlement: SettlementProgress::default(),
            audit: AuditHandle::default(),
        }
    }

    pub fn get_parameters(&self) -> &FleetParameters {
        &self.parameters
    }

    /// The status shows what the audit service and the grid meter put there.
    pub fn get_audit_handle(&self) -> AuditHandle {
        self.audit.clone()
    }

    /// Returns the outages and a version that increases whenever they change.
    pub fn get_outages(&self) -> (&[Outage], u64) {
        (&self.roster.outages, self.roster.version)
    }

    /// A change increases the version of the outages.
    pub fn get_watchdog_timeouts(&self) -> &WatchdogTimeouts {
        &self.roster.watchdog_timeouts
    }

    /// Takes the timeouts of the previous run.
    pub fn restore_watchdog_timeouts(&mut self, timeouts: WatchdogTimeouts) {
        self.zones.planner.restore_timeouts(timeouts.clone());
        self.roster.watchdog_timeouts = timeouts;
    }

    /// Takes the stored orders of the previous run. `is_recorded` says whether the stored events end with a stop.
    pub fn restore_stops(&mut self, now: Instant, stops: Arc<StopSummary>, is_recorded: bool) {
        if is_recorded {
            self.event_detector.restore_stop(stops.find_newest_stop());
        }
        self.set_stops(now, stops);
    }

    pub fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        if let ServiceEvent::Round(report) = event {
            self.ratio_shares.handle_result(now, *report);
        }
        match (event, &mut self.round) {
            (&(ServiceEvent::Round(report) | ServiceEvent::Total(report)), _) => {
                self.track_limits(now, &report, matches!(event, ServiceEvent::Round(_)));
                self.handle_round(now, report)
            }
            (ServiceEvent::RoundExpired, Some(round)) => {
                round.expired_at.get_or_insert(now);
            }
            (ServiceEvent::ManifestChanged(manifest), _) => {
                self.parameters = manifest.parameters.clone();
                self.zones.discard_powers();
            }
            _ => {}
        }
    }

    fn handle_round(&mut self, now: Instant, report: RoundReport) {
        self.detect_stale_figures(now);
        // Epochs finish out of order, and a lease may be of an older one than the newest total.
        if let Some(round) = &mut self.round
            && round.report.initiator == Some(self.id)
            && report.initiator == Some(self.id)
            && round.get_age(now) <= report.age
        {
            round.expired_at = None;
            return;
        }
        let previous = self.round.as_ref();
        let grown_at = previous
            .filter(|previous| previous.report.in_service_capacity >= report.in_service_capacity)
            .map_or(now, |previous| previous.grown_at);
        let held_since = (previous.and_then(|previous| previous.held_since))
            .filter(|_| self.get_fresh_report(now).is_some())
            .or(Some(now))
            .filter(|_| report.holds_command);
        let started_at = Instant(now.0.saturating_sub(report.age.as_micros() as u64));
        let tolerance = self.compute_tolerance(&report);
        let previous_power = previous.and_then(|previous| {
            let (metered, command) = (previous.report.metered_power, previous.measured_command?);
            (!tolerance.meets_command(metered, command.power)).then_some(metered)
        });
        let measured_command = held_since
            .filter(|since| *since + READING_AGE <= started_at)
            .map(|_| {
                MeasuredCommand::new(
                    &self.timeline,
                    started_at,
                    &report,
                    previous_power,
                    tolerance,
                )
            });
        if let Some(period) = report.sustained_period {
            self.sustainable_powers[period as usize] =
                Some((discount_sustainable_power(&report, &self.parameters), now));
        }
        self.compare_roster(now, &report);
        self.roster.pending.handle_round(&report);
        self.round = Some(Round {
            report,
            received_at: now,
            grown_at,
            held_since,
            measured_command,
            expired_at: None,
        });
    }

    /// Returns the changes of site states as events.
    pub fn handle_census(
        &mut self,
        now: Instant,
        result: CensusResult,
        manifest: &Manifest,
    ) -> Vec<Event> {
        let previous = self.settlement.clone();
        self.settlement = SettlementProgress {
            due_interval: result.interval,
            saved_site_count: result.summary.saved_site_count,
            counted_site_count: result.summary.site_count,
            newest_saved_interval: result.summary.newest_saved_interval,
            ..self.settlement
        };
        if let Some(interval) = previous.due_interval {
            self.raise_saved_site_count(interval, previous.saved_site_count);
        }
        let time = result.changed_at.unwrap_or(self.get_fleet_time(now));
        let events = result.sites.map_or(Vec::new(), |sites| {
            self.zones.planner.handle_sites(now, &sites);
            self.roster.apply_list(manifest, &sites, time)
        });
        self.roster.confirm_list(self.get_fleet_time(now));
        events
    }

    /// Takes the settlement log's answer, without which no site is pending.
    pub fn set_unfiled_sites(&mut self, unfiled: UnfiledSites) {
        self.roster.pending.set_unfiled_sites(unfiled);
    }

    /// Those of the newest round, and this one.
    pub fn get_reachable_gateways(&self) -> GatewaySet {
        let own_bit = self.id.get_gateway_index().map_or(0, |index| 1 << index);
        GatewaySet(own_bit | (self.round.as_ref()).map_or(0, |round| round.report.gateways.0))
    }

    pub fn list_unreachable_sites(&self) -> Vec<NodeId> {
        let outages = (self.roster.outages.iter()).filter(|outage| !outage.is_reachable);
        outages.map(|outage| NodeId(outage.site_id)).collect()
    }

    /// Takes a number of sites that have saved `interval`, reachable or not. A saved interval stays saved.
    pub fn raise_saved_site_count(&mut self, interval: u64, site_count: u32) {
        let progress = &mut self.settlement;
        if progress.due_interval == Some(interval) {
            let absent_count = site_count.saturating_sub(progress.saved_site_count);
            progress.saved_site_count += absent_count;
            progress.counted_site_count += absent_count;
        }
    }

    /// Copies the state that no service event reports. `wall_time` stands in until the node has the
    /// fleet time. Call it at least once a second.
    pub fn synchronize_node(&mut self, now: Instant, node: &Node, wall_time: FleetTime) {
        self.clock.read_node(now, node, wall_time);
        self.setpoint_rank = node.get_highest_rank();
        self.baseline = node.get_baseline(now);
        self.control = if node.is_control_manual() {
            Control::Manual
        } else {
            Control::Remote
        };
        self.newest = node.get_setpoint(now).map(|held| {
            let expires_at = now + held.remaining_lifetime;
            (held, expires_at)
        });
        self.record_setpoint(now);
    }

    /// Returns the newest setpoint and its expiry, which may have passed, unless a stop or a later rank voids it.
    fn get_setpoint(&self) -> Option<&(SetpointStatus, Instant)> {
        (self.newest.as_ref()).filter(|(held, _)| !held.is_void && !self.stops.state.is_stopped)
    }

    fn record_setpoint(&mut self, now: Instant) {
        let unexpired = (self
            .get_setpoint()
            .filter(|(_, expires_at)| now < *expires_at))
        .map(|(held, expires_at)| (held.setpoint.value.clone(), held.times, *expires_at));
        let command = (unexpired.as_ref()).map(|(setpoint, _, expires_at)| {
            (
                (setpoint.power, setpoint.is_offset),
                self.get_fleet_time(*expires_at),
            )
        });
        let (time, observed) = (self.get_fleet_time(now), self.get_observed_range(now));
        (self.event_detector).handle_setpoint(time, command, observed);
        let baseline = self.get_baseline_power();
        let Some(power) = add_layers(baseline, unexpired.as_ref().map(|(setpoint, ..)| setpoint))
        else {
            return self.timeline.end_command(now);
        };
        let setpoint = unexpired.map(|(setpoint, times, expires_at)| {
            let start = expires_at - Duration::from_millis(setpoint.lifetime_ms.into());
            (times, start..expires_at)
        });
        (self.timeline).record_command(now, power, setpoint, baseline.is_some());
    }

    /// Takes the node's stops and releases. Call it before every submission and synchronization.
    pub fn set_stops(&mut self, now: Instant, stops: Arc<StopSummary>) {
        let released_at = self
            .clock
            .convert_rank(stops.state.sequence)
            .unwrap_or_default();
        (self.event_detector).handle_stops(self.get_fleet_time(now), &stops, released_at);
        if let Some((held, _)) = self.newest.as_mut().filter(|_| stops.state.is_stopped) {
            held.is_void = true;
        }
        self.stops = stops;
        self.record_setpoint(now);
    }

    /// Returns the changes of the status since the previous call.
    pub fn detect_events(&mut self, now: Instant) -> Vec<Event> {
        self.detect_stale_figures(now);
        let status = self.build_status(now);
        let tolerance = (self.round.as_ref()).map(|round| self.compute_tolerance(&round.report));
        (self.event_detector).detect_events(
            now,
            &status,
            &self.parameters,
            tolerance.unwrap_or_default(),
        )
    }

    fn detect_stale_figures(&mut self, now: Instant) {
        if let Some(stale_at) = self.get_stale_time().filter(|time| *time <= now) {
            let since = self.get_fleet_time(stale_at);
            self.event_detector.handle_stale_figures(since);
        }
    }

    pub fn get_fleet_time(&self, now: Instant) -> FleetTime {
        self.clock.get_fleet_time(now)
    }

    /// Returns the times of which this gateway has every setpoint, because it held the command throughout and a later
    /// round has counted it.
    fn get_observed_range(&self, now: Instant) -> Option<Range<FleetTime>> {
        self.get_fresh_report(now)?;
        let round = self.round.as_ref()?;
        let started_at = round.received_at - round.report.age;
        Some(self.get_fleet_time(round.held_since?)..self.get_fleet_time(started_at))
    }

    /// Returns the time from which the newest figures are not fresh.
    fn get_stale_time(&self) -> Option<Instant> {
        let round = self.round.as_ref()?;
        let max_age =
            self.parameters.get_epoch_period() * FRESH_PERIOD_COUNT + round.report.usual_age * 2;
        let time = round.received_at + max_age.saturating_sub(round.report.age);
        Some(time.min(round.expired_at.unwrap_or(time)))
    }

    fn get_fresh_report(&self, now: Instant) -> Option<&RoundReport> {
        (self.round.as_ref())
            .filter(|_| Some(now) < self.get_stale_time())
            .map(|round| &round.report)
    }
}

#[cfg(test)]
mod tests;
