//! Selects the receipts that a full entry site deletes to make room for newer ones.

use crate::Period;
use crate::transport::log_replicas::{Inventory, LogReplicaKey, MAX_REPLICA_COUNT};
use nexbridge_types::NodeId;
use std::collections::{BTreeSet, VecDeque};
use std::io;

/// Seven periods of 100,000 sites. The site's own limit leaves room for the replicas of its other gateways.
const MAX_HELD_COUNT: usize = MAX_REPLICA_COUNT / 4 * 3;
/// One search of an inventory yields this many.
const CANDIDATE_COUNT: usize = 256;

/// A lower one is deleted first. A member can still return its own receipts, so those go before any retired site's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_retired: bool,
    period: Period,
}

fn find_rank(key: LogReplicaKey, retired_sites: &BTreeSet<NodeId>) -> Option<Rank> {
    let LogReplicaKey::Receipt(site, period) = key else {
        return None;
    };
    let is_retired = retired_sites.contains(&site);
    Some(Rank { is_retired, period })
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Admission {
    Fits,
    Replaces(LogReplicaKey),
    /// Every replica that the site holds is at least as important.
    Refused,
}

#[derive(Default)]
pub(super) struct Pruner {
    /// The lowest ranks of one entry site's inventory, in ascending order.
    candidates: VecDeque<(Rank, LogReplicaKey)>,
}

impl Pruner {
    /// `is_needed` tells whether the log still needs a replica back. Such a one is never deleted.
    pub fn admit_replica(
        &mut self,
        key: LogReplicaKey,
        inventory: &Inventory,
        retired_sites: &BTreeSet<NodeId>,
        is_needed: impl Fn(LogReplicaKey, u64) -> io::Result<bool>,
    ) -> io::Result<Admission> {
        if inventory.len() < MAX_HELD_COUNT || inventory.contains_key(&key) {
            return Ok(Admission::Fits);
        }
        self.candidates
            .retain(|(_, key)| inventory.contains_key(key));
        if self.candidates.is_empty() {
            let mut ranked = Vec::from_iter(
                (inventory.keys()).filter_map(|&key| Some((find_rank(key, retired_sites)?, key))),
            );
            ranked.sort_unstable();
            for (rank, key) in ranked {
                if self.candidates.len() < CANDIDATE_COUNT && !is_needed(key, inventory[&key])? {
                    self.candidates.push_back((rank, key));
                }
            }
        }
        let own_rank = find_rank(key, retired_sites);
        Ok(
            match self
                .candidates
                .pop_front_if(|(rank, _)| Some(*rank) < own_rank)
            {
                Some((_, key)) if !is_needed(key, inventory[&key])? => Admission::Replaces(key),
                Some(_) => return self.admit_replica(key, inventory, retired_sites, is_needed),
                None => Admission::Refused,
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_receipts_of_members_go_first_unless_the_log_needs_them() {
        let get_key = |site, period| LogReplicaKey::Receipt(NodeId(site), period);
        let old_keys = [
            LogReplicaKey::Prices,
            get_key(1, 0),
            get_key(2, 0),
            get_key(9, 1),
            get_key(3, 2),
        ];
        let keys = old_keys
            .into_iter()
            .chain((100..).map(|site| get_key(site, 5)));
        let mut inventory = Inventory::from_iter(keys.take(MAX_HELD_COUNT).map(|key| (key, 0)));
        let (mut pruner, retired_sites) = (Pruner::default(), [NodeId(1)].into());
        for (key, expected) in [
            (get_key(4, 1), Admission::Refused),
            (get_key(3, 2), Admission::Fits),
            (get_key(4, 5), Admission::Replaces(get_key(9, 1))),
            (get_key(5, 5), Admission::Replaces(get_key(3, 2))),
            (get_key(6, 5), Admission::Refused),
            (get_key(1, 1), Admission::Replaces(get_key(100, 5))),
        ] {
            let is_needed = |key, _| Ok(key == get_key(2, 0));
            let admission = pruner.admit_replica(key, &inventory, &retired_sites, is_needed);
            assert_eq!(admission.unwrap(), expected, "{key:?}");
            if let Admission::Replaces(old_key) = expected {
                inventory.remove(&old_key);
                inventory.insert(key, 0);
            }
        }
    }
}
