//! The mesh of sites as adjacency lists. Gateways are not part of it.

use super::MIN_DEGREE;
use anyhow::{Context, Result};
use nexbridge_tables::Link;
use nexbridge_types::NodeId;
use std::collections::VecDeque;
use std::ops::Range;

pub(crate) const UNREACHABLE: u32 = u32::MAX;

/// A vertex is an index into `ids`.
pub(crate) struct Graph {
    /// Sorted.
    pub ids: Vec<NodeId>,
    pub neighbors: Vec<Vec<usize>>,
}

impl Graph {
    /// Ignores gateways, their links, and duplicate links.
    pub fn new(ids: impl IntoIterator<Item = NodeId>, links: &[Link]) -> Result<Self> {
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

    pub fn remove_edge(&mut self, a: usize, b: usize) {
        self.neighbors[a].retain(|&neighbor| neighbor != b);
        self.neighbors[b].retain(|&neighbor| neighbor != a);
    }

    pub fn get_required_degree(&self) -> usize {
        MIN_DEGREE.min(self.ids.len().saturating_sub(1))
    }

    pub fn iterate_edges(&self) -> impl Iterator<Item = (usize, usize)> {
        (self.neighbors.iter().enumerate())
            .flat_map(|(a, neighbors)| neighbors.iter().map(move |&b| (a, b)))
            .filter(|(a, b)| a < b)
    }

    /// Sorted, each with the lower id first.
    pub fn list_links(&self) -> Vec<Link> {
        let mut links: Vec<_> = self
            .iterate_edges()
            .map(|(a, b)| (self.ids[a], self.ids[b]))
            .collect();
        links.sort_unstable();
        links
    }

    /// Hopcroft and Tarjan's search for articulation points, without recursion.
    pub fn find_separations(&self) -> Separations {
        let mut preorder = Vec::with_capacity(self.ids.len());
        let mut indexes = vec![None; self.ids.len()];
        let mut separations = Vec::new();
        for root in 0..self.ids.len() {
            if indexes[root].is_some() {
                continue;
            }
            let root_index = preorder.len();
            // Each frame holds a preorder index, the lowest index adjacent to its subtree, and the
            // unvisited neighbors.
            let mut stack = vec![(root_index, root_index, self.neighbors[root].iter())];
            indexes[root] = Some(root_index);
            preorder.push(root);
            while let Some((index, mut lowest, mut neighbors)) = stack.pop() {
                if let Some(&neighbor) = neighbors.next() {
                    let neighbor_index = *indexes[neighbor].get_or_insert(preorder.len());
                    lowest = lowest.min(neighbor_index);
                    stack.push((index, lowest, neighbors));
                    if neighbor_index == preorder.len() {
                        stack.push((
                            neighbor_index,
                            neighbor_index,
                            self.neighbors[neighbor].iter(),
                        ));
                        preorder.push(neighbor);
                    }
                    continue;
                }
                let range = index..preorder.len();
                match stack.last_mut() {
                    None => separations.push(Separation {
                        cut_point: None,
                        range,
                    }),
                    // A root is a cut point only if it has a second child.
                    Some(parent) if lowest >= parent.0 && index != root_index + 1 => {
                        separations.push(Separation {
                            cut_point: Some(preorder[parent.0]),
                            range,
                        });
                    }
                    Some(parent) => parent.1 = parent.1.min(lowest),
                }
            }
        }
        Separations {
            preorder,
            separations,
        }
    }

    /// Sorted.
    pub fn list_cut_points(&self, search: &Separations) -> Vec<NodeId> {
        let vertices = search
            .separations
            .iter()
            .filter_map(|separation| separation.cut_point);
        let mut ids: Vec<_> = vertices.map(|vertex| self.ids[vertex]).collect();
        ids.sort_unstable();
        ids.dedup();
        ids
    }
}

/// A component, or a set of vertices that only `cut_point` joins to the rest of its component.
pub(crate) struct Separation {
    pub cut_point: Option<usize>,
    /// Indexes into `Separations::preorder`.
    pub range: Range<usize>,
}

pub(crate) struct Separations {
    pub preorder: Vec<usize>,
    pub separations: Vec<Separation>,
}

impl Separations {
    /// By vertex, a number that is equal within a component only.
    pub fn list_component_indexes(&self) -> Vec<usize> {
        let mut indexes = vec![0; self.preorder.len()];
        for component in
            (self.separations.iter()).filter(|separation| separation.cut_point.is_none())
        {
            for &vertex in &self.preorder[component.range.clone()] {
                indexes[vertex] = component.range.start;
            }
        }
        indexes
    }

    pub fn count_components(&self) -> usize {
        self.separations
            .iter()
            .filter(|separation| separation.cut_point.is_none())
            .count()
    }
}
