//! Moves a site's curve toward the desired one.
//!
//! The slew limit sets the rate unless that would break the balance promise or stall a drain. The
//! site then follows a forced ramp: the slowest one that is in time, because the error of the fleet's
//! power is in proportion to the rate.

use crate::balance::{BalanceInput, INNER_BAND_PERCENT};
use crate::offer::{CENTER_KNOT, Curve, KNOT_COUNT, remove_counterflow};
use crate::slew::{SlewBudget, SlewLimiter};
use nexbridge_types::Instant;
use std::time::Duration;

/// A curve that lags for this long within the band is ramped to the desired one within
/// `LAG_RAMP_TIME_S`, so that balancing ends in time.
const MAX_LAG_TIME: Duration = Duration::from_secs(400);
const LAG_RAMP_TIME_S: f64 = 40.0;
/// A draining site's curve is zero after the first time if the tolerance allows, and after the second
/// in any case.
const DRAIN_RAMP_TIME: Duration = Duration::from_secs(6);
const MAX_DRAIN_RAMP_TIME: Duration = Duration::from_secs(48);
/// The least claim on the slew budget, as a share of the rating per second.
const MIN_NEEDED_RATE: f64 = 0.008;
/// The longest time for which a plan defers the start of a joining site: two long blocks at the default period.
const MAX_DEFERRAL_S: f64 = 12.0;

/// The desired curve, and what determines how soon the site must reach it.
pub(crate) struct Goal<'a> {
    pub(crate) curve: Curve,
    pub(crate) input: &'a BalanceInput,
    pub(crate) rating: f64,
    /// Time between offers.
    pub(crate) period: Duration,
    pub(crate) has_overshot: bool,
    pub(crate) drain_started_at: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct CurveTracker {
    limiter: SlewLimiter,
    /// False until the first offer since a restart or a battery outage.
    has_started: bool,
    /// Whether the newest curve is the first one in a running fleet, and the site would meet the balance deadline with a
    /// deferred start.
    can_defer_start: bool,
    /// The curve toward which it has last advanced, if it has since it was last at zero.
    goal_curve: Option<Curve>,
    /// Since when the curve has lagged while the site was within the band.
    lagging_since: Option<Instant>,
    /// The rate of the forced ramp in W/s, or zero.
    forced_rate: f64,
    /// The same for the balance deadline. The current tolerance has priority over it.
    catch_up_rate: f64,
}

impl CurveTracker {
    /// Returns the site's claim on the slew budget, in tolerance floors.
    pub(crate) fn get_demand(&self) -> f64 {
        self.limiter.get_demand()
    }

    pub(crate) fn has_started(&self) -> bool {
        self.has_started
    }

    /// Whether the inner knots may stay at 0 W for a few seconds more.
    pub(crate) fn can_defer_start(&self) -> bool {
        self.can_defer_start
    }

    pub(crate) fn get_goal_curve(&self) -> Option<Curve> {
        self.goal_curve
    }

    /// Makes the next offer begin a ramp as fast as that of a curve that starts from zero.
    pub(crate) fn repeat_start_ramp(&mut self) {
        self.goal_curve = None;
    }

    /// Sets `curve` to the part of `desired` that has the sign of the command, and ends any forced ramp.
    pub(crate) fn restart_curve(&mut self, curve: &mut Curve, desired: Curve) {
        *self = Self {
            has_started: true,
            ..Self::default()
        };
        *curve = remove_counterflow(desired);
    }

    /// Like [`Self::restart_curve`], while the other sites continue their curves.
    pub(crate) fn join_fleet(&mut self, curve: &mut Curve, desired: Curve, input: &BalanceInput) {
        self.restart_curve(curve, desired);
        self.can_defer_start = input.distance.abs() <= INNER_BAND_PERCENT
            || input.compute_max_time_to_band_s() + MAX_DEFERRAL_S <= input.get_deadline_s();
    }

    pub(crate) fn advance_curve(
        &mut self,
        now: Instant,
        curve: &mut Curve,
        goal: &Goal,
        budget: &SlewBudget,
    ) {
        let (input, period_s) = (goal.input, goal.period.as_secs_f64());
        let (power, desired_power) = (curve[CENTER_KNOT], goal.curve[CENTER_KNOT]);
        self.can_defer_start = false;
        let is_first_step = self.goal_curve.replace(goal.curve).is_none();
        if let Some(time) = goal.drain_started_at {
            let compute_share = |ramp_time: Duration| {
                period_s / (time + ramp_time - now).as_secs_f64().max(period_s)
            };
            let min_changes = std::array::from_fn(|knot| {
                let power = curve[knot].abs();
                (power * compute_share(DRAIN_RAMP_TIME))
                    .min(budget.compute_max_drain_change(knot))
                    .max(power * compute_share(MAX_DRAIN_RAMP_TIME))
            });
            return (self.limiter).advance_curve(
                curve,
                &goal.curve,
                f64::INFINITY,
                min_changes,
                budget,
            );
        }
        if is_first_step {
            self.forced_rate = (desired_power - power).abs() / budget.get_start_ramp_time_s();
        }
        // The first late write may come during the ramp.
        if is_first_step || budget.has_late_writes() {
            self.forced_rate =
                (self.forced_rate).min(budget.compute_max_forced_change() / period_s);
        }
        let needed_rate = input
            .compute_needed_rate(power)
            .max(input.compute_needed_rate(desired_power))
            .max(goal.rating * MIN_NEEDED_RATE);
        self.update_forced_rate(now, curve, goal, budget);
        let min_change = (self
            .catch_up_rate
            .max(compute_cleared_rate(curve, goal, budget))
            * period_s)
            .min(budget.compute_max_forced_change())
            .max(self.forced_rate * period_s);
        let min_changes = [min_change; KNOT_COUNT];
        (self.limiter).advance_curve(
            curve,
            &goal.curve,
            needed_rate * period_s,
            min_changes,
            budget,
        );
        let is_lagging = (desired_power - curve[CENTER_KNOT]).abs() > input.slew_rate;
        if !is_lagging {
            (self.forced_rate, self.catch_up_rate) = (0.0, 0.0);
        }
        self.lagging_since = (is_lagging && input.distance.abs() <= INNER_BAND_PERCENT)
            .then(|| self.lagging_since.unwrap_or(now));
    }

