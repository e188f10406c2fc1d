//! Runs one push-sum epoch per interval among the sites, and floods its totals.
//!
//! Any site may start an attempt, and the greatest [`AttemptId`] displaces the others. Normally
//! only the previous initiator starts one, because it has the shortest delay.

mod attempt;
mod correction;
mod fleet_sum;
mod lanes;
#[cfg(test)]
mod tests;

pub use attempt::AttemptId;
pub(crate) use correction::{Corrector, GatheredEpoch};
pub use fleet_sum::FleetSum;
pub use lanes::{LANE_COUNT, Lanes, Masks, build_epoch_settings};
pub(crate) use lanes::{Resolution, compute_cut_checksum};

use crate::wire::{ClearingBody, ClearingMessage, Message};
use crate::{Interval, Outcome, Schedule, SiteId};
use attempt::{Attempt, EpochMessage, RETRANSMISSION_TIMEOUT, decode_message, encode_message};
use lanes::Allocation;
use nexbridge_push_sum::Settings;
use nexbridge_types::{FleetParameters, Instant};
use rand::Rng;
use std::time::Duration;

/// Zero records that follow this timeout are still saved within 30 s.
const MIN_CLEARING_TIMEOUT_MS: u64 = 24_000;
/// An attempt crosses the mesh three times. This allows round trips of about 100 ms, with loss.
const CLEARING_TIMEOUT_MS_PER_HOP: u64 = 200;

/// From an interval's end until a site without totals carries its whole balance.
pub(crate) fn get_clearing_timeout_ms(parameters: &FleetParameters) -> u64 {
    (u64::from(parameters.site_diameter) * CLEARING_TIMEOUT_MS_PER_HOP).max(MIN_CLEARING_TIMEOUT_MS)
}

/// Returns the push-sum message in a payload of the settlement channel, for a link's key holder.
pub fn decode_epoch_message(payload: &[u8]) -> Option<(AttemptId, EpochMessage)> {
    match crate::decode(payload)? {
        Message::Clearing(ClearingMessage {
            attempt,
            body: ClearingBody::Epoch(bytes),
            ..
        }) => Some((attempt, decode_message(&bytes)?)),
        _ => None,
    }
}

/// Describes any payload of the settlement channel, in no stable format.
pub fn format_message(payload: &[u8]) -> Option<String> {
    crate::decode::<Message>(payload).map(|message| format!("{message:?}"))
}

/// How strong a claim a site has to start an interval's first attempt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    /// Any site, in case no other has started.
    Fallback,
    /// No offer will come from its parent in the dispatch tree, because their link lacks a write
    /// quorum or the parent has finished the interval.
    SubtreeRoot,
    /// No site is its parent in the dispatch tree. Every component of sites contains such a site.
    DispatchRoot,
    PreviousInitiator,
}

impl Role {
    /// The time from the interval's end to the start. Every site has read its meter after 1.25 s. An
    /// earlier start would wait for readings, and show a wiretap their times.
    pub fn get_start_delay(self, parameters: &FleetParameters) -> Duration {
        // On a long mesh the first offer arrives later. The delay stays within the interval.
        let crossing_ms = (get_clearing_timeout_ms(parameters) / 3)
            .min(Schedule::new(parameters).interval_ms * 2 / 3);
        Duration::from_millis(match self {
            Self::PreviousInitiator => 1_400,
            Self::DispatchRoot => 1_900,
            Self::SubtreeRoot => 2_600,
            Self::Fallback => crossing_ms.max(MIN_CLEARING_TIMEOUT_MS / 3),
        })
    }
}

/// What a site contributes to an attempt: its input, and per neighbor whether the link is usable.
pub(crate) type Contribution = (Lanes, Vec<(SiteId, bool)>);

/// The result of an interval's epoch at one site.
pub(crate) struct Decision {
    pub interval: Interval,
    pub outcome: Outcome,
    pub correction_wh: i64,
    /// Per neighbor, the energy for which this site is paid.
    pub flows_wh: Vec<(SiteId, i64)>,
}

/// The totals of the last finished attempt, kept until the neighbors have them.
struct Flood {
    attempt: AttemptId,
    resolution: Resolution,
    counted_peers: Vec<SiteId>,
    unacknowledged_peers: Vec<SiteId>,
    retransmit_at: Instant,
}

impl Flood {
    fn build_message(&self, needs_reply: bool) -> ClearingMessage {
        ClearingMessage {
            attempt: self.attempt,
            needs_reply,
            body: ClearingBody::Totals(self.resolution),
        }
    }
}

