//! The retransmission timer and failure detection for one link.
//!
//! There are no heartbeats. When an expected frame is overdue, the node repeats its own as a
//! request, and the link is down once no datagram has acknowledged a request for a whole timeout.
//! An acknowledgement proves both directions, so a one-way link is down at both ends.

use super::congestion::Congestion;
use super::round_trip::RoundTrip;
use crate::context::LinkActivity;
use crate::wire::datagram::Acknowledgement;
use nexbridge_types::battery::REVERT_TIMEOUT;
use nexbridge_types::{Instant, NodeId};
use std::ops::RangeInclusive;
use std::time::Duration;

/// At 2% loss each way, five requests all fail with probability 1e-7. A false verdict only takes the
/// link out of one epoch.
const REQUESTS_PER_TIMEOUT: u32 = 5;
/// Repeated requests overlap instead of each waiting for its reply, so that detecting a failure takes
/// 3.3 reply timeouts instead of 6.
const OVERLAPPING_REQUEST_COUNT: u32 = 3;
/// The requests in a row that repeat the awaited frames.
const REPETITION_COUNT: u32 = 2;
/// On a slow link, frames are copied and requests are repeated after this long.
pub const COPY_DELAY: Duration = Duration::from_millis(40);
/// From the first request. A busy host stalls for a few hundred ms, and a shorter timeout leaves its
/// sites out of results. See journal/gather-repair.md.
pub const MIN_LINK_TIMEOUT: Duration = Duration::from_millis(350);
/// For this long after a stall, a peer is expected to have more.
pub const STALL_MEMORY: Duration = Duration::from_secs(10);
/// A down link is probed at most this far apart, which bounds the time to notice that a partition has healed.
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(300);
/// For this long, a down link may merely be starting or in a burst of loss.
const MAX_INTERRUPTION: Duration = Duration::from_millis(1100);
/// A frame is repeated many times within this time. A site that has not heard an announcement by then has lost its lease.
const MAX_UNANSWERED_TIME: Duration = REVERT_TIMEOUT;
/// Covers the probes and replies that are in flight on a link whose timeout has become far too short.
const SEND_HISTORY_LENGTH: u64 = 128;

/// Whether a link is too slow to leave every loss to a retransmission. Queues do not count, since copies would add to them.
pub fn needs_copies(least_round_trip: Duration) -> bool {
    least_round_trip > COPY_DELAY * 3
}

#[derive(Clone, Copy)]
struct Request {
    counter: u64,
    sent_at: Instant,
    retry_count: u32,
}

/// How soon the peer's next frame is expected.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    Reply,
    /// The frame depends on other nodes, so the peer is only polled.
    Poll,
}

