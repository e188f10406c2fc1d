//! `finish = "diffuse"`: every site estimates the totals from its own ratios, with no tree.
//!
//! Instances run back to back on fleet time. The term's initiator supplies the only weight, so a
//! lane's ratio to the weight converges to the lane's sum. A node at which an instance has not
//! converged floods a veto, so that either all sites use an instance or none does. A veto that
//! arrives after the instance's end retracts its lease.

use super::instance::{Instance, InstanceInput, derive_instance_id};
use super::leases::DiffusedLeases;
use crate::context::Context;
use crate::wire::announcement::{Fallback, Rank};
use crate::wire::mix::{Continuity, DIFFUSION_LANE_COUNT, DiffusionFrame, MixBody};
use nexbridge_dispatch::ratio_lanes::{
    DIFFUSED_LANE_COUNT, compute_max_diffusion_error, decode_diffused_totals,
    estimate_diffusion_error, list_diffused_lanes,
};
use nexbridge_dispatch::{Controller, LaneUnit, Lease, LeaseTiming, Offer, OfferRequest};
use nexbridge_types::manifest::DIFFUSION_PERIOD;
use nexbridge_types::{Energy, FleetParameters, FleetTime, GatewaySet, Instant};
use std::array::from_fn;
use std::time::Duration;

const WEIGHT_LANE: usize = DIFFUSED_LANE_COUNT;
/// Carries masks only, so its ratio is a sample of the other lanes' error.
const CHECK_LANE: usize = DIFFUSED_LANE_COUNT + 1;

pub(super) const EXCHANGE_INTERVAL: Duration = Duration::from_millis(145);
const EXCHANGE_COUNT: u8 = 25;
/// A peer that fell silent before this exchange has taken masks with it that no check can bound.
const MIN_PEER_EXCHANGE_COUNT: u8 = 17;
/// Only a peer that never took part is reset, because later there is no time left to mix.
const RESET_LIMIT: u8 = 1;
/// A node that is less late than this catches up, before its peers reset its links for silence.
const MAX_START_DELAY: Duration = EXCHANGE_INTERVAL.checked_mul(3).unwrap();
/// In mask deviations. The weight per site sets the ratios' resolution, and the total must fit the
/// initiator's running sums.
const WEIGHT_PER_SITE: f64 = 0.25;
const MAX_WEIGHT: f64 = 32.0;
/// The sites agree on an instance's end as closely as on the leases of a mesh with this latency.
const TIMING: LeaseTiming = LeaseTiming {
    period: DIFFUSION_PERIOD,
    latency: Duration::from_secs(1),
};

/// The term that a node follows.
#[derive(Clone, Copy)]
pub struct Term {
    pub rank: Rank,
    pub is_initiator: bool,
}

struct OpenInstance {
    instance: Instance<DIFFUSION_LANE_COUNT>,
    started_at: Instant,
    offer: Offer,
    /// Those of the signed lease that the node held at the start.
    gateways: GatewaySet,
    has_quorum: bool,
    /// The node does not mix. It only confirms its leases and listens.
    is_absent: bool,
    /// The node held the command only under the previous term, so its lease is to be renewed.
    is_between_terms: bool,
    verdict: Verdict,
    has_reported_silent_links: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Mixing,
    Converged,
    Vetoed,
}

/// The instance before the open one.
struct FinishedInstance {
    id: u32,
    ended_at: Instant,
    is_vetoed: bool,
    /// A veto counts only on these links, so that a node that the totals omit cannot retract them.
    open_links: u64,
    /// The links on which the veto is yet to be sent.
    unsent_links: u64,
}

#[derive(Default)]
pub struct Diffusion {
    open: Option<OpenInstance>,
    finished: Option<FinishedInstance>,
    /// The index and the start of the next instance.
    next_start: Option<(u64, Instant)>,
    leases: DiffusedLeases,
    /// Whether a signed lease gave this node the command at the last timeout.
    had_quorum: bool,
    /// The end of the newest instance that the others may have adopted, which ends any earlier fallback.
    adopted_at: Instant,
    /// When a takeover last vetoed the instance of its time, whether or not this node had it open.
    takeover_at: Option<Instant>,
}

