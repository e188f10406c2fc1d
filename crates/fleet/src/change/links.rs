//! Changes the links of a manifest: as the operator lists them, or as a change of the members requires.

use crate::build::attach_gateways;
use crate::topology::editor::MeshEditor;
use crate::topology::endpoint::{list_endpoints, list_impossible_links};
use crate::topology::graph::Graph;
use crate::topology::{LiveState, MAX_DEGREE, list_link_peers};
use anyhow::{Result, bail, ensure};
use nexbridge_tables::Link;
use nexbridge_types::{Manifest, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// An update lists both ends of each, at about 110 bytes and a host name.
const MAX_CHANGED_LINK_COUNT: usize = 2_500;

/// Each link has the lower id first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkChanges {
    pub added: BTreeSet<Link>,
    pub removed: BTreeSet<Link>,
}

impl LinkChanges {
    pub fn is_empty(&self) -> bool {
        self.added.is_empty() && self.removed.is_empty()
    }

    /// Returns the removed links at whose one end a site holds a key share of a stopped site. Only a running site can give
    /// its new neighbors shares, and a pending one has neither given nor taken any.
    pub fn list_key_share_losses(&self, live: &LiveState) -> BTreeSet<Link> {
        let links = self.removed.iter().copied().filter(|&(a, b)| {
            !b.is_gateway()
                && [a, b].iter().all(|id| !live.pending_sites.contains(id))
                && [a, b].iter().any(|id| !live.is_running(*id))
        });
        links.collect()
    }

    /// Returns parts that fit one update each. All additions precede the removals.
    pub fn split_into_revisions(&self) -> Vec<Self> {
        let links = Vec::from_iter(self.added.iter().chain(&self.removed).copied());
        let build_part = |links: &[Link]| {
            let (added, removed) = links.iter().partition(|link| self.added.contains(link));
            Self { added, removed }
        };
        links
            .chunks(MAX_CHANGED_LINK_COUNT)
            .map(build_part)
            .collect()
    }
}

/// Returns the sites of `new` that have lost a neighbor since `old` and have fewer than required, each with its degree.
pub fn list_underconnected_sites(old: &Manifest, new: &Manifest) -> Result<Vec<(NodeId, usize)>> {
    let (old, new) = (build_graph(old)?, build_graph(new)?);
    Ok((new.ids.iter().enumerate())
        .map(|(vertex, &id)| (id, new.get_degree(vertex)))
        .filter(|&(id, degree)| {
            degree < new.get_required_degree()
                && (old.find_vertex(id)).is_some_and(|vertex| degree < old.get_degree(vertex))
        })
        .collect())
}

/// Returns the sites of `new` that have gained a neighbor since `old` and have more than `MAX_DEGREE`.
pub fn list_overconnected_sites(old: &Manifest, new: &Manifest) -> Result<Vec<NodeId>> {
    let (old, new) = (build_graph(old)?, build_graph(new)?);
    let get_old_degree = |id| {
        old.find_vertex(id)
            .map_or(0, |vertex| old.get_degree(vertex))
    };
    Ok((new.ids.iter().enumerate())
        .filter(|&(vertex, &id)| new.get_degree(vertex) > get_old_degree(id).max(MAX_DEGREE))
        .map(|(_, &id)| id)
        .collect())
}

/// Returns the sites that `old` lacks and that have no link to a live node.
pub fn list_unanchored_sites(old: &Manifest, new: &Manifest, live: &LiveState) -> Vec<NodeId> {
    let ids = new.members.iter().map(|member| member.id);
    let mut sites =
        BTreeSet::from_iter(ids.filter(|id| !id.is_gateway() && old.find_member(*id).is_none()));
    for (id, peer) in new.links.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
        if sites.contains(&id) && old.find_member(peer).is_some() && live.is_live(peer) {
            sites.remove(&id);
        }
    }
    Vec::from_iter(sites)
}

