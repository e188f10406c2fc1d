//! An encrypted, authenticated link to one neighbor: sessions, rekeying and address changes.

mod congestion;
mod handshake;
mod liveness;
mod path_mtu;
mod peer_clock;
mod reassembly;
mod replay;
mod round_trip;
mod sealed;
mod stream;
mod window;

pub use handshake::Identity;
pub use liveness::{COPY_DELAY, Liveness, MIN_LINK_TIMEOUT, STALL_MEMORY, Wait, needs_copies};
pub use sealed::{open_message, seal_message};
pub use stream::{BacklogOverflow, Stream, StreamLimits};

use crate::wire::datagram::{
    Acknowledgement, COUNTER_LENGTH, HEADER_LENGTH, Header, Kind, LinkHeader, MAX_PLAINTEXT_LENGTH,
    Timestamp,
};
use crate::wire::fragment::{FRAGMENT_OVERHEAD, Fragment};
use crate::wire::{DatagramError, MAX_DATAGRAM_LENGTH};
use bytes::{Buf, BufMut};
use handshake::{HandshakeDatagram, Handshaker, Initiation, Session};
use nexbridge_types::{Instant, LevelRange, Member};
use path_mtu::PathMtu;
use peer_clock::PeerClock;
use rand::Rng;
use reassembly::Reassembly;
use replay::ReplayWindow;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

const FIRST_HANDSHAKE_RETRY: Duration = Duration::from_millis(200);
const MAX_HANDSHAKE_RETRY: Duration = Duration::from_secs(1);
/// Bounds the CPU time that a peer's handshakes can consume.
const MIN_HANDSHAKE_SPACING: Duration = Duration::from_millis(50);
const MAX_UNSENT_REPLY_COUNT: usize = 64;
/// Sessions are replaced after one to two times this, so that a fleet does not rekey all at once.
const REKEY_INTERVAL: Duration = Duration::from_secs(3600);

/// At 5% independent loss, this many datagrams in a row are lost with probability 6e-6.
const MIN_BURST_LENGTH: u64 = 4;
/// For this long after a burst of loss, a link is expected to have more.
const LOSS_BURST_MEMORY: Duration = Duration::from_secs(60);
/// After this many processes of the peer, the link starts again instead of remembering another.
const MAX_FORMER_INCARNATION_COUNT: usize = 64;

/// What encryption adds to a plaintext.
const DATAGRAM_OVERHEAD: usize = MAX_DATAGRAM_LENGTH - MAX_PLAINTEXT_LENGTH;

/// A session that this node has accepted and that the initiator has yet to use.
struct PendingSession {
    session: Session,
    initiation: HandshakeDatagram,
    response: HandshakeDatagram,
}

pub struct Link {
    pub peer: Member,
    pub liveness: Liveness,
    peer_clock: PeerClock,
    path_mtu: PathMtu,
    /// Sealed datagrams, which follow the first fragment.
    unsent_fragments: VecDeque<(SocketAddr, Vec<u8>)>,
    reassembly: Reassembly,
    /// The source of the newest authenticated datagram, initially the manifest's address.
    address: Option<SocketAddr>,
    /// The source of the newest handshake that this node could not authenticate.
    pub unverified_address: Option<SocketAddr>,
    handshaker: Handshaker,
    initiation: Option<Initiation>,
    handshake_at: Instant,
    handshake_retry: Duration,
    next_handshake_read_at: Instant,
    next_response_read_at: Instant,
    unsent_handshake: Option<(SocketAddr, HandshakeDatagram)>,
    /// Challenges and repetitions. A replay can cause them, so they never displace `unsent_handshake`.
    unsent_replies: VecDeque<(SocketAddr, HandshakeDatagram)>,
    pending: Option<PendingSession>,
    current: Option<Session>,
    /// Decrypts datagrams that were in flight during a rekey.
    previous: Option<Session>,
    rekey_at: Instant,
    /// Spans sessions, because counters restart only when the peer does.
    window: ReplayWindow,
    highest_received_at: Instant,
    loss_bursts_expected_until: Instant,
    is_reply_due: bool,
    has_peer_restarted: bool,
    /// The peer's incarnations whose streams this node has discarded.
    former_incarnations: Vec<u64>,
}

