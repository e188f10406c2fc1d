//! Decides who starts epochs and which epochs a node joins.
//!
//! A node follows the best-ranked initiator whose epochs keep arriving. When they stop, it accepts
//! any other initiator, and after a further delay it starts a term of its own. Gateways rank best
//! and wait least; a site takes over only in a component without one.

use crate::wire::announcement::{EpochId, Rank};
use nexbridge_types::{Instant, NodeId};
use rand::Rng;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// The least time by which the next epoch may be late before other initiators are accepted.
const MIN_STALE_MARGIN: Duration = Duration::from_millis(150);
/// Delays from then until a takeover, as multiples of the margin. The range keeps most sites from
/// starting a term before they hear of another.
const GATEWAY_TAKEOVER_DELAY: f64 = 0.2;
const SITE_TAKEOVER_DELAY: Range<f64> = 1.3..2.6;
/// Limits how far a change of membership can hasten the next epoch.
const MAX_EPOCHS_PER_PERIOD: u32 = 8;
const TERM_HISTORY_LENGTH: usize = 32;
/// Exceeds the drift between two clocks during the longest age that an announcement can state.
const CLOCK_DRIFT_MARGIN: Duration = Duration::from_millis(20);
const LOTTERY_BITS: u32 = 28;
const GATEWAY_CLASS: u32 = 0;
const ISOLATED_CLASS: u32 = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    Join,
    /// A later epoch of the current term has overtaken this one. The node may join it or decline it.
    Overtaken,
    /// The peer need not wait for this node.
    Decline,
    Ignore,
}

/// The epochs of one term that this node has joined.
struct Term {
    rank: Rank,
    newest_sequence: u32,
    /// Bit `i` is set if `newest_sequence - i` was joined.
    joined: u64,
    joined_at: Instant,
}

pub struct Election {
    id: NodeId,
    /// Most recently joined first.
    terms: VecDeque<Term>,
    /// An epoch that started before this time may count this node without being in `terms`: an earlier
    /// process has joined it, or its term was evicted.
    history_start: Instant,
    is_initiator: bool,
    /// From when a worse-ranked initiator is accepted.
    stale_at: Instant,
    /// Whether `poll_overdue_epoch` has yet to report `stale_at`.
    is_awaiting_epoch: bool,
    earliest_start_at: Instant,
    /// When this node starts its next epoch, unless another initiator's arrives first.
    start_at: Instant,
}

impl Election {
    pub fn new(now: Instant, id: NodeId, period: Duration) -> Self {
        Self {
            id,
            terms: VecDeque::new(),
            history_start: now,
            is_initiator: false,
            stale_at: now,
            is_awaiting_epoch: false,
            earliest_start_at: now,
            start_at: now + period * 2,
        }
    }

    pub fn is_initiator(&self) -> bool {
        self.is_initiator
    }

    pub fn get_current_rank(&self) -> Option<Rank> {
        self.terms.front().map(|term| term.rank)
    }

    pub fn poll_timeout(&self) -> Instant {
        if self.is_awaiting_epoch {
            self.start_at.min(self.stale_at)
        } else {
            self.start_at
        }
    }

    pub fn poll_overdue_epoch(&mut self, now: Instant) -> bool {
        now >= self.stale_at && std::mem::take(&mut self.is_awaiting_epoch)
    }

    /// Decides on an epoch that is not open at this node.
    pub fn admit_epoch(&self, now: Instant, id: EpochId, earliest_start: Instant) -> Admission {
        let predates_history = earliest_start < self.history_start + CLOCK_DRIFT_MARGIN;
        if let Some(term) = self.terms.iter().find(|term| term.rank == id.rank)
            && let Some(age) = term.newest_sequence.checked_sub(id.sequence)
        {
            let was_skipped = term
                .joined
                .checked_shr(age)
                .is_some_and(|joined| joined & 1 == 0);
            return if !was_skipped {
                Admission::Ignore
            } else if predates_history || self.get_current_rank() != Some(id.rank) {
                Admission::Decline
            } else {
                Admission::Overtaken
            };
        }
        let is_stale = !self.is_initiator && now >= self.stale_at;
        if !is_stale && self.get_current_rank().is_some_and(|rank| rank < id.rank) {
            Admission::Ignore
        } else if predates_history {
            Admission::Decline
        } else {
            Admission::Join
        }
    }

