//! Collects the gateways' signatures on what the log has decided.
//!
//! Each gateway signs a decision when it applies it, and sends the signature to the others. So any one
//! of them can answer a site later. It asks again for signatures that were lost or whose key changed.
//!
//! The acknowledgements that one log entry decides form the same batches at every gateway, and one signature covers
//! a batch. A gateway that lacks a batch or its signatures falls back to signatures on the single acknowledgement.

use super::book::Decision;
use super::store::{ReceiptRow, Store, Unavailable};
use super::tables::{
    ACKNOWLEDGEMENT_SIGNATURES, BATCH_SIGNATURES, BATCHES, Batch, HEADER_SIGNATURES, HEADERS, Key,
    LocalTable, StoredSignature,
};
use crate::merkle::{Tree, build_path, compute_signed_root, hash_leaf};
use crate::{Acknowledgement, Certified, Header, Interval, Sequence};
use ed25519_dalek::{Signature, Signer, SigningKey};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, GatewaySet, NodeId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::io;

/// Each doubling adds 33 bytes to every certificate.
const MAX_BATCH_LENGTH: usize = 64;
/// Several seconds of the largest fleet.
const MAX_CACHED_BATCH_COUNT: usize = 1_024;

/// Names what a signature covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Subject {
    Header(Interval),
    Acknowledgement(NodeId, Sequence),
    /// With its key in `BATCHES`.
    Batch(Key),
}

/// A subject with the bytes to sign.
pub(super) type Unsigned = (Subject, Vec<u8>);

impl Subject {
    fn locate_signatures(self) -> (LocalTable<Vec<StoredSignature>>, Key) {
        match self {
            Self::Header(interval) => (HEADER_SIGNATURES, [interval, 0]),
            Self::Acknowledgement(site, sequence) => {
                (ACKNOWLEDGEMENT_SIGNATURES, [sequence, site.0])
            }
            Self::Batch(key) => (BATCH_SIGNATURES, key),
        }
    }

    /// Returns `None` unless this gateway has applied the subject, and can read it.
    pub fn read_unsigned(self, store: &impl Store) -> io::Result<Option<Unsigned>> {
        let bytes = match self {
            Self::Header(interval) => {
                (HEADERS.get(store, [interval, 0])?).map(|header| header.to_signed_bytes())
            }
            Self::Acknowledgement(site, sequence) => {
                Unavailable::catch(store.read_decided_receipt(site, sequence))?
                    .flatten()
                    .map(|row| row.acknowledgement.to_signed_bytes())
            }
            Self::Batch(key) => BATCHES
                .get(store, key)?
                .map(|batch| batch.to_signed_bytes()),
        };
        Ok(bytes.map(|bytes| (self, bytes)))
    }

    /// Returns the sites whose acknowledgements it covers.
    pub fn list_sites(self, store: &impl Store) -> io::Result<Vec<NodeId>> {
        Ok(match self {
            Self::Header(_) => Vec::new(),
            Self::Acknowledgement(site, _) => vec![site],
            Self::Batch(key) => BATCHES.get(store, key)?.unwrap_or_default().sites,
        })
    }
}

impl Batch {
    fn to_signed_bytes(&self) -> Vec<u8> {
        compute_signed_root(self.leaves[0], &build_path(&self.leaves, 0))
    }
}

/// Stores the batches of `decisions`, which must be all those of the entry `log_index`, and returns what to sign.
pub(super) fn store_batches(
    store: &mut impl Store,
    log_index: u64,
    decisions: &[Decision],
) -> io::Result<Vec<Unsigned>> {
    let (mut unsigned, mut acknowledgements) = (Vec::new(), Vec::new());
    for decision in decisions {
        match decision {
            Decision::Header(header) => {
                unsigned.push((Subject::Header(header.interval), header.to_signed_bytes()))
            }
            Decision::Acknowledgement(acknowledgement) => acknowledgements.push(acknowledgement),
        }
    }
    for (members, batch_index) in acknowledgements.chunks(MAX_BATCH_LENGTH).zip(0..) {
        if let [only] = members {
            unsigned.push((
                Subject::Acknowledgement(only.site, only.sequence),
                only.to_signed_bytes(),
            ));
            continue;
        }
        // If the index wraps, the overwritten batch falls back to single signatures.
        let key = [log_index as u32, batch_index];
        let mut batch = Batch::default();
        for member in members {
            batch.sites.push(member.site);
            batch.leaves.push(hash_leaf(&member.to_signed_bytes()));
        }
        BATCHES.put(store, key, &batch)?;
        unsigned.push((Subject::Batch(key), batch.to_signed_bytes()));
    }
    Ok(unsigned)
}

fn compute_fingerprint(key: SignerKey, signed_bytes: &[u8]) -> [u8; 8] {
    *blake3::keyed_hash(&key.0, signed_bytes)
        .as_bytes()
        .first_chunk()
        .expect("a hash has 32 bytes")
}

/// Signs `bytes` as gateway `signer`.
pub(super) fn build_signature(signer: u8, key: &SigningKey, bytes: &[u8]) -> StoredSignature {
    StoredSignature {
        signer,
        fingerprint: compute_fingerprint(SignerKey(key.verifying_key().to_bytes()), bytes),
        signature: key.sign(bytes),
    }
}

