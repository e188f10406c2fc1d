//! The curve and the balance lanes of a site's offers.

use super::{Controller, OfferRequest};
use crate::balance::{BalanceInput, INNER_BAND_PERCENT};
use crate::cover::{SlowInverter, compute_reach_time};
use crate::knots::{build_curve, compute_absorbable_power};
use crate::limits::get_rating;
use crate::offer::*;
use crate::plan::CurveMotion;
use crate::slew::SlewBudget;
use crate::timing::LeaseTiming;
use crate::tracker::Goal;
use nexbridge_types::{Instant, Power};

/// Near a charge limit, the site offers what it can sustain for these times. The inner knots taper
/// earlier, so that the site hands over its share slowly while the fleet has power to spare. At 1C
/// the outer taper and twice the largest offset add up to the 1.8 points that privacy may reserve.
const OUTER_SUSTAIN_TIME_S: f64 = 10.0;
const INNER_SUSTAIN_TIME_S: f64 = 40.0;
/// A site whose reading of 0% is suspect charges with this share of its limit, which moves a true reading.
const SENSOR_TEST_SHARE: f64 = 0.05;

impl Controller {
    /// Describes the curve of the newest offer.
    pub fn get_curve_motion(&self) -> CurveMotion {
        // No plan may change a curve whose flow is declared.
        if self.circulation.has_cap() {
            return CurveMotion::Restarted;
        }
        // The curve of a slow inverter follows its power, and so each command.
        let is_urgent =
            self.drain_started_at.is_some() || SlowInverter::detect(&self.device).is_some();
        match self.tracker.get_goal_curve() {
            Some(_) if is_urgent => CurveMotion::Urgent,
            Some(goal) => CurveMotion::Tracking(goal),
            None if !is_urgent && self.tracker.can_defer_start() => CurveMotion::Joining,
            None => CurveMotion::Restarted,
        }
    }

    pub(super) fn build_balance_input(
        &self,
        now: Instant,
        level: f64,
        timing: LeaseTiming,
        totals: Option<&FleetTotals>,
        budget: Option<&SlewBudget>,
    ) -> BalanceInput {
        let period_s = timing.period.as_secs_f64();
        let max_rate = SlowInverter::detect(&self.device)
            .map_or(f64::INFINITY, |inverter| inverter.max_in_band_w_per_s);
        let compute_rate = |rating| {
            (budget.map_or(1.0, |budget| budget.compute_dependable_change(rating)) / period_s)
                .min(max_rate)
        };
        let mean = totals.and_then(|totals| self.mean.get_percent(totals));
        let capacity = self.device.get_nameplate().capacity.0.max(1) as f64;
        let distance = mean.map_or(0.0, |mean| level - mean);
        BalanceInput {
            capacity,
            absorbable_power: self
                .get_counted_lease(now)
                .filter(|lease| lease.totals.lanes[BLOCKED_COUNT_LANE] > 0)
                .map(|lease| {
                    compute_absorbable_power(lease, self.command, capacity, distance.signum())
                }),
            mean_capacity: totals.map_or(1.0, FleetTotals::get_mean_capacity),
            distance,
            mean_speed: budget.map_or(0.0, SlewBudget::get_mean_speed),
            range: self.device.compute_offer_range(level, INNER_SUSTAIN_TIME_S),
            fleet_capacity: totals.map_or(f64::INFINITY, FleetTotals::get_in_service_capacity),
            effective_site_count: totals.map_or(1.0, FleetTotals::get_effective_site_count),
            mean_time_to_band_s: totals.map_or(0.0, FleetTotals::get_mean_time_to_band_s),
            unbalanced_share: totals.map_or(0.0, FleetTotals::get_unbalanced_share),
            blocked_share: totals.map_or(0.0, FleetTotals::get_blocked_share),
            is_level_precise: self.device.is_level_precise(),
            elapsed_s: (now - self.balancing_since).as_secs_f64(),
            slew_rate: compute_rate(0.0),
            braking_rate: compute_rate(get_rating(self.device.get_nameplate())),
        }
    }

