//! What a gateway knows about the fleet, and the status that follows from it. It has no I/O.

mod admission;
mod alarms;
mod roster;

pub use admission::{MAX_LIFETIME, Watermark};

use crate::api::{
    Acknowledgement, ActiveSetpoint, BalancingState, Event, Outage, OutageList, Refusal,
    RefusalCode, SettlementProgress, Status,
};
use admission::Admission;
use alarms::Alarms;
use nexbridge_dispatch::LaneUnit;
use nexbridge_membership::CensusResult;
use nexbridge_protocol::{Node, SetpointError};
use nexbridge_types::manifest::Finish;
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::{
    FleetParameters, FleetTime, GatewaySet, Instant, Manifest, NodeId, NodeManifest, RoundReport,
    ServiceEvent, Setpoint, Signed,
};
use roster::Roster;
use std::time::Duration;

/// Figures are stale at an age of this many epoch periods plus twice the usual age of a result.
const FRESH_PERIOD_COUNT: u32 = 4;

struct Round {
    report: RoundReport,
    received_at: Instant,
    /// When a result first counted sites that its predecessor did not. They had no mean level until then.
    grown_at: Instant,
    /// Whether the node has stopped using the result.
    is_expired: bool,
}

impl Round {
    /// Whether every counted site knew the mean level when the round started.
    fn has_mean_level(&self) -> bool {
        self.received_at - self.grown_at >= self.report.age
    }

    fn get_age(&self, now: Instant) -> Duration {
        now - self.received_at + self.report.age
    }
}

/// Every `now` is on one monotonic clock. `node_now` is the same moment on the node's clock, which
/// may have another origin.
pub struct FleetView {
    id: NodeId,
    parameters: FleetParameters,
    /// A reading of the fleet clock, and when it was taken.
    clock: (FleetTime, Instant),
    round: Option<Round>,
    /// The newest setpoint and its expiry.
    setpoint: Option<(Setpoint, Instant)>,
    admission: Admission,
    alarms: Alarms,
    roster: Roster,
    settlement: SettlementProgress,
}

impl FleetView {
    /// `wall_time` stands in until the node has the fleet time. `watermark` and `outages` are the
    /// stored state of the previous run.
    pub fn new(
        now: Instant,
        wall_time: FleetTime,
        manifest: &NodeManifest,
        watermark: Option<Watermark>,
        outages: Vec<Outage>,
    ) -> Self {
        Self {
            id: manifest.member.id,
            parameters: manifest.parameters.clone(),
            clock: (wall_time, now),
            round: None,
            setpoint: None,
            admission: Admission::new(watermark, now),
            alarms: Alarms::default(),
            roster: Roster {
                outages,
                ..Roster::default()
            },
            settlement: SettlementProgress::default(),
        }
    }

    pub fn get_parameters(&self) -> &FleetParameters {
        &self.parameters
    }

    pub fn get_watermark(&self) -> Option<Watermark> {
        self.admission.watermark
    }

    /// Returns the outages and a version that increases whenever they change.
    pub fn get_outages(&self) -> (&[Outage], u64) {
        (&self.roster.outages, self.roster.version)
    }

