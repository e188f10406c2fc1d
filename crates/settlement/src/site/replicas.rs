//! Replicates a site's unacknowledged readings to its neighbors' memory, encrypted to itself.
//!
//! The registers preserve the total energy across a lost disk, but not its division into intervals, nor
//! a meter reset. A neighbor returns its replicas at the start of every session, because a site cannot
//! tell an old disk from a current one. All times and lengths are independent of the energy.

use crate::transport::message::{decode_tagged, encode_tagged};
use crate::{Interval, Reading, decode, encode};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use nexbridge_types::{NodeId, NodeManifest, SecretKey, ServiceEvent, ServiceOutput};
use rand::Rng;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// The first byte of a payload. The clearing and the transport share the channel.
const REPLICA_TAG: u8 = 2;
/// Per neighbor: two days of 5-minute intervals. The oldest replica is evicted first.
const MAX_REPLICA_COUNT: usize = 576;
const MAX_CIPHERTEXT_LENGTH: usize = 160;

#[derive(Clone, Serialize, Deserialize)]
struct Replica {
    interval: Interval,
    nonce: [u8; 24],
    /// An encrypted [`Reading`].
    #[serde(with = "serde_bytes")]
    ciphertext: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
enum Message {
    /// Replaces the sender's replicas of these intervals, and deletes those before `first_interval`.
    Store {
        first_interval: Interval,
        replicas: Vec<Replica>,
    },
    /// The recipient's own replicas.
    Restore(Vec<Replica>),
}

/// Whether `payload` has no effect before the next session starts.
pub(super) fn is_store_message(payload: &[u8]) -> bool {
    matches!(
        decode_tagged(REPLICA_TAG, payload),
        Some(Message::Store { .. })
    )
}

#[derive(Default)]
struct Peer {
    is_up: bool,
    /// Whether the peer has sent `Message::Restore` to this process.
    has_restored: bool,
    /// Whether the peer's process may lack older readings of this site.
    needs_all_readings: bool,
    /// The peer's own readings.
    replicas: BTreeMap<Interval, Replica>,
}

pub(super) struct Replicas {
    cipher: XChaCha20Poly1305,
    /// The neighbors that are sites.
    peers: BTreeMap<NodeId, Peer>,
    /// The number of calls of `send_to_next_peer`.
    rotation_count: usize,
    restored_readings: Vec<Reading>,
    outputs: VecDeque<ServiceOutput>,
}

impl Replicas {
    pub fn new(secret: &SecretKey, manifest: &NodeManifest) -> Self {
        let key = secret.derive_secret("nexbridge v2 reading replica key");
        let mut replicas = Self {
            cipher: XChaCha20Poly1305::new(&key.into()),
            peers: BTreeMap::new(),
            rotation_count: 0,
            restored_readings: Vec::new(),
            outputs: VecDeque::new(),
        };
        replicas.set_peers(manifest);
        replicas
    }

    fn set_peers(&mut self, manifest: &NodeManifest) {
        let mut previous = std::mem::take(&mut self.peers);
        self.peers = (manifest.neighbors.iter())
            .filter(|neighbor| !neighbor.id.is_gateway())
            .map(|neighbor| {
                (
                    neighbor.id,
                    previous.remove(&neighbor.id).unwrap_or_default(),
                )
            })
            .collect();
    }

    pub fn have_all_peers_restored(&self) -> bool {
        self.peers.values().all(|peer| peer.has_restored)
    }

    /// Returns the readings that the neighbors have restored since the last call, in no order.
    pub fn take_restored_readings(&mut self) -> Vec<Reading> {
        std::mem::take(&mut self.restored_readings)
    }

    pub fn handle_event(&mut self, event: &ServiceEvent) {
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
                    self.handle_message(*peer, message);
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
            peer.needs_all_readings = true;
            let message = Message::Restore(peer.replicas.values().cloned().collect());
            self.outputs.push_back(ServiceOutput::SendReliable {
                peer: id,
                payload: encode_tagged(REPLICA_TAG, &message),
            });
        }
    }

