//! The HTTP handlers and their OpenAPI description.

use super::access::{AccessPolicy, check_access};
use super::blocking::JobClass;
use super::command_routes::{CommandDescription, build_command_router};
use super::dashboard::build_dashboard_router;
use super::handler::{SharedState, read_body, run_blocking};
use super::state::{GatewayState, Notification};
use super::{history, settlement};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::header;
use axum::response::{IntoResponse, Response, Sse, sse};
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use futures_util::{Stream, StreamExt, stream};
use nexbridge_api::baseline::BaselineResponse;
use nexbridge_api::mesh::MeshStatus;
use nexbridge_api::releases::ReleaseList;
use nexbridge_api::zone::ZoneList;
use nexbridge_api::{ErrorResponse, ManifestReceipt, OutageList, Refusal, RefusalCode, Status};
use nexbridge_fleet::update::MAX_UPDATE_LENGTH;
use nexbridge_node::read_clock;
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use utoipa::{IntoParams, OpenApi};

const MAX_SUBSCRIBER_COUNT: usize = 64;
const MANIFEST_BODY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Nexbridge gateway",
        description = "Positive power is discharge. No response contains a site's charge level."
    ),
    paths(
        get_status,
        get_baseline,
        get_outages,
        get_releases,
        get_mesh,
        get_zones,
        stream_events,
        history::routes::get_power_history,
        history::routes::get_event_history,
        history::routes::get_scores,
        history::routes::export_history,
        submit_manifest_update,
        settlement::routes::get_prices,
        settlement::routes::submit_prices,
        settlement::routes::get_settlement_status,
        settlement::routes::get_headers,
        settlement::routes::get_signed_headers,
        settlement::routes::get_periods,
        settlement::routes::get_period_receipts,
        settlement::routes::get_last_receipt,
        settlement::routes::get_opening_receipt,
        get_metrics
    )
)]
struct ApiDescription;

fn describe_api() -> utoipa::openapi::OpenApi {
    ApiDescription::openapi().merge_from(CommandDescription::openapi())
}

pub(super) fn build_router(state: Arc<GatewayState>, policy: AccessPolicy) -> Router {
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/baseline", get(get_baseline))
        .route("/v1/outages", get(get_outages))
        .route("/v1/mesh", get(get_mesh))
        .route("/v1/zones", get(get_zones))
        .route("/v1/releases", get(get_releases))
        .route("/v1/events", get(stream_events))
        .route("/v1/power/history", get(history::routes::get_power_history))
        .route(
            "/v1/events/history",
            get(history::routes::get_event_history),
        )
        .route("/v1/scores", get(history::routes::get_scores))
        .route("/v1/history.csv", get(history::routes::export_history))
        .route("/v1/manifest-updates", post(submit_manifest_update))
        .route("/metrics", get(get_metrics))
        .route("/openapi.json", get(async || Json(describe_api())))
        .merge(build_command_router())
        .merge(settlement::routes::build_settlement_router())
        .merge(build_dashboard_router())
        .layer(middleware::from_fn_with_state(policy, check_access))
        .with_state(state)
}

/// Get commanded and delivered power, the shortfall and the unreachable capacity
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "This gateway's view", body = Status)))]
async fn get_status(State(state): SharedState) -> Json<Status> {
    Json(state.build_status())
}

/// Get the schedule and the charge target
#[utoipa::path(get, path = "/v1/baseline", responses((status = 200, description = "This gateway's newest order", body = BaselineResponse)))]
async fn get_baseline(State(state): SharedState) -> Json<BaselineResponse> {
    Json(state.lock_view().build_baseline_response())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ListParameters {
    /// The most entries of each list; all by default.
    limit: Option<usize>,
}

/// List the sites that are unreachable, drained or without a working battery
#[utoipa::path(get, path = "/v1/outages", params(ListParameters), responses(
    (status = 200, description = "The newest list", body = OutageList),
    (status = 400, description = "Invalid parameter", body = Refusal),
))]
async fn get_outages(
    State(state): SharedState,
    query: Result<Query<ListParameters>, QueryRejection>,
) -> Result<Response, ErrorResponse> {
    let limit = query?.limit.unwrap_or(usize::MAX);
    run_blocking(state, JobClass::OutageList, move |state| {
        Ok(state.lock_view().build_outage_list(read_clock(), limit))
    })
    .await
}

/// Get the faulty links, and the sites that one more fault would cut off
#[utoipa::path(get, path = "/v1/mesh", params(ListParameters), responses(
    (status = 200, description = "The newest figures", body = MeshStatus),
    (status = 400, description = "Invalid parameter", body = Refusal),
))]
async fn get_mesh(
    State(state): SharedState,
    query: Result<Query<ListParameters>, QueryRejection>,
) -> Result<Response, ErrorResponse> {
    let limit = query?.limit.unwrap_or(usize::MAX);
    run_blocking(state, JobClass::OutageList, move |state| {
        Ok(state.mesh.get_status(limit))
    })
    .await
}

