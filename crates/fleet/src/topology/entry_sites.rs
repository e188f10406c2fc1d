//! Selects the sites to which each gateway links. See `journal/setpoint-flood.md`.

use super::graph::{Graph, UNREACHABLE};
use nexbridge_types::inlets::Inlets;
use rayon::prelude::*;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// To survive faults, a gateway links to one site in 8, within these bounds.
const MIN_ENTRY_SITE_COUNT: usize = 4;
const MAX_REDUNDANT_ENTRY_SITE_COUNT: usize = 16;
/// To save hops, it links to one site in this many, if that is more.
const SITES_PER_ENTRY_SITE: usize = 50;
/// With 15 other gateways, this leaves a gateway within the 64 links that a node may have.
const MAX_ENTRY_SITE_COUNT: usize = 48;
/// The busiest inlet of 100,000 sites then relays under 100 kB per interval. See `journal/inlets.md`.
const SITES_PER_INLET: u32 = 32;
/// The number of candidates times the number of sites, which bounds the time of the joint selection.
const MAX_SEARCH_STEP_COUNT: usize = 16 << 20;
/// Keeps the sum of the sites' costs within `u128`.
const MAX_COST_EXPONENT: u32 = 96;

/// Returns the number of entry sites per gateway.
fn compute_entry_site_count(site_count: usize) -> usize {
    (site_count / 8)
        .clamp(MIN_ENTRY_SITE_COUNT, MAX_REDUNDANT_ENTRY_SITE_COUNT)
        .max(site_count / SITES_PER_ENTRY_SITE)
        .min(MAX_ENTRY_SITE_COUNT)
}

/// Gives a fleet inlets, for good, once its entry sites have stopped growing with it.
pub(crate) fn enable_inlets(inlets: &mut Inlets, member_count: usize) {
    if inlets.site_spacing == 0 && member_count > MAX_ENTRY_SITE_COUNT * SITES_PER_ENTRY_SITE {
        inlets.site_spacing = SITES_PER_INLET;
    }
}

/// Takes a gateway's position in `entry_sites` and a vertex, and tells whether they may get a link.
type LinkFilter<'a> = &'a dyn Fn(usize, usize) -> bool;

/// Completes `entry_sites`, which has the vertices of each gateway, as far as `is_eligible` allows.
///
/// While the entry sites only serve redundancy, each gateway spreads its own. Once their number serves
/// the hop count, they are selected for all gateways together, because a setpoint enters through all.
pub(crate) fn add_entry_sites(
    graph: &Graph,
    entry_sites: &mut [Vec<usize>],
    is_eligible: LinkFilter,
) {
    let target_count = compute_entry_site_count(graph.ids.len());
    if target_count > MAX_REDUNDANT_ENTRY_SITE_COUNT {
        add_joint_sites(graph, entry_sites, target_count, is_eligible);
    }
    add_farthest_sites(graph, entry_sites, target_count, is_eligible);
}

/// Considers only the vertices that are eligible for every gateway.
fn add_joint_sites(
    graph: &Graph,
    entry_sites: &mut [Vec<usize>],
    target_count: usize,
    is_eligible: LinkFilter,
) {
    let component_count = graph.find_separations().count_components();
    if component_count > 1 {
        add_farthest_sites(
            graph,
            entry_sites,
            component_count.min(target_count),
            is_eligible,
        );
    }
    let missing_count = (entry_sites.iter())
        .map(|vertices| target_count.saturating_sub(vertices.len()))
        .sum();
    if missing_count == 0 {
        return;
    }
    let mut distances: Vec<_> = (entry_sites.iter())
        .map(|vertices| compute_distances(graph, vertices))
        .collect();
    // Each goes to the gateway that is farthest from it, so that the loss of a gateway uncovers no region.
    let gateway_count = entry_sites.len();
    let is_candidate = |vertex| (0..gateway_count).all(|index| is_eligible(index, vertex));
    for vertex in select_joint_sites(graph, &entry_sites.concat(), missing_count, is_candidate) {
        let index = (0..entry_sites.len())
            .filter(|&index| entry_sites[index].len() < target_count)
            .max_by_key(|&index| (distances[index][vertex], Reverse(entry_sites[index].len())))
            .expect("`missing_count` is the sum of the gateways' free links");
        entry_sites[index].push(vertex);
        graph.add_source(&mut distances[index], vertex);
    }
}

