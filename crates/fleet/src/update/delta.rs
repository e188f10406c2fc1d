//! The difference between two consecutive revisions of a manifest.

use crate::topology::list_link_peers;
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::{FormerMember, RevisionRecord};
use nexbridge_types::zone::{Zone, ZoneId};
use nexbridge_types::{FleetParameters, Manifest, Member, NodeId, NodeManifest};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Its size depends on the change only, not on the size of the fleet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestUpdate {
    /// The parameters of the new revision.
    pub parameters: FleetParameters,
    /// New and changed members, and each member that an added or removed link joins to one that was no new member.
    pub members: Vec<Member>,
    pub removed_members: Vec<NodeId>,
    pub added_links: Vec<(NodeId, NodeId)>,
    pub removed_links: Vec<(NodeId, NodeId)>,
    /// `None` in an update of format version 1 or 2.
    pub record: Option<RevisionRecord>,
    /// A node that was installed later learns only here of a key that no update has listed. Empty in an
    /// update of format version 1 or 2.
    pub removed_operator_keys: Vec<SignerKey>,
    /// New and changed zones. `None` removes one.
    pub zones: Vec<(ZoneId, Option<Zone>)>,
}

impl ManifestUpdate {
    /// Returns the update from `old` to `new`. It ignores `new.former_members`.
    pub fn compute_difference(old: &Manifest, new: &Manifest) -> Self {
        let subtract_links = |from: &Manifest, other: &Manifest| -> Vec<_> {
            let links = from.links.iter().copied();
            links
                .filter(|link| other.links.binary_search(link).is_err())
                .collect()
        };
        let added_links = subtract_links(new, old);
        let removed_links = subtract_links(old, new);
        // The installed manifest of a new member has its neighbors. One that is exported after a removal lacks the
        // key with which the former neighbor has signed its records.
        let directed_links =
            (added_links.iter().chain(&removed_links)).flat_map(|&(a, b)| [(a, b), (b, a)]);
        let unknown_peers = BTreeSet::from_iter(
            directed_links.filter_map(|(id, peer)| old.find_member(id).map(|_| peer)),
        );
        let is_included = |member: &&Member| {
            old.find_member(member.id) != Some(member) || unknown_peers.contains(&member.id)
        };
        Self {
            parameters: new.parameters.clone(),
            members: new.members.iter().filter(is_included).cloned().collect(),
            removed_members: (old.members.iter().map(|member| member.id))
                .filter(|id| new.find_member(*id).is_none())
                .collect(),
            removed_links,
            added_links,
            record: new.revisions.get(old.revisions.len()).copied(),
            zones: BTreeSet::from_iter(old.zones.keys().chain(new.zones.keys()))
                .into_iter()
                .filter(|id| old.zones.get(id) != new.zones.get(id))
                .map(|id| (*id, new.zones.get(id).copied()))
                .collect(),
            removed_operator_keys: (old.parameters.operator_keys.iter().copied())
                .filter(|key| !new.parameters.operator_keys.contains(key))
                .collect(),
        }
    }

    /// `manifest` must have the preceding revision.
    pub fn apply_to_manifest(&self, manifest: &mut Manifest) {
        let last_revision = manifest.parameters.revision;
        let mut former_members = Vec::new();
        for &id in &self.removed_members {
            former_members.extend(
                manifest
                    .find_member_index(id)
                    .map(|index| manifest.members.remove(index)),
            );
        }
        let mut added_members = Vec::new();
        for member in &self.members {
            match manifest
                .members
                .binary_search_by_key(&member.id, |member| member.id)
            {
                Err(_) => added_members.push(member.clone()),
                Ok(index) => {
                    let old = std::mem::replace(&mut manifest.members[index], member.clone());
                    if (old.keys, old.nameplate) != (member.keys, member.nameplate) {
                        former_members.push(old);
                    }
                }
            }
        }
        // A stable sort merges the two sorted runs in linear time.
        if !added_members.is_empty() {
            manifest.members.append(&mut added_members);
            manifest.members.sort_by_key(|member| member.id);
        }
        (manifest.former_members).extend(former_members.into_iter().map(|member| FormerMember {
            member,
            last_revision,
        }));
        if !self.removed_links.is_empty() || !self.added_links.is_empty() {
            let removed_links = BTreeSet::from_iter(&self.removed_links);
            manifest.links.retain(|link| !removed_links.contains(link));
            manifest.links.extend(&self.added_links);
            manifest.links.sort();
            manifest.links.dedup();
        }
        for &(id, zone) in &self.zones {
            match zone {
                Some(zone) => manifest.zones.insert(id, zone),
                None => manifest.zones.remove(&id),
            };
        }
        manifest.revisions.extend(self.record);
        manifest.parameters = self.parameters.clone();
    }

    /// `excerpt` must have the preceding revision. A retired node is left without neighbors.
    pub fn apply_to_excerpt(&self, excerpt: &mut NodeManifest) {
        let own_id = excerpt.member.id;
        let find_member = |id| self.members.iter().find(|member| member.id == id);
        for member in excerpt.neighbors.iter_mut().chain([&mut excerpt.member]) {
            if let Some(changed) = find_member(member.id) {
                member.clone_from(changed);
            }
        }
        for peer in list_link_peers(&self.removed_links, own_id) {
            excerpt.neighbors.retain(|neighbor| neighbor.id != peer);
        }
        let added = list_link_peers(&self.added_links, own_id).filter_map(find_member);
        excerpt.neighbors.extend(added.cloned());
        excerpt.neighbors.sort_by_key(|neighbor| neighbor.id);
        excerpt.parameters = self.parameters.clone();
    }
}
