//! A site's share of a cap on circulating power, from the results that it has heard.
//!
//! Each result with [`Topic::CIRCULATION`] splits the cap among the sites that it counts. A site takes the least of its
//! shares over a window of results, and nothing if it has missed one. The window reaches back beyond the oldest offer
//! under which any site may still deliver, so the windows of all such offers have a result in common. Their flows
//! therefore sum to at most the cap, whichever sites are lost or late: a share grows only after the others have shrunk.

use super::{Context, OpenEpochs, Rounds};
use crate::wire::announcement::{Basis, EpochId, Statement};
use nexbridge_dispatch::{CapShare, Flows, LeaseTiming, Topic};
use nexbridge_types::limit::{LimitKind, RELEASE_TIME};
use nexbridge_types::{FleetTime, Instant};
use std::collections::VecDeque;

/// Far more than a window has. Without new results, it bounds the memory.
const MAX_RECORD_COUNT: usize = 256;
/// A window may lack the announcements of this many periods, whose proof or whose predecessor is late.
const SLACK_PERIOD_COUNT: u32 = 3;
/// The previous term may go on renewing its last result for this many leases.
const RENEWED_LEASE_COUNT: u32 = 2;

/// What an announcement presumes that the site has heard.
#[derive(Clone, Copy)]
enum Predecessor {
    Announcement(EpochId),
    /// The last one of the previous term, if the initiator had any.
    Result(Option<EpochId>),
}

#[derive(Clone, Copy)]
struct LeasedResult {
    id: EpochId,
    /// When the sites have made its offers. `None` if this site has missed that.
    started_at: Option<Instant>,
    /// `None` for a result with another topic.
    share: Option<Flows>,
    is_counted: bool,
}

/// One announcement of a gateway.
struct Record {
    id: EpochId,
    announced_at: Instant,
    predecessor: Predecessor,
    result: Option<LeasedResult>,
    /// When no site delivers under an earlier result any more.
    released_at: Instant,
}

/// It is empty while the gateways announce no cap.
#[derive(Default)]
pub struct ShareWindow {
    /// By `announced_at`.
    records: VecDeque<Record>,
    /// As of the newest announcement of a gateway.
    share: Flows,
}

impl ShareWindow {
    fn insert_record(&mut self, mut record: Record) {
        let index =
            (self.records).partition_point(|other| other.announced_at <= record.announced_at);
        if let Some(previous) = self.records.range(..index).next_back() {
            record.released_at = record.released_at.max(previous.released_at);
        }
        self.records.insert(index, record);
        if self.records.len() > MAX_RECORD_COUNT {
            self.records.pop_front();
        }
    }

    fn confirm_results(&mut self, epochs: &OpenEpochs) {
        for result in (self.records.iter_mut()).filter_map(|record| record.result.as_mut()) {
            result.is_counted = result.is_counted || epochs.is_counted(result.id);
        }
    }

    fn has_heard(&self, predecessor: Predecessor) -> bool {
        self.records.iter().rev().any(|record| match predecessor {
            Predecessor::Announcement(id) => record.id == id,
            Predecessor::Result(id) => (record.result).is_some_and(|result| Some(result.id) == id),
        })
    }

    /// Returns the share for an offer in the epoch that has started at `now`, if the window is complete.
    fn compute_share(&mut self, now: Instant, timing: LeaseTiming) -> Option<Flows> {
        let slack = timing.period * SLACK_PERIOD_COUNT;
        let released = (self.records.iter()).take_while(|record| record.released_at <= now);
        let oldest_offer_at = released
            .filter_map(|record| record.result)
            .last()?
            .started_at?;
        let first_index = self.records.iter().rposition(|record| {
            record.announced_at + slack <= oldest_offer_at
                && record.result.is_some_and(|result| result.share.is_some())
        })?;
        self.records.drain(..first_index);
        let is_complete = |(index, record): &(usize, &Record)| {
            (*index == 0 || self.has_heard(record.predecessor))
                && (record.result).is_none_or(|result| result.share.is_none() || result.is_counted)
        };
        let count = (self.records.iter().enumerate().take_while(is_complete)).count();
        let window = self.records.range(..count);
        (window.clone().next_back()).filter(|newest| now <= newest.announced_at + slack)?;
        (window.filter_map(|record| record.result?.share)).reduce(Flows::min)
    }
}

