//! A site's history survives a corrupt ledger, an old backup and an empty data directory.

use super::{BATTERY_STATE_NAME, compute_amounts};
use crate::harness::{TestFleet, assert_contains, wait_until};
use nexbridge_fleet::host::BATTERY_PROCESS_NAME;
use std::fs;

const SITES: [u32; 4] = [0, 1, 2, 3];

fn list_saved_records(fleet: &TestFleet, site: u32) -> Vec<String> {
    let arguments = format!("ledger export --data fleet/data/{site} --content records");
    let output = fleet.build_command(&arguments).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    // The later columns hold signatures, of which another majority is as good.
    let rows = text.lines().filter_map(|line| line.split_once(",true,"));
    rows.map(|(record, _)| record.to_owned()).collect()
}

#[test]
fn saved_records_and_metered_energy_survive_the_loss_of_three_ledgers() {
    let fleet = TestFleet::create(
        4,
        "--settlement-interval 6 --price-per-kwh 1 --throughput-price-per-kwh 0.3",
    );
    fleet.keep_battery_state();
    fleet.run("fleet up");
    fleet.run("site limits --data fleet/data/2 --max-discharge-power 100kW");
    fleet.run("setpoint 2MW --once");
    wait_until("site 1 has saved an interval", || {
        fleet.find_saved_interval(1).is_some()
    });
    fleet.run("site backup --data fleet/data/1 backup");
    fleet.assert_refused(
        "site restore --data fleet/data/1 backup",
        "uses the data directory",
    );
    fleet.wait_for_new_interval(&SITES);
    fleet.run("fleet down");
    let saved = SITES.map(|site| list_saved_records(&fleet, site));

    fleet.run("site restore --data fleet/data/1 backup");
    assert!(list_saved_records(&fleet, 1).len() < saved[1].len());
    fs::remove_dir_all(fleet.get_path("fleet/data/2")).unwrap();
    fs::remove_dir_all(fleet.get_path("fleet/data/3")).unwrap();
    fs::create_dir(fleet.get_path("fleet/data/3")).unwrap();
    fs::write(fleet.get_path("fleet/data/3/ledger.sqlite"), [0x5a; 8192]).unwrap();
    let verify =
        "ledger verify --manifest fleet/fleet.manifest fleet/data/0 fleet/data/1 fleet/data/3";
    assert_contains(&fleet.run_expecting(verify, 1), &["the ledger is corrupt"]);

    fleet.run("fleet up");
    fleet.run("setpoint 0MW --once");
    for site in SITES {
        wait_until("the ledger has its history again", || {
            list_saved_records(&fleet, site).starts_with(&saved[site as usize])
        });
    }
    assert!(fleet.get_path("fleet/data/3/corrupt-1.sqlite").exists());
    fleet.idle_sites(&SITES);
    let close = fleet.close_ended_period("");
    close.assert_amounts(&compute_amounts(
        &fleet.read_meters(),
        &[2000.0; 4],
        [1.0, 0.3],
    ));
    let interval = saved[0].last().unwrap().split(',').nth(2).unwrap();
    let findings = fleet.run(&format!("{verify} fleet/data/2 --interval {interval}"));
    assert_contains(&findings, &["sites: 4", "their sum: 0 Wh, problems: 0"]);
}

/// A site stores its last reading when it stops. An older state file would make the registers step back from it.
#[test]
fn fleet_down_saves_the_final_state_of_the_battery_simulator() {
    let fleet = TestFleet::create(4, "");
    fleet.keep_battery_state();
    fleet.run("fleet up");
    let state_path = fleet.get_path(BATTERY_STATE_NAME);
    wait_until("the simulator has saved its state", || state_path.exists());
    // SIGSTOP prevents a periodic save before `fleet down`.
    fleet.send_signal(BATTERY_PROCESS_NAME, "STOP");
    fs::remove_file(&state_path).unwrap();

    fleet.run("fleet down");
    let log_path = fleet.get_directory().get_log_path(BATTERY_PROCESS_NAME);
    let log = fs::read_to_string(log_path).unwrap();
    assert_contains(&log, &[r#""event":"finished""#]);
    assert_eq!(fleet.read_meters().len(), 4);
}
