//! The routes that take commands, and the command log.

use super::history::{CommandRecord, Record};
use super::routes::{SharedState, read_body};
use super::state::GatewayState;
use crate::view::{
    DELIVERY_TIMEOUT, ORDER_CONFIRMATION_TIMEOUT, VerifiedOrder, VerifiedSetpoint, VerifiedSetting,
};
use axum::Json;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::header;
use nexbridge_api::{
    Acknowledgement, AnchorRequest, ErrorResponse, HandBackRequest, LimitReleaseRequest,
    LimitRequest, Refusal, RefusalCode, ReleaseRequest, SetpointRequest, StopRequest,
    get_variant_name,
};
use nexbridge_commands::{AcceptedOrder, UnconfirmedOrder};
use nexbridge_types::{FleetParameters, SetpointTimes};
use serde::de::DeserializeOwned;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

const MAX_BODY_LENGTH: usize = 4096;
/// Leaves room for the most stop ids, each on an indented line.
const MAX_RELEASE_BODY_LENGTH: usize = 16_384;
const ORDER_POLL_PERIOD: Duration = Duration::from_millis(5);
const BODY_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_USER_AGENT_LENGTH: usize = 100;
const RECENT_COMMAND_COUNT: usize = 64;
const MIN_DELIVERY_POLL_PERIOD: Duration = Duration::from_millis(1);
const MAX_DELIVERY_POLL_PERIOD: Duration = Duration::from_millis(100);

/// Keeps repeated setpoints and the renewals of a hold out of the command log.
#[derive(Default)]
pub(super) struct RecentCommands(VecDeque<CommandRecord>);

impl RecentCommands {
    /// Returns whether `command` is new, or has another outcome than the one that it repeats or renews.
    fn insert_command(&mut self, command: &CommandRecord) -> bool {
        // The sequence of a stop or a limit is any number, so it shows no repetition.
        if command.kind != "setpoint" {
            return true;
        }
        let index = self.0.iter().position(|recent| {
            matches!(command.sequence.checked_sub(recent.sequence), Some(0 | 1))
                && (recent.kind, recent.power_w) == (command.kind, command.power_w)
                && (recent.operator_key, &recent.outcome)
                    == (command.operator_key, &command.outcome)
        });
        let previous = index.and_then(|index| self.0.remove(index));
        self.0.truncate(RECENT_COMMAND_COUNT - 1);
        self.0.push_front(command.clone());
        previous.is_none()
    }
}

/// Submit a signed setpoint
#[utoipa::path(post, path = "/v1/setpoints", request_body = SetpointRequest, responses(
    (status = 200, description = "Forwarded to the mesh", body = Acknowledgement),
    (status = 400, description = "Malformed, larger than 4,096 bytes, out of range, or far beyond the fleet's rating", body = Refusal),
    (status = 403, description = "Not signed by one of the fleet's operator keys", body = Refusal),
    (status = 408, description = "The body took more than 5 s", body = Refusal),
    (status = 409, description = "Stale sequence, time or gateways, or the fleet is stopped or under manual control", body = Refusal),
    (status = 429, description = "More than 100 setpoints a second", body = Refusal),
    (status = 503, description = "The node is overloaded or stopping", body = Refusal),
))]
pub(super) async fn submit_setpoint(
    State(state): SharedState,
    request: Request,
) -> Result<Json<Acknowledgement>, ErrorResponse> {
    let received_at = Instant::now();
    let outcome = forward_setpoint(&state, request).await;
    let refusal_code = outcome.as_ref().err().map(|refusal| refusal.code);
    (state.metrics).record_setpoint(refusal_code, received_at.elapsed());
    Ok(Json(outcome?))
}

async fn forward_setpoint(
    state: &Arc<GatewayState>,
    request: Request,
) -> Result<Acknowledgement, Refusal> {
    let source = describe_source(&request);
    let request = read_json::<SetpointRequest>(request, MAX_BODY_LENGTH).await?;
    // A task of its own outlives the connection, so that every accepted setpoint is logged.
    (tokio::spawn(execute_setpoint(state.clone(), request, source)).await)
        .map_err(|error| Refusal::new(RefusalCode::Unavailable, error.to_string()))?
}

