//! The status and the outage list that follow from a view.

use super::alarms::list_alarms;
use super::coarse_power::coarsen_power;
use super::integrity::add_audit_status;
use super::shortfall::Tolerance;
use super::{FleetView, Round};
use nexbridge_api::{
    ActiveSetpoint, ActiveStop, BalancingState, OutageList, SettlementProgress, Status, StopId,
    SustainablePower,
};
use nexbridge_audit::{AuditStatus, Sanction};
use nexbridge_commands::HeldStop;
use nexbridge_dispatch::{READING_AGE, READING_TIMEOUT};
use nexbridge_membership::SoftwareVersion;
use nexbridge_protocol::add_layers;
use nexbridge_types::service::SustainedPeriod;
use nexbridge_types::{GatewaySet, Instant, NodeId, Power, RoundReport};
use std::time::Duration;

/// Every fourth round sums a sustainable power, and some rounds fail.
const MAX_SUSTAINABLE_POWER_AGE: Duration = Duration::from_secs(15);
/// Finer figures of what the fleet can deliver would show each owner's limits.
const SIGNIFICANT_DIGIT_COUNT: u32 = 3;

impl FleetView {
    pub fn build_status(&self, now: Instant) -> Status {
        self.build_status_with_audit(now, &self.audit.get_status())
    }

