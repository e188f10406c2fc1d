//! Ed25519 signatures over the postcard encoding of a value.
//!
//! A signature is valid if it satisfies ZIP 215 and its key is not of small order. Unlike the cofactorless equation,
//! that rule gives a signature the same verdict alone and in any batch. See journal/batch-certificates.md.

use crate::keys::{SecretKey, SignerKey};
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::{Signer, VerifyingKey};
use ed25519_zebra::{VerificationKeyBytes, batch};
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::LazyLock;

pub use ed25519_dalek::Signature;

const MEMO_LENGTH: usize = 16;
/// The memo would keep a manifest or a large update in memory.
const MAX_MEMO_MESSAGE_LENGTH: usize = 4 << 10;

thread_local! {
    /// The newest valid signatures. A simulator thread runs thousands of nodes that all verify the same ones.
    static VERIFIED: RefCell<VecDeque<SignedBytes>> = const { RefCell::new(VecDeque::new()) };
}

/// A value that can be signed. `DOMAIN` prefixes the signed bytes and names the format version.
pub trait Signable: Serialize {
    const DOMAIN: &'static str;

    fn to_signed_bytes(&self) -> Vec<u8> {
        encode_signed_bytes(self)
    }
}

pub(crate) fn encode_signed_bytes<T: Signable + ?Sized>(value: &T) -> Vec<u8> {
    let encoded = postcard::to_stdvec(value).expect("encoding into a Vec is infallible");
    [T::DOMAIN.as_bytes(), &encoded].concat()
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
    let entry = SignedBytes {
        signature,
        signer: *signer,
        bytes,
    };
    VERIFIED.with_borrow_mut(|verified| {
        if verified.contains(&entry) {
            return true;
        }
        let is_valid = (entry.to_batch_item()).is_some_and(|item| item.verify_single().is_ok());
        if is_valid && entry.bytes.len() <= MAX_MEMO_MESSAGE_LENGTH {
            verified.truncate(MEMO_LENGTH - 1);
            verified.push_front(entry);
        }
        is_valid
    })
}

/// An unverified signature with its message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedBytes {
    pub signature: Signature,
    pub signer: SignerKey,
    pub bytes: Vec<u8>,
}

impl SignedBytes {
    /// Returns `None` if `signer` has a small order, because anyone could sign for it.
    fn to_batch_item(&self) -> Option<batch::Item> {
        let key_bytes = VerificationKeyBytes::from(self.signer.0);
        (!has_small_order(&self.signer)).then(|| (key_bytes, self.signature, &self.bytes).into())
    }
}

/// The verification decompresses `key` itself, so this does it only for an encoding that may be of small order.
fn has_small_order(key: &SignerKey) -> bool {
    static TORSION_ENCODINGS: LazyLock<[[u8; 32]; 8]> =
        LazyLock::new(|| EIGHT_TORSION.map(|point| point.compress().0));
    // These bytes omit the sign of x, and are equal for y = p - 1 and its unreduced successors.
    let is_similar = |encoding: &[u8; 32]| encoding[1..31] == key.0[1..31];
    TORSION_ENCODINGS.iter().any(is_similar)
        && VerifyingKey::from_bytes(&key.0).is_ok_and(|key| key.is_weak())
}

/// Returns the verdict of [`is_valid_signature`] for each of `signatures`. If all are valid, that takes about half the time.
pub fn verify_signatures(signatures: &[SignedBytes]) -> Vec<bool> {
    let items = Vec::from_iter(signatures.iter().map(SignedBytes::to_batch_item));
    let is_batch_valid = items.len() > 1 && {
        let mut verifier = batch::Verifier::new();
        (items.iter().flatten()).for_each(|item| verifier.queue(item.clone()));
        verifier.verify(derive_coefficients(signatures)).is_ok()
    };
    let verify_item = |item: batch::Item| is_batch_valid || item.verify_single().is_ok();
    Vec::from_iter(items.into_iter().map(|item| item.is_some_and(verify_item)))
}

