//! The command path against scripted gateways.

use super::*;
use crate::api::{Acknowledgement, RefusalCode, SetpointRequest};
use axum::Json;
use nexbridge_fixtures::{OPERATOR_SECRET, build_manifest};
use nexbridge_types::{Instant, Power};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

const LIFETIME: Duration = Duration::from_secs(20);

/// The reply to a request, and its delay.
type Script = fn(&SetpointRequest) -> (Duration, Result<bool, RefusalCode>);
type Requests = Arc<Mutex<Vec<SetpointRequest>>>;

/// Starts one gateway per script. `Ok` holds whether it has the majority. Returns the requests of all.
fn start_gateways(runtime: &Runtime, scripts: &[Script]) -> (OperatorClient, Requests) {
    let requests = Requests::default();
    let start_gateway = |&script: &Script| {
        let requests = requests.clone();
        let handle_request = async move |Json(request): Json<SetpointRequest>| {
            requests.lock().unwrap().push(request.clone());
            let (delay, reply) = script(&request);
            tokio::time::sleep(delay).await;
            let holds_command = reply.map_err(|code| Refusal {
                highest_sequence: Some(request.sequence + 1),
                ..Refusal::new(code, "scripted")
            })?;
            Ok::<_, Refusal>(Json(Acknowledgement {
                gateway: "g0".into(),
                sequence: request.sequence,
                fleet_time_ms: request.issued_at_ms,
                expires_in_ms: 0,
                holds_command,
            }))
        };
        let router =
            axum::Router::new().route("/v1/setpoints", axum::routing::post(handle_request));
        let listener = runtime
            .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
            .unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        runtime.spawn(axum::serve(listener, router).into_future());
        url
    };
    let client = GatewayClient::new(&ClientOptions {
        urls: scripts.iter().map(start_gateway).collect(),
        ..ClientOptions::default()
    });
    let parameters = build_manifest(1).parameters;
    (
        OperatorClient::new(client.unwrap(), OPERATOR_SECRET, &parameters),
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
    operator.clock =
        || Instant(nexbridge_node::read_clock().0 + SUSPENDED_US.load(Ordering::Relaxed));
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
fn hold_outlasts_a_command_that_exceeds_the_rating_but_no_other() {
    let runtime = Runtime::new().unwrap();
    let check_rating: Script = |request| match request.power_w {
        1_000.. => (Duration::ZERO, Err(RefusalCode::ExceedsRating)),
        _ => (Duration::ZERO, Ok(true)),
    };
    for (power_w, expected_end) in [(1_000, HoldEnd::Expired), (0, HoldEnd::Replaced)] {
        let (operator, _) = start_gateways(&runtime, &[check_rating]);
        let hold = operator.start_hold(Power(3), Duration::from_millis(500));
        operator
            .submit_setpoint(Power(power_w), LIFETIME)
            .wait_for_replies();
        assert_eq!(runtime.block_on(hold.renew_until_end(drop)), expected_end);
    }
}
