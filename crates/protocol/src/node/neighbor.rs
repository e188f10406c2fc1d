//! A link to one neighbor, with the service messages that wait for it.

use super::pruning::AnnouncementPruning;
use crate::flood::{Flood, PeerFloodState};
use crate::link::{Link, Stream};
use crate::wire::frame::{Frame, MESSAGE_OVERHEAD};
use crate::wire::stream::{
    MAX_STREAM_ACKNOWLEDGEMENT_LENGTH, SEGMENT_OVERHEAD, Segment, StreamAcknowledgement,
};
use nexbridge_push_sum::gather::LinkSets;
use nexbridge_types::{Channel, Instant};
use std::collections::VecDeque;

/// The longest round trip of a mobile link. On slower links P1 bounds the power from 3 s after a fault,
/// and replacing a lost counterflow takes longer. See `journal/leases.md`.
const MAX_COUNTERFLOW_ROUND_TRIP_MS: u128 = 300;
const MAX_SITE_DEGREE: usize = 8;

pub struct Neighbor {
    pub link: Link,
    pub flood: PeerFloodState,
    pub pruning: AnnouncementPruning,
    /// Unreliable messages.
    pub outbox: VecDeque<(Channel, Vec<u8>)>,
    /// Of the channels that this session has used.
    streams: Vec<Stream>,
    /// The channel and the sequence of the newest segment of an unknown channel, until it is acknowledged.
    discarded_segment: Option<(Channel, u16)>,
    /// Whether the next `LinkUp` is the first of a session.
    pub is_new_session: bool,
    /// That of the newest `PathLimit` of this session.
    pub reported_path_limit: Option<u16>,
    /// The manifest no longer lists the peer. The link stays down until another one takes its index.
    pub is_removed: bool,
}

impl Neighbor {
    pub fn new(link: Link) -> Self {
        Self {
            link,
            flood: PeerFloodState::default(),
            pruning: AnnouncementPruning::default(),
            outbox: VecDeque::new(),
            streams: Vec::new(),
            discarded_segment: None,
            is_new_session: true,
            reported_path_limit: None,
            is_removed: false,
        }
    }

    pub fn start_session(&mut self) {
        self.flood = PeerFloodState::default();
        self.streams.clear();
        self.discarded_segment = None;
        self.is_new_session = true;
        self.reported_path_limit = None;
    }

    pub fn find_stream_mut(&mut self, channel: Channel) -> Option<&mut Stream> {
        (self.streams.iter_mut()).find(|stream| stream.channel == channel)
    }

    pub fn get_stream_mut(&mut self, channel: Channel) -> &mut Stream {
        let index = self
            .streams
            .iter()
            .position(|stream| stream.channel == channel);
        let index = index.unwrap_or_else(|| {
            self.streams.push(Stream::new(channel));
            self.streams.len() - 1
        });
        &mut self.streams[index]
    }

    /// Takes a segment of an unknown channel. Without an acknowledgement, the peer would repeat it forever.
    pub fn discard_segment(&mut self, segment: Segment) {
        self.discarded_segment = Some((segment.channel, segment.sequence));
    }

    pub fn has_unacknowledged_segments(&self) -> bool {
        self.streams.iter().any(Stream::is_awaiting_reply)
    }

    pub fn repeat_overdue_segments(&mut self, now: Instant) {
        let liveness = &self.link.liveness;
        let timeout =
            (liveness.get_reply_timeout()).max(liveness.find_repetition_age().unwrap_or_default());
        for stream in &mut self.streams {
            self.link.repeat_overdue_segments(now, stream, timeout);
        }
    }

    /// Queues the overdue segments again, and the setpoint unless the peer has acknowledged it.
    pub fn repeat_awaited_frames(&mut self, now: Instant, flood: &Flood) {
        if self.link.liveness.find_repetition_age().is_some() {
            self.repeat_overdue_segments(now);
        }
        if flood.is_awaiting_reply(&self.flood) {
            self.flood.repeat_frame();
        }
    }

    pub fn write_segments(&mut self, now: Instant, output: &mut &mut [u8]) {
        let is_congested = self.link.liveness.congestion.is_standing();
        for stream in &mut self.streams {
            while !(is_congested && stream.has_segment_in_flight())
                && let Some(segment) =
                    stream.poll_segment(now, output.len().saturating_sub(SEGMENT_OVERHEAD))
            {
                Frame::Segment(segment).encode(output);
            }
        }
    }

    /// Writes the frames that expect no reply: acknowledgements and unreliable messages.
    pub fn write_unacknowledged_frames(&mut self, output: &mut &mut [u8]) {
        for stream in &mut self.streams {
            if output.len() >= MAX_STREAM_ACKNOWLEDGEMENT_LENGTH
                && let Some(acknowledgement) = stream.poll_acknowledgement()
            {
                Frame::StreamAcknowledgement(acknowledgement).encode(output);
            }
        }
        if output.len() >= MAX_STREAM_ACKNOWLEDGEMENT_LENGTH
            && let Some((channel, sequence)) = self.discarded_segment.take()
        {
            let acknowledgement = StreamAcknowledgement {
                channel,
                next_sequence: sequence.wrapping_add(1),
                received_bits: Default::default(),
            };
            Frame::StreamAcknowledgement(acknowledgement).encode(output);
        }
        while let Some((channel, payload)) = (self.outbox)
            .pop_front_if(|(_, payload)| payload.len() + MESSAGE_OVERHEAD <= output.len())
        {
            let payload = &payload;
            Frame::Message { channel, payload }.encode(output);
        }
    }
}

/// A burst on one link predicts bursts on the others, which may have had none yet. A gateway has
/// several times a site's links, so it needs as many times the evidence.
pub fn has_loss_bursts(now: Instant, neighbors: &[Neighbor]) -> bool {
    let bursty_links = (neighbors.iter()).filter(|neighbor| neighbor.link.has_loss_bursts(now));
    bursty_links.count() > neighbors.len().saturating_sub(1) / MAX_SITE_DEGREE
}

/// Whether most of the links that are up have a round trip above [`MAX_COUNTERFLOW_ROUND_TRIP_MS`].
pub fn has_slow_links(neighbors: &[Neighbor]) -> bool {
    let livenesses = neighbors.iter().map(|neighbor| &neighbor.link.liveness);
    let up_links = livenesses.filter(|liveness| liveness.is_up());
    let slow_links = (up_links.clone())
        .filter(|liveness| liveness.get_round_trip().as_millis() > MAX_COUNTERFLOW_ROUND_TRIP_MS);
    slow_links.count() * 2 > up_links.count()
}

pub fn build_link_sets(now: Instant, neighbors: &[Neighbor]) -> LinkSets {
    let has_loss_bursts = has_loss_bursts(now, neighbors);
    let (mut up, mut interrupted, mut starting) = (0u64, 0u64, 0u64);
    for (index, Neighbor { link, .. }) in neighbors.iter().enumerate() {
        if link.liveness.is_up() {
            up |= 1 << index;
        } else if link.liveness.has_recent_timeout(now) {
            interrupted |= 1 << index;
        } else if link.liveness.is_starting(now) {
            starting |= 1 << index;
        }
    }
    let returning = if has_loss_bursts {
        starting | interrupted
    } else {
        starting
    };
    LinkSets {
        link_count: neighbors.len(),
        up,
        interrupted,
        // If a single returning link were live, a ring would lose every epoch that meets a burst.
        live: if returning.count_ones() > 1 {
            up | returning
        } else {
            up
        },
        has_loss_bursts,
    }
}
