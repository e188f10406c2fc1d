//! How far a set of working links is from cutting sites off.

use super::graph::Graph;
use anyhow::Result;
use nexbridge_tables::Link;
use nexbridge_types::NodeId;
use std::collections::BTreeMap;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resilience {
    /// The hops from the nearest gateway to the farthest site that one reaches.
    pub depth: u32,
    /// For each site whose failure cuts other sites off from all gateways, their number.
    pub dependent_site_counts: BTreeMap<NodeId, usize>,
}

impl Resilience {
    /// Every end of `links` is a gateway or in `site_ids`.
    pub fn new(site_ids: impl IntoIterator<Item = NodeId>, links: &[Link]) -> Result<Self> {
        let mut graph = Graph::new(site_ids, links)?;
        // One vertex stands for all gateways. The search for separations starts at vertex 0, so it is that one.
        let mut entry_vertices = Vec::new();
        for &(a, b) in links {
            if a.is_gateway() != b.is_gateway() {
                let site = if a.is_gateway() { b } else { a };
                entry_vertices.extend(graph.find_vertex(site).map(|vertex| vertex + 1));
            }
        }
        (graph.neighbors.iter_mut().flatten()).for_each(|vertex| *vertex += 1);
        graph.ids.insert(0, NodeId::from_gateway_index(0));
        graph.neighbors.insert(0, Vec::new());
        for vertex in entry_vertices {
            graph.add_edge(0, vertex);
        }

        let mut distances = vec![u32::MAX; graph.ids.len()];
        graph.add_source(&mut distances, 0);
        let mut dependent_site_counts = BTreeMap::new();
        for separation in graph.find_separations().separations {
            if let Some(vertex) = separation.cut_point
                && (1..u32::MAX).contains(&distances[vertex])
            {
                *dependent_site_counts.entry(graph.ids[vertex]).or_default() +=
                    separation.range.len();
            }
        }
        distances.retain(|distance| *distance < u32::MAX);
        Ok(Self {
            depth: distances.into_iter().max().unwrap_or(0),
            dependent_site_counts,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use std::collections::BTreeSet;

    /// Returns the sites that a gateway reaches without `failed_site`, and the hops to the farthest.
    fn find_reached_sites(links: &[Link], failed_site: Option<NodeId>) -> (BTreeSet<NodeId>, u32) {
        let mut sites = BTreeSet::new();
        for depth in 0.. {
            let next_sites = Vec::from_iter(
                (links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]))
                    .filter(|(a, _)| a.is_gateway() || sites.contains(a))
                    .map(|(_, b)| b)
                    .filter(|b| !b.is_gateway() && Some(*b) != failed_site && !sites.contains(b)),
            );
            if next_sites.is_empty() {
                return (sites, depth);
            }
            sites.extend(next_sites);
        }
        unreachable!("the number of sites is finite")
    }

    #[test]
    fn figures_equal_those_of_removing_each_site_in_turn() {
        let mut cut_point_count = 0;
        for seed in 0..200 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let mut draw_site = || NodeId(3 * rng.random_range(0..20));
            let mut links = Vec::from_iter((0..seed % 40).map(|_| (draw_site(), draw_site())));
            links.extend((0..3).map(|index| (draw_site(), NodeId::from_gateway_index(index))));
            let site_ids = (0..20).map(|index| NodeId(3 * index));

            let (sites, depth) = find_reached_sites(&links, None);
            let count_dependents =
                |site| sites.len() - 1 - find_reached_sites(&links, Some(site)).0.len();
            let expected = Resilience {
                depth,
                dependent_site_counts: (sites.iter().map(|&site| (site, count_dependents(site))))
                    .filter(|(_, count)| *count > 0)
                    .collect(),
            };
            cut_point_count += expected.dependent_site_counts.len();
            assert_eq!(
                Resilience::new(site_ids, &links).unwrap(),
                expected,
                "{seed}"
            );
        }
        assert!(cut_point_count > 200);
    }
}
