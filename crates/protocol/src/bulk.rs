//! A link for settlement's bulk data, from a gateway to another or to an inlet. It shares only the addresses with the mesh's links.
//!
//! Each of its datagrams is [`BULK_DATAGRAM_TAG`] and a datagram of the mesh's format under other keys. At a gateway, the
//! kernel sorts them into a socket of their own by that byte, so they need no other port and never wait
//! for dispatch's thread, or it for them. See `journal/bulk-links.md`.

use crate::link::{BacklogOverflow, Identity, Link, Stream, StreamLimits, Wait};
use crate::wire::datagram::{COUNTER_LENGTH, HEADER_LENGTH, Header, Kind, LinkHeader, TAG_LENGTH};
use crate::wire::frame::{Frame, MESSAGE_OVERHEAD};
use crate::wire::stream::SEGMENT_OVERHEAD;
use crate::wire::{DatagramError, MAX_DATAGRAM_LENGTH};
use nexbridge_types::service::{MAX_MESSAGE_LENGTH, MAX_RELIABLE_BACKLOG};
use nexbridge_types::{
    Channel, Instant, Level, Member, NodeId, NodeManifest, SUPPORTED_LEVELS, SecretKey,
    ServiceEvent,
};
use rand::Rng;
use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

/// No datagram of the mesh starts with it, because its upper half would be wire version 0.
pub const BULK_DATAGRAM_TAG: u8 = 0x0B;
/// With a relay's header, a datagram fits one message of a mesh link.
const MAX_BULK_DATAGRAM_LENGTH: usize = MAX_MESSAGE_LENGTH - 16;
const MAX_PLAINTEXT_LENGTH: usize =
    MAX_BULK_DATAGRAM_LENGTH - 1 - HEADER_LENGTH - COUNTER_LENGTH - TAG_LENGTH;
const MAX_FRAMES_LENGTH: usize = MAX_PLAINTEXT_LENGTH - LinkHeader::LENGTH;

/// What depends on whether an end of the link is a site.
struct Profile {
    stream_limits: StreamLimits,
    /// An idle link tests its peer at this period.
    probe_period: Duration,
    /// The segments of this period share an acknowledgement.
    acknowledgement_period: Duration,
    /// Replaces that of a mesh link.
    min_retry_margin: Option<Duration>,
}

/// The window carries 40 MB/s at a round trip of 50 ms. The span's bitmap fits a datagram.
const GATEWAY_PROFILE: Profile = Profile {
    stream_limits: StreamLimits {
        max_segment_length: MAX_FRAMES_LENGTH - SEGMENT_OVERHEAD,
        max_backlog_length: 64 << 20,
        max_window: 2_048,
        max_sequence_span: 8_192,
    },
    probe_period: Duration::from_millis(250),
    acknowledgement_period: Duration::from_millis(2),
    min_retry_margin: None,
};
/// A gateway has a thousand of these links, so a stall of it must not make them all repeat, fail and reconnect.
/// The window carries 0.7 MB/s at a round trip of 50 ms.
const INLET_PROFILE: Profile = Profile {
    stream_limits: StreamLimits {
        max_segment_length: MAX_FRAMES_LENGTH - SEGMENT_OVERHEAD,
        max_backlog_length: MAX_RELIABLE_BACKLOG,
        max_window: 32,
        max_sequence_span: 128,
    },
    probe_period: Duration::from_secs(1),
    acknowledgement_period: Duration::from_millis(20),
    min_retry_margin: Some(Duration::from_millis(400)),
};
/// The gateway's end of that link. Only the inlet must notice a failure soon.
const COLLECTOR_PROFILE: Profile = Profile {
    probe_period: Duration::from_secs(30),
    ..INLET_PROFILE
};
/// Relays have small queues, and run dispatch.
const MAX_RELAYED_WINDOW: usize = 256;
const MAX_OUTBOX_LENGTH: usize = 1_024;
/// Segments are paced, so that no window arrives at a socket's buffer at once. This much time's may leave together.
const MAX_BURST_DURATION: Duration = Duration::from_millis(2);
/// Stands for the address of a peer that only connects outward, which a relay can still reach.
const UNKNOWN_ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::UNSPECIFIED), 0);

