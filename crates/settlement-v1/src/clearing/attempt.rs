//! One site's part in one attempt at an interval's epoch, with its timers.

use super::lanes::{LANE_COUNT, Lanes};
use crate::wire::{ClearingBody, ClearingMessage};
use crate::{Interval, SiteId};
use borsh::{BorshDeserialize, BorshSerialize};
use nexbridge_push_sum::{Epoch, LaneWidth, Message, Settings};
use nexbridge_types::Instant;
use rand::Rng;
use std::time::Duration;

pub(super) const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_BACKOFF_FACTOR: u32 = 3;
/// How long a reachable neighbor may take to join, which it does once it has closed the interval.
const JOIN_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a site that has lost its parent waits for the totals to arrive on another link.
const TOTALS_TIMEOUT: Duration = Duration::from_secs(2);
/// From a link's last message until a site that waits for it asks whether the peer is still in the
/// attempt. A peer that has left sends nothing on a link that its new attempt cannot use.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// The stage of the transfer that moves a site's whole mass to its parent.
const GATHER_STAGE: u8 = 3;

pub(super) type EpochMessage = Message<LANE_COUNT>;

/// A site leaves an attempt for any with a greater id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct AttemptId {
    pub interval: Interval,
    /// Increases with each restart after a failure.
    pub number: u16,
    pub priority: u8,
    /// Random, so that the initiators of equal priority are ordered independently of the mesh.
    pub tiebreaker: u32,
}

pub(super) struct AttemptLink {
    pub peer: SiteId,
    sent_at: Instant,
    retransmit_at: Option<Instant>,
    retransmission_count: u32,
    pub failed_at: Option<Instant>,
}

pub(super) struct Attempt {
    pub id: AttemptId,
    pub input: Lanes,
    pub epoch: Epoch<LANE_COUNT>,
    pub links: Vec<AttemptLink>,
    join_timeout: Option<Instant>,
    is_gathered: bool,
}

pub(super) fn encode_message(
    attempt: AttemptId,
    needs_reply: bool,
    message: &EpochMessage,
) -> ClearingMessage {
    let mut bytes = Vec::new();
    message.encode(LaneWidth::Bits64, LANE_COUNT, &mut bytes);
    ClearingMessage {
        attempt,
        needs_reply,
        body: ClearingBody::Epoch(bytes),
    }
}

pub(super) fn decode_message(mut bytes: &[u8]) -> Option<EpochMessage> {
    Message::decode(LaneWidth::Bits64, LANE_COUNT, &mut bytes)
}

impl Attempt {
    /// `peers` lists each neighbor and whether its link may carry a flow.
    pub fn new(
        now: Instant,
        id: AttemptId,
        (input, peers): (Lanes, Vec<(SiteId, bool)>),
        is_initiator: bool,
        settings: Settings<LANE_COUNT>,
        rng: &mut impl Rng,
    ) -> Self {
        let usable_links: Vec<_> = peers.iter().map(|(_, is_usable)| *is_usable).collect();
        let links = peers.into_iter().map(|(peer, _)| AttemptLink {
            peer,
            sent_at: now,
            retransmit_at: None,
            retransmission_count: 0,
            failed_at: None,
        });
        Self {
            id,
            input,
            epoch: Epoch::new(settings, input.into(), &usable_links, is_initiator, rng),
            links: links.collect(),
            join_timeout: Some(now + JOIN_TIMEOUT),
            is_gathered: false,
        }
    }

    pub fn find_link_index(&self, peer: SiteId) -> Option<usize> {
        self.links.iter().position(|link| link.peer == peer)
    }

    pub fn is_link_counted(&self, index: usize) -> bool {
        self.epoch.get_net_transfer(index).is_some()
    }

    pub fn is_gathered(&self) -> bool {
        self.is_gathered
    }

