//! A directed link, as evidence names it.

use nexbridge_types::NodeId;

/// A link that `referrer` claims to use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reference {
    pub referrer: NodeId,
    pub node: NodeId,
}

impl Reference {
    pub fn new(referrer: NodeId, node: NodeId) -> Self {
        Self { referrer, node }
    }

    /// The lower id is first.
    pub fn to_link(self) -> (NodeId, NodeId) {
        (self.referrer.min(self.node), self.referrer.max(self.node))
    }
}