/// Returns each member whose address is new in `new` and belongs to another member too, with one such member.
pub fn list_shared_addresses(old: &Manifest, new: &Manifest) -> Vec<(NodeId, NodeId)> {
    let (kept, changed): (Vec<_>, Vec<_>) = new.members.iter().partition(|member| {
        (old.find_member(member.id)).is_some_and(|previous| previous.address == member.address)
    });
    let mut owners = BTreeMap::from_iter(
        kept.iter()
            .filter_map(|member| Some((member.address?, member.id))),
    );
    Vec::from_iter(changed.iter().filter_map(|member| {
        let owner = *owners.entry(member.address?).or_insert(member.id);
        (owner != member.id).then_some((member.id, owner))
    }))
}

/// A site's vertex is its index in `manifest.members`.
pub(super) fn build_graph(manifest: &Manifest) -> Result<Graph> {
    Graph::new(
        manifest.members.iter().map(|member| member.id),
        &manifest.links,
    )
}

pub(super) fn apply_link_changes(
    old: &Manifest,
    new: &mut Manifest,
    changes: &LinkChanges,
    live: &LiveState,
) -> Result<()> {
    ensure!(!changes.is_empty(), "there is no link to add or remove");
    for &(a, b) in changes.added.union(&changes.removed) {
        for id in [a, b] {
            ensure!(
                old.find_member(id).is_some(),
                "link {a}-{b} names {id}, which is not a member"
            );
        }
        ensure!(a < b, "link {a}-{b} must join two nodes");
        ensure!(
            !a.is_gateway(),
            "link {a}-{b} cannot change, because every gateway links to all others"
        );
        let (is_added, is_removed) = (
            changes.added.contains(&(a, b)),
            changes.removed.contains(&(a, b)),
        );
        let exists = old.links.binary_search(&(a, b)).is_ok();
        ensure!(
            is_added != is_removed,
            "link {a}-{b} is both added and removed"
        );
        ensure!(!is_added || !exists, "link {a}-{b} already exists");
        ensure!(!is_removed || exists, "link {a}-{b} does not exist");
    }
    let added = Vec::from_iter(changes.added.iter().copied());
    if let Some(((a, b), obstacle)) = list_impossible_links(old, &added).first() {
        bail!("link {a}-{b} cannot work: {obstacle}");
    }
    new.links.retain(|link| !changes.removed.contains(link));
    new.links.extend(added);
    new.links.sort_unstable();
    check_working_links(old, new, changes, live)?;
    check_listed_links(new, changes)
}

/// Like [`check_working_links`], for the time when the absent sites and the dead links have returned.
fn check_listed_links(new: &Manifest, changes: &LinkChanges) -> Result<()> {
    let graph = build_graph(new)?;
    let component_indexes = graph.find_separations().list_component_indexes();
    let mut removed = changes.removed.clone();
    // A repair must be able to remove a link that can never work.
    for (link, _) in list_impossible_links(new, &Vec::from_iter(removed.iter().copied())) {
        removed.remove(&link);
    }
    for (a, b) in removed {
        let (Some(first), Some(second)) = (graph.find_vertex(a), graph.find_vertex(b)) else {
            continue;
        };
        ensure!(
            component_indexes[first] == component_indexes[second],
            "the removal of link {a}-{b} would split the mesh; add another link in the same command, \
             or remove a site with `nexbridge fleet retire`"
        );
        for (id, vertex) in [(a, first), (b, second)] {
            ensure!(
                graph.get_degree(vertex) > 1,
                "site {id} would keep a single link, whose peer could read its power and position; \
                 add another link in the same command"
            );
        }
    }
    Ok(())
}