    pub fn handle_link_failure(&mut self, deadline: Instant, index: usize, rng: &mut impl Rng) {
        self.epoch.handle_link_failure(index, rng);
        if self.is_link_counted(index) {
            self.links[index].failed_at.get_or_insert(deadline);
        }
    }

    /// Also ends the backoff, because the link's failure explains the missing replies.
    pub fn handle_link_recovery(&mut self, index: usize) {
        let link = &mut self.links[index];
        (link.failed_at, link.retransmission_count) = (None, 0);
    }

    /// Whether a route, a child's mass or the totals are still to arrive on the link.
    fn is_waiting_for_peer(&self, index: usize) -> bool {
        match (self.is_gathered, self.epoch.is_counted()) {
            (true, _) => self.epoch.get_parent() == Some(index),
            (false, true) => self.epoch.is_child(index) && self.epoch.get_total().is_none(),
            (false, false) => self.is_link_counted(index),
        }
    }

    /// The time from which this site gives the attempt up, because a failed link blocks it.
    ///
    /// Before the site has gathered, that is safe at once: without its mass the attempt cannot finish
    /// anywhere.
    pub fn get_restart_time(&self) -> Option<Instant> {
        let get_time = |(index, link): (usize, &AttemptLink)| {
            let failed_at = link.failed_at?;
            if self.is_gathered {
                (self.epoch.get_parent() == Some(index)).then_some(failed_at + TOTALS_TIMEOUT)
            } else {
                (self.epoch.is_awaiting_reply(index) || self.epoch.is_child(index))
                    .then_some(failed_at)
            }
        };
        self.links.iter().enumerate().filter_map(get_time).min()
    }

    /// Whether every link is cancelled although this site has no route to the initiator.
    pub fn is_orphaned(&self) -> bool {
        !self.epoch.is_counted() && !(0..self.links.len()).any(|index| self.is_link_counted(index))
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let retransmissions = self.links.iter().filter_map(|link| link.retransmit_at);
        (retransmissions
            .chain(self.join_timeout)
            .chain(self.get_restart_time()))
        .min()
    }

    /// Collects the messages that are due. A link for which `is_blocked` holds sends none yet.
    pub fn poll_messages(
        &mut self,
        now: Instant,
        is_blocked: impl Fn(SiteId) -> bool,
        rng: &mut impl Rng,
        messages: &mut Vec<(SiteId, ClearingMessage)>,
    ) {
        if self.join_timeout.take_if(|time| now >= *time).is_some() {
            for index in 0..self.links.len() {
                if !self.epoch.has_peer_joined(index) {
                    self.epoch.handle_link_failure(index, rng);
                }
            }
        }
        for index in 0..self.links.len() {
            let timeout = if self.epoch.is_awaiting_reply(index) {
                Some(RETRANSMISSION_TIMEOUT)
            } else {
                self.is_waiting_for_peer(index).then_some(PROBE_INTERVAL)
            };
            let link = &mut self.links[index];
            // The timeout grows, so that an overloaded mesh is not loaded further.
            let get_deadline = |link: &AttemptLink| {
                let factor = link.retransmission_count.clamp(1, MAX_BACKOFF_FACTOR);
                timeout.map(|timeout| link.sent_at + timeout * factor)
            };
            let needs_reply = get_deadline(link).is_some_and(|time| now >= time)
                && self.epoch.get_unsent_links() & 1 << index == 0;
            if is_blocked(link.peer) {
                link.retransmit_at = None;
                continue;
            }
            if needs_reply {
                self.epoch.repeat_message(index);
            }
            if let Some(message) = self.epoch.poll_message(index) {
                self.is_gathered |=
                    matches!(message, Message::Transfer { stage, .. } if stage == GATHER_STAGE);
                messages.push((link.peer, encode_message(self.id, needs_reply, &message)));
                link.sent_at = now;
                link.retransmission_count = if needs_reply {
                    link.retransmission_count + 1
                } else {
                    0
                };
            }
            link.retransmit_at = get_deadline(link);
        }
    }
}
