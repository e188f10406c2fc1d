//! What the HTTP handlers share.

use super::blocking::JobClass;
use super::state::GatewayState;
use axum::Json;
use axum::body::Bytes;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use nexbridge_api::{ErrorResponse, Refusal, RefusalCode};
use serde::Serialize;
use std::sync::Arc;
use std::time::Duration;

pub(super) type SharedState = State<Arc<GatewayState>>;

pub(super) fn build_invalid_request(message: String) -> Refusal {
    Refusal::new(RefusalCode::InvalidRequest, message)
}

/// Every route that has a body reads it with this, so that a stalled client is disconnected.
pub(super) async fn read_body(
    request: Request,
    max_length: usize,
    timeout: Duration,
) -> Result<Bytes, Refusal> {
    let body = axum::body::to_bytes(request.into_body(), max_length);
    let body = tokio::time::timeout(timeout, body).await.map_err(|_| {
        Refusal::new(
            RefusalCode::Timeout,
            format!("the body took more than {timeout:?}"),
        )
    })?;
    body.map_err(|error| {
        build_invalid_request(format!(
            "cannot read a body of at most {max_length} bytes: {error}"
        ))
    })
}

/// Runs `job` and encodes its result on a thread of `class`.
pub(super) async fn run_blocking<T: Serialize>(
    state: Arc<GatewayState>,
    class: JobClass,
    job: impl FnOnce(&GatewayState) -> anyhow::Result<T> + Send + 'static,
) -> Result<Response, ErrorResponse> {
    let error_code = match class {
        JobClass::HistoryRead | JobClass::OutageList => RefusalCode::Unavailable,
        JobClass::ManifestUpdate => RefusalCode::InvalidRequest,
    };
    let job_state = state.clone();
    let build_response = move || job(&job_state).map(|body| Json(body).into_response());
    (state.thread_quotas.run_job(class, build_response).await)
        .map_err(|error| ErrorResponse(Refusal::new(error_code, format!("{error:#}"))))
}
