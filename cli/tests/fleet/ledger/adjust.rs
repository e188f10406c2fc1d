//! An owner's request, the treasurer's approval, and the close that pays it.

use super::compute_amounts;
use crate::harness::{TestFleet, assert_contains, wait_until};
use serde_json::Value;
use std::fs;

const ADJUST: &str = "site adjust --data fleet/data/1 --manifest fleet/manifests/1.manifest";
const KEY_AND_REASON: &str = "--key fleet/keys/1.key --reason reversed";

#[test]
fn close_pays_an_exchange_that_the_treasurer_has_approved() {
    let fleet = TestFleet::create(
        4,
        "--settlement-interval 4 --price-per-kwh 1 --throughput-price-per-kwh 0.3",
    );
    let sites = [0, 1, 2, 3];
    fleet.keep_battery_state();
    fleet.run("fleet up");
    fleet.run("setpoint 3MW --once");
    fleet.wait_for_power(3_000_000);
    fleet.wait_for_new_interval(&sites);
    fleet.idle_sites(&sites);
    // A slow start can miss interval 0.
    let positions = fleet.read_output("ledger export --data fleet/data/1 --content positions");
    let mut rows = positions.lines().map(|line| line.split(','));
    let mut cells = rows.next().unwrap().zip(rows.next().unwrap());
    let (_, first) = cells.find(|(name, _)| *name == "interval").unwrap();
    let intervals = format!(
        "--interval {first}-{}",
        fleet.find_saved_interval(1).unwrap()
    );
    for (options, message) in [
        (format!("{intervals} {KEY_AND_REASON}"), "say what changes"),
        (
            format!("--exchange {KEY_AND_REASON}"),
            "select the intervals",
        ),
        (
            format!("{intervals} --exchange --use-power {KEY_AND_REASON}"),
            "cannot be used with",
        ),
        (
            format!("{intervals} --scale-charged 1,1 {KEY_AND_REASON}"),
            "decimal point",
        ),
        (
            format!("--interval 9999 --exchange {KEY_AND_REASON}"),
            "no saved receipt for interval 9999",
        ),
        (
            format!("{intervals} --exchange --key fleet/keys/2.key --reason reversed"),
            "no key of site 1",
        ),
    ] {
        fleet.assert_refused(&format!("{ADJUST} {options}"), message);
    }
    let request = fleet.read_output(&format!("{ADJUST} {intervals} --exchange {KEY_AND_REASON}"));
    fs::write(fleet.get_path("1.request"), &request).unwrap();
    fs::write(
        fleet.get_path("altered.request"),
        request.replace("reversed", "replaced"),
    )
    .unwrap();
    fleet.assert_refused("ledger approve altered.request", "no key of site 1");
    fleet.assert_refused(
        &format!("{ADJUST} --approval 1.request"),
        "is not the output of `ledger approve`",
    );
    let description = fleet.read_output("ledger approve --dry-run 1.request");
    assert_contains(
        &description,
        &[
            "site 1: adjustment",
            "exchanges discharge and charge",
            "\"reversed\"",
        ],
    );
    assert!(!fleet.get_path("fleet/adjustments").exists());
    fs::write(
        fleet.get_path("1.approval"),
        fleet.read_output("ledger approve 1.request"),
    )
    .unwrap();
    let other_site = ADJUST.replace("/1", "/2");
    fleet.assert_refused(
        &format!("{other_site} --approval 1.approval"),
        "is of site 1",
    );
    fleet.run(&format!("{ADJUST} --approval 1.approval"));
    wait_until("the adjustment is saved", || {
        let bill: Option<Value> = fleet.fetch_json("ledger statement --data fleet/data/1 --json");
        let text = fleet.read_output("ledger statement --data fleet/data/1 --explain");
        bill.is_some_and(|bill| bill["estimated_interval_count"] == 0)
            && text.contains("approved by the treasurer: reversed")
    });
    fleet.wait_for_new_interval(&sites);
    fleet.assert_refused(&format!("{ADJUST} --approval 1.approval"), "already filed");

    let close = fleet.close_ended_period("");
    let mut meters = fleet.read_meters();
    assert!(meters[1][0] > 0.5, "{meters:?}");
    meters[1].reverse();
    close.assert_amounts(&compute_amounts(&meters, &[2000.0; 4], [1.0, 0.3]));
    let close_command = format!("ledger close --month {} --period 0", fleet.find_month());
    assert_contains(&fleet.run(&close_command), &[description.trim()]);
    let text = fleet.run_expecting(&format!("{close_command} --approvals elsewhere"), 1);
    assert_contains(&text, &["site 1 has filed adjustment", "disputed"]);
    fleet.run("ledger verify --manifest fleet/fleet.manifest fleet/data/1");
    assert_contains(
        &fleet.read_output("ledger export --data fleet/data/1 --content adjustments"),
        &[",approval,"],
    );
}
