//! The epochs that a node has joined, so that none counts it twice.

use crate::wire::announcement::{EpochId, Rank};
use nexbridge_types::Instant;
use std::collections::VecDeque;
use std::time::Duration;

const TERM_COUNT: usize = 32;
/// Exceeds the drift between two clocks during the longest age that an announcement can state, and the
/// rounding of that age.
const CLOCK_DRIFT_MARGIN: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Participation {
    /// The epoch is later than all that the node has joined in its term.
    New,
    /// The node has joined a later epoch of the term, but not this one.
    Overtaken,
    /// The node has joined it, or it is too old to tell.
    Joined,
}

struct Term {
    rank: Rank,
    newest_sequence: u32,
    /// Bit `i` is set if `newest_sequence - i` was joined.
    joined: u64,
    joined_at: Instant,
}

pub struct TermHistory {
    /// Most recently joined first.
    terms: VecDeque<Term>,
    /// An epoch that started before this time may count this node without being in `terms`: an earlier
    /// process has joined it, or its term was evicted.
    complete_since: Instant,
}

impl TermHistory {
    pub fn new(now: Instant) -> Self {
        Self {
            terms: VecDeque::new(),
            complete_since: now,
        }
    }

    pub fn covers_start(&self, earliest_start: Instant) -> bool {
        earliest_start >= self.complete_since + CLOCK_DRIFT_MARGIN
    }

    pub fn get_participation(&self, id: EpochId) -> Participation {
        let term = self.terms.iter().find(|term| term.rank == id.rank);
        let lag = term.and_then(|term| term.newest_sequence.checked_sub(id.sequence));
        match term
            .zip(lag)
            .map(|(term, lag)| term.joined.checked_shr(lag))
        {
            None => Participation::New,
            Some(Some(joined)) if joined & 1 == 0 => Participation::Overtaken,
            Some(_) => Participation::Joined,
        }
    }

    pub fn record_epoch(&mut self, now: Instant, id: EpochId) {
        assert_ne!(self.get_participation(id), Participation::Joined);
        let index = self.terms.iter().position(|term| term.rank == id.rank);
        let (sequence, joined) = (index.and_then(|index| self.terms.remove(index)))
            .map_or((id.sequence, 0), |term| (term.newest_sequence, term.joined));
        if let Some(evicted) = self.terms.remove(TERM_COUNT - 1) {
            self.complete_since = evicted.joined_at;
        }
        let newest_sequence = sequence.max(id.sequence);
        self.terms.push_front(Term {
            rank: id.rank,
            newest_sequence,
            joined: joined.unbounded_shl(newest_sequence - sequence)
                | 1 << (newest_sequence - id.sequence),
            joined_at: now,
        });
    }
}
