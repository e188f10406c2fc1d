//! The part of a gateway's status that follows from its newest round.

use nexbridge_gateway::api::{Acknowledgement, BalancingState, Status};
use nexbridge_gateway::membership::CensusResult;
use nexbridge_protocol::{Node, SetpointError};
use nexbridge_types::*;

pub type Watermark = u64;

pub struct FleetView {
    parameters: FleetParameters,
    time: (FleetTime, Instant),
    round: Option<(Instant, RoundReport)>,
    setpoint: Option<(Power, Instant)>,
    started_at: Instant,
}

impl FleetView {
    pub fn new(
        now: Instant,
        time: FleetTime,
        manifest: &NodeManifest,
        _: Option<Watermark>,
        _: Vec<()>,
    ) -> Self {
        Self {
            parameters: manifest.parameters.clone(),
            time: (time, now),
            round: None,
            setpoint: None,
            started_at: now,
        }
    }
    pub fn get_watermark(&self) -> Option<Watermark> {
        None
    }
    pub fn handle_census(&mut self, _: Instant, _: CensusResult, _: &Manifest) {}
    pub fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        if let ServiceEvent::Round(report) = event {
            self.round = Some((now, *report));
        }
    }
    pub fn read_node(&mut self, now: Instant, node: &Node, _: Instant) {
        self.setpoint = node
            .get_setpoint(now)
            .map(|status| (status.setpoint.value.power, now + status.remaining_lifetime));
    }
    pub fn submit_setpoint(
        &mut self,
        now: Instant,
        node: &mut Node,
        _: Instant,
        signed: Signed<Setpoint>,
    ) -> Result<Acknowledgement, SetpointError> {
        if (now - self.started_at).as_millis() < 30 {
            return Err(SetpointError::OutOfRange);
        }
        node.submit_setpoint(now, signed)?;
        self.read_node(now, node, now);
        Ok(Acknowledgement {
            gateway: String::new(),
            sequence: 0,
            fleet_time_ms: 0,
            expires_in_ms: 0,
            holds_command: self.build_status(now).holds_command,
        })
    }
    pub fn build_status(&self, now: Instant) -> Status {
        let commanded_w = self
            .setpoint
            .filter(|(_, expiry)| now < *expiry)
            .map_or(0, |(power, _)| power.0);
        let status = Status {
            commanded_w,
            fleet_time_ms: self.time.0.0 + (now - self.time.1).as_millis() as u64,
            ..Status::default()
        };
        let Some((time, report)) = self.round else {
            return status;
        };
        let is_fresh = (now - time).as_secs() < 3;
        Status {
            is_fresh,
            holds_command: is_fresh && report.holds_command,
            delivered_w: Some(report.metered_power.0),
            shortfall_w: Some(commanded_w - report.metered_power.0),
            reachable_site_count: Some(report.site_count),
            unreachable_site_count: Some(self.parameters.site_count - report.site_count),
            unreachable_capacity_wh: Some(
                (self.parameters.total_capacity - report.reachable_capacity).0,
            ),
            age_s: Some((now - time + report.age).as_secs_f64()),
            balancing: if report.unbalanced_site_count > 0 {
                BalancingState::LimitedByPower
            } else {
                BalancingState::Balanced
            },
            ..status
        }
    }
}