fn compute_distances(graph: &Graph, sources: &[usize]) -> Vec<u32> {
    let mut distances = vec![UNREACHABLE; graph.ids.len()];
    for &vertex in sources {
        graph.add_source(&mut distances, vertex);
    }
    distances
}

/// Gives each gateway the vertex farthest from its previous ones, among those with the fewest gateway
/// links, until it has `target_count`. A component without an entry site takes precedence.
fn add_farthest_sites(
    graph: &Graph,
    entry_sites: &mut [Vec<usize>],
    target_count: usize,
    is_eligible: LinkFilter,
) {
    let site_count = graph.ids.len();
    let mut gateway_link_counts = vec![0_u8; site_count];
    for &vertex in entry_sites.iter().flatten() {
        gateway_link_counts[vertex] += 1;
    }
    for (index, vertices) in entry_sites.iter_mut().enumerate() {
        if vertices.len() >= target_count {
            continue;
        }
        let mut distances = compute_distances(graph, vertices);
        while vertices.len() < target_count
            && let Some(vertex) = (0..site_count)
                .filter(|&vertex| distances[vertex] > 0 && is_eligible(index, vertex))
                .max_by_key(|&vertex| {
                    (
                        distances[vertex] == UNREACHABLE,
                        Reverse(gateway_link_counts[vertex]),
                        distances[vertex],
                        graph.get_degree(vertex),
                    )
                })
        {
            gateway_link_counts[vertex] += 1;
            graph.add_source(&mut distances, vertex);
            vertices.push(vertex);
        }
    }
}

/// Returns `count` vertices outside `existing` that greedily minimize the sum over all sites of 2 to the power of
/// their hops from an entry site. The last sites decide the response time, so they weigh most.
///
/// A vertex's gain never grows, so only the best one is evaluated again (Minoux, "Accelerated greedy
/// algorithms for maximizing submodular set functions", 1978).
fn select_joint_sites(
    graph: &Graph,
    existing: &[usize],
    count: usize,
    is_candidate: impl Fn(usize) -> bool,
) -> Vec<usize> {
    let mut distances = compute_distances(graph, existing);
    // Sites beyond this distance all have the same cost, which bounds the radius of each search.
    let max_distance =
        compute_covering_distance(graph, distances.clone(), count).min(MAX_COST_EXPONENT);
    for distance in &mut distances {
        *distance = (*distance).min(max_distance);
    }
    let candidates = list_candidates(graph, &distances, count, is_candidate);
    let evaluate_candidate = |distances: &mut Vec<u32>, vertex| {
        (compute_gain(graph, distances, vertex), Reverse(vertex))
    };
    let mut gains: BinaryHeap<_> = (candidates.into_par_iter())
        .map_init(|| distances.clone(), evaluate_candidate)
        .collect();
    let mut selected = Vec::new();
    while selected.len() < count
        && let Some((_, Reverse(vertex))) = gains.pop()
    {
        let gain = evaluate_candidate(&mut distances, vertex);
        if gains.peek().is_some_and(|next| *next > gain) {
            gains.push(gain);
        } else {
            graph.add_source(&mut distances, vertex);
            selected.push(vertex);
        }
    }
    selected
}

/// Returns every candidate that is no entry site. In a large mesh, returns only the best connected one of each range of ids.
fn list_candidates(
    graph: &Graph,
    distances: &[u32],
    selected_count: usize,
    is_candidate: impl Fn(usize) -> bool,
) -> Vec<usize> {
    let vertices = Vec::from_iter(
        (0..distances.len()).filter(|&vertex| distances[vertex] > 0 && is_candidate(vertex)),
    );
    let candidate_count = (MAX_SEARCH_STEP_COUNT / distances.len()).max(2 * selected_count);
    let count_two_hop_paths = |vertex: &usize| -> usize {
        let neighbors = graph.neighbors[*vertex].iter();
        neighbors.map(|&neighbor| graph.get_degree(neighbor)).sum()
    };
    (vertices.chunks((vertices.len() / candidate_count).max(1)))
        .filter_map(|range| range.iter().copied().max_by_key(count_two_hop_paths))
        .collect()
}

