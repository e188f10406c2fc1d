//! Changes from a restored fleet directory, and through a gateway that has left the fleet.

use crate::harness::{TestFleet, assert_contains, wait_until};
use std::fs;

/// Copies what the control room needs, without `launch.json`, to the directory `name`.
fn copy_authority(fleet: &TestFleet, name: &str) {
    fs::create_dir_all(fleet.get_path(name).join("updates")).unwrap();
    for file_name in ["authority.key", "fleet.manifest"] {
        let source = fleet.get_path("fleet").join(file_name);
        fs::copy(source, fleet.get_path(name).join(file_name)).unwrap();
    }
}

#[test]
fn directory_that_is_behind_the_gateways_signs_nothing() {
    let fleet = TestFleet::create(5, "--gateways 1");
    copy_authority(&fleet, "restored");
    fleet.run("fleet up");
    fleet.run("fleet end-period");
    fleet.wait_for_status("revision 2 applies", |status| status.manifest_revision == 2);
    let url = format!("http://127.0.0.1:{}", fleet.first_port);
    fleet.assert_refused(
        &format!("fleet end-period --fleet restored --url {url}"),
        "manifest-updates",
    );
    assert!(!fleet.get_path("restored/updates/2.update").exists());
}

#[test]
fn manifest_that_contradicts_the_updates_signs_nothing() {
    let fleet = TestFleet::create(5, "");
    copy_authority(&fleet, "backup");
    copy_authority(&fleet, "restored");
    let revoked_key = fleet.run("fleet operator list");
    let new_key = fleet.run("fleet operator create-key new.key");
    for change in [format!("add {new_key}"), format!("remove {revoked_key}")] {
        fleet.run(&format!("fleet operator {change} --no-publish"));
        fleet.run("fleet end-period --fleet restored --no-publish");
    }
    fs::remove_dir_all(fleet.get_path("restored/updates")).unwrap();
    fs::rename(
        fleet.get_path("fleet/updates"),
        fleet.get_path("restored/updates"),
    )
    .unwrap();
    fleet.assert_refused(
        "fleet end-period --fleet restored --no-publish",
        "does not result from",
    );

    fs::rename(
        fleet.get_path("backup/fleet.manifest"),
        fleet.get_path("restored/fleet.manifest"),
    )
    .unwrap();
    assert_eq!(fleet.run("fleet operator list restored"), new_key);
    assert_contains(&fleet.run("fleet check restored"), &["Revision:    3"]);
    fleet.run("fleet end-period --fleet restored --no-publish");
    assert_eq!(fleet.run("fleet operator list restored"), new_key);
}

#[test]
fn retired_or_rekeyed_gateway_confirms_no_later_revision() {
    let fleet = TestFleet::create(5, "");
    copy_authority(&fleet, "control-room");
    fleet.run("fleet up");
    let build_arguments = |change: &str, gateway_index: u16| {
        let port = fleet.first_port + gateway_index;
        format!("fleet {change} --fleet control-room --url http://127.0.0.1:{port}")
    };
    let address = format!("127.0.0.1:{}", fleet.first_port + 20);
    fleet.run(&format!("site init new --id g1 --address {address}"));
    let client = fleet.create_client(0..3);
    wait_until("all gateways answer", || {
        client.fetch_all_statuses().iter().all(Result::is_ok)
    });
    for (change, gateway_index) in [("retire g2", 2), ("rekey new/g1.enrollment", 1)] {
        fleet.run(&build_arguments(change, gateway_index));
        fleet.assert_refused(
            &build_arguments("end-period", gateway_index),
            "has no links",
        );
        fleet.run(&build_arguments("publish", 0));
    }
}

#[test]
fn repeated_upgrade_refuses_another_price() {
    let fleet = TestFleet::create(5, "--throughput-price-per-kwh 0.02");
    assert_contains(&fleet.run("fleet upgrade"), &["Nothing was signed"]);
    fleet.run("fleet upgrade --throughput-price-per-kwh 0.02");
    fleet.assert_refused("fleet upgrade --throughput-price-per-kwh 0", "prices set");
}

#[test]
fn gateway_whose_key_the_mesh_lacks_confirms_a_revision_only_once_it_has_forwarded_it() {
    let fleet = TestFleet::create(5, "--gateways 2");
    fleet.run("fleet up");
    fleet.stop_process("g0");
    let [address, http_address] =
        [20, 0].map(|offset| format!("127.0.0.1:{}", fleet.first_port + offset));
    fleet.run(&format!("site init new --id g0 --address {address}"));
    fleet.run("fleet rekey new/g0.enrollment --no-publish");
    let signal_other_nodes = |signal| {
        for name in ["0", "1", "2", "3", "4", "g1"] {
            fleet.send_signal(name, signal);
        }
    };
    signal_other_nodes("STOP");
    let mut processes = nexbridge_fleet::ProcessSet::new().unwrap();
    let gateway = fleet.build_command(&format!(
        "gateway --key new/g0.key --manifest fleet/fleet.manifest --data fleet/data/g0 --listen {address} --http {http_address}"
    ));
    processes.spawn("g0", gateway).unwrap();
    let client = fleet.create_client(0..1);
    wait_until("g0 answers", || client.fetch_best_status().is_ok());
    let publish_to_g0 = format!("fleet publish --url http://{http_address}");
    fleet.assert_refused(&publish_to_g0, "no neighbor has accepted");
    signal_other_nodes("CONT");
    wait_until("g0 confirms the revision", || {
        fleet
            .build_command(&publish_to_g0)
            .output()
            .unwrap()
            .status
            .success()
    });
    let other_client = fleet.create_client(1..2);
    wait_until("g1 has the revision", || {
        (other_client.fetch_best_status()).is_ok_and(|(_, status)| status.manifest_revision == 2)
    });
}

#[test]
fn unchanged_fleet_has_nothing_to_publish() {
    let fleet = TestFleet::create(4, "--gateways 1");
    fleet.run("fleet up");
    assert!(fleet.run("fleet publish").contains("nothing to publish"));
}
