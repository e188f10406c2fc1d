//! A gateway's part in settlement: the sum over all groups, and checkpoints of sites that reach no
//! other site. It cannot open those. It stores them, and sends a copy to every other gateway.

use crate::clearing::FleetSum;
use crate::link::MAX_CHECKPOINT_LENGTH;
use crate::wire::Message;
use crate::{decode, decode_checked, encode, encode_checked};
use borsh::{BorshDeserialize, BorshSerialize};
use nexbridge_types::manifest::MAX_LINK_COUNT;
use nexbridge_types::node_id::MAX_GATEWAY_COUNT;
use nexbridge_types::{Channel, Instant, NodeId, Service, ServiceEvent, ServiceOutput};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// Nobody acknowledges a checkpoint, so the copies must outlast a burst of loss.
const RETURN_COUNT: u8 = 6;
const RETURN_PERIOD: Duration = Duration::from_millis(400);
const MAX_SLOT_COUNT: usize = MAX_GATEWAY_COUNT as usize * MAX_LINK_COUNT;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct HeldCheckpoints {
    /// The newest from the sender's current process.
    current: Option<Vec<u8>>,
    /// The newest from an earlier one, by the id of the node that has supplied it. The versions of
    /// different gateways can differ, and only the owner can compare them.
    earlier: BTreeMap<u32, Vec<u8>>,
    /// The time of the next copy of `earlier` to the sender, and the number of copies left.
    #[borsh(skip)]
    next_return: Option<(Instant, u8)>,
}

impl HeldCheckpoints {
    /// Makes `current` the only earlier version, because `sender` or this gateway has restarted.
    fn rotate_versions(&mut self, sender: u32) {
        if let Some(sealed) = self.current.take() {
            self.earlier = BTreeMap::from([(sender, sealed)]);
        }
    }
}

/// The encoded checkpoints that a [`GatewaySettlement`] currently holds, for a storage thread.
#[derive(Clone, Default)]
pub struct CheckpointSnapshot(Arc<Mutex<Vec<u8>>>);

impl CheckpointSnapshot {
    /// `stored` is the last [`Self::get_bytes`] of the previous process. Invalid bytes are ignored.
    pub fn new(stored: Vec<u8>) -> Self {
        Self(Arc::new(Mutex::new(stored)))
    }

    pub fn get_bytes(&self) -> Vec<u8> {
        self.lock_bytes().clone()
    }

    fn lock_bytes(&self) -> MutexGuard<'_, Vec<u8>> {
        (self.0.lock()).expect("no holder of the snapshot lock panics")
    }
}

pub struct GatewaySettlement {
    fleet_sum: FleetSum,
    /// By the ids of sender and owner. They differ if another gateway has sent the checkpoint.
    held: BTreeMap<(u32, u32), HeldCheckpoints>,
    snapshot: CheckpointSnapshot,
    other_gateways: BTreeSet<NodeId>,
    outputs: VecDeque<ServiceOutput>,
}

impl GatewaySettlement {
    /// `seed` must be secret, and must differ for every start.
    pub fn new(seed: [u8; 32], snapshot: CheckpointSnapshot) -> Self {
        let mut held: BTreeMap<(u32, u32), HeldCheckpoints> =
            decode_checked(&snapshot.get_bytes()).unwrap_or_default();
        // A stored version may be stale, so it must not replace those that other gateways return.
        for ((sender, _), slot) in &mut held {
            slot.rotate_versions(*sender);
        }
        Self {
            fleet_sum: FleetSum::new(seed),
            held,
            snapshot,
            other_gateways: BTreeSet::new(),
            outputs: VecDeque::new(),
        }
    }

    pub fn get_snapshot(&self) -> &CheckpointSnapshot {
        &self.snapshot
    }

    fn handle_message(&mut self, now: Instant, peer: NodeId, message: Message) {
        match message {
            Message::Checkpoint(sealed) if sealed.len() <= MAX_CHECKPOINT_LENGTH => {
                let payload = encode(&Message::RelayedCheckpoint(peer.0, sealed.clone()));
                let copies = (self.other_gateways.iter()).map(|&peer| ServiceOutput::Send {
                    peer,
                    payload: payload.clone(),
                });
                self.outputs.extend(copies);
                self.held.entry((peer.0, peer.0)).or_default().current = Some(sealed);
            }
            Message::RelayedCheckpoint(owner, sealed) if is_valid_copy(peer, &sealed) => {
                if let Some(held) = self.find_slot(peer.0, owner) {
                    held.current = Some(sealed);
                }
            }
            Message::ReturnedCheckpoint(owner, sealed) if is_valid_copy(peer, &sealed) => {
                if let Some(held) = self.find_slot(owner, owner) {
                    held.earlier.insert(peer.0, sealed);
                    held.next_return.get_or_insert((now, 0)).1 = RETURN_COUNT;
                }
            }
            _ => return,
        }
        *self.snapshot.lock_bytes() = encode_checked(&self.held);
    }

    /// `None` for a new slot beyond what the gateways' links can need.
    fn find_slot(&mut self, sender: u32, owner: u32) -> Option<&mut HeldCheckpoints> {
        let key = (sender, owner);
        (self.held.len() < MAX_SLOT_COUNT || self.held.contains_key(&key))
            .then(|| self.held.entry(key).or_default())
    }

    fn queue_returns(&mut self, now: Instant) {
        for (&(peer, owner), held) in &mut self.held {
            let Some((_, count)) = held.next_return.take_if(|(time, _)| now >= *time) else {
                continue;
            };
            for sealed in BTreeSet::from_iter(held.earlier.values().cloned()) {
                held.next_return = (count > 1).then_some((now + RETURN_PERIOD, count - 1));
                let payload = encode(&match peer == owner {
                    true => Message::Checkpoint(sealed),
                    false => Message::ReturnedCheckpoint(owner, sealed),
                });
                let peer = NodeId(peer);
                self.outputs
                    .push_back(ServiceOutput::Send { peer, payload });
            }
        }
    }
}

fn is_valid_copy(sender: NodeId, sealed: &[u8]) -> bool {
    sender.is_gateway() && sealed.len() <= MAX_CHECKPOINT_LENGTH
}

impl Service for GatewaySettlement {
    fn get_channel(&self) -> Option<Channel> {
        Some(Channel::Settlement)
    }

    fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        self.fleet_sum.handle_event(now, event);
        match event {
            ServiceEvent::LinkUp {
                peer,
                is_new_session: true,
            } => {
                self.other_gateways
                    .extend(Some(*peer).filter(|id| id.is_gateway()));
                let slots = self.held.iter_mut();
                for (_, held) in slots.filter(|((sender, _), _)| *sender == peer.0) {
                    held.rotate_versions(peer.0);
                    held.next_return = Some((now, RETURN_COUNT));
                }
            }
            ServiceEvent::Message { peer, payload } => {
                if let Some(message) = decode(payload) {
                    self.handle_message(now, *peer, message);
                }
            }
            _ => {}
        }
    }

    fn poll_output(&mut self, now: Instant) -> Option<ServiceOutput> {
        self.queue_returns(now);
        (self.outputs.pop_front()).or_else(|| self.fleet_sum.poll_output(now))
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let return_times = (self.held.values()).filter_map(|held| Some(held.next_return?.0));
        return_times.chain(self.fleet_sum.poll_timeout()).min()
    }
}

#[cfg(test)]
mod tests;
