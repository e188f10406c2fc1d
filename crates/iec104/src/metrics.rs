//! The station's Prometheus metrics.

use axum::Router;
use axum::http::header;
use nexbridge_client::Outcome;
use prometheus::{IntCounter, IntCounterVec, IntGauge, Opts, Registry, Result, TextEncoder};

#[derive(Clone)]
pub(super) struct StationMetrics {
    registry: Registry,
    pub connections: IntGauge,
    pub failed_connections: IntCounter,
    pub invalid_requests: IntCounter,
    pub has_gateway: IntGauge,
    pub is_command_refused: IntGauge,
    outcomes: IntCounterVec,
}

impl StationMetrics {
    pub fn new() -> Result<Self> {
        let metrics = Self {
            registry: Registry::new_custom(Some("nexbridge_iec104".into()), None)?,
            connections: IntGauge::new("connections", "Open connections of masters")?,
            failed_connections: IntCounter::new(
                "failed_connections_total",
                "Connections that were not admitted, or ended by an error or a timeout",
            )?,
            invalid_requests: IntCounter::new(
                "invalid_requests_total",
                "Requests that the station refused without asking the gateways",
            )?,
            has_gateway: IntGauge::new(
                "gateway_reachable",
                "1 if a gateway answered the newest poll",
            )?,
            is_command_refused: IntGauge::new(
                "newest_command_refused",
                "1 if the station or the gateways refused the newest command",
            )?,
            outcomes: IntCounterVec::new(
                Opts::new("commands_total", "Commands by outcome"),
                &["outcome"],
            )?,
        };
        let registry = &metrics.registry;
        registry.register(Box::new(metrics.connections.clone()))?;
        registry.register(Box::new(metrics.failed_connections.clone()))?;
        registry.register(Box::new(metrics.invalid_requests.clone()))?;
        registry.register(Box::new(metrics.has_gateway.clone()))?;
        registry.register(Box::new(metrics.is_command_refused.clone()))?;
        registry.register(Box::new(metrics.outcomes.clone()))?;
        // A series that starts at zero lets `increase` see the first failure.
        for outcome in [Outcome::Delivered, Outcome::Refused, Outcome::Unknown] {
            metrics.get_outcome_counter(outcome);
        }
        Ok(metrics)
    }

    pub fn count_outcome(&self, outcome: Outcome) {
        self.get_outcome_counter(outcome).inc();
    }

    fn get_outcome_counter(&self, outcome: Outcome) -> IntCounter {
        (self.outcomes).with_label_values(&[format!("{outcome:?}").to_lowercase()])
    }

    pub fn build_router(&self) -> Router {
        let registry = self.registry.clone();
        let get_metrics = async move || {
            let text = TextEncoder.encode_to_string(&registry.gather());
            let headers = [(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)];
            (headers, text.expect("every family has a name and a sample"))
        };
        Router::new().route("/metrics", axum::routing::get(get_metrics))
    }
}
