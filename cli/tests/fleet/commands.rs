//! The command path under contention and faults, the stop, and the history.

use crate::harness::{TestFleet, assert_contains, send_signal, wait_until};
use nexbridge_api::Status;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};
use std::time::Duration;

fn is_idle(status: &Status) -> bool {
    (status.delivered_w, status.circulating_w) == (Some(0), Some(0))
}

#[test]
fn stop_ends_balancing_outranks_clients_and_outlasts_a_restart_without_disks() {
    let fleet = TestFleet::create(5, "");
    let sites_path = fleet.get_directory().get_sites_path();
    let sites = fs::read_to_string(&sites_path).unwrap();
    fs::write(&sites_path, sites.replacen(",50", ",80", 1)).unwrap();
    fleet.run("fleet up");
    let mut command = fleet.build_command("setpoint 0MW --hold 10min");
    let holder = command.stdout(Stdio::piped()).spawn().unwrap();
    fleet.wait_for_status("power circulates", |status| {
        status.circulating_w > Some(500_000)
    });

    assert_contains(&fleet.run("stop"), &["Stop: delivered"]);
    fleet.wait_for_status("every battery idles", is_idle);
    let output = holder.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_contains(
        &String::from_utf8_lossy(&output.stdout),
        &["0 W was ended by a stop"],
    );
    assert_contains(
        &fleet.run_expecting("setpoint 1MW", 1),
        &["REFUSED", "the fleet is stopped"],
    );
    assert_contains(&fleet.run("status"), &["Commanded       STOPPED since 20"]);

    // Only site 4 remembers the stop.
    wait_until("site 4 has stored the stop", || {
        fleet.get_path("fleet/data/4/stop.bin").exists()
    });
    fleet.run("fleet down");
    for name in ["0", "1", "2", "3", "g0", "g1", "g2"] {
        fs::remove_dir_all(fleet.get_path(&format!("fleet/data/{name}"))).unwrap();
    }
    fleet.run("fleet up");
    fleet.wait_for_status("the gateways know the stop", |status| {
        status.stop.is_some() && is_idle(status)
    });
    fleet.run_expecting("setpoint 1MW --once", 1);

    assert_contains(
        &fleet.run("stop --release"),
        &[
            "Releasing the stop of 20",
            "with the key",
            "Release: delivered",
        ],
    );
    fleet.wait_for_status("the stop is released", |status| {
        status.stop.is_none() && is_idle(status)
    });
    fleet.run("setpoint 1MW --once");
    fleet.wait_for_power(1_000_000);
    assert_contains(
        &fleet.run("stop --release"),
        &[
            "No gateway that has answered had a stop",
            "Release: delivered",
        ],
    );
    fleet.wait_for_status("the setpoint stays", |status| status.setpoint.is_some());
}

/// Returns whether the command is delivered. Only one that has stalled for the 0.2 s of concurrency may lose to the
/// newer ones. A stalled status reply counts twice, because it also makes the command's time an early estimate.
fn send_single_command(fleet: &TestFleet) -> bool {
    let mut command = fleet.build_command("setpoint 0MW --once");
    let mut client = command.stdout(Stdio::piped()).spawn().unwrap();
    let start = std::time::Instant::now();
    let answer = read_answer(&mut client);
    let is_superseded = start.elapsed() >= Duration::from_millis(100)
        && answer.starts_with("0 W: REFUSED")
        && answer.contains("a later command has superseded it");
    let is_delivered = answer.contains(": delivered");
    assert!(is_delivered || is_superseded, "{answer}");
    assert_eq!(client.wait().unwrap().success(), is_delivered);
    is_delivered
}

/// Returns the next line of the client's output, and may discard what follows it.
fn read_answer(client: &mut Child) -> String {
    let mut answer = String::new();
    (BufReader::new(client.stdout.as_mut().unwrap()).read_line(&mut answer)).unwrap();
    answer
}

/// Writes a line of 2 MW to a paused client, and resumes it once a newer command has been delivered.
fn send_stalled_command(fleet: &TestFleet) {
    let mut command = fleet.build_command("setpoint - --hold 1min");
    let mut client = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut input = client.stdin.take().unwrap();
    writeln!(input, "3MW").unwrap();
    read_answer(&mut client);
    send_signal("STOP", client.id());
    // The signal is asynchronous.
    wait_until("the client is paused", || {
        let threads = fs::read_dir(format!("/proc/{}/task", client.id())).unwrap();
        (threads.flatten()).all(|thread| {
            fs::read_to_string(thread.path().join("stat")).is_ok_and(|stat| stat.contains(") T "))
        })
    });
    writeln!(input, "2MW").unwrap();
    std::thread::sleep(Duration::from_millis(500));
    wait_until("a newer command is delivered", || {
        let output = fleet.build_command("setpoint 4MW --once").output();
        output.unwrap().status.success()
    });
    send_signal("CONT", client.id());
    drop(input);
    let output = client.wait_with_output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stdout), &["2 MW: REFUSED"]);
}

