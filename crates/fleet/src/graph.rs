//! The mesh of sites as adjacency lists. Gateways are not part of it.

use anyhow::{Context, Result};
use nexbridge_types::NodeId;
use std::collections::VecDeque;

pub(crate) const UNREACHABLE: u32 = u32::MAX;

/// A vertex is an index into `ids`.
#[derive(Clone)]
pub(crate) struct Graph {
    /// Sorted.
    pub ids: Vec<NodeId>,
    pub neighbors: Vec<Vec<usize>>,
}

impl Graph {
    /// Ignores gateways, their links, and duplicate links.
    pub fn new(ids: impl IntoIterator<Item = NodeId>, links: &[(NodeId, NodeId)]) -> Result<Self> {
        let mut ids: Vec<_> = ids.into_iter().filter(|id| !id.is_gateway()).collect();
        ids.sort_unstable();
        let mut graph = Self {
            neighbors: vec![Vec::new(); ids.len()],
            ids,
        };
        for &(a, b) in links
            .iter()
            .filter(|(a, b)| !a.is_gateway() && !b.is_gateway())
        {
            let find_end = |id| {
                (graph.find_vertex(id))
                    .with_context(|| format!("link {a}-{b} names {id}, which is not a site"))
            };
            let (a, b) = (find_end(a)?, find_end(b)?);
            graph.add_edge(a, b);
        }
        Ok(graph)
    }

    pub fn find_vertex(&self, id: NodeId) -> Option<usize> {
        self.ids.binary_search(&id).ok()
    }

    pub fn add_edge(&mut self, a: usize, b: usize) {
        if a != b && !self.neighbors[a].contains(&b) {
            self.neighbors[a].push(b);
            self.neighbors[b].push(a);
        }
    }

    pub fn get_degree(&self, vertex: usize) -> usize {
        self.neighbors[vertex].len()
    }

    /// Adds `source` to the set of vertices from which `distances` counts hops.
    pub fn add_source(&self, distances: &mut [u32], source: usize) {
        distances[source] = 0;
        let mut queue = VecDeque::from([source]);
        while let Some(vertex) = queue.pop_front() {
            let distance = distances[vertex] + 1;
            for &neighbor in &self.neighbors[vertex] {
                if distances[neighbor] > distance {
                    distances[neighbor] = distance;
                    queue.push_back(neighbor);
                }
            }
        }
    }
}