async fn execute_setpoint(
    state: Arc<GatewayState>,
    request: SetpointRequest,
    source: String,
) -> Result<Acknowledgement, Refusal> {
    let request = VerifiedSetpoint::new(request, &get_parameters(&state))?;
    let setpoint = request.get_setpoint().clone();
    let submission = state.run_on_node(move |state, node, now| {
        let wall_time = state.read_wall_clock();
        (state.lock_view()).handle_setpoint_request(now, node, wall_time, request)
    });
    let outcome = match submission.await {
        Ok((times, mut acknowledgement)) => {
            acknowledgement.holds_command &= wait_for_delivery(&state, times).await;
            Ok(acknowledgement)
        }
        Err(refusal) => Err(refusal),
    };
    let record = CommandRecord {
        time_ms: 0,
        sequence: setpoint.sequence,
        kind: "setpoint",
        power_w: Some(setpoint.power.0),
        operator_key: setpoint.operator_key.0,
        source,
        outcome: describe_outcome(&outcome),
    };
    log_command(&state, record);
    outcome
}

/// Returns whether the setpoint that the node has just taken reaches a gateway majority in time.
async fn wait_for_delivery(state: &Arc<GatewayState>, times: SetpointTimes) -> bool {
    let submitted_at = nexbridge_node::read_clock();
    let poll_delivery = async {
        let mut period = MIN_DELIVERY_POLL_PERIOD;
        loop {
            let check = state.run_on_node(move |state, node, now| {
                Ok((state.lock_view())
                    .build_submission_context(now)
                    .check_delivery(node, times, submitted_at))
            });
            if let Ok(Some(is_delivered)) = check.await {
                return is_delivered;
            }
            tokio::time::sleep(period).await;
            period = MAX_DELIVERY_POLL_PERIOD.min(period * 2);
        }
    };
    (tokio::time::timeout(DELIVERY_TIMEOUT, poll_delivery).await).unwrap_or(false)
}

/// Submit a signed stop
///
/// A stop idles every battery and makes the gateways refuse setpoints, until a release names it.
#[utoipa::path(post, path = "/v1/stop", request_body = StopRequest, responses(
    (status = 200, description = "Accepted. With holds_command, also stored and confirmed by the mesh", body = Acknowledgement),
    (status = 400, description = "Malformed, or larger than 4,096 bytes", body = Refusal),
    (status = 403, description = "Not signed by one of the fleet's operator keys", body = Refusal),
    (status = 408, description = "The body took more than 5 s", body = Refusal),
    (status = 409, description = "The fleet is stopped, and the gateway holds 256 stops", body = Refusal),
    (status = 503, description = "The node is overloaded or stopping", body = Refusal),
))]
pub(super) async fn submit_stop(
    State(state): SharedState,
    request: Request,
) -> Result<Json<Acknowledgement>, ErrorResponse> {
    let source = describe_source(&request);
    let request = read_json(request, MAX_BODY_LENGTH).await?;
    let order = VerifiedOrder::from_stop(request, &get_parameters(&state))?;
    Ok(Json(forward_order(state, order, source).await?))
}

/// Submit a signed release
///
/// It ends the stops that it names. The batteries stay idle until the next setpoint.
#[utoipa::path(post, path = "/v1/stop/release", request_body = ReleaseRequest, responses(
    (status = 200, description = "Accepted. With holds_command, also stored and confirmed by the mesh, and no stop remains", body = Acknowledgement),
    (status = 400, description = "Malformed, or larger than 16,384 bytes", body = Refusal),
    (status = 403, description = "Not signed by one of the fleet's operator keys", body = Refusal),
    (status = 408, description = "The body took more than 5 s", body = Refusal),
    (status = 409, description = "The sequence is below a setpoint's rank, or ahead of the mesh time", body = Refusal),
    (status = 503, description = "The node is overloaded or stopping", body = Refusal),
))]
pub(super) async fn submit_release(
    State(state): SharedState,
    request: Request,
) -> Result<Json<Acknowledgement>, ErrorResponse> {
    let source = describe_source(&request);
    let request = read_json(request, MAX_RELEASE_BODY_LENGTH).await?;
    let order = VerifiedOrder::from_release(request, &get_parameters(&state))?;
    Ok(Json(forward_order(state, order, source).await?))
}

