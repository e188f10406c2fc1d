//! The sites' messages that wait for the pool, with a fair turn and a limit for each entry link.

use nexbridge_types::NodeId;
use std::collections::{BTreeMap, VecDeque};

/// Several times one link's receipts in a fleet of 100,000 sites. A site repeats a dropped request.
const MAX_LINK_LENGTH: usize = 4 << 20;

#[derive(Default)]
pub(super) struct SiteQueue {
    /// The payloads of each link that has any, and their total length.
    links: BTreeMap<NodeId, (VecDeque<Vec<u8>>, usize)>,
    turns: VecDeque<NodeId>,
}

impl SiteQueue {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn push(&mut self, peer: NodeId, payload: Vec<u8>) {
        let (payloads, length) = self.links.entry(peer).or_insert_with(|| {
            self.turns.push_back(peer);
            Default::default()
        });
        if *length < MAX_LINK_LENGTH {
            *length += compute_cost(&payload);
            payloads.push_back(payload);
        }
    }

    pub fn pop(&mut self) -> Option<(NodeId, Vec<u8>)> {
        let peer = self.turns.pop_front()?;
        let (payloads, length) = self
            .links
            .get_mut(&peer)
            .expect("a link with a turn has payloads");
        let payload = payloads
            .pop_front()
            .expect("a link with a turn has payloads");
        *length -= compute_cost(&payload);
        if payloads.is_empty() {
            self.links.remove(&peer);
        } else {
            self.turns.push_back(peer);
        }
        Some((peer, payload))
    }
}

fn compute_cost(payload: &[u8]) -> usize {
    payload.len() + size_of::<Vec<u8>>()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flooded_link_delays_another_by_one_turn() {
        let mut queue = SiteQueue::default();
        (0..100).for_each(|_| queue.push(NodeId(1), vec![0; MAX_LINK_LENGTH / 4]));
        queue.push(NodeId(2), Vec::new());
        let peers = Vec::from_iter(std::iter::from_fn(|| queue.pop()).map(|(peer, _)| peer.0));
        assert_eq!(peers, [1, 2, 1, 1, 1]);
        assert!(queue.is_empty());
    }
}
