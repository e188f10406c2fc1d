//! One end of an encrypted session between two gateways, whose packets sites may drop, replay or forge.

use crate::encode;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce};
use nexbridge_protocol::Stream;
use nexbridge_protocol::wire::stream::{Segment, StreamAcknowledgement};
use nexbridge_types::{Channel, Instant};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// With the packet's overhead, a segment fits one message of a link.
const MAX_SEGMENT_LENGTH: usize = 1024;
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(400);
const KEEPALIVE_PERIOD: Duration = Duration::from_millis(250);
/// Also ends a session whose other end has restarted.
const SESSION_TIMEOUT: Duration = Duration::from_secs(4);
/// An older packet could hold a segment from before the stream's sequence wrapped.
const MAX_COUNTER_LAG: u64 = 4096;

/// Random, and never used for a second session.
pub(super) type SessionId = [u8; 16];

#[derive(Serialize, Deserialize)]
struct Packet<'a> {
    sender_id: SessionId,
    counter: u64,
    /// An encoded receiver's id and [`Frame`].
    ciphertext: &'a [u8],
}

#[derive(Serialize, Deserialize)]
enum Frame<'a> {
    Keepalive,
    Datagram(&'a [u8]),
    #[serde(borrow)]
    Segment(Segment<'a>),
    Acknowledgement(StreamAcknowledgement),
}

pub(super) enum SessionEvent {
    Established,
    Message(Vec<u8>),
    Drained,
}

/// Seals the packets of one direction.
struct Sender {
    cipher: XChaCha20Poly1305,
    own_id: SessionId,
    /// Until the session is established, that of the last packet.
    peer_id: SessionId,
    packet_count: u64,
    packets: Vec<Vec<u8>>,
}

fn build_nonce(sender_id: SessionId, counter: u64) -> XNonce {
    XNonce::clone_from_slice(&[&sender_id[..], &counter.to_le_bytes()].concat())
}

impl Sender {
    fn send_frame(&mut self, frame: Frame) {
        self.packet_count += 1;
        let nonce = build_nonce(self.own_id, self.packet_count);
        let ciphertext = self
            .cipher
            .encrypt(&nonce, &*encode(&(self.peer_id, frame)));
        self.packets.push(encode(&Packet {
            sender_id: self.own_id,
            counter: self.packet_count,
            ciphertext: &ciphertext.expect("a frame is short"),
        }));
    }
}

/// It is established by the first packet that names its id, and then ignores all other sessions of the peer.
pub(super) struct Session {
    sender: Sender,
    receiving_cipher: XChaCha20Poly1305,
    stream: Stream,
    max_received_counter: u64,
    keepalive_time: Instant,
    /// `None` until the session is established.
    expires_at: Option<Instant>,
    has_failed: bool,
}

impl Session {
    pub fn new(own_id: SessionId, [sending_key, receiving_key]: [[u8; 32]; 2]) -> Self {
        Self {
            sender: Sender {
                cipher: XChaCha20Poly1305::new(&sending_key.into()),
                own_id,
                peer_id: SessionId::default(),
                packet_count: 0,
                packets: Vec::new(),
            },
            receiving_cipher: XChaCha20Poly1305::new(&receiving_key.into()),
            stream: Stream::with_segment_length(Channel::Settlement, MAX_SEGMENT_LENGTH),
            max_received_counter: 0,
            keepalive_time: Instant::default(),
            expires_at: None,
            has_failed: false,
        }
    }

    pub fn is_established(&self) -> bool {
        self.expires_at.is_some()
    }

    pub fn has_ended(&self, now: Instant) -> bool {
        self.has_failed || self.expires_at.is_some_and(|time| now >= time)
    }

    pub fn send_datagram(&mut self, payload: &[u8]) {
        self.sender.send_frame(Frame::Datagram(payload));
    }

    pub fn send_reliable(&mut self, payload: &[u8]) {
        self.has_failed |= self.stream.push_message(payload).is_err();
    }

    pub fn handle_packet(&mut self, now: Instant, bytes: &[u8]) -> Option<Vec<SessionEvent>> {
        let packet: Packet = postcard::from_bytes(bytes).ok()?;
        if self.is_established()
            && (packet.sender_id != self.sender.peer_id
                || packet.counter.saturating_add(MAX_COUNTER_LAG) < self.max_received_counter)
        {
            return None;
        }
        let nonce = build_nonce(packet.sender_id, packet.counter);
        let plaintext = self
            .receiving_cipher
            .decrypt(&nonce, packet.ciphertext)
            .ok()?;
        let (receiver_id, frame): (SessionId, Frame) = postcard::from_bytes(&plaintext).ok()?;
        self.sender.peer_id = packet.sender_id;
        if receiver_id != self.sender.own_id {
            return None;
        }
        let mut events =
            Vec::from_iter((!self.is_established()).then_some(SessionEvent::Established));
        if packet.counter > self.max_received_counter {
            self.max_received_counter = packet.counter;
            self.expires_at = Some(now + SESSION_TIMEOUT);
        }
        match frame {
            Frame::Keepalive => {}
            Frame::Datagram(payload) => events.push(SessionEvent::Message(payload.to_vec())),
            Frame::Segment(segment) => match self.stream.handle_segment(segment) {
                Ok(payloads) => events.extend(payloads.into_iter().map(SessionEvent::Message)),
                Err(_) => self.has_failed = true,
            },
            Frame::Acknowledgement(acknowledgement) => {
                let is_drained = self.stream.handle_acknowledgement(acknowledgement);
                events.extend(is_drained.then_some(SessionEvent::Drained));
            }
        }
        Some(events)
    }

    pub fn take_packets(&mut self, now: Instant) -> Vec<Vec<u8>> {
        if now >= self.keepalive_time {
            self.keepalive_time = now + KEEPALIVE_PERIOD;
            self.sender.send_frame(Frame::Keepalive);
        }
        if let Some(acknowledgement) = self.stream.poll_acknowledgement() {
            self.sender
                .send_frame(Frame::Acknowledgement(acknowledgement));
        }
        self.stream.repeat_segments(now - RETRANSMISSION_TIMEOUT);
        while let Some(segment) = self.stream.poll_segment(now, MAX_SEGMENT_LENGTH) {
            self.sender.send_frame(Frame::Segment(segment));
        }
        std::mem::take(&mut self.sender.packets)
    }

    pub fn poll_timeout(&self) -> Instant {
        self.keepalive_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the messages that `receiver` gets.
    fn deliver_packets(packets: &[Vec<u8>], receiver: &mut Session) -> Vec<Vec<u8>> {
        let events = packets
            .iter()
            .flat_map(|packet| receiver.handle_packet(Instant(0), packet));
        let get_payload = |event| match event {
            SessionEvent::Message(payload) => Some(payload),
            _ => None,
        };
        events.flatten().filter_map(get_payload).collect()
    }

    fn connect_sessions(ids: [u8; 2]) -> [Session; 2] {
        let mut first = Session::new([ids[0]; 16], [[1; 32], [2; 32]]);
        let mut second = Session::new([ids[1]; 16], [[2; 32], [1; 32]]);
        for time_s in 0..2 {
            deliver_packets(
                &first.take_packets(Instant(time_s * 1_000_000)),
                &mut second,
            );
            deliver_packets(
                &second.take_packets(Instant(time_s * 1_000_000)),
                &mut first,
            );
        }
        assert!(first.is_established() && second.is_established());
        [first, second]
    }

    #[test]
    fn changed_reflected_and_earlier_sessions_packets_deliver_nothing() {
        let [mut sender, mut receiver] = connect_sessions([1, 2]);
        sender.send_reliable(b"entry");
        let packets = sender.take_packets(Instant(1_000_000));
        for index in 0..packets[0].len() {
            let mut changed = packets[0].clone();
            changed[index] ^= 1;
            assert!(deliver_packets(&[changed], &mut receiver).is_empty());
        }
        assert!(deliver_packets(&packets, &mut sender).is_empty());
        let [_, mut later_receiver] = connect_sessions([3, 4]);
        assert!(deliver_packets(&packets, &mut later_receiver).is_empty());
        assert_eq!(deliver_packets(&packets, &mut receiver), [b"entry"]);
        assert!(deliver_packets(&packets, &mut receiver).is_empty());
    }
}