/// Submit a signed limit
///
/// It holds until its end or its release, beside any other limits, and the lowest binds. The status's `limits` tell
/// when it binds at every site.
#[utoipa::path(post, path = "/v1/limits", request_body = LimitRequest, responses(
    (status = 200, description = "Accepted. With holds_command, also stored and confirmed by the mesh", body = Acknowledgement),
    (status = 400, description = "Malformed, larger than 4,096 bytes, or out of range", body = Refusal),
    (status = 403, description = "Not signed by one of the fleet's operator keys", body = Refusal),
    (status = 408, description = "The body took more than 5 s", body = Refusal),
    (status = 409, description = "Its end has passed, or the gateway holds 256 limits", body = Refusal),
    (status = 503, description = "The node is overloaded or stopping", body = Refusal),
))]
pub(super) async fn submit_limit(
    State(state): SharedState,
    request: Request,
) -> Result<Json<Acknowledgement>, ErrorResponse> {
    let source = describe_source(&request);
    let request = read_json(request, MAX_BODY_LENGTH).await?;
    let order = VerifiedOrder::from_limit(request, &get_parameters(&state))?;
    Ok(Json(forward_order(state, order, source).await?))
}

/// Submit a signed release of limits
///
/// It ends the limits that it names. To raise a limit, submit the higher one first.
#[utoipa::path(post, path = "/v1/limits/release", request_body = LimitReleaseRequest, responses(
    (status = 200, description = "Accepted. With holds_command, also stored and confirmed by the mesh", body = Acknowledgement),
    (status = 400, description = "Malformed, larger than 16,384 bytes, or without a limit", body = Refusal),
    (status = 403, description = "Not signed by one of the fleet's operator keys", body = Refusal),
    (status = 408, description = "The body took more than 5 s", body = Refusal),
    (status = 503, description = "The node is overloaded or stopping", body = Refusal),
))]
pub(super) async fn submit_limit_release(
    State(state): SharedState,
    request: Request,
) -> Result<Json<Acknowledgement>, ErrorResponse> {
    let source = describe_source(&request);
    let request = read_json(request, MAX_RELEASE_BODY_LENGTH).await?;
    let order = VerifiedOrder::from_limit_release(request, &get_parameters(&state))?;
    Ok(Json(forward_order(state, order, source).await?))
}

/// Set the fleet time
///
/// The intervals that have ended keep their headers. Commands are not affected.
#[utoipa::path(post, path = "/v1/time", request_body = AnchorRequest, responses(
    (status = 200, description = "Accepted", body = Acknowledgement),
    (status = 400, description = "Malformed, larger than 4,096 bytes, or out of range", body = Refusal),
    (status = 403, description = "Not signed by one of the fleet's operator keys", body = Refusal),
    (status = 408, description = "The body took more than 5 s", body = Refusal),
    (status = 409, description = "mesh_time_ms is not current", body = Refusal),
    (status = 503, description = "The gateway reaches no majority, or is overloaded or stopping", body = Refusal),
))]
pub(super) async fn submit_anchor(
    State(state): SharedState,
    request: Request,
) -> Result<Json<Acknowledgement>, ErrorResponse> {
    let source = describe_source(&request);
    let request = read_json::<AnchorRequest>(request, MAX_BODY_LENGTH).await?;
    let setting = VerifiedSetting::from_anchor(request, &get_parameters(&state))?;
    Ok(Json(execute_setting(&state, setting, source).await?))
}

/// Hand control back
///
/// Remote clients, such as the IEC 104 station, may command the power again. The setpoint in force stays until they do.
#[utoipa::path(post, path = "/v1/hand-back", request_body = HandBackRequest, responses(
    (status = 200, description = "Accepted", body = Acknowledgement),
    (status = 400, description = "Malformed, or larger than 4,096 bytes", body = Refusal),
    (status = 403, description = "Not signed by one of the fleet's operator keys", body = Refusal),
    (status = 408, description = "The body took more than 5 s", body = Refusal),
    (status = 409, description = "The sequence is below a manual setpoint's rank, or ahead of the mesh time", body = Refusal),
    (status = 503, description = "The gateway has no mesh time, or is overloaded or stopping", body = Refusal),
))]
pub(super) async fn submit_hand_back(
    State(state): SharedState,
    request: Request,
) -> Result<Json<Acknowledgement>, ErrorResponse> {
    let source = describe_source(&request);
    let request = read_json::<HandBackRequest>(request, MAX_BODY_LENGTH).await?;
    let setting = VerifiedSetting::from_hand_back(request, &get_parameters(&state))?;
    Ok(Json(execute_setting(&state, setting, source).await?))
}