    /// Records that this node has joined another initiator's epoch. The margin grows with
    /// `reply_timeout`, so that slow links or an overloaded host do not cause elections.
    pub fn follow_epoch(
        &mut self,
        now: Instant,
        id: EpochId,
        period: Duration,
        reply_timeout: Duration,
        rng: &mut impl Rng,
    ) {
        self.record_epoch(now, id);
        let margin = (reply_timeout * 2).max(MIN_STALE_MARGIN);
        (self.is_initiator, self.stale_at) = (false, now + period + margin);
        self.is_awaiting_epoch = true;
        self.start_at = match self.id.get_gateway_index() {
            Some(_) if id.rank.0 >> LOTTERY_BITS != GATEWAY_CLASS => now,
            Some(index) => {
                self.stale_at + margin.mul_f64(GATEWAY_TAKEOVER_DELAY * f64::from(index + 1))
            }
            None => self.stale_at + margin.mul_f64(rng.random_range(SITE_TAKEOVER_DELAY)),
        };
    }

    /// Records that this node has joined an epoch that is [`Admission::Overtaken`].
    pub fn record_overtaken_epoch(&mut self, now: Instant, id: EpochId) {
        let term = &mut self.terms[0];
        term.joined |= 1 << (term.newest_sequence - id.sequence);
        term.joined_at = now;
    }

    /// Returns the id of an epoch that this node must start now.
    pub fn poll_start(
        &mut self,
        now: Instant,
        up_link_count: usize,
        period: Duration,
        rng: &mut impl Rng,
    ) -> Option<EpochId> {
        if now < self.start_at {
            return None;
        }
        let class = match up_link_count {
            0 => ISOLATED_CLASS,
            _ if self.id.is_gateway() => GATEWAY_CLASS,
            count => ISOLATED_CLASS - count.min(8) as u32,
        };
        let own_term = self.terms.front().filter(|_| self.is_initiator);
        let was_isolated =
            own_term.is_some_and(|term| term.rank.0 >> LOTTERY_BITS == ISOLATED_CLASS);
        if was_isolated && class != ISOLATED_CLASS {
            self.wait_for_initiator(now, period);
            return None;
        }
        let id = match own_term.filter(|_| was_isolated || class != ISOLATED_CLASS) {
            Some(term) if term.newest_sequence < u32::MAX => EpochId {
                rank: term.rank,
                sequence: term.newest_sequence + 1,
            },
            _ => EpochId {
                rank: Rank(class << LOTTERY_BITS | rng.random::<u32>() >> (32 - LOTTERY_BITS)),
                sequence: 0,
            },
        };
        self.record_epoch(now, id);
        self.earliest_start_at = now + period / MAX_EPOCHS_PER_PERIOD;
        self.is_awaiting_epoch = false;
        (self.is_initiator, self.start_at) = (true, now + period);
        Some(id)
    }

    /// Starts the next epoch at `time` if that is earlier than planned, or as soon after as allowed.
    pub fn hasten_start(&mut self, time: Instant) {
        self.start_at = self.start_at.min(self.earliest_start_at.max(time));
    }

    /// Stops initiating and listens first, so that a node that returns does not displace a working initiator.
    pub fn wait_for_initiator(&mut self, now: Instant, period: Duration) {
        (self.is_initiator, self.stale_at, self.start_at) =
            (false, now, now + period + MIN_STALE_MARGIN);
    }

    fn record_epoch(&mut self, now: Instant, id: EpochId) {
        let index = self.terms.iter().position(|term| term.rank == id.rank);
        let earlier = index.and_then(|index| self.terms.remove(index));
        let joined = earlier
            .and_then(|term| term.joined.checked_shl(id.sequence - term.newest_sequence))
            .unwrap_or(0);
        if let Some(evicted) = self.terms.remove(TERM_HISTORY_LENGTH - 1) {
            self.history_start = evicted.joined_at;
        }
        self.terms.push_front(Term {
            rank: id.rank,
            newest_sequence: id.sequence,
            joined: joined | 1,
            joined_at: now,
        });
    }
}
