//! The routes that read the history.

use crate::server::blocking::JobClass;
use crate::server::handler::{SharedState, run_blocking};
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use nexbridge_api::{
    ErrorResponse, Event, HistoryTable, HourlyScore, PowerSample, Refusal, RefusalCode,
    get_variant_name,
};
use serde::Deserialize;
use utoipa::IntoParams;

const DEFAULT_ROW_COUNT: u32 = 100;
const MAX_ROW_COUNT: u32 = 10_000;
const DEFAULT_DURATION_S: u32 = 300;
const MAX_DURATION_S: u32 = 7 * 86_400;
const MAX_SAMPLE_COUNT: u32 = 600;

fn check_limit(name: &str, value: u32, limit: u32) -> Result<u32, Refusal> {
    if value > limit {
        let message = format!("{name} is {value}, expected at most {limit}");
        return Err(Refusal::new(RefusalCode::InvalidRequest, message));
    }
    Ok(value)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PowerParameters {
    /// At most 604,800; 300 by default.
    duration_s: Option<u32>,
}

/// Get commanded and delivered power up to now, in about 600 steps of at least 1 s
#[utoipa::path(get, path = "/v1/power/history", params(PowerParameters), responses(
    (status = 200, description = "Oldest first", body = Vec<PowerSample>),
    (status = 400, description = "Invalid parameter", body = Refusal),
))]
pub async fn get_power_history(
    State(state): SharedState,
    query: Result<Query<PowerParameters>, QueryRejection>,
) -> Result<Response, ErrorResponse> {
    let duration_s = query?.duration_s.unwrap_or(DEFAULT_DURATION_S);
    let duration_s = check_limit("duration_s", duration_s, MAX_DURATION_S)?;
    let step_ms = u64::from(duration_s.div_ceil(MAX_SAMPLE_COUNT).max(1)) * 1000;
    let end_ms = state.build_status().fleet_time_ms + 1;
    let start_ms = end_ms.saturating_sub(u64::from(duration_s) * 1000);
    run_blocking(state, JobClass::HistoryRead, move |state| {
        state.history.read_power(start_ms..end_ms, step_ms)
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventParameters {
    /// At most 10,000; 100 by default.
    limit: Option<u32>,
    /// Whether to include `setpoint_changed` events, which outnumber the others by far.
    include_setpoints: Option<bool>,
}

/// Get the newest stored events
#[utoipa::path(get, path = "/v1/events/history", params(EventParameters), responses(
    (status = 200, description = "Oldest first", body = Vec<Event>),
    (status = 400, description = "Invalid parameter", body = Refusal),
))]
pub async fn get_event_history(
    State(state): SharedState,
    query: Result<Query<EventParameters>, QueryRejection>,
) -> Result<Response, ErrorResponse> {
    let Query(parameters) = query?;
    let limit = check_limit(
        "limit",
        parameters.limit.unwrap_or(DEFAULT_ROW_COUNT),
        MAX_ROW_COUNT,
    )?;
    run_blocking(state, JobClass::HistoryRead, move |state| {
        (state.history).read_events(limit, parameters.include_setpoints == Some(true))
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ScoreParameters {
    /// At most 10,000; 100 by default.
    limit: Option<u32>,
}

/// Get the performance scores of the newest hours
#[utoipa::path(get, path = "/v1/scores", params(ScoreParameters), responses(
    (status = 200, description = "Oldest first. The last hour is incomplete", body = Vec<HourlyScore>),
    (status = 400, description = "Invalid parameter", body = Refusal),
))]
pub async fn get_scores(
    State(state): SharedState,
    query: Result<Query<ScoreParameters>, QueryRejection>,
) -> Result<Response, ErrorResponse> {
    let limit = check_limit(
        "limit",
        query?.limit.unwrap_or(DEFAULT_ROW_COUNT),
        MAX_ROW_COUNT,
    )?;
    run_blocking(state, JobClass::HistoryRead, move |state| {
        state.history.read_scores(limit)
    })
    .await
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ExportParameters {
    /// `power` by default.
    #[param(inline)]
    table: Option<HistoryTable>,
    /// Inclusive; the oldest row by default. `scores` start with the hour that contains it.
    from_ms: Option<i64>,
    /// Exclusive; the time of the request by default.
    to_ms: Option<i64>,
}

/// Export a table of the history as CSV
#[utoipa::path(get, path = "/v1/history.csv", params(ExportParameters), responses(
    (status = 200, description = "Oldest first. A failure truncates the chunked body", content_type = "text/csv", body = String),
    (status = 400, description = "Invalid parameter", body = Refusal),
))]
pub async fn export_history(
    State(state): SharedState,
    query: Result<Query<ExportParameters>, QueryRejection>,
) -> Result<Response, ErrorResponse> {
    let Query(parameters) = query?;
    let table = parameters.table.unwrap_or(HistoryTable::Power);
    let now_ms = state.build_status().fleet_time_ms as i64;
    let range_ms = parameters.from_ms.unwrap_or(0)..parameters.to_ms.unwrap_or(now_ms + 1);
    let read_page = move |cursor| {
        let (history, range_ms) = (state.history.clone(), range_ms.clone());
        let (state, job) = (state.clone(), move || {
            history.export_page(table, &range_ms, cursor)
        });
        async move {
            state
                .thread_quotas
                .run_job(JobClass::HistoryRead, job)
                .await
        }
    };
    let (first_page, cursor) = (read_page(None).await)
        .map_err(|error| Refusal::new(RefusalCode::Unavailable, format!("{error:#}")))?;
    let later_pages = stream::try_unfold(cursor, move |cursor| {
        let page = cursor.map(|cursor| read_page(Some(cursor)));
        async move {
            futures_util::future::OptionFuture::from(page)
                .await
                .transpose()
        }
    });
    let pages = stream::iter([anyhow::Ok(first_page)]).chain(later_pages);
    let disposition = format!("attachment; filename={}.csv", get_variant_name(table));
    let headers = [
        (header::CONTENT_TYPE, "text/csv; charset=utf-8"),
        (header::CONTENT_DISPOSITION, &disposition),
    ];
    Ok((headers, Body::from_stream(pages)).into_response())
}
