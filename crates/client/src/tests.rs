//! The command path against scripted gateways.

use super::issuer::Command;
use super::*;
use axum::Json;
use axum::routing::{get, post};
use nexbridge_api::{
    Acknowledgement, ErrorResponse, RefusalCode, SetpointRequest, StopRequest, Ticket,
};
use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest};
use nexbridge_node::read_clock;
use nexbridge_types::{GatewaySet, Instant, MeshTime, Power};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

const LIFETIME: Duration = Duration::from_secs(20);
/// The manifest of the scripted refusals has two gateways more than the client's.
const REVISED_GATEWAY_MASK: u16 = 0b11111;

/// The reply to a request, and its delay.
type Script = fn(&SetpointRequest) -> (Duration, Result<bool, RefusalCode>);
type Requests = Arc<Mutex<Vec<SetpointRequest>>>;

const ERA_START: MeshTime = MeshTime::from_era(MeshTime::PROVISIONAL_ERA + 1);

fn read_mesh_time_ms() -> u64 {
    ERA_START.0 + read_clock().0 / 1000
}

fn build_ticket(highest_rank: u64) -> Ticket {
    Ticket {
        mesh_time_ms: read_mesh_time_ms(),
        highest_rank,
    }
}

fn build_acknowledgement(sequence: u64, holds_command: bool) -> Acknowledgement {
    Acknowledgement {
        gateway: "g0".into(),
        sequence,
        fleet_time_ms: 0,
        ticket: Some(build_ticket(0)),
        expires_in_ms: 0,
        unconfirmed_reason: None,
        manifest_revision: 2,
        operator_keys: vec!["current".into()],
        holds_command,
    }
}

fn build_refusal(code: RefusalCode, highest_sequence: u64) -> Refusal {
    Refusal {
        ticket: Some(Box::new(build_ticket(highest_sequence))),
        holds_command: Some(true),
        manifest_revision: Some(2),
        gateway_mask: Some(REVISED_GATEWAY_MASK),
        ..Refusal::new(code, "scripted")
    }
}

/// Starts one gateway per router, each of which also serves a status.
fn start_routers(runtime: &Runtime, routers: impl Iterator<Item = axum::Router>) -> OperatorClient {
    start_routers_with_status(runtime, routers, true)
}

fn start_routers_with_status(
    runtime: &Runtime,
    routers: impl Iterator<Item = axum::Router>,
    holds_command: bool,
) -> OperatorClient {
    let parameters = build_manifest(1).parameters;
    let get_status = async move || {
        Json(Status {
            fleet_id: hex::encode(parameters.fleet_id),
            ticket: Some(build_ticket(0)),
            holds_command,
            ..Status::default()
        })
    };
    let start_gateway = |router: axum::Router| {
        let listener = runtime
            .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
            .unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = router.route("/v1/status", get(get_status));
        runtime.spawn(axum::serve(listener, router).into_future());
        url
    };
    let client = GatewayClient::new(&ClientOptions {
        urls: routers.map(start_gateway).collect(),
        ..ClientOptions::default()
    });
    OperatorClient::new(client.unwrap(), OPERATOR_SECRET, &parameters)
}

/// Starts one gateway per script. `Ok` holds whether it has the majority. Returns the requests of all.
fn start_gateways(runtime: &Runtime, scripts: &[Script]) -> (OperatorClient, Requests) {
    let requests = Requests::default();
    let build_router = |&script: &Script| {
        let requests = requests.clone();
        let handle_request = async move |Json(request): Json<SetpointRequest>| {
            requests.lock().unwrap().push(request.clone());
            let (delay, reply) = script(&request);
            let highest_rank = (read_mesh_time_ms() * 1000).max(request.sequence + 1);
            let reply = reply
                .map(|holds_command| Json(build_acknowledgement(request.sequence, holds_command)))
                .map_err(|code| ErrorResponse(build_refusal(code, highest_rank)));
            tokio::time::sleep(delay).await;
            reply
        };
        axum::Router::new().route("/v1/setpoints", post(handle_request))
    };
    (
        start_routers(runtime, scripts.iter().map(build_router)),
        requests,
    )
}

const ACCEPT: Script = |_| (Duration::ZERO, Ok(true));
const REFUSE: Script = |_| (Duration::ZERO, Err(RefusalCode::Forbidden));