/// Returns the node that a bulk datagram claims to be from, or `None` for any other datagram.
pub fn find_bulk_sender(datagram: &[u8]) -> Option<NodeId> {
    let header = Header::decode(&mut datagram.strip_prefix(&[BULK_DATAGRAM_TAG])?);
    Some(header.ok()?.sender)
}

/// It gives the `LinkUp`, `LinkDown` and `Message` events of a mesh link, with the same guarantees.
pub struct BulkLink {
    identity: Identity,
    profile: &'static Profile,
    link: Link,
    stream: Stream,
    /// Unreliable messages.
    outbox: VecDeque<Vec<u8>>,
    /// The destination of the newest datagram.
    address: SocketAddr,
    is_relayed: bool,
    /// The link counts as down unless both ends support it.
    level: Level,
    is_up: bool,
    /// Whether the next `LinkUp` is the first of a session.
    is_new_session: bool,
    probe_at: Instant,
    /// Set while received segments await their acknowledgement.
    acknowledgement_at: Option<Instant>,
    next_segment_at: Instant,
    events: VecDeque<ServiceEvent>,
}

fn build_link(
    now: Instant,
    (identity, profile): (&Identity, &Profile),
    peer: &Member,
    rng: &mut impl Rng,
) -> Link {
    let mut link = Link::new(now, identity, assign_address(peer), rng);
    link.extend_replay_window();
    if let Some(margin) = profile.min_retry_margin {
        link.liveness.round_trip.min_retry_margin = margin;
    }
    link
}

fn assign_address(peer: &Member) -> Member {
    Member {
        address: peer.address.or(Some(UNKNOWN_ADDRESS)),
        ..peer.clone()
    }
}

impl BulkLink {
    /// Every `rng` of this type's methods draws session keys, like the entropy of [`crate::Node::new`].
    pub fn new(
        now: Instant,
        (manifest, secret): (&NodeManifest, &SecretKey),
        peer: &Member,
        rng: &mut impl Rng,
    ) -> Self {
        let link_secret = secret.derive_link_secret();
        Self::with_link_secret(now, (manifest, link_secret), peer, rng)
    }

    pub(crate) fn with_link_secret(
        now: Instant,
        (manifest, link_secret): (&NodeManifest, [u8; 32]),
        peer: &Member,
        rng: &mut impl Rng,
    ) -> Self {
        // No handshake of a mesh link is valid here, or the other way round.
        let digest = blake3::derive_key("nexbridge v4 bulk link", &manifest.parameters.fleet_id);
        let identity = Identity {
            id: manifest.member.id,
            fleet_id: std::array::from_fn(|index| digest[index]),
            link_secret,
        };
        let profile = if !identity.id.is_gateway() {
            &INLET_PROFILE
        } else if peer.id.is_gateway() {
            &GATEWAY_PROFILE
        } else {
            &COLLECTOR_PROFILE
        };
        Self {
            link: build_link(now, (&identity, profile), peer, rng),
            identity,
            profile,
            stream: Stream::with_limits(Channel::Settlement, profile.stream_limits),
            outbox: VecDeque::new(),
            address: peer.address.unwrap_or(UNKNOWN_ADDRESS),
            is_relayed: false,
            level: manifest.parameters.protocol_level,
            is_up: false,
            is_new_session: true,
            probe_at: now,
            acknowledgement_at: None,
            next_segment_at: now,
            events: VecDeque::new(),
        }
    }

    /// Takes the peer's entry and the level of a new manifest. The session continues unless its keys have changed.
    pub fn apply_manifest(
        &mut self,
        now: Instant,
        peer: &Member,
        level: Level,
        rng: &mut impl Rng,
    ) {
        self.level = level;
        let previous = std::mem::replace(&mut self.link.peer, assign_address(peer));
        if previous.keys != peer.keys {
            self.replace_link(now, rng);
        }
        self.update_link_state(now);
    }

    pub fn get_peer_id(&self) -> NodeId {
        self.link.peer.id
    }

    pub fn is_up(&self) -> bool {
        self.is_up
    }

    /// Tells whether other nodes carry the datagrams from now on. The session continues.
    pub fn set_relayed(&mut self, is_relayed: bool) {
        if std::mem::replace(&mut self.is_relayed, is_relayed) != is_relayed {
            self.reset_window();
        }
    }

