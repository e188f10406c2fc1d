//! The layouts that versions 1 and 2 share, for their parameters `P` and their members `M`. Signatures cover these
//! encodings, so no field may change.

use nexbridge_types as current;
use nexbridge_types::NodeId;
use nexbridge_types::signed::Signable;
use serde::{Deserialize, Serialize};

/// The signature domains of the version with these parameters.
pub trait Domains: Serialize {
    const MANIFEST: &'static str;
    const NODE_MANIFEST: &'static str;
    const UPDATE: &'static str;
}

#[derive(Serialize, Deserialize)]
pub struct Manifest<P, M> {
    parameters: P,
    members: Vec<M>,
    links: Vec<(NodeId, NodeId)>,
    /// Each with the last revision that lists it.
    former_members: Vec<(M, u64)>,
}

#[derive(Serialize, Deserialize)]
pub struct NodeManifest<P, M> {
    parameters: P,
    member: M,
    neighbors: Vec<M>,
}

#[derive(Serialize, Deserialize)]
pub struct ManifestUpdate<P, M> {
    pub parameters: P,
    pub previous_digest: [u8; 32],
    pub members: Vec<M>,
    pub removed_members: Vec<NodeId>,
    pub added_links: Vec<(NodeId, NodeId)>,
    pub removed_links: Vec<(NodeId, NodeId)>,
}

impl<P: Domains, M: Serialize> Signable for Manifest<P, M> {
    const DOMAIN: &'static str = P::MANIFEST;
}

impl<P: Domains, M: Serialize> Signable for NodeManifest<P, M> {
    const DOMAIN: &'static str = P::NODE_MANIFEST;
}

impl<P: Domains, M: Serialize> Signable for ManifestUpdate<P, M> {
    const DOMAIN: &'static str = P::UPDATE;
}

impl<P: Into<current::FleetParameters>, M: Into<current::Member>> From<Manifest<P, M>>
    for current::Manifest
{
    fn from(old: Manifest<P, M>) -> Self {
        let convert_former = |(member, last_revision): (M, u64)| current::manifest::FormerMember {
            member: member.into(),
            last_revision,
        };
        Self {
            parameters: old.parameters.into(),
            members: old.members.into_iter().map(Into::into).collect(),
            links: old.links,
            former_members: old.former_members.into_iter().map(convert_former).collect(),
            revisions: Vec::new(),
            zones: Default::default(),
        }
    }
}

impl<P: Into<current::FleetParameters>, M: Into<current::Member>> From<NodeManifest<P, M>>
    for current::NodeManifest
{
    fn from(old: NodeManifest<P, M>) -> Self {
        Self {
            parameters: old.parameters.into(),
            member: old.member.into(),
            neighbors: old.neighbors.into_iter().map(Into::into).collect(),
        }
    }
}