#[test]
fn command_is_refused_only_if_no_gateway_can_have_accepted_it() {
    let runtime = Runtime::new().unwrap();
    let accept_without_majority: Script = |_| (Duration::ZERO, Ok(false));
    let stall: Script = |_| (Duration::from_secs(60), Ok(true));
    for (scripts, expected_outcome) in [
        ([ACCEPT, REFUSE], Outcome::Delivered),
        ([REFUSE, REFUSE], Outcome::Refused),
        ([REFUSE, accept_without_majority], Outcome::Unknown),
        ([REFUSE, stall], Outcome::Unknown),
    ] {
        let (operator, _) = start_gateways(&runtime, &scripts);
        let receipt = operator
            .submit_setpoint(Power(1), LIFETIME)
            .wait_for_replies();
        assert_eq!(receipt.get_outcome(), expected_outcome, "{receipt:?}");
    }
}

#[test]
fn late_refusal_does_not_make_a_delivered_or_replaced_command_overtake_a_newer_one() {
    let runtime = Runtime::new().unwrap();
    let refuse_late: Script = |request| match request.power_w {
        9 => (Duration::from_secs(1), Err(RefusalCode::StaleSequence)),
        _ => (Duration::ZERO, Ok(true)),
    };
    for (scripts, is_replaced) in [(&[ACCEPT, refuse_late][..], false), (&[refuse_late], true)] {
        let (operator, requests) = start_gateways(&runtime, scripts);
        let mut submission = operator.submit_setpoint(Power(9), LIFETIME);
        while requests.lock().unwrap().is_empty() {
            std::thread::sleep(Duration::from_millis(1));
        }
        if is_replaced {
            let receipt = operator
                .submit_setpoint(Power(0), LIFETIME)
                .wait_for_replies();
            assert!(receipt.is_delivered());
        }
        while submission
            .wait_for_replies()
            .replies
            .iter()
            .any(Option::is_none)
        {
            std::thread::sleep(Duration::from_millis(50));
        }
        let requests = requests.lock().unwrap();
        let request_count = requests
            .iter()
            .filter(|request| request.power_w == 9)
            .count();
        assert_eq!(request_count, scripts.len());
    }
}

#[test]
fn hold_that_expires_during_a_suspend_is_not_renewed() {
    static SUSPENDED_US: AtomicU64 = AtomicU64::new(0);
    let runtime = Runtime::new().unwrap();
    let (mut operator, requests) = start_gateways(&runtime, &[ACCEPT]);
    operator.transmitter.environment = Arc::new(environment::HttpEnvironment {
        endpoints: operator.client.endpoints.clone(),
        runtime: operator.client.get_runtime().clone(),
        clock: || Instant(read_clock().0 + SUSPENDED_US.load(Ordering::Relaxed)),
    });
    let hold = operator.start_hold(Power(3), LIFETIME);
    let suspend_machine = |_| SUSPENDED_US.store(30_000_000, Ordering::Relaxed);
    assert_eq!(
        runtime.block_on(hold.renew_until_end(suspend_machine)),
        HoldEnd::Expired
    );
    assert_eq!(
        requests.lock().unwrap().len(),
        2,
        "the command and one renewal"
    );
}

#[test]
fn hold_outlasts_a_refused_command_but_no_other() {
    let runtime = Runtime::new().unwrap();
    let check_power: Script = |request| match request.power_w {
        1_000 => (Duration::ZERO, Err(RefusalCode::ExceedsRating)),
        2 => (Duration::ZERO, Err(RefusalCode::Unavailable)),
        _ => (Duration::ZERO, Ok(true)),
    };
    for (power_w, expected_end) in [
        (1_000, HoldEnd::Expired),
        (2, HoldEnd::Expired),
        (0, HoldEnd::Replaced),
    ] {
        let (operator, _) = start_gateways(&runtime, &[check_power]);
        let mut hold = operator.start_hold(Power(3), Duration::from_secs(1));
        hold.submission.wait_for_all_replies();
        (operator.submit_setpoint(Power(power_w), LIFETIME)).wait_for_all_replies();
        assert_eq!(runtime.block_on(hold.renew_until_end(drop)), expected_end);
    }
}

#[test]
fn first_request_has_the_mesh_time_as_its_sequence_and_date() {
    let runtime = Runtime::new().unwrap();
    let (operator, requests) = start_gateways(&runtime, &[ACCEPT]);
    let start_ms = read_mesh_time_ms();
    operator
        .submit_setpoint(Power(1), LIFETIME)
        .wait_for_replies();
    let max_error_ms = 2 * (read_mesh_time_ms() - start_ms + 1);
    let request = &requests.lock().unwrap()[0];
    for time_ms in [request.issued_at_ms, request.sequence / 1000] {
        assert!(time_ms.abs_diff(start_ms) <= max_error_ms, "{request:?}");
    }
}

