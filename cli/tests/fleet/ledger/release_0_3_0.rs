//! A fleet that release 0.3.0 has run and stopped continues after the changelog's steps.

use super::migration::adapt_to_this_host;
use super::release_0_1_0::{VERIFY_ALL, assert_output};
use crate::harness::{TestFleet, assert_contains, wait_until};
use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::update::ManifestStore;
use nexbridge_fleet::{read_manifest, read_node_manifest};
use nexbridge_types::{Level, NodeId};
use std::fs;

const SITES: [u32; 5] = [0, 1, 2, 3, 4];
const FIXTURE_FIRST_PORT: u16 = 29_900;
const UPGRADE_DURATION_S: f64 = 60.0;

fn format_export_arguments(site: u32) -> String {
    format!("ledger export --data fleet/data/{site} --content records")
}

#[test]
fn records_keys_and_backups_are_unchanged() {
    let fleet = TestFleet::extract_release("0.3.0");
    for site in SITES {
        assert_output(
            &fleet,
            &format_export_arguments(site),
            &format!("expected/{site}-records.csv"),
        );
    }
    assert_output(
        &fleet,
        "ledger keys --manifest fleet/fleet.manifest",
        "expected/keys.csv",
    );
    fleet.run(VERIFY_ALL);
    fleet.run("site restore --data restored backup-1");
    let arguments = "ledger export --data restored --content records";
    assert_output(&fleet, arguments, "expected/backup-1-records.csv");
}

#[test]
fn new_revision_continues_the_stored_updates() {
    let fleet = TestFleet::extract_release("0.3.0");
    let directory = fleet.get_directory();
    let mut authority = Authority::open(&directory).unwrap();
    assert_eq!(
        authority.get_manifest().parameters.protocol_level,
        Level::FIRST
    );
    authority.commit_change(&Change::EndPeriod).unwrap();
    let expected = read_manifest(&directory.get_manifest_path()).unwrap().value;
    assert_eq!(expected.revisions.len(), 4);
    assert_eq!(
        [1, 2].map(|revision| expected.get_weight_kwh(NodeId(3), revision)),
        [2_000, 1_500]
    );

    let first = read_manifest(&fleet.get_path("first.manifest"))
        .unwrap()
        .value;
    let id = NodeId::from_gateway_index(0);
    let gateway = ManifestStore::open_gateway(first, id, &directory.get_data_path(id)).unwrap();
    assert_eq!(gateway.get_log_revision(), 4);
    (authority.publish_updates(|content| gateway.submit_update(content))).unwrap();
    assert_eq!(*gateway.get_manifest().unwrap(), expected);
    for id in SITES.map(NodeId) {
        let installed = read_node_manifest(&directory.get_node_manifest_path(id)).unwrap();
        let site = ManifestStore::open_site(installed.value, &directory.get_data_path(id));
        (authority.publish_updates(|content| site.submit_update(content))).unwrap();
        assert_eq!(
            Some(site.get_node_manifest()),
            expected.build_node_manifest(id)
        );
    }
}

#[test]
fn restarted_fleet_keeps_its_stop_prices_limits_and_records() {
    let fleet = TestFleet::extract_release("0.3.0");
    let read_file = |name: &str| fs::read_to_string(fleet.get_path(name)).unwrap();
    let stop_time_s: f64 = read_file("stop-time").trim().parse().unwrap();
    adapt_to_this_host(&fleet, FIXTURE_FIRST_PORT, stop_time_s + UPGRADE_DURATION_S);
    fleet.run("fleet up");
    let status = fleet.wait_for_status("every site is reachable", |status| {
        status.reachable_site_count == Some(5)
    });
    assert!(status.stop.is_some());
    assert_eq!(status.manifest_revision, 4);
    fleet.wait_for_new_interval(&SITES);
    assert_contains(
        &fleet.run("prices show"),
        &[",0.5,0.03\n", "2040-01-01T00:00:00Z,40942031,0.7,"],
    );
    assert_contains(
        &fleet.run("site status --data fleet/data/1"),
        &["20% to 100%", "discharging up to 250 kW"],
    );

    fleet.run("stop --release");
    fleet.run("setpoint 2MW --once");
    fleet.wait_for_power(2_000_000);
    fleet.run("fleet end-period");
    wait_until("site 4 has stored revision 5", || {
        fleet
            .get_path("fleet/data/4/manifest-updates/5.update")
            .exists()
    });
    fleet.wait_for_new_interval(&SITES);
    fleet.run("fleet down");
    for site in SITES {
        let records = fleet.read_output(&format_export_arguments(site));
        let old_records = read_file(&format!("expected/{site}-records.csv"));
        assert!(
            records.len() > old_records.len() && records.starts_with(&old_records),
            "site {site}"
        );
    }
    fleet.run(VERIFY_ALL);
}
