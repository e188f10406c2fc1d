//! The replicas that a site holds for its neighbors, and their way into its store.

use super::key_shares::KeyShare;
use crate::store::{ReplicaChanges, ReplicaKey, ReplicaSlot};
use crate::{Interval, decode, encode};
use nexbridge_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// Per neighbor: two days of 5-minute intervals. The oldest reading is evicted first.
pub(super) const MAX_READING_COUNT: usize = 576;
/// Per neighbor. An older share is needed until all neighbors have the newest, and after a change of key.
pub(super) const MAX_SHARE_COUNT: usize = 4;
pub(super) const MAX_REPLICA_LENGTH: usize = 400;

#[derive(Default)]
pub(super) struct HeldReplicas {
    replicas: BTreeMap<ReplicaKey, Vec<u8>>,
    /// The keys that the store has, and those whose values it lacks.
    stored_keys: BTreeSet<ReplicaKey>,
    unstored_keys: BTreeSet<ReplicaKey>,
}

impl HeldReplicas {
    /// Adds what a store holds when it opens. The replicas in memory are newer.
    pub fn merge_stored(&mut self, stored: BTreeMap<ReplicaKey, Vec<u8>>) {
        self.stored_keys = stored.keys().copied().collect();
        self.unstored_keys.extend(self.replicas.keys());
        let newer = std::mem::replace(&mut self.replicas, stored);
        self.replicas.extend(newer);
    }

    pub fn list_replicas(&self, owner: NodeId) -> Vec<(ReplicaSlot, Vec<u8>)> {
        let replicas = self.replicas.iter().filter(|(key, _)| key.0 == owner);
        Vec::from_iter(replicas.map(|(key, bytes)| (key.1, bytes.clone())))
    }

    fn list_reading_keys(&self, owner: NodeId) -> Vec<ReplicaKey> {
        let [first, last] = [0, Interval::MAX].map(|index| (owner, ReplicaSlot::Reading(index)));
        Vec::from_iter(self.replicas.range(first..=last).map(|(key, _)| *key))
    }

    pub fn has_reading_after(&self, owner: NodeId, interval: Interval) -> bool {
        self.list_reading_keys(owner).pop() > Some((owner, ReplicaSlot::Reading(interval)))
    }

    pub fn insert_replica(&mut self, key: ReplicaKey, bytes: Vec<u8>) {
        if bytes.len() <= MAX_REPLICA_LENGTH {
            self.replicas.insert(key, bytes);
            self.unstored_keys.insert(key);
        }
    }

    pub fn insert_share(&mut self, owner: NodeId, share: KeyShare) {
        let key = (owner, ReplicaSlot::KeyShares);
        let stored = self.replicas.get(&key).and_then(|bytes| decode(bytes));
        let mut shares: Vec<KeyShare> = stored.unwrap_or_default();
        shares.retain(|other| *other != share);
        shares.insert(0, share);
        shares.truncate(MAX_SHARE_COUNT);
        self.insert_replica(key, encode(&shares));
    }

    /// Deletes the readings of `owner` that precede `first_interval` or exceed `MAX_READING_COUNT`.
    pub fn evict_readings(&mut self, owner: NodeId, first_interval: Interval) {
        let keys = self.list_reading_keys(owner);
        let evicted_count = keys
            .partition_point(|key| key.1 < ReplicaSlot::Reading(first_interval))
            .max(keys.len().saturating_sub(MAX_READING_COUNT));
        for key in &keys[..evicted_count] {
            self.replicas.remove(key);
            self.unstored_keys.remove(key);
        }
    }

    pub fn retain_owners(&mut self, is_neighbor: impl Fn(NodeId) -> bool) {
        self.replicas.retain(|key, _| is_neighbor(key.0));
        self.unstored_keys.retain(|key| is_neighbor(key.0));
    }

    /// Returns what differs from the store, which the caller must write.
    pub fn take_changes(&mut self) -> ReplicaChanges {
        let mut keys = std::mem::take(&mut self.unstored_keys);
        self.stored_keys.extend(&keys);
        keys.extend((self.stored_keys).extract_if(.., |key| !self.replicas.contains_key(key)));
        let find_change = |key| (key, self.replicas.get(&key).cloned());
        keys.into_iter().map(find_change).collect()
    }
}
