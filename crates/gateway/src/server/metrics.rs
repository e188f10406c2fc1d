//! Prometheus metrics. Gauges of measured figures are absent until the first round has finished.

use crate::api::{BalancingState, RefusalCode, Status};
use nexbridge_protocol::Counters;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use std::time::Duration;

pub(super) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const JOULES_PER_WATT_HOUR: f64 = 3600.0;

pub(super) struct RequestMetrics {
    outcomes: Family<[(&'static str, String); 1], Counter>,
    durations: Histogram,
}

impl RequestMetrics {
    pub fn new() -> Self {
        let metrics = Self {
            outcomes: Family::default(),
            durations: Histogram::new(exponential_buckets(0.000_125, 2.0, 12)),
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
        metrics
    }

    pub fn record_setpoint(&self, refusal_code: Option<RefusalCode>, duration: Duration) {
        self.get_outcome_counter(refusal_code).inc();
        self.durations.observe(duration.as_secs_f64());
    }

    fn get_outcome_counter(&self, refusal_code: Option<RefusalCode>) -> Counter {
        let outcome = serde_json::json!(refusal_code)
            .as_str()
            .unwrap_or("accepted")
            .to_owned();
        self.outcomes.get_or_create(&[("outcome", outcome)]).clone()
    }

    pub fn encode(&self, status: &Status, counters: &Counters) -> String {
        let mut registry = Registry::with_prefix("nexbridge");
        registry.register(
            "setpoint_requests",
            "Submitted setpoints by outcome",
            self.outcomes.clone(),
        );
        registry.register(
            "setpoint_request_duration_seconds",
            "Time from a decoded request to its outcome",
            self.durations.clone(),
        );
        for (name, help, value) in list_gauges(status) {
            if let Some(value) = value {
                registry.register(name, help, ConstGauge::new(value));
            }
        }
        for (name, value) in serde_json::json!(counters)
            .as_object()
            .into_iter()
            .flatten()
        {
            let help = format!("This gateway's {} since it started", name.replace('_', " "));
            registry.register(
                format!("mesh_{name}"),
                help,
                ConstCounter::new(value.as_u64().unwrap_or(0)),
            );
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a String is infallible");
        text
    }
}

fn list_gauges(status: &Status) -> Vec<(&'static str, &'static str, Option<f64>)> {
    let from_flag = |flag: bool| Some(f64::from(flag));
    let from_power = |power_w: Option<i64>| power_w.map(|power_w| power_w as f64);
    let from_energy =
        |energy_wh: Option<i64>| energy_wh.map(|energy_wh| energy_wh as f64 * JOULES_PER_WATT_HOUR);
    let settlement = &status.settlement;
    vec![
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
            "delivered_power_watts",
            "Metered power of the reachable sites",
            from_power(status.delivered_w),
        ),
        (
            "shortfall_watts",
            "Commanded minus delivered power",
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
            "sites",
            "Sites in the manifest",
            Some(status.site_count.into()),
        ),
        (
            "unreachable_sites",
            "Sites outside this gateway's component",
            status.unreachable_site_count.map(f64::from),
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
            "1 while sites are outside the balance band",
            from_flag(status.balancing == BalancingState::LimitedByPower),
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
