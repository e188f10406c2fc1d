//! `nexbridge limit`.

use crate::harness::{TestFleet, assert_contains};
use nexbridge_api::{BalancingState, LimitState, Status};
use std::fs;
use std::process::Stdio;

fn circulates_about(status: &Status, expected_w: i64) -> bool {
    (status.circulating_w).is_some_and(|power_w| power_w.abs_diff(expected_w) < 25_000)
}

#[test]
fn cap_is_set_lowered_for_a_time_and_cleared_and_outlasts_the_gateways_disks() {
    let fleet = TestFleet::create(5, "");
    let sites_path = fleet.get_directory().get_sites_path();
    let sites = fs::read_to_string(&sites_path).unwrap();
    fs::write(&sites_path, sites.replacen(",50", ",80", 1)).unwrap();
    fleet.run("fleet up");
    let mut command = fleet.build_command("setpoint 0MW --hold 10min");
    let mut holder = command.stdout(Stdio::null()).spawn().unwrap();
    assert_contains(
        &fleet.run("limit fleet --circulating 400kW"),
        &["Limit of 400 kW circulating: delivered"],
    );
    fleet.wait_for_status("the fleet uses the cap", |status| {
        circulates_about(status, 400_000) && status.balancing == BalancingState::LimitedByCap
    });
    assert_contains(
        &fleet.run("status"),
        &[
            "limited by the cap",
            "Limit           400 kW circulating: delivered",
        ],
    );
    assert_contains(
        &fleet.run("limit fleet --circulating 100kW --for 15s"),
        &["Limit of 100 kW circulating until 20", "delivered"],
    );
    fleet.wait_for_status("the standing cap applies again", |status| {
        status.limits[0].state == LimitState::Expired && status.circulating_limit_w == Some(400_000)
    });
    assert_contains(
        &fleet.run("limit fleet --circulating 600kW"),
        &[
            "Released the limit of 400 kW",
            "600 kW circulating: delivered",
        ],
    );
    assert_contains(
        &fleet.run("limit fleet --circulating 0W --from 2999-01-01 --for 1h"),
        &["from 2999-01-01T00:00:00Z until 2999-01-01T01:00:00Z: stored and scheduled"],
    );
    assert_contains(
        &fleet.run("status --events"),
        &[
            "Circulating power is capped at 100 kW",
            "The cap of 400 kW binds at every site",
        ],
    );
    assert_contains(
        &fleet.run("history commands"),
        &[",limit,400000,", ",limit_release,"],
    );
    fleet.assert_refused("limit fleet --circulating -1MW", "expected a magnitude");
    fleet.assert_refused(
        "limit fleet --circulating 1MW --from 2999-01-02 --until 2999-01-01",
        "must precede",
    );
    assert_contains(
        &fleet.run_expecting("limit fleet --circulating 1MW --until 2020-01-01", 1),
        &["REFUSED", "ends_at_ms has passed"],
    );

    fleet.run("fleet down");
    for name in ["g0", "g1", "g2"] {
        fs::remove_file(fleet.get_path(&format!("fleet/data/{name}/stop.bin"))).unwrap();
    }
    fleet.run("fleet up");
    fleet.wait_for_status("the sites have returned the limits", |status| {
        status.limits.len() == 2 && status.limits[1].state == LimitState::Delivered
    });
    assert_contains(
        &fleet.run("limit fleet --clear"),
        &["Released the limit of 600 kW", "Released the limit of 0 W"],
    );
    fleet.wait_for_status("the fleet has no cap", |status| status.limits.is_empty());
    holder.kill().unwrap();
    holder.wait().unwrap();
}