/// The coefficients depend on the whole batch (Fiat-Shamir), so no signer can choose errors that cancel.
fn derive_coefficients(signatures: &[SignedBytes]) -> ChaCha20Rng {
    let mut hasher = blake3::Hasher::new_derive_key("nexbridge v4 batch coefficients");
    for entry in signatures {
        hasher.update(&entry.signature.to_bytes());
        hasher.update(&entry.signer.0);
        hasher.update(blake3::hash(&entry.bytes).as_bytes());
    }
    ChaCha20Rng::from_seed(hasher.finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use sha2::{Digest, Sha512};

    fn build_valid_signature(index: u8) -> SignedBytes {
        let (secret, bytes) = (SecretKey::from_bytes([index; 32]), vec![index; 40]);
        SignedBytes {
            signature: sign_bytes(&bytes, &secret),
            signer: secret.derive_public_keys().signing,
            bytes,
        }
    }

    /// Adds the torsion points with these indexes to the key of `secret` and to R.
    fn sign_with_torsion(secret: u64, key_index: usize, nonce_index: usize) -> SignedBytes {
        let (secret, nonce, bytes) = (Scalar::from(secret), Scalar::from(99u8), vec![7; 40]);
        let key = (EdwardsPoint::mul_base(&secret) + EIGHT_TORSION[key_index]).compress();
        let r = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[nonce_index]).compress();
        let challenge =
            Scalar::from_hash(Sha512::new_with_prefix([&r.0[..], &key.0, &bytes].concat()));
        SignedBytes {
            signature: Signature::from_components(r.0, (nonce + challenge * secret).to_bytes()),
            signer: SignerKey(key.0),
            bytes,
        }
    }

    fn add_to_scalar(mut entry: SignedBytes, term: Scalar) -> SignedBytes {
        let s = Scalar::from_bytes_mod_order(*entry.signature.s_bytes()) + term;
        entry.signature = Signature::from_components(*entry.signature.r_bytes(), s.to_bytes());
        entry
    }

    /// Adds the group's order to s, which leaves the equation true.
    fn build_unreduced_signature() -> SignedBytes {
        let mut entry = build_valid_signature(1);
        let (mut s, mut carry) = (*entry.signature.s_bytes(), 1);
        for (byte, term) in s.iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(term) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        entry.signature = Signature::from_components(*entry.signature.r_bytes(), s);
        entry
    }

    #[test]
    fn signature_has_the_same_verdict_alone_and_in_a_batch() {
        let mut cases = vec![
            (build_valid_signature(1), true),
            (add_to_scalar(build_valid_signature(1), Scalar::ONE), false),
            (build_unreduced_signature(), false),
        ];
        let mut altered = [(); 2].map(|()| build_valid_signature(1));
        altered[0].bytes[0] ^= 1;
        // No point has y = 2.
        altered[1].signer = SignerKey(Scalar::from(2u8).to_bytes());
        cases.extend(altered.map(|entry| (entry, false)));
        for (key_index, nonce_index) in (0..64).map(|index| (index / 8, index % 8)) {
            cases.push((sign_with_torsion(5, key_index, nonce_index), true));
            cases.push((sign_with_torsion(0, key_index, nonce_index), false));
        }
        // ZIP 215 also decodes y = p and p + 1, and a negative x of 0.
        for (first_byte, middle_byte, last_byte) in [
            (0xed, 0xff, 0x7f),
            (0xed, 0xff, 0xff),
            (0xee, 0xff, 0x7f),
            (0xee, 0xff, 0xff),
            (0xec, 0xff, 0xff),
            (0x01, 0x00, 0x80),
        ] {
            let mut entry = sign_with_torsion(0, 0, 0);
            entry.signer.0 = [middle_byte; 32];
            (entry.signer.0[0], entry.signer.0[31]) = (first_byte, last_byte);
            cases.push((entry, false));
        }
        for (entry, expected) in &cases {
            let verdict = is_valid_signature(entry.bytes.clone(), entry.signature, &entry.signer);
            assert_eq!(verdict, *expected, "{entry:?}");
            let batch = [
                build_valid_signature(2),
                entry.clone(),
                build_valid_signature(3),
            ];
            assert_eq!(
                verify_signatures(&batch),
                [true, *expected, true],
                "{entry:?}"
            );
        }
        let (entries, expected): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
        assert_eq!(verify_signatures(&entries), expected);
    }

    #[test]
    fn opposite_errors_do_not_cancel_in_a_batch() {
        let batch = [
            add_to_scalar(build_valid_signature(1), Scalar::ONE),
            add_to_scalar(build_valid_signature(2), -Scalar::ONE),
        ];
        assert_eq!(verify_signatures(&batch), [false; 2]);
    }
}
