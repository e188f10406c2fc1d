//! Replicates a site's unacknowledged readings to its neighbors' stores, encrypted to itself.
//!
//! The registers preserve the total energy across a lost disk, but not its division into intervals, nor
//! a meter reset. A neighbor returns its replicas at the start of every session, because a site cannot
//! tell an old disk from a current one. All times and lengths are independent of the energy.
//!
//! The neighbors also hold what continues the site's newest statement after a change of its secret.

use super::checkpoint::Checkpoint;
use super::held_replicas::{HeldReplicas, MAX_READING_COUNT, MAX_REPLICA_LENGTH, MAX_SHARE_COUNT};
use super::key_shares::{KeyShare, combine_shares, split_replica_key};
use crate::earlier_releases::decode_reading;
use crate::store::{ReplicaChanges, ReplicaKey, ReplicaSlot};
use crate::transport::message::{decode_tagged, encode_tagged};
use crate::{
    Entry, Interval, Reading, SealedStatement, Sequence, StatementKey, StatementRoot, decode,
    encode,
};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use nexbridge_types::{Instant, NodeId, NodeManifest, SecretKey, ServiceEvent, ServiceOutput};
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The first byte of a payload. The clearing and the transport share the channel.
const REPLICA_TAG: u8 = 2;
/// All neighbors replicate at an interval's end, and one write after this delay stores their readings.
const STORE_DELAY: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    /// Replaces these replicas of the sender, and deletes its readings before `first_interval`.
    Store {
        first_interval: Interval,
        replicas: Vec<(ReplicaSlot, Vec<u8>)>,
        share: Option<KeyShare>,
    },
    /// The sender's open reading. It may be lost or late, and waits for the recipient's next write.
    Refresh { interval: Interval, bytes: Vec<u8> },
    /// It waits for the recipient's next write too.
    Checkpoint { is_odd: bool, bytes: Vec<u8> },
    /// The recipient's own replicas.
    Restore {
        /// False until the sender's store has opened.
        is_complete: bool,
        replicas: Vec<(ReplicaSlot, Vec<u8>)>,
    },
}

/// Whether `payload` has no effect before the next write or session.
pub(super) fn is_deferrable_message(payload: &[u8]) -> bool {
    matches!(
        decode_tagged(REPLICA_TAG, payload),
        Some(Message::Refresh { .. } | Message::Checkpoint { .. })
    )
}

/// What a neighbor has returned to this process.
#[derive(Clone, Copy, Default, PartialEq)]
enum Returned {
    #[default]
    Nothing,
    Memory,
    Everything,
}

#[derive(Default)]
struct Peer {
    is_up: bool,
    /// Whether the peer lacks a complete `Message::Restore` in this session.
    needs_restore: bool,
    returned: Returned,
    returned_shares: Vec<KeyShare>,
    returned_keys: Vec<StatementKey>,
    returned_checkpoints: Vec<Vec<u8>>,
    /// The returned readings that no known key has opened.
    encrypted_readings: Vec<Vec<u8>>,
    /// The salts of the checkpoints that the peer has been sent in this session, by slot.
    sent_salts: [Option<[u8; 16]>; 2],
    /// In this session, the peer has been sent the closed readings before this interval.
    unsent_interval: Interval,
    /// Whether a `Message::Store` is due.
    is_store_due: bool,
    /// Whether the next one must include `share` and the statement keys.
    needs_keys: bool,
    share: Option<KeyShare>,
}

impl Peer {
    /// A replica must not replace one that the peer has yet to return.
    fn accepts_replicas(&self) -> bool {
        self.is_up && self.returned != Returned::Nothing
    }
}

pub(super) struct Replicas {
    secret: SecretKey,
    /// Those of the current secret, and of the former ones that the owner has kept.
    statement_roots: Vec<StatementRoot>,
    cipher: XChaCha20Poly1305,
    /// For the statement keys, which the key shares must not open.
    key_cipher: XChaCha20Poly1305,
    /// The neighbors that are sites.
    peers: BTreeMap<NodeId, Peer>,
    held: HeldReplicas,
    is_store_open: bool,
    store_deadline: Option<Instant>,
    /// The number of calls of `send_to_next_peer`.
    rotation_count: usize,
    restored_readings: BTreeMap<NodeId, Vec<Reading>>,
    /// That of the newest reading that any neighbor has returned.
    returned_interval: Option<Interval>,
    /// That of the newest returned checkpoint, until it is taken.
    returned_sequence: Option<Sequence>,
    outputs: VecDeque<ServiceOutput>,
}