fn collect_signers(signatures: &[StoredSignature]) -> GatewaySet {
    GatewaySet(
        signatures
            .iter()
            .fold(0, |bits, entry| bits | 1 << entry.signer),
    )
}

/// A signature may arrive before this gateway has applied its subject. Returns the subject's signers so far.
pub(super) fn store_signature(
    store: &mut impl Store,
    subject: Subject,
    signature: StoredSignature,
) -> io::Result<GatewaySet> {
    let (table, key) = subject.locate_signatures();
    let mut signatures = table.get(store, key)?.unwrap_or_default();
    if !signatures.contains(&signature) {
        signatures.retain(|other| other.signer != signature.signer);
        signatures.push(signature);
        table.put(store, key, &signatures)?;
    }
    Ok(collect_signers(&signatures))
}

/// The recently used batches that have a majority under the current keys, by their keys. Without it, each
/// acknowledgement would hash its whole tree.
#[derive(Default)]
pub(super) struct BatchCache(FxHashMap<Key, (Tree, Vec<(u8, Signature)>)>);

/// Builds certificates from the stored signatures, and lists the subjects that lack a majority.
pub(super) struct Certifier<'a, S> {
    pub store: &'a S,
    pub parameters: &'a FleetParameters,
    pub incomplete_subjects: Vec<Subject>,
    pub batches: BatchCache,
}

impl<'a, S: Store> Certifier<'a, S> {
    pub fn new(store: &'a S, parameters: &'a FleetParameters) -> Self {
        Self {
            store,
            parameters,
            incomplete_subjects: Vec::new(),
            batches: BatchCache::default(),
        }
    }

    /// The certificate is valid only if `incomplete_subjects` has not grown.
    pub fn certify_header(&mut self, header: Header) -> io::Result<Certified<Header>> {
        self.certify(header, Subject::Header(header.interval), None)
    }

    /// Like [`Self::certify_header`], for a decided receipt.
    pub fn certify_receipt(&mut self, row: &ReceiptRow) -> io::Result<Certified<Acknowledgement>> {
        let Acknowledgement { site, sequence, .. } = row.acknowledgement;
        let batch_key = row.decision.map(|id| {
            [
                id.log_index as u32,
                id.acknowledgement_index / MAX_BATCH_LENGTH as u32,
            ]
        });
        self.certify(
            row.acknowledgement,
            Subject::Acknowledgement(site, sequence),
            batch_key,
        )
    }

    fn certify<T: Signable + Copy>(
        &mut self,
        value: T,
        subject: Subject,
        batch_key: Option<Key>,
    ) -> io::Result<Certified<T>> {
        if let Some(key) = batch_key
            && let Some(certified) = self.certify_in_batch(value, key)?
        {
            return Ok(certified);
        }
        let (table, key) = subject.locate_signatures();
        let stored = table.get(self.store, key)?.unwrap_or_default();
        let signatures = self.select_majority(&stored, &value.to_signed_bytes());
        if signatures.is_none() {
            self.incomplete_subjects.push(subject);
            (self.incomplete_subjects).extend(batch_key.map(Subject::Batch));
        }
        Ok(Certified::new(value, signatures.unwrap_or_default()))
    }

    fn certify_in_batch<T: Signable>(
        &mut self,
        value: T,
        key: Key,
    ) -> io::Result<Option<Certified<T>>> {
        if !self.batches.0.contains_key(&key) {
            self.load_batch(key)?;
        }
        let Some((tree, signatures)) = self.batches.0.get(&key) else {
            return Ok(None);
        };
        let leaf = hash_leaf(&value.to_signed_bytes());
        let index = tree.get_leaves().iter().position(|other| *other == leaf);
        Ok(index.map(|index| Certified {
            value,
            path: tree.build_path(index),
            signatures: signatures.clone(),
        }))
    }

    /// Does nothing unless the batch has a majority.
    fn load_batch(&mut self, key: Key) -> io::Result<()> {
        let stored = BATCH_SIGNATURES.get(self.store, key)?.unwrap_or_default();
        if !collect_signers(&stored).is_majority_of(self.parameters.gateways) {
            return Ok(());
        }
        let Some(batch) = BATCHES.get(self.store, key)? else {
            return Ok(());
        };
        let tree = Tree::new(batch.leaves);
        let root = compute_signed_root(tree.get_leaves()[0], &tree.build_path(0));
        if let Some(signatures) = self.select_majority(&stored, &root) {
            if self.batches.0.len() == MAX_CACHED_BATCH_COUNT {
                self.batches.0.clear();
            }
            self.batches.0.insert(key, (tree, signatures));
        }
        Ok(())
    }

    /// Returns a smallest majority of the signatures that cover `bytes` under the current keys.
    fn select_majority(
        &self,
        stored: &[StoredSignature],
        bytes: &[u8],
    ) -> Option<Vec<(u8, Signature)>> {
        let (mut signers, mut signatures) = (GatewaySet::default(), Vec::new());
        for entry in stored {
            let key = self.parameters.get_gateway_key(entry.signer);
            if key.is_some_and(|key| compute_fingerprint(key, bytes) == entry.fingerprint) {
                signers.0 |= 1 << entry.signer;
                signatures.push((entry.signer, entry.signature));
            }
            if signers.is_majority_of(self.parameters.gateways) {
                return Some(signatures);
            }
        }
        None
    }
}
