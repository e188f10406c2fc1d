//! What a gateway knows about the fleet, and the status that follows from it.

use super::admission::Admission;
use super::alarms::Alarms;
use super::roster::Roster;
use crate::api::{
    ActiveSetpoint, BalancingState, OutageList, PowerSample, SettlementProgress, Status,
};
use crate::clock::ClockSample;
use nexbridge_dispatch::LaneUnit;
use nexbridge_protocol::{Counters, Node};
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::{FleetParameters, GatewaySet, NodeId, RoundReport, Setpoint};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Figures are stale after this many epoch periods without a result, plus the result's own latency.
const FRESH_PERIOD_COUNT: u32 = 4;

pub(super) struct Round {
    pub report: RoundReport,
    pub received_at: Instant,
    /// Whether the node has stopped using the result.
    pub is_expired: bool,
}

pub(super) struct FleetView {
    pub id: NodeId,
    pub parameters: FleetParameters,
    pub clock: ClockSample,
    pub round: Option<Round>,
    /// The newest setpoint and its expiry.
    pub setpoint: Option<(Setpoint, Instant)>,
    pub admission: Admission,
    pub alarms: Alarms,
    pub roster: Roster,
    pub settlement: SettlementProgress,
    pub counters: Counters,
    pub power_samples: VecDeque<PowerSample>,
}

impl FleetView {
    pub fn new(
        id: NodeId,
        parameters: FleetParameters,
        admission: Admission,
        roster: Roster,
    ) -> Self {
        Self {
            id,
            parameters,
            clock: ClockSample::from_wall_clock(),
            round: None,
            setpoint: None,
            admission,
            alarms: Alarms::default(),
            roster,
            settlement: SettlementProgress::default(),
            counters: Counters::default(),
            power_samples: VecDeque::new(),
        }
    }

    /// Copies the state that no service event reports.
    pub fn read_node(&mut self, node: &Node, node_time: nexbridge_types::Instant) {
        self.counters = node.get_counters();
        self.clock = node
            .get_fleet_time(node_time)
            .map_or(self.clock, ClockSample::new);
        self.setpoint = (node.get_setpoint(node_time)).map(|status| {
            (
                status.setpoint.value,
                Instant::now() + status.remaining_lifetime,
            )
        });
        self.admission.update_watermark(
            self.setpoint.as_ref().map(|(setpoint, _)| setpoint),
            &self.parameters,
        );
    }

    pub fn get_fresh_report(&self, now: Instant) -> Option<&RoundReport> {
        let period = Duration::from_millis(self.parameters.epoch_period_ms.into());
        (self.round.as_ref())
            .filter(|round| {
                !round.is_expired
                    && now - round.received_at < period * FRESH_PERIOD_COUNT + round.report.age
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
            fleet_time_ms: self.clock.get_time().0,
            manifest_revision: self.parameters.revision,
            is_fresh: fresh_report.is_some(),
            age_s: (self.round.as_ref())
                .map(|round| (now - round.received_at + round.report.age).as_millis() as f64 / 1e3),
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
                Some(report) if report.unbalanced_site_count == 0 => BalancingState::Balanced,
                Some(_) => BalancingState::LimitedByPower,
            },
            unbalanced_site_count: report.map(|report| report.unbalanced_site_count),
            settlement: SettlementProgress {
                interval_s: self.parameters.settlement_interval_s,
                ..self.settlement.clone()
            },
        }
    }

    pub fn build_outage_list(&self, now: Instant) -> OutageList {
        OutageList {
            is_current: self
                .get_fresh_report(now)
                .is_some_and(|report| self.find_listed_capacity(report).is_some()),
            outages: self.roster.outages.clone(),
        }
    }

    fn count_unreachable_sites(&self, report: &RoundReport) -> u32 {
        self.parameters.site_count.saturating_sub(report.site_count)
    }

    /// Exact when no site is missing or a census has listed the missing ones. Otherwise it includes
    /// the rounding of each reachable site's capacity to the lane unit.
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
        let max_rounding_wh =
            u64::from(report.site_count) << LaneUnit::from_parameters(&self.parameters).exponent;
        let difference_wh =
            capacity_wh.abs_diff((self.parameters.total_capacity - report.reachable_capacity).0);
        (site_count == self.count_unreachable_sites(report) && difference_wh <= max_rounding_wh)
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
mod tests {
    use super::*;
    use crate::test_fleet::{SITE_CAPACITY_WH, build_manifest, build_setpoint};
    use nexbridge_types::{Energy, Power};

    /// A fleet of 4,000 sites whose round counts `site_count`, with each capacity rounded down.
    fn build_view(site_count: u32, now: Instant) -> FleetView {
        let mut view = FleetView::new(
            NodeId::from_gateway_index(0),
            build_manifest(4_000).parameters,
            Admission::new(None, now),
            Roster::default(),
        );
        let capacity = Energy((SITE_CAPACITY_WH - 1) * i64::from(site_count));
        let report = RoundReport {
            age: Duration::from_millis(400),
            holds_command: true,
            metered_power: Power(4_000_000_000),
            site_count,
            reachable_capacity: capacity,
            in_service_capacity: capacity,
            ..RoundReport::default()
        };
        view.round = Some(Round {
            report,
            received_at: now,
            is_expired: false,
        });
        view
    }

    #[test]
    fn shortfall_is_the_unclamped_command_minus_metered_power() {
        let now = Instant::now();
        let mut view = build_view(4_000, now);
        let setpoint = Setpoint {
            power: Power(9_000_000_000),
            ..build_setpoint(1, 0)
        };
        view.setpoint = Some((setpoint, now + Duration::from_secs(1)));
        assert_eq!(view.build_status(now).shortfall_w, Some(5_000_000_000));
        let status = view.build_status(now + Duration::from_secs(1));
        assert_eq!((status.commanded_w, status.setpoint), (0, None));
    }

    #[test]
    fn lane_rounding_does_not_appear_as_unreachable_capacity() {
        let now = Instant::now();
        assert_eq!(
            build_view(4_000, now)
                .build_status(now)
                .unreachable_capacity_wh,
            Some(0)
        );

        let mut view = build_view(3_999, now);
        view.roster.unreachable = Some((1, SITE_CAPACITY_WH));
        assert_eq!(
            view.build_status(now).unreachable_capacity_wh,
            Some(SITE_CAPACITY_WH)
        );
        assert!(view.build_outage_list(now).is_current);

        view.roster.unreachable = Some((0, 0));
        assert_eq!(
            view.build_status(now).unreachable_capacity_wh,
            Some(SITE_CAPACITY_WH + 3_999)
        );
        assert!(!view.build_outage_list(now).is_current);
    }

    #[test]
    fn old_figures_are_marked_stale() {
        let now = Instant::now();
        let view = build_view(4_000, now);
        assert!(
            view.build_status(now + Duration::from_secs(2))
                .holds_command
        );
        let status = view.build_status(now + Duration::from_secs(3));
        assert!(!status.is_fresh && !status.holds_command);
        assert_eq!(
            (status.age_s, status.balancing),
            (Some(3.4), BalancingState::Unknown)
        );
    }
}