impl Replicas {
    pub fn new(secret: &SecretKey, manifest: &NodeManifest) -> Self {
        let key = secret.derive_secret("nexbridge v2 reading replica key");
        let root = StatementRoot::from_secret(secret);
        let mut replicas = Self {
            secret: secret.clone(),
            statement_roots: vec![root],
            cipher: XChaCha20Poly1305::new(&root.derive_replica_key().into()),
            key_cipher: XChaCha20Poly1305::new(&key.into()),
            returned_interval: None,
            returned_sequence: None,
            peers: BTreeMap::new(),
            held: HeldReplicas::default(),
            is_store_open: false,
            store_deadline: None,
            rotation_count: 0,
            restored_readings: BTreeMap::new(),
            outputs: VecDeque::new(),
        };
        replicas.set_peers(manifest);
        replicas
    }

    fn set_peers(&mut self, manifest: &NodeManifest) {
        let neighbor_ids = manifest.neighbors.iter().map(|neighbor| neighbor.id);
        let ids = Vec::from_iter(neighbor_ids.filter(|id| !id.is_gateway()));
        self.peers.retain(|id, _| ids.contains(id));
        self.held.retain_owners(|id| ids.contains(&id));
        let mut shares = split_replica_key(&self.secret, &ids).into_iter();
        for id in ids {
            let (peer, share) = (self.peers.entry(id).or_default(), shares.next());
            if std::mem::replace(&mut peer.share, share) != share {
                (peer.needs_keys, peer.is_store_due) = (true, true);
            }
        }
    }

    pub fn handle_opened_store(&mut self, stored: BTreeMap<ReplicaKey, Vec<u8>>) {
        self.held.merge_stored(stored);
        if !std::mem::replace(&mut self.is_store_open, true) {
            for id in self.list_peers(|peer| peer.is_up) {
                self.return_replicas(id);
            }
        }
    }

    /// Returns the neighbors that may hold replicas which this process has not seen.
    pub fn list_awaited_peers(&self) -> Vec<NodeId> {
        self.list_peers(|peer| peer.returned != Returned::Everything)
    }

    /// Returns the readings that the neighbors have restored since the last call, in no order.
    pub fn take_restored_readings(&mut self) -> Vec<Reading> {
        let readings = std::mem::take(&mut self.restored_readings);
        readings.into_values().flatten().collect()
    }

    /// Returns the key of `statement`, from the site's secrets or from what the neighbors have returned.
    pub fn find_statement_key(&self, statement: &SealedStatement) -> Option<StatementKey> {
        (self
            .statement_roots
            .iter()
            .map(|root| root.derive_key(statement)))
        .chain(
            self.peers
                .values()
                .flat_map(|peer| peer.returned_keys.iter().copied()),
        )
        .find(|key| statement.open(key).is_some())
    }

    pub fn add_statement_roots(&mut self, roots: &[StatementRoot]) {
        self.statement_roots.extend(roots);
    }

    /// Returns the checkpoint of the saved `entry`, if the neighbors have returned it and its key. That
    /// proves the key, so the readings that it opens are restored too.
    pub fn restore_checkpoint(&mut self, entry: &Entry) -> Option<Checkpoint> {
        let peers = self.peers.values();
        let mut keys = combine_shares(peers.clone().flat_map(|peer| &peer.returned_shares));
        keys.extend(
            self.statement_roots
                .iter()
                .map(StatementRoot::derive_replica_key),
        );
        let (key, checkpoint) = keys.into_iter().find_map(|key| {
            let cipher = XChaCha20Poly1305::new(&key.into());
            let checkpoint = (peers.clone().flat_map(|peer| &peer.returned_checkpoints))
                .filter_map(|bytes| Checkpoint::decode_bytes(&decrypt_bytes(&cipher, bytes)?))
                .find(|checkpoint| checkpoint.is_proven_by(entry))?;
            Some((key, checkpoint))
        })?;
        self.decrypt_returned_readings(key);
        Some(checkpoint)
    }

