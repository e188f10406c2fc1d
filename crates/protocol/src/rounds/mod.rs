//! The stream of dispatch epochs: which ones a node joins, and with what input.
//!
//! The initiator starts an epoch once per period, whether or not earlier ones have finished. Its
//! announcement carries a lease of an earlier result, so results need no datagrams of their own.

mod bounded_queue;
mod early_offers;
mod election;
mod finished_epoch;
mod grid_readings;
mod history;
mod initiator;
mod issuer;
mod latency;
mod lateness;
mod leases;
mod loss;
mod loss_series;
mod losses;
mod metering;
mod open_epoch;
mod open_epochs;
mod probes;
mod progress;
mod ramp_down;
mod repetitions;
mod shares;
mod silences;
mod stalls;
mod sum_history;
mod terms;
#[cfg(test)]
mod tests;

pub use grid_readings::GridReadings;
pub use open_epochs::OpenEpochs;
pub use sum_history::{EpochSums, SumHistory, SumRecord};

use crate::context::Context;
use crate::fleet_clock::{ClockReading, FleetClock, Recency, SavedClock};
use crate::ratio::RatioConsensus;
use crate::wire::announcement::{Announcement, EpochId, Operation, Rank, Suspicion};
use crate::wire::frame::EpochFrame;
use crate::wire::lanes::{self, DispatchEpoch, Input};
use crate::wire::result::EpochResult;
use election::{Election, Priority};
use issuer::Issuer;
use lateness::{Arrival, LatenessDetector};
use leases::{HeardLease, PendingLease};
use loss_series::LossSeries;
use nexbridge_dispatch::{Controller, Offer, OfferRequest};
use nexbridge_push_sum::gather::GatherMessage;
use nexbridge_types::battery::RevertWindow;
use nexbridge_types::{
    FleetParameters, Instant, Nameplate, NodeId, Power, RoundReport, SUPPORTED_LEVELS, SecretKey,
};
use open_epoch::OpenEpoch;
use probes::Probes;
use progress::TermProgress;
use rand::Rng;
use repetitions::Repetitions;
use silences::Silences;
use stalls::{OwnStalls, TimeoutExtension};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use terms::{Participation, TermHistory};

/// What a simulator needs in order to recompute every result from the inputs. Two initiators may draw the same
/// rank, so only `id` and `initiator` together identify an epoch.
pub enum EpochTapEvent {
    Joined {
        id: EpochId,
        initiator: NodeId,
        offer: Offer,
    },
    /// The node has added its offer to sums of its children.
    Summed {
        id: EpochId,
        initiator: NodeId,
        sum: lanes::EpochSum,
        is_total: bool,
        child_sums: Vec<lanes::EpochSum>,
    },
    Adopted {
        id: EpochId,
        initiator: NodeId,
        result: EpochResult,
    },
}

pub type EpochTap = Box<dyn FnMut(EpochTapEvent) + Send>;

pub struct Rounds {
    pub epochs: OpenEpochs,
    pub clock: FleetClock,
    pub ratio: RatioConsensus,
    /// Bounds the powers that a site adds to the sums, while a verdict demands that.
    pub power_cap: Option<Nameplate>,
    /// At a gateway, the sum of the sites' highest ratings.
    pub peak_rating: Power,
    pub stalls: OwnStalls,
    pub zones: crate::zones::ZoneAnnouncer,
    pub silences: Silences,
    pub loss_series: LossSeries,
    id: NodeId,
    /// Signs a gateway's announcements and conversions. `None` at a site.
    pub secret: Option<SecretKey>,
    election: Election,
    progress: TermProgress,
    probes: Probes,
    /// They are separate, so that no site can evict a gateway's term by starting many of its own.
    gateway_terms: TermHistory,
    site_terms: TermHistory,
    issuer: Issuer,
    timeout_extension: TimeoutExtension,
    pending_leases: VecDeque<PendingLease>,
    heard_lease: Option<HeardLease>,
    lateness: LatenessDetector,
    shares: shares::ShareWindow,
    /// The newest epoch whose lease the node has taken without joining it.
    takeover_id: Option<EpochId>,
    /// This site's term of the membership digest. It changes whenever the site has dropped its leases.
    membership_tag: Option<i32>,
    /// The distinct digests of results that are known to count this node, newest first.
    counted_digests: VecDeque<i32>,
    /// When a neighbor of a gateway last fell silent, until an announcement has said so.
    silence_found_at: Option<Instant>,
    /// The start of the newest epoch whose announcement has said so, and whether the links are yet to be tested.
    suspected_at: Instant,
    is_suspicion_new: bool,
    unsent_total: Option<Box<RoundReport>>,
    /// The revision in the first announcement of a gateway since the start. Until the node has it, it may
    /// trust operator keys that were removed long ago.
    initial_revision: Option<u64>,
    /// Limits the revision that this node announces, so that no site waits for an update that nobody has.
    pub published_revision: Option<u64>,
}

