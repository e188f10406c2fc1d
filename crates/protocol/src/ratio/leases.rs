//! The leases that a node derives from the instances of `diffuse`.
//!
//! Balancing flows cancel only while every counted site delivers, and new totals take up to two periods.
//! So each node watches its counted peers, and a loss makes the whole fleet stop balancing at one exchange.
//!
//! The invariant: a quick switch only ever leads to a lease without balancing flows. Under such a lease,
//! any subset of the sites delivers between zero and the command.
//!
//! A fleet that does not balance and has no new totals falls back on the epochs' exact ones, without balancing.

use super::diffusion::EXCHANGE_INTERVAL;
use crate::context::Context;
use crate::wire::mix::Continuity;
use nexbridge_dispatch::Lease;
use nexbridge_types::Instant;

/// A peer is lost after this many exchanges without its confirmation. A shorter stall keeps its leases.
const LOSS_EXCHANGE_COUNT: u8 = 8;
/// The exchanges in which the report of a loss crosses the mesh. With `LOSS_EXCHANGE_COUNT` and the gap
/// between two instances, balancing stops at most 2.5 s after a fault, of the 3 s that P1 allows.
const STOP_DELAY_EXCHANGE_COUNT: u8 = 4;
/// The first veto renews the lease. The second renews it without its outdated flows, and the third lets it end
/// once the epochs' leases have replaced it.
const MAX_RENEWAL_COUNT: u8 = 2;

#[derive(Clone, Copy)]
struct AdoptedLease {
    lease: Lease,
    has_quorum: bool,
    is_balancing: bool,
    renewal_count: u8,
    /// The links whose peers the totals count.
    counted_links: u64,
}

#[derive(Default)]
pub struct DiffusedLeases {
    current: Option<AdoptedLease>,
    /// What a veto of the newest finished instance renews.
    previous: Option<AdoptedLease>,
    /// What this node knows and sends during the open instance.
    continuity: Continuity,
    /// As of the start of the open instance.
    has_quorum: bool,
    /// Whether a veto of the newest finished instance starts the fallback. That of an island does not, because the
    /// sites to which it returns may follow totals that omit it.
    may_fall_back: bool,
    /// Per link, the exchanges since its peer last confirmed that it takes part.
    silent_exchange_counts: Vec<u8>,
}

impl DiffusedLeases {
    pub fn get_continuity(&self) -> Continuity {
        self.continuity
    }

    pub fn get_previous_lease(&self) -> Option<Lease> {
        self.previous.map(|previous| previous.lease)
    }

    /// `has_quorum` tells whether the instance's lease will hold the command.
    pub fn start_instance(&mut self, has_quorum: bool, link_count: usize) {
        self.has_quorum = has_quorum;
        self.silent_exchange_counts.resize(link_count, 0);
        self.continuity = match self.current {
            Some(current) if current.is_balancing && current.has_quorum == has_quorum => {
                Continuity::SenderBalances
            }
            _ => Continuity::Unknown,
        };
    }

    pub fn handle_exchange(&mut self, context: &mut Context, exchange_index: u8) {
        let watched_links = self.get_watched_links();
        let mut has_lost_peer = false;
        for (link_index, count) in self.silent_exchange_counts.iter_mut().enumerate() {
            *count = count.saturating_add(1);
            has_lost_peer |= *count >= LOSS_EXCHANGE_COUNT
                && watched_links & 1 << link_index != 0
                && !context.peers[link_index].is_gateway();
        }
        if has_lost_peer {
            self.continuity = Continuity::stop_at(exchange_index + STOP_DELAY_EXCHANGE_COUNT);
            self.apply_stop(context);
        }
    }

    /// A counted peer that has restarted or dropped its leases may be sending again, but delivers nothing.
    pub fn record_confirmation(&mut self, link_index: usize, continuity: Continuity) {
        if continuity == Continuity::SenderBalances
            || self.get_watched_links() & 1 << link_index == 0
        {
            self.silent_exchange_counts[link_index] = 0;
        }
    }

    fn get_watched_links(&self) -> u64 {
        (self.current)
            .filter(|_| self.continuity == Continuity::SenderBalances)
            .map_or(0, |current| current.counted_links)
    }

    /// Takes a peer's state in the open instance. Returns whether the node must pass its own on at once.
    pub fn handle_continuity(&mut self, context: &mut Context, continuity: Continuity) -> bool {
        let learned = match continuity {
            Continuity::SenderBalances => Continuity::FleetBalances,
            other => other,
        };
        if learned <= self.continuity {
            return false;
        }
        self.continuity = learned;
        self.apply_stop(context);
        learned.get_stop_exchange().is_some()
    }