fn compute_weight(parameters: &FleetParameters) -> f64 {
    (WEIGHT_PER_SITE * f64::from(parameters.site_count)).min(MAX_WEIGHT)
}

/// For a site that has no part in the totals that the others may have adopted at `time`.
fn leave_fallback(context: &mut Context, time: Instant) {
    if context.command.end_fallback(time) {
        (context.command.controller.iter_mut()).for_each(Controller::discard_leases);
        context.command.request_write(context.now);
    }
}

impl OpenInstance {
    fn get_exchange_time(&self) -> Option<Instant> {
        let exchange_count = u32::from(self.instance.mixer.get_exchange_count());
        (self.verdict == Verdict::Mixing)
            .then(|| self.started_at + EXCHANGE_INTERVAL * exchange_count)
    }

    /// Returns the estimated sum of each lane, in mask deviations.
    fn estimate_sums(&self, parameters: &FleetParameters) -> [f64; DIFFUSION_LANE_COUNT] {
        let mass = self.instance.mixer.get_mass();
        let weight = mass[WEIGHT_LANE] as f64 / compute_weight(parameters);
        mass.map(|lane| lane as f64 / weight)
    }

    fn has_converged(&self, context: &Context) -> bool {
        let (parameters, is_gateway) = (context.parameters, context.command.controller.is_none());
        let sums = self.estimate_sums(parameters);
        // A single site's tolerance is at the resolution of the sums, and it has nothing to balance.
        parameters.site_count > 1
            && self.instance.mixer.get_mass()[WEIGHT_LANE] > 0
            && estimate_diffusion_error(&sums, sums[CHECK_LANE], parameters) <= compute_max_diffusion_error(&sums, parameters, is_gateway)
            // The whole fleet's weight saturates the links of a small island.
            && !self.instance.mixer.is_saturated()
            && self.instance.has_heard_all_peers(MIN_PEER_EXCHANGE_COUNT)
    }

    fn veto(&mut self) {
        if std::mem::replace(&mut self.verdict, Verdict::Vetoed) != Verdict::Vetoed {
            self.instance.mark_all_links_unsent();
        }
    }
}

impl Diffusion {
    pub fn poll_timeout(&self) -> Option<Instant> {
        let exchange_at = self.open.as_ref().and_then(OpenInstance::get_exchange_time);
        exchange_at
            .into_iter()
            .chain(self.next_start.map(|(_, start)| start))
            .min()
    }