impl Rounds {
    pub fn new(now: Instant, id: NodeId, secret: &SecretKey, parameters: &FleetParameters) -> Self {
        Self {
            epochs: OpenEpochs::default(),
            id,
            election: Election::new(now, id, parameters.get_epoch_period()),
            progress: TermProgress::default(),
            probes: Probes::new(id),
            clock: FleetClock::new(id),
            ratio: RatioConsensus::default(),
            power_cap: None,
            peak_rating: Power::ZERO,
            stalls: OwnStalls::default(),
            zones: Default::default(),
            silences: Silences::default(),
            loss_series: LossSeries::default(),
            secret: id.is_gateway().then(|| secret.clone()),
            gateway_terms: TermHistory::new(now),
            site_terms: TermHistory::new(now),
            issuer: Issuer::default(),
            timeout_extension: TimeoutExtension::default(),
            pending_leases: VecDeque::new(),
            heard_lease: None,
            lateness: LatenessDetector::default(),
            shares: Default::default(),
            takeover_id: None,
            membership_tag: None,
            counted_digests: VecDeque::new(),
            silence_found_at: None,
            suspected_at: Instant::default(),
            is_suspicion_new: false,
            unsent_total: None,
            initial_revision: None,
            published_revision: None,
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        (self.ratio.poll_timeout().into_iter())
            .chain(self.probes.poll_timeout())
            .chain(self.epochs.poll_timeout())
            .fold(self.election.poll_timeout(), Instant::min)
    }

    pub fn get_grid_readings(&self) -> GridReadings {
        self.issuer.meter.readings.clone()
    }

    /// Returns whether the node is to test each of its links with a request.
    pub fn poll_probe(&mut self, now: Instant) -> bool {
        self.election.poll_probe(now) | self.probes.poll_probe(now)
    }

    /// Returns whether the node is to test each of its links quickly, because the initiator has lost neighbors.
    pub fn poll_suspicion(&mut self) -> bool {
        std::mem::take(&mut self.is_suspicion_new)
    }

    /// A smaller component that slewed its time would move the whole fleet's when it returns.
    pub fn handle_clock_reading(
        &mut self,
        now: Instant,
        reading: ClockReading,
        has_most_sites: bool,
    ) -> Option<SavedClock> {
        let is_reference =
            has_most_sites && self.id.is_gateway() && self.election.get_own_rank().is_some();
        self.clock.handle_reading(now, reading, is_reference)
    }

    /// The open epochs stay: their gathers may be waiting for this node, and a result that counts it may be renewed.
    pub fn handle_pause(&mut self, now: Instant, parameters: &FleetParameters) {
        self.ratio.discard_instances();
        self.pending_leases.clear();
        self.membership_tag = None;
        self.election
            .wait_for_initiator(now, parameters.get_epoch_period());
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        link_index: usize,
        frame: &EpochFrame,
        is_request: bool,
    ) {
        self.epochs.handle_confirmation(link_index, frame);
        let mut frame = frame.clone();
        let is_offer =
            context.up_links[link_index] && matches!(frame.message, GatherMessage::State(_));
        if let Some(announcement) = frame.announcement.take_if(|_| !is_offer) {
            self.consider_takeover(context, frame.id, announcement);
        }
        let frame = &frame;
        if self.epochs.find_mut(frame.id).is_none() {
            let early_offers = self.epochs.early_offers.handle_frame(link_index, frame);
            for (index, offer) in &early_offers {
                self.epochs.handle_confirmation(*index, offer);
            }
            if let Some(announcement) = frame.announcement.clone() {
                self.consider_epoch(context, link_index, frame.id, announcement);
            }
            // The first sender becomes the parent, and so sends the next announcements.
            for (index, offer) in &early_offers {
                self.epochs.handle_frame(*index, offer, false);
            }
        }
        self.epochs.handle_frame(link_index, frame, is_request);
        self.collect_results(context);
        self.review_pending_leases(context);
    }

    pub fn handle_link_failure(&mut self, context: &mut Context, link_index: usize) {
        self.epochs
            .handle_link_failure(link_index, (context.get_link_sets)());
        self.collect_results(context);
    }

    /// Whether the current term awaits a reply to an offer that was sent on a link in `period`. Peers ignore the offers
    /// of a displaced term, so those show nothing about the path.
    pub fn awaits_offer(&self, link_index: usize, period: &RangeInclusive<Instant>) -> bool {
        (self.election.get_current_rank())
            .is_some_and(|rank| self.epochs.awaits_offer(rank, link_index, period))
    }

    /// Takes a link whose peer has not answered the datagrams that were sent in `period`.
    pub fn handle_overdue_offers(
        &mut self,
        context: &mut Context,
        link_index: usize,
        period: RangeInclusive<Instant>,
    ) {
        self.epochs.handle_overdue_offers(link_index, period);
        self.collect_results(context);
    }

    fn get_terms_mut(&mut self, rank: Rank) -> &mut TermHistory {
        if rank.is_gateway_term() {
            &mut self.gateway_terms
        } else {
            &mut self.site_terms
        }
    }

    /// Decides on an epoch that is not open at this node.
    fn consider_epoch(
        &mut self,
        context: &mut Context,
        link_index: usize,
        id: EpochId,
        announcement: Announcement,
    ) {
        let (now, parameters, statement) =
            (context.now, context.parameters, &announcement.statement);
        let timing = statement.get_timing(parameters);
        let priority = Priority::new(id.rank, statement, parameters);
        let recency = (statement.time).map_or(Recency::Current, |stated| {
            self.clock.classify_time(now, stated.time, timing)
        });
        let is_accepted =
            recency == Recency::Ahead || self.election.accepts_priority(now, priority);
        // The last leases of a displaced term must reach all of its sites, so that they end together.
        let is_lease_term = holds_lease_of_term(context, id.rank);
        let terms = self.get_terms_mut(id.rank);
        let participation = terms.get_participation(id);
        let is_covered = terms.covers_start(announcement.compute_earliest_start(now));
        if participation == Participation::Joined {
            return;
        }
        // The link is up, so the peer would wait for this node until the epoch ends.
        if recency == Recency::Outdated {
            let up_link_count = context.up_links.iter().filter(|is_up| **is_up).count();
            let peer = context.peers[link_index];
            if !(announcement.is_valid(id, parameters)
                && (self.clock).resolve_dispute(now, peer, up_link_count))
            {
                return self.epochs.decline(link_index, id);
            }
        } else if !(is_accepted || is_lease_term) {
            return;
        }
        if !is_covered {
            return self.epochs.decline(link_index, id);
        }
        if self.election.get_own_rank() == Some(id.rank) || !announcement.is_valid(id, parameters) {
            context.counters.rejected_announcements += 1;
            // This node's manifest may lack the initiator's new key. The link is up, so the peer would never time out.
            return self.epochs.decline(link_index, id);
        }
        if is_accepted && participation == Participation::New {
            let reply_timeout = (context.get_reply_timeout)();
            (self.election).follow_epoch(now, priority, timing, reply_timeout, context.rng);
            if id.rank.is_gateway_term() {
                self.progress.handle_statement(statement);
            }
            let lease_rank = (context.command.get_newest_lease()).map(|held| held.result_id.rank);
            // A site's term may be a false alarm, after which a gateway's result still counts this node.
            self.epochs.retain(now, |epoch| {
                let rank = epoch.id.rank;
                rank == id.rank
                    || Some(rank) == lease_rank
                    || rank.is_gateway_term() && !id.rank.is_gateway_term()
            });
        }
        let started_at = self.handle_announced_time(context, &announcement);
        context.counters.epochs_joined += 1;
        self.open_epoch(context, id, announcement, started_at);
    }

    /// Takes an announcement from a link that has failed in the other direction. The node cannot join its epoch
    /// there, but must stop when the others take over its share.
    fn consider_takeover(
        &mut self,
        context: &mut Context,
        id: EpochId,
        announcement: Announcement,
    ) {
        let is_takeover = (announcement.statement.get_lease())
            .is_some_and(|lease| self.has_fewer_sites(context, id.rank, &lease.result));
        if !is_takeover
            || self
                .takeover_id
                .is_some_and(|taken| taken.rank == id.rank && taken.sequence >= id.sequence)
            || self.get_terms_mut(id.rank).get_participation(id) != Participation::New
        {
            return;
        }
        if !announcement.is_valid(id, context.parameters) {
            context.counters.rejected_announcements += 1;
            return;
        }
        let started_at = self.handle_announced_time(context, &announcement);
        self.receive_lease(context, id, &announcement, started_at);
        self.takeover_id = Some(id);
    }

    /// Sets the clock by a valid `announcement`, and returns the start of its epoch.
    fn handle_announced_time(
        &mut self,
        context: &mut Context,
        announcement: &Announcement,
    ) -> Instant {
        let Announcement { statement, age, .. } = announcement;
        let Some(time) = statement.time else {
            return context.now - *age;
        };
        let timing = statement.get_timing(context.parameters);
        let (now, duration) = (context.now, statement.get_duration());
        let started_at = (self.clock).handle_signed_time(now, time, *age, duration, timing);
        context.command.flood.clock = self.clock.get_time(now).map(|time| (time, now));
        started_at
    }

    fn open_epoch(
        &mut self,
        context: &mut Context,
        id: EpochId,
        announcement: Announcement,
        started_at: Instant,
    ) {
        let (now, parameters, statement) =
            (context.now, context.parameters, &announcement.statement);
        let is_initiator = self.election.get_own_rank() == Some(id.rank);
        self.get_terms_mut(id.rank).record_epoch(now, id);
        if self.takeover_id != Some(id) {
            self.receive_lease(context, id, &announcement, started_at);
        }
        let timing = statement.get_timing(parameters);
        if id.rank.is_gateway_term() {
            self.plan_probes(context, statement, started_at);
            self.loss_series.handle_statement(now, statement);
            self.stalls.tolerated_stall = statement.tolerated_stall.into();
            self.stalls.is_stall_common = statement.is_stall_common;
            if statement.suspicion == Suspicion::LostSites {
                (self.suspected_at, self.is_suspicion_new) = (started_at, true);
            }
            (self.initial_revision).get_or_insert(statement.manifest_revision);
            (context.command).handle_gateway_statement(
                now,
                statement,
                self.clock.get_stated_time(now),
            );
        }
        context.command.has_outdated_manifest = Some(parameters.revision) < self.initial_revision;
        context.command.is_fleet_active = statement.is_fleet_active;
        context.command.is_baseline_pending =
            matches!(statement.operation, Operation::PendingBaseline);
        let has_slow_links = (context.has_slow_links)();
        let site_count = (statement.get_lease()).map(|lease| lease.result.totals.get_site_count());
        if site_count == Some(0) {
            // The stated latency is that of no site, and no site relies on this one.
            self.lateness = LatenessDetector::default();
        } else if site_count.is_some() {
            let arrival = Arrival {
                age: now - started_at,
                max_age_error: announcement.max_age.saturating_sub(announcement.age),
                is_idle: context.command.has_round_expired()
                    || !holds_lease_of_term(context, id.rank),
                is_omitted: !context.command.is_in_round(),
            };
            self.lateness.add_sample(arrival, timing, has_slow_links);
        }
        let request = OfferRequest {
            unit: statement.get_unit(),
            timing,
            started_at,
            // A term without a result cannot renew the site's lease before this epoch has finished.
            continuity_until: match statement.get_lease() {
                Some(_) => now,
                None => started_at + statement.get_duration() + timing.get_lead(),
            },
            is_permitted: SUPPORTED_LEVELS.contains(statement.layout.level)
                && !parameters.is_release_outdated()
                && !self.lateness.is_late()
                && self.clock.get_time(now).is_some(),
        };
        if let Some(controller) = &mut context.command.controller {
            controller.allow_counterflow(!has_slow_links);
            controller.set_reserve_start(self.stalls.find_series_start(now));
            controller.set_ramp_delay(self.lateness.get_ramp_delay());
        }
        self.ratio.handle_epoch_start(context, id);
        self.update_cap_share(context, id, statement, started_at);
        let zone_query = (statement.zones.as_ref()).filter(|_| id.rank.is_gateway_term());
        let subject = (statement.topic, zone_query);
        let mut offer = (context.command).build_offer(now, subject, request, parameters);
        self.zones.complete_offer(&mut offer, self.id, subject);
        let offer = (self.ratio).handle_offer(context, id, (statement, started_at), offer);
        let held = (context.command.get_newest_lease()).filter(|held| now < held.get_end());
        let basis_id = announcement.get_basis_id(id);
        let followed_id =
            basis_id.filter(|id| held.is_some_and(|held| held.result_id.rank == id.rank));
        let unproven = self.find_unproven_lease(context);
        // A site that follows another term has no share in the basis.
        let mut missing_powers = [Power::ZERO; 2];
        if followed_id.is_some() || unproven.is_some() {
            let commands = statement.held_commands.map(Power::from);
            missing_powers = (context.command).compute_missing_powers(
                started_at,
                commands,
                unproven,
                is_initiator,
            );
        }
        let input = Input {
            id: self.id,
            offer: (self.power_cap).map_or(offer, |cap| offer.cap_powers(&cap, request.unit)),
            follows_basis: followed_id
                .is_some_and(|id| self.epochs.is_counted(id) && self.epochs.find_mut(id).is_some()),
            is_idle: unproven.is_none()
                && (followed_id.is_none() || !context.command.is_in_round()),
            leased_capacity: context.command.get_leased_capacity(now, unproven.as_ref()),
            age: now - started_at,
            revert_window: (context.command.controller.as_ref())
                .map_or(RevertWindow::USUAL, Controller::get_revert_window),
            ramp_limits: (context.command.controller.as_ref())
                .map_or_else(Default::default, lanes::RampLimits::from_controller),
            missing_powers,
            returned_powers: context.command.list_held_powers(now),
            membership_tag: *self
                .membership_tag
                .get_or_insert_with(|| context.rng.random()),
            // The others' leases may last longer, in which case they would replace this site's power too slowly.
            is_withholding: (context.command.controller.as_ref()).is_some_and(|controller| {
                !controller.is_delivering()
                    || held.is_some_and(|held| held.get_end() <= request.continuity_until)
            }),
        };
        let links = (context.get_link_sets)();
        let mut engine = DispatchEpoch::new(
            &input.to_lanes(request.unit, statement.layout),
            links,
            is_initiator,
            context.rng,
        );
        // The reset carries the announcement to a peer that may still receive. It must hear the lease that omits it.
        let is_takeover = (statement.get_lease()).is_some_and(|lease| !lease.result.keeps_basis);
        let down_links = if is_takeover {
            !links.up
        } else {
            links.interrupted
        };
        for index in (0..links.link_count).filter(|index| down_links >> index & 1 != 0) {
            engine.repeat_message(index);
        }
        let epoch = OpenEpoch {
            id,
            started_at,
            earliest_started_at: announcement.compute_earliest_start(now),
            announcement,
            offer,
            basis: held.filter(|_| is_initiator).map(Box::new),
            follows_basis: input.follows_basis,
            engine,
            repetitions: Repetitions::new(links.link_count),
            removed_links: 0,
            is_detached: false,
            is_collected: false,
        };
        self.epochs.push(epoch, timing.period);
    }
}

fn holds_lease_of_term(context: &Context, rank: Rank) -> bool {
    (context.command.get_newest_lease())
        .is_some_and(|held| held.result_id.rank == rank && context.now < held.get_end())
}