#[derive(Default)]
pub(crate) struct Clearing {
    attempt: Option<Attempt>,
    /// The totals of `attempt`, once they are known.
    resolution: Option<Resolution>,
    flood: Option<Flood>,
    /// The greatest attempt that this site has left. It never rejoins, because its mass is gone.
    abandoned: Option<AttemptId>,
    pub was_initiator: bool,
    pub messages: Vec<(SiteId, ClearingMessage)>,
}

impl Clearing {
    pub fn get_attempt_id(&self) -> Option<AttemptId> {
        self.attempt.as_ref().map(|attempt| attempt.id)
    }

    /// Whether `message` is an offer for an attempt that would displace the current one.
    pub fn is_invitation(&self, message: &ClearingMessage) -> bool {
        let ClearingBody::Epoch(bytes) = &message.body else {
            return false;
        };
        Some(message.attempt) > self.get_attempt_id().max(self.abandoned)
            && decode_message(bytes).is_some_and(|message| message.is_offer())
    }

    /// Returns the id with which this site starts an attempt at `interval`.
    pub fn build_attempt_id(
        &self,
        interval: Interval,
        role: Role,
        rng: &mut impl Rng,
    ) -> AttemptId {
        let previous = (self.get_attempt_id().max(self.abandoned))
            .filter(|previous| previous.interval == interval);
        AttemptId {
            interval,
            number: previous.map_or(0, |previous| previous.number.saturating_add(1)),
            priority: role as u8,
            tiebreaker: rng.random(),
        }
    }

    pub fn enter_attempt(
        &mut self,
        now: Instant,
        (id, is_initiator): (AttemptId, bool),
        contribution: Contribution,
        settings: Settings<LANE_COUNT>,
        rng: &mut impl Rng,
    ) {
        self.abandon_attempt();
        self.attempt = Some(Attempt::new(
            now,
            id,
            contribution,
            is_initiator,
            settings,
            rng,
        ));
    }

    pub fn abandon_attempt(&mut self) {
        self.abandoned = self
            .abandoned
            .max(self.attempt.take().map(|attempt| attempt.id));
        self.resolution = None;
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        peer: SiteId,
        message: &ClearingMessage,
        rng: &mut impl Rng,
    ) {
        let flood = (self.flood.as_mut()).filter(|flood| {
            flood.attempt == message.attempt && flood.counted_peers.contains(&peer)
        });
        let attempt = (self.attempt.as_mut())
            .and_then(|attempt| Some((attempt.find_link_index(peer)?, attempt)));
        match (&message.body, flood, attempt) {
            (body, Some(flood), _) => {
                if let ClearingBody::Totals(_) = body {
                    flood.unacknowledged_peers.retain(|id| *id != peer);
                }
                if message.needs_reply {
                    self.messages.push((peer, flood.build_message(false)));
                }
            }
            (ClearingBody::Totals(resolution), _, Some((index, attempt)))
                if attempt.id == message.attempt
                    && attempt.is_gathered()
                    && attempt.is_link_counted(index) =>
            {
                self.start_flood(now, *resolution, Some(peer));
            }
            (ClearingBody::Totals(_), ..) => {
                let mut reply = message.clone();
                if std::mem::take(&mut reply.needs_reply) {
                    self.messages.push((peer, reply));
                }
            }
            (ClearingBody::Epoch(bytes), _, attempt) => {
                let Some(body) = decode_message(bytes) else {
                    return;
                };
                match attempt {
                    Some((index, attempt)) if attempt.id == message.attempt => {
                        attempt.epoch.handle_message(index, &body, rng);
                        if body == EpochMessage::Cancel {
                            attempt.handle_link_failure(now, index, rng);
                        } else if message.needs_reply {
                            attempt.epoch.repeat_message(index);
                        }
                    }
                    // The peer will receive this site's offer for the greater attempt.
                    Some((index, attempt))
                        if attempt.id > message.attempt && attempt.is_link_counted(index) => {}
                    _ if body == EpochMessage::Cancel => {}
                    _ => {
                        let reply = encode_message(message.attempt, false, &EpochMessage::Cancel);
                        self.messages.push((peer, reply));
                    }
                }
            }
        }
    }

    pub fn handle_link_recovery(&mut self, peer: SiteId) {
        if let Some(attempt) = &mut self.attempt
            && let Some(index) = attempt.find_link_index(peer)
        {
            attempt.handle_link_recovery(index);
        }
    }

    /// Cancels the link, or if it is committed, takes it for lost unless it recovers by `deadline`.
    pub fn handle_link_failure(&mut self, deadline: Instant, peer: SiteId, rng: &mut impl Rng) {
        if let Some(flood) = &mut self.flood {
            flood.unacknowledged_peers.retain(|id| *id != peer);
        }
        if let Some(attempt) = &mut self.attempt
            && let Some(index) = attempt.find_link_index(peer)
        {
            attempt.handle_link_failure(deadline, index, rng);
        }
    }

