//! The HTTP handlers and their OpenAPI description.

use super::access::{AccessPolicy, check_access};
use super::dashboard::build_dashboard_router;
use super::state::{GatewayState, Notification};
use crate::api::{
    Acknowledgement, Event, EventKind, ManifestReceipt, OutageList, PowerSample, Refusal,
    RefusalCode, SetpointRequest, Status,
};
use axum::body::Bytes;
use axum::extract::rejection::{BytesRejection, JsonRejection, QueryRejection};
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response, Sse, sse};
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use futures_util::{Stream, StreamExt, stream};
use nexbridge_fleet::update::MAX_UPDATE_LENGTH;
use nexbridge_types::{Setpoint, Signed};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Instant;
use tokio::sync::oneshot;
use utoipa::{IntoParams, OpenApi};

const MAX_SETPOINT_BODY_LENGTH: usize = 4096;
const MAX_SUBSCRIBER_COUNT: usize = 64;
const DEFAULT_EVENT_COUNT: usize = 100;
const MAX_EVENT_COUNT: usize = 10_000;

type SharedState = State<Arc<GatewayState>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Nexbridge gateway",
        description = "Positive power is discharge. No response contains a charge level."
    ),
    paths(
        submit_setpoint,
        get_status,
        get_outages,
        get_power_history,
        stream_events,
        get_event_history,
        submit_manifest_update,
        get_metrics
    )
)]
struct ApiDescription;

pub(super) fn build_router(state: Arc<GatewayState>, policy: AccessPolicy) -> Router {
    Router::new()
        .route(
            "/v1/setpoints",
            post(submit_setpoint).layer(DefaultBodyLimit::max(MAX_SETPOINT_BODY_LENGTH)),
        )
        .route("/v1/status", get(get_status))
        .route("/v1/outages", get(get_outages))
        .route("/v1/power/history", get(get_power_history))
        .route("/v1/events", get(stream_events))
        .route("/v1/events/history", get(get_event_history))
        .route(
            "/v1/manifest-updates",
            post(submit_manifest_update).layer(DefaultBodyLimit::max(MAX_UPDATE_LENGTH)),
        )
        .route("/metrics", get(get_metrics))
        .route(
            "/openapi.json",
            get(async || Json(ApiDescription::openapi())),
        )
        .merge(build_dashboard_router())
        .layer(middleware::from_fn_with_state(policy, check_access))
        .with_state(state)
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = match self.code {
            RefusalCode::InvalidRequest => StatusCode::BAD_REQUEST,
            RefusalCode::Unauthenticated => StatusCode::UNAUTHORIZED,
            RefusalCode::Forbidden => StatusCode::FORBIDDEN,
            RefusalCode::StaleSequence | RefusalCode::StaleTime => StatusCode::CONFLICT,
            RefusalCode::RateLimited => StatusCode::TOO_MANY_REQUESTS,
            RefusalCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        let mut response = (status, Json(self)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(
                header::WWW_AUTHENTICATE,
                HeaderValue::from_static("Basic realm=\"nexbridge\""),
            );
        }
        response
    }
}

impl From<QueryRejection> for Refusal {
    fn from(rejection: QueryRejection) -> Self {
        build_invalid_request(rejection.body_text())
    }
}

fn build_invalid_request(message: String) -> Refusal {
    Refusal::new(RefusalCode::InvalidRequest, message)
}

/// Submit a signed setpoint
#[utoipa::path(post, path = "/v1/setpoints", request_body = SetpointRequest, responses(
    (status = 200, description = "Forwarded to the mesh", body = Acknowledgement),
    (status = 400, description = "Malformed, larger than 4,096 bytes, or out of range", body = Refusal),
    (status = 403, description = "Not signed by one of the fleet's operator keys", body = Refusal),
    (status = 409, description = "Stale sequence or time", body = Refusal),
    (status = 429, description = "More than 20 setpoints a second", body = Refusal),
    (status = 503, description = "The node is overloaded or stopping", body = Refusal),
))]
async fn submit_setpoint(
    State(state): SharedState,
    body: Result<Json<SetpointRequest>, JsonRejection>,
) -> Result<Json<Acknowledgement>, Refusal> {
    let received_at = Instant::now();
    let outcome = match body {
        Ok(Json(request)) => forward_setpoint(&state, request.into()).await,
        Err(rejection) => Err(build_invalid_request(rejection.body_text())),
    };
    state.metrics.record_setpoint(
        outcome.as_ref().err().map(|refusal| refusal.code),
        received_at.elapsed(),
    );
    outcome.map(Json)
}

async fn forward_setpoint(
    state: &Arc<GatewayState>,
    signed: Signed<Setpoint>,
) -> Result<Acknowledgement, Refusal> {
    // The node verifies again. This check keeps forgeries away from its thread and from the rate limit.
    let key = signed.value.operator_key;
    let is_authorized = {
        let view = state.lock_view();
        let parameters = view.get_parameters();
        parameters.fleet_id == signed.value.fleet_id && parameters.operator_keys.contains(&key)
    };
    if !is_authorized {
        return Err(Refusal::new(
            RefusalCode::Forbidden,
            "fleet_id or operator_key is not in this gateway's manifest",
        ));
    } else if !signed.is_signed_by(&key) {
        return Err(Refusal::new(
            RefusalCode::Forbidden,
            "the signature does not match operator_key",
        ));
    }
    let (sender, receiver) = oneshot::channel();
    let job_state = state.clone();
    // A job that cannot be queued drops `sender`, which fails `receiver`.
    let _ = state.node.submit(move |node, now| {
        let wall_time = job_state.read_wall_clock();
        drop(sender.send(job_state.lock_view().submit_setpoint(
            job_state.read_clock(),
            node,
            (now, wall_time),
            signed,
        )))
    });
    let outcome = receiver.await.map_err(|_| {
        Refusal::new(
            RefusalCode::Unavailable,
            "the node is overloaded or stopping",
        )
    })?;
    outcome.inspect(|_| state.request_save())
}