    fn handle_message(&mut self, id: NodeId, message: Message) {
        let Some(peer) = self.peers.get_mut(&id) else {
            return;
        };
        match message {
            Message::Store {
                first_interval,
                replicas,
            } => {
                for replica in replicas {
                    if replica.ciphertext.len() <= MAX_CIPHERTEXT_LENGTH {
                        peer.replicas.insert(replica.interval, replica);
                    }
                    if peer.replicas.len() > MAX_REPLICA_COUNT {
                        peer.replicas.pop_first();
                    }
                }
                peer.replicas = peer.replicas.split_off(&first_interval);
            }
            // Later sessions return only what this process has sent.
            Message::Restore(_) if peer.has_restored => {}
            Message::Restore(replicas) => {
                peer.has_restored = true;
                let readings = (replicas.iter().take(MAX_REPLICA_COUNT)).filter_map(|replica| {
                    let nonce = replica.nonce.into();
                    decode::<Reading>(&self.cipher.decrypt(&nonce, &*replica.ciphertext).ok()?)
                });
                self.restored_readings.extend(readings);
            }
        }
    }

    /// Sends `readings`, which are all unacknowledged ones, to each neighbor that has a new session.
    pub fn send_to_new_sessions(&mut self, readings: &[Reading], rng: &mut impl Rng) {
        for (&id, peer) in &mut self.peers {
            if std::mem::take(&mut peer.needs_all_readings) {
                let payload = build_store_payload(&self.cipher, readings, MAX_REPLICA_COUNT, rng);
                (self.outputs).push_back(ServiceOutput::SendReliable { peer: id, payload });
            }
        }
    }

    /// Sends the open reading and its predecessor to every neighbor. Call it after an interval's end.
    pub fn send_to_all_peers(&mut self, readings: &[Reading], rng: &mut impl Rng) {
        let payload = build_store_payload(&self.cipher, readings, 2, rng);
        for peer in self.list_up_peers() {
            let payload = payload.clone();
            (self.outputs).push_back(ServiceOutput::Send { peer, payload });
        }
    }

    /// Sends the same to one neighbor, in rotation.
    pub fn send_to_next_peer(&mut self, readings: &[Reading], rng: &mut impl Rng) {
        let peers = self.list_up_peers();
        self.rotation_count += 1;
        if let Some(index) = self.rotation_count.checked_rem(peers.len()) {
            self.outputs.push_back(ServiceOutput::Send {
                peer: peers[index],
                payload: build_store_payload(&self.cipher, readings, 2, rng),
            });
        }
    }

    fn list_up_peers(&self) -> Vec<NodeId> {
        let up_peers = self.peers.iter().filter(|(_, peer)| peer.is_up);
        up_peers.map(|(id, _)| *id).collect()
    }

    pub fn poll_output(&mut self) -> Option<ServiceOutput> {
        self.outputs.pop_front()
    }
}

/// Encrypts the last `max_count` of `readings`, which are all unacknowledged ones and never empty.
fn build_store_payload(
    cipher: &XChaCha20Poly1305,
    readings: &[Reading],
    max_count: usize,
    rng: &mut impl Rng,
) -> Vec<u8> {
    let encrypt_reading = |reading: &Reading| {
        let nonce: [u8; 24] = rng.random();
        let ciphertext = (cipher.encrypt(&nonce.into(), &*encode(reading)))
            .expect("encrypting into a Vec is infallible");
        assert!(ciphertext.len() <= MAX_CIPHERTEXT_LENGTH);
        Replica {
            interval: reading.interval,
            nonce,
            ciphertext,
        }
    };
    let newest = &readings[readings.len().saturating_sub(max_count)..];
    let message = Message::Store {
        first_interval: readings[0].interval,
        replicas: newest.iter().map(encrypt_reading).collect(),
    };
    encode_tagged(REPLICA_TAG, &message)
}
