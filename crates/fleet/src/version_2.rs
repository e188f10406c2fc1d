//! The layouts of version 2 manifests and updates, which have no [`RevisionRecord`]s. Their signatures
//! cover these encodings, so no field may change.
//!
//! [`RevisionRecord`]: nexbridge_types::manifest::RevisionRecord

use nexbridge_types as current;
use nexbridge_types::manifest::FormerMember;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, Member, NodeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Manifest {
    parameters: FleetParameters,
    members: Vec<Member>,
    links: Vec<(NodeId, NodeId)>,
    former_members: Vec<FormerMember>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ManifestUpdate {
    parameters: FleetParameters,
    previous_digest: [u8; 32],
    members: Vec<Member>,
    removed_members: Vec<NodeId>,
    added_links: Vec<(NodeId, NodeId)>,
    removed_links: Vec<(NodeId, NodeId)>,
}

impl Signable for Manifest {
    const DOMAIN: &'static str = "nexbridge manifest v2\0";
}

impl Signable for ManifestUpdate {
    const DOMAIN: &'static str = "nexbridge manifest update v2\0";
}

impl From<Manifest> for current::Manifest {
    fn from(old: Manifest) -> Self {
        Self {
            parameters: old.parameters,
            members: old.members,
            links: old.links,
            former_members: old.former_members,
            revisions: Vec::new(),
        }
    }
}

impl From<ManifestUpdate> for crate::update::ManifestUpdate {
    fn from(old: ManifestUpdate) -> Self {
        Self {
            parameters: old.parameters,
            previous_digest: old.previous_digest,
            members: old.members,
            removed_members: old.removed_members,
            added_links: old.added_links,
            removed_links: old.removed_links,
            record: None,
            removed_operator_keys: Vec::new(),
        }
    }
}
