//! The stream of dispatch epochs: starting them, joining them and adopting their results.
//!
//! The initiator starts an epoch once per period, whether or not earlier ones have finished. Its
//! announcement carries the newest result, so results need no datagrams of their own.

mod debounce;
mod election;
pub mod lanes;
mod open_epoch;
mod open_epochs;
mod results;
mod stability;

pub use open_epochs::OpenEpochs;

use crate::Counters;
use crate::command::Command;
use crate::fleet_clock::{ClockReading, FleetClock, SavedClock};
use crate::wire::announcement::{Announcement, EpochId, EpochResult};
use crate::wire::frame::EpochFrame;
use debounce::Debounce;
use election::{Admission, Election};
use lanes::DispatchEpoch;
use nexbridge_dispatch::{LaneUnit, Offer};
use nexbridge_push_sum::gather::LinkSets;
use nexbridge_types::{FleetParameters, FleetTime, Instant, NodeId};
use open_epoch::OpenEpoch;
use rand_chacha::ChaCha12Rng;
use stability::Stability;
use std::time::Duration;

/// The initiator stretches its period so that about this many epochs are unfinished at most. Without
/// that, an overloaded fleet starts epochs faster than it finishes them and never recovers.
const TARGET_UNFINISHED_EPOCH_COUNT: u32 = 3;
const MAX_STRETCHED_PERIOD: Duration = Duration::from_secs(3);

/// The parts of a node that rounds read and change.
pub struct Context<'a> {
    pub now: Instant,
    pub parameters: &'a FleetParameters,
    /// Per link: the neighbor, and whether the link is up.
    pub peers: &'a [NodeId],
    pub up_links: &'a [bool],
    pub get_link_sets: &'a dyn Fn() -> LinkSets,
    /// Returns the median reply timeout of the links that are up.
    pub get_reply_timeout: &'a dyn Fn() -> Duration,
    pub command: &'a mut Command,
    pub counters: &'a mut Counters,
    pub rng: &'a mut ChaCha12Rng,
}

/// What a simulator needs in order to recompute every result from the inputs.
pub enum EpochTapEvent {
    Joined {
        id: EpochId,
        offer: Offer,
    },
    /// The node has added its offer to sums of its children.
    Summed {
        id: EpochId,
        sum: lanes::EpochSum,
        is_total: bool,
        child_sums: Vec<lanes::EpochSum>,
    },
    Adopted {
        id: EpochId,
        result: EpochResult,
    },
}

pub type EpochTap = Box<dyn FnMut(EpochTapEvent) + Send>;

pub struct Rounds {
    pub epochs: OpenEpochs,
    id: NodeId,
    election: Election,
    pub clock: FleetClock,
    /// The newest result of this node's own term, which its next epoch announces.
    own_result: Option<EpochResult>,
    /// An announced result that is not yet known to count this node, with its announcement's time and period.
    unconfirmed_result: Option<(EpochId, EpochResult, (Instant, Duration))>,
    debounce: Debounce,
    stability: Stability,
}

fn get_period(parameters: &FleetParameters) -> Duration {
    Duration::from_millis(parameters.epoch_period_ms.into())
}

impl Rounds {
    pub fn new(now: Instant, id: NodeId, parameters: &FleetParameters) -> Self {
        Self {
            epochs: OpenEpochs::default(),
            id,
            election: Election::new(now, id, get_period(parameters)),
            clock: FleetClock::default(),
            own_result: None,
            unconfirmed_result: None,
            debounce: Debounce::default(),
            stability: Stability::default(),
        }
    }

    pub fn poll_timeout(&self) -> Instant {
        self.election.poll_timeout()
    }

    /// Returns true once when the initiator's next epoch has become overdue.
    pub fn poll_overdue_epoch(&mut self, now: Instant) -> bool {
        self.election.poll_overdue_epoch(now)
    }

    pub fn handle_clock_reading(
        &mut self,
        now: Instant,
        reading: ClockReading,
    ) -> Option<SavedClock> {
        let is_reference = self.id.is_gateway() && self.election.is_initiator();
        self.clock.handle_reading(now, reading, is_reference)
    }

    /// The fleet time, or else what the wall clock suggests.
    pub fn estimate_fleet_time(&self, now: Instant) -> Option<FleetTime> {
        (self.clock.get_time(now)).or_else(|| self.clock.estimate_time(now))
    }

