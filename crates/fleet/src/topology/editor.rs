//! Adds links to a mesh without exceeding `MAX_DEGREE`. Random partners keep the diameter small.

use super::diameter::compute_diameter;
use super::graph::{Graph, Separation};
use super::{MAX_DEGREE, MIN_DEGREE};
use nexbridge_types::NodeId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::net::{IpAddr, SocketAddr};

/// Number of random candidates from which one link is chosen.
const CANDIDATE_COUNT: usize = 64;
const MAX_ROUND_COUNT: usize = 30;

pub(crate) struct MeshEditor {
    pub graph: Graph,
    /// By vertex. `None` for a site that only connects outward.
    hosts: Vec<Option<IpAddr>>,
    rng: ChaCha8Rng,
}

impl MeshEditor {
    pub fn new(
        graph: Graph,
        get_address: impl Fn(NodeId) -> Option<SocketAddr>,
        seed: u64,
    ) -> Self {
        let hosts = graph
            .ids
            .iter()
            .map(|&id| Some(get_address(id)?.ip()))
            .collect();
        Self {
            graph,
            hosts,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    fn is_possible_link(&self, a: usize, b: usize) -> bool {
        a != b && self.hosts[a].or(self.hosts[b]).is_some() && !self.graph.neighbors[a].contains(&b)
    }

    /// Adds the best of `candidates`: between different hosts, then with the lowest degrees.
    fn add_best_link(&mut self, candidates: impl IntoIterator<Item = (usize, usize)>) -> bool {
        let get_degree = |vertex| self.graph.get_degree(vertex);
        let best = (candidates.into_iter())
            .filter(|&(a, b)| {
                get_degree(a).max(get_degree(b)) < MAX_DEGREE && self.is_possible_link(a, b)
            })
            .min_by_key(|&(a, b)| {
                (
                    self.hosts[a] == self.hosts[b],
                    get_degree(a) + get_degree(b),
                )
            });
        best.map(|(a, b)| self.graph.add_edge(a, b)).is_some()
    }

    fn draw_vertex(&mut self) -> usize {
        self.rng.random_range(0..self.graph.ids.len())
    }

    /// Returns false if no other site can take a further link to `vertex`.
    pub fn raise_degree(&mut self, vertex: usize) -> bool {
        while self.graph.get_degree(vertex) < self.graph.get_required_degree() {
            let sample: [_; CANDIDATE_COUNT] =
                std::array::from_fn(|_| (vertex, self.draw_vertex()));
            let all = (0..self.graph.ids.len()).map(|other| (vertex, other));
            if !self.add_best_link(sample) && !self.add_best_link(all) {
                return false;
            }
        }
        true
    }

    /// Gives each of `vertices` half of its required links to `partners`, as far as those can take them.
    pub fn attach_vertices(&mut self, vertices: &[usize], mut partners: Vec<usize>) {
        for &vertex in (0..MIN_DEGREE / 2).flat_map(|_| vertices) {
            for _ in 0..2 {
                if partners.is_empty() {
                    return;
                }
                let sample: [_; CANDIDATE_COUNT] = std::array::from_fn(|_| {
                    (vertex, partners[self.rng.random_range(0..partners.len())])
                });
                if self.add_best_link(sample) {
                    break;
                }
                partners.retain(|&partner| self.graph.get_degree(partner) < MAX_DEGREE);
            }
        }
    }

    /// Replaces some link a-b by a-`vertex` and `vertex`-b, which changes no other site's degree.
    pub fn split_link(&mut self, vertex: usize) -> bool {
        let edge = (self.graph.iterate_edges())
            .find(|&(a, b)| self.is_possible_link(vertex, a) && self.is_possible_link(vertex, b));
        let Some((a, b)) = edge else { return false };
        self.graph.remove_edge(a, b);
        self.graph.add_edge(a, vertex);
        self.graph.add_edge(vertex, b);
        true
    }

    /// Joins components and bypasses cut points, except those in the sorted `tolerated_cut_points`.
    ///
    /// One link often removes many separations, so the number handled per round starts at 1 and doubles.
    pub fn join_separations(&mut self, tolerated_cut_points: &[NodeId]) {
        let site_count = self.graph.ids.len();
        for round in 0..MAX_ROUND_COUNT {
            let mut search = self.graph.find_separations();
            search
                .separations
                .retain(|separation| match separation.cut_point {
                    Some(vertex) => tolerated_cut_points
                        .binary_search(&self.graph.ids[vertex])
                        .is_err(),
                    None => separation.range.len() < site_count,
                });
            if search.separations.is_empty() {
                return;
            }
            for Separation { cut_point, range } in search.separations.into_iter().take(1 << round) {
                let candidates: [_; CANDIDATE_COUNT] = std::array::from_fn(|_| {
                    let inside = self.rng.random_range(range.clone());
                    let outside = (range.end + self.rng.random_range(0..site_count - range.len()))
                        % site_count;
                    (search.preorder[inside], search.preorder[outside])
                });
                self.add_best_link(
                    candidates
                        .into_iter()
                        .filter(|link| Some(link.1) != cut_point),
                );
            }
        }
    }

    /// Adds random links, twice as many in each round, until the diameter is at most `limit`.
    pub fn shorten_diameter(&mut self, limit: u32) {
        let mut batch_size = self.graph.ids.len().div_ceil(16);
        while batch_size <= 2 * self.graph.ids.len()
            && compute_diameter(&self.graph).hop_count > limit
        {
            for _ in 0..batch_size {
                let candidates: [_; 4] =
                    std::array::from_fn(|_| (self.draw_vertex(), self.draw_vertex()));
                self.add_best_link(candidates);
            }
            batch_size *= 2;
        }
    }
}
