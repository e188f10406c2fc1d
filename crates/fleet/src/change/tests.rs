use super::*;
use crate::authority::Authority;
use crate::test_fleet::{
    assert_error, build_specification, create_authority, generate_member, get_address,
};
use crate::topology::TopologyReport;
use crate::topology::mesh::{MeshKind, generate_mesh};
use crate::update::ManifestUpdate;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[test]
fn random_changes_keep_the_mesh_healthy_and_every_excerpt_equal_to_the_manifest() {
    for (seed, site_count) in [1, 2, 5, 6, 12, 40, 150].into_iter().enumerate() {
        let mut rng = ChaCha8Rng::seed_from_u64(seed as u64);
        let mut manifest = build_specification(site_count, None)
            .generate_fleet(|id| Some(get_address(id)))
            .unwrap()
            .manifest;
        for step in 0..80 {
            let sites = &manifest.members[..manifest.parameters.site_count as usize];
            let existing_id = sites.choose(&mut rng).unwrap().id;
            let change = match rng.random_range(0..5) {
                _ if step == 20 => {
                    Change::Add(vec![generate_member(NodeId::from_gateway_index(3))])
                }
                _ if step == 40 => Change::Retire(NodeId::from_gateway_index(1)),
                0 => Change::Rekey(generate_member(existing_id)),
                1 | 2 if sites.len() > 1 => Change::Retire(existing_id),
                _ => Change::Add(vec![generate_member(NodeId(1000 + step))]),
            };
            let context = format!("seed {seed}, step {step}");
            let expected = change.derive_manifest(&manifest).expect(&context);
            let update = ManifestUpdate::compute_difference(&manifest, &expected);
            for mut excerpt in manifest.build_node_manifests() {
                update.apply_to_excerpt(&mut excerpt);
                match expected.build_node_manifest(excerpt.member.id) {
                    Some(expected) => assert_eq!(excerpt, expected, "{context}"),
                    None => assert_eq!(excerpt.neighbors, [], "{context}"),
                }
            }
            update.apply_to_manifest(&mut manifest);
            assert_eq!(
                (&manifest.members, &manifest.links),
                (&expected.members, &expected.links)
            );
            let report = TopologyReport::new(
                manifest.members.iter().map(|member| member.id),
                &manifest.links,
            )
            .unwrap();
            assert!(report.is_healthy(), "{context}: {report:?}");
        }
    }
}

#[test]
fn site_joins_a_mesh_without_a_free_link() {
    let links = (0..20).flat_map(|a| (1..=4).map(move |step| (NodeId(a), NodeId((a + step) % 20))));
    let (_temporary, _, mut authority) =
        create_authority(&build_specification(20, Some(links.collect())));
    let member = Member {
        address: None,
        ..generate_member(NodeId(20))
    };
    authority.commit_change(&Change::Add(vec![member])).unwrap();
    let report = TopologyReport::new((0..21).map(NodeId), &authority.get_manifest().links).unwrap();
    assert_eq!(report.site_counts_by_degree, [(4, 1), (8, 20)].into());
}

/// Sites 0 to 3 have an address, and sites 4 to 6 do not.
fn build_manifest_with_nat() -> Manifest {
    let links = (0..4).flat_map(|a| (a + 1..7).map(move |b| (NodeId(a), NodeId(b))));
    let get_public_address = |id: NodeId| (id.0 < 4 || id.is_gateway()).then(|| get_address(id));
    let specification = build_specification(7, Some(links.collect()));
    specification
        .generate_fleet(get_public_address)
        .unwrap()
        .manifest
}

fn remove_sites(manifest: Manifest, ids: std::ops::Range<u32>) -> Manifest {
    ids.fold(manifest, |manifest, id| {
        (Change::Retire(NodeId(id)).derive_manifest(&manifest)).unwrap()
    })
}

#[test]
fn site_retires_although_its_neighbors_behind_nat_cannot_get_another_link() {
    let old = build_manifest_with_nat();
    let new = Change::Retire(NodeId(0)).derive_manifest(&old).unwrap();
    let report = TopologyReport::new((1..7).map(NodeId), &new.links).unwrap();
    assert_eq!(report.site_counts_by_degree, [(3, 3), (5, 3)].into());
    assert_eq!(
        list_underconnected_sites(&old, &new).unwrap(),
        [4, 5, 6].map(|id| (NodeId(id), 3))
    );
}

