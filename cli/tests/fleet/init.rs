//! `site init`, `fleet init` and `fleet check`.

use crate::harness::{RATINGS, TestFleet, assert_contains};
use nexbridge_fleet::host::HostPlan;
use nexbridge_fleet::{FleetDirectory, read_manifest, read_secret_key};
use std::fs;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

#[test]
fn enrolled_fleet_has_no_node_key_and_links_sites_without_addresses() {
    let fleet = TestFleet::create_empty();
    fs::create_dir(fleet.get_path("requests")).unwrap();
    let enroll_node = |id: &str, options: &str| {
        fleet.run(&format!("site init owners --id {id} {options}"));
        let name = format!("{id}.enrollment");
        fs::copy(
            fleet.get_path("owners").join(&name),
            fleet.get_path("requests").join(&name),
        )
        .unwrap();
    };
    for id in 0..16 {
        let address = format!("--address 127.0.0.1:{}", fleet.first_port + id);
        enroll_node(
            &id.to_string(),
            &format!("{RATINGS} {}", if id % 2 == 0 { &address } else { "" }),
        );
    }
    fleet.assert_refused("fleet init --enrollments requests", "no gateway");
    assert!(!fleet.get_path("fleet").exists());
    enroll_node(
        "g0",
        &format!("--address 127.0.0.1:{}", fleet.first_port + 16),
    );
    fleet.run("fleet init --enrollments requests");
    fleet.run("fleet check");
    assert!(!fleet.get_path("fleet/keys").exists());
    for member in read_manifest(&fleet.get_path("fleet/fleet.manifest"))
        .unwrap()
        .value
        .members
    {
        let secret =
            read_secret_key(&fleet.get_path(&format!("owners/{}.key", member.id))).unwrap();
        assert_eq!(member.keys, secret.derive_public_keys());
        assert!(
            fleet
                .get_directory()
                .get_installed_manifest_path(member.id)
                .exists()
        );
    }
    fleet.assert_refused(
        "fleet init --enrollments requests",
        "choose a directory without a fleet",
    );
    fleet.assert_refused(&format!("site init owners --id 3 {RATINGS}"), "3.key");
    fleet.assert_refused("site init owners --id 99", "requires --capacity-kwh");
}

#[test]
fn check_fails_on_a_bad_mesh_and_passes_on_its_own_proposal() {
    let fleet = TestFleet::create_empty();
    fleet.write_sites("sites.csv", 0..30);
    let chain: String = (1..30).map(|id| format!("{},{id}\n", id - 1)).collect();
    fs::write(
        fleet.get_path("links.csv"),
        format!("site_a,site_b\n{chain}"),
    )
    .unwrap();
    let report = fleet.run_expecting("fleet check links.csv --output repaired.csv", 1);
    assert!(
        report.contains("Diameter:    29 ") && report.contains("Cut points:  28 "),
        "{report}"
    );
    assert!(
        fleet
            .run("fleet init chain --sites sites.csv --links links.csv")
            .contains("warning")
    );
    assert!(
        !fleet
            .run("fleet init --sites sites.csv --links repaired.csv")
            .contains("warning")
    );
    fleet.run("fleet check");

    fs::write(fleet.get_path("links.csv"), "site_a,site_b\n0,1\n1,77\n").unwrap();
    fleet.assert_refused("fleet init other --sites sites.csv --links links.csv", "77");
    assert!(!fleet.get_path("other").exists());
}

