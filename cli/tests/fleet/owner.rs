//! The owner's commands, under concurrency, signals and failing disks.

use crate::harness::{TestFleet, assert_contains, send_signal, wait_until};
use nexbridge_fleet::ProcessSet;
use nexbridge_fleet::host::HostPlan;
use serde_json::Value;
use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

fn fetch_site_status(fleet: &TestFleet) -> Option<Value> {
    fleet.fetch_json("site status --json --data fleet/data/0")
}

/// Runs only the battery simulator and site 0.
fn start_site() -> TestFleet {
    let fleet = TestFleet::create(5, "");
    let mut plan = HostPlan::load(&fleet.get_directory()).unwrap();
    plan.processes
        .retain(|name, _| name == "0" || name == "battery");
    plan.save(&fleet.get_directory()).unwrap();
    fleet.run("fleet up");
    wait_until("site 0 reads its battery", || {
        fetch_site_status(&fleet).is_some_and(|status| status["is_battery_operating"] == true)
    });
    fleet
}

fn build_commission_arguments(fleet: &TestFleet) -> String {
    let port = fleet.first_port + 3;
    format!("site commission --key fleet/keys/0.key --battery 127.0.0.1:{port}")
}

#[test]
fn concurrent_limits_are_all_kept() {
    let fleet = start_site();
    for value in 1..=30 {
        let options = [
            format!("--min-charge {value}"),
            format!("--max-charge-power {value}W"),
        ];
        let children = options.map(|option| {
            let arguments = format!("site limits --data fleet/data/0 {option}");
            fleet
                .build_command(&arguments)
                .stdout(Stdio::null())
                .spawn()
                .unwrap()
        });
        for mut child in children {
            assert!(child.wait().unwrap().success());
        }
        let settings = &fetch_site_status(&fleet).unwrap()["settings"];
        assert_eq!(settings["min_charge_percent"], f64::from(value));
        assert_eq!(settings["max_charge_w"], value);
    }
}

#[test]
fn limits_apply_although_the_data_directory_refuses_their_copy() {
    let fleet = start_site();
    // No file can replace a directory, also as root.
    fs::create_dir(fleet.get_path("fleet/data/0/owner.json")).unwrap();
    fleet.run("site limits --data fleet/data/0 --max-discharge-power 250kW");
    let status = fetch_site_status(&fleet).unwrap();
    assert_eq!(status["settings"]["max_discharge_w"], 250_000);
    fleet.assert_refused("site drain --data fleet/data/0", "owner.json");
}

#[test]
fn limits_do_not_cancel_the_drain_of_a_shutdown() {
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run("fleet up");
    let mut operator = ProcessSet::new().unwrap();
    let command = fleet.build_command("setpoint 3MW --hold 10min");
    operator.spawn("operator", command).unwrap();
    fleet.wait_for_power(3_000_000);
    let process_id = fleet.read_process_ids()["0"];
    send_signal("TERM", process_id);
    let mut last_power_w = None;
    wait_until("site 0 has exited", || {
        let arguments = "site limits --data fleet/data/0 --min-charge 10";
        fleet.build_command(arguments).output().unwrap();
        let power_w =
            fetch_site_status(&fleet).and_then(|status| status["battery_power_w"].as_i64());
        let has_exited = fleet.read_process_ids().get("0") != Some(&process_id);
        last_power_w = power_w.filter(|_| !has_exited).or(last_power_w);
        has_exited
    });
    assert!(last_power_w.unwrap().abs() < 10_000, "{last_power_w:?} W");
}

#[test]
fn commissioning_keeps_the_owners_limits() {
    for limits in [
        "--max-discharge-power 0W --max-charge 51",
        "--max-charge-power 0W --min-charge 49",
    ] {
        let fleet = start_site();
        fleet.run(&format!("site limits --data fleet/data/0 {limits}"));
        fleet.stop_process("0");
        let output = fleet.run_expecting(&build_commission_arguments(&fleet), 1);
        assert_contains(&output, &["in neither direction"]);
    }
}

/// Exit code 2 shows that the process has taken the path that writes 0 W.
#[test]
fn commissioning_ends_in_order_when_its_terminal_or_pipe_closes() {
    let fleet = start_site();
    fleet.stop_process("0");
    for is_hangup in [true, false] {
        let mut command = std::process::Command::new("env");
        command
            .args(["--default-signal=HUP", env!("CARGO_BIN_EXE_nexbridge")])
            .args(build_commission_arguments(&fleet).split(' '))
            .current_dir(fleet.get_path(""));
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut output = BufReader::new(child.stdout.take().unwrap());
        output.read_line(&mut String::new()).unwrap();
        if is_hangup {
            send_signal("HUP", child.id());
        } else {
            drop(output);
        }
        assert_eq!(child.wait().unwrap().code(), Some(2));
    }
}

/// Exit code 0 shows that the process has taken the path that writes 0 W.
#[test]
fn site_ends_in_order_when_its_terminal_closes() {
    let fleet = start_site();
    fleet.stop_process("0");
    let arguments = build_commission_arguments(&fleet).replace(
        "commission",
        "--manifest fleet/manifests/0.manifest --data fleet/data/0 --listen 127.0.0.1:0",
    );
    let mut child = std::process::Command::new("env")
        .args(["--default-signal=HUP", env!("CARGO_BIN_EXE_nexbridge")])
        .args(arguments.split(' '))
        .current_dir(fleet.get_path(""))
        .spawn()
        .unwrap();
    wait_until("site 0 runs", || fetch_site_status(&fleet).is_some());
    send_signal("HUP", child.id());
    assert_eq!(child.wait().unwrap().code(), Some(0));
}

#[test]
fn drain_fails_while_the_battery_does_not_answer() {
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run("fleet up");
    fleet.stop_process("battery");
    wait_until("a poll of site 0 has failed", || {
        fetch_site_status(&fleet)
            .is_some_and(|status| status["battery"]["device_problem"].is_string())
    });
    fleet.assert_refused(
        "site drain --data fleet/data/0",
        "no reading shows that the battery is idle",
    );
}

#[test]
fn foreign_backup_leaves_nothing_beside_the_key() {
    let fleet = TestFleet::create(5, "--gateways 1");
    fleet.run("fleet up");
    fleet.wait_for_sites(5);
    wait_until("site 1 has a ledger", || {
        fleet
            .build_command("ledger export --data fleet/data/1")
            .output()
            .unwrap()
            .status
            .success()
    });
    fleet.run("site limits --data fleet/data/1 --max-charge 95");
    fleet.run("site backup --data fleet/data/1 backup");
    fleet.run("fleet down");
    fs::remove_dir_all(fleet.get_path("fleet/data/0")).unwrap();
    assert_contains(
        &fleet.run("site restore --data fleet/data/0 backup"),
        &["of site 1"],
    );
    fleet.run("fleet up");
    fleet.run("site status --data fleet/data/0");
    let assert_no_copy = || {
        for name in ["0.limits.json", "0.privacy.json"] {
            assert!(!fleet.get_path("fleet/keys").join(name).exists(), "{name}");
        }
    };
    assert_no_copy();

    // The site's log advises moving the ledger.
    fleet.run("fleet down");
    for suffix in ["", "-wal", "-shm"] {
        _ = fs::remove_file(fleet.get_path(&format!("fleet/data/0/ledger.sqlite{suffix}")));
    }
    fleet.run("fleet up");
    fleet.run("site status --data fleet/data/0");
    assert_no_copy();
}
