use super::*;
use crate::test_fleet::{assert_error, build_specification, generate_member, get_address};
use crate::topology::TopologyReport;
use crate::topology::endpoint::list_impossible_links;
use nexbridge_tables::Link;
use nexbridge_types::manifest::IpVersions;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::net::{Ipv6Addr, SocketAddr};

fn build_manifest(site_count: u32) -> Manifest {
    let specification = build_specification(site_count, None);
    (specification
        .generate_fleet(|id| Some(get_address(id)))
        .unwrap())
    .manifest
}

fn generate_members(ids: std::ops::Range<u32>) -> Vec<Member> {
    ids.map(|id| generate_member(NodeId(id))).collect()
}

fn generate_ipv6_member(id: u32, ip_versions: Option<IpVersions>) -> Member {
    Member {
        address: Some(SocketAddr::from((Ipv6Addr::LOCALHOST, 1 + id as u16))),
        ip_versions,
        ..generate_member(NodeId(id))
    }
}

fn build_links(pairs: &[(u32, u32)]) -> BTreeSet<Link> {
    pairs.iter().map(|&(a, b)| (NodeId(a), NodeId(b))).collect()
}

/// Covers the sites and the links that work in `live`.
fn build_report(manifest: &Manifest, live: &LiveState) -> TopologyReport {
    let ids = manifest.members.iter().map(|member| member.id);
    let links =
        Vec::from_iter((manifest.links.iter().copied()).filter(|link| live.is_working(link)));
    TopologyReport::new(ids.filter(|id| live.is_live(*id)), &links).unwrap()
}

/// Returns the next revision, and the state once the stranded sites have used their new links.
fn repair_mesh(manifest: &Manifest, live: &LiveState) -> (Manifest, LiveState) {
    let changes = plan_repair(manifest, live, &BTreeSet::new())
        .unwrap()
        .changes;
    let failed_links = manifest
        .links
        .iter()
        .copied()
        .filter(|link| live.has_failed(link));
    let next_state = LiveState {
        absent_sites: &live.absent_sites - &live.stranded_sites,
        dead_links: failed_links.collect(),
        ..LiveState::default()
    };
    let next = Change::Relink(changes).derive_live_manifest(manifest, live);
    (next.unwrap(), next_state)
}

#[test]
fn repair_gives_every_running_site_working_links_within_the_degree_and_then_has_nothing_to_do() {
    for seed in 0..40 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let site_count = [20, 60, 300][seed as usize % 3];
        let mut manifest = build_manifest(site_count);
        for id in (0..site_count).choose_multiple(&mut rng, site_count as usize / 4) {
            let change = Change::SetAddress(NodeId(id), Connectivity::default());
            manifest = change.derive_manifest(&manifest).unwrap();
        }
        let absent = (0..site_count)
            .map(NodeId)
            .choose_multiple(&mut rng, site_count as usize / 10);
        let mut live = LiveState {
            stranded_sites: absent.iter().copied().step_by(2).collect(),
            absent_sites: absent.into_iter().collect(),
            ..LiveState::default()
        };
        let links = (manifest.links.iter().copied()).filter(|link| !link.0.is_gateway());
        live.dead_links = links
            .filter(|link| live.is_working(link) && rng.random_bool(0.15))
            .collect();

        let (repaired, next_state) = repair_mesh(&manifest, &live);
        let report = build_report(&repaired, &next_state);
        assert!(report.is_healthy(), "seed {seed}: {report:?}");
        assert!(
            build_report(&repaired, &LiveState::default()).is_healthy(),
            "seed {seed}"
        );
        assert_eq!(list_impossible_links(&repaired, &repaired.links), []);
        for link in &manifest.links {
            assert_eq!(
                repaired.links.contains(link),
                !live.has_failed(link),
                "seed {seed}"
            );
        }
        let changes = plan_repair(&repaired, &next_state, &BTreeSet::new())
            .unwrap()
            .changes;
        assert_eq!(changes, LinkChanges::default(), "seed {seed}");
    }
}

#[test]
fn repair_keeps_a_dead_link_that_it_cannot_replace_and_those_of_an_excluded_site() {
    let live = LiveState {
        dead_links: build_links(&[(1, 2)]),
        ..LiveState::default()
    };
    let plan = plan_repair(&build_manifest(5), &live, &BTreeSet::new()).unwrap();
    assert!(plan.changes.is_empty());
    assert_eq!(plan.underconnected_sites, [(NodeId(1), 3), (NodeId(2), 3)]);

    let (manifest, sites) = (build_manifest(40), BTreeSet::from([NodeId(7)]));
    let live = LiveState {
        absent_sites: sites.clone(),
        stranded_sites: sites.clone(),
        excluded_sites: sites,
        ..LiveState::default()
    };
    let LinkChanges { added, removed } = plan_repair(&manifest, &live, &BTreeSet::new())
        .unwrap()
        .changes;
    assert!(added.union(&removed).all(|(a, b)| a.0 != 7 && b.0 != 7));
}

