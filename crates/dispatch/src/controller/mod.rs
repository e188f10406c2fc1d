//! One site's offers, from its battery's readings, its owner's settings and the fleet's totals.

mod curve;
mod report;
mod retirement;
mod status;
mod write;
mod zone;

pub use status::StatusNoise;

use crate::balance::Balancer;
use crate::circulation::{CapShare, CirculationLimiter};
use crate::device::Device;
use crate::disclosure::{MIN_PROTECTED_SITE_COUNT, compute_hidden_distance};
use crate::lease::Lease;
use crate::limits::{OwnerLimits, OwnerLimitsError};
use crate::mean::{MeanEstimate, MeanOrigin, RatioMean};
use crate::offer::*;
use crate::schedule::Schedule;
use crate::slew::SlewBudget;
use crate::sustain::SustainBasis;
use crate::timing::LeaseTiming;
use crate::tracker::CurveTracker;
use crate::zone::ZoneLimiter;
use curve::{remove_mean_weight, write_balance_lanes};
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::service::SustainedPeriod;
use nexbridge_types::{BatteryReading, Energy, GatewaySet, Instant, Nameplate, Power};
use retirement::Retirement;
use std::time::Duration;

/// After this time without power in its offers or assignments, a draining site is drained.
const DRAIN_SETTLING_TIME: Duration = Duration::from_secs(3);

pub struct Controller {
    device: Device,
    balancer: Balancer,
    circulation: CirculationLimiter,
    zones: Option<ZoneLimiter>,
    tracker: CurveTracker,
    schedule: Schedule,
    mean: MeanEstimate,
    /// The command and the assignment of the newest call of [`Self::poll_write`].
    command: Power,
    assigned: Power,
    /// The largest change of the assignment, in W, that needs no write of its own.
    write_deadband: f64,
    write_at: Instant,
    /// The time of the newest write.
    written_at: Option<Instant>,
    /// When the host last delayed a write.
    late_write_at: Option<Instant>,
    /// When the revert timer that an earlier process has started can last expire. `None` before the first call
    /// of [`Self::poll_write`].
    inherited_timer_end: Option<Instant>,
    /// The curve of the previous offer.
    curve: Curve,
    /// Its first and its last knot, before the reach of a ramp-limited inverter has narrowed them.
    unnarrowed_knots: [f64; 2],
    offered_at: Instant,
    balancing_since: Instant,
    /// False until the first setpoint. An idle fleet delivers nothing.
    is_fleet_active: bool,
    /// If true, an idle fleet may be one that has lost its setpoint in a blackout.
    has_restarted: bool,
    allows_counterflow: bool,
    reserve_started_at: Option<Instant>,
    ramp_delay: Duration,
    is_drain_requested: bool,
    drain_started_at: Option<Instant>,
    retirement: Option<Retirement>,
    /// The last time at which an offer or an assignment had power.
    active_at: Instant,
    is_delivering: bool,
    status_noise: StatusNoise,
    /// By `SustainedPeriod`, once the site has heard a result for it.
    sustain_bases: [Option<SustainBasis>; SustainedPeriod::ALL.len()],
}

/// What a site knows about the epoch for which it builds an offer.
#[derive(Clone, Copy)]
pub struct OfferRequest {
    pub unit: LaneUnit,
    pub timing: LeaseTiming,
    pub started_at: Instant,
    /// The site's leases must last until then, or the result of the epoch will start from 0 W.
    pub continuity_until: Instant,
    /// False keeps the site out of service.
    pub is_permitted: bool,
}

impl Controller {
    pub fn new(nameplate: Nameplate) -> Self {
        Self {
            device: Device::new(nameplate),
            balancer: Balancer::default(),
            circulation: CirculationLimiter::default(),
            zones: None,
            tracker: CurveTracker::default(),
            schedule: Schedule::default(),
            mean: MeanEstimate::default(),
            command: Power::ZERO,
            assigned: Power::ZERO,
            write_deadband: 0.0,
            write_at: Instant::default(),
            written_at: None,
            late_write_at: None,
            inherited_timer_end: None,
            curve: [0.0; KNOT_COUNT],
            unnarrowed_knots: [0.0; 2],
            offered_at: Instant::default(),
            balancing_since: Instant::default(),
            is_fleet_active: false,
            has_restarted: false,
            allows_counterflow: true,
            reserve_started_at: None,
            ramp_delay: Duration::ZERO,
            is_drain_requested: false,
            drain_started_at: None,
            retirement: None,
            active_at: Instant::default(),
            is_delivering: true,
            status_noise: StatusNoise::default(),
            sustain_bases: Default::default(),
        }
    }

