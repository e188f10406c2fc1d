//! The terms that links add to a node's sum.

use super::{Gather, Role, Sum};

/// What one counted link adds to a node's sum. The peer knows all of it.
#[derive(Clone)]
pub struct LinkTerm<const N: usize> {
    pub link_index: usize,
    pub own_seed: u64,
    pub peer_seed: u64,
    pub child_sum: Option<Box<Sum<N>>>,
}

impl<const N: usize, const MAX_RISE_COUNT: u8> Gather<N, MAX_RISE_COUNT> {
    /// Directly after [`Self::get_sum`] has changed, that sum is the node's input plus the masks and the
    /// child sums of these terms.
    pub fn list_link_terms(&self) -> Vec<LinkTerm<N>> {
        let terms = (self.links.iter().enumerate()).filter_map(|(link_index, link)| {
            let peer = link.get_peer()?;
            Some(LinkTerm {
                link_index,
                own_seed: link.seed,
                peer_seed: peer.seed,
                child_sum: match peer.role {
                    Role::Child(sum) => Some(Box::new(sum)),
                    Role::Neighbor | Role::PendingChild => None,
                },
            })
        });
        terms.collect()
    }
}