#[test]
fn delayed_line_keeps_the_sequence_of_its_time_and_an_expired_one_is_not_sent() {
    let runtime = Runtime::new().unwrap();
    let refuse_sequence: Script = |_| (Duration::ZERO, Err(RefusalCode::StaleSequence));
    for (age_s, expected_count, expected_end) in
        [(10, 1, HoldEnd::Superseded), (25, 0, HoldEnd::Expired)]
    {
        let (operator, requests) = start_gateways(&runtime, &[refuse_sequence]);
        let given_at = read_clock() - Duration::from_secs(age_s);
        let hold = operator.start_persistent_hold(Power(3), LIFETIME, given_at);
        assert_eq!(runtime.block_on(hold.renew_until_end(drop)), expected_end);
        let requests = requests.lock().unwrap();
        assert_eq!(requests.len(), expected_count);
        assert!((requests.iter()).all(|request| {
            request.sequence.abs_diff(ERA_START.to_rank() + given_at.0) < 2_000_000
        }));
    }
}

#[test]
fn line_that_will_be_repeated_is_not_reported_as_refused() {
    let runtime = Runtime::new().unwrap();
    let fail: Script = |_| (Duration::ZERO, Err(RefusalCode::Unavailable));
    let refuse_power: Script = |_| (Duration::ZERO, Err(RefusalCode::ExceedsRating));
    for (script, expected_outcome) in [(fail, Outcome::Unknown), (refuse_power, Outcome::Refused)] {
        let (operator, _) = start_gateways(&runtime, &[script]);
        let mut hold = operator.start_persistent_hold(Power(3), LIFETIME, read_clock());
        assert_eq!(
            hold.submission.wait_for_replies().get_outcome(),
            expected_outcome
        );
    }
}

#[test]
fn client_signs_the_current_gateways_unless_the_operator_has_named_others() {
    let runtime = Runtime::new().unwrap();
    let check_gateways: Script = |request| match (request.gateway_mask, request.overrides_gateways)
    {
        (REVISED_GATEWAY_MASK, false) | (0b100, true) => (Duration::ZERO, Ok(true)),
        _ => (Duration::ZERO, Err(RefusalCode::StaleGateways)),
    };
    let (operator, requests) = start_gateways(&runtime, &[check_gateways]);
    for _ in 0..2 {
        let receipt = operator
            .submit_setpoint(Power(1), LIFETIME)
            .wait_for_replies();
        assert!(receipt.is_delivered(), "{receipt:?}");
        operator.set_gateways(GatewaySet(0b100));
    }
    let masks = Vec::from_iter(
        requests
            .lock()
            .unwrap()
            .iter()
            .map(|request| request.gateway_mask),
    );
    assert_eq!(masks, [0b111, REVISED_GATEWAY_MASK, 0b100]);
}

#[test]
fn broken_request_has_no_final_outcome_while_a_gateway_would_accept_it() {
    let runtime = Runtime::new().unwrap();
    let fail = post(async || axum::http::StatusCode::BAD_GATEWAY);
    let router = axum::Router::new().route("/v1/setpoints", fail);
    let (operator, start) = (start_routers(&runtime, [router].into_iter()), read_clock());
    let receipt = operator
        .submit_setpoint(Power(1), LIFETIME)
        .wait_for_replies();
    assert_eq!(receipt.get_outcome(), Outcome::Unknown);
    assert!(read_clock() - start > nexbridge_commands::MAX_COMMAND_AGE);
}

#[test]
fn every_gateway_gets_the_same_stop_and_each_stop_has_bytes_of_its_own() {
    let runtime = Runtime::new().unwrap();
    let requests = Arc::new(Mutex::new(Vec::new()));
    let received = requests.clone();
    let handle_request = async move |Json(request): Json<StopRequest>| {
        received.lock().unwrap().push(request.clone());
        Json(build_acknowledgement(request.sequence, false))
    };
    let router = axum::Router::new().route("/v1/stop", post(handle_request));
    let operator = start_routers_with_status(&runtime, [router.clone(), router].into_iter(), false);
    for _ in 0..2 {
        let receipt = operator.submit_stop().wait_for_all_replies();
        assert_eq!(receipt.iter_acknowledgements().count(), 2, "{receipt:?}");
    }
    let requests = requests.lock().unwrap();
    assert_eq!((&requests[0], &requests[2]), (&requests[1], &requests[3]));
    assert_ne!(requests[0].sequence, requests[2].sequence);
}

