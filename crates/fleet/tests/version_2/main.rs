//! Files that release 0.2.0 wrote: a fleet of three sites, in which revision 2 resizes site 2 from 3,000
//! to 900 kWh and revision 3 ends the period. The authority key belongs to this test fleet only.

use nexbridge_fleet::authority::Authority;
use nexbridge_fleet::change::Change;
use nexbridge_fleet::files::replace_file_with_mode;
use nexbridge_fleet::update::ManifestStore;
use nexbridge_fleet::{FleetDirectory, read_manifest};
use nexbridge_types::{FleetTime, NodeId};
use std::fs;
use std::path::Path;

#[test]
fn dated_revision_continues_the_chain_of_undated_ones() {
    let fixture_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/version_2");
    let temporary = tempfile::tempdir().unwrap();
    fs::create_dir(temporary.path().join("updates")).unwrap();
    for (name, destination) in [
        ("2.update", "updates/2.update"),
        ("3.update", "updates/3.update"),
        ("fleet.manifest", "fleet.manifest"),
        ("test-authority.key", "authority.key"),
    ] {
        let content = fs::read(fixture_directory.join(name)).unwrap();
        replace_file_with_mode(&temporary.path().join(destination), &content, 0o600).unwrap();
    }
    let directory = FleetDirectory::new(temporary.path());
    let mut authority = Authority::open(&directory).unwrap();
    (authority.commit_change_at(&Change::EndPeriod, FleetTime(7))).unwrap();
    let manifest = read_manifest(&directory.get_manifest_path()).unwrap().value;
    assert_eq!(
        [1, 2].map(|revision| manifest.get_weight_kwh(NodeId(2), revision)),
        [3_000, 900]
    );
    assert_eq!(
        [7, 8].map(|time_ms| manifest.find_revision_before(FleetTime(time_ms))),
        [3, 4]
    );

    let first = read_manifest(&fixture_directory.join("first.manifest"))
        .unwrap()
        .value;
    let id = NodeId::from_gateway_index(0);
    let gateway = ManifestStore::open_gateway(first, id, &temporary.path().join("g0")).unwrap();
    (authority.publish_updates(|content| gateway.submit_update(content))).unwrap();
    assert_eq!(*gateway.get_manifest().unwrap(), manifest);
}
