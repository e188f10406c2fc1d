use super::*;
use crate::enrollment::{create_enrollment, read_enrollment, read_enrollments};
use crate::test_fleet::{assert_error, build_specification, create_directory, generate_member};
use nexbridge_types::NodeId;

#[test]
fn secret_key_is_private_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("site.key");
    let secret = generate_secret_key();
    write_secret_key(&path, &secret).unwrap();
    assert_eq!(
        fs::metadata(&path).unwrap().permissions().mode() & 0o777,
        0o600
    );
    assert_error(write_secret_key(&path, &generate_secret_key()), "exists");
    assert_eq!(
        read_secret_key(&path).unwrap().expose_bytes(),
        secret.expose_bytes()
    );
    fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
    assert_error(read_secret_key(&path), "mode 0640");
}

#[test]
fn manifest_of_another_kind_or_version_is_identified() {
    let (_temporary, directory) = create_directory(&build_specification(5, None));
    let path = directory.get_node_manifest_path(NodeId(2));
    assert_error(
        read_manifest(&path),
        "has type `node manifest`, expected `fleet manifest`",
    );
    assert_error(
        read_node_manifest(&directory.get_manifest_path()),
        "has type `fleet manifest`",
    );
    fs::write(&path, "nexbridge node manifest v4\n").unwrap();
    assert_error(
        read_node_manifest(&path),
        "format version 4, but this program reads up to version 3",
    );
}

#[test]
fn altered_or_truncated_node_manifest_is_refused() {
    let (_temporary, directory) = create_directory(&build_specification(2, None));
    let path = directory.get_node_manifest_path(NodeId(1));
    let original = fs::read(&path).unwrap();
    assert_eq!(read_node_manifest(&path).unwrap().value.neighbors.len(), 4);
    for index in (0..original.len()).step_by(3) {
        let mut altered = original.clone();
        altered[index] ^= 1;
        for content in [&altered, &original[..index]] {
            fs::write(&path, content).unwrap();
            assert_error(read_node_manifest(&path), "1.manifest");
        }
    }
}

#[test]
fn seeded_fleets_are_identical_and_unseeded_fleets_differ() {
    let mut specification = build_specification(10, None);
    let generate = |specification: &crate::FleetSpecification| {
        read_manifest(&create_directory(specification).1.get_manifest_path()).unwrap()
    };
    assert_eq!(generate(&specification), generate(&specification));
    specification.key_seed = None;
    let [first, second] = [(); 2].map(|()| generate(&specification).value);
    assert_ne!(first.parameters.fleet_id, second.parameters.fleet_id);
    assert_ne!(first.members[0].keys, second.members[0].keys);
}

#[test]
fn enrollment_request_has_public_data_only_and_detects_edits() {
    let directory = tempfile::tempdir().unwrap();
    let nameplate = generate_member(NodeId(7)).nameplate;
    let enrollment = create_enrollment(directory.path(), NodeId(7), None, nameplate).unwrap();
    let secret = read_secret_key(&enrollment.key_path).unwrap();
    let text = fs::read_to_string(&enrollment.request_path).unwrap();
    assert!(!text.contains(&hex::encode(secret.expose_bytes())));
    assert_eq!(enrollment.member.keys, secret.derive_public_keys());

    let copy_path = directory.path().join("copy.enrollment");
    fs::write(&copy_path, text.replace('\n', "\r\n")).unwrap();
    assert_eq!(read_enrollment(&copy_path).unwrap(), enrollment.member);
    assert_error(read_enrollments(directory.path()), "both request id 7");
    fs::write(&copy_path, text.replace("2000000", "3000000")).unwrap();
    assert_error(read_enrollment(&copy_path), "signature does not match");
}