    pub(super) fn update_curve(
        &mut self,
        now: Instant,
        level: f64,
        request: &OfferRequest,
        input: &BalanceInput,
        budget: Option<&SlewBudget>,
    ) {
        let range = self.device.compute_offer_range(level, OUTER_SUSTAIN_TIME_S);
        if !self.balancer.is_active() || self.curve[CENTER_KNOT] == 0.0 {
            self.balancing_since = now;
        }
        let is_leaving = self.drain_started_at.is_some();
        let desired = if is_leaving || self.reserve_started_at.is_some() {
            [range.clamp(0.0); KNOT_COUNT]
        } else {
            self.balancer.handle_power(input, self.curve[CENTER_KNOT]);
            let mut curve = build_curve(input, self.balancer.compute_bias(input), range);
            if !self.allows_counterflow {
                curve = remove_counterflow(curve);
            }
            let test_power =
                f64::from(self.device.is_level_suspect()) * SENSOR_TEST_SHARE * range.lowest;
            let mut curve = curve.map(|power| range.clamp(power + test_power));
            (self.circulation).shape_desired_curve(&mut curve, input);
            curve
        };
        // A connected site keeps its center, which is its priority when a large command makes power scarce.
        let lease = self.get_counted_lease(now);
        if let Some(inverter) = SlowInverter::detect(&self.device)
            && lease.is_none_or(|lease| !lease.holds_command)
        {
            let assigned = lease.map_or(Power::ZERO, |lease| {
                lease.totals.compute_site_power(&lease.offer, Power::ZERO)
            });
            let ramp_duration = request.timing.get_ramp_duration();
            inverter.limit_unassigned_power(&mut self.curve, assigned.0 as f64, ramp_duration);
        }
        let is_timely = self.ramp_delay.is_zero();
        // The outer knots of a late site follow the slew limit, which would take minutes to undo an earlier reach.
        if !is_timely
            && !is_leaving
            && self.tracker.has_started()
            && self.device.get_ramp_rate().is_finite()
        {
            [self.curve[0], self.curve[KNOT_COUNT - 1]] = self.unnarrowed_knots;
        }
        let previous_curve = self.curve;
        let is_continuous = self.is_fleet_active
            && (self.schedule.get_newest_lease(request.continuity_until))
                .is_some_and(|lease| self.schedule.is_usable(lease));
        match budget {
            // A curve that starts from 0 W has no balancing flow, so however few sites hear its lease or
            // its setpoint, their sum is between zero and the command.
            _ if !is_continuous && (budget.is_some() || self.tracker.has_started()) => {
                self.tracker.restart_curve(&mut self.curve, desired);
            }
            // Without totals the site knows neither the mean nor the budget, and keeps its curve.
            None if !is_leaving => {}
            // A mean that omits the returning sites could start their fast ramp in the wrong direction.
            _ if !is_leaving && !self.tracker.has_started() && !self.is_in_service(now) => {}
            Some(budget) if self.tracker.has_started() => {
                let goal = Goal {
                    curve: desired,
                    input,
                    rating: get_rating(self.device.get_nameplate()),
                    period: request.timing.period,
                    has_overshot: self.balancer.has_overshot(),
                    drain_started_at: self.drain_started_at.or(self.reserve_started_at),
                };
                self.tracker
                    .advance_curve(now, &mut self.curve, &goal, budget)
            }
            Some(budget) => {
                (self.tracker).join_fleet(&mut self.curve, budget.limit_first_curve(desired), input)
            }
            _ => self.tracker.restart_curve(&mut self.curve, desired),
        }
        let (limits, mut range) = (range, range);
        let mut outer_knots = [self.curve[0], self.curve[KNOT_COUNT - 1]];
        if let Some(inverter) = SlowInverter::detect(&self.device) {
            let period = request.timing.period;
            let has_deadline = is_leaving || input.distance.abs() > INNER_BAND_PERCENT;
            if is_continuous {
                inverter.limit_change(
                    &mut self.curve,
                    &previous_curve,
                    limits,
                    period,
                    has_deadline,
                );
            }
            outer_knots = [self.curve[0], self.curve[KNOT_COUNT - 1]];
            if is_continuous && !is_leaving {
                let is_fleet_saturated = self.get_counted_lease(now).is_some_and(|lease| {
                    let target = lease.get_target(self.command);
                    lease.totals.clamp_power(target) != target
                });
                let time = compute_reach_time(request.timing, is_fleet_saturated);
                if let Some(reach) = self.device.compute_reach(now, time) {
                    range = range.clamp_range(reach);
                    self.curve = self.curve.map(|power| range.clamp(power));
                }
            }
            inverter.withdraw_share(&mut self.curve, input, self.balancer.is_active());
            // The site must be able to follow a withdrawal too.
            if is_continuous {
                inverter.limit_change(
                    &mut self.curve,
                    &previous_curve,
                    limits,
                    period,
                    has_deadline,
                );
            }
        }
        // The reach of an earlier offer may have moved the whole curve to one side of 0 W. The slew limit must not
        // keep it there, or the fleet could not follow a smaller command, nor an island idle.
        self.curve[0] = self.curve[0].min(0.0);
        self.curve[KNOT_COUNT - 1] = self.curve[KNOT_COUNT - 1].max(0.0);
        // Limits bind at once, and the fleet can call on all of the site's power at once.
        // Against the command only the others' balancing does, which must not move a late site in one ramp.
        if !is_leaving && (is_timely || self.command < Power::ZERO) {
            (self.curve[0], outer_knots[0]) = (range.lowest, limits.lowest);
        }
        if !is_leaving && (is_timely || self.command > Power::ZERO) {
            (self.curve[KNOT_COUNT - 1], outer_knots[1]) = (range.highest, limits.highest);
        }
        self.unnarrowed_knots = outer_knots.map(|power| limits.clamp(power));
        let mut previous = range.lowest;
        for power in &mut self.curve {
            *power = range.clamp(*power).max(previous);
            previous = *power;
        }
        if let Some(retirement) = self.retirement {
            self.curve = retirement
                .build_curve(now, self.assigned)
                .map(|power| limits.clamp(power));
        }
        self.circulation.limit_curve(&mut self.curve, range);
    }
}