impl Link {
    pub fn new(now: Instant, identity: &Identity, peer: Member, rng: &mut impl Rng) -> Self {
        Self {
            liveness: Liveness::new(now),
            peer_clock: PeerClock::default(),
            path_mtu: PathMtu::default(),
            unsent_fragments: VecDeque::new(),
            reassembly: Reassembly::default(),
            address: peer.address,
            unverified_address: None,
            handshaker: Handshaker::new(identity, peer.keys.link, rng.random()),
            initiation: None,
            handshake_at: now,
            handshake_retry: FIRST_HANDSHAKE_RETRY,
            next_handshake_read_at: now,
            next_response_read_at: now,
            unsent_handshake: None,
            unsent_replies: VecDeque::new(),
            pending: None,
            current: None,
            previous: None,
            rekey_at: now,
            window: ReplayWindow::default(),
            highest_received_at: now,
            loss_bursts_expected_until: now,
            is_reply_due: false,
            has_peer_restarted: false,
            former_incarnations: Vec::new(),
            peer,
        }
    }

    /// Accepts the reordering of a link that carries tens of thousands of datagrams a second.
    pub fn extend_replay_window(&mut self) {
        self.window.extend();
    }

    /// Returns true once after each first session with a new process of the peer.
    pub fn take_peer_restart(&mut self) -> bool {
        std::mem::take(&mut self.has_peer_restarted)
    }

    /// Whether the peer may continue streams that this node has discarded, as after another process has
    /// used its key. Only a new link, which has a new incarnation, makes the peer discard them too.
    pub fn needs_replacement(&self) -> bool {
        let is_former = |session: &Session| {
            self.former_incarnations
                .contains(&session.peer_parameters.incarnation)
        };
        self.has_peer_restarted
            && (self.current.as_ref().is_some_and(is_former)
                || self.former_incarnations.len() > MAX_FORMER_INCARNATION_COUNT)
    }

    pub fn get_peer_levels(&self) -> Option<LevelRange> {
        Some(self.current.as_ref()?.peer_parameters.levels)
    }

    /// Longer datagrams are sent in fragments.
    pub fn get_max_datagram_length(&self) -> Option<usize> {
        self.path_mtu.get_limit()
    }

    pub fn has_loss_bursts(&self, now: Instant) -> bool {
        now < self.loss_bursts_expected_until
    }

    /// Repeats the segments of `stream` that are unacknowledged after `timeout`, in fragments if the path drops them.
    pub fn repeat_overdue_segments(
        &mut self,
        now: Instant,
        stream: &mut Stream,
        timeout: Duration,
    ) {
        if let Some(length) = stream.find_blocked_length(self.liveness.get_heard_time())
            && let Some(limit) = self
                .path_mtu
                .handle_black_hole(now, DATAGRAM_OVERHEAD + LinkHeader::LENGTH + length)
        {
            log::warn!(
                "the path to node {} drops long datagrams, as a small MTU does; sending at most {limit} bytes in each",
                self.peer.id
            );
        }
        stream.repeat_overdue_segments(now, timeout);
    }

    /// Returns the time that a datagram which arrives `now` has spent in the network and in queues.
    pub fn estimate_transit(&self, now: Instant, sent_at: Timestamp) -> Duration {
        (self.peer_clock.estimate_transit(now, sent_at))
            .unwrap_or(self.liveness.get_round_trip() / 2)
    }

    pub fn compute_max_transit(&self, now: Instant, sent_at: Timestamp) -> Duration {
        self.peer_clock.compute_max_transit(now, sent_at)
    }

