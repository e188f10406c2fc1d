//! Plans the link changes that give every running site enough working links. See `journal/mesh-repair.md`.

use super::LinkChanges;
use crate::build::attach_gateways;
use crate::topology::editor::MeshEditor;
use crate::topology::endpoint::{list_endpoints, list_impossible_links};
use crate::topology::graph::Graph;
use crate::topology::{LiveState, MAX_DEGREE};
use anyhow::Result;
use nexbridge_tables::Link;
use nexbridge_types::{Manifest, NodeId};
use std::collections::BTreeSet;

#[derive(Debug)]
pub struct RepairPlan {
    pub changes: LinkChanges,
    /// The running sites that keep fewer links to running sites than required, each with that number.
    pub underconnected_sites: Vec<(NodeId, usize)>,
}

/// An absent site keeps its links, because its neighbors hold the replicas that it may need when it returns.
/// Earlier revisions have removed `former_links`, which may still be dead, so any other pair is preferred.
pub fn plan_repair(
    manifest: &Manifest,
    live: &LiveState,
    former_links: &BTreeSet<Link>,
) -> Result<RepairPlan> {
    let is_excluded = |id| live.excluded_sites.contains(&id);
    let impossible_links = list_impossible_links(manifest, &manifest.links);
    let failed_links = (manifest.links.iter().copied())
        .filter(|link| live.has_failed(link))
        .chain(
            (impossible_links.iter().map(|(link, _)| *link)).filter(|link| !live.is_working(link)),
        )
        .filter(|&(a, b)| !a.is_gateway() && !is_excluded(a) && !is_excluded(b));
    let failed_links = BTreeSet::from_iter(failed_links);
    let (working_links, other_links): (Vec<_>, Vec<_>) = (manifest.links.iter().copied())
        .filter(|link| !failed_links.contains(link))
        .partition(|link| {
            !link.1.is_gateway()
                && live.is_working(link)
                && !is_excluded(link.0)
                && !is_excluded(link.1)
        });

    let mut editor = repair_running_sites(
        manifest,
        live,
        &working_links,
        &other_links,
        [&failed_links, former_links],
    )?;
    let graph = &editor.graph;
    let underconnected_sites = (graph.ids.iter().enumerate())
        .map(|(vertex, &id)| (id, graph.get_degree(vertex)))
        .filter(|&(_, degree)| degree < graph.get_required_degree())
        .collect();

    let mut links = [graph.list_links(), other_links].concat();
    let ids = manifest.members.iter().map(|member| member.id);
    let endpoints = list_endpoints(&manifest.members);
    editor = MeshEditor::new(
        Graph::new(ids, &links)?,
        endpoints,
        manifest.parameters.revision,
    );
    editor.apply_live_state(live);
    editor.avoid_links(&failed_links);
    editor.former_links.clone_from(former_links);
    let ids = editor.graph.ids.clone();
    let is_anchor = Vec::from_iter(
        ids.iter()
            .map(|&id| live.is_running(id) && !is_excluded(id)),
    );
    let stopped_vertices = Vec::from_iter(
        (0..ids.len()).filter(|&vertex| !is_anchor[vertex] && !is_excluded(ids[vertex])),
    );
    editor.anchor_vertices(&stopped_vertices, &is_anchor);
    // The failed links of a stopped site leave it short too.
    for &vertex in &stopped_vertices {
        if editor.is_suspect(vertex) {
            editor.raise_degree(vertex);
        }
    }
    editor.restore_needed_links(&failed_links);

    links.retain(|link| link.1.is_gateway());
    links.extend(editor.graph.list_links());
    attach_gateways(&editor.graph, &manifest.members, &mut links, |link| {
        live.is_live(link.0) && !is_excluded(link.0) && !failed_links.contains(&link)
    });
    let [old, new] =
        [&manifest.links, &links].map(|links| BTreeSet::from_iter(links.iter().copied()));
    Ok(RepairPlan {
        changes: LinkChanges {
            added: &new - &old,
            removed: &old - &new,
        },
        underconnected_sites,
    })
}

/// Returns an editor whose graph has the running sites, with their working and their new links.
fn repair_running_sites(
    manifest: &Manifest,
    live: &LiveState,
    working_links: &[Link],
    other_links: &[Link],
    [failed_links, former_links]: [&BTreeSet<Link>; 2],
) -> Result<MeshEditor> {
    let members = manifest.members.iter().map(|member| member.id);
    let (ids, endpoints): (Vec<_>, Vec<_>) = (members.zip(list_endpoints(&manifest.members)))
        .filter(|&(id, _)| {
            !id.is_gateway() && live.is_running(id) && !live.excluded_sites.contains(&id)
        })
        .unzip();
    let graph = Graph::new(ids, working_links)?;
    let mut editor = MeshEditor::new(graph, endpoints, manifest.parameters.revision);
    editor.apply_live_state(live);
    editor.avoid_links(failed_links);
    editor.former_links.clone_from(former_links);
    editor.count_idle_links(other_links);
    let mut vertices = Vec::from_iter(0..editor.graph.ids.len());
    // Free links may be scarce, so the weakest sites choose first.
    vertices.sort_by_key(|&vertex| editor.graph.get_degree(vertex));
    for &vertex in &vertices {
        if !editor.raise_degree(vertex) {
            editor.force_redundancy(vertex);
        }
    }
    for &vertex in &vertices {
        if editor.graph.get_degree(vertex) > MAX_DEGREE {
            editor.lower_degree(vertex);
        }
    }
    editor.join_separations(&[]);
    editor.force_connectivity();
    Ok(editor)
}
