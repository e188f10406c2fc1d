//! The transport phase of Noise with ChaCha20-Poly1305, under an explicit counter.
//!
//! It equals `snow::StatelessTransportState`, which keeps each key in an allocation of its own and so
//! costs a cache miss per datagram.

use crate::wire::datagram::TAG_LENGTH;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use snow::HandshakeState;

pub struct Cipher {
    send_key: [u8; 32],
    receive_key: [u8; 32],
}

fn build_key(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 32 bytes"))
}

fn build_nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Cipher {
    /// # Panics
    /// If the handshake has not finished.
    pub fn from_handshake(state: &mut HandshakeState) -> Self {
        assert!(state.is_handshake_finished(), "the keys are not final");
        let (initiator_key, responder_key) = state.dangerously_get_raw_split();
        let (send_key, receive_key) = match state.is_initiator() {
            true => (initiator_key, responder_key),
            false => (responder_key, initiator_key),
        };
        Self {
            send_key,
            receive_key,
        }
    }

    /// Returns the length written to `output`. No `counter` may be used twice.
    pub fn encrypt(&self, counter: u64, plaintext: &[u8], output: &mut [u8]) -> usize {
        let (body, remainder) = output.split_at_mut(plaintext.len());
        body.copy_from_slice(plaintext);
        let tag = build_key(&self.send_key)
            .seal_in_place_separate_tag(build_nonce(counter), Aad::empty(), body)
            .expect("a datagram is within the cipher's length limit");
        remainder[..TAG_LENGTH].copy_from_slice(tag.as_ref());
        plaintext.len() + TAG_LENGTH
    }

    /// Returns the length of the plaintext, or `None` if `ciphertext` is not authentic or longer
    /// than `output`.
    pub fn decrypt(&self, counter: u64, ciphertext: &[u8], output: &mut [u8]) -> Option<usize> {
        let buffer = output.get_mut(..ciphertext.len())?;
        buffer.copy_from_slice(ciphertext);
        let plaintext = build_key(&self.receive_key)
            .open_in_place(build_nonce(counter), Aad::empty(), buffer)
            .ok()?;
        Some(plaintext.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use snow::Builder;
    use snow::resolvers::{DefaultResolver, FallbackResolver, RingResolver};

    fn run_handshake() -> [HandshakeState; 2] {
        let create_builder = || {
            let resolver = FallbackResolver::new(Box::new(RingResolver), Box::new(DefaultResolver));
            let pattern = "Noise_NN_25519_ChaChaPoly_SHA256".parse().unwrap();
            Builder::with_resolver(pattern, Box::new(resolver))
        };
        let mut states = [
            create_builder().build_initiator().unwrap(),
            create_builder().build_responder().unwrap(),
        ];
        let mut message = [0; 64];
        for sender in [0, 1] {
            let length = states[sender].write_message(&[], &mut message).unwrap();
            (states[1 - sender].read_message(&message[..length], &mut [])).unwrap();
        }
        states
    }

    #[test]
    fn both_directions_match_snow_and_reject_modified_input() {
        let mut states = run_handshake();
        let ciphers = states.each_mut().map(Cipher::from_handshake);
        let (counter, plaintext) = (0x01_0203_0405, *b"running sum");
        for (sender, state) in states.into_iter().enumerate() {
            let [mut ciphertext, mut expected, mut output] = [[0; 11 + TAG_LENGTH]; 3];
            let reference = state.into_stateless_transport_mode().unwrap();
            (reference.write_message(counter, &plaintext, &mut expected)).unwrap();
            let length = ciphers[sender].encrypt(counter, &plaintext, &mut ciphertext);
            assert_eq!(ciphertext[..length], expected);

            let receiver = &ciphers[1 - sender];
            assert_eq!(receiver.decrypt(counter, &expected, &mut output), Some(11));
            assert_eq!(output[..11], plaintext);
            ciphertext[0] ^= 1;
            for (cipher, counter, input) in [
                (receiver, counter, &ciphertext[..]),
                (receiver, counter, &expected[..TAG_LENGTH - 1]),
                (receiver, counter + 1, &expected),
                (&ciphers[sender], counter, &expected),
            ] {
                assert_eq!(cipher.decrypt(counter, input, &mut output), None);
            }
        }
    }
}
