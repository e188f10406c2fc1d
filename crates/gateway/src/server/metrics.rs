//! Prometheus metrics. Gauges of measured figures are absent until the first round has finished.

use nexbridge_api::baseline::BaselineState;
use nexbridge_api::{BalancingState, LimitState, RefusalCode, Severity, Status, get_variant_name};
use nexbridge_protocol::Counters;
use prometheus::{
    Gauge, Histogram, HistogramOpts, IntCounter, IntCounterVec, IntGaugeVec, Opts, Registry,
    Result, TextEncoder, exponential_buckets,
};
use std::time::Duration;

const JOULES_PER_WATT_HOUR: f64 = 3600.0;

/// The conditions that the status has only as the text of an alarm.
pub(super) struct ProcessHealth {
    pub certificate_expiry_ms: Option<u64>,
    pub is_settlement_stalled: bool,
    pub missing_settlement_file_count: u64,
    pub inlet_count: u32,
    pub connected_inlet_count: u32,
    pub is_storage_failing: bool,
}

pub(super) struct RequestMetrics {
    outcomes: IntCounterVec,
    durations: Histogram,
}

impl RequestMetrics {
    pub fn new() -> Result<Self> {
        let outcomes = Opts::new("setpoint_requests_total", "Submitted setpoints by outcome");
        let durations = HistogramOpts::new(
            "setpoint_request_duration_seconds",
            "Time from a decoded request to its outcome",
        );
        let metrics = Self {
            outcomes: IntCounterVec::new(outcomes, &["outcome"])?,
            durations: Histogram::with_opts(
                durations.buckets(exponential_buckets(0.000_125, 2.0, 12)?),
            )?,
        };
        // A series that starts at zero lets `increase` see the first refusal.
        for code in [
            None,
            Some(RefusalCode::Forbidden),
            Some(RefusalCode::InvalidRequest),
            Some(RefusalCode::RateLimited),
        ] {
            metrics.get_outcome_counter(code);
        }
        Ok(metrics)
    }

    pub fn record_setpoint(&self, refusal_code: Option<RefusalCode>, duration: Duration) {
        self.get_outcome_counter(refusal_code).inc();
        self.durations.observe(duration.as_secs_f64());
    }

    fn get_outcome_counter(&self, refusal_code: Option<RefusalCode>) -> IntCounter {
        let outcome = refusal_code.map_or("accepted".into(), get_variant_name);
        self.outcomes.with_label_values(&[outcome])
    }

    pub fn encode(
        &self,
        status: &Status,
        zones: &[nexbridge_api::zone::ZoneStatus],
        counters: &Counters,
        health: &ProcessHealth,
    ) -> Result<String> {
        let registry = Registry::new_custom(Some("nexbridge".into()), None)?;
        registry.register(Box::new(self.outcomes.clone()))?;
        registry.register(Box::new(self.durations.clone()))?;
        let versions = IntGaugeVec::new(
            Opts::new("sites_by_version", "Reachable sites by software version"),
            &["version"],
        )?;
        for count in &status.versions {
            versions
                .with_label_values(&[&count.version])
                .set(count.site_count.into());
        }
        registry.register(Box::new(versions))?;
        super::zone_metrics::register_zone_gauges(&registry, zones)?;
        for (name, help, value) in list_gauges(status, health) {
            if let Some(value) = value {
                let gauge = Gauge::new(name, help)?;
                gauge.set(value);
                registry.register(Box::new(gauge))?;
            }
        }
        for (name, value) in serde_json::json!(counters)
            .as_object()
            .into_iter()
            .flatten()
        {
            let help = format!("This gateway's {} since it started", name.replace('_', " "));
            let counter = IntCounter::new(format!("mesh_{name}_total"), help)?;
            counter.inc_by(value.as_u64().unwrap_or(0));
            registry.register(Box::new(counter))?;
        }
        TextEncoder.encode_to_string(&registry.gather())
    }
}

