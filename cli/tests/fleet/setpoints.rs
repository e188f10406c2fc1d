//! `nexbridge setpoint` and `status` on a running fleet.

use crate::harness::{TestFleet, assert_contains, wait_until};
use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

#[test]
fn setpoint_is_streamed_renewed_superseded_and_expires() {
    let fleet = TestFleet::create(5, "");
    fleet.run("fleet up");
    let mut command = fleet.build_command("setpoint - --hold 2min");
    let mut stream = command.stdin(Stdio::piped()).spawn().unwrap();
    let mut input = stream.stdin.take().unwrap();
    for (line, expected_w) in [("2MW", 2_000_000), ("-500 kW", -500_000)] {
        writeln!(input, "{line}").unwrap();
        fleet.wait_for_power(expected_w);
    }
    fleet.wait_for_renewal(-500_000);

    let output = fleet.run("setpoint 20MW --once");
    assert_contains(&output, &["20 MW, expires 20", "acknowledged by g"]);
    drop(input);
    assert_eq!(
        stream.wait().unwrap().code(),
        Some(1),
        "the stream was superseded"
    );
    let status = fleet.wait_for_status("the fleet falls short", |status| {
        status.delivered_w > Some(4_950_000) && status.shortfall_w > Some(10_000_000)
    });
    assert_eq!(
        status.shortfall_w,
        status
            .delivered_w
            .map(|delivered_w| 20_000_000 - delivered_w)
    );
    assert_contains(
        &fleet.run("status"),
        &["Commanded       20 MW", "0 of 5 sites"],
    );

    fleet.run("setpoint 1MW --hold 2s");
    fleet.wait_for_status("the setpoint expires", |status| status.setpoint.is_none());
    assert_eq!(fleet.wait_for_power(0).commanded_w, 0);
    fleet.assert_refused("setpoint 180", "180");
    fleet.assert_refused("setpoint 1MW --once --hold 31s", "at most 30s");
}

#[test]
fn one_gateway_of_three_delivers_only_a_setpoint_that_names_it() {
    let fleet = TestFleet::create(5, "");
    fleet.run("fleet up");
    // A site moves no power until a majority of the gateways has acknowledged its opening receipt.
    fleet.wait_for_status("all sites are in service", |status| {
        status.available_discharge_w > Some(4_500_000)
    });
    fleet.stop_process("g0");
    fleet.wait_for_status("two gateways hold the command", |status| {
        status.reachable_gateways == ["g1", "g2"]
    });
    fleet.run("setpoint 1MW --once --hold 5s");
    fleet.stop_process("g1");
    wait_until("g2 reports that it has no majority", || {
        let output = fleet.build_command("status").output().unwrap();
        output
            .stdout
            .starts_with(b"Gateway g2 DOES NOT HOLD THE COMMAND")
    });
    assert_contains(
        &fleet.run_expecting("setpoint 2MW --once --hold 5s", 1),
        &["NOT DELIVERED"],
    );
    fleet.assert_refused("setpoint 3MW --gateways g7", "not a gateway of this fleet");
    fleet.run("setpoint 3MW --once --gateways g2");
    fleet.wait_for_power(3_000_000);
}

#[test]
fn stop_ends_the_setpoints_that_wait_for_the_expiry_of_earlier_ones() {
    let fleet = TestFleet::create(5, "");
    fleet.run("fleet up");
    let clients = ["4MW --hold 5s", "4MW --hold 5s --once", "- --hold 35s"].map(|arguments| {
        let mut command = fleet.build_command(&format!("setpoint {arguments} --gateways g2"));
        let mut client = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()).unwrap();
        writeln!(client.stdin.take().unwrap(), "4MW").unwrap();
        let mut output = BufReader::new(client.stdout.take().unwrap());
        let mut line = String::new();
        output.read_line(&mut line).unwrap();
        assert_contains(&line, &["Waiting"]);
        (client, output)
    });
    // Commands that are closer together are concurrent.
    std::thread::sleep(std::time::Duration::from_secs(2));
    fleet.run("stop");
    fleet.run("stop --release");
    for (mut client, output) in clients {
        let text = std::io::read_to_string(output).unwrap();
        assert_contains(&text, &["REFUSED"]);
        assert_eq!(client.wait().unwrap().code(), Some(1), "{text}");
    }
}
