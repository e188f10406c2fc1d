//! Noise KK handshakes. Each message ends in a MAC under the static-static secret, so that junk
//! costs one hash instead of a Diffie-Hellman operation.
//!
//! Before the MAC, each message echoes the id of the one that it answers, which shows that it is no replay.

use crate::wire::datagram::{HEADER_LENGTH, Header, Kind, TAG_LENGTH};
use crate::wire::parameters::LinkParameters;
use crate::wire::{DatagramError, MAX_DATAGRAM_LENGTH};
use curve25519_dalek::MontgomeryPoint;
use nexbridge_types::{NodeId, SUPPORTED_LEVELS};
use rand::Rng;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver, FallbackResolver, RingResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState, StatelessTransportState};

const NOISE_PATTERN: &str = "Noise_KK_25519_ChaChaPoly_SHA256";
const MESSAGE_ID_LENGTH: usize = 8;
/// The echo and the MAC.
const TRAILER_LENGTH: usize = MESSAGE_ID_LENGTH + TAG_LENGTH;

/// A header, a message of at least `MESSAGE_ID_LENGTH` bytes, and a trailer.
#[derive(Clone, PartialEq, Eq)]
pub struct HandshakeDatagram(Box<[u8]>);

impl HandshakeDatagram {
    /// Its trailer is zero.
    fn new(kind: Kind, sender: NodeId, message: &[u8]) -> Self {
        let mut bytes = Vec::new();
        Header { kind, sender }.encode(&mut bytes);
        Self([&bytes, message, &[0; TRAILER_LENGTH]].concat().into())
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Returns the start of the ephemeral key, or the nonce of a challenge.
    pub fn get_message_id(&self) -> &[u8] {
        &self.get_message()[..MESSAGE_ID_LENGTH]
    }

    fn get_message(&self) -> &[u8] {
        &self.0[HEADER_LENGTH..self.0.len() - TRAILER_LENGTH]
    }

    fn get_echo(&self) -> &[u8] {
        &self.0[self.0.len() - TRAILER_LENGTH..][..MESSAGE_ID_LENGTH]
    }
}

/// This node's side of every link.
pub struct Identity {
    pub id: NodeId,
    pub fleet_id: [u8; 16],
    pub link_secret: [u8; 32],
}

pub struct Session {
    pub cipher: StatelessTransportState,
    pub peer_parameters: LinkParameters,
}

pub struct Initiation {
    state: Box<HandshakeState>,
    pub datagram: HandshakeDatagram,
}

impl Initiation {
    pub fn is_answered_by(&self, reply: &HandshakeDatagram) -> bool {
        reply.get_echo() == self.datagram.get_message_id()
    }
}

/// Gives `snow` the caller's entropy for exactly one ephemeral key.
struct KeyEntropy(Option<[u8; 32]>);

impl Random for KeyEntropy {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        let bytes = self
            .0
            .take()
            .filter(|bytes| bytes.len() == destination.len());
        destination.copy_from_slice(&bytes.ok_or(snow::Error::Rng)?);
        Ok(())
    }
}

impl CryptoResolver for KeyEntropy {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(Self(self.0)))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        None
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        None
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        None
    }
}

pub(super) fn prepare_builder<'a>(
    pattern: &str,
    identity: &'a Identity,
    ephemeral_secret: [u8; 32],
) -> Result<Builder<'a>, snow::Error> {
    let primitives = FallbackResolver::new(Box::new(RingResolver), Box::new(DefaultResolver));
    let resolver = FallbackResolver::new(
        Box::new(KeyEntropy(Some(ephemeral_secret))),
        Box::new(primitives),
    );
    Builder::with_resolver(pattern.parse()?, Box::new(resolver))
        .prologue(&identity.fleet_id)?
        .local_private_key(&identity.link_secret)
}

pub struct Handshaker {
    peer_key: [u8; 32],
    mac_key: [u8; 32],
    parameters: LinkParameters,
    /// Increases with every response, so that each challenge admits at most one initiation.
    nonce: u64,
}

impl Handshaker {
    pub fn new(identity: &Identity, peer_key: [u8; 32], incarnation: u64) -> Self {
        let shared_secret = MontgomeryPoint(peer_key).mul_clamped(identity.link_secret);
        let key_material = [&shared_secret.as_bytes()[..], &identity.fleet_id].concat();
        Self {
            peer_key,
            parameters: LinkParameters {
                incarnation,
                levels: SUPPORTED_LEVELS,
            },
            nonce: incarnation,
            mac_key: blake3::derive_key("nexbridge v1 handshake mac", &key_material),
        }
    }

    pub fn verify_mac(&self, datagram: &[u8]) -> Result<HandshakeDatagram, DatagramError> {
        if datagram.len() < HEADER_LENGTH + MESSAGE_ID_LENGTH + TRAILER_LENGTH {
            return Err(DatagramError::Malformed);
        }
        let (content, mac) = datagram.split_at(datagram.len() - TAG_LENGTH);
        let difference =
            (self.compute_mac(content).iter().zip(mac)).fold(0, |bits, (a, b)| bits | (a ^ b));
        (difference == 0)
            .then(|| HandshakeDatagram(datagram.into()))
            .ok_or(DatagramError::Forged)
    }