/// Get commanded and delivered power, the shortfall and the unreachable capacity
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "This gateway's view", body = Status)))]
async fn get_status(State(state): SharedState) -> Json<Status> {
    Json(state.build_status())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct OutageParameters {
    /// The number of outages to list; all by default.
    limit: Option<usize>,
}

/// List the sites that are unreachable, drained or without a working battery
#[utoipa::path(get, path = "/v1/outages", params(OutageParameters), responses(
    (status = 200, description = "The newest list", body = OutageList),
    (status = 400, description = "Invalid parameter", body = Refusal),
))]
async fn get_outages(
    State(state): SharedState,
    query: Result<Query<OutageParameters>, QueryRejection>,
) -> Result<Response, Refusal> {
    let limit = query?.limit.unwrap_or(usize::MAX);
    run_blocking(state, RefusalCode::Unavailable, move |state| {
        Ok(state
            .lock_view()
            .build_outage_list(state.read_clock(), limit))
    })
    .await
}

/// Get commanded and delivered power for the last five minutes
#[utoipa::path(get, path = "/v1/power/history", responses((status = 200, description = "Oldest first", body = Vec<PowerSample>)))]
async fn get_power_history(State(state): SharedState) -> Json<Vec<PowerSample>> {
    Json(state.lock_power_samples().iter().copied().collect())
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
) -> Result<Sse<impl Stream<Item = Result<sse::Event, axum::Error>>>, Refusal> {
    if state.notifications.receiver_count() >= MAX_SUBSCRIBER_COUNT {
        return Err(Refusal::new(
            RefusalCode::Unavailable,
            format!("the limit is {MAX_SUBSCRIBER_COUNT} subscribers"),
        ));
    }
    let later = stream::unfold(state.notifications.subscribe(), async |mut receiver| {
        Some((receiver.recv().await.ok()?, receiver))
    });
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

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct HistoryParameters {
    /// At most 10,000; 100 by default.
    limit: Option<usize>,
    /// Whether to include `setpoint_changed` events, which outnumber the others by far.
    include_setpoints: Option<bool>,
}

/// Get the newest stored events
#[utoipa::path(get, path = "/v1/events/history", params(HistoryParameters), responses(
    (status = 200, description = "Oldest first", body = Vec<Event>),
    (status = 400, description = "Invalid parameter", body = Refusal),
))]
async fn get_event_history(
    State(state): SharedState,
    query: Result<Query<HistoryParameters>, QueryRejection>,
) -> Result<Response, Refusal> {
    let Query(parameters) = query?;
    let limit = parameters.limit.unwrap_or(DEFAULT_EVENT_COUNT);
    if limit > MAX_EVENT_COUNT {
        return Err(build_invalid_request(format!(
            "limit is {limit}, expected at most {MAX_EVENT_COUNT}"
        )));
    }
    let filter = move |event: &Event| {
        parameters.include_setpoints == Some(true) || event.kind != EventKind::SetpointChanged
    };
    run_blocking(state, RefusalCode::Unavailable, move |state| {
        state.storage.read_events(limit, filter)
    })
    .await
}

/// Submit a manifest update signed by the fleet's authority
#[utoipa::path(post, path = "/v1/manifest-updates", request_body(content = Vec<u8>, content_type = "application/octet-stream"), responses(
    (status = 200, description = "A revision below the update's means that earlier updates are missing", body = ManifestReceipt),
    (status = 400, description = "Invalid, too large, or not signed by the authority", body = Refusal),
))]
async fn submit_manifest_update(
    State(state): SharedState,
    body: Result<Bytes, BytesRejection>,
) -> Result<Response, Refusal> {
    let update = body.map_err(|rejection| build_invalid_request(rejection.body_text()))?;
    run_blocking(state, RefusalCode::InvalidRequest, move |state| {
        Ok(ManifestReceipt {
            revision: state.manifests.submit_update(&update)?,
        })
    })
    .await
}

/// Runs `job` and encodes its result outside the thread that serves setpoints.
async fn run_blocking<T: Serialize>(
    state: Arc<GatewayState>,
    error_code: RefusalCode,
    job: impl FnOnce(&GatewayState) -> anyhow::Result<T> + Send + 'static,
) -> Result<Response, Refusal> {
    let outcome =
        tokio::task::spawn_blocking(move || job(&state).map(|body| Json(body).into_response()))
            .await;
    (outcome.unwrap_or_else(|error| Err(error.into())))
        .map_err(|error| Refusal::new(error_code, format!("{error:#}")))
}

/// Get Prometheus metrics
#[utoipa::path(get, path = "/metrics", responses((status = 200, description = "The Prometheus text format", content_type = "text/plain", body = String)))]
async fn get_metrics(State(state): SharedState) -> Result<impl IntoResponse, Refusal> {
    let counters = *state.lock_counters();
    let text = (state.metrics.encode(&state.build_status(), &counters))
        .map_err(|error| Refusal::new(RefusalCode::Unavailable, error.to_string()))?;
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
}