    pub(super) fn build_status_with_audit(&self, now: Instant, audit: &AuditStatus) -> Status {
        let report = self.round.as_ref().map(|round| &round.report);
        let fresh_report = self.get_fresh_report(now);
        let round_age = self.round.as_ref().map(|round| round.get_age(now));
        let context = self.build_submission_context(now);
        let setpoint = self
            .get_setpoint()
            .filter(|(_, expires_at)| now < *expires_at);
        let in_force = setpoint.map(|(held, _)| &held.setpoint.value);
        let commanded_w =
            add_layers(self.get_baseline_power(), in_force).map_or(0, |power| power.0);
        let describe_stop = |stop: &HeldStop| ActiveStop {
            id: StopId(stop.id.0),
            sequence: stop.sequence,
            issued_at_ms: stop.accepted_at.0,
            age_ms: (now - stop.held_since).as_millis() as u64,
            operator_key: hex::encode(stop.operator_key.0),
            is_key_removed: !self.parameters.operator_keys.contains(&stop.operator_key),
            is_released: stop.is_released,
        };
        let limits = self.list_limits(now);
        let progress = &self.settlement;
        let counted_site_count = progress.counted_site_count.min(self.parameters.site_count);
        let unsaved_site_count =
            (progress.counted_site_count).saturating_sub(progress.saved_site_count);
        let pending = report.map_or(Default::default(), |report| {
            (self.roster.pending).estimate_totals(&self.parameters, report)
        });
        let mut status = Status {
            gateway: self.id.to_string(),
            gateway_version: SoftwareVersion::get_current().to_string(),
            protocol_level: self.parameters.protocol_level.0,
            fleet_id: hex::encode(self.parameters.fleet_id),
            fleet_time_ms: self.get_fleet_time(now).0,
            manifest_revision: self.parameters.revision,
            gateway_mask: Some(self.parameters.gateways.0),
            is_fresh: fresh_report.is_some(),
            age_s: round_age.map(|age| convert_to_seconds(age + READING_AGE)),
            min_age_s: (self.round.as_ref())
                .map(|round| convert_to_seconds(now - round.received_at)),
            max_age_s: (round_age.zip(self.roster.max_refresh_period))
                .map(|(age, period)| convert_to_seconds(age + READING_TIMEOUT + period)),
            holds_command: fresh_report.is_some_and(|report| report.holds_command),
            alarms: Vec::new(),
            clocks: self.clock.status,
            ticket: context.build_ticket(),
            control: self.control,
            stop: self.stops.find_newest_stop().map(describe_stop),
            stops: self.stops.stops.iter().map(describe_stop).collect(),
            circulating_limit_w: (limits
                .iter()
                .find(|held| held.applies() && held.limit.is_cap()))
            .map(|held| held.limit.power_w),
            limits,
            zones: self.build_zone_summary(fresh_report, commanded_w),
            setpoint: setpoint.map(|(held, expires_at)| ActiveSetpoint {
                sequence: held.setpoint.value.sequence,
                rank: held.times.rank,
                expires_in_ms: (*expires_at - now).as_millis() as u64,
                gateways: list_gateway_names(held.setpoint.value.gateways),
            }),
            highest_sequence: context.compute_highest_sequence(),
            commanded_w,
            layers: self.build_layers(in_force),
            baseline: self.build_baseline_summary(now),
            stored_wh: report.and_then(|report| Some(report.stored_energy?.0)),
            delivered_w: report.map(|report| report.metered_power.0),
            shortfall_w: (self.round.as_ref()).map(|round| {
                (round.measured_command.map(|command| command.power))
                    .or_else(|| self.find_superseded_command(round))
                    .map_or(commanded_w, |command| command.0)
                    - round.report.metered_power.0
            }),
            is_shortfall_persistent: self.event_detector.shortfall.is_persistent,
            is_settling: (self.round.as_ref().and_then(|round| round.measured_command))
                .is_some_and(|command| command.is_settling),
            circulating_w: report
                .map(|report| (report.gross_power.0 - report.metered_power.0.abs()).max(0) / 2),
            available_discharge_w: report.map(|report| round_power(report.available_discharge)),
            available_charge_w: report.map(|report| round_power(report.available_charge)),
            sustainable: fresh_report.map_or_else(SustainablePower::default, |report| {
                self.build_sustainable_power(now, report)
            }),
            site_count: self.parameters.site_count,
            total_capacity_wh: self.parameters.total_capacity.0,
            reachable_site_count: report.map(|report| report.site_count),
            unreachable_site_count: report.map(|report| self.count_unreachable_sites(report)),
            unreachable_capacity_wh: report.map(|report| self.compute_unreachable_capacity(report)),
            pending_site_count: pending.count as u32,
            pending_capacity_wh: pending.capacity_wh,
            uncontrolled_w: report
                .and_then(|report| self.compute_uncontrolled_power(now, report, audit)),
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
                Some(_) if self.get_setpoint().is_none() && !self.has_active_baseline() => {
                    BalancingState::Idle
                }
                Some(report)
                    if report.unbalanced_site_count > 0 && self.is_balancing_capped(report) =>
                {
                    BalancingState::LimitedByCap
                }
                Some(report)
                    if report.unbalanced_site_count > 0 && self.zones.is_balancing_limited =>
                {
                    BalancingState::LimitedByZones
                }
                Some(report) if report.unbalanced_site_count > 0 => BalancingState::LimitedByPower,
                Some(_) if self.round.as_ref().is_some_and(Round::has_mean_level) => {
                    BalancingState::Balanced
                }
                Some(_) => BalancingState::Unknown,
            },
            ratio_mean_site_count: report.map(|report| report.ratio_mean_site_count),
            ratio_consensus: self.ratio_shares.build_status(now),
            unbalanced_site_count: report.map(|report| report.unbalanced_site_count),
            settlement: SettlementProgress {
                interval_s: self.parameters.settlement_interval_s,
                // A site that has just been retired may be in the newest census.
                saved_site_count: counted_site_count.saturating_sub(unsaved_site_count),
                counted_site_count,
                ..self.settlement.clone()
            },
            versions: self.roster.versions.clone(),
            history_lag_s: 0.0,
            grid_meter_w: None,
            audit_count: 0,
            mesh: None,
            exclusions: Vec::new(),
        };
        status.alarms = list_alarms(&status);
        status.alarms.extend(self.clock.find_alarm(now, &status));
        add_audit_status(&mut status, audit);
        status
    }

    /// Returns the known command at the start of `round`, if the current setpoint was issued since. On a slow
    /// mesh the next setpoint often arrives before the total of an epoch does.
    fn find_superseded_command(&self, round: &Round) -> Option<Power> {
        let (held, expires_at) = self.get_setpoint()?;
        let issued_at = *expires_at - Duration::from_millis(held.setpoint.value.lifetime_ms.into());
        let started_at = round.received_at - round.report.age;
        (self.timeline.find_known_command(started_at))
            .filter(|_| round.report.holds_command && started_at < issued_at)
    }

    /// The sites' noise, or a fault since a figure's round, may put it above that of a shorter period.
    fn build_sustainable_power(&self, now: Instant, report: &RoundReport) -> SustainablePower {
        let get_power_w = |period: SustainedPeriod, limit_w: Option<i64>| {
            let (power, received_at) = self.sustainable_powers[period as usize]?;
            let power_w = round_power(coarsen_power(power, Power(limit_w?), report.site_count));
            (now - received_at <= MAX_SUSTAINABLE_POWER_AGE).then_some(power_w)
        };
        let discharge_w = get_power_w(
            SustainedPeriod::Discharge15Minutes,
            Some(report.available_discharge.0),
        );
        let charge_w = get_power_w(
            SustainedPeriod::Charge15Minutes,
            Some(report.available_charge.0),
        );
        SustainablePower {
            discharge_15_min_w: discharge_w,
            charge_15_min_w: charge_w,
            discharge_60_min_w: get_power_w(SustainedPeriod::Discharge60Minutes, discharge_w),
            charge_60_min_w: get_power_w(SustainedPeriod::Charge60Minutes, charge_w),
        }
    }

    fn compute_uncontrolled_power(
        &self,
        now: Instant,
        report: &RoundReport,
        audit: &AuditStatus,
    ) -> Option<i64> {
        let has_unreachable_sites = self.count_unreachable_sites(report) > 0;
        let out_of_service_wh = (report.reachable_capacity - report.in_service_capacity).0;
        if !has_unreachable_sites && out_of_service_wh == 0 {
            return Some(0);
        }
        let (_, listed_wh) = self.roster.unreachable?;
        let time = self.get_fleet_time(now);
        let is_excluded = |id| {
            audit.verdicts.iter().any(|verdict| {
                verdict.site == id
                    && matches!(verdict.sanction, Sanction::Named | Sanction::Suspended)
            })
        };
        let mut power_w =
            (self.roster).compute_uncontrolled_power(time, has_unreachable_sites, is_excluded);
        if has_unreachable_sites && self.find_listed_capacity(report).is_none() {
            let unlisted_wh = self.compute_unreachable_capacity(report) - listed_wh;
            power_w += (self.roster).estimate_unlisted_power(time, unlisted_wh, is_excluded)?;
        }
        // Only the census tells whether the watchdog of a newly silent battery has expired.
        Some(power_w + (report.unmetered_rating.0 - self.roster.unmetered_rating_w).max(0))
    }

    /// The meters of unreachable sites add no noise.
    pub(super) fn compute_tolerance(&self, report: &RoundReport) -> Tolerance {
        let unreachable_w =
            (self.find_listed_capacity(report)).map_or(0, |_| self.roster.unreachable_rating_w);
        Tolerance::new(report, self.parameters.total_rating - Power(unreachable_w))
    }

    /// Returns by how many Wh the capacity that is out of service in `report` exceeds the roster's.
    fn compute_unlisted_capacity(&self, report: &RoundReport) -> i64 {
        (report.reachable_capacity - report.in_service_capacity).0 - self.roster.out_of_service_wh
    }

    fn matches_roster(&self, report: &RoundReport) -> bool {
        self.find_listed_capacity(report).is_some() && self.compute_unlisted_capacity(report) == 0
    }

    /// Totals that match again do not confirm the roster, because another site may have taken the first one's state.
    /// It must precede the storing of `report`.
    pub(super) fn compare_roster(&mut self, now: Instant, report: &RoundReport) {
        self.roster.is_outdated |=
            self.roster.unreachable.is_some() && !self.matches_roster(report);
        let lost_wh = self.round.as_ref().map_or(0, |round| {
            (round.report.reachable_capacity - report.reachable_capacity)
                .min(round.report.in_service_capacity - report.in_service_capacity)
                .0
        });
        if lost_wh > 0 {
            let time = self.get_fleet_time(now);
            self.roster.add_unlisted_loss(time, lost_wh);
        }
    }

    /// Lists at most `limit` outages.
    pub fn build_outage_list(&self, now: Instant, limit: usize) -> OutageList {
        OutageList {
            is_current: !self.roster.is_outdated
                && (self.get_fresh_report(now)).is_some_and(|report| self.matches_roster(report)),
            outage_count: self.roster.outages.len(),
            outages: self.roster.list_outages(limit),
        }
    }

    fn count_unreachable_sites(&self, report: &RoundReport) -> u32 {
        self.parameters.site_count.saturating_sub(report.site_count)
    }

    fn compute_unreachable_capacity(&self, report: &RoundReport) -> i64 {
        match self.count_unreachable_sites(report) {
            0 => 0,
            _ => (self.parameters.total_capacity - report.reachable_capacity)
                .0
                .max(0),
        }
    }

    /// Returns the roster's unreachable capacity if the roster agrees with `report`.
    fn find_listed_capacity(&self, report: &RoundReport) -> Option<i64> {
        let (site_count, capacity_wh) = self.roster.unreachable?;
        let difference_wh =
            capacity_wh - (self.parameters.total_capacity - report.reachable_capacity).0;
        (site_count == self.count_unreachable_sites(report) && difference_wh == 0)
            .then_some(capacity_wh)
    }
}

fn convert_to_seconds(age: Duration) -> f64 {
    age.as_millis() as f64 / 1e3
}

fn list_gateway_names(gateways: GatewaySet) -> Vec<String> {
    gateways
        .iterate_indexes()
        .map(|index| NodeId::from_gateway_index(index).to_string())
        .collect()
}

fn round_power(Power(power_w): Power) -> i64 {
    let digit_count = power_w.unsigned_abs().checked_ilog10().unwrap_or(0) + 1;
    let step_w = 10_i64.pow(digit_count.saturating_sub(SIGNIFICANT_DIGIT_COUNT));
    (power_w as f64 / step_w as f64).round() as i64 * step_w
}
