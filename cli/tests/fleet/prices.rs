//! `nexbridge prices` against real gateways.

use crate::harness::{TestFleet, assert_contains, wait_until};
use nexbridge_api::quantity::format_time;
use nexbridge_fleet::host::HostPlan;
use std::fs;

fn start_log(fleet: &TestFleet) {
    fleet.run("fleet up");
    wait_until("the log has started", || {
        let output = fleet.build_command("prices show").output().unwrap();
        String::from_utf8(output.stdout).unwrap().lines().count() == 2
    });
}

#[test]
fn year_of_prices_is_listed_completely() {
    const ROW_COUNT: u64 = 105_120;
    let fleet = TestFleet::create(5, "--gateways 1");
    start_log(&fleet);
    let first_ms = nexbridge_node::read_wall_clock(None).0 + 3_600_000;
    let rows: String = (0..ROW_COUNT)
        .map(|index| format!("{},{index}\n", format_time(first_ms + index * 300_000)))
        .collect();
    fs::write(
        fleet.get_path("year.csv"),
        format!("start_time,price_per_mwh\n{rows}"),
    )
    .unwrap();
    fleet.run("prices import year.csv");
    assert_eq!(
        fleet.run("prices show").lines().count() as u64,
        ROW_COUNT + 2
    );
}

#[test]
fn step_of_a_gateways_wall_clock_does_not_block_prices() {
    let fleet = TestFleet::create(5, "--gateways 1");
    let offset_path = fleet.get_path("clock-offset");
    let mut plan = HostPlan::load(&fleet.get_directory()).unwrap();
    plan.processes.get_mut("g0").unwrap().extra_arguments =
        vec![format!("--clock-offset-file={}", offset_path.display())];
    plan.save(&fleet.get_directory()).unwrap();
    start_log(&fleet);
    fs::write(offset_path, "-120").unwrap();
    fleet.run("prices set 0.37");
    assert_contains(&fleet.run("prices show"), &[",0.37,"]);
}