fn list_gauges(
    status: &Status,
    health: &ProcessHealth,
) -> Vec<(&'static str, &'static str, Option<f64>)> {
    let from_flag = |flag: bool| Some(f64::from(flag));
    let from_power = |power_w: Option<i64>| power_w.map(|power_w| power_w as f64);
    let from_energy =
        |energy_wh: Option<i64>| energy_wh.map(|energy_wh| energy_wh as f64 * JOULES_PER_WATT_HOUR);
    let settlement = &status.settlement;
    let undelivered_limits =
        (status.limits.iter()).filter(|held| held.applies() && held.state != LimitState::Delivered);
    let count_alarms = |severity| {
        let alarms = status.alarms.iter();
        Some(alarms.filter(|alarm| alarm.severity == severity).count() as f64)
    };
    vec![
        (
            "critical_alarms",
            "Critical alarms in the status",
            count_alarms(Severity::Critical),
        ),
        (
            "warning_alarms",
            "Warnings in the status",
            count_alarms(Severity::Warning),
        ),
        (
            "settlement_stalled",
            "1 if the settlement log has not been running for 30 s",
            from_flag(health.is_settlement_stalled),
        ),
        (
            "settlement_missing_files",
            "Files of receipts that this gateway lacks or cannot read",
            Some(health.missing_settlement_file_count as f64),
        ),
        (
            "settlement_inlets",
            "Sites that pass receipts directly to this gateway",
            Some(health.inlet_count.into()),
        ),
        (
            "settlement_connected_inlets",
            "Those of them whose link works",
            Some(health.connected_inlet_count.into()),
        ),
        (
            "storage_failing",
            "1 if the history or the newest order cannot be stored",
            from_flag(health.is_storage_failing),
        ),
        (
            "history_lag_seconds",
            "Age of the oldest record that the history has yet to store",
            Some(status.history_lag_s),
        ),
        (
            "tls_certificate_expiry_timestamp_seconds",
            "When the TLS certificate in use expires",
            (health.certificate_expiry_ms).map(|time_ms| (time_ms / 1000) as f64),
        ),
        (
            "figures_fresh",
            "1 if the measured figures come from a recent round",
            from_flag(status.is_fresh),
        ),
        (
            "figures_age_seconds",
            "Age of the measured figures",
            status.age_s,
        ),
        (
            "figures_min_age_seconds",
            "Lower bound of the age of every measurement in the figures",
            status.min_age_s,
        ),
        (
            "figures_max_age_seconds",
            "Upper bound of the age of every measurement in the figures",
            status.max_age_s,
        ),
        (
            "holds_command",
            "1 if this gateway's component has the gateway majority",
            from_flag(status.holds_command),
        ),
        (
            "setpoint_active",
            "1 while a setpoint is unexpired",
            from_flag(status.setpoint.is_some()),
        ),
        (
            "commanded_power_watts",
            "Unclamped command; positive is discharge",
            from_power(Some(status.commanded_w)),
        ),
        (
            "schedule_power_watts",
            "The schedule's layer of the command",
            from_power(status.layers.schedule_w),
        ),
        (
            "recovery_power_watts",
            "The layer that holds the charge target",
            from_power(status.layers.recovery_w),
        ),
        (
            "offset_power_watts",
            "The regulation offset in force",
            from_power(status.layers.offset_w),
        ),
        (
            "override_power_watts",
            "The plain setpoint in force, which replaces the other layers",
            from_power(status.layers.override_w),
        ),
        (
            "baseline_running",
            "1 while the schedule or the charge target runs",
            (status.baseline)
                .and_then(|summary| from_flag(summary.state == BaselineState::Running)),
        ),
        (
            "stored_energy_joules",
            "Rounded energy in the batteries that are in service",
            from_energy(status.stored_wh),
        ),
        (
            "delivered_power_watts",
            "Metered power of the reachable sites",
            from_power(status.delivered_w),
        ),
        (
            "shortfall_watts",
            "The command at the time of the measurement minus delivered power",
            from_power(status.shortfall_w),
        ),
        (
            "shortfall_persistent",
            "1 if the shortfall has exceeded the tolerance for 10 s",
            from_flag(status.is_shortfall_persistent),
        ),
        (
            "available_discharge_watts",
            "Highest deliverable discharge power",
            from_power(status.available_discharge_w),
        ),
        (
            "available_charge_watts",
            "Highest deliverable charge power",
            from_power(status.available_charge_w),
        ),
        (
            "stopped",
            "1 from a stop until its release",
            from_flag(status.stop.is_some()),
        ),
        (
            "manual_control",
            "1 from a manual setpoint until the hand-back, while the IEC 104 station is locked out",
            from_flag(status.control == nexbridge_api::Control::Manual),
        ),
        (
            "time_anchored",
            "1 if agreeing clocks or the operator have set the fleet time",
            from_flag(status.clocks.is_anchored),
        ),
        (
            "clock_error_seconds",
            "The time on which the wall clocks agree, minus the fleet time",
            (status.clocks.agreed_error_ms).map(|error_ms| error_ms as f64 / 1e3),
        ),
        (
            "circulating_power_watts",
            "Power that flows from some sites into others",
            from_power(status.circulating_w),
        ),
        (
            "circulating_limit_watts",
            "The cap on circulating power; absent without one",
            from_power(status.circulating_limit_w),
        ),
        (
            "undelivered_limits",
            "Limits that apply and are not known to bind at every site",
            Some(undelivered_limits.count() as f64),
        ),
        (
            "uncontrolled_power_watts",
            "Power that may still flow at unreachable sites or batteries",
            from_power(status.uncontrolled_w),
        ),
        (
            "uncontrolled_power_unknown",
            "1 while the uncontrolled power has no known bound",
            from_flag(status.uncontrolled_w.is_none()),
        ),
        (
            "sustainable_quarter_hour_discharge_watts",
            "Discharge power that the fleet can sustain for 15 minutes",
            from_power(status.sustainable.discharge_15_min_w),
        ),
        (
            "sustainable_quarter_hour_charge_watts",
            "Charge power that the fleet can sustain for 15 minutes",
            from_power(status.sustainable.charge_15_min_w),
        ),
        (
            "sustainable_full_hour_discharge_watts",
            "Discharge power that the fleet can sustain for 60 minutes",
            from_power(status.sustainable.discharge_60_min_w),
        ),
        (
            "sustainable_full_hour_charge_watts",
            "Charge power that the fleet can sustain for 60 minutes",
            from_power(status.sustainable.charge_60_min_w),
        ),
        (
            "sites",
            "Sites in the manifest",
            Some(status.site_count.into()),
        ),
        (
            "ratio_mean_sites",
            "Sites that balance toward the mean from ratio consensus instead of the gathered one",
            status.ratio_mean_site_count.map(f64::from),
        ),
        (
            "ratio_mean_share",
            "Share of the sites' last 10 minutes in which they used the mean from ratio consensus",
            status.ratio_consensus.mean_share,
        ),
        (
            "ratio_curve_in_use",
            "1 if the summed offer curve comes from ratio consensus, and 0 if from the gather",
            status.ratio_consensus.is_curve_from_ratio.map(f64::from),
        ),
        (
            "ratio_curve_share",
            "Share of the last 10 minutes in which the summed offer curve came from ratio consensus",
            status.ratio_consensus.curve_share,
        ),
        (
            "unreachable_sites",
            "Sites outside this gateway's component",
            status.unreachable_site_count.map(f64::from),
        ),
        (
            "pending_sites",
            "Unreachable sites that have never connected",
            Some(status.pending_site_count.into()),
        ),
        (
            "pending_capacity_joules",
            "Nameplate capacity of the pending sites",
            from_energy(Some(status.pending_capacity_wh)),
        ),
        (
            "stranded_sites",
            "Unreachable sites that are running, since they poll this gateway",
            status.mesh.map(|mesh| mesh.stranded_site_count.into()),
        ),
        (
            "capacity_joules",
            "Nameplate capacity of all sites",
            from_energy(Some(status.total_capacity_wh)),
        ),
        (
            "unreachable_capacity_joules",
            "Nameplate capacity of the unreachable sites",
            from_energy(status.unreachable_capacity_wh),
        ),
        (
            "out_of_service_capacity_joules",
            "Nameplate capacity that is reachable but not in service",
            from_energy(status.out_of_service_capacity_wh),
        ),
        (
            "links",
            "Links between reachable nodes",
            status.mesh.map(|mesh| mesh.link_count.into()),
        ),
        (
            "dead_links",
            "Links between reachable nodes that have been down for 10 s",
            status.mesh.map(|mesh| mesh.dead_link_count.into()),
        ),
        (
            "degraded_links",
            "Working links that have failed 4 times within 5 minutes or drop long datagrams",
            status.mesh.map(|mesh| mesh.degraded_link_count.into()),
        ),
        (
            "single_link_sites",
            "Reachable sites with only one usable link",
            status.mesh.map(|mesh| mesh.single_link_site_count.into()),
        ),
        (
            "cut_points",
            "Sites whose failure would cut others off from all gateways",
            status.mesh.map(|mesh| mesh.cut_point_count.into()),
        ),
        (
            "depth_hops",
            "Hops from the nearest gateway to the farthest site",
            status.mesh.map(|mesh| mesh.depth.into()),
        ),
        (
            "gateways",
            "Gateways in the manifest",
            Some(status.gateway_count.into()),
        ),
        (
            "reachable_gateways",
            "Gateways in this gateway's component",
            Some(status.reachable_gateways.len() as f64),
        ),
        (
            "balancing_limited_by_power",
            "1 while sites are outside the balance band, and no cap or zone holds them back",
            from_flag(status.balancing == BalancingState::LimitedByPower),
        ),
        (
            "balancing_limited_by_cap",
            "1 while the cap on circulating power holds back the balancing",
            from_flag(status.balancing == BalancingState::LimitedByCap),
        ),
        (
            "balancing_limited_by_zones",
            "1 while the zones' limits hold back the balancing",
            from_flag(status.balancing == BalancingState::LimitedByZones),
        ),
        (
            "command_limited_by_zones",
            "1 while the zones' limits hold back the command",
            from_flag(status.zones.is_some_and(|zones| zones.is_command_limited)),
        ),
        (
            "manifest_revision",
            "Revision of the manifest in use",
            Some(status.manifest_revision as f64),
        ),
        (
            "settlement_pending_sites",
            "Reachable sites that have not saved the due interval on all links",
            settlement.due_interval.map(|_| {
                settlement
                    .counted_site_count
                    .saturating_sub(settlement.saved_site_count)
                    .into()
            }),
        ),
        (
            "settlement_lag_intervals",
            "Due intervals that some reachable site has not saved on all links",
            settlement.due_interval.map(|due| {
                settlement
                    .newest_saved_interval
                    .map_or(due + 1, |saved| due.saturating_sub(saved)) as f64
            }),
        ),
    ]
}
