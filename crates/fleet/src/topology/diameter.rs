//! The diameter, by breadth-first searches from 64 sources at a time, one per bit of a word.

use super::graph::{Graph, UNREACHABLE};
use rayon::prelude::*;
use std::cmp::Reverse;

/// An exact diameter takes quadratic time, so larger meshes are searched from a sample of sites
/// and from the far ends that `estimate_diameter` finds.
const MAX_EXACT_SITE_COUNT: usize = 5_000;
const SAMPLE_COUNT: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Diameter {
    pub hop_count: u32,
    /// If false, `hop_count` is a lower bound and at least half of the diameter of a connected mesh.
    pub is_exact: bool,
}

pub(super) fn compute_diameter(graph: &Graph) -> Diameter {
    let site_count = graph.ids.len();
    let is_exact = site_count <= MAX_EXACT_SITE_COUNT;
    let step = if is_exact {
        1
    } else {
        site_count / SAMPLE_COUNT
    };
    let sources: Vec<_> = (0..site_count).step_by(step).collect();
    let adjacency = Adjacency::new(graph);
    let hop_count = (sources.par_chunks(u64::BITS as usize))
        .map(|sources| compute_max_eccentricity(&adjacency, sources))
        .max();
    Diameter {
        hop_count: hop_count.unwrap_or(0).max(estimate_diameter(graph)),
        is_exact,
    }
}

/// At least half of the largest component diameter and at most all of it, from two searches per
/// component. The second starts at the farthest vertex of the first.
pub(crate) fn estimate_diameter(graph: &Graph) -> u32 {
    let mut sources = Vec::from_iter(0..graph.ids.len());
    let mut distances = Vec::new();
    for _ in 0..2 {
        distances = vec![UNREACHABLE; graph.ids.len()];
        for &source in &sources {
            if distances[source] == UNREACHABLE {
                graph.add_source(&mut distances, source);
            }
        }
        sources.sort_by_key(|&vertex| Reverse(distances[vertex]));
    }
    distances.into_iter().max().unwrap_or(0)
}

/// Contiguous adjacency lists, which fit the cache where `Graph` does not.
struct Adjacency {
    offsets: Vec<u32>,
    neighbors: Vec<u32>,
}

impl Adjacency {
    fn new(graph: &Graph) -> Self {
        let (mut offsets, mut neighbors) = (vec![0], Vec::new());
        for list in &graph.neighbors {
            neighbors.extend(list.iter().map(|&neighbor| neighbor as u32));
            offsets.push(neighbors.len() as u32);
        }
        Self { offsets, neighbors }
    }

    fn iterate_neighbors(&self, vertex: usize) -> impl Iterator<Item = usize> {
        let range = self.offsets[vertex] as usize..self.offsets[vertex + 1] as usize;
        self.neighbors[range]
            .iter()
            .map(|&neighbor| neighbor as usize)
    }
}

fn compute_max_eccentricity(adjacency: &Adjacency, sources: &[usize]) -> u32 {
    let vertex_count = adjacency.offsets.len() - 1;
    let all_bits = u64::MAX >> (64 - sources.len());
    let mut visited = vec![0u64; vertex_count];
    let mut arriving = visited.clone();
    let mut frontier: Vec<_> = (sources.iter().enumerate())
        .map(|(bit, &vertex)| (vertex, 1 << bit))
        .collect();
    let mut reached = Vec::new();
    let mut hop_count = 0;
    loop {
        for &(vertex, bits) in &frontier {
            visited[vertex] |= bits;
        }
        if frontier.len() > vertex_count / 8 {
            // A sequential scan is faster than following the edges of a large frontier.
            frontier.clear();
            for vertex in (0..vertex_count).filter(|&vertex| visited[vertex] != all_bits) {
                let bits = (adjacency.iterate_neighbors(vertex))
                    .fold(0, |bits, neighbor| bits | visited[neighbor]);
                frontier.push((vertex, bits & !visited[vertex]));
            }
        } else {
            for (vertex, bits) in frontier.drain(..) {
                for neighbor in adjacency.iterate_neighbors(vertex) {
                    if arriving[neighbor] == 0 {
                        reached.push(neighbor);
                    }
                    arriving[neighbor] |= bits;
                }
            }
            let take_new_bits = |vertex: usize| {
                (
                    vertex,
                    std::mem::take(&mut arriving[vertex]) & !visited[vertex],
                )
            };
            frontier.extend(reached.drain(..).map(take_new_bits));
        }
        frontier.retain(|entry| entry.1 != 0);
        if frontier.is_empty() {
            return hop_count;
        }
        hop_count += 1;
    }
}
