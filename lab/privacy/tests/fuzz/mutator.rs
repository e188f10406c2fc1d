//! Turns a dishonest member's valid plaintext into hostile plaintext, most of it still well-formed.

use nexbridge_privacy::testbed::Adversary;
use nexbridge_protocol::wire::datagram::LinkHeader;
use nexbridge_protocol::wire::frame::Frame;
use nexbridge_types::{Channel, Instant};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

const MAX_CORPUS_LENGTH: usize = 2000;

pub struct Mutator {
    pub rng: ChaCha8Rng,
    /// The probability that an epoch or setpoint frame is changed, and that a service message is.
    pub probabilities: [f64; 2],
    pub mutation_count: usize,
    /// Earlier frames, for replay.
    corpus: Vec<Vec<u8>>,
}

/// Returns a value at or near a limit of a signed or unsigned integer of `width` bytes.
fn draw_boundary(width: usize, rng: &mut impl Rng) -> u64 {
    let base: u64 = *[0, 1 << (8 * width - 1), rng.random()].choose(rng).unwrap();
    base.wrapping_add_signed(*[-2, -1, -1, 0, 0, 1, 2].choose(rng).unwrap())
}

fn mutate_bytes(bytes: &mut Vec<u8>, rng: &mut impl Rng) {
    for _ in 0..rng.random_range(1..=3) {
        if bytes.is_empty() {
            return;
        }
        // Half of the changes go to the start, where the tags, ids and counts are.
        let end = if rng.random() {
            bytes.len()
        } else {
            bytes.len().min(24)
        };
        let index = rng.random_range(0..end);
        let width = *[1, 2, 4, 4, 8, 8].choose(rng).unwrap();
        let value = draw_boundary(width, rng);
        match rng.random_range(0..10) {
            0 => bytes.truncate(index),
            1 => bytes[index] ^= 1 << rng.random_range(0..8),
            2 => bytes[index] = bytes[index].wrapping_add_signed(rng.random_range(-2..=2)),
            3 => {
                let value = value & u64::MAX >> (64 - 8 * width);
                let last = bytes[index..].iter().position(|byte| *byte < 0x80);
                let varint = postcard::to_stdvec(&value).unwrap();
                bytes.splice(index..=index + last.unwrap_or(0), varint);
            }
            _ => {
                let value_bytes = value.to_le_bytes().into_iter().take(width);
                (bytes[index..].iter_mut().zip(value_bytes)).for_each(|(old, new)| *old = new);
            }
        }
    }
}

fn encode_frame(frame: &Frame) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame.encode(&mut bytes);
    bytes
}

impl Adversary for Mutator {
    fn rewrite_sent(&mut self, _: Instant, _: usize, plaintext: &mut Vec<u8>) {
        self.rewrite_plaintext(plaintext);
    }

    fn forge_datagram(&mut self, datagram: &[u8]) -> Option<Vec<u8>> {
        self.rng.random_bool(self.probabilities[0]).then(|| {
            let mut forged = datagram.to_vec();
            mutate_bytes(&mut forged, &mut self.rng);
            forged
        })
    }
}

impl Mutator {
    pub fn new(rng: ChaCha8Rng) -> Self {
        // An unchanged fleet sends no manifest messages: announce, acknowledge, request and chunk.
        let payloads: [&[u8]; 4] = [&[0, 2], &[1, 2], &[2, 1, 0], &[3, 2, 0, 4, 9, 9, 9, 9]];
        let channel = Channel::Manifest;
        let frames = payloads.map(|payload| encode_frame(&Frame::Message { channel, payload }));
        Self {
            rng,
            probabilities: [0.0; 2],
            mutation_count: 0,
            corpus: std::iter::repeat_n(frames, 10).flatten().collect(),
        }
    }

    fn rewrite_plaintext(&mut self, plaintext: &mut Vec<u8>) {
        let mut input = plaintext.split_off(LinkHeader::LENGTH);
        if self.rng.random_bool(self.probabilities[0] / 10.0) {
            mutate_bytes(plaintext, &mut self.rng);
        }
        if self.rng.random_bool(self.probabilities[1] / 4.0) {
            input.extend(self.corpus.choose(&mut self.rng).unwrap());
        }
        let mut input = &input[..];
        while !input.is_empty() {
            let frame = Frame::decode(&mut input).expect("a node sends valid frames");
            plaintext.extend(self.rewrite_frame(&frame));
        }
    }

    fn rewrite_frame(&mut self, frame: &Frame) -> Vec<u8> {
        let mut bytes = encode_frame(frame);
        let is_message = matches!(frame, Frame::Message { .. });
        if self.corpus.len() < MAX_CORPUS_LENGTH && (is_message || self.rng.random_bool(0.1)) {
            self.corpus.push(bytes.clone());
        }
        if !(self.rng).random_bool(self.probabilities[usize::from(is_message)]) {
            return bytes;
        }
        self.mutation_count += 1;
        if let &Frame::Message { channel, payload } = frame {
            let mut payload = payload.to_vec();
            mutate_bytes(&mut payload, &mut self.rng);
            let payload = &payload[..];
            return encode_frame(&Frame::Message { channel, payload });
        }
        mutate_bytes(&mut bytes, &mut self.rng);
        bytes
    }
}
