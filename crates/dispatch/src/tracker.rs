//! Moves a site's curve toward the desired one.
//!
//! The slew limit sets the rate unless that would break the balance promise or stall a drain. The
//! site then follows a forced ramp: the slowest one that is in time, because the error of the fleet's
//! power is in proportion to the rate.

use crate::balance::{BalanceInput, INNER_BAND_PERCENT};
use crate::offer::{CENTER_KNOT, Curve, KNOT_COUNT};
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
/// In fleets up to this size, a returning site reaches its desired curve within this many offers. The
/// fleet is still within its recovery time then, which a ramp under the slew limit would outlast.
const MAX_SMALL_FLEET_SITE_COUNT: u32 = 50;
const JOIN_OFFER_COUNT: f64 = 4.0;
/// The least claim on the slew budget, as a share of the rating per second.
const MIN_NEEDED_RATE: f64 = 0.008;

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
    /// Since when the curve has lagged while the site was within the band.
    lagging_since: Option<Instant>,
    /// The rate of the forced ramp in W/s, or zero.
    forced_rate: f64,
}

impl CurveTracker {
    /// Returns the site's claim on the slew budget, in tolerance floors.
    pub(crate) fn get_demand(&self) -> f64 {
        self.limiter.get_demand()
    }

    pub(crate) fn has_started(&self) -> bool {
        self.has_started
    }

    /// Sets `curve` to `desired` while no slew limit applies.
    pub(crate) fn skip_ramp(&mut self, curve: &mut Curve, desired: Curve) {
        (*curve, self.has_started) = (desired, true);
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
        if !std::mem::replace(&mut self.has_started, true)
            && input.site_count <= MAX_SMALL_FLEET_SITE_COUNT
        {
            let change = (desired_power - power).abs() / JOIN_OFFER_COUNT;
            // A ramp that would break the tolerance anyway gives way to a step, which ends sooner.
            self.forced_rate = if change <= budget.compute_max_forced_change() {
                change / period_s
            } else {
                2.0 * goal.rating / period_s
            };
        }
        let needed_rate = input
            .compute_needed_rate(power)
            .max(input.compute_needed_rate(desired_power))
            .max(goal.rating * MIN_NEEDED_RATE);
        self.update_forced_rate(now, power, goal, budget);
        let min_change =
            (self.forced_rate * period_s).max(compute_cleared_change(curve, goal, budget));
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
            self.forced_rate = 0.0;
        }
        self.lagging_since = (is_lagging && input.distance.abs() <= INNER_BAND_PERCENT)
            .then(|| self.lagging_since.unwrap_or(now));
    }

    /// The rate never falls before the ramp ends, since a ramp that slows with its lag would be late.
    fn update_forced_rate(&mut self, now: Instant, power: f64, goal: &Goal, budget: &SlewBudget) {
        let desired_power = goal.curve[CENTER_KNOT];
        let stopping_rate = goal.input.compute_stopping_rate(
            power,
            desired_power,
            goal.input.compute_max_stop_distance(),
        );
        let rate = if (self.lagging_since).is_some_and(|time| now - time > MAX_LAG_TIME) {
            (desired_power - power).abs() / LAG_RAMP_TIME_S
        } else if goal.has_overshot {
            0.0
        } else {
            let max_rate = budget.compute_max_forced_change() / goal.period.as_secs_f64();
            (goal.input.compute_catch_up_rate(power, desired_power)).min(max_rate)
        };
        self.forced_rate = self.forced_rate.max(stopping_rate).max(rate);
    }
}

/// Returns the change in W per epoch that keeps a site of a small fleet in time at the clearing point.
/// That is far from the center knot when the sites above and below the mean differ in power.
fn compute_cleared_change(curve: &Curve, goal: &Goal, budget: &SlewBudget) -> f64 {
    let input = goal.input;
    if input.site_count > MAX_SMALL_FLEET_SITE_COUNT {
        return 0.0;
    }
    let [power, desired_power] =
        [curve, &goal.curve].map(|curve| budget.compute_relative_power(curve, input.capacity));
    let rate = (input.compute_stopping_rate(power, desired_power, input.compute_safe_distance()))
        .max(input.compute_catch_up_rate(power, desired_power));
    (rate * goal.period.as_secs_f64()).min(budget.compute_max_forced_change())
}