#[test]
fn retirement_does_not_begin_if_it_would_leave_a_site_with_one_neighbor() {
    let begin_retirement = |id| {
        let manifest = remove_sites(build_manifest_with_nat(), 0..id);
        Change::BeginRetirement(NodeId(id)).derive_manifest(&manifest)
    };
    begin_retirement(1).unwrap();
    assert_error(begin_retirement(2), "site 4 would keep a single neighbor");
}

#[test]
fn retiring_sites_count_as_removed_when_another_retirement_begins() {
    let mut manifest = build_manifest_with_nat();
    for id in [0, 1].map(NodeId) {
        manifest = (Change::BeginRetirement(id).derive_manifest(&manifest)).unwrap();
    }
    let result = Change::BeginRetirement(NodeId(2)).derive_manifest(&manifest);
    assert_error(result, "site 4 would keep a single neighbor");
}

#[test]
fn retirement_does_not_begin_if_the_removal_would_split_the_mesh() {
    let manifest = remove_sites(build_manifest_with_nat(), 0..3);
    let result = Change::BeginRetirement(NodeId(3)).derive_manifest(&manifest);
    assert_error(result, "would split the mesh");
}

#[test]
fn update_length_does_not_depend_on_the_site_count() {
    let measure_length = |site_count| {
        let mut specification = build_specification(site_count, Some(Vec::new()));
        specification.links = generate_mesh(
            MeshKind::SmallWorld,
            &crate::test_fleet::list_ids(site_count),
            0,
        );
        let old = specification
            .generate_fleet(|id| Some(get_address(id)))
            .unwrap()
            .manifest;
        let new = Change::Add(vec![generate_member(NodeId(50_000))])
            .derive_manifest(&old)
            .unwrap();
        postcard::to_stdvec(&ManifestUpdate::compute_difference(&old, &new))
            .unwrap()
            .len()
    };
    assert!(measure_length(2_000) < measure_length(200) + 32);
    assert!(measure_length(10_000) < measure_length(2_500) + 32);
}

#[test]
fn former_keys_stay_in_the_manifest_and_cannot_return() {
    let (_temporary, directory, mut authority) = create_authority(&build_specification(8, None));
    let id = NodeId(3);
    let first = authority.get_manifest().find_member(id).unwrap().clone();
    let second = generate_member(id);
    authority
        .commit_change(&Change::Rekey(second.clone()))
        .unwrap();
    assert_error(
        authority.commit_change(&Change::Rekey(first.clone())),
        "already been used by node 3",
    );
    authority.commit_change(&Change::Retire(id)).unwrap();
    assert_error(
        authority.commit_change(&Change::Add(vec![generate_member(id)])),
        "cannot be reused",
    );
    let manifest = crate::read_manifest(&directory.get_manifest_path())
        .unwrap()
        .value;
    assert_eq!(manifest.parameters.revision, 3);
    assert_eq!(
        manifest.list_signing_keys(id).collect::<Vec<_>>(),
        [second.keys.signing, first.keys.signing]
    );
}

#[test]
fn last_site_and_last_operator_key_cannot_be_removed() {
    let (_temporary, _, mut authority) = create_authority(&build_specification(1, None));
    let key = authority.get_manifest().parameters.operator_keys[0];
    assert_error(
        authority.commit_change(&Change::RemoveOperator(key)),
        "0 operator keys",
    );
    assert_error(
        authority.commit_change(&Change::Retire(NodeId(0))),
        "0 sites",
    );
    assert_error(
        authority.commit_change(&Change::Retire(NodeId(9))),
        "node 9 is not a member",
    );
}

#[test]
fn interrupted_change_is_completed_and_a_lost_log_is_reported() {
    let (_temporary, directory, mut authority) = create_authority(&build_specification(8, None));
    let old_file = std::fs::read(directory.get_manifest_path()).unwrap();
    authority.commit_change(&Change::Retire(NodeId(1))).unwrap();
    let expected = authority.get_manifest().clone();
    drop(authority);
    std::fs::write(directory.get_manifest_path(), old_file).unwrap();
    assert_eq!(
        Authority::open(&directory).unwrap().get_manifest(),
        &expected
    );
    std::fs::remove_dir_all(directory.root.join("updates")).unwrap();
    assert_error(Authority::open(&directory), "ends at revision 1");
}

