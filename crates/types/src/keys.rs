//! One 32-byte secret per node, operator or manifest authority, and the keys derived from it.

use curve25519_dalek::MontgomeryPoint;
use ed25519_dalek::SigningKey;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The root secret. It implements neither `Serialize` nor a revealing `Debug`.
#[derive(Clone)]
pub struct SecretKey([u8; 32]);

impl SecretKey {
    pub const fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// The root secret, for writing the key file only.
    pub const fn expose_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Derives an independent secret. `context` must be a unique constant per purpose.
    pub fn derive_secret(&self, context: &'static str) -> [u8; 32] {
        blake3::derive_key(context, &self.0)
    }

    pub fn derive_signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.derive_secret("nexbridge v1 signing key"))
    }

    /// The X25519 static secret of the node's links.
    pub fn derive_link_secret(&self) -> [u8; 32] {
        self.derive_secret("nexbridge v1 link key")
    }

    pub fn derive_public_keys(&self) -> PublicKeys {
        PublicKeys {
            signing: SignerKey(self.derive_signing_key().verifying_key().to_bytes()),
            link: MontgomeryPoint::mul_base_clamped(self.derive_link_secret()).to_bytes(),
        }
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey(..)")
    }
}

/// A compressed Ed25519 public key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SignerKey(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PublicKeys {
    pub signing: SignerKey,
    /// X25519 static public key.
    pub link: [u8; 32],
}