#[test]
fn each_host_bundle_has_only_its_own_keys_and_valid_units() {
    // `systemd-analyze` checks that the programs exist.
    let installation = tempfile::tempdir().unwrap();
    for name in ["nexbridge", "nexbridged"] {
        std::os::unix::fs::symlink(
            env!("CARGO_BIN_EXE_nexbridge"),
            installation.path().join(name),
        )
        .unwrap();
    }
    let program = installation.path().join("nexbridge").display().to_string();
    let hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"];
    let fleet = TestFleet::create(
        30,
        &format!("--hosts {} --install-program {program}", hosts.join(",")),
    );
    let manifest = read_manifest(&fleet.get_path("fleet/fleet.manifest"))
        .unwrap()
        .value;
    for host in hosts {
        let bundle = FleetDirectory::new(fleet.get_path(&format!("fleet/hosts/{host}")));
        let nodes = HostPlan::load(&bundle).unwrap().list_nodes();
        assert_eq!(nodes.len(), 11);
        assert_eq!(fs::read_dir(bundle.root.join("keys")).unwrap().count(), 11);
        assert!(
            !bundle.get_authority_key_path().exists() && !bundle.get_operator_key_path().exists()
        );
        for (id, launch) in nodes {
            assert_eq!(
                manifest.find_member(id).unwrap().address,
                Some(launch.listen)
            );
            assert_eq!(launch.listen.ip().to_string(), host);
            assert!(bundle.get_installed_manifest_path(id).exists());
        }
        let target = bundle.root.join("systemd/nexbridge.target");
        assert_eq!(
            fs::read_to_string(&target)
                .unwrap()
                .matches("Wants=")
                .count(),
            12
        );
        match Command::new("systemd-analyze")
            .arg("verify")
            .arg(&target)
            .arg(bundle.root.join("systemd/nexbridge@.service"))
            .output()
        {
            Ok(output) => {
                let messages = String::from_utf8_lossy(&output.stderr);
                assert!(
                    output.status.success() && !messages.contains("nexbridge"),
                    "{messages}"
                );
            }
            Err(error) => eprintln!("the units are not verified: systemd-analyze: {error}"),
        }
    }
    // The command of the units reaches the node's own checks.
    fs::remove_file(fleet.get_path("fleet/hosts/127.0.0.2/keys/g0.key")).unwrap();
    for command in ["launch", "fleet exec"] {
        fleet.assert_refused(
            &format!("{command} fleet/hosts/127.0.0.2 --process g0"),
            "g0.key",
        );
    }
}

#[test]
fn closed_output_pipe_ends_a_command_without_a_message() {
    let fleet = TestFleet::create(5, "");
    for arguments in ["fleet check", "ledger keys --manifest fleet/fleet.manifest"] {
        // A socket can be shut down, whereas another test's child could inherit a pipe's read end.
        let (output, _peer) = UnixStream::pair().unwrap();
        output.shutdown(Shutdown::Write).unwrap();
        let mut command = fleet.build_command(arguments);
        let result = command.stdout(OwnedFd::from(output)).output().unwrap();
        assert_eq!((result.status.code(), result.stderr), (Some(141), vec![]));
    }
}

#[test]
fn closed_error_pipe_does_not_change_the_exit_code() {
    let (errors, _peer) = UnixStream::pair().unwrap();
    errors.shutdown(Shutdown::Write).unwrap();
    let fleet = TestFleet::create_empty();
    let mut command = fleet.build_command("fleet check");
    let status = command.stderr(OwnedFd::from(errors)).status().unwrap();
    assert_eq!(status.code(), Some(2));
}

#[test]
fn operator_key_replaces_the_generated_one_and_prices_are_in_currency_units() {
    let key = "ab".repeat(32);
    let fleet = TestFleet::create(3, &format!("--operator-key {key} --price-per-kwh -0.015"));
    assert_eq!(fleet.run("fleet operator list").trim(), key);
    assert!(!fleet.get_directory().get_operator_key_path().exists());
    let manifest = read_manifest(&fleet.get_directory().get_manifest_path()).unwrap();
    assert_eq!(manifest.value.parameters.tariff_micros_per_kwh, -15_000);
}

#[test]
fn retirement_names_the_sites_that_fall_below_four_neighbors() {
    let fleet = TestFleet::create_empty();
    for id in 0..7 {
        let address = format!("--address 127.0.0.1:{}", fleet.first_port + id);
        let address = if id < 4 { &address } else { "" };
        fleet.run(&format!("site init owners --id {id} {RATINGS} {address}"));
    }
    let port = fleet.first_port + 7;
    fleet.run(&format!(
        "site init owners --id g0 --address 127.0.0.1:{port}"
    ));
    fleet.run("fleet init --enrollments owners");
    assert_contains(
        &fleet.run("fleet retire 0 --force --no-publish"),
        &["site 4 falls to 3", "site 6 falls to 3"],
    );
    fleet.run("fleet retire 1 --force --no-publish");
    fleet.assert_refused("fleet retire 2 --no-publish", "single neighbor");
}
