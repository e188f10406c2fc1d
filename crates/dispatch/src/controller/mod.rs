//! One site's offers, from its battery's readings, its owner's settings and the fleet's totals.

mod curve;
mod report;
mod status;

pub use status::StatusNoise;

use crate::balance::Balancer;
use crate::blend::{Blender, EpochOutcome};
use crate::device::Device;
use crate::limits::{OwnerLimits, OwnerLimitsError};
use crate::offer::*;
use crate::slew::SlewBudget;
use crate::tracker::CurveTracker;
use curve::write_balance_lanes;
use nexbridge_types::battery::LearnedLimits;
use nexbridge_types::{BatteryReading, Instant, Nameplate, Power};
use std::time::Duration;

/// After this time without power in its offers or assignments, a draining site is drained.
const DRAIN_SETTLING_TIME: Duration = Duration::from_secs(3);

pub struct Controller {
    device: Device,
    balancer: Balancer,
    tracker: CurveTracker,
    blender: Blender,
    /// The curve of the previous offer.
    curve: Curve,
    offered_at: Instant,
    /// The totals and the target of the previous offer, while its result is in use.
    reported_for: Option<(FleetTotals, Power)>,
    balancing_since: Instant,
    /// False until the first setpoint. An idle fleet delivers nothing, so its curves need no slew limit.
    is_fleet_active: bool,
    /// If true, an idle fleet may be one that has lost its setpoint in a blackout.
    has_restarted: bool,
    is_drain_requested: bool,
    drain_started_at: Option<Instant>,
    /// The last time at which an offer or an assignment had power.
    active_at: Instant,
    is_delivering: bool,
    status_noise: StatusNoise,
}

impl Controller {
    pub fn new(nameplate: Nameplate) -> Self {
        Self {
            device: Device::new(nameplate),
            balancer: Balancer::default(),
            tracker: CurveTracker::default(),
            blender: Blender::default(),
            curve: [0.0; KNOT_COUNT],
            offered_at: Instant::default(),
            reported_for: None,
            balancing_since: Instant::default(),
            is_fleet_active: false,
            has_restarted: false,
            is_drain_requested: false,
            drain_started_at: None,
            active_at: Instant::default(),
            is_delivering: true,
            status_noise: StatusNoise::default(),
        }
    }

    pub fn get_device(&self) -> &Device {
        &self.device
    }

    pub fn get_device_mut(&mut self) -> &mut Device {
        &mut self.device
    }

