//! Collects the gateways' signatures on what the log has decided.
//!
//! Each gateway signs a decision when it applies it, and sends the signature to the others. So any one
//! of them can answer a site later. It asks again for signatures that were lost or whose key changed.

use super::book::Decision;
use super::store::Store;
use super::tables::{
    ACKNOWLEDGEMENT_SIGNATURES, HEADER_SIGNATURES, HEADERS, Key, RECEIPTS, StoredSignature, Table,
};
use crate::{Acknowledgement, Certified, Header, Interval, Sequence};
use ed25519_dalek::{Signer, SigningKey};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::signed::Signable;
use nexbridge_types::{FleetParameters, GatewaySet, NodeId};
use serde::{Deserialize, Serialize};
use std::io;

/// Names a decision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Subject {
    Header(Interval),
    Acknowledgement(NodeId, Sequence),
}

pub(super) trait Certifiable: Signable + Copy {
    fn get_subject(&self) -> Subject;
}

impl Certifiable for Header {
    fn get_subject(&self) -> Subject {
        Subject::Header(self.interval)
    }
}

impl Certifiable for Acknowledgement {
    fn get_subject(&self) -> Subject {
        Subject::Acknowledgement(self.site, self.sequence)
    }
}

impl Subject {
    fn locate_signatures(self) -> (Table<Vec<StoredSignature>>, Key) {
        match self {
            Self::Header(interval) => (HEADER_SIGNATURES, [interval, 0]),
            Self::Acknowledgement(site, sequence) => {
                (ACKNOWLEDGEMENT_SIGNATURES, [sequence, site.0])
            }
        }
    }

    pub fn read_decision(self, store: &impl Store) -> io::Result<Option<Decision>> {
        Ok(match self {
            Self::Header(interval) => HEADERS.get(store, [interval, 0])?.map(Decision::Header),
            Self::Acknowledgement(site, sequence) => {
                let row = RECEIPTS
                    .get(store, [sequence, site.0])?
                    .filter(|row| row.is_decided);
                row.map(|row| Decision::Acknowledgement(row.acknowledgement))
            }
        })
    }
}

fn compute_fingerprint(key: SignerKey, signed_bytes: &[u8]) -> [u8; 8] {
    *blake3::keyed_hash(&key.0, signed_bytes)
        .as_bytes()
        .first_chunk()
        .expect("a hash has 32 bytes")
}

/// Signs `decision` as gateway `signer`.
pub(super) fn sign_decision(
    signer: u8,
    key: &SigningKey,
    decision: &Decision,
) -> (Subject, StoredSignature) {
    let (subject, bytes) = match decision {
        Decision::Header(header) => (header.get_subject(), header.to_signed_bytes()),
        Decision::Acknowledgement(acknowledgement) => (
            acknowledgement.get_subject(),
            acknowledgement.to_signed_bytes(),
        ),
    };
    let fingerprint = compute_fingerprint(SignerKey(key.verifying_key().to_bytes()), &bytes);
    let signature = StoredSignature {
        signer,
        fingerprint,
        signature: key.sign(&bytes),
    };
    (subject, signature)
}

/// A signature may arrive before this gateway has applied its subject.
pub(super) fn store_signature(
    store: &mut impl Store,
    subject: Subject,
    signature: StoredSignature,
) -> io::Result<()> {
    let (table, key) = subject.locate_signatures();
    let mut signatures = table.get(store, key)?.unwrap_or_default();
    if signatures.contains(&signature) {
        return Ok(());
    }
    signatures.retain(|other| other.signer != signature.signer);
    signatures.push(signature);
    table.put(store, key, &signatures)
}

/// Builds certificates from the stored signatures, and lists the subjects that lack a majority.
pub(super) struct Certifier<'a, S> {
    pub store: &'a S,
    pub parameters: &'a FleetParameters,
    pub incomplete_subjects: Vec<Subject>,
}

impl<'a, S: Store> Certifier<'a, S> {
    pub fn new(store: &'a S, parameters: &'a FleetParameters) -> Self {
        Self {
            store,
            parameters,
            incomplete_subjects: Vec::new(),
        }
    }

    /// The certificate is valid only if `incomplete_subjects` has not grown.
    pub fn certify<T: Certifiable>(&mut self, value: T) -> io::Result<Certified<T>> {
        let (table, key) = value.get_subject().locate_signatures();
        let bytes = value.to_signed_bytes();
        let mut signers = GatewaySet::default();
        let mut signatures = Vec::new();
        for stored in table.get(self.store, key)?.unwrap_or_default() {
            let key = self.parameters.get_gateway_key(stored.signer);
            if !signers.is_majority_of(self.parameters.gateways)
                && key.is_some_and(|key| compute_fingerprint(key, &bytes) == stored.fingerprint)
            {
                signers.0 |= 1 << stored.signer;
                signatures.push((stored.signer, stored.signature));
            }
        }
        if !signers.is_majority_of(self.parameters.gateways) {
            self.incomplete_subjects.push(value.get_subject());
        }
        Ok(Certified { value, signatures })
    }
}
