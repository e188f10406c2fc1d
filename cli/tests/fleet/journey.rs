//! A site's life as docs/site-owner.md and docs/control-room.md describe it.

use crate::harness::{RATINGS, TestFleet, assert_contains, wait_until};
use nexbridge_api::{OutageCause, OutageList};
use nexbridge_fleet::ProcessSet;
use serde_json::Value;
use std::fs;

const DATA: &str = "--data owner-data";
const SITE_IDS: [u32; 6] = [0, 1, 2, 3, 4, 100];

/// Waits until `expected` is the only outage: whether site 100 is reachable, and the cause.
/// Each gateway takes its own census, and a later `status` may ask any of them, so all must agree.
#[track_caller]
fn wait_for_outage(fleet: &TestFleet, expected: Option<(bool, OutageCause)>) {
    for port in fleet.first_port..fleet.first_port + 3 {
        let command = format!("status --unreachable --json --url http://127.0.0.1:{port}");
        wait_until(&format!("`{command}` gives {expected:?}"), || {
            fleet.fetch_json(&command).is_some_and(|list: OutageList| {
                let outages = list
                    .outages
                    .iter()
                    .map(|outage| (outage.site_id, (outage.is_reachable, outage.cause)));
                list.is_current && outages.eq(expected.map(|state| (100, state)))
            })
        });
    }
}

#[track_caller]
fn wait_for_battery_power(fleet: &TestFleet, expected_w: i64) {
    wait_until(&format!("site 100 delivers {expected_w} W"), || {
        let status: Option<Value> = fleet.fetch_json(&format!("site status {DATA} --json"));
        (status.and_then(|status| status["battery_power_w"].as_i64()))
            .is_some_and(|power_w| power_w.abs_diff(expected_w) < 5_000)
    });
}

fn close_month(fleet: &TestFleet) {
    let status = fleet.wait_for_status("a gateway answers", |_| true);
    let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(status.fleet_time_ms);
    let month = &humantime::format_rfc3339_seconds(time).to_string()[..7];
    let find_paths = |id| match id {
        100 => ("owner-data".to_owned(), "100.key".to_owned()),
        _ => (format!("fleet/data/{id}"), format!("fleet/keys/{id}.key")),
    };
    // A month in progress has no line for the pool only while all sites have saved the same interval.
    let files = SITE_IDS.map(|id| format!("statements/{id}.statement"));
    fs::create_dir(fleet.get_path("statements")).unwrap();
    let close =
        format!("ledger close --manifest fleet/fleet.manifest --month {month} --format json");
    let mut rows: Vec<Value> = Vec::new();
    wait_until("the statements agree and site 100 has an amount", || {
        for (id, file) in SITE_IDS.into_iter().zip(&files) {
            let (data, key) = find_paths(id);
            let mut command = fleet.build_command(&format!(
                "ledger sign --data {data} --key {key} --month {month}"
            ));
            fs::write(fleet.get_path(file), command.output().unwrap().stdout).unwrap();
        }
        rows = fleet
            .fetch_json(&format!("{close} statements"))
            .unwrap_or_default();
        rows.len() == SITE_IDS.len()
            && rows.iter().all(|row| row["status"] == "provisional")
            && rows[5]["amount"] != "0.00"
    });
    let parse_cents = |row: &Value| {
        row["amount"]
            .as_str()
            .unwrap()
            .replace('.', "")
            .parse::<i64>()
            .unwrap()
    };
    assert_eq!(rows.iter().map(parse_cents).sum::<i64>(), 0);
    let output = fleet.run_expecting(&format!("{close} {}", files[..5].join(" ")), 1);
    assert_contains(&output, &["site 100 has no statement"]);
    fleet.run(&format!("ledger statement {DATA} --explain"));
    let directories = SITE_IDS.map(|id| find_paths(id).0).join(" ");
    fleet.run(&format!(
        "ledger verify --manifest fleet/fleet.manifest {directories}"
    ));
}

