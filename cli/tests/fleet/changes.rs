//! Manifest changes on a running fleet.

use crate::harness::{RATINGS, TestFleet, wait_until};
use crate::support::send_signal;
use nexbridge_api::OutageList;
use nexbridge_fleet::ProcessSet;
use nexbridge_fleet::host::HostPlan;
use nexbridge_types::NodeId;
use serde_json::Value;
use std::fs;

/// Each site delivers at most 1 MW, so the saturated power shows how many follow the setpoint.
fn assert_saturated_power(fleet: &TestFleet, site_count: u32, key_option: &str) {
    fleet.wait_for_sites(site_count);
    fleet.run(&format!("setpoint 40MW --once {key_option}"));
    fleet.wait_for_power(i64::from(site_count) * 1_000_000);
}

fn wait_for_revision(fleet: &TestFleet, data_directory: &str, revision: u64) {
    let path = fleet.get_path(&format!(
        "{data_directory}/manifest-updates/{revision}.update"
    ));
    wait_until(&format!("{} exists", path.display()), || path.exists());
}

#[test]
fn running_fleet_enrolls_rekeys_and_retires_sites_and_replaces_its_operator() {
    let fleet = TestFleet::create(8, "--settlement-interval 6");
    fleet.run("fleet up");
    fleet.wait_for_sites(8);
    let initial_process_ids = fleet.read_process_ids();

    // An owner enrolls a site, and runs it with a key and a battery that the fleet never sees.
    let address = format!("127.0.0.1:{}", fleet.first_port + 20);
    let battery_address = format!("127.0.0.1:{}", fleet.first_port + 21);
    fleet.write_sites("owner.csv", 100..101);
    let mut owner = ProcessSet::new().unwrap();
    owner
        .spawn(
            "battery",
            fleet.build_command(&format!(
                "battery --sites owner.csv --listen {battery_address}"
            )),
        )
        .unwrap();
    let build_site_command = |key_directory: &str| {
        fleet.build_command(&format!(
            "site --key {key_directory}/100.key --manifest fleet/manifests/100.manifest --data owner-data \
             --listen {address} --battery {battery_address}"
        ))
    };
    fleet.run(&format!(
        "site init first --id 100 --address {address} {RATINGS}"
    ));
    fleet.run("fleet add first/100.enrollment");
    owner.spawn("site", build_site_command("first")).unwrap();
    assert_saturated_power(&fleet, 9, "");
    fleet.assert_refused("fleet add first/100.enrollment", "already a member");

    // The process with the replaced key loses its links, and the one with the new key gets them.
    fleet.run(&format!(
        "site init second --id 100 --address {address} {RATINGS}"
    ));
    fleet.run("fleet rekey second/100.enrollment");
    fleet.wait_for_status("the old key is excluded", |status| {
        status.unreachable_site_count == Some(1)
    });
    owner.kill(&["site"]);
    owner.spawn("site", build_site_command("second")).unwrap();
    assert_saturated_power(&fleet, 9, "");
    let client = fleet.create_client(0..3);
    let request =
        nexbridge_fleet::enrollment::read_enrollment(&fleet.get_path("second/100.enrollment"));
    let new_key = request.unwrap().keys.signing;
    wait_until("a receipt with the new key is acknowledged", || {
        let last = client.fetch_last_receipt(NodeId(100)).ok().flatten();
        last.is_some_and(|last| last.receipt.is_signed_by(&new_key))
    });

    // Site 5 is offline during the next four revisions, and returns with an empty disk.
    let directory = fleet.get_directory();
    let entry = HostPlan::load(&directory)
        .unwrap()
        .processes
        .remove("5")
        .unwrap();
    fleet.stop_process("5");
    fs::remove_dir_all(fleet.get_path("fleet/data/5")).unwrap();

    let old_key = fleet.run("fleet operator list");
    let new_key = fleet.run("fleet operator create-key new-operator.key");
    fleet.run(&format!("fleet operator add {new_key} --no-publish"));
    fleet.run(&format!("fleet operator remove {old_key} --no-publish"));
    fleet.run("fleet retire 3");
    assert!(
        client
            .fetch_last_receipt(NodeId(3))
            .unwrap()
            .unwrap()
            .receipt
            .value
            .is_final
    );
    let mut plan = HostPlan::load(&directory).unwrap();
    plan.processes.insert("5".into(), entry);
    plan.save(&directory).unwrap();
    for data_directory in ["fleet/data/5", "owner-data"] {
        wait_for_revision(&fleet, data_directory, 7);
    }
    fleet.run("fleet check");
    fleet.wait_for_sites(8);
    assert!(
        !fleet
            .build_command("setpoint 1MW --once")
            .output()
            .unwrap()
            .status
            .success()
    );

    // Reversing the power shows that every site accepts the new operator key.
    fleet.run("setpoint -40MW --once --key new-operator.key");
    fleet.wait_for_status("all 8 sites charge", |status| {
        status
            .delivered_w
            .is_some_and(|power_w| power_w < -7_950_000)
    });
    let mut process_ids = fleet.read_process_ids();
    process_ids.remove("5");
    let mut expected = initial_process_ids;
    expected.retain(|name, _| name != "3" && name != "5");
    assert_eq!(process_ids, expected);

    // The manifest file of site 0 still has revision 1, and its data directory has the rest.
    send_signal("KILL", process_ids["0"]);
    wait_until("site 0 has restarted", || {
        fleet
            .read_process_ids()
            .get("0")
            .is_some_and(|id| *id != process_ids["0"])
    });
    assert_saturated_power(&fleet, 8, "--key new-operator.key");
}

