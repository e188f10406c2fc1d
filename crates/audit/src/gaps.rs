//! The points at which an audit's evidence ends. A liar can cause them, and so can a crash.

use crate::inspection::Reference;
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Gaps {
    /// Links whose ends disagree without a signed contradiction, so one of them is faulty.
    pub links: BTreeSet<Reference>,
    /// References to a node that is silent, has no record of the epoch, or has another revision of its
    /// nameplate. Any neighbor of a crashed node makes one, so it is no evidence against the referrer.
    pub nodes: BTreeSet<Reference>,
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.links.is_empty() && self.nodes.is_empty()
    }

    /// Adds the gaps of a later audit. One liar is an end of every gap that it causes, so earlier node
    /// gaps remain only while they share an end with a new one. Unrelated crashes never accumulate.
    pub fn merge_newer(&mut self, newer: Self) {
        if !newer.links.is_empty() {
            self.links = newer.links;
        }
        if !newer.nodes.is_empty() {
            let ends = (newer.nodes.iter()).flat_map(|gap| [gap.referrer, gap.node]);
            let ends = BTreeSet::from_iter(ends);
            (self.nodes).retain(|gap| ends.contains(&gap.referrer) || ends.contains(&gap.node));
            self.nodes.extend(newer.nodes);
        }
    }
}
