//! The secrets with which a site signs records and writes notes that only it can read or verify.

use crate::{FlowRecord, decode, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use ed25519_dalek::{Signer, SigningKey};
use nexbridge_types::SecretKey;
use nexbridge_types::keys::SignerKey;
use rand::Rng;

const NONCE_LENGTH: usize = 24;

/// A MAC by which a site that has lost its state recognizes an amount that it had checked.
pub type Approval = [u8; blake3::OUT_LEN];

/// Short, so that a message holds several.
pub(crate) type SealingKey = [u8; 16];

pub struct SiteKeys {
    signing_key: SigningKey,
    approval_key: [u8; 32],
    pub(crate) sealing_key: SealingKey,
}

fn build_cipher(key: &SealingKey) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new(&blake3::derive_key("nexbridge v1 settlement cipher key", key).into())
}

pub(crate) fn open_value<T: BorshDeserialize>(key: &SealingKey, sealed: &[u8]) -> Option<T> {
    let (nonce, ciphertext) = sealed.split_first_chunk::<NONCE_LENGTH>()?;
    decode(&build_cipher(key).decrypt(nonce.into(), ciphertext).ok()?)
}

impl SiteKeys {
    pub fn new(secret: &SecretKey) -> Self {
        let sealing_key = secret.derive_secret("nexbridge v1 settlement sealing key");
        Self {
            signing_key: secret.derive_signing_key(),
            approval_key: secret.derive_secret("nexbridge v1 settlement approval key"),
            sealing_key: std::array::from_fn(|index| sealing_key[index]),
        }
    }

    pub fn get_signer_key(&self) -> SignerKey {
        SignerKey(self.signing_key.verifying_key().to_bytes())
    }

    pub fn sign_record(&self, record: &FlowRecord) -> [u8; 64] {
        self.signing_key.sign(&record.to_signed_bytes()).to_bytes()
    }

    pub(crate) fn approve_record(&self, record: &FlowRecord) -> Approval {
        blake3::keyed_hash(&self.approval_key, &encode(record)).into()
    }

    pub(crate) fn has_approved(&self, record: &FlowRecord, approval: &Approval) -> bool {
        // `blake3::Hash` compares in constant time.
        blake3::Hash::from(self.approve_record(record)) == *approval
    }

    /// Encrypts `value` for storage at a neighbor. The nonce is random, because a counter would
    /// repeat after a rollback.
    pub(crate) fn seal_value<T: BorshSerialize>(&self, value: &T, rng: &mut impl Rng) -> Vec<u8> {
        let nonce: [u8; NONCE_LENGTH] = rng.random();
        let ciphertext = (build_cipher(&self.sealing_key).encrypt(&nonce.into(), &*encode(value)))
            .expect("encrypting into a Vec is infallible");
        [&nonce[..], &ciphertext].concat()
    }

    pub(crate) fn open_value<T: BorshDeserialize>(&self, sealed: &[u8]) -> Option<T> {
        open_value(&self.sealing_key, sealed)
    }
}
