//! Decides who starts epochs.
//!
//! A node follows the initiator with the best priority whose epochs keep arriving. When they stop, it
//! accepts any other initiator, and after a further delay it starts a term of its own. Gateways wait
//! least; a site takes over only in a component without one. A gateway also takes over from an initiator whose totals are
//! overdue.

use crate::wire::announcement::{EpochId, Rank, Statement, Suspicion};
use nexbridge_dispatch::LeaseTiming;
use nexbridge_types::{FleetParameters, Instant, NodeId};
use rand::Rng;
use std::cmp::Reverse;
use std::ops::Range;
use std::time::Duration;

/// The least time by which the next epoch may be late before other initiators are accepted.
const MIN_STALE_MARGIN: Duration = Duration::from_millis(150);
/// Delays from then until a takeover, as multiples of the margin. The range keeps most sites from
/// starting a term before they hear of another.
const GATEWAY_TAKEOVER_DELAY: f64 = 0.2;
const SITE_TAKEOVER_DELAY: Range<f64> = 1.3..2.6;
/// Limits how far an urgent result can hasten the next epoch.
pub const MAX_EPOCHS_PER_PERIOD: u32 = 8;

/// The lower one wins when two terms meet. Only a term can renew its own leases, so the one on which
/// more depends continues.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Priority {
    is_site_term: bool,
    is_total_overdue: bool,
    lacks_majority: bool,
    site_count: Reverse<u32>,
    rank: Rank,
}

impl Priority {
    pub fn new(rank: Rank, statement: &Statement, parameters: &FleetParameters) -> Self {
        let result = statement.get_lease().map(|lease| lease.result);
        Self {
            is_site_term: !rank.is_gateway_term(),
            is_total_overdue: matches!(statement.suspicion, Suspicion::OverdueTotal(_)),
            lacks_majority: !result
                .is_some_and(|result| result.gateways.is_majority_of(parameters.gateways)),
            site_count: Reverse(result.map_or(0, |result| result.totals.get_site_count())),
            rank,
        }
    }
}

pub struct Election {
    id: NodeId,
    /// That of the newest epoch that the node has followed or started.
    current: Option<Priority>,
    /// The newest epoch of this node's own term, while it is the initiator.
    own_epoch: Option<EpochId>,
    /// From when a worse initiator is accepted.
    stale_at: Instant,
    /// When the node has first tested its links because another initiator's epoch was overdue.
    overdue_at: Instant,
    /// A follower tests its links once its epoch is overdue, so that after a partition they time out during the
    /// election, not after it.
    probe_at: Option<Instant>,
    /// The period in which an epoch may start ahead of the regular one.
    urgent_starts: Range<Instant>,
    /// When this node starts its next epoch, unless another initiator's arrives first.
    start_at: Instant,
    /// The next renewal of the sites' revert timers, in this node's term. A regular announcement follows it at once,
    /// so a site that answers has made it.
    renewal_at: Option<Instant>,
}

impl Election {
    pub fn new(now: Instant, id: NodeId, period: Duration) -> Self {
        Self {
            id,
            current: None,
            own_epoch: None,
            stale_at: now,
            overdue_at: now,
            probe_at: None,
            urgent_starts: now..now,
            start_at: now + period * 2,
            renewal_at: None,
        }
    }

    /// `None` unless this node is the initiator.
    pub fn get_own_rank(&self) -> Option<Rank> {
        self.own_epoch.map(|id| id.rank)
    }

    /// Returns the term that the node follows or leads.
    pub fn get_current_rank(&self) -> Option<Rank> {
        self.current.map(|priority| priority.rank)
    }

    /// Whether this node is the initiator, and its newest announcement has asked the other gateways to take over.
    pub fn has_announced_overdue_total(&self) -> bool {
        self.own_epoch.is_some() && (self.current).is_some_and(|own| own.is_total_overdue)
    }

    fn get_live_priority(&self, now: Instant) -> Option<Priority> {
        self.current
            .filter(|_| self.own_epoch.is_some() || now < self.stale_at)
    }

    /// Whether the node would follow a new epoch with `priority`.
    pub fn accepts_priority(&self, now: Instant, priority: Priority) -> bool {
        (self.get_live_priority(now))
            .is_none_or(|current| priority.rank == current.rank || priority < current)
    }