    /// Returns the plaintext of a data datagram, which starts with its link header, unless a fragment of it is missing.
    pub fn handle_datagram<'a>(
        &mut self,
        now: Instant,
        identity: &Identity,
        (source, kind, datagram): (SocketAddr, Kind, &[u8]),
        plaintext: &'a mut [u8],
        rng: &mut impl Rng,
    ) -> Result<Option<&'a [u8]>, DatagramError> {
        if kind == Kind::Data {
            return self.handle_data(now, source, datagram, plaintext, rng);
        }
        let datagram = (self.handshaker.verify_mac(datagram))
            .inspect_err(|_| self.unverified_address = Some(source))?;
        if kind == Kind::Initiation {
            self.handle_initiation(now, identity, source, datagram, rng)?;
            return Ok(None);
        }
        let Some(initiation) =
            (self.initiation.as_mut()).filter(|own| own.is_answered_by(&datagram))
        else {
            return Ok(None);
        };
        if kind == Kind::Challenge {
            if self.handshaker.answer_challenge(initiation, &datagram) {
                self.unsent_handshake = Some((source, initiation.datagram.clone()));
            }
        } else if now >= self.next_response_read_at {
            match Handshaker::complete(&mut self.initiation, &datagram) {
                Some(session) => {
                    self.address = Some(source);
                    self.promote_session(now, session, rng);
                }
                None => self.next_response_read_at = now + MIN_HANDSHAKE_SPACING,
            }
        }
        Ok(None)
    }

    fn handle_initiation(
        &mut self,
        now: Instant,
        identity: &Identity,
        source: SocketAddr,
        datagram: HandshakeDatagram,
        rng: &mut impl Rng,
    ) -> Result<(), DatagramError> {
        let reply = match (&self.initiation, &self.pending) {
            // When both ends initiate, the lower id's handshake is the one that completes.
            (Some(own), _) if identity.id < self.peer.id => own.datagram.clone(),
            (_, Some(pending))
                if pending.initiation.get_message_id() == datagram.get_message_id() =>
            {
                pending.response.clone()
            }
            // Either initiation may be a replay.
            (_, Some(_)) if !self.handshaker.is_fresh(&datagram) => {
                self.handshaker.build_challenge(identity, &datagram)
            }
            _ if now < self.next_handshake_read_at => return Ok(()),
            _ => {
                self.next_handshake_read_at = now + MIN_HANDSHAKE_SPACING;
                let (session, response) = self
                    .handshaker
                    .respond(identity, &datagram, rng)
                    .map_err(|_| DatagramError::Forged)?;
                self.pending = Some(PendingSession {
                    session,
                    initiation: datagram,
                    response: response.clone(),
                });
                self.unsent_handshake = Some((source, response));
                return Ok(());
            }
        };
        let reply = (source, reply);
        if self.unsent_replies.len() < MAX_UNSENT_REPLY_COUNT
            && self.unsent_handshake.as_ref() != Some(&reply)
            && !self.unsent_replies.contains(&reply)
        {
            self.unsent_replies.push_back(reply);
        }
        Ok(())
    }

    fn handle_data<'a>(
        &mut self,
        now: Instant,
        source: SocketAddr,
        datagram: &[u8],
        plaintext: &'a mut [u8],
        rng: &mut impl Rng,
    ) -> Result<Option<&'a [u8]>, DatagramError> {
        let mut ciphertext = &datagram[HEADER_LENGTH..];
        let counter = ciphertext.try_get_uint_le(COUNTER_LENGTH)?;
        let mut decrypt = |session: &Session| {
            session
                .cipher
                .read_message(counter, ciphertext, plaintext)
                .ok()
        };
        let length = match self
            .current
            .iter()
            .chain(&self.previous)
            .find_map(&mut decrypt)
        {
            Some(length) => length,
            None => {
                let length = self
                    .pending
                    .as_ref()
                    .and_then(|pending| decrypt(&pending.session))
                    .ok_or(DatagramError::Forged)?;
                let pending = self
                    .pending
                    .take()
                    .expect("the pending session has just decrypted");
                self.promote_session(now, pending.session, rng);
                length
            }
        };
        let missing_count =
            (self.window.get_highest()).map_or(0, |highest| counter.saturating_sub(highest + 1));
        let is_consecutive =
            (self.window.get_highest()).is_some_and(|highest| counter == highest + 1);
        let was_working = self.liveness.is_up() || self.liveness.has_recent_timeout(now);
        if !self.window.accept(counter) {
            return Err(DatagramError::Replayed);
        }
        let mut frames = &plaintext[..length];
        let header = LinkHeader::decode(&mut frames)?;
        if self.window.get_highest() == Some(counter) {
            (self.address, self.highest_received_at) = (Some(source), now);
        }
        if is_consecutive {
            self.liveness.record_stall(now);
        }
        let round_trip = (header.acknowledgement)
            .and_then(|acknowledgement| self.liveness.handle_acknowledgement(now, acknowledgement));
        self.peer_clock
            .handle_datagram(now, header.sent_at, round_trip);
        // A timeout alone proves no loss. An overloaded host would cause them, and then more traffic.
        let is_one_way = self.liveness.is_probing() && self.liveness.has_recent_timeout(now);
        // Jitter also leaves gaps, by reordering a batch of datagrams. Only a loss makes an end repeat them.
        let is_burst = missing_count >= MIN_BURST_LENGTH
            && (header.is_request || self.liveness.has_recent_timeout(now));
        if was_working && (is_burst || is_one_way) {
            self.loss_bursts_expected_until = now + LOSS_BURST_MEMORY;
        }
        if !self.liveness.is_probing() {
            self.handshake_at = self
                .rekey_at
                .max(self.handshake_at.min(now + MAX_HANDSHAKE_RETRY));
        }
        let mut length = length;
        if let Some(fragment) = Fragment::decode(frames)? {
            let Some(frames) = self.reassembly.add_fragment(counter, fragment)? else {
                return Ok(None);
            };
            length = LinkHeader::LENGTH + frames.len();
            plaintext[LinkHeader::LENGTH..length].copy_from_slice(&frames);
        }
        self.is_reply_due |= header.is_request || self.liveness.is_probing();
        Ok(Some(&plaintext[..length]))
    }

    fn promote_session(&mut self, now: Instant, session: Session, rng: &mut impl Rng) {
        let incarnation = session.peer_parameters.incarnation;
        self.previous = self.current.replace(session);
        let former = self
            .previous
            .take_if(|old| old.peer_parameters.incarnation != incarnation);
        (self.former_incarnations).extend(former.map(|old| old.peer_parameters.incarnation));
        if self.previous.is_none() {
            self.pending
                .take_if(|pending| pending.session.peer_parameters.incarnation != incarnation);
            self.window.clear();
            self.liveness.reset(now);
            self.peer_clock = PeerClock::default();
            self.reassembly = Reassembly::default();
            self.has_peer_restarted = true;
        }
        self.initiation = None;
        self.is_reply_due = true;
        self.rekey_at = now + REKEY_INTERVAL.mul_f64(rng.random_range(1.0..2.0));
        self.handshake_at = now + MAX_HANDSHAKE_RETRY;
    }

    /// Returns whether the retransmission timer has expired.
    pub fn handle_timeout(
        &mut self,
        now: Instant,
        identity: &Identity,
        rng: &mut impl Rng,
    ) -> bool {
        let has_expired = self.liveness.handle_timeout(now);
        if has_expired && !self.liveness.is_up() {
            // The peer may have restarted without being able to reach this node.
            self.handshake_at = self.handshake_at.min(now + MAX_HANDSHAKE_RETRY);
        }
        if now >= self.handshake_at {
            self.handshake_at = now + self.handshake_retry;
            self.handshake_retry = (self.handshake_retry * 3 / 2).min(MAX_HANDSHAKE_RETRY);
            let manifest_address = self.peer.address.filter(|_| !self.liveness.is_up());
            if let Some(address) = manifest_address.or(self.address) {
                self.initiation = self
                    .initiation
                    .take()
                    .or_else(|| self.handshaker.initiate(identity, rng));
                self.unsent_handshake = self
                    .initiation
                    .as_ref()
                    .map(|initiation| (address, initiation.datagram.clone()));
            }
        }
        has_expired
    }

    pub fn poll_timeout(&self) -> Instant {
        self.liveness
            .poll_timeout()
            .map_or(self.handshake_at, |retry_at| {
                retry_at.min(self.handshake_at)
            })
    }

    /// Writes a handshake or a fragment. Call it before each [`Self::seal_datagram`], until it returns `None`.
    pub fn poll_queued_datagram(&mut self, datagram: &mut [u8]) -> Option<(SocketAddr, usize)> {
        if let Some((address, bytes)) = self.unsent_fragments.pop_front() {
            datagram[..bytes.len()].copy_from_slice(&bytes);
            return Some((address, bytes.len()));
        }
        let (address, handshake) =
            (self.unsent_handshake.take()).or_else(|| self.unsent_replies.pop_front())?;
        let bytes = handshake.get_bytes();
        datagram[..bytes.len()].copy_from_slice(bytes);
        Some((address, bytes.len()))
    }

    /// Whether a datagram must be sent even if there is no frame for it.
    pub fn is_datagram_due(&self) -> bool {
        self.current.is_some() && (self.is_reply_due || self.liveness.is_request_due())
    }

    /// Writes the link header into the start of `plaintext`, and encrypts it all, or its first fragment, into `datagram`.
    pub fn seal_datagram(
        &mut self,
        now: Instant,
        identity: &Identity,
        plaintext: &mut [u8],
        datagram: &mut [u8],
    ) -> Option<(SocketAddr, usize)> {
        let address = self.address.filter(|_| self.current.is_some())?;
        self.is_reply_due = false;
        let delay_ms =
            u8::try_from((now - self.highest_received_at).as_millis()).unwrap_or(u8::MAX);
        let acknowledgement = self.window.get_highest().map(|highest| Acknowledgement {
            counter: highest as u16,
            delay_ms,
        });
        let header = LinkHeader {
            sent_at: now.into(),
            is_request: self.liveness.sends_request(),
            acknowledgement,
        };
        header.encode(&mut &mut *plaintext);
        let max_length = self.path_mtu.update_max_length(now) - DATAGRAM_OVERHEAD;
        if plaintext.len() <= max_length {
            let length = self.encrypt_plaintext(now, identity, plaintext, datagram);
            return Some((address, length));
        }
        let chunks = plaintext[LinkHeader::LENGTH..]
            .chunks(max_length - LinkHeader::LENGTH - FRAGMENT_OVERHEAD);
        let count = chunks.len() as u8;
        for (index, bytes) in (0..).zip(chunks) {
            let mut plaintext = Vec::new();
            header.encode(&mut plaintext);
            Fragment {
                index,
                count,
                bytes,
            }
            .encode(&mut plaintext);
            let length = self.encrypt_plaintext(now, identity, &plaintext, datagram);
            (self.unsent_fragments).push_back((address, datagram[..length].to_vec()));
        }
        self.poll_queued_datagram(datagram)
    }

    /// Returns the length of the datagram.
    fn encrypt_plaintext(
        &mut self,
        now: Instant,
        identity: &Identity,
        plaintext: &[u8],
        mut output: &mut [u8],
    ) -> usize {
        let counter = self.liveness.record_send(now);
        let length = plaintext.len() + DATAGRAM_OVERHEAD;
        Header {
            kind: Kind::Data,
            sender: identity.id,
        }
        .encode(&mut output);
        output.put_uint_le(counter, COUNTER_LENGTH);
        let session = self.current.as_ref().expect("the link has a session");
        (session.cipher.write_message(counter, plaintext, output))
            .expect("the plaintext fits a datagram");
        length
    }
}

#[cfg(test)]
mod golden_bytes;
