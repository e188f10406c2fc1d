//! Ed25519 signatures over the postcard encoding of a value.

use crate::keys::{SecretKey, SignerKey};
use ed25519_dalek::{Signature, Signer, VerifyingKey};
use serde::{Deserialize, Serialize};

/// A value that can be signed. `DOMAIN` prefixes the signed bytes and names the format version.
pub trait Signable: Serialize {
    const DOMAIN: &'static str;

    fn to_signed_bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, Self::DOMAIN.as_bytes().to_vec())
            .expect("encoding into a Vec is infallible")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    pub value: T,
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    pub fn new(value: T, secret: &SecretKey) -> Self {
        let signature = secret.derive_signing_key().sign(&value.to_signed_bytes());
        Self { value, signature }
    }

    pub fn is_signed_by(&self, signer: &SignerKey) -> bool {
        VerifyingKey::from_bytes(&signer.0)
            .and_then(|key| key.verify_strict(&self.value.to_signed_bytes(), &self.signature))
            .is_ok()
    }
}
