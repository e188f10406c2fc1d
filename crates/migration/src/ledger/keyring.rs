//! The keys with which a site recognizes what it has signed or sealed under release 0.1.0.

use super::format::{Backup, SignedRecord, StoredKey};
use borsh::BorshDeserialize;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use nexbridge_types::SecretKey;
use nexbridge_types::keys::SignerKey;

/// The current key, followed by the former ones that the neighbors have returned.
pub struct Keyring(Vec<StoredKey>);

fn open_value<T: BorshDeserialize>(key: &StoredKey, sealed: &[u8]) -> Option<T> {
    let (nonce, ciphertext) = sealed.split_first_chunk::<24>()?;
    let cipher_key = blake3::derive_key("nexbridge v1 settlement cipher key", &key.sealing_key);
    let bytes = XChaCha20Poly1305::new(&cipher_key.into()).decrypt(nonce.into(), ciphertext);
    borsh::from_slice(&bytes.ok()?).ok()
}

impl Keyring {
    pub fn new(secret: &SecretKey) -> Self {
        let sealing_key = secret.derive_secret("nexbridge v1 settlement sealing key");
        Self(vec![StoredKey {
            signer: secret.derive_public_keys().signing.0,
            sealing_key: std::array::from_fn(|index| sealing_key[index]),
            end_interval: u32::MAX,
        }])
    }

    pub fn add_former_keys(&mut self, sealed: &[u8]) {
        for key in open_value::<Vec<StoredKey>>(&self.0[0], sealed).unwrap_or_default() {
            if !self.0.contains(&key) {
                self.0.push(key);
            }
        }
    }

    pub fn open_backup(&self, sealed: &[u8]) -> Option<Backup> {
        self.0.iter().find_map(|key| {
            open_value(key, sealed).filter(|backup| match backup {
                Backup::Statement(statement) => statement.interval < key.end_interval,
                Backup::Record(saved) => saved.signed.record.interval < key.end_interval,
            })
        })
    }

    pub fn has_signed(&self, site: u32, signed: &SignedRecord) -> bool {
        let record = &signed.record;
        let signature = if record.site_a == site {
            &signed.signature_a
        } else {
            &signed.signature_b
        };
        (self.0.iter()).any(|key| {
            record.interval < key.end_interval
                && record.is_signed_by(&SignerKey(key.signer), signature)
        })
    }
}