    /// Whether this site must replace the current attempt with one of its own.
    pub fn needs_restart(&self, now: Instant) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| {
            attempt.get_restart_time().is_some_and(|time| now >= time)
                || (attempt.epoch.get_total()).is_some_and(|total| Lanes::from(total).check != 0)
        })
    }

    /// Queues the messages that are due, and returns the attempt once its totals are known.
    ///
    /// The initiator calls `resolve` with the interval and the totals until it returns a value.
    pub fn advance_attempt(
        &mut self,
        now: Instant,
        resolve: impl FnOnce(Interval, Lanes) -> Option<Resolution>,
        rng: &mut impl Rng,
    ) -> Option<FinishedAttempt> {
        if let Some(attempt) = &mut self.attempt {
            // A neighbor must not be drawn into a new attempt before it has the last totals.
            let unacknowledged = self.flood.as_ref().map(|flood| &flood.unacknowledged_peers);
            let is_blocked = |peer| unacknowledged.is_some_and(|peers| peers.contains(&peer));
            attempt.poll_messages(now, is_blocked, rng, &mut self.messages);
            let totals = attempt.epoch.get_total().map(Lanes::from);
            if let Some(totals) = totals.filter(|totals| totals.check == 0) {
                if let Some(resolution) = resolve(attempt.id.interval, totals) {
                    self.start_flood(now, resolution, None);
                }
            } else if attempt.is_orphaned() {
                self.abandon_attempt();
            }
        }
        if let Some(flood) = self
            .flood
            .as_mut()
            .filter(|flood| now >= flood.retransmit_at)
        {
            flood.retransmit_at = now + RETRANSMISSION_TIMEOUT;
            let peers = flood.unacknowledged_peers.iter();
            (self.messages).extend(peers.map(|peer| (*peer, flood.build_message(true))));
        }
        let (resolution, attempt) = (self.resolution.take()?, self.attempt.take()?);
        self.was_initiator = attempt.epoch.is_initiator() && resolution.totals.site_count > 1;
        self.abandoned = self.abandoned.max(Some(attempt.id));
        Some(FinishedAttempt {
            attempt,
            resolution,
        })
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let flood = (self.flood.as_ref()).filter(|flood| !flood.unacknowledged_peers.is_empty());
        let attempt_timeout = self.attempt.as_ref().and_then(Attempt::poll_timeout);
        (flood
            .map(|flood| flood.retransmit_at)
            .into_iter()
            .chain(attempt_timeout))
        .min()
    }

    /// Sends the totals on every counted link, so that a crash deprives no other site of them.
    fn start_flood(&mut self, now: Instant, resolution: Resolution, source: Option<SiteId>) {
        let Some(attempt) = &self.attempt else { return };
        let counted_links =
            (attempt.links.iter().enumerate()).filter(|(index, _)| attempt.is_link_counted(*index));
        let counted_peers: Vec<_> = counted_links.map(|(_, link)| link.peer).collect();
        let mut flood = Flood {
            attempt: attempt.id,
            resolution,
            unacknowledged_peers: counted_peers.clone(),
            counted_peers,
            retransmit_at: now + RETRANSMISSION_TIMEOUT,
        };
        let peers = flood.counted_peers.iter();
        (self.messages).extend(peers.map(|peer| (*peer, flood.build_message(false))));
        flood.unacknowledged_peers.retain(|id| Some(*id) != source);
        (self.resolution, self.flood) = (Some(resolution), Some(flood));
    }
}

pub(crate) struct FinishedAttempt {
    attempt: Attempt,
    resolution: Resolution,
}

impl FinishedAttempt {
    pub fn build_decision(&self, parameters: &FleetParameters) -> Decision {
        let (attempt, allocation) = (&self.attempt, Allocation::new(self.resolution, parameters));
        let flows_wh: Vec<_> = (attempt.links.iter().enumerate())
            .filter_map(|(index, link)| {
                let transfer = attempt.epoch.get_net_transfer(index)?;
                Some((link.peer, allocation.compute_flow_wh(&transfer.into())))
            })
            .collect();
        let cleared_wh = flows_wh.iter().map(|(_, flow_wh)| flow_wh).sum();
        Decision {
            interval: attempt.id.interval,
            outcome: allocation.build_outcome(cleared_wh),
            correction_wh: allocation.compute_correction_wh(&attempt.input, cleared_wh),
            flows_wh,
        }
    }
}
