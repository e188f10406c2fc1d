//! The parts of the gateways' log that no member's ledger holds. A gateway's neighbors store them, and
//! return them after the loss of every gateway's disk.

use crate::Period;
use nexbridge_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Keeps a site's inventory within one message.
pub(crate) const MAX_REPLICA_COUNT: usize = 40_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LogReplicaKey {
    /// The published prices, as a list that a gateway has signed.
    Prices,
    /// The newest acknowledged receipt of a site in one period, once the period has ended or the site retires.
    Receipt(NodeId, Period),
    /// The entry sites that a rebuild need not await, as a list that a gateway has signed.
    Exclusions,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogReplica {
    pub key: LogReplicaKey,
    /// That of the newest price list, or of the receipt. A higher one replaces a lower one.
    pub sequence: u64,
    /// Only gateways decode and verify it.
    #[serde(with = "serde_bytes")]
    pub body: Vec<u8>,
}

impl LogReplica {
    /// Returns the message and the store request that delete the replica with `key`.
    pub fn build_deletion(key: LogReplicaKey) -> Self {
        Self {
            key,
            sequence: 0,
            body: Vec::new(),
        }
    }

    pub fn is_deletion(&self) -> bool {
        self.body.is_empty()
    }
}

/// The sequence of each replica.
pub(crate) type Inventory = BTreeMap<LogReplicaKey, u64>;

#[derive(Default)]
pub(super) struct LogReplicas {
    replicas: BTreeMap<LogReplicaKey, LogReplica>,
    unstored_keys: BTreeSet<LogReplicaKey>,
    /// The replicas in the outstanding store request.
    storing: Inventory,
    stored: Inventory,
}

impl LogReplicas {
    pub fn get_replica(&self, key: LogReplicaKey) -> Option<&LogReplica> {
        self.replicas.get(&key)
    }

    /// Returns the first receipt after `key` that has at most `max_length` bytes.
    pub fn find_next_receipt(&self, key: LogReplicaKey, max_length: usize) -> Option<&LogReplica> {
        let mut replicas = self.replicas.range(key..).map(|(_, replica)| replica);
        replicas.find(|replica| {
            replica.key != key
                && matches!(replica.key, LogReplicaKey::Receipt(..))
                && replica.body.len() <= max_length
        })
    }

    pub fn get_stored_inventory(&self) -> &Inventory {
        &self.stored
    }

    pub fn insert_replica(&mut self, replica: LogReplica) {
        if replica.is_deletion() {
            self.replicas.remove(&replica.key);
            self.storing.remove(&replica.key);
            self.stored.remove(&replica.key);
            self.unstored_keys.insert(replica.key);
            return;
        }
        let is_full = self.replicas.len() >= MAX_REPLICA_COUNT;
        let is_new = match self.replicas.get(&replica.key) {
            // The prices of a long schedule are renewed with the same sequence.
            Some(held) => replica.sequence >= held.sequence && replica != *held,
            None if is_full && matches!(replica.key, LogReplicaKey::Receipt(..)) => {
                log::warn!(
                    "the replica {:?} is refused, because the site holds {MAX_REPLICA_COUNT}",
                    replica.key
                );
                false
            }
            None => true,
        };
        if is_new {
            self.unstored_keys.insert(replica.key);
            self.replicas.insert(replica.key, replica);
        }
    }

    /// Takes the content of a store that has opened, which cancels an outstanding request.
    pub fn load_replicas(&mut self, stored: Vec<LogReplica>) {
        let received = std::mem::take(self).replicas;
        for replica in stored {
            self.stored.insert(replica.key, replica.sequence);
            self.replicas.insert(replica.key, replica);
        }
        received
            .into_values()
            .for_each(|replica| self.insert_replica(replica));
    }

    pub fn take_unstored_replicas(&mut self) -> Vec<LogReplica> {
        let keys = std::mem::take(&mut self.unstored_keys);
        Vec::from_iter(keys.into_iter().map(|key| {
            let Some(replica) = self.replicas.get(&key) else {
                return LogReplica::build_deletion(key);
            };
            self.storing.insert(key, replica.sequence);
            replica.clone()
        }))
    }

    /// Returns the replicas that have become durable.
    pub fn finish_storing(&mut self) -> Inventory {
        self.stored.extend(&self.storing);
        std::mem::take(&mut self.storing)
    }
}
