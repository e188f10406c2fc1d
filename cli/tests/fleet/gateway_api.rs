//! A running gateway's HTTP API: replay protection, access control and the event stream.

use crate::harness::{TestFleet, assert_contains, wait_until};
use nexbridge_api::{OutageList, Refusal, RefusalCode, SetpointRequest};
use nexbridge_fleet::host::HostPlan;
use nexbridge_fleet::{read_manifest, read_secret_key};
use nexbridge_types::{Power, Setpoint, Signed};
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

/// Sends an HTTP/1.0 request to gateway g0, so that the body is not chunked.
fn open_request(fleet: &TestFleet, target: &str, host: &str, body: &str) -> TcpStream {
    let mut stream = TcpStream::connect(("127.0.0.1", fleet.first_port)).unwrap();
    let timeout = Some(Duration::from_secs(60));
    stream.set_read_timeout(timeout).unwrap();
    let length = body.len();
    let request = format!(
        "{target} HTTP/1.0\r\nHost: {host}\r\nContent-Type: application/json\r\nContent-Length: {length}\r\n\r\n{body}"
    );
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

/// Returns the status code and the body.
/// A binary body ends at its first byte that is not UTF-8.
fn read_response(mut stream: TcpStream) -> (u16, String) {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).unwrap();
    let response = bytes.utf8_chunks().next().unwrap().valid();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), body.to_owned())
}

fn post_setpoint(fleet: &TestFleet, body: &str) -> Result<(), (u16, RefusalCode)> {
    match read_response(open_request(fleet, "POST /v1/setpoints", "localhost", body)) {
        (200, _) => Ok(()),
        (code, body) => Err((code, serde_json::from_str::<Refusal>(&body).unwrap().code)),
    }
}

/// Returns a request for 1 MW in fleet time, which is issued now and was given `age_ms` ago.
fn sign_setpoint(fleet: &TestFleet, age_ms: u64) -> String {
    let directory = fleet.get_directory();
    let parameters = read_manifest(&directory.get_manifest_path())
        .unwrap()
        .value
        .parameters;
    let status =
        fleet.wait_for_status("a gateway holds the command", |status| status.holds_command);
    let setpoint = Setpoint {
        fleet_id: parameters.fleet_id,
        sequence: status.fleet_time_ms * 1000 - age_ms * 1000,
        power: Power(1_000_000),
        issued_at_ms: status.fleet_time_ms,
        lifetime_ms: 30_000,
        gateways: parameters.gateways,
        operator_key: parameters.operator_keys[0],
        is_remote: false,
        is_offset: false,
    };
    let secret = read_secret_key(&directory.get_operator_key_path()).unwrap();
    serde_json::to_string(&SetpointRequest::from(&Signed::new(setpoint, &secret))).unwrap()
}

#[test]
fn setpoint_is_refused_when_altered_or_replayed_after_a_restart() {
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run("fleet up");
    let events = open_request(&fleet, "GET /v1/events", "localhost", "");
    let request = sign_setpoint(&fleet, 0);
    let altered = request.replace("\"power_w\":1000000", "\"power_w\":2000000");
    assert_eq!(
        post_setpoint(&fleet, &altered),
        Err((403, RefusalCode::Forbidden))
    );
    assert_eq!(
        post_setpoint(&fleet, "{}"),
        Err((400, RefusalCode::InvalidRequest))
    );
    assert_eq!(post_setpoint(&fleet, &request), Ok(()));
    fleet.wait_for_power(1_000_000);
    let mut lines = BufReader::new(events).lines().take(1_000);
    assert!(lines.any(|line| line.unwrap().contains("\"kind\":\"setpoint_changed\"")));

    let state_path = fleet.get_path("fleet/data/g0/commands.json");
    wait_until("the rank is stored", || state_path.exists());
    fleet.run("fleet down");
    fleet.run("fleet up");
    assert_eq!(
        post_setpoint(&fleet, &sign_setpoint(&fleet, 600_000)),
        Err((409, RefusalCode::StaleSequence))
    );
    assert_eq!(
        post_setpoint(&fleet, &request),
        Err((409, RefusalCode::StaleTime))
    );

    fleet.run("fleet down");
    fs::remove_file(state_path).unwrap();
    fleet.run("fleet up");
    assert_eq!(
        post_setpoint(&fleet, &request),
        Err((409, RefusalCode::StaleTime))
    );
    assert_eq!(post_setpoint(&fleet, &sign_setpoint(&fleet, 0)), Ok(()));
    fleet.wait_for_power(1_000_000);

    let fetch_path =
        |path: &str, host| read_response(open_request(&fleet, &format!("GET {path}"), host, ""));
    assert_eq!(fetch_path("/v1/status", "other.invalid").0, 403);
    let description: serde_json::Value =
        serde_json::from_str(&fetch_path("/openapi.json", "localhost").1).unwrap();
    let paths = description["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/setpoints") && paths.contains_key("/v1/status"));
    wait_until("the settlement log runs", || {
        fetch_path("/v1/prices", "localhost").0 == 200
    });
    for (path, _) in paths
        .iter()
        .filter(|(path, item)| item["get"].is_object() && *path != "/v1/events")
    {
        let query = match path.as_str() {
            "/v1/settlement/last-receipt" | "/v1/settlement/opening-receipt" => "?site=0",
            "/v1/settlement/receipts" => "?period=0&first_site=0",
            _ => "",
        };
        let (code, body) = fetch_path(&format!("{path}{query}"), "localhost");
        assert_eq!(code, 200, "{path}");
        let body = body.replace("protocol_level\":", "");
        for word in ["soc", "percent", "level"] {
            assert!(
                !body.to_lowercase().contains(word),
                "{path} contains `{word}`: {body}"
            );
        }
    }
}