    fn decrypt_returned_readings(&mut self, key: [u8; 32]) {
        let cipher = XChaCha20Poly1305::new(&key.into());
        for (id, peer) in &mut self.peers {
            peer.encrypted_readings.retain(|bytes| {
                let reading = decrypt_bytes(&cipher, bytes)
                    .and_then(|bytes| decode::<Reading>(&bytes).or_else(|| decode_reading(&bytes)));
                self.returned_interval = self
                    .returned_interval
                    .max(reading.map(|reading| reading.interval));
                self.restored_readings
                    .entry(*id)
                    .or_default()
                    .extend(reading);
                reading.is_none()
            });
        }
    }

    /// Whether a neighbor has returned a reading of `interval` or a later one.
    pub fn has_returned_reading_from(&self, interval: Interval) -> bool {
        self.returned_interval >= Some(interval)
    }

    /// Returns the sequence of the newest checkpoint that the neighbors have returned since the last call.
    pub fn take_returned_sequence(&mut self) -> Option<Sequence> {
        self.returned_sequence.take()
    }

    pub fn has_awaited_peer(&self) -> bool {
        (self.peers.values()).any(|peer| peer.returned != Returned::Everything)
    }

    /// Sends each neighbor those of `checkpoints` that it lacks.
    pub fn send_checkpoints(&mut self, checkpoints: [Option<&Checkpoint>; 2]) {
        for (&id, peer) in &mut self.peers {
            for checkpoint in checkpoints.into_iter().flatten() {
                let is_odd = checkpoint.sequence % 2 == 1;
                if peer.is_up
                    && peer.returned == Returned::Everything
                    && peer.sent_salts[usize::from(is_odd)].replace(checkpoint.salt)
                        != Some(checkpoint.salt)
                {
                    // A salt belongs to one checkpoint, so it serves as the nonce.
                    let mut nonce = [0; 24];
                    nonce[..checkpoint.salt.len()].copy_from_slice(&checkpoint.salt);
                    let bytes = encrypt_value(&self.cipher, checkpoint, nonce);
                    let payload =
                        encode_tagged(REPLICA_TAG, &Message::Checkpoint { is_odd, bytes });
                    (self.outputs).push_back(ServiceOutput::SendReliable { peer: id, payload });
                }
            }
        }
    }

    pub fn handle_event(&mut self, now: Instant, event: &ServiceEvent) {
        match event {
            &ServiceEvent::LinkUp {
                peer,
                is_new_session,
            } => self.handle_link_up(peer, is_new_session),
            ServiceEvent::LinkDown { peer } => {
                if let Some(peer) = self.peers.get_mut(peer) {
                    peer.is_up = false;
                }
            }
            ServiceEvent::Message { peer, payload } => {
                if let Some(message) = decode_tagged(REPLICA_TAG, payload) {
                    self.handle_message(now, *peer, message);
                }
            }
            ServiceEvent::ManifestChanged(manifest) => self.set_peers(manifest),
            _ => {}
        }
    }

    fn handle_link_up(&mut self, id: NodeId, is_new_session: bool) {
        let Some(peer) = self.peers.get_mut(&id) else {
            return;
        };
        peer.is_up = true;
        if is_new_session {
            (peer.unsent_interval, peer.needs_keys) = (0, true);
            peer.sent_salts = [None; 2];
            (peer.is_store_due, peer.needs_restore) = (true, true);
        }
        self.return_replicas(id);
    }

    fn return_replicas(&mut self, id: NodeId) {
        let Some(peer) = self.peers.get_mut(&id).filter(|peer| peer.needs_restore) else {
            return;
        };
        peer.needs_restore = !self.is_store_open;
        let message = Message::Restore {
            is_complete: self.is_store_open,
            replicas: self.held.list_replicas(id),
        };
        let payload = encode_tagged(REPLICA_TAG, &message);
        (self.outputs).push_back(ServiceOutput::SendReliable { peer: id, payload });
    }