    /// Whether the peer has sent `initiation` after this node's last response.
    pub fn is_fresh(&self, initiation: &HandshakeDatagram) -> bool {
        initiation.get_echo() == self.nonce.to_le_bytes()
    }

    /// Asks the peer to show that `initiation` is fresh.
    pub fn build_challenge(
        &self,
        identity: &Identity,
        initiation: &HandshakeDatagram,
    ) -> HandshakeDatagram {
        let mut datagram =
            HandshakeDatagram::new(Kind::Challenge, identity.id, &self.nonce.to_le_bytes());
        self.write_trailer(&mut datagram, initiation.get_message_id());
        datagram
    }

    /// Returns whether `challenge` has changed the datagram of `initiation`.
    pub fn answer_challenge(
        &self,
        initiation: &mut Initiation,
        challenge: &HandshakeDatagram,
    ) -> bool {
        let previous = initiation.datagram.clone();
        self.write_trailer(&mut initiation.datagram, challenge.get_message_id());
        initiation.datagram != previous
    }

    /// Returns `None` if the peer's public key is unusable.
    pub fn initiate(&self, identity: &Identity, rng: &mut impl Rng) -> Option<Initiation> {
        let mut state = Box::new(self.build_state(identity, true, rng).ok()?);
        let datagram = self
            .write_message(
                identity,
                Kind::Initiation,
                &mut state,
                &[0; MESSAGE_ID_LENGTH],
            )
            .ok()?;
        Some(Initiation { state, datagram })
    }

    pub fn respond(
        &mut self,
        identity: &Identity,
        initiation: &HandshakeDatagram,
        rng: &mut impl Rng,
    ) -> Result<(Session, HandshakeDatagram), snow::Error> {
        self.nonce = self.nonce.wrapping_add(1);
        let mut state = self.build_state(identity, false, rng)?;
        let peer_parameters = read_message(&mut state, initiation)?;
        let response = self.write_message(
            identity,
            Kind::Response,
            &mut state,
            initiation.get_message_id(),
        )?;
        Ok((
            Session {
                cipher: state.into_stateless_transport_mode()?,
                peer_parameters,
            },
            response,
        ))
    }

    /// Takes `initiation` only if `response` answers it.
    pub fn complete(
        initiation: &mut Option<Initiation>,
        response: &HandshakeDatagram,
    ) -> Option<Session> {
        let peer_parameters = read_message(&mut initiation.as_mut()?.state, response).ok()?;
        Some(Session {
            cipher: initiation
                .take()?
                .state
                .into_stateless_transport_mode()
                .ok()?,
            peer_parameters,
        })
    }

    fn build_state(
        &self,
        identity: &Identity,
        is_initiator: bool,
        rng: &mut impl Rng,
    ) -> Result<HandshakeState, snow::Error> {
        let builder = prepare_builder(NOISE_PATTERN, identity, rng.random())?
            .remote_public_key(&self.peer_key)?;
        if is_initiator {
            builder.build_initiator()
        } else {
            builder.build_responder()
        }
    }

    fn write_message(
        &self,
        identity: &Identity,
        kind: Kind,
        state: &mut HandshakeState,
        echoed_id: &[u8],
    ) -> Result<HandshakeDatagram, snow::Error> {
        let mut message = [0; MAX_DATAGRAM_LENGTH];
        let length = state.write_message(&self.parameters.encode(), &mut message)?;
        let mut datagram = HandshakeDatagram::new(kind, identity.id, &message[..length]);
        self.write_trailer(&mut datagram, echoed_id);
        Ok(datagram)
    }

    fn write_trailer(&self, datagram: &mut HandshakeDatagram, echoed_id: &[u8]) {
        let mac_offset = datagram.0.len() - TAG_LENGTH;
        let (content, mac) = datagram.0.split_at_mut(mac_offset);
        content[mac_offset - MESSAGE_ID_LENGTH..].copy_from_slice(echoed_id);
        mac.copy_from_slice(&self.compute_mac(content));
    }

    fn compute_mac(&self, content: &[u8]) -> [u8; TAG_LENGTH] {
        *blake3::keyed_hash(&self.mac_key, content)
            .as_bytes()
            .first_chunk()
            .expect("a hash has 32 bytes")
    }
}

fn read_message(
    state: &mut HandshakeState,
    datagram: &HandshakeDatagram,
) -> Result<LinkParameters, snow::Error> {
    let mut payload = [0; MAX_DATAGRAM_LENGTH];
    let length = state.read_message(datagram.get_message(), &mut payload)?;
    LinkParameters::decode(&payload[..length]).map_err(|_| snow::Error::Input)
}