    /// Replaces the nameplate, and forgets what was learned about the previous battery.
    pub fn set_nameplate(&mut self, nameplate: Nameplate) {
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

    /// Whether a drain has finished, so that the site can stop without affecting the fleet's power.
    pub fn is_drained(&self) -> bool {
        self.is_drain_requested && self.has_left()
    }

    fn has_left(&self) -> bool {
        self.drain_started_at.is_some() && self.offered_at - self.active_at >= DRAIN_SETTLING_TIME
    }

    /// Takes the arrival of a setpoint. The first one ends the fleet's idle state.
    pub fn handle_setpoint(&mut self, now: Instant) {
        self.is_fleet_active = true;
        self.device.handle_setpoint(now);
    }

    /// Returns the fleet to its idle state.
    pub fn handle_stop(&mut self) {
        self.is_fleet_active = false;
        self.has_restarted = true;
        self.device.handle_stop();
    }

    /// Takes a result that counts this site, for [`Self::compute_assignment`].
    pub fn handle_outcome(&mut self, now: Instant, outcome: EpochOutcome) {
        if !self.is_fleet_active && !self.has_restarted {
            self.device.handle_first_start();
        }
        self.blender.handle_outcome(now, outcome);
    }

    /// Makes the next result apply at once, because the earlier ones no longer sum to the target.
    pub fn discard_outcomes(&mut self) {
        self.reported_for = None;
        self.blender.clear_ramps();
    }

    /// Takes a result that does not count this site, and whose offer is [`Offer::EMPTY`]. If the next
    /// result counts the site again, it ramps up from zero while the other sites ramp down.
    pub fn handle_exclusion(&mut self, now: Instant, outcome: EpochOutcome) {
        self.discard_outcomes();
        self.blender.handle_outcome(now, outcome);
    }

    /// Returns the site's share of the fleet power `target`, which ramps between successive results.
    pub fn compute_assignment(&mut self, now: Instant, target: Power) -> Power {
        self.device.meter.handle_target(now, Some(target));
        self.blender.compute_power(now, target)
    }

    /// Returns when the assignment is next to be computed and written, apart from renewals.
    pub fn get_next_write_time(&self, now: Instant) -> Option<Instant> {
        let times = [
            self.blender.get_next_write_time(now),
            self.device.get_next_write_time(),
        ];
        times.into_iter().flatten().min()
    }

    /// Returns when the battery is to be polled, if that is sooner than usual. A reading or a result changes it.
    pub fn get_next_poll_time(&self) -> Option<Instant> {
        self.device.get_next_poll_time()
    }

    /// Takes one poll of the battery, about once a second. `None` means that it does not answer.
    pub fn handle_reading(&mut self, now: Instant, reading: Option<BatteryReading>) {
        self.device.handle_reading(now, reading);
    }

    /// Takes the power that the mesh assigns to the site, and returns the setpoint to write to the
    /// battery, if any. There always is one if `is_renewal_due`.
    pub fn poll_write(
        &mut self,
        now: Instant,
        assigned: Power,
        is_renewal_due: bool,
    ) -> Option<Power> {
        if assigned != Power::ZERO {
            self.active_at = now;
        }
        self.device.poll_write(now, assigned, is_renewal_due)
    }

    /// [`Self::poll_write`] for a caller that writes in any case.
    pub fn handle_assignment(&mut self, now: Instant, assigned: Power) -> Power {
        (self.poll_write(now, assigned, true)).expect("a renewal is always written")
    }

    /// Builds the input to a new epoch. `totals` is the newest result and `target` the current fleet power.
    pub fn build_offer(
        &mut self,
        now: Instant,
        unit: LaneUnit,
        totals: Option<&FleetTotals>,
        target: Power,
    ) -> Offer {
        // A site that has lost track of its charge leaves like a drained one.
        let is_leaving = self.is_drain_requested || !self.device.is_level_reliable();
        self.drain_started_at = is_leaving.then(|| self.drain_started_at.unwrap_or(now));
        let capacity = self.device.get_nameplate().capacity.0 as f64;
        let mut lanes = [0; LANE_COUNT];
        lanes[SITE_COUNT_LANE] = 1;

        (
            lanes[REACHABLE_CAPACITY_LANE],
            lanes[REACHABLE_REMAINDER_LANE],
        ) = unit.encode_capacity(capacity);
        lanes[METERED_POWER_LANE] = unit.encode(self.report_power(now, totals, target));
        let gain = self.blender.compute_budget_gain();
        let budget = totals.map(|totals| SlewBudget::new(totals, target, gain));
        if let Some(level) = self.device.get_level_percent(now) {
            if let Some((totals, budget)) = totals.zip(budget.as_ref()) {
                // In a saturated fleet, a probe that the battery follows only lessens the shortfall.
                let shortfall = (target - totals.clamp_power(target)).0.abs() as f64;
                let tolerance = budget.get_tolerance() + shortfall;
                self.device
                    .set_fleet_scale(tolerance, unit.decode(1) as f64);
            }
            let mut input = self.build_balance_input(now, level, totals, budget.as_ref());
            // A false 0% would pull the mean away from every other site, so the site claims the mean.
            let is_suspect = self.device.is_level_suspect();
            let claimed_level = match is_suspect {
                true => level - std::mem::take(&mut input.distance),
                false => level,
            };
            // The offers of an idling component are zero too, so that it resumes under the slew limit.
            if self.is_fleet_active && input.site_count > 1 && self.blender.is_idling(target) {
                self.tracker.stop_curve(&mut self.curve);
            }
            self.update_curve(now, level, &input, budget.as_ref());
            lanes[SLEW_DEMAND_LANE] =
                (self.tracker.get_demand().powi(2) * SLEW_DEMAND_SCALE).round() as i32;
            if !self.has_left() && !self.device.is_stuck() && (totals.is_some() || !is_suspect) {
                write_balance_lanes(&mut lanes, unit, claimed_level, &input);
                lanes[UNBALANCED_COUNT_LANE] |= i32::from(is_suspect);
            }
        } else {
            (self.curve, self.tracker) = ([0.0; KNOT_COUNT], CurveTracker::default());
        }
        if !self.is_fleet_active {
            lanes[SLEW_DEMAND_LANE] = IDLE_SLEW_DEMAND;
        }
        for (lane, power) in lanes.iter_mut().zip(self.curve) {
            *lane = unit.encode(power);
        }
        if self.curve != [0.0; KNOT_COUNT] {
            self.active_at = now;
        }
        self.offered_at = now;
        let offer = Offer { lanes };
        let withheld = self.compute_withheld_power(now, target);
        // Many sites may leave service at once, each with an insignificant power.
        let is_leaving_service = self.blender.is_in_service() && !offer.is_in_service();
        self.is_delivering = withheld == 0.0
            || !(is_leaving_service
                || budget.is_some_and(|budget| budget.is_significant(withheld)));
        offer
    }

    /// Whether the site delivered its assignment at the latest offer. If not, the fleet is short until
    /// the result of that offer applies, so [`Self::handle_interruption`] must precede it at every site.
    pub fn is_delivering(&self) -> bool {
        self.is_delivering
    }

    /// Returns the part of the site's assignment that a known limit keeps it from delivering.
    fn compute_withheld_power(&self, now: Instant, target: Power) -> f64 {
        let assigned = self.blender.compute_power(now, target).0 as f64;
        assigned - self.device.predict_power(now, assigned)
    }
}