#[test]
fn stop_at_a_minority_gateway_ends_a_hold_only_if_it_is_newer() {
    let unreachable = Err(ClientError::Unreachable("scripted".into()));
    for majority_reply in [Ok(build_acknowledgement(50, true)), unreachable] {
        // It has missed a release, has a newer command, has taken the setpoint, or has since lost its disk.
        for (highest_sequence, first_sequence, expected_end) in [
            (10, None, None),
            (90, None, Some(HoldEnd::Stopped)),
            (49, Some(48), Some(HoldEnd::Stopped)),
            (10, Some(48), None),
        ] {
            let refusal = ClientError::Refused(Refusal {
                holds_command: Some(false),
                ..build_refusal(RefusalCode::Stopped, highest_sequence)
            });
            let receipt = Receipt {
                sequence: 50,
                replies: vec![Some(Err(refusal)), Some(majority_reply.clone())],
                was_acknowledged: true,
                first_sequences: first_sequence
                    .map(|sequence| (0, sequence))
                    .into_iter()
                    .collect(),
                ..Receipt::default()
            };
            assert_eq!(receipt.find_hold_end(), expected_end, "{receipt:?}");
        }
    }
}

#[test]
fn command_at_a_minority_gateway_ends_a_hold_unless_its_key_has_been_removed() {
    let runtime = Runtime::new().unwrap();
    for (code, key, revision, expected_end) in [
        (RefusalCode::Stopped, "other", 1, None),
        (RefusalCode::StaleSequence, "other", 1, None),
        (RefusalCode::Stopped, "current", 1, Some(HoldEnd::Stopped)),
        (RefusalCode::Stopped, "other", 3, Some(HoldEnd::Stopped)),
        (
            RefusalCode::StaleSequence,
            "current",
            1,
            Some(HoldEnd::Superseded),
        ),
    ] {
        let refuse = post(async move || {
            ErrorResponse(Refusal {
                holds_command: Some(false),
                manifest_revision: Some(revision),
                superseding_key: Some(key.into()),
                ..build_refusal(code, u64::MAX / 2)
            })
        });
        // The majority takes every attempt of the command, and is unavailable for its renewal.
        let is_available = Arc::new(AtomicBool::new(true));
        let is_accepting = is_available.clone();
        let accept = post(async move || match is_accepting.load(Ordering::Relaxed) {
            true => Ok(Json(build_acknowledgement(0, true))),
            false => Err(ErrorResponse(Refusal::new(
                RefusalCode::Unavailable,
                "scripted",
            ))),
        });
        let routers =
            [refuse, accept].map(|handler| axum::Router::new().route("/v1/setpoints", handler));
        let operator = start_routers(&runtime, routers.into_iter());
        let mut submission = operator.submit_setpoint(Power(3), LIFETIME);
        submission.wait_for_all_replies();
        is_available.store(false, Ordering::Relaxed);
        let receipt = submission.renew_setpoint(LIFETIME).wait_for_all_replies();
        assert_eq!(receipt.find_hold_end(), expected_end, "{receipt:?}");
    }
}

#[test]
fn status_of_another_fleet_is_not_used() {
    let runtime = Runtime::new().unwrap();
    let client = start_gateways(&runtime, &[ACCEPT]).0.client;
    let mut parameters = build_manifest(1).parameters;
    parameters.fleet_id = [8; 16];
    let operator = OperatorClient::new(client, OPERATOR_SECRET, &parameters);
    let error = runtime
        .block_on(operator.request_best_status())
        .unwrap_err();
    assert!(error.to_string().contains("another fleet"), "{error}");
}

#[test]
fn command_does_not_overtake_one_that_was_given_while_it_was_in_transit() {
    let runtime = Runtime::new().unwrap();
    let sequences = Arc::new(Mutex::new(Vec::new()));
    let received_sequences = sequences.clone();
    let refuse_late = post(async move |Json(request): Json<serde_json::Value>| {
        let newer_sequence = (read_mesh_time_ms() + 400) * 1000;
        received_sequences
            .lock()
            .unwrap()
            .push(request["sequence"].as_u64());
        tokio::time::sleep(Duration::from_millis(800)).await;
        ErrorResponse(build_refusal(RefusalCode::StaleSequence, newer_sequence))
    });
    let router = axum::Router::new()
        .route("/v1/stop/release", refuse_late.clone())
        .route("/v1/setpoints", refuse_late);
    let operator = start_routers(&runtime, [router].into_iter());
    let receipts = [
        operator.submit_release().wait_for_replies(),
        operator
            .submit_setpoint(Power(3), LIFETIME)
            .wait_for_replies(),
    ];
    assert_eq!(
        receipts.each_ref().map(Receipt::get_outcome),
        [Outcome::Refused; 2]
    );
    assert_eq!(
        *sequences.lock().unwrap(),
        receipts.map(|receipt| Some(receipt.sequence))
    );
}

