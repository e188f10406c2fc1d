//! A reliable, ordered stream of messages: one per link and channel.
//!
//! Length-prefixed messages form a byte stream, which is cut into numbered segments. The receiver
//! acknowledges them selectively, and the link's retransmission timer repeats the rest.

use super::window::Window;
use crate::wire::DatagramError;
use crate::wire::stream::{MAX_SEQUENCE_SPAN, SEGMENT_OVERHEAD, Segment, StreamAcknowledgement};
use nexbridge_types::service::{
    MAX_MESSAGE_LENGTH, MAX_RELIABLE_BACKLOG, MAX_RELIABLE_MESSAGE_LENGTH,
};
use nexbridge_types::{Channel, Instant};
use std::collections::VecDeque;
use std::time::Duration;

const PREFIX_LENGTH: usize = size_of::<u32>();
/// A gap before fewer received segments may be mere reordering (RFC 5681, section 3.2).
const REORDERING_THRESHOLD: u32 = 3;
/// A segment is not lost before the stream's own round trip has passed with this margin for jitter.
const RETRANSMISSION_MARGIN: Duration = Duration::from_millis(20);

/// At 5% loss each way, a segment goes unacknowledged this often in a row with probability 1e-8.
const BLOCKED_LOSS_COUNT: u8 = 8;

#[derive(Clone, Copy)]
pub struct StreamLimits {
    /// In bytes, like `max_backlog_length`.
    pub max_segment_length: usize,
    pub max_backlog_length: usize,
    /// The segments in flight.
    pub max_window: usize,
    /// The segments from the oldest unacknowledged one. Both ends must have the same.
    pub max_sequence_span: usize,
}

impl StreamLimits {
    /// Of the links that carry dispatch.
    const MESH: Self = Self {
        max_segment_length: MAX_MESSAGE_LENGTH,
        max_backlog_length: MAX_RELIABLE_BACKLOG,
        max_window: 256,
        max_sequence_span: MAX_SEQUENCE_SPAN,
    };
}

impl StreamAcknowledgement {
    /// Whether the sender should repeat its overdue segments without waiting for its timer.
    pub fn shows_loss(&self) -> bool {
        let received_counts = self.received_bits.iter().map(|bits| bits.count_ones());
        received_counts.sum::<u32>() >= REORDERING_THRESHOLD
    }