/// List the zones with their powers and limits
#[utoipa::path(get, path = "/v1/zones", params(ListParameters), responses(
    (status = 200, description = "The newest figures", body = ZoneList),
    (status = 400, description = "Invalid parameter", body = Refusal),
))]
async fn get_zones(
    State(state): SharedState,
    query: Result<Query<ListParameters>, QueryRejection>,
) -> Result<Response, ErrorResponse> {
    let limit = query?.limit.unwrap_or(usize::MAX);
    run_blocking(state, JobClass::OutageList, move |state| {
        Ok(state.lock_view().build_zone_list(read_clock(), limit))
    })
    .await
}

/// List the sites by the release that they run
#[utoipa::path(get, path = "/v1/releases", responses((status = 200, description = "The newest list", body = ReleaseList)))]
async fn get_releases(State(state): SharedState) -> Result<Response, ErrorResponse> {
    run_blocking(state, JobClass::OutageList, |state| {
        Ok(state.lock_view().build_release_list())
    })
    .await
}

/// Stream server-sent events
///
/// A `status` event carries a Status twice a second, and a `log` event carries each new Event. The
/// stream ends if the client falls behind.
#[utoipa::path(get, path = "/v1/events", responses(
    (status = 200, description = "The stream", content_type = "text/event-stream", body = String),
    (status = 503, description = "There are 64 subscribers already", body = Refusal),
))]
async fn stream_events(
    State(state): SharedState,
) -> Result<Sse<impl Stream<Item = Result<sse::Event, axum::Error>>>, ErrorResponse> {
    if state.notifications.receiver_count() >= MAX_SUBSCRIBER_COUNT {
        return Err(ErrorResponse(Refusal::new(
            RefusalCode::Unavailable,
            format!("the limit is {MAX_SUBSCRIBER_COUNT} subscribers"),
        )));
    }
    let later = nexbridge_http_server::stream_broadcast(state.notifications.subscribe());
    let first = stream::iter([Notification::Status(Arc::new(state.build_status()))]);
    Ok(Sse::new(first.chain(later).map(
        |notification| match notification {
            Notification::Status(status) => {
                sse::Event::default().event("status").json_data(&*status)
            }
            Notification::Log(event) => sse::Event::default().event("log").json_data(&*event),
        },
    )))
}

/// Submit a manifest update signed by the fleet's authority
#[utoipa::path(post, path = "/v1/manifest-updates", request_body(content = Vec<u8>, content_type = "application/octet-stream"), responses(
    (status = 200, description = "A revision below the update's means that earlier updates are missing", body = ManifestReceipt),
    (status = 400, description = "Invalid, too large, or not signed by the authority", body = Refusal),
))]
async fn submit_manifest_update(
    State(state): SharedState,
    request: Request,
) -> Result<Response, ErrorResponse> {
    let update = read_body(request, MAX_UPDATE_LENGTH, MANIFEST_BODY_TIMEOUT).await?;
    run_blocking(state, JobClass::ManifestUpdate, move |state| {
        Ok(ManifestReceipt {
            revision: state.submit_manifest_update(&update)?,
        })
    })
    .await
}

/// Get Prometheus metrics
#[utoipa::path(get, path = "/metrics", responses((status = 200, description = "The Prometheus text format", content_type = "text/plain", body = String)))]
async fn get_metrics(State(state): SharedState) -> Result<impl IntoResponse, ErrorResponse> {
    let counters = *state.lock_counters();
    let zones = state
        .lock_view()
        .build_zone_list(read_clock(), usize::MAX)
        .zones;
    let text = (state.metrics.encode(
        &state.build_status(),
        &zones,
        &counters,
        &state.get_health(),
    ))
    .map_err(|error| Refusal::new(RefusalCode::Unavailable, error.to_string()))?;
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::Value;

    #[test]
    fn every_field_and_parameter_has_a_description() {
        let api = serde_json::json!(describe_api());
        let list_entries = |value: &Value| value.as_object().cloned().unwrap_or_default();
        let mut fields = Vec::new();
        for (schema_name, schema) in list_entries(&api["components"]["schemas"]) {
            let properties = list_entries(&schema["properties"]).into_iter();
            fields.extend(properties.map(|(name, field)| (format!("{schema_name}.{name}"), field)));
        }
        for (path, item) in list_entries(&api["paths"]) {
            for parameter in item["get"]["parameters"].as_array().into_iter().flatten() {
                fields.push((format!("{path} {}", parameter["name"]), parameter.clone()));
            }
        }
        assert!(fields.len() > 100);
        // An optional reference is `oneOf` null and the described reference.
        fields.retain(|(_, field)| {
            field["description"].is_null() && field["oneOf"][1]["description"].is_null()
        });
        let names = Vec::from_iter(fields.iter().map(|(name, _)| name));
        assert!(names.is_empty(), "no description: {names:?}");
    }
}