    pub fn get_capacity(&self) -> Energy {
        self.device.get_nameplate().capacity
    }

    pub fn get_device(&self) -> &Device {
        &self.device
    }

    pub fn get_device_mut(&mut self) -> &mut Device {
        &mut self.device
    }

    /// Replaces the nameplate, and forgets what was learned about the previous battery.
    pub fn set_nameplate(&mut self, nameplate: Nameplate) {
        self.retirement = None;
        self.device.set_nameplate(nameplate);
    }

    /// Returns what the next process is to pass to [`Self::restore_limits`].
    pub fn get_learned_limits(&self) -> LearnedLimits {
        self.device.get_learned_limits()
    }

    pub fn restore_limits(&mut self, limits: LearnedLimits) {
        self.device.restore_limits(limits);
    }

    /// Must precede the first result if the site has run before.
    pub fn handle_restart(&mut self) {
        self.has_restarted = true;
        self.device.handle_restart();
    }

    /// Replaces the owner's limits. They bind the next write, so a limit below the current power
    /// leaves the fleet short until the next offer is in use.
    pub fn set_owner_limits(&mut self, limits: OwnerLimits) -> Result<(), OwnerLimitsError> {
        self.device.set_owner_limits(limits)
    }

    /// Ramps the site's offers to zero and takes it out of service, or returns it to service.
    pub fn set_drained(&mut self, is_drained: bool) {
        self.is_drain_requested = is_drained;
    }

    /// Sets whether the site may offer a *counterflow*: a power whose sign is not the command's. Without
    /// any, every part of the fleet delivers between zero and the command, and only its split balances.
    pub fn allow_counterflow(&mut self, is_allowed: bool) {
        self.allows_counterflow = is_allowed;
    }

    /// Takes the site's share of a cap on circulating power, before each offer.
    pub fn set_cap_share(&mut self, share: Option<CapShare>) {
        if self.circulation.set_share(share, &self.device) {
            self.tracker.repeat_start_ramp();
        }
    }

    /// Completes the offer for an epoch with [`crate::Topic::CIRCULATION`].
    pub fn write_circulation_lanes(&mut self, now: Instant, offer: &mut Offer, unit: LaneUnit) {
        (self.circulation).write_topic_lanes(now, offer, unit, &self.schedule, &self.device);
    }

    /// Sets since when the site keeps its power in *reserve*: it delivers only what the others' inner knots cannot.
    pub fn set_reserve_start(&mut self, time: Option<Instant>) {
        self.reserve_started_at = time;
    }

    /// Takes the time by which the site hears its leases after their start, which slows the change of its offers.
    pub fn set_ramp_delay(&mut self, ramp_delay: Duration) {
        self.ramp_delay = ramp_delay;
    }

    /// Whether a drain has finished, so that the site can stop without affecting the fleet's power.
    pub fn is_drained(&self) -> bool {
        self.is_drain_requested && self.has_left()
    }

    fn has_left(&self) -> bool {
        self.drain_started_at.is_some() && self.offered_at - self.active_at >= DRAIN_SETTLING_TIME
    }

    /// Takes an offer or an assignment with power. That of a stuck or drained battery is not the site's to hand over.
    fn record_activity(&mut self, now: Instant) {
        let is_uncontrolled = self.device.is_stuck()
            || (self.device.get_uncontrolled_power(now)).is_some_and(|power| power != 0.0);
        if !self.has_left() && !is_uncontrolled {
            self.active_at = now;
        }
    }

    /// Takes the arrival of a setpoint. The first one ends the fleet's idle state.
    pub fn handle_setpoint(&mut self, now: Instant) {
        self.is_fleet_active = true;
        self.device.handle_setpoint(now);
    }

    /// Returns the fleet to its idle state. A node also calls it at its start.
    pub fn handle_stop(&mut self) {
        self.has_restarted |= std::mem::take(&mut self.is_fleet_active);
        self.device.handle_stop();
    }

    pub fn handle_lease(&mut self, now: Instant, lease: Lease) {
        if !self.is_fleet_active && !self.has_restarted && lease.offer.is_counted() {
            self.device.handle_first_start();
        }
        if lease.is_switch() {
            self.request_step_poll(now, &lease);
        }
        self.schedule.insert_lease(now, lease);
    }

