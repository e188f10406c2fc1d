//! A month with a member that never moves, one that retires, and two whose statements are late.

use super::compute_amounts;
use crate::harness::{TestFleet, assert_contains, wait_until};
use nexbridge_api::Status;
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::read_manifest;
use nexbridge_types::{FleetTime, NodeId};
use std::fs;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

const INTERVAL_MS: u64 = 8_000;
const IDLE_SITE: usize = 4;
const RETIRED_SITE: u32 = 5;

/// Sleeps until the sites are in the middle of a clearing.
fn sleep_until_clearing(fleet: &TestFleet) {
    let manifest = read_manifest(&fleet.get_directory().get_manifest_path()).unwrap();
    let clearing_ms = manifest.value.parameters.settlement_origin.0 + 3_000;
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let delay_ms = (clearing_ms as i64 - now_ms).rem_euclid(INTERVAL_MS as i64);
    std::thread::sleep(Duration::from_millis(delay_ms as u64));
}

#[test]
fn close_pays_what_the_meters_show() {
    let fleet = TestFleet::create(
        6,
        "--settlement-interval 8 --price-per-kwh 1 --throughput-price-per-kwh 0.3",
    );
    fleet.keep_battery_state();
    fleet.run("fleet up");
    fleet.forbid_power(IDLE_SITE as u32);
    for (power, power_w) in [("4MW", 4_000_000), ("-4MW", -4_000_000)] {
        fleet.run(&format!("setpoint {power} --once"));
        fleet.wait_for_power(power_w);
        std::thread::sleep(Duration::from_secs(3));
    }
    fleet.run("setpoint 3MW --once");
    sleep_until_clearing(&fleet);
    fleet.run("fleet retire 5");
    fleet.wait_for_sites(5);
    fleet.run("setpoint 0MW --once");
    fleet.idle_sites(&[0, 1, 2, 3, 4]);

    fs::create_dir(fleet.get_path("invoices")).unwrap();
    let [old_path, foreign_path] =
        ["invoices/9.txt", "invoices/2027.txt"].map(|name| fleet.get_path(name));
    fs::write(&old_path, "Invoice for site 9, 2025-01\n").unwrap();
    fs::write(&foreign_path, "Notes\n").unwrap();
    let close = fleet.close_ended_period("--invoices invoices");
    assert_eq!((old_path.exists(), foreign_path.exists()), (false, true));
    let expected = compute_amounts(&fleet.read_meters(), &[2000.0; 6], [1.0, 0.3]);
    close.assert_amounts(&expected);
    assert!(
        expected[IDLE_SITE] < -0.1,
        "the site that never moves pays: {expected:?}"
    );
    let invoice = fs::read_to_string(fleet.get_path("invoices/4.txt")).unwrap();
    assert_contains(
        &invoice,
        &["You pay the cooperative", "This invoice is final."],
    );
    let bill = fleet.run("ledger statement --data fleet/data/5 --explain");
    assert_contains(&bill, &["Net discharge", "Saved in receipt 1"]);

    wait_until("every ledger has the period's end", || {
        fleet.sign_statements("all", &[0, 1, 2, 3, 4, RETIRED_SITE]);
        !fleet.close_month("--period 0 all").0.contains_key("pool")
    });
    fleet.run("fleet down");
    assert_eq!(fleet.close_month("--period 0 all").0, close.0);
    let verify = "ledger verify --manifest fleet/fleet.manifest --interval 1000";
    for (name, is_problem) in [("site-5.csv", false), ("site-4.csv", true)] {
        fs::write(fleet.get_path(name), "").unwrap();
        let output =
            fleet.run_expecting(&format!("{verify} {name}"), if is_problem { 1 } else { 2 });
        assert_eq!(
            output.contains("although its site was a member"),
            is_problem,
            "{output}"
        );
    }
    fleet.sign_statements("some", &[0, 3, 4, RETIRED_SITE]);
    fs::write(fleet.get_path("some/Thumbs.db"), [0xd0, 0xcf, 0x11, 0xe0]).unwrap();
    let partial = fleet.close_month("--period 0 some");
    for site in [0, 3, 4, 5] {
        assert_eq!(
            partial.get_money(site, "amount"),
            close.get_money(site, "position")
        );
    }
    let arguments = format!(
        "ledger close --month {} --period 0 some",
        fleet.find_month()
    );
    assert_contains(
        &fleet.run_expecting(&arguments, 1),
        &[
            "Thumbs.db: ignored",
            "site 1 has no statement",
            "site 2 has no statement",
        ],
    );
}

#[test]
fn period_end_from_a_fast_clock_applies_at_its_publication() {
    let fleet = TestFleet::create(5, "--gateways 1 --settlement-interval 8");
    fleet.run("fleet up");
    fleet.wait_for_sites(5);
    let client = fleet.create_client(0..1);
    wait_until("the first period has a header", || {
        client
            .fetch_periods()
            .is_ok_and(|headers| !headers.is_empty())
    });
    let time = FleetTime(UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 3_600_000);
    let mut authority = Authority::open(&fleet.get_directory()).unwrap();
    authority
        .commit_change_at(&Change::EndPeriod, time)
        .unwrap();
    drop(authority);
    fleet.run("fleet publish");
    wait_until("the first period ends", || {
        client
            .fetch_periods()
            .is_ok_and(|headers| headers.iter().any(|header| header.value.is_period_end))
    });
}

#[test]
fn forced_removal_is_dated_by_its_publication() {
    let fleet = TestFleet::create(8, "--gateways 1");
    fleet.run("fleet up");
    fleet.wait_for_sites(8);
    let read_time_ms = || UNIX_EPOCH.elapsed().unwrap().as_millis() as i64;
    let open_authority = || Authority::open(&fleet.get_directory()).unwrap();
    for (site, command) in [
        (7, "fleet end-period"),
        (6, "fleet publish"),
        (5, "fleet retire 5 --force"),
    ] {
        let start_ms = read_time_ms();
        let time = FleetTime((start_ms + 3_600_000) as u64);
        let update = open_authority().commit_change_at(&Change::Retire(NodeId(site)), time);
        fleet.run(command);
        let revision = update.unwrap().parameters.revision;
        let time = open_authority()
            .get_manifest()
            .find_publication_time(revision);
        let error_ms = time.unwrap().0 as i64 - start_ms;
        assert!(error_ms.abs() < 300_000, "{command}: error_ms = {error_ms}");
    }
}

#[test]
fn publication_to_an_outdated_gateway_does_not_date_a_removal_again() {
    let fleet = TestFleet::create(6, "--gateways 1 --settlement-interval 10");
    let [current, outdated, published] =
        ["fleet", "outdated", "published"].map(|name| fleet.get_path(name));
    let copy = Command::new("cp")
        .arg("-a")
        .args([&current, &outdated])
        .status();
    assert!(copy.unwrap().success());
    fleet.run("fleet up");
    fleet.wait_for_sites(6);
    fleet.run("fleet retire 5 --force");
    let publication_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    fleet.run("fleet down");
    fs::rename(&current, published).unwrap();
    fs::rename(outdated, &current).unwrap();
    fleet.run("fleet up");
    wait_until("the interval of the removal has ended", || {
        (fleet.fetch_json::<Status>("status --json"))
            .is_some_and(|status| status.fleet_time_ms > publication_ms + 10_000)
    });
    let output = fleet.run("fleet publish --fleet published");
    assert!(!output.contains("Signed revision"), "{output}");
}