#[test]
fn weights_of_earlier_revisions_survive_joining_resizing_rekeying_and_retiring() {
    let (_temporary, _, mut authority) = create_authority(&build_specification(8, None));
    let id = NodeId(20);
    let nameplate = Nameplate {
        capacity: nexbridge_types::Energy(700_001),
        ..generate_member(id).nameplate
    };
    for change in [
        Change::Add(vec![generate_member(id)]),
        Change::SetRatings(id, nameplate),
        Change::Rekey(Member {
            nameplate,
            ..generate_member(id)
        }),
        Change::BeginRetirement(id),
        Change::Retire(id),
        Change::Retire(NodeId(1)),
    ] {
        authority.commit_change(&change).unwrap();
    }
    let member = authority
        .get_manifest()
        .former_members
        .iter()
        .find(|former| former.member.id == id);
    assert_eq!(
        member.unwrap().member.compute_peak_nameplate(),
        generate_member(id).nameplate
    );
    let list_weights = |id| {
        Vec::from_iter(
            (1..=7).map(|revision| authority.get_manifest().get_weight_kwh(id, revision)),
        )
    };
    assert_eq!(list_weights(id), [0, 2000, 701, 701, 0, 0, 0]);
    assert_eq!(
        list_weights(NodeId(1)),
        [2000, 2000, 2000, 2000, 2000, 2000, 0]
    );
}

#[test]
fn a_majority_of_the_gateways_cannot_be_waived() {
    let (_temporary, _, mut authority) = create_authority(&build_specification(8, None));
    let build_waiver = |index| Change::SetWaiver {
        gateway: NodeId::from_gateway_index(index),
        is_waived: true,
    };
    authority.commit_change(&build_waiver(0)).unwrap();
    assert_error(
        authority.commit_change(&build_waiver(1)),
        "must be a majority",
    );
}

#[test]
fn epoch_period_changes_only_to_another_valid_value() {
    let (_temporary, _, mut authority) = create_authority(&build_specification(8, None));
    let mut set_period = |period_ms| {
        let outcome = authority.commit_change(&Change::SetEpochPeriod { period_ms });
        let error = outcome.err().map(|error| format!("{error:#}"));
        (error, authority.get_manifest().parameters.epoch_period_ms)
    };
    assert_eq!(set_period(750), (None, 750));
    for (period_ms, expected) in [(750, "already 750 ms"), (0, "epoch_period_ms is 0")] {
        let (error, current_ms) = set_period(period_ms);
        assert!(error.unwrap().contains(expected));
        assert_eq!(current_ms, 750);
    }
}

#[test]
fn one_revision_adds_2000_sites_to_a_small_or_a_large_fleet() {
    for site_count in [10, 12_000] {
        let specification = build_specification(site_count, None);
        let fleet = specification.generate_fleet(|id| Some(get_address(id)));
        let old = fleet.unwrap().manifest;
        // In descending order, as a shell may list their files.
        let members = (20_000..22_000).rev().map(|id| generate_member(NodeId(id)));
        let new = Change::Add(members.collect())
            .derive_manifest(&old)
            .unwrap();
        let update = ManifestUpdate::compute_difference(&old, &new);
        let length = postcard::to_stdvec(&update).unwrap().len();
        assert!(length < 2_000 * 160, "the update has {length} bytes");
        let mut applied = old.clone();
        update.apply_to_manifest(&mut applied);
        assert!(applied == new);
        for mut excerpt in old.build_node_manifests().into_iter().step_by(40) {
            update.apply_to_excerpt(&mut excerpt);
            assert_eq!(
                Some(&excerpt),
                new.build_node_manifest(excerpt.member.id).as_ref()
            );
        }
        let ids = new.members.iter().map(|member| member.id);
        assert!(!crate::topology::has_local_defects(ids, &new.links).unwrap());
        assert!(new.parameters.site_diameter <= 10);
        let joining_links =
            (new.links.iter()).filter(|(a, b)| a.0 < 20_000 && (20_000..22_000).contains(&b.0));
        assert!(joining_links.count() >= 4_000.min(site_count as usize));
    }
}

#[test]
fn revision_with_two_requests_for_one_id_or_key_is_refused() {
    let (_temporary, _, mut authority) = create_authority(&build_specification(6, None));
    let [first, same_id, mut same_key] = [7, 7, 8].map(|id| generate_member(NodeId(id)));
    same_key.keys = first.keys;
    for (second, expected) in [
        (same_id, "two requests have the id 7"),
        (same_key, "nodes 7 and 8 have the same key"),
    ] {
        assert_error(
            authority.commit_change(&Change::Add(vec![first.clone(), second])),
            expected,
        );
    }
    assert_eq!(authority.get_manifest().parameters.revision, 1);
}
