//! The handler of the signed commands, and the command log.

use super::handler::read_body;
use super::history::{CommandRecord, Record};
use super::state::GatewayState;
use crate::view::{PendingAnswer, RequestSummary, VerifiedRequest};
use axum::extract::{ConnectInfo, Request};
use axum::http::header;
use nexbridge_api::{
    Acknowledgement, OperatorRequest, Refusal, RefusalCode, SetpointRequest, get_variant_name,
};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

const BODY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_USER_AGENT_LENGTH: usize = 100;
const MIN_POLL_PERIOD: Duration = Duration::from_millis(1);

/// `path` is an [`OperatorRequest::PATH`].
pub(super) async fn submit_command(
    state: Arc<GatewayState>,
    path: &str,
    request: Request,
) -> Result<Acknowledgement, Refusal> {
    let received_at = Instant::now();
    let outcome = forward_command(&state, path, request).await;
    if path == SetpointRequest::PATH {
        let refusal_code = outcome.as_ref().err().map(|refusal| refusal.code);
        (state.metrics).record_setpoint(refusal_code, received_at.elapsed());
    }
    outcome
}

async fn forward_command(
    state: &Arc<GatewayState>,
    path: &str,
    request: Request,
) -> Result<Acknowledgement, Refusal> {
    let source = describe_source(&request);
    let max_length = VerifiedRequest::get_max_body_length(path);
    let body = read_body(request, max_length, BODY_TIMEOUT).await?;
    // With a copy, no signature is verified under the view's lock.
    let parameters = state.lock_view().get_parameters().clone();
    let request = VerifiedRequest::parse(path, &body, &parameters)?;
    // A task of its own outlives the connection, so that every accepted command is logged.
    (tokio::spawn(execute_command(state.clone(), request, source)).await)
        .map_err(|error| Refusal::new(RefusalCode::Unavailable, error.to_string()))?
}

async fn execute_command(
    state: Arc<GatewayState>,
    request: VerifiedRequest,
    source: String,
) -> Result<Acknowledgement, Refusal> {
    let summary = request.summary;
    let submission = state.run_on_node(move |state, node, now| {
        let (wall_time, mut view) = (state.read_wall_clock(), state.lock_view());
        state.with_order_services(|services| {
            view.handle_request(now, node, wall_time, services, request)
        })
    });
    let outcome = match submission.await {
        Ok(pending) => Ok(wait_for_answer(&state, pending).await),
        Err(refusal) => Err(refusal),
    };
    let record = CommandRecord {
        time_ms: 0,
        sequence: summary.sequence,
        kind: summary.kind,
        power_w: summary.power.map(|power| power.0),
        operator_key: summary.operator_key.0,
        source,
        outcome: describe_outcome(&summary, &outcome),
    };
    log_command(&state, record);
    outcome
}

/// The command is already flooding, so only the answer waits for the mesh and the disk.
async fn wait_for_answer(state: &Arc<GatewayState>, pending: PendingAnswer) -> Acknowledgement {
    let (timeout, max_period) = (pending.get_timeout(), pending.get_max_poll_period());
    let mut answer = pending.answer.clone();
    let pending = Arc::new(pending);
    let poll_answer = async {
        let mut period = MIN_POLL_PERIOD;
        while !answer.is_final {
            let pending = pending.clone();
            let check = state.run_on_node(move |state, node, now| {
                let view = state.lock_view();
                Ok(state.with_order_services(|services| {
                    view.poll_answer(now, node, services, &pending)
                }))
            });
            if let Ok(newer) = check.await {
                answer = newer;
            }
            if !answer.is_final {
                tokio::time::sleep(period).await;
                period = max_period.min(period * 2);
            }
        }
    };
    // An answer that is not final claims no delivery.
    let _ = tokio::time::timeout(timeout, poll_answer).await;
    answer.acknowledgement
}

fn describe_source(request: &Request) -> String {
    let peer = request.extensions().get::<ConnectInfo<SocketAddr>>();
    let address = peer.expect("the server adds the peer").ip().to_canonical();
    let user_agent = request.headers().get(header::USER_AGENT);
    let user_agent = user_agent
        .and_then(|value| value.to_str().ok())
        .unwrap_or("");
    format!("{address} {user_agent:.MAX_USER_AGENT_LENGTH$}")
        .trim_end()
        .into()
}

fn describe_outcome(
    summary: &RequestSummary,
    outcome: &Result<Acknowledgement, Refusal>,
) -> String {
    match outcome {
        Ok(acknowledgement) if !acknowledgement.holds_command => "accepted_without_majority".into(),
        // A limit is delivered only once it binds, which an event records.
        Ok(_) if summary.kind == "limit" => "confirmed".into(),
        Ok(_) => "delivered".into(),
        Err(refusal) => get_variant_name(refusal.code),
    }
}

fn log_command(state: &GatewayState, mut record: CommandRecord) {
    record.time_ms = state
        .lock_view()
        .get_fleet_time(nexbridge_node::read_clock())
        .0;
    let mut recent = (state.recent_commands.lock()).expect("no holder of the lock panics");
    if recent.insert_command(&record) {
        state.append_record(Record::Command(record));
    }
}