    pub fn poll_timeout(&self) -> Instant {
        (self.probe_at).map_or(self.start_at, |time| time.min(self.start_at))
    }

    pub fn poll_probe(&mut self, now: Instant) -> bool {
        self.probe_at.take_if(|time| now >= *time).is_some()
    }

    pub fn get_overdue_time(&self) -> Instant {
        self.overdue_at
    }

    /// Takes the next renewal of the previous term, whose grid the new one continues.
    pub fn start_term(&mut self, renewal_at: Option<Instant>) {
        self.renewal_at = renewal_at;
    }

    /// Returns the renewal after the one that an announcement confirms which is sent `now`.
    pub fn plan_renewal(&mut self, now: Instant, period: Duration) -> Instant {
        let renewal_at = self.renewal_at.get_or_insert(now);
        while *renewal_at <= now {
            *renewal_at += period;
        }
        *renewal_at
    }

    /// Takes another initiator's epoch. The margin grows with `reply_timeout` and with the latency, so
    /// that slow links or an overloaded host do not cause elections.
    pub fn follow_epoch(
        &mut self,
        now: Instant,
        priority: Priority,
        timing: LeaseTiming,
        reply_timeout: Duration,
        rng: &mut impl Rng,
    ) {
        // The renewal by the first or second gateway must reach the sites before their lease ends.
        let slack = (timing.get_length() - timing.period - timing.get_lead())
            .saturating_sub(reply_timeout / 2);
        let margin = (reply_timeout * 2)
            .min(slack.div_f64(1.0 + 2.0 * GATEWAY_TAKEOVER_DELAY))
            .max(reply_timeout)
            .max(timing.latency / 4)
            .max(MIN_STALE_MARGIN);
        self.current = Some(priority);
        self.own_epoch = None;
        self.stale_at = now + timing.period + margin;
        // A gateway then knows by its first announcement whether it hears a majority.
        self.overdue_at = self.stale_at - margin / 2 * u32::from(self.id.is_gateway());
        self.probe_at = Some(self.overdue_at);
        self.start_at = match self.id.get_gateway_index() {
            Some(_) if priority.is_site_term => now,
            // A fixed order could alternate between two gateways that both get no totals.
            Some(_) if priority.is_total_overdue => now + timing.period.mul_f64(rng.random()) / 2,
            Some(index) => {
                self.stale_at + margin.mul_f64(GATEWAY_TAKEOVER_DELAY * f64::from(index + 1))
            }
            None => self.stale_at + margin.mul_f64(rng.random_range(SITE_TAKEOVER_DELAY)),
        };
    }

    pub fn is_start_due(&self, now: Instant) -> bool {
        now >= self.start_at
    }

    /// Returns the id of this node's next epoch. A sequence of 0 starts a new term.
    pub fn draw_next_id(&self, rng: &mut impl Rng) -> EpochId {
        let next = self.own_epoch.and_then(|id| {
            let sequence = id.sequence.checked_add(1)?;
            Some(EpochId { sequence, ..id })
        });
        next.unwrap_or_else(|| EpochId {
            rank: Rank::new(self.id, rng.random()),
            sequence: 0,
        })
    }

    pub fn start_epoch(&mut self, now: Instant, id: EpochId, priority: Priority, period: Duration) {
        self.current = Some(priority);
        self.own_epoch = Some(id);
        self.probe_at = None;
        self.start_at = self.renewal_at.unwrap_or(now + period);
        // Announcements that are closer overtake each other. A site would then report its share of an older lease.
        let gap = period / MAX_EPOCHS_PER_PERIOD;
        self.urgent_starts = now + gap..self.start_at - gap;
    }

    /// Starts the next epoch at `time` if that is earlier than planned, or as soon after as allowed.
    pub fn hasten_start(&mut self, time: Instant) {
        let time = time.max(self.urgent_starts.start);
        if time < self.urgent_starts.end {
            self.start_at = self.start_at.min(time);
        }
    }

    /// Stops initiating and listens first, so that a node that returns does not displace a working initiator.
    pub fn wait_for_initiator(&mut self, now: Instant, period: Duration) {
        self.own_epoch = None;
        self.stale_at = now;
        self.start_at = now + period + MIN_STALE_MARGIN;
    }
}
