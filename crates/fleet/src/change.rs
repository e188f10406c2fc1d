//! Derives the next revision of a manifest from a change of membership, keys or ratings. No I/O.

use crate::build::attach_gateways;
use crate::topology::editor::MeshEditor;
use crate::topology::graph::Graph;
use crate::update::list_link_peers;
use crate::validate::{update_totals, validate_manifest};
use anyhow::{Context, Result, bail, ensure};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::{Manifest, Member, Nameplate, NodeId};

#[derive(Clone, Debug)]
pub enum Change {
    Add(Member),
    Retire(NodeId),
    /// Replaces the keys and the address of the member with the same id, and keeps its links.
    Rekey(Member),
    SetRatings(NodeId, Nameplate),
    AddOperator(SignerKey),
    RemoveOperator(SignerKey),
}

impl Change {
    /// Returns the next revision, except for `former_members`, which applying the update extends.
    pub(crate) fn derive_manifest(&self, old: &Manifest) -> Result<Manifest> {
        let mut new = old.clone();
        new.parameters.revision += 1;
        let find_index = |id| {
            old.find_member_index(id)
                .with_context(|| format!("node {id} is not a member"))
        };
        let operator_keys = &mut new.parameters.operator_keys;
        match self {
            Self::Add(member) => {
                let id = member.id;
                ensure!(
                    old.find_member(id).is_none(),
                    "node {id} is already a member"
                );
                ensure!(
                    old.list_signing_keys(id).next().is_none(),
                    "id {id} belongs to a retired node and cannot be reused"
                );
                check_key_is_new(old, member)?;
                new.members.insert(
                    old.members.partition_point(|other| other.id < id),
                    member.clone(),
                );
                restore_links(old, &mut new, &[id])?;
            }
            &Self::Retire(id) => {
                new.members.remove(find_index(id)?);
                new.links.retain(|&(a, b)| a != id && b != id);
                restore_links(
                    old,
                    &mut new,
                    &list_link_peers(&old.links, id).collect::<Vec<_>>(),
                )?;
            }
            Self::Rekey(member) => {
                let current = &mut new.members[find_index(member.id)?];
                check_key_is_new(old, member)?;
                ensure!(
                    member.nameplate == current.nameplate,
                    "the request of node {} has {:?}, but the manifest has {:?}",
                    member.id,
                    member.nameplate,
                    current.nameplate
                );
                current.clone_from(member);
            }
            &Self::SetRatings(id, nameplate) => {
                ensure!(!id.is_gateway(), "gateway {id} has no ratings");
                let current = &mut new.members[find_index(id)?].nameplate;
                ensure!(*current != nameplate, "site {id} already has these ratings");
                *current = nameplate;
            }
            Self::AddOperator(key) if operator_keys.contains(key) => {
                bail!("{} is already an operator key", hex::encode(key.0))
            }
            Self::AddOperator(key) => operator_keys.push(*key),
            Self::RemoveOperator(key) => {
                ensure!(
                    operator_keys.contains(key),
                    "{} is not an operator key",
                    hex::encode(key.0)
                );
                operator_keys.retain(|other| other != key);
            }
        }
        update_totals(&mut new.parameters, &new.members, &new.links);
        validate_manifest(&new).context("the change would make the manifest invalid")?;
        Ok(new)
    }
}

fn check_key_is_new(manifest: &Manifest, member: &Member) -> Result<()> {
    let mut all = (manifest.members.iter())
        .chain(manifest.former_members.iter().map(|former| &former.member));
    match all.find(|other| other.keys.signing == member.keys.signing) {
        Some(other) => bail!(
            "the key in the request has already been used by node {}",
            other.id
        ),
        None => Ok(()),
    }
}

/// Gives the `affected` nodes enough neighbors, and bypasses the cut points that `old` did not have.
fn restore_links(old: &Manifest, new: &mut Manifest, affected: &[NodeId]) -> Result<()> {
    let build_graph = |manifest: &Manifest| {
        Graph::new(
            manifest.members.iter().map(|member| member.id),
            &manifest.links,
        )
    };
    let old_graph = build_graph(old)?;
    let old_search = old_graph.find_separations();
    let get_address = |id| new.find_member(id)?.address;
    let mut editor = MeshEditor::new(build_graph(new)?, get_address, new.parameters.revision);
    for &id in affected {
        let Some(vertex) = editor.graph.find_vertex(id) else {
            continue;
        };
        while !editor.raise_degree(vertex) {
            ensure!(
                editor.split_link(vertex),
                "site {id} cannot get {} neighbors: too few sites have an address and a free link",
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
    attach_gateways(&graph, &new.members, &mut new.links);
    Ok(())
}

#[cfg(test)]
mod tests;
