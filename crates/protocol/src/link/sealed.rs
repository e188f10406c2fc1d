//! One-way Noise messages, for a recipient whose manifest lacks the sender's key.

use super::handshake::{Identity, prepare_builder};
use crate::wire::MAX_DATAGRAM_LENGTH;
use crate::wire::datagram::{HEADER_LENGTH, Header, Kind};
use rand::Rng;

const NOISE_PATTERN: &str = "Noise_X_25519_ChaChaPoly_SHA256";

/// Returns `None` if `recipient_key` is unusable, or `payload` does not fit a datagram.
pub fn seal_message(
    identity: &Identity,
    recipient_key: &[u8; 32],
    payload: &[u8],
    rng: &mut impl Rng,
) -> Option<Vec<u8>> {
    let builder = prepare_builder(NOISE_PATTERN, identity, rng.random()).ok()?;
    let builder = builder.remote_public_key(recipient_key).ok()?;
    let mut datagram = vec![0; MAX_DATAGRAM_LENGTH];
    let (kind, sender) = (Kind::Sealed, identity.id);
    Header { kind, sender }.encode(&mut &mut datagram[..]);
    let length = (builder.build_initiator().ok()?)
        .write_message(payload, &mut datagram[HEADER_LENGTH..])
        .ok()?;
    datagram.truncate(HEADER_LENGTH + length);
    Some(datagram)
}

/// Returns the sender's link key and the payload.
pub fn open_message(identity: &Identity, datagram: &[u8]) -> Option<([u8; 32], Vec<u8>)> {
    // The recipient of a one-way pattern generates no ephemeral key.
    let builder = prepare_builder(NOISE_PATTERN, identity, [0; 32]).ok()?;
    let mut state = builder.build_responder().ok()?;
    let mut payload = vec![0; datagram.len()];
    let length = (state.read_message(&datagram[HEADER_LENGTH..], &mut payload)).ok()?;
    payload.truncate(length);
    Some((state.get_remote_static()?.try_into().ok()?, payload))
}
