//! A reliable, ordered stream of messages: one per link and channel.
//!
//! Length-prefixed messages form a byte stream, which is cut into numbered segments. The receiver
//! acknowledges them selectively, and the link's retransmission timer repeats the rest.

use crate::wire::DatagramError;
use crate::wire::stream::{MAX_SEQUENCE_SPAN, Segment, StreamAcknowledgement};
use nexbridge_types::service::{
    MAX_MESSAGE_LENGTH, MAX_RELIABLE_BACKLOG, MAX_RELIABLE_MESSAGE_LENGTH,
};
use nexbridge_types::{Channel, Instant};
use std::collections::VecDeque;

const MAX_SEGMENT_LENGTH: usize = MAX_MESSAGE_LENGTH;
const PREFIX_LENGTH: usize = size_of::<u32>();
/// In segments. The window grows with each acknowledged segment and shrinks with each lost one, so that
/// bulk data does not fill a slow link's queue ahead of dispatch frames.
const MIN_WINDOW: usize = 4;
const MAX_WINDOW: usize = 256;
/// The window keeps growing under the few percent of loss that a link has without congestion.
const WINDOW_DECREASE_PER_LOSS: usize = 8;
/// A gap before fewer received segments may be mere reordering (RFC 5681, section 3.2).
const REORDERING_THRESHOLD: u32 = 3;