#[test]
fn site_is_enrolled_limited_drained_restored_and_billed() {
    let fleet = TestFleet::create(
        5,
        "--settlement-interval 10 --tariff-micros-per-kwh 100000000",
    );
    fleet.run("fleet up");
    let [address, battery] =
        [20, 21].map(|offset| format!("127.0.0.1:{}", fleet.first_port + offset));
    let mut owner = ProcessSet::new().unwrap();
    // At 90% among sites at 50%, balancing makes the battery discharge at its limit.
    fleet.write_sites("owner.csv", 100..101);
    let path = fleet.get_path("owner.csv");
    fs::write(
        &path,
        fs::read_to_string(&path).unwrap().replace(",50,", ",90,"),
    )
    .unwrap();
    let command = fleet.build_command(&format!("battery --sites owner.csv --listen {battery}"));
    owner.spawn("battery", command).unwrap();
    let build_site_command = || {
        fleet.build_command(&format!(
            "site --key 100.key --manifest fleet/manifests/100.manifest {DATA} --listen {address} --battery {battery}"
        ))
    };
    fleet.run(&format!(
        "site init . --id 100 --address {address} {RATINGS}"
    ));
    fleet.run("fleet add 100.enrollment");
    owner.spawn("site", build_site_command()).unwrap();
    fleet.wait_for_sites(6);
    owner
        .spawn("operator", fleet.build_command("setpoint 3MW --hold 10min"))
        .unwrap();

    // The other sites make up for the owner's limit.
    fleet.assert_refused(
        &format!("site limits {DATA} --min-charge 80 --max-charge 20"),
        "80",
    );
    fleet.run(&format!(
        "site limits {DATA} --min-charge 10% --max-discharge-power 100kW"
    ));
    wait_for_battery_power(&fleet, 100_000);
    fleet.wait_for_power(3_000_000);
    fleet.run(&format!("site backup {DATA} backup"));
    fleet.assert_refused(&format!("site restore {DATA} backup"), "owner-data");

    // A drained site counts as maintenance, running or not, and stays drained after a restart.
    fleet.run(&format!("site drain {DATA}"));
    wait_for_battery_power(&fleet, 0);
    wait_for_outage(&fleet, Some((true, OutageCause::Maintenance)));
    owner.kill(&["site"]);
    wait_for_outage(&fleet, Some((false, OutageCause::Maintenance)));
    // The list can say again that it is not current, and then has no rows.
    wait_until("the table lists site 100", || {
        (fleet.run("status --unreachable")).contains("100        unreachable     maintenance  20")
    });
    owner.spawn("site", build_site_command()).unwrap();
    wait_for_battery_power(&fleet, 0);
    assert_contains(
        &fleet.run(&format!("site status {DATA}")),
        &["site 100: drain", "10% to 100%", "discharging up to 100 kW"],
    );
    fleet.run(&format!("site resume {DATA}"));
    wait_for_battery_power(&fleet, 100_000);
    wait_for_outage(&fleet, None);

    // A crash is a fault. The owner replaces the disk from the backup, which holds the limit.
    owner.kill(&["site"]);
    wait_for_outage(&fleet, Some((false, OutageCause::Fault)));
    let status = fleet.wait_for_power(3_000_000);
    assert_eq!(
        (
            status.unreachable_site_count,
            status.unreachable_capacity_wh
        ),
        (Some(1), Some(2_000_000))
    );
    fs::remove_dir_all(fleet.get_path("owner-data")).unwrap();
    fleet.run(&format!("site restore {DATA} backup"));
    owner.spawn("site", build_site_command()).unwrap();
    wait_for_battery_power(&fleet, 100_000);
    fleet.wait_for_status("every site has saved an interval", |status| {
        status.settlement.saved_site_count == 6
    });
    assert_contains(
        &fleet.run(&format!("site status {DATA}")),
        &["ledger:   saved until 20"],
    );
    close_month(&fleet);

    // Another site's backup replaces no ledger. On an empty disk, `site status` reveals the mistake.
    owner.kill(&["operator"]);
    fleet.run("fleet down");
    fleet.assert_refused("site restore --data fleet/data/0 backup", "of site 100");
    fs::remove_dir_all(fleet.get_path("fleet/data/0")).unwrap();
    fleet.run("site restore --data fleet/data/0 backup");
    fleet.assert_refused("site backup --data fleet/keys unused", "no ledger");
    assert!(!fleet.get_path("unused").exists());
    fleet.run("fleet up");
    assert_contains(
        &fleet.run("site status --data fleet/data/0"),
        &["SUSPENDED: it belongs to site 100"],
    );
    assert_contains(
        &fleet.run("status --events 1000"),
        &[
            "Site 100 is drained for maintenance",
            "Site 100 is offline for maintenance",
            "Site 100 is back in service",
            "Site 100 is unreachable",
        ],
    );
}