    /// Returns what [`Self::handle_ratio_mean`] needs about an instance of ratio consensus whose input is the newest
    /// offer. The site uses its ratio until `max_age` after `started_at`.
    pub fn build_mean_origin(&self, started_at: Instant, max_age: Duration) -> MeanOrigin {
        self.mean.build_origin(started_at, max_age)
    }

    /// Takes the site's ratio at the end of an instance.
    pub fn handle_ratio_mean(&mut self, origin: MeanOrigin, ratio_percent: f64) {
        self.mean.handle_ratio(origin, ratio_percent);
    }

    /// Returns the mean from ratio consensus, if the site balances toward it.
    pub fn get_ratio_mean(&self, now: Instant) -> Option<RatioMean> {
        self.mean
            .describe_ratio(&self.get_counted_lease(now)?.totals)
    }

    /// Returns the mean toward which the site balances, if it is of enough sites to hide this one's level.
    pub fn get_public_mean_percent(&self, now: Instant) -> Option<f64> {
        let totals = &self.get_counted_lease(now)?.totals;
        (self.mean.get_percent(totals))
            .filter(|_| f64::from(totals.get_site_count()) >= MIN_PROTECTED_SITE_COUNT)
    }

    /// Postpones the end of the newest lease to `end`.
    pub fn extend_lease(&mut self, end: Instant) {
        self.schedule.extend_lease(end);
    }

    /// Takes a stop order, for which a starting site does not wait until its inverter has reverted.
    pub fn handle_stop_order(&mut self) {
        self.inherited_timer_end = Some(Instant::default());
        // A stopped fleet may have had a setpoint.
        self.has_restarted = true;
    }

    /// Must follow every change of which gateways are a quorum.
    pub fn update_quorums(&mut self, is_quorum: impl Fn(GatewaySet) -> bool) {
        self.schedule.update_quorums(is_quorum);
    }

    /// The newest lease, if it counts this site and has not ended.
    fn get_counted_lease(&self, now: Instant) -> Option<&Lease> {
        (self.schedule.get_newest_lease(now)).filter(|lease| lease.offer.is_counted())
    }

    /// Whether the newest lease counts the site's capacity, and so its level in the mean.
    fn is_in_service(&self, now: Instant) -> bool {
        (self.get_counted_lease(now)).is_some_and(|lease| lease.offer.is_in_service())
    }

    /// Returns when the battery is to be polled, if that is sooner than usual. A reading or a result changes it.
    pub fn get_next_poll_time(&self) -> Option<Instant> {
        self.device.get_next_poll_time()
    }

    /// Takes one poll of the battery, about once a second. `None` means that it does not answer.
    pub fn handle_reading(&mut self, now: Instant, reading: Option<BatteryReading>) {
        self.device.handle_reading(now, reading);
    }

    /// Builds the input to a new epoch. `command` is as for [`Self::poll_write`].
    pub fn build_offer(&mut self, now: Instant, request: OfferRequest, command: Power) -> Offer {
        self.update_zone_range();
        let offer = self.build_dispatch_offer(now, request, command);
        self.is_delivering &= !self.exceeds_zone_range(now, command);
        self.add_measurements(now, request, offer)
    }