#[test]
fn new_ratings_change_the_power_the_fair_share_and_the_outages() {
    const HALF_RATINGS: &str = "--capacity-kwh 1000 --max-charge-kw 500 --max-discharge-kw 500";
    let fleet = TestFleet::create(5, "--settlement-interval 6");
    fleet.run("fleet up");
    let mut operator = ProcessSet::new().unwrap();
    let command = fleet.build_command("setpoint 40MW --hold 10min");
    operator.spawn("operator", command).unwrap();
    fleet.wait_for_power(5_000_000);
    fleet.assert_refused(&format!("fleet set-ratings 0 {RATINGS}"), "already has");
    fleet.assert_refused("fleet set-ratings g0", "has no ratings");
    fleet.assert_refused("fleet set-ratings 0", "requires --capacity-kwh");

    fleet.run(&format!("fleet set-ratings 0 {HALF_RATINGS}"));
    assert_eq!(fleet.wait_for_power(4_500_000).total_capacity_wh, 9_000_000);
    let wait_for_share = |site_id: u32, expected_wh: f64| {
        wait_until(&format!("site {site_id} owes {expected_wh} Wh"), || {
            let rows: Option<Vec<Value>> = fleet.fetch_json(&format!(
                "ledger export --data fleet/data/{site_id} --content intervals --format json"
            ));
            rows.unwrap_or_default().last().is_some_and(|row| {
                (row["fair_share_wh"].as_f64().unwrap() - expected_wh).abs() <= 3.0
                    && row["pending_wh"] == 0
                    && row["carried_wh"] == 0
            })
        });
    };
    // 4.5 MW for 6 s are 7,500 Wh. From the next period, site 0 has 1 of the 9 MWh, and site 1 has 2.
    wait_for_share(0, 1_500.0);
    fleet.run("fleet end-period");
    wait_for_share(0, 833.0);
    wait_for_share(1, 1_667.0);

    // No round's totals show the new ratings of an unreachable site.
    let wait_for_outage = |expected_wh: i64| {
        wait_until(&format!("an outage of {expected_wh} Wh is listed"), || {
            (fleet.fetch_json("status --unreachable --json")).is_some_and(|list: OutageList| {
                let capacities_wh = list.outages.iter().map(|outage| outage.capacity_wh);
                list.is_current && capacities_wh.eq([expected_wh])
            })
        })
    };
    fleet.stop_process("4");
    wait_for_outage(2_000_000);
    fleet.run(&format!("fleet set-ratings 4 {HALF_RATINGS}"));
    wait_for_outage(1_000_000);
}

#[test]
fn revision_signed_while_the_fleet_is_down_is_published_later() {
    let fleet = TestFleet::create(6, "");
    fleet.run("fleet up");
    fleet.run("fleet down");
    fleet.assert_refused(
        "fleet retire g2",
        "no gateway with the settlement log answers",
    );
    fleet.assert_refused(
        "fleet retire g2 --force",
        "retry with `nexbridge fleet publish`",
    );
    fleet.run("fleet up");
    fleet.run("fleet publish");
    wait_for_revision(&fleet, "fleet/data/0", 2);
    fleet.wait_for_status("two gateways remain", |status| {
        status.gateway_count == 2 && status.reachable_site_count == Some(6)
    });
}

#[test]
fn repeated_retirement_publishes_the_signed_removal() {
    let fleet = TestFleet::create(6, "");
    fleet.run("fleet up");
    fleet.wait_for_sites(6);
    fleet.run("fleet retire 2 --force --no-publish");
    fleet.run("fleet retire 2 --force");
    wait_for_revision(&fleet, "fleet/data/0", 2);
}