    /// See [`nexbridge_types::ServiceOutput::Send`].
    pub fn send_message(&mut self, payload: Vec<u8>) {
        assert!(
            payload.len() + MESSAGE_OVERHEAD <= MAX_FRAMES_LENGTH,
            "an unreliable message of {} bytes is too long",
            payload.len()
        );
        if self.is_up && self.outbox.len() < MAX_OUTBOX_LENGTH {
            self.outbox.push_back(payload);
        }
    }

    /// See [`nexbridge_types::ServiceOutput::SendReliable`].
    pub fn send_reliable_message(&mut self, now: Instant, payload: &[u8], rng: &mut impl Rng) {
        // Until the sender has learned of a new session, its messages belong to the old one.
        if !self.is_new_session
            && let Err(BacklogOverflow) = self.stream.push_message(payload)
        {
            let peer = self.link.peer.id;
            log::warn!("restarting the bulk session with node {peer}: its backlog is full");
            self.replace_link(now, rng);
        }
    }

    /// Takes any bytes. `source` is `None` if other nodes have carried them.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        source: Option<SocketAddr>,
        datagram: &[u8],
        rng: &mut impl Rng,
    ) -> Result<(), DatagramError> {
        let datagram =
            (datagram.strip_prefix(&[BULK_DATAGRAM_TAG])).ok_or(DatagramError::Malformed)?;
        let kind = Header::decode(&mut &*datagram)?.kind;
        if kind == Kind::Sealed {
            return Err(DatagramError::Malformed);
        }
        let mut buffer = [0; MAX_DATAGRAM_LENGTH];
        let input = (source.unwrap_or(self.address), kind, datagram);
        let outcome = (self.link).handle_datagram(now, &self.identity, input, &mut buffer, rng);
        if self.link.needs_replacement() {
            self.replace_link(now, rng);
            return Ok(());
        }
        self.update_link_state(now);
        let Some(mut plaintext) = outcome?.filter(|_| self.is_up) else {
            return Ok(());
        };
        LinkHeader::decode(&mut plaintext)?;
        while !plaintext.is_empty() {
            self.handle_frame(now, Frame::decode(&mut plaintext)?)?;
        }
        Ok(())
    }

    fn handle_frame(&mut self, now: Instant, frame: Frame) -> Result<(), DatagramError> {
        let peer = self.link.peer.id;
        match frame {
            Frame::Message { channel, payload } if channel == self.stream.channel => {
                let payload = payload.to_vec();
                (self.events).push_back(ServiceEvent::Message { peer, payload });
            }
            Frame::Segment(segment) if segment.channel == self.stream.channel => {
                (self.acknowledgement_at).get_or_insert(now + self.profile.acknowledgement_period);
                for payload in self.stream.handle_segment(segment)? {
                    (self.events).push_back(ServiceEvent::Message { peer, payload });
                }
            }
            Frame::StreamAcknowledgement(acknowledgement)
                if acknowledgement.channel == self.stream.channel =>
            {
                self.stream.handle_acknowledgement(now, &acknowledgement);
                if acknowledgement.shows_loss() {
                    self.repeat_overdue_segments(now);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Does nothing before [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now: Instant, rng: &mut impl Rng) {
        if now >= self.probe_at {
            self.probe_at = now + self.profile.probe_period;
            self.link.liveness.request_reply();
            // Each probe restarts the link's timer, which then never expires if the round trip exceeds half the period.
            let timeout = self.link.liveness.get_reply_timeout() + self.profile.probe_period;
            self.stream.repeat_overdue_segments(now, timeout);
        }
        if self.link.handle_timeout(now, &self.identity, rng) {
            self.update_link_state(now);
            self.repeat_overdue_segments(now);
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        let segment_time = self.has_sendable_segment().then_some(self.next_segment_at);
        (segment_time.into_iter().chain(self.acknowledgement_at))
            .fold(self.link.poll_timeout().min(self.probe_at), Instant::min)
    }

    pub fn poll_event(&mut self) -> Option<ServiceEvent> {
        self.events.pop_front()
    }

    /// Writes the next datagram, and returns its length and its destination if that is known. Call it until
    /// it returns `None`, since it also arms the retransmission timer.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        datagram: &mut [u8; MAX_DATAGRAM_LENGTH],
    ) -> Option<(Option<SocketAddr>, usize)> {
        datagram[0] = BULK_DATAGRAM_TAG;
        let output = &mut datagram[1..];
        let handshake = self.link.poll_queued_datagram(output);
        let (destination, length) = handshake.or_else(|| self.write_data(now, output))?;
        let destination = Some(destination).filter(|address| *address != UNKNOWN_ADDRESS);
        Some((destination, 1 + length))
    }

    fn write_data(&mut self, now: Instant, datagram: &mut [u8]) -> Option<(SocketAddr, usize)> {
        let mut plaintext = [0; MAX_PLAINTEXT_LENGTH];
        let mut output = &mut plaintext[LinkHeader::LENGTH..];
        if self.is_up {
            self.write_frames(now, &mut output);
        }
        let length = MAX_PLAINTEXT_LENGTH - output.len();
        if length == LinkHeader::LENGTH && !self.link.is_datagram_due() {
            return None;
        }
        let plaintext = &mut plaintext[..length];
        let written = (self.link).seal_datagram(now, &self.identity, plaintext, datagram)?;
        self.address = written.0;
        Some(written)
    }

    /// Writes the acknowledgement and the unreliable messages first, because they have deadlines.
    fn write_frames(&mut self, now: Instant, output: &mut &mut [u8]) {
        if self.acknowledgement_at.take_if(|at| now >= *at).is_some()
            && let Some(acknowledgement) = self.stream.poll_acknowledgement()
        {
            Frame::StreamAcknowledgement(acknowledgement).encode(output);
        }
        while let Some(payload) =
            (self.outbox).pop_front_if(|payload| payload.len() + MESSAGE_OVERHEAD <= output.len())
        {
            let (channel, payload) = (self.stream.channel, &payload);
            Frame::Message { channel, payload }.encode(output);
        }
        let mut has_sent_segment = false;
        if now >= self.next_segment_at
            && let Some(segment) =
                (self.stream).poll_segment(now, output.len().saturating_sub(SEGMENT_OVERHEAD))
        {
            Frame::Segment(segment).encode(output);
            has_sent_segment = true;
            // The pace is twice the window's, so that the window can grow.
            self.next_segment_at = self.next_segment_at.max(now - MAX_BURST_DURATION)
                + self.stream.compute_segment_interval() / 2;
        }
        let wait = self.stream.is_awaiting_reply().then_some(Wait::Reply);
        self.link.liveness.set_wait(now, wait, has_sent_segment);
    }

    fn has_sendable_segment(&self) -> bool {
        self.is_up && self.stream.has_sendable_segment()
    }

    fn repeat_overdue_segments(&mut self, now: Instant) {
        let timeout = self.link.liveness.get_reply_timeout();
        self.link
            .repeat_overdue_segments(now, &mut self.stream, timeout);
    }

    fn reset_window(&mut self) {
        (self.stream).reset_window(if self.is_relayed {
            MAX_RELAYED_WINDOW
        } else {
            self.profile.stream_limits.max_window
        });
    }

    /// Starts a new session at both ends.
    pub fn replace_link(&mut self, now: Instant, rng: &mut impl Rng) {
        self.link = build_link(now, (&self.identity, self.profile), &self.link.peer, rng);
        self.start_session();
        self.update_link_state(now);
    }

    fn start_session(&mut self) {
        self.stream = Stream::with_limits(self.stream.channel, self.profile.stream_limits);
        self.reset_window();
        self.is_new_session = true;
    }

    fn update_link_state(&mut self, now: Instant) {
        if self.link.take_peer_restart() {
            self.start_session();
        }
        let has_level = SUPPORTED_LEVELS.contains(self.level)
            && (self.link.get_peer_levels()).is_some_and(|levels| levels.contains(self.level));
        let (peer, is_up) = (self.link.peer.id, self.link.liveness.is_up() && has_level);
        if std::mem::replace(&mut self.is_up, is_up) == is_up {
            return;
        }
        if is_up {
            self.events.push_back(ServiceEvent::LinkUp {
                peer,
                is_new_session: std::mem::take(&mut self.is_new_session),
            });
            self.repeat_overdue_segments(now);
        } else {
            self.outbox.clear();
            self.acknowledgement_at = None;
            self.events.push_back(ServiceEvent::LinkDown { peer });
        }
    }
}

#[cfg(test)]
mod tests;
