//! The connected components of the mesh.

use nexbridge_types::{Manifest, NodeId};
use petgraph::unionfind::UnionFind;

/// By member index, the index of one member of the same component.
pub fn label_components(
    manifest: &Manifest,
    mut is_blocked: impl FnMut(NodeId, NodeId) -> bool,
) -> Vec<usize> {
    let mut sets = UnionFind::new(manifest.members.len());
    for &(a, b) in &manifest.links {
        if !is_blocked(a, b) && !is_blocked(b, a) {
            let [a, b] = [a, b].map(|id| {
                manifest
                    .find_member_index(id)
                    .expect("links name members only")
            });
            sets.union(a, b);
        }
    }
    sets.into_labeling()
}
