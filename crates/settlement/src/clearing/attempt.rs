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
        for (index, link) in self.links.iter_mut().enumerate() {
            let is_awaiting_reply = self.epoch.is_awaiting_reply(index);
            let is_overdue = link.retransmit_at.take_if(|time| now >= *time).is_some();
            if is_overdue && is_awaiting_reply {
                self.epoch.repeat_message(index);
            }
            if is_blocked(link.peer) {
                continue;
            }
            if let Some(message) = self.epoch.poll_message(index) {
                self.is_gathered |=
                    matches!(message, Message::Transfer { stage, .. } if stage == GATHER_STAGE);
                let needs_reply = is_overdue && is_awaiting_reply;
                messages.push((link.peer, encode_message(self.id, needs_reply, &message)));
                // The timeout grows, so that an overloaded mesh is not loaded further.
                link.retransmission_count = if needs_reply {
                    link.retransmission_count + 1
                } else {
                    0
                };
                let factor = link.retransmission_count.clamp(1, MAX_BACKOFF_FACTOR);
                link.retransmit_at = Some(now + RETRANSMISSION_TIMEOUT * factor);
            }
            if !is_awaiting_reply {
                link.retransmit_at = None;
            }
        }
    }
}