    /// Forgets every open epoch, because the rest of the fleet has moved on.
    pub fn handle_pause(&mut self, now: Instant, parameters: &FleetParameters) {
        self.epochs.clear();
        self.election
            .wait_for_initiator(now, get_period(parameters));
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let up_link_count = context.up_links.iter().filter(|is_up| **is_up).count();
        let period = self.compute_own_period(context);
        let Some(id) = self
            .election
            .poll_start(context.now, up_link_count, period, context.rng)
        else {
            return;
        };
        context.counters.epochs_initiated += 1;
        if id.sequence == 0 {
            self.clock.start_term(context.now);
        }
        self.own_result.take_if(|_| id.sequence == 0);
        let links = context.peers.iter().zip(context.up_links);
        let live_peers = links.filter_map(|(peer, is_up)| is_up.then_some(*peer));
        let announcement = Announcement {
            initiator: self.id,
            linked_gateways: live_peers.chain([self.id]).collect(),
            unit: LaneUnit::from_parameters(context.parameters),
            age: Duration::ZERO,
            max_age: Duration::ZERO,
            period_ms: u16::try_from(period.as_millis()).unwrap_or(u16::MAX),
            time: self.clock.start_epoch(context.now, context.rng),
            result: self.own_result,
        };
        self.open_epoch(context, id, announcement);
        self.collect_results(context);
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        link_index: usize,
        frame: &EpochFrame,
        is_request: bool,
    ) {
        self.epochs.handle_confirmation(link_index, frame);
        if let Some(announcement) = &frame.announcement {
            match self.epochs.find_mut(frame.id) {
                Some(epoch) => {
                    epoch.is_time_supplied |= self.clock.merge_peer_time(
                        (epoch.started_at, &mut epoch.announcement.time),
                        (announcement.estimate_start(context.now), &announcement.time),
                    );
                }
                None => self.consider_epoch(context, link_index, frame, *announcement),
            }
        }
        self.epochs.handle_frame(link_index, frame, is_request);
        if let Some((id, result, time)) = self
            .unconfirmed_result
            .take_if(|(id, ..)| self.epochs.is_counted(*id))
        {
            self.adopt_result(context, id, result, time);
        }
        self.collect_results(context);
    }

    pub fn handle_link_failure(&mut self, context: &mut Context, link_index: usize) {
        self.epochs
            .handle_link_failure(link_index, (context.get_link_sets)());
        self.collect_results(context);
    }

    fn compute_own_period(&mut self, context: &Context) -> Duration {
        let own_rank = self
            .election
            .get_current_rank()
            .filter(|_| self.election.is_initiator());
        let own_epochs = self
            .epochs
            .iterate_attached()
            .filter(|epoch| Some(epoch.id.rank) == own_rank);
        let oldest_unfinished = own_epochs
            .rev()
            .take_while(|epoch| !epoch.is_collected)
            .last();
        let latency =
            oldest_unfinished.map_or(Duration::ZERO, |epoch| context.now - epoch.started_at);
        (latency / TARGET_UNFINISHED_EPOCH_COUNT)
            .min(MAX_STRETCHED_PERIOD)
            .max(get_period(context.parameters))
    }

    fn consider_epoch(
        &mut self,
        context: &mut Context,
        link_index: usize,
        frame: &EpochFrame,
        announcement: Announcement,
    ) {
        let (now, period) = (context.now, announcement.get_period());
        let earliest_start = announcement.compute_earliest_start(now);
        let announced_id = announcement.get_result_id(frame.id);
        let adopted_id = (context.command.get_adopted_result()).map(|adopted| adopted.id);
        match self.election.admit_epoch(now, frame.id, earliest_start) {
            Admission::Ignore => {}
            Admission::Join => {
                if let Some(rank) = self
                    .election
                    .get_current_rank()
                    .filter(|rank| frame.id.rank < *rank)
                {
                    self.epochs.retain(|epoch| epoch.id.rank != rank);
                }
                self.election.follow_epoch(
                    now,
                    frame.id,
                    period,
                    (context.get_reply_timeout)(),
                    context.rng,
                );
                // A term without a result, such as one that a split has just caused, confirms no membership.
                if announcement.result.is_some() {
                    self.debounce.expect_epoch(now + period);
                }
                context.counters.epochs_joined += 1;
                self.open_epoch(context, frame.id, announcement);
            }
            // A decline omits the site from the result, but a site that uses another result than the
            // announced one would interrupt it.
            Admission::Overtaken if announced_id.is_some() && announced_id == adopted_id => {
                self.election.record_overtaken_epoch(now, frame.id);
                context.counters.epochs_joined += 1;
                self.open_epoch(context, frame.id, announcement);
            }
            Admission::Overtaken | Admission::Decline => self.epochs.decline(link_index, frame.id),
        }
    }

    fn open_epoch(&mut self, context: &mut Context, id: EpochId, mut announcement: Announcement) {
        let is_initiator = self.election.is_initiator();
        let started_at = announcement.estimate_start(context.now);
        let is_time_supplied = !is_initiator
            && (self.clock).join_epoch(started_at, &mut announcement.time, context.rng);
        let period = announcement.get_period();
        if let Some((result_id, result)) = announcement.get_result_id(id).zip(announcement.result) {
            self.adopt_result(context, result_id, result, (started_at, period));
        }
        context
            .command
            .renew_result(started_at, announcement.linked_gateways, context.parameters);
        (context.command).handle_epoch(context.now, announcement.initiator, period);
        let offer =
            context
                .command
                .build_offer(context.now, id, announcement.unit, context.parameters);
        let result_use = context.command.get_result_use();
        let input = lanes::build_input(self.id, &offer, result_use);
        let engine =
            DispatchEpoch::new(input, (context.get_link_sets)(), is_initiator, context.rng);
        self.epochs.push(OpenEpoch {
            id,
            announcement,
            started_at,
            earliest_started_at: announcement.compute_earliest_start(context.now),
            offer,
            previous_result: (context.command.get_adopted_result())
                .map(|adopted| (adopted.id, adopted.result.totals.get_site_count())),
            engine,
            is_detached: false,
            is_collected: false,
            is_time_supplied,
        });
    }
}