    fn handle_message(&mut self, now: Instant, id: NodeId, message: Message) {
        let could_send_shares = self.may_send_shares();
        let Some(peer) = self.peers.get_mut(&id) else {
            return;
        };
        match message {
            Message::Store {
                first_interval,
                replicas,
                share,
            } => {
                for (slot, bytes) in replicas {
                    self.held.insert_replica((id, slot), bytes);
                }
                if let Some(share) = share {
                    self.held.insert_share(id, share);
                }
                self.held.evict_readings(id, first_interval);
                self.store_deadline.get_or_insert(now + STORE_DELAY);
            }
            Message::Refresh { interval, .. } if self.held.has_reading_after(id, interval) => {}
            Message::Refresh { interval, bytes } => {
                (self.held).insert_replica((id, ReplicaSlot::Reading(interval)), bytes);
                self.held.evict_readings(id, 0);
            }
            Message::Checkpoint { is_odd, bytes } => {
                (self.held).insert_replica((id, ReplicaSlot::Checkpoint(is_odd)), bytes);
            }
            // Later sessions return only what this process has sent.
            Message::Restore { .. } if peer.returned == Returned::Everything => {}
            Message::Restore {
                is_complete,
                replicas,
            } => {
                peer.returned = if is_complete {
                    Returned::Everything
                } else {
                    Returned::Memory
                };
                peer.is_store_due = true;
                peer.returned_checkpoints.clear();
                peer.encrypted_readings.clear();
                self.restored_readings.remove(&id);
                for (slot, bytes) in replicas {
                    match slot {
                        ReplicaSlot::Reading(_) => peer.encrypted_readings.push(bytes),
                        ReplicaSlot::StatementKeys => {
                            peer.returned_keys = decrypt_bytes(&self.key_cipher, &bytes)
                                .and_then(|bytes| decode(&bytes))
                                .unwrap_or_default();
                        }
                        ReplicaSlot::Checkpoint(_) => {
                            peer.returned_checkpoints.truncate(1);
                            peer.returned_checkpoints.push(bytes);
                        }
                        ReplicaSlot::KeyShares => {
                            peer.returned_shares = decode(&bytes).unwrap_or_default();
                            peer.returned_shares.truncate(MAX_SHARE_COUNT);
                        }
                    }
                }
                for root in &self.statement_roots {
                    let cipher = XChaCha20Poly1305::new(&root.derive_replica_key().into());
                    let sequences = (peer.returned_checkpoints.iter()).filter_map(|bytes| {
                        Some(Checkpoint::decode_bytes(&decrypt_bytes(&cipher, bytes)?)?.sequence)
                    });
                    self.returned_sequence = self.returned_sequence.max(sequences.max());
                }
                if !self.has_awaited_peer() || !could_send_shares && self.may_send_shares() {
                    self.schedule_keys();
                }
                for root in self.statement_roots.clone() {
                    self.decrypt_returned_readings(root.derive_replica_key());
                }
            }
        }
    }

    /// A new set of shares that stays incomplete is useless, and would evict a complete one. A set of
    /// which a neighbor has returned its share is not new.
    fn may_send_shares(&self) -> bool {
        let has_share = |peer: &Peer| {
            peer.share
                .is_some_and(|share| peer.returned_shares.contains(&share))
        };
        !self.has_awaited_peer() || self.peers.values().any(has_share)
    }

    fn schedule_keys(&mut self) {
        (self.peers.values_mut())
            .for_each(|peer| (peer.needs_keys, peer.is_store_due) = (true, true));
    }

    /// Makes every neighbor receive the readings that it lacks, as soon as its link is up. Call it after
    /// an interval's end.
    pub fn schedule_new_readings(&mut self) {
        (self.peers.values_mut()).for_each(|peer| peer.is_store_due = true);
    }

    /// The same for all readings. Call it if closed ones may have changed.
    pub fn schedule_all_readings(&mut self) {
        (self.peers.values_mut()).for_each(|peer| peer.unsent_interval = 0);
        self.schedule_new_readings();
    }

