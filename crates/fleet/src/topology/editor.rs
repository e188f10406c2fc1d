//! Adds links that can work to a mesh, within `MAX_DEGREE` wherever that connects every site. Random partners keep the
//! diameter small.

use super::diameter::compute_diameter;
use super::endpoint::Endpoint;
use super::graph::{Graph, Separation};
use super::{LiveState, MAX_DEGREE};
use nexbridge_tables::Link;
use nexbridge_types::NodeId;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// Number of random candidates from which one link is chosen.
const CANDIDATE_COUNT: usize = 64;
const MAX_ROUND_COUNT: usize = 30;
/// With fewer working links, a site's neighbor can read its values.
const REDUNDANT_LINK_COUNT: usize = 2;
/// The degree up to which a running site takes links to sites that do not run yet, if those would otherwise have none.
const MAX_ANCHOR_DEGREE: usize = 32;
/// The same for running sites. With 16 gateways, it is the limit of a node's links.
const MAX_FORCED_DEGREE: usize = 48;

#[derive(Clone, Copy)]
struct Site {
    endpoint: Endpoint,
    is_absent: bool,
    /// One of its links has failed, perhaps because its address does not reach it.
    is_suspect: bool,
    /// Its links to other sites that the graph omits.
    idle_link_count: usize,
}

pub(crate) struct MeshEditor {
    pub graph: Graph,
    /// By vertex.
    sites: Vec<Site>,
    /// Pairs of vertices that get no link, in both orders.
    avoided_pairs: BTreeSet<(usize, usize)>,
    /// Links that are added only for lack of others.
    pub former_links: BTreeSet<Link>,
    degree_limit: usize,
    rng: ChaCha8Rng,
}

