//! Status and history, on real processes.

use crate::harness::{TestFleet, assert_contains, wait_until};
use nexbridge_api::{OutageList, Status};
use std::fs;

fn fetch_gateway_status(fleet: &TestFleet, index: u16) -> Option<Status> {
    let port = fleet.first_port + index;
    fleet.fetch_json(&format!("status --json --url http://127.0.0.1:{port}"))
}

#[test]
fn every_gateway_takes_a_setpoint_as_soon_as_the_fleet_is_up() {
    let fleet = TestFleet::create(6, "");
    fleet.run("fleet up");
    let output = fleet.run("setpoint 5MW --once");
    assert!(!output.contains("refused"), "{output}");
    wait_until("the command is stored", || {
        fleet.run("history commands").contains(",5000000,")
    });
    assert_contains(&fleet.run("history commands"), &[",delivered"]);
}

#[test]
fn paused_site_still_counts_as_having_saved_its_interval() {
    let fleet = TestFleet::create(6, "--settlement-interval 20");
    fleet.run("fleet up");
    // The gateways count the sites only 10 s after the interval's end.
    wait_until("site 4 has saved an interval", || {
        fleet
            .run("site status --data fleet/data/4")
            .contains("saved until")
    });
    fleet.send_signal("4", "STOP");
    for index in 0..3 {
        wait_until("all six sites count as having saved", || {
            fetch_gateway_status(&fleet, index).is_some_and(|status| {
                status.unreachable_site_count == Some(1) && status.settlement.saved_site_count == 6
            })
        });
    }
    fleet.wait_for_status("site 4 has missed an interval", |status| {
        status.settlement.saved_site_count == 5
    });
    fleet.send_signal("4", "CONT");
}

#[test]
fn drain_of_a_healthy_site_leaves_no_uncontrolled_power() {
    let fleet = TestFleet::create(6, "");
    fleet.run("fleet up");
    fleet.wait_for_status("the sites are listed", |status| !status.versions.is_empty());
    fleet.run("setpoint 2MW --once");
    std::thread::scope(|scope| {
        scope.spawn(|| fleet.run("site drain --data fleet/data/1"));
        wait_until("the drained site is listed", || {
            let status: Status = fleet.fetch_json("status --json").unwrap();
            assert_eq!(status.uncontrolled_w, Some(0), "{:?}", status.alarms);
            let outages: OutageList = fleet.fetch_json("status --unreachable --json").unwrap();
            status.out_of_service_capacity_wh > Some(0) && outages.is_current
        });
    });
}

#[test]
fn gateway_without_its_history_gets_it_from_the_others() {
    let fleet = TestFleet::create(6, "");
    fleet.run("fleet up");
    fleet.run("setpoint 3MW --once");
    let url = format!("--url http://127.0.0.1:{}", fleet.first_port);
    let has_rows = || {
        let tables = [
            ("power", "Z,3000000,"),
            ("commands", ",3000000,"),
            ("events", "Setpoint 3 MW"),
        ];
        (tables.iter())
            .all(|(table, part)| fleet.run(&format!("history {table} {url}")).contains(part))
    };
    wait_until("g0 has stored the setpoint", has_rows);
    // A gateway that restarts within a second of its newest row stores that second itself.
    wait_until("the setpoint has lasted three seconds", || {
        fleet.run("history power").matches("Z,3000000,").count() >= 3
    });
    // The gateways would otherwise restore the setpoint, and store it again.
    fleet.run("stop");
    fleet.run("fleet down");
    fs::remove_file(fleet.get_path("fleet/data/g0/history.sqlite")).unwrap();
    fleet.run("fleet up");
    wait_until("g0 has the rows again", has_rows);
}
