//! Analysis and repair of the mesh of sites. No I/O.

mod diameter;
pub(crate) mod editor;
pub mod endpoint;
pub(crate) mod entry_sites;
pub(crate) mod graph;
mod live_state;
pub mod mesh;
mod placement;
mod resilience;

pub use diameter::Diameter;
pub(crate) use diameter::estimate_diameter;
pub use live_state::LiveState;
pub use placement::assign_hosts;
pub use resilience::Resilience;

use anyhow::Result;
use editor::MeshEditor;
use endpoint::Endpoint;
use graph::Graph;
use nexbridge_tables::Link;
use nexbridge_types::NodeId;
use std::collections::BTreeMap;

/// Bounds of a site's number of neighboring sites. Gateway links do not count.
pub const MIN_DEGREE: usize = 4;
pub const MAX_DEGREE: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TopologyReport {
    pub site_count: usize,
    pub link_count: usize,
    pub site_counts_by_degree: BTreeMap<usize, usize>,
    /// Fewer than `MIN_DEGREE` neighbors, in a fleet large enough to allow that many.
    pub low_degree_sites: Vec<NodeId>,
    pub high_degree_sites: Vec<NodeId>,
    pub component_count: usize,
    /// The largest over all components.
    pub diameter: Diameter,
    /// Sites whose failure splits their component.
    pub cut_points: Vec<NodeId>,
}

impl TopologyReport {
    /// Ignores gateways and their links, because the mesh must not depend on them.
    pub fn new(ids: impl IntoIterator<Item = NodeId>, links: &[Link]) -> Result<Self> {
        let graph = Graph::new(ids, links)?;
        let list_sites = |predicate: &dyn Fn(usize) -> bool| {
            let vertices =
                (0..graph.ids.len()).filter(|&vertex| predicate(graph.get_degree(vertex)));
            vertices.map(|vertex| graph.ids[vertex]).collect()
        };
        let mut site_counts_by_degree = BTreeMap::new();
        for neighbors in &graph.neighbors {
            *site_counts_by_degree.entry(neighbors.len()).or_default() += 1;
        }
        let search = graph.find_separations();
        Ok(Self {
            site_count: graph.ids.len(),
            link_count: graph.neighbors.iter().map(Vec::len).sum::<usize>() / 2,
            site_counts_by_degree,
            low_degree_sites: list_sites(&|degree| degree < graph.get_required_degree()),
            high_degree_sites: list_sites(&|degree| degree > MAX_DEGREE),
            component_count: search.count_components(),
            diameter: diameter::compute_diameter(&graph),
            cut_points: graph.list_cut_points(&search),
        })
    }

    /// A generous bound for a random mesh of this size. A larger diameter slows every response.
    pub fn get_diameter_limit(&self) -> u32 {
        compute_diameter_limit(self.site_count)
    }

    pub fn is_healthy(&self) -> bool {
        self.low_degree_sites.is_empty()
            && self.high_degree_sites.is_empty()
            && self.cut_points.is_empty()
            && self.component_count == 1
            && self.diameter.hop_count <= self.get_diameter_limit()
    }
}

/// Returns the other end of each link of `id`.
pub(crate) fn list_link_peers(
    links: &[(NodeId, NodeId)],
    id: NodeId,
) -> impl Iterator<Item = NodeId> {
    (links.iter().filter(move |&&(a, b)| a == id || b == id))
        .map(move |&(a, b)| if a == id { b } else { a })
}

fn compute_diameter_limit(site_count: usize) -> u32 {
    site_count.max(1).ilog2() + 4
}

/// Returns links that raise every degree to `MIN_DEGREE`, join components, remove cut points and
/// shorten the diameter, as far as `MAX_DEGREE` allows. Each can work between its `endpoints`.
pub fn propose_links(endpoints: &BTreeMap<NodeId, Endpoint>, links: &[Link]) -> Result<Vec<Link>> {
    let graph = Graph::new(endpoints.keys().copied(), links)?;
    let existing = graph.list_links();
    let site_count = graph.ids.len();
    let mut editor = MeshEditor::new(graph, endpoints.values().copied(), 0);
    for vertex in 0..site_count {
        editor.raise_degree(vertex);
    }
    editor.join_separations(&[]);
    editor.shorten_diameter(compute_diameter_limit(site_count));
    let mut links = editor.graph.list_links();
    links.retain(|link| existing.binary_search(link).is_err());
    Ok(links)
}

/// Whether the mesh fails a requirement other than the diameter, which takes quadratic time.
pub fn has_local_defects(ids: impl IntoIterator<Item = NodeId>, links: &[Link]) -> Result<bool> {
    let graph = Graph::new(ids, links)?;
    let allowed_degrees = graph.get_required_degree()..=MAX_DEGREE;
    Ok(graph.find_separations().separations.len() > 1
        || (graph.neighbors.iter()).any(|neighbors| !allowed_degrees.contains(&neighbors.len())))
}

#[cfg(test)]
mod tests;