pub struct Liveness {
    pub round_trip: RoundTrip,
    pub congestion: Congestion,
    is_up: bool,
    /// When the link last went down.
    down_at: Instant,
    /// Whether that was by a timeout, and not by a start or a pause of either process.
    has_timed_out: bool,
    /// The time by which the initiator has extended the least timeout, because much of the fleet stalls.
    tolerated_stall: Duration,
    /// The longest recent time for which the peer has not answered although nothing was lost, and when it last did so.
    stall: Duration,
    stalled_at: Instant,
    /// Whether the outstanding request tests a peer that may be part of a known loss. It then has no least timeout.
    is_suspect: bool,
    wait: Option<Wait>,
    next_counter: u64,
    send_times: [Instant; SEND_HISTORY_LENGTH as usize],
    /// The send time of the newest datagram that the peer has acknowledged.
    heard_until: Instant,
    /// When the newest acknowledgement has arrived.
    acknowledged_at: Instant,
    /// The oldest request that no datagram has acknowledged.
    request: Option<Request>,
    is_request_due: bool,
    retry_at: Option<Instant>,
    is_timer_restarted: bool,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self {
            round_trip: RoundTrip::default(),
            congestion: Congestion::default(),
            is_up: false,
            down_at: now,
            has_timed_out: false,
            tolerated_stall: Duration::ZERO,
            stall: Duration::ZERO,
            stalled_at: now,
            is_suspect: false,
            wait: None,
            next_counter: 0,
            send_times: [now; _],
            heard_until: Instant::default(),
            acknowledged_at: Instant::default(),
            request: None,
            is_request_due: true,
            retry_at: None,
            is_timer_restarted: false,
        }
    }

    pub fn is_up(&self) -> bool {
        self.is_up
    }

    pub fn is_request_due(&self) -> bool {
        self.is_request_due
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.mean
    }

    pub fn needs_copies(&self) -> bool {
        self.is_up && needs_copies(self.round_trip.least)
    }

    pub fn get_activity(&self, now: Instant, peer: NodeId) -> LinkActivity {
        let request = self.request.filter(|_| !self.is_up && self.has_timed_out);
        LinkActivity {
            peer,
            heard_until: self.heard_until,
            unanswered_since: request.map(|request| request.sent_at),
            round_trip: self.round_trip.mean,
            least_round_trip: self.round_trip.least,
            recent_stall: self.get_recent_stall(now),
        }
    }

    fn get_recent_stall(&self, now: Instant) -> Duration {
        self.stall * u32::from(now - self.stalled_at < STALL_MEMORY)
    }

    pub fn set_tolerated_stall(&mut self, stall: Duration) {
        self.tolerated_stall = stall;
    }

    /// Takes the next datagram of the peer's sequence, before its acknowledgement. If that ends a silence, the peer has
    /// sent nothing meanwhile, so its host and not the link was the cause. After a longer one, its inverter has reverted.
    pub fn record_stall(&mut self, now: Instant) {
        let silence = (self.request)
            .filter(|request| request.retry_count >= REQUESTS_PER_TIMEOUT)
            .map(|request| now - request.sent_at);
        if let Some(silence) = silence.filter(|silence| *silence < REVERT_TIMEOUT) {
            (self.stall, self.stalled_at) = (self.get_recent_stall(now).max(silence), now);
        }
    }

    /// The send time of the newest datagram that the peer has acknowledged.
    pub fn get_heard_time(&self) -> Instant {
        self.heard_until
    }

    /// The time within which a reply is expected.
    pub fn get_reply_timeout(&self) -> Duration {
        self.round_trip.get_reply_timeout()
    }

    /// Returns the send times of the datagrams whose replies are overdue on a slow link. Returns `None` if the peer
    /// may be stalled or behind a queue.
    pub fn find_overdue_period(&self, now: Instant) -> Option<RangeInclusive<Instant>> {
        let is_delayed = !self.get_recent_stall(now).is_zero() || self.congestion.is_standing();
        (self.needs_copies() && !is_delayed).then(|| {
            // The datagram and its reply may each need their copy.
            let timeout = self.get_reply_timeout() + COPY_DELAY * 2 + self.tolerated_stall;
            Instant(self.heard_until.0 + 1)..=now - timeout
        })
    }

    /// Returns the send times of the frames that the path must be dropping if they still have no reply, because the peer has
    /// acknowledged much later datagrams. Returns `None` behind a queue, where frames are seldom repeated.
    pub fn find_dropped_period(&self) -> Option<RangeInclusive<Instant>> {
        (!self.congestion.is_standing())
            .then(|| Instant::default()..=self.heard_until - MAX_UNANSWERED_TIME)
    }

    /// Returns for how long a frame must have awaited its reply to be repeated now, unless none is to be. Later requests
    /// only test the peer, because their frames would add to a queue that may be the cause of the silence.
    pub fn find_repetition_age(&self) -> Option<Duration> {
        let retry_count = self.get_retry_count();
        match self.congestion.get_round_trip() {
            Some(round_trip) => (retry_count == 0).then_some(round_trip * 3 / 2),
            None => (retry_count < REPETITION_COUNT || !self.is_up).then_some(Duration::ZERO),
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.retry_at
    }

    /// Marks the link down until the peer acknowledges a datagram that has yet to be sent.
    pub fn reset(&mut self, now: Instant) {
        self.mark_down(now, false);
        self.request = None;
        self.is_request_due = true;
    }

    /// Whether the link's last outage was a timeout that began within [`MAX_INTERRUPTION`].
    pub fn has_recent_timeout(&self, now: Instant) -> bool {
        self.has_timed_out && now - self.down_at < MAX_INTERRUPTION
    }

    /// Whether the link is down only because this process or the peer has just started or resumed.
    pub fn is_starting(&self, now: Instant) -> bool {
        !self.is_up && !self.has_timed_out && now - self.down_at < MAX_INTERRUPTION
    }

    /// Whether the latest timeout was that of the last request before a verdict is possible.
    pub fn has_become_silent(&self) -> bool {
        (self.request).is_some_and(|request| request.retry_count == REQUESTS_PER_TIMEOUT)
    }

    fn get_retry_count(&self) -> u32 {
        self.request.map_or(0, |request| request.retry_count)
    }

    fn mark_down(&mut self, now: Instant, has_timed_out: bool) {
        self.is_up = false;
        self.down_at = now;
        self.has_timed_out = has_timed_out;
    }

    /// Tests the link because the initiator has lost neighbors. A host has then been silent for too long to be busy.
    pub fn suspect_peer(&mut self) {
        self.is_suspect = true;
        self.request_reply();
    }

    /// Tests the link with a request, unless one is outstanding.
    pub fn request_reply(&mut self) {
        self.is_request_due |= self.request.is_none();
    }

    /// Whether the next datagram is a request.
    pub fn sends_request(&self) -> bool {
        self.is_request_due || self.is_probing()
    }

    /// Whether the link sends only requests and answers every datagram, so that it is up as soon as possible. Behind a
    /// queue, each probe would then circulate until the queue has drained.
    pub fn is_probing(&self) -> bool {
        !self.is_up && !self.congestion.is_standing()
    }

    /// Returns the counter for a datagram that is sent now.
    pub fn record_send(&mut self, now: Instant) -> u64 {
        let counter = self.next_counter;
        self.next_counter += 1;
        self.send_times[(counter % SEND_HISTORY_LENGTH) as usize] = now;
        if self.sends_request() {
            self.is_request_due = false;
            self.request.get_or_insert(Request {
                counter,
                sent_at: now,
                retry_count: 0,
            });
            self.retry_at = Some(now + self.get_request_interval(now));
        }
        counter
    }

    /// Arms or clears the retransmission timer. `has_just_sent` restarts a running timer, but only
    /// once, so that a steady stream of new frames cannot postpone it for ever.
    pub fn set_wait(&mut self, now: Instant, wait: Option<Wait>, has_just_sent: bool) {
        if !self.is_up || self.request.is_some() || self.is_request_due {
            return;
        }
        let is_new_wait =
            std::mem::replace(&mut self.wait, wait) != wait || self.retry_at.is_none();
        if is_new_wait || (has_just_sent && !self.is_timer_restarted) {
            self.is_timer_restarted = !is_new_wait;
            let timeout = self.get_reply_timeout();
            self.retry_at = wait.map(|wait| match wait {
                Wait::Reply => now + timeout,
                Wait::Poll => now + timeout * 2,
            });
        }
    }

    /// Keeps later frames from postponing the retransmission of one that has awaited its reply since `time`.
    pub fn limit_wait(&mut self, time: Instant) {
        let deadline = time + self.get_reply_timeout();
        if self.request.is_none() {
            self.retry_at = self.retry_at.map(|retry_at| retry_at.min(deadline));
        }
    }

    /// Returns the round trip of the acknowledged datagram, if it is known.
    pub fn handle_acknowledgement(
        &mut self,
        now: Instant,
        acknowledgement: Acknowledgement,
    ) -> Option<Duration> {
        let newest = self.next_counter.checked_sub(1)?;
        let lag = u64::from((newest as u16).wrapping_sub(acknowledgement.counter));
        let counter = newest.checked_sub(lag)?;
        let request = self.request.take_if(|request| counter >= request.counter);
        self.acknowledged_at = now;
        let sent_at = self.send_times[(counter % SEND_HISTORY_LENGTH) as usize];
        if lag < SEND_HISTORY_LENGTH {
            self.heard_until = self.heard_until.max(sent_at);
        }
        let round_trip = (acknowledgement.get_exact_delay())
            .filter(|_| lag < SEND_HISTORY_LENGTH)
            .map(|delay| (now - sent_at).saturating_sub(delay));
        if let Some(sample) = round_trip {
            let has_sample = self.round_trip.has_sample();
            if has_sample {
                (self.congestion).record_round_trip(now, sample, self.round_trip.least);
            }
            // A reply that comes after the verdict is the only sign that the timeout has become too short.
            if self.is_up || self.has_timed_out || !has_sample {
                self.round_trip.add_sample(now, sent_at, sample, self.is_up);
            }
        }
        if request.is_some() {
            (self.is_up, self.is_suspect, self.retry_at) = (true, false, None);
            // The peer's clock is known only to the jitter of few samples, and every ramp is timed by it.
            self.is_request_due = self.round_trip.has_few_samples();
        }
        round_trip
    }

    /// Returns whether the awaited frames are to be repeated.
    pub fn handle_timeout(&mut self, now: Instant) -> bool {
        if self.retry_at.take_if(|retry_at| now >= *retry_at).is_none() {
            return false;
        }
        self.congestion.handle_silence(now - self.acknowledged_at);
        self.is_request_due = true;
        if let Some(request) = &mut self.request {
            // Counting retries keeps a stall of this process from looking like a silent peer.
            request.retry_count += 1;
            let is_silent = request.retry_count >= REQUESTS_PER_TIMEOUT
                && (self.is_suspect
                    || now - request.sent_at >= MIN_LINK_TIMEOUT + self.tolerated_stall);
            if self.is_up && is_silent {
                self.mark_down(now, true);
            }
        }
        true
    }

    /// The time from a request to the next one, or to the verdict.
    fn get_request_interval(&self, now: Instant) -> Duration {
        let timeout = self.get_reply_timeout();
        let retry_count = self.get_retry_count();
        if !self.is_up {
            // Most outages are short bursts, so the first probes are the closest.
            ((now - self.down_at) / 4)
                .min(MAX_PROBE_INTERVAL)
                .max(timeout)
                .max(self.congestion.get_round_trip().unwrap_or_default() / 2)
        } else if retry_count + 1 >= REQUESTS_PER_TIMEOUT {
            timeout
        } else if !self.needs_copies() {
            timeout / OVERLAPPING_REQUEST_COUNT
        } else if retry_count == 0 && now - self.acknowledged_at < timeout {
            // The peer is running, so one request probably repairs the loss.
            timeout
        } else {
            COPY_DELAY.max(timeout / 8)
        }
    }
}