async fn execute_setting(
    state: &Arc<GatewayState>,
    setting: VerifiedSetting,
    source: String,
) -> Result<Acknowledgement, Refusal> {
    // The job outlives the connection, so that every accepted setting is logged.
    let submission = state.run_on_node(move |state, node, now| {
        let ((kind, sequence, key), wall_time) =
            (setting.describe_request(), state.read_wall_clock());
        let outcome = (state.lock_view()).handle_setting_request(now, node, wall_time, setting);
        let record = CommandRecord {
            time_ms: 0,
            sequence,
            kind,
            power_w: None,
            operator_key: key.0,
            source,
            outcome: describe_outcome(&outcome),
        };
        log_command(state, record);
        outcome
    });
    submission.await
}

async fn forward_order(
    state: Arc<GatewayState>,
    order: VerifiedOrder,
    source: String,
) -> Result<Acknowledgement, Refusal> {
    // A task of its own outlives the connection, so that every accepted order is logged.
    (tokio::spawn(execute_order(state, order, source)).await)
        .map_err(|error| Refusal::new(RefusalCode::Unavailable, error.to_string()))?
}

async fn execute_order(
    state: Arc<GatewayState>,
    order: VerifiedOrder,
    source: String,
) -> Result<Acknowledgement, Refusal> {
    let (sequence, operator_key) = (order.get_sequence(), order.get_operator_key());
    let (kind, power) = order.describe_order();
    let submission = state.run_on_node(move |state, node, now| {
        let (wall_time, mut view) = (state.read_wall_clock(), state.lock_view());
        (state.stop)
            .with_service(|service| view.handle_order_request(now, node, wall_time, service, order))
    });
    let outcome = match submission.await {
        Ok((order, mut acknowledgement)) => {
            let confirmation = wait_for_confirmation(&state, order).await;
            acknowledgement.holds_command = confirmation.is_ok();
            acknowledgement.unconfirmed_reason =
                confirmation.err().map(|reason| reason.to_string());
            Ok(acknowledgement)
        }
        Err(refusal) => Err(refusal),
    };
    let mut record = CommandRecord {
        time_ms: 0,
        sequence,
        kind,
        power_w: power.map(|power| power.0),
        operator_key: operator_key.0,
        source,
        outcome: describe_outcome(&outcome),
    };
    // A limit is delivered only once it binds, which an event records.
    if power.is_some()
        && (outcome.as_ref()).is_ok_and(|acknowledgement| acknowledgement.holds_command)
    {
        record.outcome = "confirmed".into();
    }
    log_command(&state, record);
    outcome
}

/// The order is already flooding, so only the answer waits for the mesh and the disk.
async fn wait_for_confirmation(
    state: &GatewayState,
    order: AcceptedOrder,
) -> Result<(), UnconfirmedOrder> {
    let deadline = Instant::now() + ORDER_CONFIRMATION_TIMEOUT;
    loop {
        let outcome = {
            let view = state.lock_view();
            let context = view.build_submission_context(nexbridge_node::read_clock());
            (state.stop).with_service(|service| context.check_order_delivery(service, order))
        };
        if outcome
            .as_ref()
            .err()
            .is_none_or(UnconfirmedOrder::is_final)
            || Instant::now() >= deadline
        {
            return outcome;
        }
        tokio::time::sleep(ORDER_POLL_PERIOD).await;
    }
}

async fn read_json<T: DeserializeOwned>(request: Request, max_length: usize) -> Result<T, Refusal> {
    let body = read_body(request, max_length, BODY_TIMEOUT).await?;
    serde_json::from_slice(&body).map_err(|error| {
        Refusal::new(
            RefusalCode::InvalidRequest,
            format!("invalid JSON body: {error}"),
        )
    })
}

/// Returns a copy, so that no signature is verified under the view's lock.
fn get_parameters(state: &GatewayState) -> FleetParameters {
    state.lock_view().get_parameters().clone()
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

fn describe_outcome(outcome: &Result<Acknowledgement, Refusal>) -> String {
    match outcome {
        Ok(acknowledgement) if acknowledgement.holds_command => "delivered".into(),
        Ok(_) => "accepted_without_majority".into(),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn log_has_every_stop_and_no_renewal() {
        for (kind, power_w, expected) in [
            ("stop", None, [true, true]),
            ("setpoint", Some(5), [true, false]),
        ] {
            let mut recent = RecentCommands::default();
            let insert_command = |sequence| {
                recent.insert_command(&CommandRecord {
                    time_ms: 0,
                    sequence,
                    kind,
                    power_w,
                    operator_key: [0; 32],
                    source: String::new(),
                    outcome: "delivered".into(),
                })
            };
            assert_eq!([1, 2].map(insert_command), expected);
        }
    }
}