#[test]
fn stalled_requests_neither_block_commands_nor_stay_open() {
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run("fleet up");
    let stalled_body =
        "POST /v1/setpoints HTTP/1.1\r\nHost: localhost\r\nContent-Length: 99\r\n\r\n{";
    for request in ["GET /v1/sta", stalled_body] {
        let open_connection = |_| {
            let mut stream = TcpStream::connect(("127.0.0.1", fleet.first_port)).unwrap();
            stream.write_all(request.as_bytes()).unwrap();
            stream
        };
        let mut connections = Vec::from_iter((0..600).map(open_connection));
        fleet.run("setpoint 1MW --once");
        if request == stalled_body {
            assert_eq!(read_response(connections.pop().unwrap()).0, 408);
        }
    }
    let long_body = " ".repeat(4097);
    assert_eq!(
        post_setpoint(&fleet, &long_body),
        Err((400, RefusalCode::InvalidRequest))
    );
}

#[test]
fn idle_connections_lock_no_client_out_at_a_low_descriptor_limit() {
    let fleet = TestFleet::create(5, "--gateways 1");
    let script = format!(
        "ulimit -n 256 && exec \"$0\" gateway --key fleet/keys/g0.key --manifest fleet/fleet.manifest --data fleet/data/g0 --listen 127.0.0.1:0 --http 127.0.0.1:{}",
        fleet.first_port
    );
    let mut command = std::process::Command::new("sh");
    command
        .args(["-c", &script, env!("CARGO_BIN_EXE_nexbridge")])
        .current_dir(fleet.get_path(""));
    let mut processes = nexbridge_fleet::ProcessSet::new().unwrap();
    processes.spawn("g0", command).unwrap();
    let connect = || TcpStream::connect(("127.0.0.1", fleet.first_port));
    wait_until("the gateway listens", || connect().is_ok());
    let _connections = Vec::from_iter((0..300).map(|_| connect().unwrap()));
    assert_eq!(
        read_response(open_request(&fleet, "GET /v1/status", "localhost", "")).0,
        200
    );
}