    /// May be called early. A node without `time` or `term` takes no part.
    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        time: Option<FleetTime>,
        term: Option<Term>,
    ) {
        let now = context.now;
        if time.is_some() {
            self.review_authority(context);
        }
        if let Some((index, start)) = self.next_start.take_if(|(_, start)| now >= *start) {
            self.finish_instance(context, start);
            if let Some(term) = term {
                self.start_instance(context, index, start, term);
            }
        }
        if self.next_start.is_none() {
            self.next_start = time.map(|time| {
                // The margin keeps a correction of the clock from repeating an instance.
                let period_ms = DIFFUSION_PERIOD.as_millis() as u64;
                let index = (time.0 + EXCHANGE_INTERVAL.as_millis() as u64) / period_ms + 1;
                (
                    index,
                    now + Duration::from_millis(index * period_ms - time.0),
                )
            });
        }
        while let Some(open) = &mut self.open
            && open.get_exchange_time().is_some_and(|time| now >= time)
        {
            if open.instance.mixer.get_exchange_count() < EXCHANGE_COUNT {
                (self.leases).handle_exchange(context, open.instance.mixer.get_exchange_count());
                open.instance.run_exchange(context.rng);
                // Each exchange repeats the veto, in case it was lost.
                if let Some(finished) = self.finished.as_mut().filter(|finished| finished.is_vetoed)
                {
                    finished.unsent_links = finished.open_links & open.instance.unsent_links;
                }
            } else if open.is_between_terms {
                open.veto();
            } else if open.is_absent || open.has_converged(context) {
                open.verdict = Verdict::Converged;
            } else {
                open.veto();
            }
        }
    }

    /// Whether nodes could disagree on whether an announcement that is sent `now` precedes the open instance's end.
    pub fn is_instance_ending(&self, now: Instant) -> bool {
        (self.next_start).is_some_and(|(_, start)| start - now < EXCHANGE_INTERVAL)
    }

    /// Takes the initiator's statement of `announced_at`, before its lease.
    pub fn handle_fallback(
        &mut self,
        context: &mut Context,
        fallback: Fallback,
        announced_at: Instant,
    ) {
        if fallback == Fallback::Inactive || announced_at <= self.adopted_at {
            return;
        }
        if fallback == Fallback::Starting {
            self.takeover_at = Some(announced_at);
            (self.open.iter_mut())
                .filter(|open| open.started_at <= announced_at)
                .for_each(OpenInstance::veto);
        }
        if !context.command.is_in_fallback(context.now) {
            self.leases.replace_with_fallback(context, announced_at);
        }
    }

    /// A site that has lost the command holds totals that count sites from which it is cut off.
    fn review_authority(&mut self, context: &mut Context) {
        let held = context.command.get_newest_lease();
        let has_quorum = held.is_some_and(|held| held.has_quorum && context.now < held.get_end());
        if std::mem::replace(&mut self.had_quorum, has_quorum) && !has_quorum {
            self.discard_instance();
            context.command.end_fallback(context.now);
            (context.command.controller.iter_mut()).for_each(Controller::discard_leases);
            context.command.request_write(context.now);
        }
    }

    fn start_instance(&mut self, context: &mut Context, index: u64, start: Instant, term: Term) {
        let (now, parameters) = (context.now, context.parameters);
        let request = OfferRequest {
            unit: LaneUnit::from_parameters(parameters),
            timing: TIMING,
            started_at: start,
            continuity_until: start + DIFFUSION_PERIOD,
            is_permitted: true,
        };
        let offer = context.command.build_diffused_offer(now, request);
        let lanes = list_diffused_lanes(parameters);
        let mut values = from_fn(|index| lanes.get(index).map_or(0.0, |lane| lane.encode(&offer)));
        if term.is_initiator {
            values[WEIGHT_LANE] = compute_weight(parameters);
        }
        let controller = context.command.controller.as_ref();
        let input = InstanceInput {
            values,
            is_masked: from_fn(|index| {
                (lanes.get(index)).map_or(index == CHECK_LANE, |lane| lane.is_masked)
            }),
            capacity: controller.map_or(Energy::ZERO, Controller::get_capacity),
            reset_limit: RESET_LIMIT,
            up_link_count: context.up_links.iter().filter(|is_up| **is_up).count(),
        };
        let id = derive_instance_id(term.rank, index, parameters);
        let held =
            (context.command.get_newest_lease()).filter(|held| held.result_id.rank == term.rank);
        // A later node would add fresh masks to an instance that is under way. One without a lease of
        // the term would be counted without knowing whether the totals hold the command.
        let is_absent = now >= start + MAX_START_DELAY || held.is_none();
        let usable_links = context.up_links.iter().map(|is_up| *is_up && !is_absent);
        let has_quorum = held.map_or(self.had_quorum, |held| held.has_quorum);
        self.leases.start_instance(has_quorum, usable_links.len());
        let mut instance = Instance::new(id, input, usable_links, parameters);
        (instance.mixer).set_node_count(parameters.site_count + parameters.gateways.0.count_ones());
        self.open = Some(OpenInstance {
            instance,
            started_at: start,
            offer,
            gateways: held.map_or_else(GatewaySet::default, |held| held.gateways),
            has_quorum,
            is_absent,
            is_between_terms: held.is_none() && self.had_quorum,
            verdict: Verdict::Mixing,
            has_reported_silent_links: false,
        });
    }

    fn finish_instance(&mut self, context: &mut Context, start: Instant) {
        self.leases.finish_instance();
        self.finished = None;
        let Some(open) = self.open.take() else {
            if (self.takeover_at).is_some_and(|time| start - time < DIFFUSION_PERIOD) {
                return;
            }
            self.adopted_at = start;
            return leave_fallback(context, start);
        };
        let (is_vetoed, open_links) = (
            open.verdict != Verdict::Converged,
            open.instance.find_open_links(),
        );
        log::trace!(
            "instance id={} is_vetoed={is_vetoed} is_absent={} continuity={:?}",
            open.instance.id,
            open.is_absent,
            self.leases.get_continuity()
        );
        self.finished = Some(FinishedInstance {
            id: open.instance.id,
            ended_at: start,
            is_vetoed,
            open_links,
            unsent_links: 0,
        });
        if is_vetoed {
            return self.leases.apply_veto(context, start);
        }
        self.adopted_at = start;
        let (offer, totals) = if !open.is_absent {
            let sums = open.estimate_sums(context.parameters);
            let sums = from_fn(|lane| sums[lane]);
            (
                open.offer,
                decode_diffused_totals(sums, &open.offer, context.parameters),
            )
        } else if let Some(previous) = self.leases.get_previous_lease() {
            // The site ramps to 0 W while the others take over its share.
            (Offer::EMPTY, previous.totals)
        } else {
            return leave_fallback(context, start);
        };
        let lease = Lease {
            gateways: open.gateways,
            holds_command: false,
            ..Lease::new(start, TIMING, totals, offer)
        };
        (self.leases).adopt_lease(context, lease, open.has_quorum, open_links);
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        link_index: usize,
        frame: DiffusionFrame,
    ) {
        if let Some(finished) = &mut self.finished
            && (frame.instance_id, frame.body) == (finished.id, MixBody::Veto)
            && !finished.is_vetoed
            && finished.open_links & 1 << link_index != 0
        {
            finished.is_vetoed = true;
            finished.unsent_links = finished.open_links;
            self.leases.apply_late_veto(context, finished.ended_at);
        }
        let Some(open) = &mut self.open else {
            return;
        };
        self.leases
            .record_confirmation(link_index, frame.continuity);
        if frame.instance_id == open.instance.id
            && (self.leases).handle_continuity(context, frame.continuity)
        {
            open.instance.mark_all_links_unsent();
        }
        match frame.body {
            MixBody::Message(message) if open.verdict == Verdict::Mixing => {
                (open.instance).handle_message(link_index, frame.instance_id, message)
            }
            MixBody::Veto if frame.instance_id == open.instance.id => open.veto(),
            MixBody::Message(_) | MixBody::Veto => {}
        }
    }

    /// Returns the links to probe, once per instance, so that a dead peer spoils no further one.
    pub fn poll_silent_links(&mut self) -> Option<u64> {
        let open = (self.open.as_mut())
            .filter(|open| open.verdict != Verdict::Mixing)
            .filter(|open| !open.has_reported_silent_links)?;
        open.has_reported_silent_links = true;
        Some(open.instance.find_silent_links(EXCHANGE_COUNT))
    }

    /// Bit `i` is set if link `i` has a frame to send.
    pub fn get_unsent_links(&self) -> u64 {
        let veto_links = (self.finished.as_ref()).map_or(0, |finished| finished.unsent_links);
        veto_links | (self.open.as_ref()).map_or(0, |open| open.instance.unsent_links)
    }

    pub fn poll_frame(&mut self, link_index: usize) -> Option<DiffusionFrame> {
        if let Some(finished) = &mut self.finished
            && finished.unsent_links & 1 << link_index != 0
        {
            finished.unsent_links &= !(1 << link_index);
            return Some(DiffusionFrame {
                instance_id: finished.id,
                body: MixBody::Veto,
                continuity: Continuity::Unknown,
            });
        }
        let open = self.open.as_mut()?;
        let mut frame = open.instance.poll_frame(link_index)?;
        frame.continuity = self.leases.get_continuity();
        if open.verdict == Verdict::Vetoed {
            frame.body = MixBody::Veto;
        }
        Some(frame)
    }

    /// Must follow a pause, and a change of the link indexes.
    pub fn discard_instance(&mut self) {
        self.open = None;
        self.finished = None;
        self.leases = DiffusedLeases::default();
    }
}