    /// The rate never falls before the ramp ends, since a ramp that slows with its lag would be late.
    fn update_forced_rate(
        &mut self,
        now: Instant,
        curve: &Curve,
        goal: &Goal,
        budget: &SlewBudget,
    ) {
        let (input, power, desired_power) =
            (goal.input, curve[CENTER_KNOT], goal.curve[CENTER_KNOT]);
        // Only the part of the balancing power that is cleared moves the site toward the far side.
        let cleared_power = (budget.compute_relative_power(curve, input.capacity))
            .clamp(power.min(0.0), power.max(0.0));
        let end_distance = input.compute_max_stop_distance();
        let stopping_rate = input.compute_stopping_rate(cleared_power, desired_power, end_distance);
        let rate = if (self.lagging_since).is_some_and(|time| now - time > MAX_LAG_TIME) {
            (desired_power - power).abs() / LAG_RAMP_TIME_S
        } else {
            0.0
        };
        if !goal.has_overshot {
            self.catch_up_rate =
                (self.catch_up_rate).max(input.compute_catch_up_rate(power, desired_power));
        }
        self.forced_rate = self.forced_rate.max(stopping_rate).max(rate);
    }
}

/// Returns the rate in W/s that keeps a site in time at the clearing point.
/// That is far from the center knot when the sites above and below the mean differ in power.
fn compute_cleared_rate(curve: &Curve, goal: &Goal, budget: &SlewBudget) -> f64 {
    let input = goal.input;
    let [power, desired_power] =
        [curve, &goal.curve].map(|curve| budget.compute_relative_power(curve, input.capacity));
    (input.compute_stopping_rate(power, desired_power, input.compute_safe_distance()))
        .max(input.compute_catch_up_rate(power, desired_power))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::PowerRange;
    use crate::offer::*;
    use crate::timing::LeaseTiming;
    use nexbridge_types::Power;

    const RATING_W: f64 = 2e6;

    /// Returns the budget of three sites whose summed curve is zero between the knots +1 and +2.
    fn build_budget(target: Power) -> SlewBudget {
        let mut lanes = [0; LANE_COUNT];
        lanes[..KNOT_COUNT].copy_from_slice(&[-6, -6, -6, -5, -1, 4, 6].map(|mw| mw * 1_000_000));
        (lanes[SITE_COUNT_LANE], lanes[IN_SERVICE_CAPACITY_LANE]) = (3, 6_000_000);
        let unit = LaneUnit { exponent: 0 };
        let timing = LeaseTiming::new(Duration::from_millis(750), Duration::from_secs(3));
        SlewBudget::new(
            &FleetTotals {
                topic: crate::Topic::NONE,
                lanes,
                unit,
            },
            target,
            timing,
        )
    }

    /// Returns the change of the center knot in the last of the offers, which have one target each.
    fn measure_last_change(mut curve: Curve, targets: &[Power]) -> f64 {
        let input = BalanceInput {
            capacity: 2e6,
            mean_capacity: 2e6,
            distance: 2.5,
            mean_speed: 0.0,
            range: PowerRange::from_points([-RATING_W, RATING_W].into_iter()),
            fleet_capacity: 6e6,
            effective_site_count: 3.0,
            absorbable_power: None,
            mean_time_to_band_s: 60.0,
            unbalanced_share: 1.0,
            blocked_share: 0.0,
            is_level_precise: true,
            elapsed_s: 50.0,
            slew_rate: 1e4,
            braking_rate: 1e4,
        };
        let goal = Goal {
            curve: [RATING_W; KNOT_COUNT],
            input: &input,
            rating: RATING_W,
            period: Duration::from_millis(750),
            has_overshot: false,
            drain_started_at: None,
        };
        let mut tracker = CurveTracker {
            has_started: true,
            goal_curve: Some(goal.curve),
            ..CurveTracker::default()
        };
        let changes = targets.iter().map(|target| {
            let previous = curve[CENTER_KNOT];
            tracker.advance_curve(Instant(0), &mut curve, &goal, &build_budget(*target));
            curve[CENTER_KNOT] - previous
        });
        changes.collect::<Vec<_>>()[targets.len() - 1]
    }

    #[test]
    fn forced_ramps_stay_within_the_current_tolerance_unless_the_site_moves_outward() {
        let max_change = build_budget(Power::ZERO).compute_max_forced_change();
        // The center knot charges a site that is above the mean, but the cleared power does not.
        let not_cleared = [-1.0, -1.0, -1.0, -1.0, 0.0, 1.0, 1.0].map(|share| share * RATING_W);
        for (curve, targets) in [
            (not_cleared, &[Power::ZERO][..]),
            ([0.0; KNOT_COUNT], &[Power(-5_000_000), Power::ZERO]),
        ] {
            let change = measure_last_change(curve, targets);
            assert!(
                (change - max_change).abs() < 1.0,
                "{change} W, expected {max_change} W"
            );
        }
        assert!(measure_last_change([-RATING_W; KNOT_COUNT], &[Power::ZERO]) > 10.0 * max_change);
    }
}
