//! `nexbridge schedule`, `charge-target` and `setpoint --offset`.

use crate::harness::{TestFleet, assert_contains};
use nexbridge_api::baseline::BaselineState;
use nexbridge_api::quantity::format_time;
use nexbridge_fleet::host::HostPlan;
use std::fs;
use std::process::Stdio;

/// Imports `rows` of seconds from now and MW.
fn import_schedule(fleet: &TestFleet, rows: &[(i64, i64)], options: &str) -> String {
    let status =
        fleet.wait_for_status("the fleet has the time", |status| status.clocks.is_anchored);
    let rows = rows.iter().map(|(delay_s, power_mw)| {
        let time_ms = status.fleet_time_ms.saturating_add_signed(delay_s * 1_000);
        format!("{},{power_mw}\n", format_time(time_ms))
    });
    let text = "start_time,power_mw\n".to_owned() + &String::from_iter(rows);
    fs::write(fleet.get_path("schedule.csv"), text).unwrap();
    fleet.run(&format!("schedule import schedule.csv {options}"))
}

#[test]
fn schedule_runs_without_its_client_without_one_gateway_and_after_a_reboot_of_all() {
    let fleet = TestFleet::create(5, "");
    fleet.run("fleet up");
    let output = import_schedule(&fleet, &[(-60, 1), (10, 2), (3_600, 0)], "--ramp 20MW/min");
    assert_contains(&output, &["delivered", "Baseline: running"]);
    fleet.wait_for_power(2_000_000);

    let mut command = fleet.build_command("setpoint --offset -500kW --hold 10min");
    let mut client = command.stdout(Stdio::null()).spawn().unwrap();
    fleet.wait_for_power(1_500_000);
    assert_contains(
        &fleet.run("status"),
        &["1.5 MW = schedule 2 MW + offset -500 kW", "Stored  "],
    );
    client.kill().unwrap();
    client.wait().unwrap();
    fleet.wait_for_power(2_000_000);

    let plan = HostPlan::load(&fleet.get_directory()).unwrap();
    fleet.stop_process("g0");
    fleet.wait_for_status("two gateways hold the command", |status| {
        status.reachable_gateways.len() == 2
    });
    import_schedule(&fleet, &[(5, -1), (600, -1), (1_800, 0)], "");
    fleet.wait_for_power(-1_000_000);
    // The earlier schedule continues after the new one's end.
    assert_contains(
        &fleet.run("schedule show"),
        &[",-1,0\n", ",2,0\n", ",0,20\n"],
    );

    // A process without its saved clock is that of a rebooted machine. The returning g0 has the earlier schedule.
    for name in ["g1", "g2"] {
        fleet.stop_process(name);
    }
    for name in ["g0", "g1", "g2"] {
        fs::remove_file(fleet.get_path(&format!("fleet/data/{name}/clock.json"))).unwrap();
    }
    plan.save(&fleet.get_directory()).unwrap();
    fleet.wait_for_status("all gateways are back", |status| {
        status.reachable_gateways.len() == 3
    });
    fleet.wait_for_power(-1_000_000);

    // Only the disks have it then.
    fleet.run("fleet down");
    fleet.run("fleet up");
    fleet.wait_for_power(-1_000_000);
    assert_contains(
        &fleet.run("history commands"),
        &[",baseline,", ",offset,-500000,"],
    );
    assert_contains(
        &fleet.run("history power"),
        &["stored_wh", ",2000000,0,-500000,,"],
    );
}

#[test]
fn plain_setpoint_overrides_every_layer_and_a_stop_suspends_the_baseline() {
    let fleet = TestFleet::create(5, "");
    fleet.run("fleet up");
    fleet.assert_refused("schedule resume", "no further step to resume");
    fleet.assert_refused("charge-target 50 --max 1MW", "expected 0% to 100%");
    fleet.assert_refused("charge-target 50%", "--max must give");
    import_schedule(&fleet, &[(-60, 2), (3_600, 0)], "");
    assert_contains(
        &fleet.run("charge-target 80% --max 500kW --lead 10s"),
        &["charge target 80% with up to 500 kW"],
    );
    fleet.wait_for_power(1_500_000);

    let mut command = fleet.build_command("setpoint -3MW --hold 10min");
    let mut client = command.stdout(Stdio::null()).spawn().unwrap();
    fleet.wait_for_power(-3_000_000);
    assert_contains(
        &fleet.run_expecting("setpoint 1MW --offset --once", 1),
        &["REFUSED", "overrides the offsets"],
    );
    assert_contains(
        &fleet.run("status"),
        &["-3 MW instead of the baseline of 1.5 MW"],
    );

    fleet.run("stop");
    client.wait().unwrap();
    fleet.wait_for_power(0);
    fleet.assert_refused("schedule resume", "the fleet is stopped");
    fleet.run("stop --release");
    assert_contains(&fleet.run("charge-target off"), &["SUSPENDED"]);
    let status = fleet.wait_for_status("an alarm shows the suspension", |status| {
        (status.alarms.iter()).any(|alarm| alarm.message.contains("schedule resume"))
    });
    assert_eq!(
        (status.commanded_w, status.baseline.unwrap().state),
        (0, BaselineState::Suspended)
    );
    assert_contains(&fleet.run("schedule resume"), &["running"]);
    fleet.wait_for_power(2_000_000);
    assert_contains(
        &fleet.run("status --events"),
        &[
            "A stop has suspended the baseline",
            "The baseline runs: a schedule until",
        ],
    );
    fleet.run("schedule clear");
    fleet.wait_for_power(0);
}