impl Rounds {
    /// Returns the time by which limits start and end, if one is trusted.
    pub(super) fn get_trusted_time(&self, now: Instant) -> Option<FleetTime> {
        self.clock.get_stated_time(now)?.to_anchored_time()
    }

    /// Gives the controller its share for the epoch `id`, before it builds its offer.
    pub(super) fn update_cap_share(
        &mut self,
        context: &mut Context,
        id: EpochId,
        statement: &Statement,
        started_at: Instant,
    ) {
        if context.command.controller.is_none() {
            return;
        }
        let mut time = self.get_trusted_time(started_at);
        let mut announced_cap = None;
        if id.rank.is_gateway_term() {
            // All sites must agree on the epoch in which a timed limit starts or ends.
            time = statement.time.and_then(|stated| stated.to_anchored_time());
            announced_cap = statement.circulation_cap;
            if announced_cap.is_some() {
                self.record_announcement(context, id, statement, started_at);
            } else {
                self.shares = ShareWindow::default();
            }
        }
        let limits = &context.command.limits;
        let own_cap = limits.find_lowest(LimitKind::Circulating, time);
        let share = (own_cap.into_iter().chain(announced_cap).min()).map(|cap| CapShare {
            cap,
            fractions: self.shares.share,
            is_stored: own_cap == Some(cap) && limits.is_stored,
        });
        if let Some(controller) = &mut context.command.controller {
            controller.set_cap_share(share);
        }
    }

    fn record_announcement(
        &mut self,
        context: &Context,
        id: EpochId,
        statement: &Statement,
        announced_at: Instant,
    ) {
        let (lease, timing) = (
            statement.get_lease(),
            statement.get_timing(context.parameters),
        );
        let has_quorum = lease.is_some_and(|lease| {
            (context.command.flood).has_quorum(
                context.now,
                lease.result.gateways,
                context.parameters,
            )
        });
        let result = lease.map(|lease| {
            let id = EpochId {
                sequence: lease.result.sequence,
                ..id
            };
            let (totals, epoch) = (lease.result.totals, self.epochs.find_mut(id));
            let share = epoch.as_ref().and_then(|epoch| {
                let cap = epoch.announcement.statement.circulation_cap?;
                has_quorum.then(|| totals.compute_cap_share(&epoch.offer, cap))
            });
            LeasedResult {
                id,
                started_at: epoch.map(|epoch| epoch.started_at),
                share: (totals.topic == Topic::CIRCULATION).then(|| share.unwrap_or_default()),
                is_counted: false,
            }
        });
        let mut length = (lease.map(|lease| lease.times.end.into())).unwrap_or(timing.get_length());
        let predecessor = match (id.sequence.checked_sub(1), statement.basis) {
            (Some(sequence), _) => Predecessor::Announcement(EpochId { sequence, ..id }),
            (None, basis) => {
                length += timing.get_length() * RENEWED_LEASE_COUNT;
                Predecessor::Result(match basis {
                    Basis::Inherited { result_id, .. } => Some(result_id),
                    Basis::None | Basis::Lease(_) => None,
                })
            }
        };
        let window = &mut self.shares;
        window.insert_record(Record {
            id,
            announced_at,
            predecessor,
            result,
            released_at: announced_at + length + RELEASE_TIME,
        });
        window.confirm_results(&self.epochs);
        window.share = (window.compute_share(announced_at, timing)).unwrap_or_default();
    }
}