#[test]
fn repair_avoids_the_pairs_that_were_dead_while_others_remain() {
    let (mut manifest, mut dead_pairs) = (build_manifest(12), BTreeSet::new());
    let site = NodeId(0);
    // Site 0 has 11 possible peers, so four working ones remain after 7 repairs.
    for repair_index in 0..8 {
        let peer = list_link_peers(&manifest.links, site).next().unwrap();
        let live = LiveState {
            dead_links: [(site, peer)].into(),
            ..LiveState::default()
        };
        let changes = plan_repair(&manifest, &live, &dead_pairs).unwrap().changes;
        let has_former_link = !changes.added.is_disjoint(&dead_pairs);
        assert_eq!(has_former_link, repair_index == 7, "{changes:?}");
        dead_pairs.insert((site, peer));
        manifest = (Change::Relink(changes).derive_live_manifest(&manifest, &live)).unwrap();
    }
}

#[test]
fn only_links_between_sites_with_a_stopped_end_hold_key_shares_that_cannot_move() {
    let live = LiveState {
        absent_sites: [1, 2, 3].map(NodeId).into(),
        stranded_sites: [NodeId(2)].into(),
        pending_sites: [NodeId(3)].into(),
        ..LiveState::default()
    };
    let mut removed = build_links(&[(0, 1), (1, 2), (1, 3), (1, 4), (0, 2), (0, 3), (0, 4)]);
    removed.insert((NodeId(1), NodeId::from_gateway_index(0)));
    let changes = LinkChanges {
        removed,
        ..LinkChanges::default()
    };
    let expected = build_links(&[(0, 1), (1, 2), (1, 4)]);
    assert_eq!(changes.list_key_share_losses(&live), expected);
}

#[test]
fn each_of_200_new_sites_links_to_two_of_20_live_ones_until_a_repair_spreads_the_links() {
    for batch_size in [200, 1] {
        let (mut manifest, mut live) = (build_manifest(20), LiveState::default());
        for members in generate_members(20..220).chunks(batch_size) {
            let change = Change::Add(members.to_vec());
            manifest = change.derive_live_manifest(&manifest, &live).unwrap();
            (live.absent_sites).extend(members.iter().map(|member| member.id));
        }
        for id in (20..220).map(NodeId) {
            let peers = Vec::from_iter(list_link_peers(&manifest.links, id));
            let anchor_count = peers.iter().filter(|peer| peer.0 < 20).count();
            // A single site exceeds no degree for its second link.
            assert!(anchor_count >= 2.min(batch_size), "site {id} has {peers:?}");
            assert!(peers.iter().all(|peer| !peer.is_gateway()));
        }
        let live = LiveState::default();
        assert_eq!(build_report(&manifest, &live).high_degree_sites.len(), 20);
        let report = build_report(&repair_mesh(&manifest, &live).0, &live);
        assert!(report.is_healthy(), "{report:?}");
    }
}

#[test]
fn doubling_a_fleet_links_each_new_site_to_a_live_one_within_the_degree() {
    let old = build_manifest(1000);
    let live = LiveState {
        absent_sites: (0..100).map(NodeId).collect(),
        ..LiveState::default()
    };
    let new = Change::Add(generate_members(1000..2000))
        .derive_live_manifest(&old, &live)
        .unwrap();
    assert_eq!(list_unanchored_sites(&old, &new, &live), []);
    assert!(build_report(&new, &LiveState::default()).is_healthy());
}

#[test]
fn repair_connects_the_stranded_ones_of_more_new_sites_than_the_live_ones_can_link_to() {
    let old = build_manifest(10);
    let new = Change::Add(generate_members(10..2000))
        .derive_manifest(&old)
        .unwrap();
    let unanchored = list_unanchored_sites(&old, &new, &LiveState::default());
    let live = LiveState {
        absent_sites: (10..2000).map(NodeId).collect(),
        stranded_sites: unanchored.into_iter().step_by(60).collect(),
        ..LiveState::default()
    };
    let (repaired, next_state) = repair_mesh(&new, &live);
    let report = build_report(&repaired, &next_state);
    assert!(
        report.site_count > 40 && report.component_count == 1,
        "{report:?}"
    );
    assert!(report.cut_points.is_empty(), "{report:?}");
}

#[test]
fn ipv6_site_links_only_to_nodes_that_share_its_version() {
    let old = build_manifest(30);
    let ipv6_only = Change::Add(vec![generate_ipv6_member(50, None)]);
    assert_error(ipv6_only.derive_manifest(&old), "its IP version");
    let dual_stack = (40..46).map(|id| generate_ipv6_member(id, Some(IpVersions::Both)));
    let mixed = Change::Add(dual_stack.collect())
        .derive_manifest(&old)
        .unwrap();
    let new = ipv6_only.derive_manifest(&mixed).unwrap();
    assert!(list_link_peers(&new.links, NodeId(50)).all(|peer| (40..46).contains(&peer.0)));

    // Site 3 moves to IPv6, and keeps its key.
    let connectivity = Connectivity::from(&generate_ipv6_member(3, None));
    let moved = Change::SetAddress(NodeId(3), connectivity)
        .derive_manifest(&new)
        .unwrap();
    assert_eq!(list_impossible_links(&moved, &moved.links), []);
    assert_eq!(moved.members[3].keys, old.members[3].keys);
    assert!(build_report(&moved, &LiveState::default()).is_healthy());
}