pub(super) fn write_balance_lanes(
    lanes: &mut [i32; LANE_COUNT],
    unit: LaneUnit,
    level: f64,
    input: &BalanceInput,
) {
    // A site that cannot approach the mean would pull it away from all others, so its pull is bounded.
    let excess = input.distance
        - input
            .distance
            .clamp(-INNER_BAND_PERCENT, INNER_BAND_PERCENT);
    let level = if input.can_approach_mean() {
        level
    } else {
        level - excess
    };
    (
        lanes[IN_SERVICE_CAPACITY_LANE],
        lanes[IN_SERVICE_REMAINDER_LANE],
    ) = unit.encode_capacity(input.capacity);
    let weight = (input.capacity / input.fleet_capacity).min(1.0);
    lanes[WEIGHTED_CAPACITY_LANE] = unit.encode(input.capacity * weight);
    // A rounded level would move the total in steps that identify the site by its capacity. See
    // `journal/privacy-estimators.md`.
    lanes[STORED_ENERGY_LANE] = unit.encode(input.capacity * level / 100.0);
    lanes[UNBALANCED_COUNT_LANE] = i32::from(input.distance.abs() > input.compute_safe_distance());
    lanes[BLOCKED_COUNT_LANE] =
        lanes[UNBALANCED_COUNT_LANE] * i32::from(!input.can_approach_mean());
    lanes[TIME_TO_BAND_LANE] = (input.compute_max_time_to_band_s() / TIME_UNIT_S).round() as i32;
}

/// Keeps the site's capacity in service, but moves it to a lane that the mean does not use.
pub(super) fn remove_mean_weight(lanes: &mut [i32; LANE_COUNT]) {
    lanes[UNWEIGHTED_CAPACITY_LANE] = lanes[IN_SERVICE_CAPACITY_LANE] - 1;
    lanes[WEIGHTED_CAPACITY_LANE] = 0;
    lanes[IN_SERVICE_CAPACITY_LANE] = 1;
    lanes[STORED_ENERGY_LANE] = 0;
}
