//! What a gateway reports of the running mesh.

use nexbridge_tables::Link;
use nexbridge_types::NodeId;
use std::collections::BTreeSet;

/// The default describes a fleet in which everything works. A site that is not absent is *live*.
#[derive(Clone, Debug, Default)]
pub struct LiveState {
    /// The gateway does not reach them through the mesh.
    pub absent_sites: BTreeSet<NodeId>,
    /// The absent sites that are running, since they poll the gateways for a revision.
    pub stranded_sites: BTreeSet<NodeId>,
    /// The absent sites that have never connected.
    pub pending_sites: BTreeSet<NodeId>,
    /// Between live nodes, with the lower id first.
    pub dead_links: BTreeSet<Link>,
    /// An audit has cut them or one of their links off. No link of theirs is replaced.
    pub excluded_sites: BTreeSet<NodeId>,
}

impl LiveState {
    pub fn is_live(&self, id: NodeId) -> bool {
        !self.absent_sites.contains(&id)
    }

    pub fn is_running(&self, id: NodeId) -> bool {
        self.is_live(id) || self.stranded_sites.contains(&id)
    }

    pub fn is_working(&self, link: &Link) -> bool {
        self.is_live(link.0) && self.is_live(link.1) && !self.dead_links.contains(link)
    }

    /// Whether both ends run and the link still fails. Two stranded sites may well reach each other.
    pub fn has_failed(&self, link: &Link) -> bool {
        let (a, b) = *link;
        self.dead_links.contains(link)
            || self.is_running(a) && self.is_running(b) && self.is_live(a) != self.is_live(b)
    }
}
