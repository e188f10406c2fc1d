//! What this gateway's neighboring sites have said about the fleet's history since the pool started.
//!
//! Every header and every revision of the manifest floods the mesh, so they know the newest of each.

use crate::transport::log_replicas::{Inventory, LogReplicaKey};
use nexbridge_types::{Instant, Manifest, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// From the first site's answer until the gateway stops waiting for the absent ones.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct EntrySites {
    /// The neighbors of all gateways.
    pub ids: BTreeSet<NodeId>,
    neighbor_count: usize,
    revisions: BTreeMap<NodeId, u64>,
    evidence_deadline: Option<Instant>,
    /// What each connected neighbor has stored, and the receipts that are on their way to it.
    pub inventories: BTreeMap<NodeId, Inventory>,
}

impl EntrySites {
    pub fn apply_manifest(&mut self, manifest: &Manifest, own_id: NodeId) {
        let links = (manifest.links.iter()).filter(|(a, b)| !a.is_gateway() && b.is_gateway());
        self.neighbor_count = links.clone().filter(|(_, id)| *id == own_id).count();
        self.ids = links.map(|(site, _)| *site).collect();
    }

    pub fn handle_evidence(
        &mut self,
        now: Instant,
        site: NodeId,
        revision: u64,
        inventory: Inventory,
    ) {
        self.revisions.insert(site, revision);
        self.inventories.insert(site, inventory);
        self.evidence_deadline.get_or_insert(now + EVIDENCE_TIMEOUT);
    }

    /// Whether the sites have answered, and know no manifest after `revision`. A site's revision is
    /// unsigned, so the majority of the answers decides.
    pub fn have_answered(&self, now: Instant, revision: u64) -> bool {
        let agreeing_count = self
            .revisions
            .values()
            .filter(|other| **other <= revision)
            .count();
        2 * agreeing_count > self.revisions.len()
            && (self.revisions.len() >= self.neighbor_count || Some(now) >= self.evidence_deadline)
    }

    /// Returns the newest sequence of `key` that is durable at a neighbor. `None` if none is connected.
    pub fn find_stored_sequence(&self, key: LogReplicaKey) -> Option<u64> {
        let get_sequence = |held: &Inventory| held.get(&key).copied().unwrap_or(0);
        self.inventories.values().map(get_sequence).max()
    }
}
