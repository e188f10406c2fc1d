//! Terminates a link's sessions with both ends' keys, so that an adversary can rewrite its plaintext.
//! It follows `docs/wire-format.md`, and shares no code with the product's handshake.

use curve25519_dalek::MontgomeryPoint;
use nexbridge_protocol::MAX_DATAGRAM_LENGTH;
use nexbridge_protocol::wire::datagram::{COUNTER_LENGTH, HEADER_LENGTH};
use nexbridge_types::SecretKey;
use snow::resolvers::{DefaultResolver, FallbackResolver, RingResolver};
use snow::{Builder, HandshakeState, StatelessTransportState};
use std::ops::Range;

const DATA_HEADER_LENGTH: usize = HEADER_LENGTH + COUNTER_LENGTH;
const MAC_LENGTH: usize = 16;
const MESSAGE_ID_RANGE: Range<usize> = HEADER_LENGTH..HEADER_LENGTH + 8;

fn get_echo_range(datagram: &[u8]) -> Range<usize> {
    let end = datagram.len() - MAC_LENGTH;
    end - MESSAGE_ID_RANGE.len()..end
}

/// The initiating end's datagram, the one that was forwarded, and the two states.
type Handshake = (Vec<u8>, Vec<u8>, [HandshakeState; 2]);

/// Arrays are indexed by the end that a state talks to.
pub struct Proxy {
    fleet_id: [u8; 16],
    secrets: [SecretKey; 2],
    /// Per initiating end.
    handshakes: [Option<Handshake>; 2],
    sessions: Vec<[StatelessTransportState; 2]>,
}

impl Proxy {
    pub fn new(fleet_id: [u8; 16], secrets: [SecretKey; 2]) -> Self {
        Self {
            fleet_id,
            secrets,
            handshakes: [None, None],
            sessions: Vec::new(),
        }
    }

    /// Returns the datagram for the other end. `rewrite` may change the plaintext of a data datagram.
    pub fn forward_datagram(
        &mut self,
        sender: usize,
        datagram: &[u8],
        rewrite: impl FnOnce(&mut Vec<u8>),
    ) -> Option<Vec<u8>> {
        let mut output = match datagram[0] & 15 {
            1 => self.forward_initiation(sender, datagram)?,
            2 => {
                let response = self.translate_echo(sender, datagram)?;
                let (_, _, mut states) = self.handshakes[1 - sender].take()?;
                let output = self.forward_handshake(sender, &response, &mut states)?;
                let session = states.map(|state| state.into_stateless_transport_mode().unwrap());
                self.sessions.push(session);
                output
            }
            4 => self.translate_echo(sender, datagram)?,
            _ => return self.forward_data(sender, datagram, rewrite),
        };
        let shared_secret = MontgomeryPoint(self.secrets[0].derive_public_keys().link)
            .mul_clamped(self.secrets[1].derive_link_secret());
        let key_material = [&shared_secret.as_bytes()[..], &self.fleet_id].concat();
        let key = blake3::derive_key("nexbridge v1 handshake mac", &key_material);
        let mac_offset = get_echo_range(&output).end;
        let mac = blake3::keyed_hash(&key, &output[..mac_offset]);
        output[mac_offset..].copy_from_slice(&mac.as_bytes()[..MAC_LENGTH]);
        Some(output)
    }

    /// Turns a `reply` to the forwarded initiation into one to the original.
    fn translate_echo(&self, sender: usize, reply: &[u8]) -> Option<Vec<u8>> {
        let (original, forwarded, _) = self.handshakes[1 - sender].as_ref()?;
        let mut output = reply.to_vec();
        output[get_echo_range(reply)].copy_from_slice(&original[MESSAGE_ID_RANGE]);
        (reply[get_echo_range(reply)] == forwarded[MESSAGE_ID_RANGE]).then_some(output)
    }

    fn forward_initiation(&mut self, sender: usize, datagram: &[u8]) -> Option<Vec<u8>> {
        if let Some((input, output, _)) = &self.handshakes[sender]
            && input[MESSAGE_ID_RANGE] == datagram[MESSAGE_ID_RANGE]
        {
            let echo_offset = get_echo_range(datagram).start;
            return Some([&output[..echo_offset], &datagram[echo_offset..]].concat());
        }
        let mut states = [0, 1].map(|end| self.build_state(end, end != sender));
        let output = self.forward_handshake(sender, datagram, &mut states)?;
        self.handshakes[sender] = Some((datagram.to_vec(), output.clone(), states));
        Some(output)
    }

    fn build_state(&self, end: usize, is_initiator: bool) -> HandshakeState {
        let own_secret = self.secrets[1 - end].derive_link_secret();
        let peer_key = self.secrets[end].derive_public_keys().link;
        let resolver = FallbackResolver::new(Box::new(RingResolver), Box::new(DefaultResolver));
        let pattern = "Noise_KK_25519_ChaChaPoly_SHA256".parse().unwrap();
        let builder = Builder::with_resolver(pattern, Box::new(resolver))
            .local_private_key(&own_secret)
            .and_then(|builder| builder.remote_public_key(&peer_key))
            .and_then(|builder| builder.prologue(&self.fleet_id))
            .unwrap();
        match is_initiator {
            true => builder.build_initiator().unwrap(),
            false => builder.build_responder().unwrap(),
        }
    }

    fn forward_handshake(
        &self,
        sender: usize,
        datagram: &[u8],
        states: &mut [HandshakeState; 2],
    ) -> Option<Vec<u8>> {
        let (mut payload, mut output) = ([0; MAX_DATAGRAM_LENGTH], datagram.to_vec());
        let message = &datagram[HEADER_LENGTH..get_echo_range(datagram).start];
        let length = (states[sender].read_message(message, &mut payload)).ok()?;
        (states[1 - sender].write_message(&payload[..length], &mut output[HEADER_LENGTH..]))
            .unwrap();
        Some(output)
    }

    fn forward_data(
        &self,
        sender: usize,
        datagram: &[u8],
        rewrite: impl FnOnce(&mut Vec<u8>),
    ) -> Option<Vec<u8>> {
        let (header, ciphertext) = datagram.split_at(DATA_HEADER_LENGTH);
        let counter = (header[HEADER_LENGTH..].iter().rev())
            .fold(0, |counter, byte| counter << 8 | u64::from(*byte));
        let mut buffer = [0; MAX_DATAGRAM_LENGTH];
        let (session, length) = self.sessions.iter().rev().find_map(|session| {
            let length = session[sender].read_message(counter, ciphertext, &mut buffer);
            Some((session, length.ok()?))
        })?;
        let mut plaintext = buffer[..length].to_vec();
        rewrite(&mut plaintext);
        let length = (session[1 - sender].write_message(counter, &plaintext, &mut buffer)).ok()?;
        Some([header, &buffer[..length]].concat())
    }
}