#[test]
fn gateway_requires_tls_and_a_token_beyond_loopback_and_reloads_its_certificate() {
    let fleet = TestFleet::create(5, "--gateways 1");
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    for (name, content) in [
        ("certificate.pem", certified.cert.pem()),
        ("key.pem", certified.signing_key.serialize_pem()),
        ("token", "a".repeat(32)),
        ("wrong-token", "b".repeat(32)),
    ] {
        fs::write(fleet.get_path(name), content).unwrap();
    }
    let gateway = "gateway --key fleet/keys/g0.key --manifest fleet/fleet.manifest --data fleet/data/g0 --listen 127.0.0.1:0";
    let (tls, token) = (
        "--tls-certificate certificate.pem --tls-key key.pem",
        "--token-file token",
    );
    for options in ["", tls, token] {
        fleet.assert_refused(
            &format!("{gateway} --http 0.0.0.0:0 {options}"),
            "is not a loopback address",
        );
    }

    let mut plan = HostPlan::load(&fleet.get_directory()).unwrap();
    plan.processes.get_mut("g0").unwrap().extra_arguments =
        Vec::from_iter(format!("{tls} {token}").split(' ').map(String::from));
    plan.save(&fleet.get_directory()).unwrap();
    let url = format!("Gateway: https://127.0.0.1:{}", fleet.first_port);
    assert_contains(&fleet.run("fleet up"), &[&url, "Not waiting"]);
    wait_until("the gateway answers over TLS", || {
        let mut command = fleet.build_command(&format!("status --ca-file certificate.pem {token}"));
        command.output().unwrap().stdout.starts_with(b"Gateway g0")
    });
    for options in ["", "--token-file wrong-token"] {
        fleet.assert_refused(
            &format!("status --ca-file certificate.pem {options}"),
            "the access token is missing or wrong",
        );
    }
    fleet.assert_refused(&format!("status {token}"), "certificate");

    let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    let expiry = std::time::SystemTime::now() + Duration::from_secs(86_400);
    parameters.not_after = expiry.into();
    let key = rcgen::KeyPair::generate().unwrap();
    let renewed = parameters.self_signed(&key).unwrap().pem();
    fs::write(fleet.get_path("certificate.pem"), &renewed).unwrap();
    fs::write(fleet.get_path("key.pem"), key.serialize_pem()).unwrap();
    wait_until(
        "the gateway uses the new certificate and warns of its expiry",
        || {
            let mut command =
                fleet.build_command(&format!("status --ca-file certificate.pem {token}"));
            String::from_utf8_lossy(&command.output().unwrap().stdout)
                .contains("The TLS certificate expires 20")
        },
    );

    // The first certificate lasts for centuries, and the one after it in the chain for a day.
    let chain = certified.cert.pem() + &renewed;
    fs::write(fleet.get_path("leaf.pem"), certified.cert.pem()).unwrap();
    fs::write(fleet.get_path("certificate.pem"), chain).unwrap();
    fs::write(
        fleet.get_path("key.pem"),
        certified.signing_key.serialize_pem(),
    )
    .unwrap();
    wait_until("the gateway warns of the expiry within its chain", || {
        let mut command = fleet.build_command(&format!("status --ca-file leaf.pem {token}"));
        String::from_utf8_lossy(&command.output().unwrap().stdout)
            .contains("The TLS certificate expires 20")
    });
}

#[test]
fn gateways_that_have_never_reached_a_site_list_all_as_unreachable() {
    let fleet = TestFleet::create(5, "");
    let full_plan = HostPlan::load(&fleet.get_directory()).unwrap();
    let mut plan = full_plan.clone();
    plan.processes.retain(|name, _| name.starts_with('g'));
    plan.save(&fleet.get_directory()).unwrap();
    fleet.run("fleet up");
    let wait_for_outage_count = |expected_count| {
        wait_until(&format!("{expected_count} outages are listed"), || {
            let list: Option<OutageList> = fleet.fetch_json("status --unreachable --json");
            list.is_some_and(|list| list.is_current && list.outage_count == expected_count)
        });
    };
    wait_for_outage_count(5);
    full_plan.save(&fleet.get_directory()).unwrap();
    wait_for_outage_count(0);
}

#[test]
fn blocked_history_reads_delay_neither_outage_lists_nor_manifest_updates() {
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run("fleet up");
    // Opening a FIFO blocks like a read from a hung disk.
    let history_path = fleet.get_path("fleet/data/g0/history.sqlite");
    fs::rename(&history_path, fleet.get_path("history.sqlite")).unwrap();
    let exit_status = std::process::Command::new("mkfifo")
        .arg(&history_path)
        .status();
    assert!(exit_status.unwrap().success());
    let paths = ["power/history", "events/history", "scores", "history.csv"];
    let open_read = |path| open_request(&fleet, &format!("GET /v1/{path}"), "localhost", "");
    // A client that gives up must not free the slot of a read that is still blocked.
    for _ in 0..8 {
        let mut reads = paths.map(open_read);
        (reads[3].set_read_timeout(Some(Duration::from_millis(100)))).unwrap();
        assert!(reads[3].read(&mut [0]).is_err(), "the read is not blocked");
    }
    assert_eq!(read_response(open_read("outages")).0, 200);
    let update = open_request(&fleet, "POST /v1/manifest-updates", "localhost", "invalid");
    assert_eq!(read_response(update).0, 400);
}
