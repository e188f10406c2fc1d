//! Files that release 0.1.0 wrote: a fleet of six sites, in which revision 2 resizes site 2 to 900 kWh
//! and revision 3 retires site 4. The authority key belongs to this test fleet only.

use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::enrollment::read_enrollment;
use nexbridge_fleet::files::{read_fleet_parameters, replace_file_with_mode};
use nexbridge_fleet::update::ManifestStore;
use nexbridge_fleet::{FleetDirectory, read_manifest, read_node_manifest};
use nexbridge_migration::manifest::version_1::is_version_1;
use nexbridge_types::{Energy, NodeId};
use std::fs;
use std::path::{Path, PathBuf};

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/version_1")
        .join(name)
}

fn read_fixture(name: &str) -> Vec<u8> {
    fs::read(get_fixture_path(name)).unwrap()
}

#[test]
fn manifests_and_enrollment_requests_open_with_their_values() {
    let manifest = read_manifest(&get_fixture_path("fleet.manifest"))
        .unwrap()
        .value;
    assert!(is_version_1(&manifest.parameters));
    assert_eq!(
        (
            manifest.parameters.revision,
            manifest.parameters.tariff_micros_per_kwh
        ),
        (3, 100_000)
    );
    assert_eq!(manifest.list_signing_keys(NodeId(4)).count(), 1);
    assert_eq!(
        read_fleet_parameters(&get_fixture_path("fleet.manifest")).unwrap(),
        manifest.parameters
    );
    let excerpt = read_node_manifest(&get_fixture_path("2.manifest"))
        .unwrap()
        .value;
    assert_eq!(excerpt.member.nameplate.capacity, Energy(900_000));
    let member = read_enrollment(&get_fixture_path("9.enrollment")).unwrap();
    assert_eq!(member.nameplate.capacity, Energy(1_200_000));
}

#[test]
fn altered_manifest_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("altered.manifest");
    let original = read_fixture("2.manifest");
    for index in (0..original.len()).step_by(5) {
        let mut altered = original.clone();
        altered[index] ^= 1;
        fs::write(&path, altered).unwrap();
        assert!(read_node_manifest(&path).is_err(), "byte {index}");
    }
}

#[test]
fn upgrade_continues_the_chain_of_updates_at_sites_and_gateways() {
    let temporary = tempfile::tempdir().unwrap();
    let directory = FleetDirectory::new(temporary.path());
    let update_directory = temporary.path().join("updates");
    fs::create_dir(&update_directory).unwrap();
    for name in ["2.update", "3.update"] {
        fs::write(update_directory.join(name), read_fixture(name)).unwrap();
    }
    fs::write(
        directory.get_manifest_path(),
        read_fixture("fleet.manifest"),
    )
    .unwrap();
    replace_file_with_mode(
        &directory.get_authority_key_path(),
        &read_fixture("test-authority.key"),
        0o600,
    )
    .unwrap();
    let mut authority = Authority::open(&directory).unwrap();
    let error = authority.commit_change(&Change::EndPeriod).unwrap_err();
    assert!(error.to_string().contains("fleet upgrade"), "{error}");
    authority
        .commit_change(&Change::Upgrade {
            throughput_price_micros_per_kwh: 30_000,
        })
        .unwrap();
    let expected = read_manifest(&directory.get_manifest_path()).unwrap().value;
    assert_eq!(expected.parameters.gateway_keys.len(), 3);

    let first = read_manifest(&get_fixture_path("first.manifest"))
        .unwrap()
        .value;
    let gateway = ManifestStore::open_gateway(
        first,
        NodeId::from_gateway_index(0),
        &temporary.path().join("g0"),
    )
    .unwrap();
    let excerpt = read_node_manifest(&get_fixture_path("0.manifest"))
        .unwrap()
        .value;
    let site = ManifestStore::open_site(excerpt, &temporary.path().join("0"));
    for store in [&gateway, &site] {
        authority
            .publish_updates(|content| store.submit_update(content))
            .unwrap();
    }
    assert_eq!(*gateway.get_manifest().unwrap(), expected);
    assert_eq!(
        Some(site.get_node_manifest()),
        expected.build_node_manifest(NodeId(0))
    );
}