    pub fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        match (event, &mut self.round) {
            (&ServiceEvent::Round(report), round) => {
                let grown_at = (round.as_ref())
                    .filter(|previous| {
                        previous.report.in_service_capacity >= report.in_service_capacity
                    })
                    .map_or(now, |previous| previous.grown_at);
                *round = Some(Round {
                    grown_at,
                    report,
                    received_at: now,
                    is_expired: false,
                })
            }
            (ServiceEvent::RoundExpired, Some(round)) => round.is_expired = true,
            (ServiceEvent::ManifestChanged(manifest), _) => {
                self.parameters = manifest.parameters.clone()
            }
            _ => {}
        }
    }

    /// Returns the changes of site states as events.
    pub fn handle_census(
        &mut self,
        now: Instant,
        result: CensusResult,
        manifest: &Manifest,
    ) -> Vec<Event> {
        self.settlement = SettlementProgress {
            due_interval: result.interval,
            saved_site_count: result.summary.saved_site_count,
            counted_site_count: result.summary.site_count,
            newest_saved_interval: result.summary.newest_saved_interval,
            ..self.settlement
        };
        let time = result.changed_at.unwrap_or(self.get_fleet_time(now));
        result.sites.map_or(Vec::new(), |sites| {
            self.roster.apply_list(manifest, &sites, time)
        })
    }

    /// Reads the node's state. `wall_clock` stands in until it has the fleet time. Call it at least once
    /// a second.
    pub fn synchronize_node(
        &mut self,
        now: Instant,
        node: &Node,
        node_now: Instant,
        wall_clock: (FleetTime, Instant),
    ) {
        self.clock = wall_clock;
        self.read_node(now, node, node_now);
    }

    /// Copies the state that no service event reports.
    fn read_node(&mut self, now: Instant, node: &Node, node_now: Instant) {
        self.clock = node
            .get_fleet_time(node_now)
            .map_or(self.clock, |time| (time, now));
        self.setpoint = (node.get_setpoint(node_now))
            .map(|status| (status.setpoint.value, now + status.remaining_lifetime));
        self.admission.update_watermark(
            self.setpoint.as_ref().map(|(setpoint, _)| setpoint),
            &self.parameters,
        );
    }

    /// Gives an operator's setpoint to the node, unless it is stale or exceeds the rate limit.
    /// `wall_time` is the wall clock at `now`: an earlier reading may predate a correction of the clock.
    pub fn submit_setpoint(
        &mut self,
        now: Instant,
        node: &mut Node,
        (node_now, wall_time): (Instant, FleetTime),
        signed: Signed<Setpoint>,
    ) -> Result<Acknowledgement, Refusal> {
        let setpoint = signed.value.clone();
        self.synchronize_node(now, node, node_now, (wall_time, now));
        let time = self.get_fleet_time(now);
        // The mesh often delivers another gateway's copy before the operator's own request arrives.
        if self
            .setpoint
            .as_ref()
            .is_none_or(|(newest, _)| *newest != setpoint)
        {
            self.admission.admit_setpoint(&setpoint, now, time)?;
            node.submit_setpoint(node_now, signed).map_err(|error| {
                let code = match error {
                    SetpointError::OutOfRange => RefusalCode::InvalidRequest,
                    SetpointError::Stale { .. } => RefusalCode::StaleSequence,
                    _ => RefusalCode::Forbidden,
                };
                Refusal::new(code, error.to_string())
            })?;
            self.read_node(now, node, node_now);
        }
        Ok(Acknowledgement {
            gateway: self.id.to_string(),
            sequence: setpoint.sequence,
            fleet_time_ms: time.0,
            expires_in_ms: (self.setpoint.as_ref())
                .map_or(0, |(_, expires_at)| (*expires_at - now).as_millis() as u64),
            holds_command: (self.get_fresh_report(now))
                .is_some_and(|report| report.gateways.is_majority_of(setpoint.gateways)),
        })
    }

    /// Returns the changes of the status since the previous call.
    pub fn detect_events(&mut self, now: Instant) -> Vec<Event> {
        let status = self.build_status(now);
        self.alarms
            .detect_events(now, &status, self.parameters.total_rating)
    }

    fn get_fleet_time(&self, now: Instant) -> FleetTime {
        let (time, read_at) = self.clock;
        FleetTime(time.0.saturating_add((now - read_at).as_millis() as u64))
    }

    fn get_fresh_report(&self, now: Instant) -> Option<&RoundReport> {
        let period = Duration::from_millis(self.parameters.epoch_period_ms.into());
        (self.round.as_ref())
            .filter(|round| {
                !round.is_expired
                    && round.get_age(now) < period * FRESH_PERIOD_COUNT + round.report.usual_age * 2
            })
            .map(|round| &round.report)
    }

    pub fn build_status(&self, now: Instant) -> Status {
        let report = self.round.as_ref().map(|round| &round.report);
        let fresh_report = self.get_fresh_report(now);
        let setpoint = self
            .setpoint
            .as_ref()
            .filter(|(_, expires_at)| now < *expires_at);
        let commanded_w = setpoint.map_or(0, |(setpoint, _)| setpoint.power.0);
        Status {
            gateway: self.id.to_string(),
            fleet_id: hex::encode(self.parameters.fleet_id),
            fleet_time_ms: self.get_fleet_time(now).0,
            manifest_revision: self.parameters.revision,
            is_fresh: fresh_report.is_some(),
            age_s: (self.round.as_ref()).map(|round| round.get_age(now).as_millis() as f64 / 1e3),
            holds_command: fresh_report.is_some_and(|report| report.holds_command),
            setpoint: setpoint.map(|(setpoint, expires_at)| ActiveSetpoint {
                sequence: setpoint.sequence,
                expires_in_ms: (*expires_at - now).as_millis() as u64,
                gateways: list_gateway_names(setpoint.gateways),
            }),
            highest_sequence: self.admission.get_highest_sequence(),
            commanded_w,
            delivered_w: report.map(|report| report.metered_power.0),
            shortfall_w: report.map(|report| commanded_w - report.metered_power.0),
            is_shortfall_persistent: self.alarms.is_shortfall_persistent,
            available_discharge_w: report.map(|report| report.available_discharge.0),
            available_charge_w: report.map(|report| report.available_charge.0),
            site_count: self.parameters.site_count,
            total_capacity_wh: self.parameters.total_capacity.0,
            reachable_site_count: report.map(|report| report.site_count),
            unreachable_site_count: report.map(|report| self.count_unreachable_sites(report)),
            unreachable_capacity_wh: report.map(|report| self.compute_unreachable_capacity(report)),
            out_of_service_capacity_wh: report.map(|report| {
                (report.reachable_capacity - report.in_service_capacity)
                    .0
                    .max(0)
            }),
            gateway_count: self.parameters.gateways.0.count_ones(),
            reachable_gateways: report
                .map_or(Vec::new(), |report| list_gateway_names(report.gateways)),
            balancing: match fresh_report.filter(|report| report.in_service_capacity.0 > 0) {
                None => BalancingState::Unknown,
                Some(_) if self.setpoint.is_none() => BalancingState::Idle,
                Some(report) if report.unbalanced_site_count > 0 => BalancingState::LimitedByPower,
                Some(_) if self.round.as_ref().is_some_and(Round::has_mean_level) => {
                    BalancingState::Balanced
                }
                Some(_) => BalancingState::Unknown,
            },
            unbalanced_site_count: report.map(|report| report.unbalanced_site_count),
            settlement: SettlementProgress {
                interval_s: self.parameters.settlement_interval_s,
                ..self.settlement.clone()
            },
        }
    }

    /// Lists at most `limit` outages.
    pub fn build_outage_list(&self, now: Instant, limit: usize) -> OutageList {
        OutageList {
            is_current: self
                .get_fresh_report(now)
                .is_some_and(|report| self.find_listed_capacity(report).is_some()),
            outage_count: self.roster.outages.len(),
            outages: self.roster.outages.iter().take(limit).cloned().collect(),
        }
    }

    fn count_unreachable_sites(&self, report: &RoundReport) -> u32 {
        self.parameters.site_count.saturating_sub(report.site_count)
    }

    /// The sums of `Finish::Gather` are exact. Those of `Finish::Diffuse` are estimates, which a
    /// matching census replaces.
    fn compute_unreachable_capacity(&self, report: &RoundReport) -> i64 {
        match self.count_unreachable_sites(report) {
            0 => 0,
            _ => self.find_listed_capacity(report).unwrap_or(
                (self.parameters.total_capacity - report.reachable_capacity)
                    .0
                    .max(0),
            ),
        }
    }

    /// Returns the roster's unreachable capacity if the roster agrees with `report`.
    fn find_listed_capacity(&self, report: &RoundReport) -> Option<i64> {
        let (site_count, capacity_wh) = self.roster.unreachable?;
        let max_error_wh = match self.parameters.finish {
            Finish::Gather => 0,
            Finish::Diffuse => {
                u64::from(report.site_count) << LaneUnit::from_parameters(&self.parameters).exponent
            }
        };
        let difference_wh =
            capacity_wh.abs_diff((self.parameters.total_capacity - report.reachable_capacity).0);
        (site_count == self.count_unreachable_sites(report) && difference_wh <= max_error_wh)
            .then_some(capacity_wh)
    }
}

fn list_gateway_names(gateways: GatewaySet) -> Vec<String> {
    let indexes = (0..MAX_GATEWAY_COUNT).filter(|index| gateways.0 >> index & 1 == 1);
    indexes
        .map(|index| NodeId::from_gateway_index(index).to_string())
        .collect()
}

#[cfg(test)]
mod tests;
