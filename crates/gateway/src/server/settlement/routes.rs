//! The HTTP handlers for prices, headers and receipts.

use super::disk::DiskStore;
use crate::server::handler::{SharedState, read_body};
use crate::server::state::GatewayState;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::routing::get;
use axum::{Json, Router};
use nexbridge_api::settlement::{
    HeaderSummary, PriceReceipt, PriceRequest, PriceRow, SettlementState, SettlementStatus,
};
use nexbridge_api::{ErrorResponse, Refusal, RefusalCode};
use nexbridge_node::read_clock;
use nexbridge_settlement::gateway::{Pool, PriceError, PriceList, PriceOutcome, Queries};
use nexbridge_settlement::{Interval, Period, Schedule, encode};
use nexbridge_types::{NodeId, Signed};
use serde::Deserialize;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use utoipa::IntoParams;

/// For the log to commit a price list, or for missing signatures to arrive.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const READ_INDEX_TIMEOUT: Duration = Duration::from_secs(4);
/// Connected sites report to a rebuilt log within this time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_PERIOD: Duration = Duration::from_millis(50);
const MAX_PRICE_REQUEST_LENGTH: usize = 1 << 20;
/// A list with a later sequence would block every client whose clock is right.
const MAX_SEQUENCE_LEAD_MS: u64 = 60_000;
/// A page occupies the pool's thread for some milliseconds.
const MAX_PAGE_LENGTH: usize = 1_000;

pub(in crate::server) fn build_settlement_router() -> Router<Arc<GatewayState>> {
    Router::new()
        .route("/v1/prices", get(get_prices).post(submit_prices))
        .route("/v1/settlement", get(get_settlement_status))
        .route("/v1/settlement/headers", get(get_headers))
        .route("/v1/settlement/signed-headers", get(get_signed_headers))
        .route("/v1/settlement/periods", get(get_periods))
        .route("/v1/settlement/receipts", get(get_period_receipts))
        .route("/v1/settlement/last-receipt", get(get_last_receipt))
        .route("/v1/settlement/opening-receipt", get(get_opening_receipt))
}

/// Repeats `query` until it has a result whose certificates are complete.
async fn wait_for_result<T: Send + 'static>(
    state: &GatewayState,
    query: impl Fn(&mut Queries<DiskStore>) -> io::Result<Option<T>> + Clone + Send + 'static,
) -> Result<T, Refusal> {
    let poll = async {
        loop {
            let query = query.clone();
            if let Some(result) = state
                .pool
                .run_job(move |pool| pool.run_query(query))
                .await?
                .flatten()
            {
                return Ok(result);
            }
            tokio::time::sleep(POLL_PERIOD).await;
        }
    };
    (tokio::time::timeout(ANSWER_TIMEOUT, poll).await).map_err(|_| {
        let message = format!(
            "a majority of the gateways did not answer within {ANSWER_TIMEOUT:?}, or a receipt is in a period that was moved out of settlement/archive ({})",
            state.pool.get_status().description
        );
        Refusal::new(RefusalCode::Timeout, message)
    })?
}

/// A gateway that is behind would omit receipts or prices without knowing it.
fn require_running(state: &GatewayState) -> Result<(), Refusal> {
    let status = state.pool.get_status();
    if status.state == SettlementState::Running {
        return Ok(());
    }
    Err(Refusal::new(RefusalCode::Unavailable, status.description))
}

/// Returns once the pool has applied everything that any gateway had confirmed before the call.
async fn wait_until_current(state: &GatewayState) -> Result<(), Refusal> {
    let request_time = read_clock();
    let poll = async {
        loop {
            require_running(state)?;
            if state
                .pool
                .run_job(move |pool| Ok(pool.poll_read(request_time)))
                .await?
            {
                return Ok(());
            }
        }
    };
    let message = format!(
        "this gateway could not confirm within {READ_INDEX_TIMEOUT:?} that its settlement log is current"
    );
    (tokio::time::timeout(READ_INDEX_TIMEOUT, poll).await)
        .map_err(|_| Refusal::new(RefusalCode::Unavailable, message))?
}

async fn read_rows<T: Send + 'static>(
    state: &GatewayState,
    query: impl Fn(&mut Queries<DiskStore>) -> io::Result<T> + Clone + Send + 'static,
) -> Result<T, Refusal> {
    wait_until_current(state).await?;
    wait_for_result(state, move |queries| query(queries).map(Some)).await
}

fn get_schedule(state: &GatewayState) -> Schedule {
    Schedule::new(&state.manifests.get_node_manifest().parameters)
}

/// Get the state of the settlement log at this gateway
#[utoipa::path(get, path = "/v1/settlement", responses((status = 200, description = "This gateway's view", body = SettlementStatus)))]
pub(in crate::server) async fn get_settlement_status(
    State(state): SharedState,
) -> Json<SettlementStatus> {
    Json(state.pool.get_status())
}