#[test]
fn new_fleet_takes_an_ipv6_site_without_such_peers_to_have_ipv4_unless_it_states_otherwise() {
    for (ipv6_count, versions, expected_count) in
        [(2, None, 2), (2, Some(IpVersions::Ipv6), 0), (5, None, 0)]
    {
        let mut members = generate_members(0..8);
        members.extend((8..8 + ipv6_count).map(|id| generate_ipv6_member(id, versions)));
        let ids = crate::topology::endpoint::assume_dual_stack(&mut members);
        members.retain(|member| member.ip_versions == Some(IpVersions::Both));
        assert_eq!((ids.len(), members.len()), (expected_count, expected_count));
    }
}

#[test]
fn relink_that_cannot_work_or_that_cuts_a_site_off_is_refused() {
    // Two complete graphs of five sites, which link 4-5 joins. Sites 0 and 9 have no address.
    let pairs = (0..10).flat_map(|a| (a + 1..a / 5 * 5 + 5).map(move |b| (a, b)));
    let links = build_links(&Vec::from_iter(pairs.chain([(4, 5)])));
    let specification = build_specification(10, Some(links.into_iter().collect()));
    let get_public_address = |id: NodeId| (id.0 != 0 && id.0 != 9).then(|| get_address(id));
    let manifest = specification
        .generate_fleet(get_public_address)
        .unwrap()
        .manifest;
    let live = LiveState {
        absent_sites: [NodeId(8)].into(),
        dead_links: build_links(&[(0, 1), (0, 2)]),
        ..LiveState::default()
    };
    let relink = |added: &[_], removed: &[_]| {
        let (added, removed) = (build_links(added), build_links(removed));
        Change::Relink(LinkChanges { added, removed }).derive_live_manifest(&manifest, &live)
    };
    assert_error(relink(&[(0, 9)], &[]), "neither end has an address");
    assert_error(relink(&[(0, 1)], &[]), "already exists");
    assert_error(relink(&[(0, 0)], &[]), "must join two nodes");
    assert_error(relink(&[(0, 10)], &[]), "not a member");
    assert_error(relink(&[], &[(0, 5)]), "does not exist");
    assert_error(relink(&[], &[(0, 3)]), "single working link");
    assert_error(relink(&[(3, 8)], &[(4, 5)]), "would split the working mesh");
    let new = relink(&[(3, 7)], &[(4, 5), (0, 1)]).unwrap();
    assert_eq!(new.links.len(), manifest.links.len() - 1);
}

#[test]
fn relink_that_cuts_an_absent_site_off_is_refused() {
    // Two complete graphs of five sites, which link 4-5 joins.
    let pairs = (0..10).flat_map(|a| (a + 1..a / 5 * 5 + 5).map(move |b| (a, b)));
    let links = build_links(&Vec::from_iter(pairs.chain([(4, 5)])));
    let specification = build_specification(10, Some(links.into_iter().collect()));
    let fleet = specification.generate_fleet(|id| Some(get_address(id)));
    let manifest = fleet.unwrap().manifest;
    let live = LiveState {
        absent_sites: [NodeId(0), NodeId(5)].into(),
        ..LiveState::default()
    };
    let relink = |added: &[_], removed: &[_]| {
        let (added, removed) = (build_links(added), build_links(removed));
        Change::Relink(LinkChanges { added, removed }).derive_live_manifest(&manifest, &live)
    };
    let links = [(0, 1), (0, 2), (0, 3), (0, 4)];
    assert_error(relink(&[], &links[..3]), "site 0 would keep a single link");
    assert_error(relink(&[], &links), "would split the mesh");
    assert_error(relink(&[], &[(4, 5)]), "would split the mesh");
    relink(&[], &links[..2]).unwrap();
    relink(&[(0, 6), (0, 7)], &links).unwrap();
}

#[test]
fn large_repair_is_split_into_updates_that_fit_and_that_list_the_former_neighbors() {
    let mut manifest = build_manifest(20_000);
    let live = LiveState {
        dead_links: manifest.links.iter().copied().step_by(10).collect(),
        ..LiveState::default()
    };
    let parts = plan_repair(&manifest, &live, &BTreeSet::new())
        .unwrap()
        .changes
        .split_into_revisions();
    assert!(parts.len() > 2);
    for part in parts {
        let next = Change::Relink(part)
            .derive_live_manifest(&manifest, &live)
            .unwrap();
        let update = crate::update::ManifestUpdate::compute_difference(&manifest, &next);
        assert!(postcard::to_stdvec(&update).unwrap().len() < crate::update::MAX_UPDATE_LENGTH);
        let ids = BTreeSet::from_iter(update.members.iter().map(|member| member.id));
        assert!((update.removed_links.iter()).all(|(a, b)| ids.contains(a) && ids.contains(b)));
        manifest = next;
    }
    assert!(build_report(&manifest, &live).is_healthy());
}