    /// `readings` are all unacknowledged ones, and never empty. `list_keys` returns the keys of the
    /// newest statements.
    pub fn send_due_readings(
        &mut self,
        readings: &[Reading],
        list_keys: impl Fn() -> Vec<StatementKey>,
        rng: &mut impl Rng,
    ) {
        let may_send_shares = self.may_send_shares();
        let newest = &readings[readings.len().saturating_sub(MAX_READING_COUNT)..];
        for (&id, peer) in &mut self.peers {
            if !peer.accepts_replicas() || !std::mem::take(&mut peer.is_store_due) {
                continue;
            }
            let unsent = (newest.iter()).filter(|reading| reading.interval >= peer.unsent_interval);
            let mut replicas = Vec::from_iter(unsent.map(|reading| {
                let bytes = encrypt_value(&self.cipher, reading, rng.random());
                (ReplicaSlot::Reading(reading.interval), bytes)
            }));
            peer.unsent_interval = readings[readings.len() - 1].interval;
            let has_keys =
                peer.returned == Returned::Everything && std::mem::take(&mut peer.needs_keys);
            if has_keys {
                let bytes = encrypt_value(&self.key_cipher, &list_keys(), rng.random());
                replicas.push((ReplicaSlot::StatementKeys, bytes));
            }
            let message = Message::Store {
                first_interval: readings[0].interval,
                replicas,
                share: peer.share.filter(|_| has_keys && may_send_shares),
            };
            let payload = encode_tagged(REPLICA_TAG, &message);
            (self.outputs).push_back(ServiceOutput::SendReliable { peer: id, payload });
        }
    }

    /// Sends the open reading to one neighbor, in rotation.
    pub fn send_to_next_peer(&mut self, reading: &Reading, rng: &mut impl Rng) {
        let peers = self.list_peers(Peer::accepts_replicas);
        self.rotation_count += 1;
        if let Some(index) = self.rotation_count.checked_rem(peers.len()) {
            let message = Message::Refresh {
                interval: reading.interval,
                bytes: encrypt_value(&self.cipher, reading, rng.random()),
            };
            self.outputs.push_back(ServiceOutput::Send {
                peer: peers[index],
                payload: encode_tagged(REPLICA_TAG, &message),
            });
        }
    }

    fn list_peers(&self, is_selected: impl Fn(&Peer) -> bool) -> Vec<NodeId> {
        let peers = self.peers.iter().filter(|(_, peer)| is_selected(peer));
        peers.map(|(id, _)| *id).collect()
    }

    /// The time at which the neighbors' replicas need a write of their own.
    pub fn get_store_deadline(&self) -> Option<Instant> {
        self.store_deadline
    }

    /// Returns whether that time has come since the last call.
    pub fn take_expired_deadline(&mut self, now: Instant) -> bool {
        (self.store_deadline.take_if(|deadline| now >= *deadline)).is_some()
    }

    /// Returns the changes for a store request.
    pub fn take_changes(&mut self) -> ReplicaChanges {
        self.held.take_changes()
    }

    pub fn poll_output(&mut self) -> Option<ServiceOutput> {
        self.outputs.pop_front()
    }
}

/// Returns a nonce, followed by the ciphertext.
fn encrypt_value(cipher: &XChaCha20Poly1305, value: &impl Serialize, nonce: [u8; 24]) -> Vec<u8> {
    let ciphertext = (cipher.encrypt(&nonce.into(), &*encode(value)))
        .expect("encrypting into a Vec is infallible");
    let bytes = [&nonce[..], &ciphertext].concat();
    assert!(bytes.len() <= MAX_REPLICA_LENGTH);
    bytes
}

fn decrypt_bytes(cipher: &XChaCha20Poly1305, bytes: &[u8]) -> Option<Vec<u8>> {
    let (nonce, ciphertext) = bytes.split_first_chunk::<24>()?;
    cipher.decrypt(&(*nonce).into(), ciphertext).ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Amount, ChainStart, Opening, Sample};
    use nexbridge_types::FleetTime;

    /// All other fields have a fixed length.
    #[test]
    fn longest_values_fit_a_replica() {
        let cipher = XChaCha20Poly1305::new(&[0; 32].into());
        let sample = Sample {
            time: FleetTime(u64::MAX),
            ..Sample::default()
        };
        let checkpoint = Checkpoint {
            salt: [0; 16],
            sequence: Sequence::MAX,
            last_sample: sample,
            position: Amount::ZERO,
            period_total: Some(Opening::new(Amount::ZERO, &Default::default())),
            period_weights_kwh: Some([u32::MAX; 2]),
            chain_start: Some(ChainStart {
                sample_interval: Interval::MAX,
                filing_interval: Interval::MAX,
                first_interval: Interval::MAX,
                follows_rebuild: true,
            }),
            outages: Default::default(),
            approvals: Default::default(),
        };
        encrypt_value(&cipher, &checkpoint, [0; 24]);
        encrypt_value(&cipher, &Reading::new(Interval::MAX, sample), [0; 24]);
    }
}