/// List the prices of the running interval and their later changes
#[utoipa::path(get, path = "/v1/prices", responses(
    (status = 200, description = "By ascending interval", body = Vec<PriceRow>),
    (status = 503, description = "This gateway's log is not current", body = Refusal),
))]
pub(in crate::server) async fn get_prices(
    State(state): SharedState,
) -> Result<Json<Vec<PriceRow>>, ErrorResponse> {
    let changes = read_rows(&state, |queries| queries.list_prices(usize::MAX)).await?;
    Ok(Json(changes.into_iter().map(PriceRow::from).collect()))
}

/// Publish prices, signed by an operator
#[utoipa::path(post, path = "/v1/prices", request_body = PriceRequest, responses(
    (status = 200, description = "A majority of the gateways has stored the prices", body = PriceReceipt),
    (status = 400, description = "Invalid request", body = Refusal),
    (status = 403, description = "Not signed by an operator of this fleet", body = Refusal),
    (status = 408, description = "The outcome is unknown; repeating the request is safe", body = Refusal),
    (status = 409, description = "The sequence is too low, or ahead of the clock", body = Refusal),
    (status = 503, description = "This gateway's log is not current", body = Refusal),
))]
pub(in crate::server) async fn submit_prices(
    State(state): SharedState,
    request: Request,
) -> Result<Json<PriceReceipt>, ErrorResponse> {
    let body = read_body(request, MAX_PRICE_REQUEST_LENGTH, ANSWER_TIMEOUT).await?;
    let request: PriceRequest = serde_json::from_slice(&body)
        .map_err(|error| Refusal::new(RefusalCode::InvalidRequest, error.to_string()))?;
    let signed = Signed::<PriceList>::from(request);
    let list = Arc::new(signed.value.clone());
    wait_for_reports(&state).await?;
    check_sequence_lead(&state, list.sequence).await?;
    let outcome = state
        .pool
        .run_job(move |pool| Ok(pool.submit_prices(read_clock(), signed)))
        .await?;
    outcome.map_err(|error| {
        let code = match error {
            PriceError::WrongFleet | PriceError::InvalidSignature => RefusalCode::Forbidden,
            PriceError::InvalidChanges | PriceError::InvalidPrice(_) => RefusalCode::InvalidRequest,
        };
        Refusal::new(code, error.to_string())
    })?;
    match wait_for_result(&state, move |queries| queries.find_price_outcome(&list)).await? {
        PriceOutcome::Accepted { first_interval } => Ok(Json(PriceReceipt {
            first_interval: Some(first_interval),
        })),
        PriceOutcome::Outdated => Ok(Json(PriceReceipt {
            first_interval: None,
        })),
        PriceOutcome::Superseded { sequence } => Err(ErrorResponse(Refusal {
            highest_sequence: Some(sequence),
            ..Refusal::new(
                RefusalCode::StaleSequence,
                format!("the log has accepted prices with sequence {sequence}"),
            )
        })),
    }
}

/// Returns once the log is running, or restoring with all reports. Until then its leader proposes no new list.
async fn wait_for_reports(state: &GatewayState) -> Result<(), Refusal> {
    let deadline = read_clock() + REPORT_TIMEOUT;
    let has_all_reports =
        |pool: &mut Pool<DiskStore>| Ok(pool.get_status(read_clock()).awaited_sites.is_empty());
    while state.pool.get_status().state == SettlementState::Restoring && read_clock() < deadline {
        if state.pool.run_job(has_all_reports).await? {
            return Ok(());
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
    require_running(state)
}

/// The successor of the accepted sequence is always allowed, so that no accepted list blocks the next.
async fn check_sequence_lead(state: &GatewayState, sequence: u64) -> Result<(), Refusal> {
    let fleet_time_ms = state.lock_view().get_fleet_time(read_clock()).0;
    let highest_sequence =
        wait_for_result(state, |queries| Ok(Some(queries.get_price_sequence()))).await?;
    if sequence / 1000 <= fleet_time_ms + MAX_SEQUENCE_LEAD_MS || sequence - 1 <= highest_sequence {
        return Ok(());
    }
    let message = format!("sequence {sequence} is ahead of the fleet time in microseconds");
    Err(Refusal {
        highest_sequence: Some(highest_sequence),
        fleet_time_ms: Some(fleet_time_ms),
        ..Refusal::new(RefusalCode::StaleTime, message)
    })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(in crate::server) struct HeaderParameters {
    /// 0 by default.
    first_interval: Option<Interval>,
}

/// List the prices and indexes of up to 1,000 finished intervals
#[utoipa::path(get, path = "/v1/settlement/headers", params(HeaderParameters), responses(
    (status = 200, description = "By ascending interval", body = Vec<HeaderSummary>),
    (status = 503, description = "This gateway's log is not current", body = Refusal),
))]
pub(in crate::server) async fn get_headers(
    State(state): SharedState,
    query: Result<Query<HeaderParameters>, QueryRejection>,
) -> Result<Json<Vec<HeaderSummary>>, ErrorResponse> {
    let first_interval = query?.first_interval.unwrap_or(0);
    let headers = read_rows(&state, move |queries| {
        queries.list_headers(first_interval, MAX_PAGE_LENGTH)
    })
    .await?;
    let schedule = get_schedule(&state);
    Ok(Json(
        headers
            .iter()
            .map(|header| HeaderSummary::new(&header.value, schedule))
            .collect(),
    ))
}

