//! Generators of connected meshes with 4 to 8 links per site (fewer in fleets of under 5 sites).

use nexbridge_tables::Link;
use nexbridge_types::NodeId;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::VecDeque;
use std::ops::Range;

const MIN_DEGREE: usize = 4;
const MAX_DEGREE: usize = 8;
const BRIDGE_COUNT: usize = 8;
const RING_DIAMETER: usize = 80;

#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum MeshKind {
    /// Random links; the diameter is near 8 at 4,000 sites.
    #[default]
    Random,
    /// A ring with links to the two nearest sites on each side, and random shortcuts.
    SmallWorld,
    /// Two random meshes, the first and the second half of the ids, joined by 8 links.
    TwoRegions,
    /// A ring lattice of diameter 80, or a quarter of the site count if that is less.
    Ring,
}

/// Returns sorted links between `ids`, which must be distinct.
pub fn generate_mesh(kind: MeshKind, ids: &[NodeId], seed: u64) -> Vec<Link> {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let site_count = ids.len();
    let mut graph = Graph(vec![Vec::new(); site_count]);
    match kind {
        MeshKind::TwoRegions if site_count >= 2 * (MIN_DEGREE + 1) => {
            let half = site_count / 2;
            graph.add_random_links(0..half, MAX_DEGREE - 1, rng);
            graph.add_random_links(half..site_count, MAX_DEGREE - 1, rng);
            for index in 0..BRIDGE_COUNT.min(half) {
                graph.add_link(index, half + index, MAX_DEGREE);
            }
        }
        MeshKind::Random | MeshKind::TwoRegions => {
            graph.add_random_links(0..site_count, MAX_DEGREE, rng)
        }
        MeshKind::SmallWorld => {
            graph.add_ring_links(&[1, 2]);
            for _ in 0..site_count / 2 {
                graph.add_link(
                    rng.random_range(0..site_count),
                    rng.random_range(0..site_count),
                    MAX_DEGREE,
                );
            }
        }
        MeshKind::Ring => graph.add_ring_links(&choose_ring_offsets(site_count)),
    }
    let mut links = Vec::new();
    for (&id, neighbors) in ids.iter().zip(&graph.0) {
        let neighbor_ids = neighbors.iter().map(|index| ids[*index]);
        links.extend(
            neighbor_ids
                .filter(|other| id < *other)
                .map(|other| (id, other)),
        );
    }
    links.sort_unstable();
    links
}

/// Neighbor indexes by site index.
struct Graph(Vec<Vec<usize>>);

impl Graph {
    /// Does nothing if the link is a loop, exists already or would exceed `max_degree`.
    fn add_link(&mut self, a: usize, b: usize, max_degree: usize) {
        if a != b && self.0[a].len().max(self.0[b].len()) < max_degree && !self.0[a].contains(&b) {
            self.0[a].push(b);
            self.0[b].push(a);
        }
    }

    fn add_ring_links(&mut self, offsets: &[usize]) {
        let site_count = self.0.len();
        for index in 0..site_count {
            for offset in offsets {
                self.add_link(index, (index + offset) % site_count, MAX_DEGREE);
            }
        }
    }

    /// A random cycle guarantees connectivity, and the configuration model adds the other links.
    fn add_random_links(&mut self, range: Range<usize>, max_degree: usize, rng: &mut impl Rng) {
        let min_degree = MIN_DEGREE.min(range.len().saturating_sub(1));
        loop {
            let mut order: Vec<_> = range.clone().collect();
            order.shuffle(rng);
            for (position, &index) in order.iter().enumerate() {
                self.add_link(index, order[(position + 1) % order.len()], max_degree);
            }
            let mut stubs = Vec::new();
            for index in range.clone() {
                stubs.extend(std::iter::repeat_n(
                    index,
                    rng.random_range(MIN_DEGREE..=max_degree) - 2,
                ));
            }
            stubs.shuffle(rng);
            for pair in stubs.chunks_exact(2) {
                self.add_link(pair[0], pair[1], max_degree);
            }
            for index in range.clone() {
                for _ in 0..100 {
                    if self.0[index].len() >= min_degree {
                        break;
                    }
                    self.add_link(index, rng.random_range(range.clone()), max_degree);
                }
            }
            if self.0[range.clone()]
                .iter()
                .all(|neighbors| neighbors.len() >= min_degree)
            {
                return;
            }
            self.0[range.clone()].iter_mut().for_each(Vec::clear);
        }
    }
}

/// Four offsets in geometric progression, the shortest whose lattice has a diameter of at most 80.
fn choose_ring_offsets(site_count: usize) -> [usize; 4] {
    let build_offsets = |longest: usize| {
        [0.0, 1.0, 2.0, 3.0].map(|step| (longest as f64).powf(step / 3.0).round() as usize)
    };
    let candidates: Vec<_> = (2..=(site_count / RING_DIAMETER).max(2)).collect();
    let index = candidates.partition_point(|longest| {
        compute_ring_diameter(site_count, &build_offsets(*longest)) > RING_DIAMETER
    });
    build_offsets(index + 2)
}

/// All sites of a ring lattice are equivalent, so one breadth-first search suffices.
fn compute_ring_diameter(site_count: usize, offsets: &[usize]) -> usize {
    let mut is_visited = vec![false; site_count];
    let mut queue = VecDeque::from([(0, 0)]);
    let mut diameter = 0;
    while let Some((index, distance)) = queue.pop_front() {
        if index < site_count && !std::mem::replace(&mut is_visited[index], true) {
            diameter = distance;
            for offset in offsets.iter().map(|offset| offset % site_count) {
                for step in [offset, site_count - offset] {
                    queue.push_back(((index + step) % site_count, distance + 1));
                }
            }
        }
    }
    diameter
}
