use super::graph::UNREACHABLE;
use super::*;
use crate::test_fleet::{build_specification, get_address, list_ids};
use crate::topology::list_link_peers;
use crate::topology::mesh::{MeshKind, generate_mesh};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn draw_mesh(seed: u64) -> (Vec<NodeId>, Vec<Link>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let site_count = rng.random_range(1..150);
    let link_count = rng.random_range(0..3 * site_count / 2);
    let mut draw_id = || NodeId(rng.random_range(0..site_count));
    (
        list_ids(site_count),
        (0..link_count).map(|_| (draw_id(), draw_id())).collect(),
    )
}

fn count_components_naively(graph: &Graph) -> usize {
    let mut distances = vec![UNREACHABLE; graph.ids.len()];
    let is_new_component = |&vertex: &usize| {
        let is_new = distances[vertex] == UNREACHABLE;
        graph.add_source(&mut distances, vertex);
        is_new
    };
    (0..graph.ids.len()).filter(is_new_component).count()
}

#[test]
fn report_matches_naive_algorithms() {
    for seed in 0..60 {
        let (ids, links) = draw_mesh(seed);
        let graph = Graph::new(ids.clone(), &links).unwrap();
        let component_count = count_components_naively(&graph);
        let is_cut_point = |id: &NodeId| {
            let other_links: Vec<_> = links
                .iter()
                .copied()
                .filter(|(a, b)| a != id && b != id)
                .collect();
            let other_ids = ids.iter().copied().filter(|other| other != id);
            count_components_naively(&Graph::new(other_ids, &other_links).unwrap())
                > component_count
        };
        let finite_distances = (0..ids.len()).flat_map(|source| {
            let mut distances = vec![UNREACHABLE; ids.len()];
            graph.add_source(&mut distances, source);
            distances
                .into_iter()
                .filter(|distance| *distance != UNREACHABLE)
        });
        let report = TopologyReport::new(ids.clone(), &links).unwrap();
        assert_eq!(report.component_count, component_count, "seed {seed}");
        assert_eq!(
            report.cut_points,
            ids.iter().copied().filter(is_cut_point).collect::<Vec<_>>(),
            "seed {seed}"
        );
        assert_eq!(
            Some(report.diameter.hop_count),
            finite_distances.max(),
            "seed {seed}"
        );
        let estimate = estimate_diameter(&Graph::new(ids.clone(), &links).unwrap());
        let exact = report.diameter.hop_count;
        assert!(
            (exact.div_ceil(2)..=exact).contains(&estimate),
            "seed {seed}"
        );
    }
}

#[test]
fn proposed_links_repair_sparse_clustered_and_long_meshes() {
    let cliques =
        (0..200).flat_map(|a| (a + 1..a / 5 * 5 + 5).map(move |b| (NodeId(a), NodeId(b))));
    let structured = [
        (list_ids(200), cliques.collect()),
        (
            list_ids(300),
            (0..300)
                .flat_map(|a| [1, 2].map(|step| (NodeId(a), NodeId((a + step) % 300))))
                .collect(),
        ),
    ];
    for (index, (ids, mut links)) in (0..60).map(draw_mesh).chain(structured).enumerate() {
        let before = TopologyReport::new(ids.clone(), &links).unwrap();
        links.extend(
            propose_links(
                &ids.iter().map(|id| (*id, Endpoint::UNRESTRICTED)).collect(),
                &links,
            )
            .unwrap(),
        );
        let mut after = TopologyReport::new(ids, &links).unwrap();
        assert_eq!(
            std::mem::take(&mut after.high_degree_sites),
            before.high_degree_sites
        );
        assert!(after.is_healthy(), "mesh {index}: {after:?}");
    }
}

#[test]
fn hosts_are_balanced_and_separate_neighbors() {
    let ids = list_ids(1000);
    let links = generate_mesh(MeshKind::Random, &ids, 3);
    for (host_count, max_shared_link_count) in
        [(1, links.len()), (3, links.len() / 6), (10, 0), (1500, 0)]
    {
        let hosts = assign_hosts(ids.clone(), &links, host_count).unwrap();
        let shared_link_count = links
            .iter()
            .filter(|(a, b)| hosts[a.0 as usize] == hosts[b.0 as usize])
            .count();
        assert!(
            shared_link_count <= max_shared_link_count,
            "{host_count} hosts share {shared_link_count} links"
        );
        let count_sites = |host| hosts.iter().filter(|other| **other == host).count();
        assert_eq!(
            (0..host_count).map(count_sites).max(),
            Some(ids.len().div_ceil(host_count))
        );
    }
}

#[test]
fn each_gateway_has_entry_sites_in_every_part_of_the_mesh() {
    let chain = (1..400).map(|id| (NodeId(id - 1), NodeId(id))).collect();
    let manifest = build_specification(400, Some(chain))
        .generate_fleet(|id| Some(get_address(id)))
        .unwrap()
        .manifest;
    let mut all_entry_sites = std::collections::BTreeSet::new();
    for gateway in (0..3).map(NodeId::from_gateway_index) {
        let (gateways, sites): (Vec<_>, Vec<_>) =
            list_link_peers(&manifest.links, gateway).partition(|id| id.is_gateway());
        assert_eq!((gateways.len(), sites.len()), (2, 16));
        assert!(
            (0..400).all(|id| sites.iter().any(|site| site.0.abs_diff(id) <= 30)),
            "{sites:?}"
        );
        all_entry_sites.extend(sites);
    }
    assert_eq!(all_entry_sites.len(), 48);
}