/// Get up to 1,000 certified headers, for `ledger close`
#[utoipa::path(get, path = "/v1/settlement/signed-headers", params(HeaderParameters), responses(
    (status = 200, description = "By ascending interval, encoded with postcard", content_type = "application/octet-stream", body = Vec<u8>),
    (status = 503, description = "This gateway's log is not current", body = Refusal),
))]
pub(in crate::server) async fn get_signed_headers(
    State(state): SharedState,
    query: Result<Query<HeaderParameters>, QueryRejection>,
) -> Result<Vec<u8>, ErrorResponse> {
    let first_interval = query?.first_interval.unwrap_or(0);
    let page = read_rows(&state, move |queries| {
        queries.list_headers(first_interval, MAX_PAGE_LENGTH)
    });
    Ok(encode(&page.await?))
}

/// Get the newest certified header of every period, for `ledger close`
#[utoipa::path(get, path = "/v1/settlement/periods", responses(
    (status = 200, description = "Encoded with postcard", content_type = "application/octet-stream", body = Vec<u8>),
    (status = 503, description = "This gateway's log is not current", body = Refusal),
))]
pub(in crate::server) async fn get_periods(
    State(state): SharedState,
) -> Result<Vec<u8>, ErrorResponse> {
    Ok(encode(
        &read_rows(&state, |queries| queries.list_periods()).await?,
    ))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(in crate::server) struct ReceiptParameters {
    /// The index of the billing period.
    period: Period,
    /// The lowest site ID of the page.
    first_site: u32,
}

/// Get the newest acknowledged receipt in a period of up to 1,000 sites, for `ledger close`
#[utoipa::path(get, path = "/v1/settlement/receipts", params(ReceiptParameters), responses(
    (status = 200, description = "The receipts and the next site, encoded with postcard", content_type = "application/octet-stream", body = Vec<u8>),
    (status = 503, description = "This gateway's log is not current", body = Refusal),
))]
pub(in crate::server) async fn get_period_receipts(
    State(state): SharedState,
    query: Result<Query<ReceiptParameters>, QueryRejection>,
) -> Result<Vec<u8>, ErrorResponse> {
    let Query(ReceiptParameters { period, first_site }) = query?;
    let page = read_rows(&state, move |queries| {
        queries.list_period_receipts(period, NodeId(first_site), MAX_PAGE_LENGTH)
    });
    Ok(encode(&page.await?))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(in crate::server) struct SiteParameters {
    /// The ID of the site in the manifest.
    site: u32,
}

/// Get a site's newest receipt if it is acknowledged, for `fleet retire`
#[utoipa::path(get, path = "/v1/settlement/last-receipt", params(SiteParameters), responses(
    (status = 200, description = "An optional receipt, encoded with postcard", content_type = "application/octet-stream", body = Vec<u8>),
    (status = 503, description = "This gateway's log is not current", body = Refusal),
))]
pub(in crate::server) async fn get_last_receipt(
    State(state): SharedState,
    query: Result<Query<SiteParameters>, QueryRejection>,
) -> Result<Vec<u8>, ErrorResponse> {
    let site = NodeId(query?.site);
    Ok(encode(
        &read_rows(&state, move |queries| queries.find_last_receipt(site)).await?,
    ))
}

/// Get a site's first receipt if it is acknowledged, for `ledger close`
#[utoipa::path(get, path = "/v1/settlement/opening-receipt", params(SiteParameters), responses(
    (status = 200, description = "An optional receipt, encoded with postcard", content_type = "application/octet-stream", body = Vec<u8>),
    (status = 503, description = "This gateway's log is not current", body = Refusal),
))]
pub(in crate::server) async fn get_opening_receipt(
    State(state): SharedState,
    query: Result<Query<SiteParameters>, QueryRejection>,
) -> Result<Vec<u8>, ErrorResponse> {
    let site = NodeId(query?.site);
    Ok(encode(
        &read_rows(&state, move |queries| queries.find_opening_receipt(site)).await?,
    ))
}
