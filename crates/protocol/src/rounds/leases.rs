//! The path of a lease from an announcement to the node's command.

use super::{Context, EpochTapEvent, Rounds, holds_lease_of_term};
use crate::command::LeaseOrigin;
use crate::wire::announcement::{Announcement, Basis, EpochId, Rank};
use crate::wire::result::EpochResult;
use nexbridge_dispatch::{Lease, Offer};
use nexbridge_types::{GatewaySet, Instant, RoundReport};

const MAX_PENDING_COUNT: usize = 8;
const MAX_DIGEST_COUNT: usize = 8;

/// The lease of a joined epoch, before it is known whether its result counts this node.
#[derive(Clone, Copy)]
pub struct PendingLease {
    origin: LeaseOrigin,
    lease: Lease,
    result: EpochResult,
}

/// The newest lease of a gateway that a node has heard, whether or not it follows that lease.
#[derive(Clone, Copy)]
pub struct HeardLease {
    /// The epoch that has announced it.
    id: EpochId,
    result_id: EpochId,
    announced_at: Instant,
    site_count: u32,
}

impl Rounds {
    /// Takes the announcement of the epoch `id`, before the node builds its offer for it.
    pub(super) fn receive_lease(
        &mut self,
        context: &mut Context,
        id: EpochId,
        announcement: &Announcement,
        announced_at: Instant,
    ) {
        let (statement, parameters) = (&announcement.statement, context.parameters);
        if let Basis::Inherited {
            result_id,
            renewed_end: Some(end),
        } = statement.basis
            && id.rank.is_gateway_term()
            && holds_lease_of_term(context, result_id.rank)
        {
            (context.command).handle_zone_query(announced_at, statement.zones.as_ref());
            (context.command).extend_lease(context.now, announced_at + end.into());
        }
        let Some((result_id, announced)) =
            announcement.get_result_id(id).zip(statement.get_lease())
        else {
            return;
        };
        let timing = statement.get_timing(parameters);
        // A site that has stopped does not resume under a lease that later announcements may have ended.
        if context.now - announced_at > timing.period.max(timing.get_regular_lead())
            && !holds_lease_of_term(context, id.rank)
            && (self.epochs.find_mut(result_id)).is_some_and(|epoch| epoch.offer.is_in_service())
        {
            return;
        }
        let gateways = if id.rank.is_gateway_term() {
            announced.result.gateways
        } else {
            GatewaySet::default()
        };
        let mut pending = PendingLease {
            origin: LeaseOrigin {
                result_id,
                initiator: statement.initiator,
                membership_digest: announced.result.membership_digest,
                summed_at: (self.epochs.find_mut(result_id))
                    .map_or(announced_at, |epoch| epoch.started_at),
            },
            result: announced.result,
            lease: Lease {
                announced_at,
                times: announced.decode_times(announced_at, timing.period),
                timing,
                totals: announced.result.totals,
                offer: Offer::EMPTY,
                holds: announced.decode_holds(announced_at),
                own_hold: None,
                gateways,
                holds_command: (context.command.flood).has_quorum(
                    context.now,
                    gateways,
                    parameters,
                ),
            },
        };
        if pending.lease.holds_command {
            (context.command).handle_zone_query(announced_at, statement.zones.as_ref());
        }
        self.close_gap(context, id, &mut pending);
        self.apply_unproven_takeover(context);
        // The proof that crosses the links takes longer, and a burst of loss can hold it up.
        let result = announced.result;
        let follows_basis =
            (self.epochs.find_mut(result_id)).is_some_and(|epoch| epoch.follows_basis);
        let is_implied = result.keeps_basis && follows_basis
            || self.counted_digests.contains(&result.membership_digest);
        let is_counted = match self.id.get_gateway_index() {
            Some(index) => result.gateways.contains_index(index),
            None => is_implied,
        };
        if is_counted {
            self.epochs.confirm(result_id);
        }
        let keeps_island_lease = self.keeps_island_lease(context, &pending);
        if id.rank.is_gateway_term()
            && (self.heard_lease).is_none_or(|heard| heard.announced_at < announced_at)
        {
            self.heard_lease = Some(HeardLease {
                id,
                result_id,
                announced_at,
                site_count: result.totals.get_site_count(),
            });
        }
        if !self.adopt_lease(context, pending) {
            if !keeps_island_lease && !self.expects_proof(result_id) {
                (context.command).handle_lease(context.now, pending.origin, pending.lease, None);
            }
            self.pending_leases.truncate(MAX_PENDING_COUNT - 1);
            self.pending_leases.push_front(pending);
        }
    }