#[test]
fn single_command_is_delivered_while_two_clients_stream() {
    let fleet = TestFleet::create(5, "");
    fleet.run("fleet up");
    let mut streams = ["1MW", "-1MW"].map(|power| {
        let path = fleet.get_path(&format!("stream{power}.log"));
        let mut command = fleet.build_command("setpoint - --hold 1");
        command
            .stdin(Stdio::piped())
            .stdout(File::create(&path).unwrap());
        (power, path, command.spawn().unwrap())
    });
    let delivered_count = std::thread::scope(|scope| {
        let commands = scope.spawn(|| {
            send_stalled_command(&fleet);
            (0..40).filter(|_| send_single_command(&fleet)).count()
        });
        while !commands.is_finished() {
            for (power, _, stream) in &mut streams {
                writeln!(stream.stdin.as_mut().unwrap(), "{power}").unwrap();
            }
            std::thread::sleep(Duration::from_millis(25));
        }
        commands.join().unwrap()
    });
    assert!(
        delivered_count >= 36,
        "{delivered_count} of 40 commands are delivered"
    );
    for (_, path, mut stream) in streams {
        // The other stream may have superseded its last line.
        assert!(matches!(stream.wait().unwrap().code(), Some(0 | 1)));
        let output = fs::read_to_string(path).unwrap();
        let [delivered_count, refused_count, unknown_count] =
            [": delivered", "REFUSED", "UNKNOWN"].map(|outcome| output.matches(outcome).count());
        assert!(delivered_count > refused_count + unknown_count, "{output}");
    }
}

#[test]
fn stop_is_logged_although_its_client_disconnects_before_the_answer() {
    let fleet = TestFleet::create(5, "");
    fleet.run("fleet up");
    fleet.wait_for_sites(5);
    // The answer of g0 waits for the confirmation of another gateway.
    let signal_other_gateways = |signal| ["g1", "g2"].map(|name| fleet.send_signal(name, signal));
    signal_other_gateways("STOP");
    let url_option = format!("--url http://127.0.0.1:{}", fleet.first_port);
    let mut command = fleet.build_command(&format!("stop {url_option}"));
    let mut operator = command.spawn().unwrap();
    let client = fleet.create_client([0]);
    wait_until("g0 has accepted the stop", || {
        (client.fetch_best_status()).is_ok_and(|(_, status)| status.stop.is_some())
    });
    operator.kill().unwrap();
    operator.wait().unwrap();
    wait_until("g0 has logged the stop", || {
        let commands = fleet.run(&format!("history commands {url_option}"));
        commands.contains(",stop,")
    });
    signal_other_gateways("CONT");
}

#[test]
fn every_command_gets_a_true_answer_and_the_history_outlasts_a_restart() {
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run("fleet up");
    assert_contains(
        &fleet.run_expecting("setpoint 180GW", 1),
        &["180 GW: REFUSED", "10 times the fleet's rating of 5 MW"],
    );

    let mut command = fleet.build_command("setpoint 3MW --hold 10min");
    command
        .env("USER", "=alice")
        .stdout(File::create("/dev/full").unwrap());
    let mut holder = command.spawn().unwrap();
    fleet.wait_for_renewal(3_000_000);
    fleet.run("setpoint 2MW --once");
    assert_eq!(holder.wait().unwrap().code(), Some(1));

    fleet.send_signal("g0", "STOP");
    assert_contains(
        &fleet.run_expecting("setpoint -4MW --once", 1),
        &["OUTCOME UNKNOWN"],
    );
    fleet.send_signal("g0", "CONT");
    assert_ne!(
        fleet
            .wait_for_status("g0 has resumed", |_| true)
            .commanded_w,
        -4_000_000
    );

    let gateway =
        "gateway --key fleet/keys/g0.key --manifest fleet/fleet.manifest --data fleet/data/g0";
    fleet.assert_refused(
        &format!("{gateway} --listen 127.0.0.1:0 --http 127.0.0.1:0"),
        "uses the data directory",
    );
    fleet.run("fleet down");
    assert_contains(
        &fleet.run_expecting("setpoint 1MW", 1),
        &["REFUSED", "cannot connect"],
    );
    fleet.run("fleet up");

    let operator_key =
        nexbridge_fleet::read_secret_key(&fleet.get_directory().get_operator_key_path());
    let key = hex::encode(operator_key.unwrap().derive_public_keys().signing.0);
    let commands = fleet.run("history commands --from 2020-01-01");
    assert_contains(
        &commands,
        &[
            "time,sequence,kind,power_w,operator_key,source,outcome\n",
            &format!("setpoint,180000000000,{key},127.0.0.1 nexbridge setpoint,exceeds_rating\n"),
        ],
    );
    let held_row =
        format!("setpoint,3000000,{key},127.0.0.1 nexbridge setpoint by =alice,delivered\n");
    assert_eq!(commands.matches(&held_row).count(), 1, "{commands}");
    let delivered_w = |line: &str| line.split(',').nth(2)?.parse::<i64>().ok();
    let power = fleet.run("history power");
    assert!(
        power
            .lines()
            .filter_map(delivered_w)
            .any(|power_w| power_w > 2_900_000),
        "{power}"
    );
    assert_contains(
        &fleet.run("history scores"),
        &["time,score,", ":00:00.000Z,"],
    );
    wait_until("the recovery is an event", || {
        fleet
            .run("history events")
            .matches("The fleet follows commands")
            .count()
            >= 2
    });
    assert!(!fleet.run("history power --to 2020-01-01").contains("Z,"));
}