impl MeshEditor {
    /// `endpoints` start with one per vertex.
    pub fn new(graph: Graph, endpoints: impl IntoIterator<Item = Endpoint>, seed: u64) -> Self {
        let build_site = |endpoint| Site {
            endpoint,
            is_absent: false,
            is_suspect: false,
            idle_link_count: 0,
        };
        Self {
            sites: Vec::from_iter((endpoints.into_iter().take(graph.ids.len())).map(build_site)),
            graph,
            avoided_pairs: BTreeSet::new(),
            former_links: BTreeSet::new(),
            degree_limit: MAX_DEGREE,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Makes absent sites the last choice as partners.
    pub fn apply_live_state(&mut self, live: &LiveState) {
        for (site, &id) in self.sites.iter_mut().zip(&self.graph.ids) {
            site.is_absent = !live.is_live(id);
        }
    }

    /// Never proposes `failed_links`, and prefers links that do not depend on the addresses of their ends.
    pub fn avoid_links(&mut self, failed_links: &BTreeSet<Link>) {
        for &link in failed_links {
            self.avoid_link(link, |site| site.is_suspect = true);
        }
    }

    /// Takes links that exist but are not in the graph. They count toward the limit of a degree.
    pub fn count_idle_links(&mut self, links: &[Link]) {
        for &link in links.iter().filter(|link| !link.1.is_gateway()) {
            self.avoid_link(link, |site| site.idle_link_count += 1);
        }
    }

    fn avoid_link(&mut self, (a, b): Link, update_site: impl Fn(&mut Site)) {
        let vertices = [a, b].map(|id| self.graph.find_vertex(id));
        for vertex in vertices.into_iter().flatten() {
            update_site(&mut self.sites[vertex]);
        }
        if let [Some(a), Some(b)] = vertices {
            self.avoided_pairs.extend([(a, b), (b, a)]);
        }
    }

    pub fn is_suspect(&self, vertex: usize) -> bool {
        self.sites[vertex].is_suspect
    }

    fn count_links(&self, vertex: usize) -> usize {
        self.graph.get_degree(vertex) + self.sites[vertex].idle_link_count
    }

    fn has_free_link(&self, vertex: usize) -> bool {
        self.count_links(vertex) < self.degree_limit
    }

    fn is_possible_link(&self, a: usize, b: usize) -> bool {
        a != b
            && self.sites[a].endpoint.can_link_to(self.sites[b].endpoint)
            && !self.graph.neighbors[a].contains(&b)
            && !self.avoided_pairs.contains(&(a, b))
    }

    /// Adds the best of `candidates`: between live sites, no former link, without a suspect address, between different hosts, and then
    /// with the lowest degrees.
    fn add_best_link(&mut self, candidates: impl IntoIterator<Item = (usize, usize)>) -> bool {
        let can_connect = |site: Site, peer: Site| {
            !peer.is_suspect && site.endpoint.can_connect_to(peer.endpoint)
        };
        let best = (candidates.into_iter())
            .filter(|&(a, b)| {
                self.has_free_link(a) && self.has_free_link(b) && self.is_possible_link(a, b)
            })
            .min_by_key(|&(a, b)| {
                let (first, second) = (self.sites[a], self.sites[b]);
                let link = (self.graph.ids[a.min(b)], self.graph.ids[a.max(b)]);
                (
                    u8::from(first.is_absent) + u8::from(second.is_absent),
                    self.former_links.contains(&link),
                    !can_connect(first, second) && !can_connect(second, first),
                    first.endpoint.address == second.endpoint.address,
                    self.count_links(a) + self.count_links(b),
                )
            });
        best.map(|(a, b)| self.graph.add_edge(a, b)).is_some()
    }

    fn run_with_degree_limit(&mut self, limit: usize, step: impl FnOnce(&mut Self)) {
        self.degree_limit = limit;
        step(self);
        self.degree_limit = MAX_DEGREE;
    }

    fn draw_vertex(&mut self) -> usize {
        self.rng.random_range(0..self.graph.ids.len())
    }

    /// Returns false if no other site can take a further link to `vertex`.
    pub fn raise_degree(&mut self, vertex: usize) -> bool {
        self.raise_degree_to(vertex, self.graph.get_required_degree())
    }

    fn raise_degree_to(&mut self, vertex: usize, degree: usize) -> bool {
        while self.graph.get_degree(vertex) < degree {
            let sample: [_; CANDIDATE_COUNT] =
                std::array::from_fn(|_| (vertex, self.draw_vertex()));
            let all = (0..self.graph.ids.len()).map(|other| (vertex, other));
            if !self.has_free_link(vertex)
                || !self.add_best_link(sample) && !self.add_best_link(all)
            {
                return false;
            }
        }
        true
    }

    /// Gives `vertex` two links, even if a degree then exceeds `MAX_DEGREE`.
    pub fn force_redundancy(&mut self, vertex: usize) {
        self.run_with_degree_limit(MAX_FORCED_DEGREE, |editor| {
            editor.raise_degree_to(vertex, REDUNDANT_LINK_COUNT);
        });
    }

    /// Joins components and bypasses cut points, even if a degree then exceeds `MAX_DEGREE`.
    pub fn force_connectivity(&mut self) {
        self.run_with_degree_limit(MAX_FORCED_DEGREE, |editor| editor.join_separations(&[]));
    }

    /// Moves the links of `vertex` beyond `MAX_DEGREE` to other sites, as far as their other ends keep their degree.
    pub fn lower_degree(&mut self, vertex: usize) {
        let mut neighbors = self.graph.neighbors[vertex].clone();
        neighbors.sort_by_key(|&neighbor| Reverse(self.graph.get_degree(neighbor)));
        for neighbor in neighbors {
            if self.graph.get_degree(vertex) <= MAX_DEGREE {
                return;
            }
            let degree = (self.graph.get_degree(neighbor)).min(self.graph.get_required_degree());
            self.graph.remove_edge(vertex, neighbor);
            if !self.raise_degree_to(neighbor, degree) {
                self.graph.add_edge(vertex, neighbor);
            }
        }
    }

    /// Gives each of `vertices` two links to *anchors*, so that it joins the mesh whichever other sites run. The anchors
    /// exceed `MAX_DEGREE` only if that gives each of `vertices` a link, and nothing else does.
    pub fn anchor_vertices(&mut self, vertices: &[usize], is_anchor: &[bool]) {
        let unanchored_count = self.add_anchor_links(vertices, is_anchor, 1);
        let anchors = (0..is_anchor.len()).filter(|&vertex| is_anchor[vertex]);
        let spare_count = anchors
            .map(|anchor| MAX_ANCHOR_DEGREE.saturating_sub(self.count_links(anchor)))
            .sum();
        let limit = if (1..=spare_count).contains(&unanchored_count) {
            MAX_ANCHOR_DEGREE
        } else {
            MAX_DEGREE
        };
        self.run_with_degree_limit(limit, |editor| {
            for link_count in 1..=REDUNDANT_LINK_COUNT {
                editor.add_anchor_links(vertices, is_anchor, link_count);
            }
        });
    }

    /// Adds one link to each of `vertices` that has fewer than `link_count` anchors. Returns how many could get none.
    fn add_anchor_links(
        &mut self,
        vertices: &[usize],
        is_anchor: &[bool],
        link_count: usize,
    ) -> usize {
        let mut anchors = Vec::from_iter((0..is_anchor.len()).filter(|&vertex| is_anchor[vertex]));
        let mut failure_count = 0;
        for &vertex in vertices {
            let neighbors = self.graph.neighbors[vertex].iter();
            if neighbors.filter(|neighbor| is_anchor[**neighbor]).count() >= link_count {
                continue;
            }
            let sample = Vec::from_iter(
                (0..CANDIDATE_COUNT).map_while(|_| anchors.choose(&mut self.rng).copied()),
            );
            if !self.add_best_link(sample.into_iter().map(|anchor| (vertex, anchor))) {
                anchors.retain(|&anchor| self.has_free_link(anchor));
                let all = anchors.iter().map(|&anchor| (vertex, anchor));
                failure_count += usize::from(!self.add_best_link(all));
            }
        }
        failure_count
    }

    /// Puts back those of `failed_links` that an end could not replace, since they may work again.
    pub fn restore_needed_links(&mut self, failed_links: &BTreeSet<Link>) {
        for &(a, b) in failed_links {
            if let [Some(a), Some(b)] = [a, b].map(|id| self.graph.find_vertex(id))
                && self.count_links(a).min(self.count_links(b)) < self.graph.get_required_degree()
            {
                self.avoided_pairs.remove(&(a, b));
                self.add_best_link([(a, b)]);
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