/// Returns the largest of `distances` that remains when the farthest vertex becomes a source `count` times.
fn compute_covering_distance(graph: &Graph, mut distances: Vec<u32>, count: usize) -> u32 {
    for _ in 0..count {
        let vertex = (0..distances.len()).max_by_key(|&vertex| distances[vertex]);
        graph.add_source(&mut distances, vertex.expect("the mesh has sites"));
    }
    distances.into_iter().max().expect("the mesh has sites")
}

/// Returns how much `source` would lower the sum of the costs. `distances` is restored.
fn compute_gain(graph: &Graph, distances: &mut [u32], source: usize) -> u128 {
    // The search's queue: each vertex that `source` brings nearer, with its previous distance.
    let mut changes = vec![(source, std::mem::take(&mut distances[source]))];
    let mut index = 0;
    while let Some(&(vertex, _)) = changes.get(index) {
        let distance = distances[vertex] + 1;
        for &neighbor in &graph.neighbors[vertex] {
            if distances[neighbor] > distance {
                changes.push((neighbor, distances[neighbor]));
                distances[neighbor] = distance;
            }
        }
        index += 1;
    }
    let mut gain = 0;
    for (vertex, previous) in changes {
        gain += (1 << previous) - (1 << distances[vertex]);
        distances[vertex] = previous;
    }
    gain
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_fleet::list_ids;
    use crate::topology::mesh::{MeshKind, generate_mesh};
    use nexbridge_tables::Link;
    use nexbridge_types::NodeId;
    use std::collections::BTreeSet;

    fn select_entry_sites(site_count: u32, links: &[Link]) -> (Graph, Vec<Vec<usize>>) {
        let graph = Graph::new(list_ids(site_count), links).unwrap();
        let mut entry_sites = vec![Vec::new(); 3];
        add_entry_sites(&graph, &mut entry_sites, &|_, _| true);
        (graph, entry_sites)
    }

    /// A chain of 60 hubs with 19 leaves each. The farthest site is always a leaf.
    #[test]
    fn large_fleet_links_to_hubs_and_each_gateway_covers_the_whole_mesh() {
        let links = (1..1200).map(|id| match id % 20 {
            0 => (NodeId(id - 20), NodeId(id)),
            offset => (NodeId(id - offset), NodeId(id)),
        });
        let (graph, entry_sites) = select_entry_sites(1200, &Vec::from_iter(links));
        let compute_max_distance =
            |sources: &[usize]| compute_distances(&graph, sources).into_iter().max();
        assert_eq!(compute_max_distance(&entry_sites.concat()), Some(1));
        for vertices in &entry_sites {
            assert_eq!(vertices.len(), 24);
            assert!(compute_max_distance(vertices) <= Some(5), "{vertices:?}");
        }
    }

    #[test]
    fn each_gateway_of_a_large_fleet_links_to_every_component() {
        let ids = list_ids(1000);
        let links = [&ids[..990], &ids[990..995], &ids[995..]]
            .map(|component| generate_mesh(MeshKind::Random, component, 1));
        let (graph, entry_sites) = select_entry_sites(1000, &links.concat());
        for vertices in &entry_sites {
            assert_eq!(BTreeSet::from_iter(vertices).len(), 20);
            assert!(!compute_distances(&graph, vertices).contains(&UNREACHABLE));
        }
    }

    #[test]
    fn existing_entry_sites_remain_and_only_missing_ones_are_added() {
        for (kind, site_count) in [(MeshKind::Random, 1000), (MeshKind::Ring, 10_000)] {
            let links = generate_mesh(kind, &list_ids(site_count), 1);
            let (graph, original) = select_entry_sites(site_count, &links);
            let mut entry_sites = original.clone();
            entry_sites[1].truncate(5);
            entry_sites.push(Vec::new());
            add_entry_sites(&graph, &mut entry_sites, &|_, _| true);
            assert_eq!(
                [&entry_sites[0], &entry_sites[2]],
                [&original[0], &original[2]]
            );
            assert_eq!(entry_sites[1][..5], original[1][..5]);
            let count = original[0].len();
            assert!(entry_sites.iter().all(|vertices| vertices.len() == count));
            assert_eq!(BTreeSet::from_iter(entry_sites.concat()).len(), 4 * count);
        }
    }
}