    /// Whether `result` has fewer sites than the previous lease of its term `rank`, while the node still delivers. It may
    /// have started an island's term since, if it receives but cannot send.
    pub(super) fn has_fewer_sites(
        &self,
        context: &Context,
        rank: Rank,
        result: &EpochResult,
    ) -> bool {
        let held = (context.command.get_newest_lease()).filter(|held| context.now < held.get_end());
        let previous_count = held.and_then(|held| match self.heard_lease {
            _ if held.result_id.rank == rank => Some(held.get_site_count()),
            Some(heard) if heard.id.rank == rank => Some(heard.site_count),
            _ => None,
        });
        previous_count.is_some_and(|count| result.totals.get_site_count() < count)
    }

    /// Whether a site of a returning island ignores the lease of `pending`, which omits it. The island's sites hear different
    /// announcements first, so its balancing flows cancel only if they end with the island's own lease, or with
    /// the first result that has gained sites.
    fn keeps_island_lease(&self, context: &Context, pending: &PendingLease) -> bool {
        let (id, lease) = (pending.origin.result_id, &pending.lease);
        let has_gained_sites = pending.result.has_gained_sites
            || self.heard_lease.is_some_and(|heard| {
                heard.id.rank == id.rank
                    && lease.announced_at < heard.announced_at + lease.timing.get_length()
                    && heard.site_count < lease.totals.get_site_count()
            });
        !lease.is_switch()
            && !has_gained_sites
            && context.command.get_newest_lease().is_some_and(|held| {
                !held.has_quorum
                    && held.result_id.rank != id.rank
                    && lease.announced_at < held.get_end()
            })
    }

    /// Makes a site that has missed announcements rejoin the others. A regular `lease` presumes that the site
    /// delivers what the previous ones of its term have assigned, and its ramp would prolong any difference.
    fn close_gap(&mut self, context: &Context, id: EpochId, pending: &mut PendingLease) {
        let lease = &mut pending.lease;
        let Some((heard, held)) = self.heard_lease.zip(context.command.get_newest_lease()) else {
            return;
        };
        if lease.is_switch()
            || heard.id.rank != id.rank
            || heard.id.sequence >= id.sequence
            || !self.epochs.is_counted(heard.result_id)
        {
            return;
        }
        // A result of an epoch that the site has missed omits it, so it keeps its island's lease.
        if held.result_id.rank != id.rank
            && self.epochs.find_mut(pending.origin.result_id).is_none()
        {
            return;
        }
        let has_missed_takeover =
            heard.id.sequence + 1 < id.sequence && lease.totals.get_site_count() < heard.site_count;
        if held.result_id.rank != id.rank || held.get_end() <= context.now || has_missed_takeover {
            *lease = lease.with_start(lease.announced_at + lease.timing.get_lead(), true);
        }
        if context.now < held.get_end() {
            lease.times.start = lease.times.start.min(held.get_end());
        }
    }

    /// Whether the result `result_id` probably counts this node, which then keeps its previous lease until the
    /// proof arrives. Stopping would withhold its whole power. It waits for one announcement only.
    fn expects_proof(&mut self, result_id: EpochId) -> bool {
        self.pending_leases.is_empty()
            && (self.epochs.find_mut(result_id)).is_some_and(|epoch| epoch.engine.has_reported())
    }

    /// Returns the newest lease with this site's offer, if its result probably counts the site but the proof is late.
    pub(super) fn find_unproven_lease(&mut self, context: &Context) -> Option<Lease> {
        let announced_at = (context.command.get_newest_lease()).map(|held| held.announced_at);
        let pending = (self.pending_leases.front())
            .filter(|pending| announced_at <= Some(pending.lease.announced_at))?;
        let epoch = self.epochs.find_mut(pending.origin.result_id)?;
        epoch.engine.has_reported().then_some(Lease {
            offer: epoch.offer,
            ..pending.lease
        })
    }