    fn apply_stop(&mut self, context: &mut Context) {
        let Some((current, exchange_index)) =
            (self.current.as_mut()).zip(self.continuity.get_stop_exchange())
        else {
            return;
        };
        current.is_balancing = false;
        let started_at = current.lease.times.start;
        let mut lease = (current.lease.remove_balancing())
            .with_start(started_at + EXCHANGE_INTERVAL * exchange_index.into(), true);
        lease.announced_at = list_lease_keys(started_at)[2];
        context.command.handle_diffused_lease(context.now, lease);
    }

    /// Ends the open instance. Either [`Self::adopt_lease`] or [`Self::apply_veto`] follows, or both.
    pub fn finish_instance(&mut self) {
        self.previous = self.current.take();
        self.may_fall_back = self.has_quorum
            && !matches!(
                self.continuity,
                Continuity::FleetBalances | Continuity::SenderBalances
            );
    }

    pub fn adopt_lease(
        &mut self,
        context: &mut Context,
        lease: Lease,
        has_quorum: bool,
        counted_links: u64,
    ) {
        context.command.end_fallback(lease.times.start);
        let is_balancing = self.continuity.get_stop_exchange().is_none();
        let adopted = AdoptedLease {
            lease: lease.with_start(
                lease.times.start,
                !is_balancing || self.continuity == Continuity::Unknown,
            ),
            has_quorum,
            is_balancing,
            renewal_count: 0,
            counted_links,
        };
        self.start_lease(context, adopted);
    }

    /// Replaces the leases of the instance that ended at `ended_at` with a renewal of the previous one.
    pub fn apply_veto(&mut self, context: &mut Context, ended_at: Instant) {
        context.counters.vetoed_instances += 1;
        self.current = None;
        if let Some(controller) = &mut context.command.controller {
            for announced_at in list_lease_keys(ended_at) {
                controller.retract_lease(announced_at);
            }
        }
        context.command.request_write(context.now);
        // The epochs' totals are newer than those of a renewal.
        if self.may_fall_back && context.command.start_fallback(context.now, ended_at) {
            return;
        }
        let Some(previous) =
            (self.previous).filter(|lease| lease.renewal_count < MAX_RENEWAL_COUNT)
        else {
            return;
        };
        let is_balancing = previous.is_balancing && previous.renewal_count == 0;
        let Lease {
            timing,
            totals,
            offer,
            gateways,
            ..
        } = previous.lease;
        let renewal = AdoptedLease {
            lease: Lease {
                gateways,
                ..Lease::new(ended_at, timing, totals, offer).with_start(ended_at, !is_balancing)
            },
            is_balancing,
            renewal_count: previous.renewal_count + 1,
            ..previous
        };
        self.start_lease(context, renewal);
    }

    /// The same during the next instance, whose stop then applies to the renewal.
    pub fn apply_late_veto(&mut self, context: &mut Context, ended_at: Instant) {
        self.apply_veto(context, ended_at);
        self.apply_stop(context);
    }

    /// Follows the epochs' leases from `announced_at`. No renewal or stop of a diffused lease may supersede them.
    pub fn replace_with_fallback(&mut self, context: &mut Context, announced_at: Instant) {
        self.previous = None;
        if let Some(current) = self.current.take()
            && let Some(controller) = &mut context.command.controller
        {
            let keys = list_lease_keys(current.lease.times.start).into_iter();
            (keys.filter(|key| *key >= announced_at)).for_each(|key| controller.retract_lease(key));
        }
        context.command.start_fallback(context.now, announced_at);
    }

    fn start_lease(&mut self, context: &mut Context, adopted: AdoptedLease) {
        self.current = Some(adopted);
        let mut lease = adopted.lease;
        if lease.is_switch() {
            (context.command).handle_diffused_lease(context.now, lease.remove_balancing());
            lease.announced_at = list_lease_keys(lease.times.start)[1];
            lease = lease.with_start(lease.times.start + lease.times.ramp_duration, false);
        }
        if adopted.is_balancing {
            context.command.handle_diffused_lease(context.now, lease);
        }
    }
}

/// Returns the `announced_at` that orders and identifies each lease of the instance that ended at `ended_at`:
/// the first one, the one that resumes balancing, and the one that stops it.
fn list_lease_keys(ended_at: Instant) -> [Instant; 3] {
    [0, 1, 2].map(|index| Instant(ended_at.0 + index))
}
