//! The public keys that an auditor trusts: those of a manifest.

use nexbridge_settlement::{Certified, FleetId, GatewayKeys, Header, Schedule};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::RevisionKind;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, Manifest, Member, NodeId, NodeManifest, Signed};
use std::collections::{BTreeMap, BTreeSet};

pub struct FleetKeys {
    pub fleet_id: FleetId,
    pub schedule: Schedule,
    /// Every key that each site and gateway has had.
    pub keys: BTreeMap<NodeId, Vec<SignerKey>>,
    /// They were removed, and the manifest does not record that they filed a final receipt.
    pub(crate) forcibly_removed_sites: BTreeSet<NodeId>,
    gateway_history: Vec<GatewayKeys>,
}

impl FleetKeys {
    pub fn from_manifest(manifest: &Manifest) -> Self {
        let former = manifest.former_members.iter().map(|former| &former.member);
        let last_entries = BTreeMap::from_iter(
            manifest
                .former_members
                .iter()
                .map(|former| (former.member.id, former.last_revision + 1)),
        );
        let retirement_revisions: BTreeSet<_> = (manifest.revisions.iter())
            .filter(|record| record.kind == RevisionKind::CompletedRetirement)
            .map(|record| record.revision)
            .collect();
        let removed = last_entries.into_iter().filter(|(id, revision)| {
            manifest.find_member(*id).is_none() && !retirement_revisions.contains(revision)
        });
        Self {
            forcibly_removed_sites: removed.map(|(id, _)| id).collect(),
            gateway_history: GatewayKeys::list_history(manifest),
            ..Self::new(&manifest.parameters, manifest.members.iter().chain(former))
        }
    }

    /// A node manifest has only the current keys of its site, its neighbors and the gateways.
    pub fn from_node_manifest(manifest: &NodeManifest) -> Self {
        let members = manifest.neighbors.iter().chain([&manifest.member]);
        Self::new(&manifest.parameters, members)
    }

    fn new<'a>(parameters: &FleetParameters, members: impl Iterator<Item = &'a Member>) -> Self {
        let mut keys = BTreeMap::<_, Vec<_>>::new();
        for member in members {
            keys.entry(member.id).or_default().push(member.keys.signing);
        }
        Self {
            fleet_id: parameters.fleet_id,
            schedule: Schedule::new(parameters),
            keys,
            forcibly_removed_sites: BTreeSet::new(),
            gateway_history: vec![GatewayKeys::new(parameters)],
        }
    }

    pub fn get_keys(&self, id: NodeId) -> &[SignerKey] {
        self.keys.get(&id).map_or(&[], Vec::as_slice)
    }

    pub fn is_signed_by<T: Signable>(&self, signed: &Signed<T>, id: NodeId) -> bool {
        self.get_keys(id).iter().any(|key| signed.is_signed_by(key))
    }

    pub(crate) fn is_fleet_header(&self, header: &Certified<Header>) -> bool {
        header.value.fleet_id == self.fleet_id && self.is_certified(header)
    }

    /// Whether a majority of the gateways of some revision has signed.
    pub fn is_certified<T: Signable>(&self, certified: &Certified<T>) -> bool {
        certified.was_certified_by(&self.gateway_history)
    }
}