#[test]
fn retry_outranks_no_command_that_was_given_during_a_slow_reply() {
    let runtime = Runtime::new().unwrap();
    // The refusal has the time after the delay. With an earlier one, the client would not retry.
    let refuse_late: Script = |_| {
        std::thread::sleep(Duration::from_millis(700));
        (Duration::ZERO, Err(RefusalCode::StaleSequence))
    };
    let (operator, requests) = start_gateways(&runtime, &[refuse_late]);
    let mut submission = operator.submit_setpoint(Power(3), LIFETIME);
    let max_sequence = (read_mesh_time_ms() + 250) * 1000;
    submission.wait_for_all_replies();
    let requests = requests.lock().unwrap();
    assert!(
        requests
            .iter()
            .all(|request| request.sequence < max_sequence),
        "{requests:?}"
    );
}

/// Starts a gateway without the majority, whose newest command has `highest_rank`.
fn start_gateway_with_command(runtime: &Runtime, highest_rank: u64) -> OperatorClient {
    let handle_request = async move |Json(request): Json<SetpointRequest>| {
        if request.sequence > highest_rank {
            return Ok(Json(build_acknowledgement(request.sequence, true)));
        }
        Err(ErrorResponse(Refusal {
            holds_command: Some(false),
            ..build_refusal(RefusalCode::StaleSequence, highest_rank)
        }))
    };
    let router = axum::Router::new().route("/v1/setpoints", post(handle_request));
    start_routers_with_status(runtime, [router].into_iter(), false)
}

#[test]
fn delayed_setpoint_outranks_only_an_older_command_that_a_refusal_reports() {
    let runtime = Runtime::new().unwrap();
    for (highest_age_ms, expected) in [(20_000, Outcome::Delivered), (5_000, Outcome::Refused)] {
        let given_at = read_clock() - Duration::from_secs(10);
        let operator =
            start_gateway_with_command(&runtime, (read_mesh_time_ms() - highest_age_ms) * 1000);
        let mut submission = operator.submit_delayed_setpoint(Power(3), LIFETIME, given_at);
        assert_eq!(submission.wait_for_all_replies().get_outcome(), expected);
    }
}

/// The first attempt has had no gateway's time, and so no rank.
#[test]
fn first_signed_renewal_has_the_rank_of_its_command_and_later_ones_keep_it() {
    let runtime = Runtime::new().unwrap();
    let (operator, requests) = start_gateways(&runtime, &[ACCEPT]);
    let (given_at, given_ms) = (
        read_clock() - Duration::from_secs(10),
        read_mesh_time_ms() - 10_000,
    );
    let command = Command::Setpoint {
        power: Power(3),
        expires_at: read_clock(),
    };
    let mut submission = operator.start_command(command, given_at, true);
    assert_eq!(submission.wait_for_all_replies().sequence, 0);
    for _ in 0..2 {
        submission = submission.renew_setpoint(LIFETIME);
        assert!(submission.wait_for_all_replies().is_delivered());
    }
    let requests = requests.lock().unwrap();
    assert!((given_ms - 2_500..=given_ms).contains(&(requests[0].sequence / 1000)));
    assert_eq!(requests[0].sequence, requests[1].sequence);
}

#[test]
fn burst_of_unaccepted_lines_keeps_its_order_and_outranks_no_later_command() {
    let runtime = Runtime::new().unwrap();
    let fail = post(async || ErrorResponse(build_refusal(RefusalCode::Unavailable, 0)));
    let router = axum::Router::new().route("/v1/setpoints", fail);
    let operator = start_routers(&runtime, [router].into_iter());
    runtime.block_on(operator.request_best_status()).unwrap();
    let (given_at, given_rank) = (read_clock(), (read_mesh_time_ms() + 1) * 1000);
    let start_line = |power_w| operator.start_persistent_hold(Power(power_w), LIFETIME, given_at);
    let ranks = Vec::from_iter(
        (0..20).map(|power_w| start_line(power_w).submission.get_receipt().sequence),
    );
    assert!(
        ranks.is_sorted_by(|earlier, later| earlier < later),
        "{ranks:?}"
    );
    assert!(ranks[19] < given_rank + 20, "{ranks:?}");
}