    /// Ends the wait for a proof. If that result has lost sites, this one is then presumed to be among them.
    fn apply_unproven_takeover(&self, context: &mut Context) {
        if let Some(pending) = self.pending_leases.front()
            && let Some(held) = context.command.get_newest_lease()
            && pending.lease.totals.get_site_count() < held.get_site_count()
            && !self.keeps_island_lease(context, pending)
        {
            (context.command).handle_lease(context.now, pending.origin, pending.lease, None);
        }
    }

    /// The proof that a result counts this node may arrive after the lease.
    pub(super) fn review_pending_leases(&mut self, context: &mut Context) {
        let mut pending_leases = std::mem::take(&mut self.pending_leases);
        pending_leases.retain(|pending| {
            if self
                .counted_digests
                .contains(&pending.result.membership_digest)
                && !self.id.is_gateway()
            {
                self.epochs.confirm(pending.origin.result_id);
            }
            context.now < pending.lease.times.end && !self.adopt_lease(context, *pending)
        });
        self.pending_leases = pending_leases;
    }

    /// Returns whether the result is known to count this node.
    fn adopt_lease(&mut self, context: &mut Context, pending: PendingLease) -> bool {
        let PendingLease {
            origin,
            lease,
            result,
        } = pending;
        let result_id = origin.result_id;
        let is_counted = self.epochs.is_counted(result_id);
        let Some(epoch) = self.epochs.find_mut(result_id).filter(|_| is_counted) else {
            return false;
        };
        let parent_index = epoch.engine.get_parent().filter(|_| !epoch.is_detached);
        let initiator = epoch.announcement.statement.initiator;
        let report = RoundReport {
            fleet_time: self.clock.report_time(context.now),
            is_time_provisional: self.clock.lacks_anchor(),
            age: context.now - epoch.started_at,
            usual_age: epoch.announcement.statement.get_duration() + lease.timing.period,
            initiator: Some(initiator),
            is_manifest_current: initiator.is_gateway()
                && epoch.announcement.statement.manifest_revision <= context.parameters.revision,
            circulation_cap: epoch.announcement.statement.circulation_cap,
            zones: epoch.announcement.statement.get_zone_epoch(),
            parent: parent_index.map(|index| context.peers[index]),
            curve_source: result.source,
            ..RoundReport::default()
        };
        let lease = Lease {
            offer: epoch.offer,
            ..lease
        };
        let previous = context.command.get_newest_lease();
        if (context.command).handle_lease(context.now, origin, lease, Some(report)) {
            context.counters.results_adopted += 1;
            // The previous term must see that this site has left, even if it returns before being missed.
            if let Some(previous) = previous.filter(|held| held.result_id.rank != result_id.rank) {
                self.membership_tag = None;
                if previous.has_quorum {
                    (self.epochs).keep_displaced_offers(previous.result_id, previous.times.end);
                }
            }
            self.counted_digests
                .retain(|digest| *digest != result.membership_digest);
            self.counted_digests.truncate(MAX_DIGEST_COUNT - 1);
            self.counted_digests.push_front(result.membership_digest);
            if let Some(tap) = &mut self.epochs.tap {
                tap(EpochTapEvent::Adopted {
                    id: result_id,
                    initiator,
                    result,
                });
            }
            // Gathers up to this result end. The offers since the previous result stay, because a later
            // announcement may renew this one, and an overtaken one may lease the previous one.
            for epoch in self.epochs.iterate_attached() {
                epoch.is_detached =
                    epoch.id.rank == result_id.rank && epoch.id.sequence <= result_id.sequence;
            }
            let oldest_id = (previous.map(|previous| previous.result_id))
                .filter(|id| id.rank == result_id.rank)
                .unwrap_or(result_id);
            if result_id.rank.is_gateway_term() {
                self.epochs.close_before(context.now, oldest_id);
            } else {
                // A site's term may be a false alarm, after which a gateway's result still counts this node.
                self.epochs.retain(context.now, |epoch| {
                    epoch.id.rank != oldest_id.rank || epoch.id.sequence >= oldest_id.sequence
                });
            }
        }
        true
    }
}
