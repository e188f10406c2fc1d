//! `ledger verify` with a site's own manifest.

use crate::harness::{TestFleet, assert_contains};
use std::fs;

#[test]
fn installed_node_manifest_verifies_receipts_across_a_gateway_rekey() {
    let fleet = TestFleet::create(5, "--gateways 1 --settlement-interval 6");
    let copy_file = |source: &str, destination: &str| {
        fs::copy(fleet.get_path(source), fleet.get_path(destination)).unwrap();
    };
    copy_file("fleet/manifests/0.manifest", "installed.manifest");
    fleet.run("fleet up");
    fleet.wait_for_new_interval(&[0]);
    let manifest = nexbridge_fleet::read_manifest(&fleet.get_directory().get_manifest_path());
    let address = manifest
        .unwrap()
        .value
        .members
        .last()
        .unwrap()
        .address
        .unwrap();
    fleet.run(&format!("site init new --id g0 --address {address}"));
    fleet.run("fleet rekey new/g0.enrollment");
    fleet.run("fleet down");
    copy_file("new/g0.key", "fleet/keys/g0.key");
    fleet.run("fleet up");
    fleet.wait_for_new_interval(&[0]);
    let verify = "ledger verify --manifest installed.manifest fleet/data/0";
    assert_contains(&fleet.run(verify), &["problems: 0"]);

    // The updates are not beside a ledger file.
    let output = fleet.run_expecting(&format!("{verify}/ledger.sqlite"), 1);
    assert_contains(&output, &["may lack the keys of other revisions"]);
}