impl StreamAcknowledgement {
    /// Whether the sender should repeat its overdue segments without waiting for its timer.
    pub fn shows_loss(&self) -> bool {
        let received_counts = self.received_bits.iter().map(|bits| bits.count_ones());
        received_counts.sum::<u32>() >= REORDERING_THRESHOLD
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct BacklogOverflow;

#[derive(Clone, Copy, PartialEq, Eq)]
enum SegmentState {
    Unsent,
    SentAt(Instant),
    Acknowledged,
}

struct OutgoingSegment {
    bytes: Vec<u8>,
    state: SegmentState,
    /// Once it has been sent, its bytes must not change.
    is_sealed: bool,
}

pub struct Stream {
    pub channel: Channel,
    max_segment_length: usize,
    /// Starts with the oldest unacknowledged segment, whose number is `first_sequence`.
    outgoing: VecDeque<OutgoingSegment>,
    first_sequence: u16,
    backlog_length: usize,
    window: usize,
    /// Starts with the first missing segment, whose number is `next_sequence`.
    incoming: VecDeque<Option<Vec<u8>>>,
    next_sequence: u16,
    /// Received in order, and not yet returned as a message.
    received_bytes: Vec<u8>,
    is_acknowledgement_due: bool,
}

impl Stream {
    pub fn new(channel: Channel) -> Self {
        Self::with_segment_length(channel, MAX_SEGMENT_LENGTH)
    }

    pub fn with_segment_length(channel: Channel, max_segment_length: usize) -> Self {
        Self {
            channel,
            max_segment_length,
            outgoing: VecDeque::new(),
            first_sequence: 0,
            backlog_length: 0,
            window: MIN_WINDOW,
            incoming: VecDeque::new(),
            next_sequence: 0,
            received_bytes: Vec::new(),
            is_acknowledgement_due: false,
        }
    }

    pub fn push_message(&mut self, payload: &[u8]) -> Result<(), BacklogOverflow> {
        assert!(
            payload.len() <= MAX_RELIABLE_MESSAGE_LENGTH,
            "a reliable {:?} message of {} bytes is too long",
            self.channel,
            payload.len()
        );
        if self.backlog_length + PREFIX_LENGTH + payload.len() > MAX_RELIABLE_BACKLOG {
            return Err(BacklogOverflow);
        }
        self.push_bytes(&(payload.len() as u32).to_le_bytes());
        self.push_bytes(payload);
        Ok(())
    }

    fn push_bytes(&mut self, mut bytes: &[u8]) {
        self.backlog_length += bytes.len();
        while !bytes.is_empty() {
            match self.outgoing.back_mut() {
                Some(last) if !last.is_sealed && last.bytes.len() < self.max_segment_length => {
                    let length = bytes.len().min(self.max_segment_length - last.bytes.len());
                    last.bytes.extend_from_slice(&bytes[..length]);
                    bytes = &bytes[length..];
                }
                _ => self.outgoing.push_back(OutgoingSegment {
                    bytes: Vec::new(),
                    state: SegmentState::Unsent,
                    is_sealed: false,
                }),
            }
        }
    }

    pub fn is_awaiting_reply(&self) -> bool {
        !self.outgoing.is_empty()
    }

    /// Returns the next segment to send, if it has at most `max_length` bytes.
    pub fn poll_segment(&mut self, now: Instant, max_length: usize) -> Option<Segment<'_>> {
        // Segments that have arrived behind a gap occupy no queue, so they do not count.
        let (index, segment) = (self.outgoing.iter_mut().take(MAX_SEQUENCE_SPAN).enumerate())
            .filter(|(_, segment)| segment.state != SegmentState::Acknowledged)
            .take(self.window)
            .find(|(_, segment)| segment.state == SegmentState::Unsent)?;
        if segment.bytes.len() > max_length {
            return None;
        }
        segment.state = SegmentState::SentAt(now);
        segment.is_sealed = true;
        Some(Segment {
            channel: self.channel,
            sequence: self.first_sequence.wrapping_add(index as u16),
            bytes: &segment.bytes,
        })
    }

    /// Queues every unacknowledged segment again that was sent at `latest_send_time` or earlier.
    pub fn repeat_segments(&mut self, latest_send_time: Instant) {
        let mut lost_count = 0;
        for segment in self.outgoing.iter_mut().take(MAX_SEQUENCE_SPAN) {
            if matches!(segment.state, SegmentState::SentAt(time) if time <= latest_send_time) {
                segment.state = SegmentState::Unsent;
                lost_count += 1;
            }
        }
        let decrease = (lost_count * WINDOW_DECREASE_PER_LOSS).min(self.window / 2);
        self.window = (self.window - decrease).max(MIN_WINDOW);
    }

    /// Returns whether this acknowledgement has emptied the backlog.
    pub fn handle_acknowledgement(&mut self, acknowledgement: StreamAcknowledgement) -> bool {
        let was_awaiting_reply = self.is_awaiting_reply();
        for (index, segment) in self.outgoing.iter_mut().take(MAX_SEQUENCE_SPAN).enumerate() {
            let sequence = self.first_sequence.wrapping_add(index as u16);
            let offset = sequence.wrapping_sub(acknowledgement.next_sequence) as i16;
            let has_arrived = usize::try_from(offset).map_or(true, |offset| {
                (acknowledgement.received_bits.get(offset / 128))
                    .is_some_and(|bits| bits >> (offset % 128) & 1 != 0)
            });
            if has_arrived && segment.is_sealed {
                segment.state = SegmentState::Acknowledged;
            }
        }
        while let Some(segment) =
            (self.outgoing).pop_front_if(|segment| segment.state == SegmentState::Acknowledged)
        {
            self.first_sequence = self.first_sequence.wrapping_add(1);
            self.backlog_length -= segment.bytes.len();
            self.window = (self.window + 1).min(MAX_WINDOW);
        }
        let is_drained = was_awaiting_reply && !self.is_awaiting_reply();
        if is_drained {
            self.outgoing = VecDeque::new();
        }
        is_drained
    }

    /// Returns the messages that `segment` completes.
    pub fn handle_segment(&mut self, segment: Segment) -> Result<Vec<Vec<u8>>, DatagramError> {
        self.is_acknowledgement_due = true;
        let index = usize::from(segment.sequence.wrapping_sub(self.next_sequence));
        if index < MAX_SEQUENCE_SPAN {
            self.incoming
                .resize(self.incoming.len().max(index + 1), None);
            self.incoming[index] = Some(segment.bytes.to_vec());
        }
        let mut messages = Vec::new();
        self.take_messages(&mut messages)?;
        while let Some(Some(bytes)) = self.incoming.pop_front_if(|bytes| bytes.is_some()) {
            self.next_sequence = self.next_sequence.wrapping_add(1);
            self.received_bytes.extend(bytes);
            self.take_messages(&mut messages)?;
        }
        Ok(messages)
    }

    /// An excessive length prefix stays in `received_bytes`, and so blocks the stream for the session.
    fn take_messages(&mut self, messages: &mut Vec<Vec<u8>>) -> Result<(), DatagramError> {
        let mut remainder = self.received_bytes.as_slice();
        while let Some((prefix, body)) = remainder.split_first_chunk() {
            let length = u32::from_le_bytes(*prefix) as usize;
            if length > MAX_RELIABLE_MESSAGE_LENGTH {
                return Err(DatagramError::Malformed);
            }
            let Some((payload, tail)) = body.split_at_checked(length) else {
                break;
            };
            messages.push(payload.to_vec());
            remainder = tail;
        }
        if remainder.len() < self.received_bytes.len() {
            self.received_bytes = remainder.to_vec();
        }
        Ok(())
    }

    pub fn poll_acknowledgement(&mut self) -> Option<StreamAcknowledgement> {
        if !std::mem::take(&mut self.is_acknowledgement_due) {
            return None;
        }
        let mut received_bits = [0; MAX_SEQUENCE_SPAN / 128];
        for (index, bytes) in self.incoming.iter().enumerate() {
            received_bits[index / 128] |= u128::from(bytes.is_some()) << (index % 128);
        }
        Some(StreamAcknowledgement {
            channel: self.channel,
            next_sequence: self.next_sequence,
            received_bits,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::frame::Frame;
    use crate::wire::stream::MAX_STREAM_ACKNOWLEDGEMENT_LENGTH;
    use rand::{Rng, SeedableRng};

    #[test]
    fn messages_arrive_once_and_in_order_despite_loss_and_reordering() {
        let mut rng = rand_chacha::ChaCha12Rng::seed_from_u64(0);
        let [mut sender, mut receiver] = [Channel::Log; 2].map(Stream::new);
        sender.first_sequence = u16::MAX - 50;
        receiver.next_sequence = sender.first_sequence;
        let (mut expected, mut received) = (Vec::new(), Vec::new());
        let (mut segments, mut acknowledgements) = (Vec::new(), Vec::new());
        let mut is_drained = false;
        for tick in 0..20_000 {
            if tick < 3000 && rng.random_bool(0.1) {
                let length = [0, 1, 30, 1146, 5000][rng.random_range(0..5)];
                let payload = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
                sender.push_message(&payload).unwrap();
                expected.push(payload);
                is_drained = false;
            }
            sender.repeat_segments(Instant(tick.max(20) - 20));
            while let Some(segment) = sender.poll_segment(Instant(tick), MAX_SEGMENT_LENGTH) {
                segments.push((segment.sequence, segment.bytes.to_vec()));
            }
            for (sequence, bytes) in
                Vec::from_iter(segments.extract_if(.., |_| rng.random_bool(0.2)))
            {
                if rng.random_bool(0.7) {
                    let segment = Segment {
                        channel: Channel::Log,
                        sequence,
                        bytes: &bytes,
                    };
                    received.extend(receiver.handle_segment(segment).unwrap());
                }
            }
            acknowledgements.extend(
                receiver
                    .poll_acknowledgement()
                    .filter(|_| rng.random_bool(0.7)),
            );
            for acknowledgement in acknowledgements.extract_if(.., |_| rng.random_bool(0.2)) {
                if sender.handle_acknowledgement(acknowledgement) {
                    assert_eq!(received.len(), expected.len());
                    is_drained = true;
                }
            }
        }
        assert!(is_drained && received == expected && sender.backlog_length == 0);
    }

    #[test]
    fn lost_segment_occupies_one_slot_of_the_window() {
        let [mut sender, mut receiver] = [Channel::Log; 2].map(Stream::new);
        sender.push_message(&[0; 20 * MAX_SEGMENT_LENGTH]).unwrap();
        let mut sent_counts = Vec::new();
        for _ in 0..3 {
            let mut sent_count = 0;
            while let Some(segment) = sender.poll_segment(Instant(0), MAX_SEGMENT_LENGTH) {
                sent_count += 1;
                if segment.sequence != 0 {
                    receiver.handle_segment(segment).unwrap();
                }
            }
            sent_counts.push(sent_count);
            sender.handle_acknowledgement(receiver.poll_acknowledgement().unwrap());
        }
        assert_eq!(sent_counts, [MIN_WINDOW, MIN_WINDOW - 1, MIN_WINDOW - 1]);
    }

    #[test]
    fn sender_continues_behind_a_lost_segment_up_to_the_sequence_span() {
        let [mut sender, mut receiver] = [Channel::Log; 2].map(Stream::new);
        sender.window = MAX_WINDOW;
        for _ in 0..2 * MAX_SEQUENCE_SPAN {
            sender.push_message(&[0; MAX_SEGMENT_LENGTH]).unwrap();
        }
        let mut sent_count = 0;
        for _ in 0..10 {
            while let Some(segment) = sender.poll_segment(Instant(0), MAX_SEGMENT_LENGTH) {
                sent_count += 1;
                if segment.sequence != 0 {
                    receiver.handle_segment(segment).unwrap();
                }
            }
            if let Some(acknowledgement) = receiver.poll_acknowledgement() {
                let mut buffer = [0; MAX_STREAM_ACKNOWLEDGEMENT_LENGTH];
                Frame::StreamAcknowledgement(acknowledgement).encode(&mut &mut buffer[..]);
                sender.handle_acknowledgement(acknowledgement);
            }
        }
        assert_eq!(sent_count, MAX_SEQUENCE_SPAN);
    }

    #[test]
    fn excessive_length_prefix_does_not_grow_the_buffer() {
        let mut receiver = Stream::new(Channel::Log);
        for sequence in 0..100 {
            let segment = Segment {
                channel: Channel::Log,
                sequence,
                bytes: &[255; 100],
            };
            assert_eq!(
                receiver.handle_segment(segment),
                Err(DatagramError::Malformed)
            );
        }
        assert_eq!(receiver.received_bytes.len(), 100);
    }
}