/// Fails if the removal of working links would cut a live node off, or reveal a site's values to its only neighbor.
fn check_working_links(
    old: &Manifest,
    new: &Manifest,
    changes: &LinkChanges,
    live: &LiveState,
) -> Result<()> {
    let list_working_links = |manifest: &Manifest| {
        let links = manifest.links.iter().copied();
        Vec::from_iter(links.filter(|link| {
            live.is_working(link)
                || changes.added.contains(link)
                    && live.is_running(link.0)
                    && live.is_running(link.1)
        }))
    };
    let ids = old.members.iter().map(|member| member.id);
    let links = list_working_links(new);
    let graph = Graph::new(ids, &links)?;
    let component_indexes = graph.find_separations().list_component_indexes();
    for &(a, b) in (changes.removed.iter()).filter(|link| live.is_working(link)) {
        let (Some(first), Some(second)) = (graph.find_vertex(a), graph.find_vertex(b)) else {
            ensure!(
                list_link_peers(&links, b).any(|peer| !peer.is_gateway()),
                "gateway {b} would have no working link to a site"
            );
            continue;
        };
        ensure!(
            component_indexes[first] == component_indexes[second],
            "the removal of link {a}-{b} would split the working mesh; add another link in the same command"
        );
        for (id, vertex) in [(a, first), (b, second)] {
            ensure!(
                graph.get_degree(vertex) > 1,
                "site {id} would keep a single working link, whose peer could read its power and position; \
                 add another link in the same command"
            );
        }
    }
    Ok(())
}

/// Replaces the links that the new address or IP versions of node `id` rule out.
pub(super) fn replace_impossible_links(
    old: &Manifest,
    new: &mut Manifest,
    id: NodeId,
    live: &LiveState,
) -> Result<()> {
    let links = Vec::from_iter((new.links.iter().copied()).filter(|&(a, b)| a == id || b == id));
    let impossible = list_impossible_links(new, &links);
    if let Some(((a, b), obstacle)) = impossible.iter().find(|((a, _), _)| a.is_gateway()) {
        bail!("gateways {a} and {b} could not link: {obstacle}");
    }
    if impossible.is_empty() {
        return Ok(());
    }
    (new.links).retain(|link| impossible.iter().all(|(other, _)| other != link));
    let affected = BTreeSet::from_iter(impossible.iter().flat_map(|&((a, b), _)| [a, b]));
    restore_links(old, new, &Vec::from_iter(affected), live)
}

/// Gives the `affected` nodes enough neighbors, or an existing member as many as it can get, and bypasses the cut points that `old` did not have.
pub(super) fn restore_links(
    old: &Manifest,
    new: &mut Manifest,
    affected: &[NodeId],
    live: &LiveState,
) -> Result<()> {
    let old_graph = build_graph(old)?;
    let old_search = old_graph.find_separations();
    let endpoints = list_endpoints(&new.members);
    let mut editor = MeshEditor::new(build_graph(new)?, endpoints, new.parameters.revision);
    editor.apply_live_state(live);
    let is_live = |id| old.find_member(id).is_some() && live.is_live(id);
    let vertices = 0..editor.graph.ids.len();
    let new_vertices = Vec::from_iter(
        (vertices.clone()).filter(|&vertex| old.find_member(editor.graph.ids[vertex]).is_none()),
    );
    let is_anchor = Vec::from_iter(editor.graph.ids.iter().map(|id| is_live(*id)));
    // Sites that do not run yet have the lowest degrees, so they would otherwise link mostly to each other.
    if is_anchor.iter().filter(|is_anchor| !**is_anchor).count() > 1 {
        editor.anchor_vertices(&new_vertices, &is_anchor);
    }
    for &id in affected {
        let Some(vertex) = editor.graph.find_vertex(id) else {
            continue;
        };
        while !editor.raise_degree(vertex) {
            let is_split = editor.split_link(vertex);
            // A member's removal must not depend on the free links of others.
            if !is_split && old.find_member(id).is_some() {
                break;
            }
            ensure!(
                is_split,
                "site {id} cannot get {} neighbors: too few sites have an address, a free link and its IP version; \
                 a site with both IPv4 and IPv6 enrolls with `--ip-versions both`",
                editor.graph.get_required_degree()
            );
        }
    }
    editor.join_separations(&old_graph.list_cut_points(&old_search));
    let graph = editor.graph;
    ensure!(
        graph.find_separations().count_components() <= old_search.count_components(),
        "the change would split the mesh, and no free link can join the parts"
    );

    // Gateways order last, so the second end identifies a gateway link.
    new.links.retain(|link| link.1.is_gateway());
    new.links.extend(graph.list_links());
    attach_gateways(&graph, &new.members, &mut new.links, |(site, _)| {
        is_live(site)
    });
    Ok(())
}