    /// Builds the lanes on which the sites' powers depend.
    fn build_dispatch_offer(
        &mut self,
        now: Instant,
        request: OfferRequest,
        command: Power,
    ) -> Offer {
        let OfferRequest { unit, timing, .. } = request;
        let lease = self.get_counted_lease(now).copied();
        let totals = lease.as_ref().map(|lease| &lease.totals);
        let target = lease.map_or(Power::ZERO, |lease| lease.get_target(command));
        // A site that has lost track of its charge leaves like a drained one.
        let is_leaving = self.is_drain_requested || !self.device.is_level_reliable();
        self.drain_started_at = is_leaving.then(|| self.drain_started_at.unwrap_or(now));
        let mut lanes = [0; LANE_COUNT];
        lanes[SITE_COUNT_LANE] = 1;
        if let Some(totals) = totals {
            self.mean.extrapolate(now, totals, target);
            lanes[RATIO_MEAN_COUNT_LANE] = i32::from(self.mean.get_ratio_percent(totals).is_some());
        }
        let budget = totals.map(|totals| {
            SlewBudget::new(totals, target, timing)
                .limit_gain(timing, self.ramp_delay)
                .allow_for_jitter(timing, self.has_late_writes(now))
        });
        self.device.set_drained(self.has_left());
        let uncontrolled_power = (self.device.get_uncontrolled_power(now))
            .filter(|power| request.is_permitted && (*power != 0.0 || self.device.is_stuck()));
        let has_curve = request.is_permitted
            && uncontrolled_power.is_none()
            && !self.device.has_inherited_power();
        if let Some(level) = self.device.get_level_percent(now).filter(|_| has_curve) {
            self.device.set_offer_unit(unit.decode(1) as f64);
            if let Some(budget) = &budget {
                self.write_deadband = budget.compute_write_deadband();
            }
            let mut input = self.build_balance_input(now, level, timing, totals, budget.as_ref());
            // A false 0% would pull the mean away from every other site, so the site claims the mean. It does not
            // wait for a lease that counts it, because the time at which it enters service shows in the traffic.
            let is_suspect = self.device.is_level_suspect();
            let mut claimed_level = Some(level);
            if is_suspect {
                input.distance = 0.0;
                claimed_level = (self.schedule.get_newest_lease(now))
                    .and_then(|lease| self.mean.get_percent(&lease.totals));
            }
            self.update_curve(now, level, &request, &input, budget.as_ref());
            lanes[SLEW_DEMAND_LANE] =
                (self.tracker.get_demand().powi(2) * SLEW_DEMAND_SCALE).round() as i32;
            lanes[RAMP_DELAY_LANE] = (self.ramp_delay.as_secs_f64() / RAMP_DELAY_UNIT_S)
                .powi(2)
                .min(MAX_SITE_LANE_VALUE) as i32;
            if !self.has_left() && !self.device.is_stuck() {
                let has_claim = claimed_level.is_some();
                let claimed_level = claimed_level.unwrap_or(level);
                let hidden_distance = self.schedule.get_newest_lease(now).map_or(0.0, |lease| {
                    compute_hidden_distance(claimed_level, input.capacity, &lease.totals)
                });
                if totals.is_some() {
                    input.distance -= hidden_distance;
                }
                (self.circulation).update_demand(&input, is_suspect);
                write_balance_lanes(&mut lanes, unit, claimed_level - hidden_distance, &input);
                lanes[UNBALANCED_COUNT_LANE] |= i32::from(is_suspect);
                if !has_claim {
                    remove_mean_weight(&mut lanes);
                }
            }
        } else {
            (self.curve, self.tracker) = ([0.0; KNOT_COUNT], CurveTracker::default());
        }
        // The others cover for an uncontrolled power. It is not in `self.curve`, from which the next ramp starts.
        let curve = uncontrolled_power.map_or(self.curve, |power| [power; KNOT_COUNT]);
        for (lane, power) in lanes.iter_mut().zip(curve) {
            *lane = unit.encode(power);
        }
        if self.curve != [0.0; KNOT_COUNT] {
            self.record_activity(now);
        }
        self.offered_at = now;
        let mut offer = Offer {
            lanes,
            envelope: None,
        };
        (self.circulation).declare_flow(now, &mut offer, unit, &self.device);
        let withheld = self.compute_withheld_power(now, command);
        // Many sites may leave service at once, each with an insignificant power.
        let is_leaving_service = self.is_in_service(now) && !offer.is_in_service();
        // Every reading moves the estimate of a limit by a part of its noise, which is no shortfall.
        let is_significant = withheld.abs() > self.device.get_noise()
            && budget.is_some_and(|budget| budget.is_significant(withheld));
        self.is_delivering = withheld == 0.0 || !(is_leaving_service || is_significant);
        offer
    }

    /// Adds the site's presence and its metered power to `offer`.
    fn add_measurements(&self, now: Instant, request: OfferRequest, mut offer: Offer) -> Offer {
        let capacity = self.device.get_nameplate().capacity.0 as f64;
        let lanes = &mut offer.lanes;
        lanes[SITE_COUNT_LANE] = 1;
        (
            lanes[REACHABLE_CAPACITY_LANE],
            lanes[REACHABLE_REMAINDER_LANE],
        ) = request.unit.encode_capacity(capacity);
        lanes[METERED_POWER_LANE] =
            (request.unit).encode(self.report_power(now, request.started_at));
        offer
    }

    /// Whether the site delivered its assignment at the latest offer. If not, the fleet is short until
    /// the result of that offer applies, whose lease must therefore be a switch.
    pub fn is_delivering(&self) -> bool {
        self.is_delivering
    }

    /// Returns the part of the site's assignment that a known limit keeps it from delivering.
    fn compute_withheld_power(&self, now: Instant, command: Power) -> f64 {
        let assigned = self.compute_assignment(now, command).0 as f64;
        assigned - self.device.predict_power(now, assigned)
    }
}