    fn contains(&self, sequence: u16) -> bool {
        let offset = sequence.wrapping_sub(self.next_sequence).cast_signed();
        usize::try_from(offset).map_or(true, |offset| {
            (self.received_bits.get(offset / 8)).is_some_and(|bits| bits >> (offset % 8) & 1 != 0)
        })
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct BacklogOverflow;

#[derive(Clone, Copy, PartialEq, Eq)]
enum SegmentState {
    Unsent,
    InFlight {
        sent_at: Instant,
        /// Its acknowledgement then gives no round trip (RFC 6298, section 3).
        is_repetition: bool,
    },
    Lost,
    Acknowledged,
}

struct OutgoingSegment {
    /// Once it has been sent, they must not change.
    bytes: Vec<u8>,
    state: SegmentState,
}

pub struct Stream {
    pub channel: Channel,
    limits: StreamLimits,
    /// Starts with the oldest unacknowledged segment, whose number is `first_sequence`.
    outgoing: VecDeque<OutgoingSegment>,
    first_sequence: u16,
    /// The index in `outgoing` of the first segment that has never been sent.
    unsent_index: usize,
    in_flight_count: usize,
    lost_count: usize,
    /// The proven losses of the oldest unacknowledged segment, and when the last lost copy was sent.
    first_losses: (u8, Instant),
    backlog_length: usize,
    window: Window,
    /// Starts with the first missing segment, whose number is `next_sequence`.
    incoming: VecDeque<Option<Vec<u8>>>,
    next_sequence: u16,
    /// Received in order, and not yet returned as a message.
    received_bytes: Vec<u8>,
    is_acknowledgement_due: bool,
}

impl Stream {
    pub fn new(channel: Channel) -> Self {
        Self::with_limits(channel, StreamLimits::MESH)
    }

    pub fn with_limits(channel: Channel, limits: StreamLimits) -> Self {
        Self {
            channel,
            limits,
            outgoing: VecDeque::new(),
            first_sequence: 0,
            unsent_index: 0,
            in_flight_count: 0,
            lost_count: 0,
            first_losses: Default::default(),
            backlog_length: 0,
            window: Window::new(limits.max_window),
            incoming: VecDeque::new(),
            next_sequence: 0,
            received_bytes: Vec::new(),
            is_acknowledgement_due: false,
        }
    }

    /// Forgets what the window has learned, because the segments take another path from now on.
    pub fn reset_window(&mut self, max_window: usize) {
        self.window = Window::new(max_window.min(self.limits.max_window));
    }

    /// Returns the time between two segments at which a window takes one round trip.
    pub fn compute_segment_interval(&self) -> Duration {
        self.window.get_round_trip().unwrap_or_default() / self.window.get_size() as u32
    }

    pub fn push_message(&mut self, payload: &[u8]) -> Result<(), BacklogOverflow> {
        assert!(
            payload.len() <= MAX_RELIABLE_MESSAGE_LENGTH,
            "a reliable {:?} message of {} bytes is too long",
            self.channel,
            payload.len()
        );
        if self.backlog_length + PREFIX_LENGTH + payload.len() > self.limits.max_backlog_length {
            return Err(BacklogOverflow);
        }
        self.push_bytes(&(payload.len() as u32).to_le_bytes());
        self.push_bytes(payload);
        Ok(())
    }

    fn push_bytes(&mut self, mut bytes: &[u8]) {
        self.backlog_length += bytes.len();
        let max_length = self.limits.max_segment_length;
        while !bytes.is_empty() {
            match self.outgoing.back_mut() {
                Some(last)
                    if last.state == SegmentState::Unsent && last.bytes.len() < max_length =>
                {
                    let length = bytes.len().min(max_length - last.bytes.len());
                    last.bytes.extend_from_slice(&bytes[..length]);
                    bytes = &bytes[length..];
                }
                _ => self.outgoing.push_back(OutgoingSegment {
                    bytes: Vec::new(),
                    state: SegmentState::Unsent,
                }),
            }
        }
    }

    pub fn is_awaiting_reply(&self) -> bool {
        !self.outgoing.is_empty()
    }

    pub fn has_segment_in_flight(&self) -> bool {
        self.in_flight_count > 0
    }

    /// Whether the window admits a segment that waits. Those that have arrived behind a gap occupy no queue.
    pub fn has_sendable_segment(&self) -> bool {
        let end_index = self.outgoing.len().min(self.limits.max_sequence_span);
        // The others would be lost like the oldest one.
        let is_blocked = self.first_losses.0 >= BLOCKED_LOSS_COUNT / 2;
        let window_size = if is_blocked {
            1
        } else {
            self.window.get_size()
        };
        self.in_flight_count < window_size && (self.lost_count > 0 || self.unsent_index < end_index)
    }

    /// Returns the next segment to send, if it has at most `max_length` bytes.
    pub fn poll_segment(&mut self, now: Instant, max_length: usize) -> Option<Segment<'_>> {
        if !self.has_sendable_segment() {
            return None;
        }
        let is_repetition = self.lost_count > 0;
        let index = if is_repetition {
            (self.outgoing.iter()).position(|segment| segment.state == SegmentState::Lost)?
        } else {
            self.unsent_index
        };
        let segment = &mut self.outgoing[index];
        if segment.bytes.len() > max_length {
            return None;
        }
        segment.state = SegmentState::InFlight {
            sent_at: now,
            is_repetition,
        };
        self.in_flight_count += 1;
        self.lost_count -= usize::from(is_repetition);
        self.unsent_index += usize::from(!is_repetition);
        Some(Segment {
            channel: self.channel,
            sequence: self.first_sequence.wrapping_add(index as u16),
            bytes: &segment.bytes,
        })
    }

    /// Returns the length of the oldest segment's frame, once it has been lost too often for chance. A loss counts only if the
    /// peer has acknowledged a later datagram, that of `heard_until`, so no delay or outage adds to them.
    pub fn find_blocked_length(&mut self, heard_until: Instant) -> Option<usize> {
        let (segment, (count, counted_at)) = (self.outgoing.front()?, &mut self.first_losses);
        let SegmentState::InFlight { sent_at, .. } = segment.state else {
            return None;
        };
        if sent_at >= heard_until || sent_at == *counted_at {
            return None;
        }
        (*count, *counted_at) = ((*count + 1) % BLOCKED_LOSS_COUNT, sent_at);
        (*count == 0).then_some(SEGMENT_OVERHEAD + segment.bytes.len())
    }

    /// Queues every segment again whose acknowledgement is overdue. The link's `reply_timeout` may
    /// lack the delay of the stream's own queue.
    pub fn repeat_overdue_segments(&mut self, now: Instant, reply_timeout: Duration) {
        let own_timeout = self.window.get_max_round_trip() + RETRANSMISSION_MARGIN;
        let timeout = reply_timeout.max(own_timeout);
        let mut lost_count = 0;
        for segment in self.outgoing.range_mut(..self.unsent_index) {
            if matches!(segment.state, SegmentState::InFlight { sent_at, .. } if now - sent_at >= timeout)
            {
                segment.state = SegmentState::Lost;
                lost_count += 1;
            }
        }
        self.in_flight_count -= lost_count;
        self.lost_count += lost_count;
        self.window.handle_losses(lost_count);
    }

    /// Returns whether this acknowledgement has emptied the backlog.
    pub fn handle_acknowledgement(
        &mut self,
        now: Instant,
        acknowledgement: &StreamAcknowledgement,
    ) -> bool {
        let (mut arrived_count, mut newest_send_time) = (0, None);
        for (index, segment) in self.outgoing.range_mut(..self.unsent_index).enumerate() {
            if !acknowledgement.contains(self.first_sequence.wrapping_add(index as u16)) {
                continue;
            }
            match std::mem::replace(&mut segment.state, SegmentState::Acknowledged) {
                SegmentState::InFlight {
                    sent_at,
                    is_repetition,
                } => {
                    arrived_count += 1;
                    newest_send_time = newest_send_time.max((!is_repetition).then_some(sent_at));
                }
                SegmentState::Lost => self.lost_count -= 1,
                SegmentState::Unsent | SegmentState::Acknowledged => {}
            }
        }
        if let Some(sent_at) = newest_send_time {
            self.window.record_round_trip(now, now - sent_at);
        }
        (self.window).handle_arrivals(arrived_count, self.in_flight_count);
        self.in_flight_count -= arrived_count;

        let was_awaiting_reply = self.is_awaiting_reply();
        while let Some(segment) =
            (self.outgoing).pop_front_if(|segment| segment.state == SegmentState::Acknowledged)
        {
            self.first_sequence = self.first_sequence.wrapping_add(1);
            self.unsent_index -= 1;
            self.first_losses = Default::default();
            self.backlog_length -= segment.bytes.len();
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
        if index < self.limits.max_sequence_span {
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
        let mut received_bits = vec![0; self.incoming.len().div_ceil(8)];
        for (index, bytes) in self.incoming.iter().enumerate() {
            received_bits[index / 8] |= u8::from(bytes.is_some()) << (index % 8);
        }
        Some(StreamAcknowledgement {
            channel: self.channel,
            next_sequence: self.next_sequence,
            received_bits,
        })
    }
}

#[cfg(test)]
mod tests;
