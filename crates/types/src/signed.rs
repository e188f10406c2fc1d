//! Ed25519 signatures over the postcard encoding of a value.

use crate::keys::{SecretKey, SignerKey};
use ed25519_dalek::{Signer, VerifyingKey};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::VecDeque;

pub use ed25519_dalek::Signature;

const MEMO_LENGTH: usize = 16;

thread_local! {
    /// The newest valid signatures with their signers and messages. A simulator thread runs thousands of
    /// nodes that all verify the same ones.
    static VERIFIED: RefCell<VecDeque<(Signature, SignerKey, Vec<u8>)>> = const { RefCell::new(VecDeque::new()) };
}

/// A value that can be signed. `DOMAIN` prefixes the signed bytes and names the format version.
pub trait Signable: Serialize {
    const DOMAIN: &'static str;

    fn to_signed_bytes(&self) -> Vec<u8> {
        let encoded = postcard::to_stdvec(self).expect("encoding into a Vec is infallible");
        [Self::DOMAIN.as_bytes(), &encoded].concat()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub value: T,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    pub fn new(value: T, secret: &SecretKey) -> Self {
        let signature = sign_bytes(&value.to_signed_bytes(), secret);
        Self { value, signature }
    }

    pub fn is_signed_by(&self, signer: &SignerKey) -> bool {
        is_valid_signature(self.value.to_signed_bytes(), self.signature, signer)
    }
}

/// `bytes` must start with a domain, as those of [`Signable::to_signed_bytes`] do.
pub fn sign_bytes(bytes: &[u8], secret: &SecretKey) -> Signature {
    secret.derive_signing_key().sign(bytes)
}

pub fn is_valid_signature(bytes: Vec<u8>, signature: Signature, signer: &SignerKey) -> bool {
    let entry = (signature, *signer, bytes);
    VERIFIED.with_borrow_mut(|verified| {
        if verified.contains(&entry) {
            return true;
        }
        let is_valid = VerifyingKey::from_bytes(&signer.0)
            .and_then(|key| key.verify_strict(&entry.2, &signature))
            .is_ok();
        if is_valid {
            verified.truncate(MEMO_LENGTH - 1);
            verified.push_front(entry);
        }
        is_valid
    })
}
