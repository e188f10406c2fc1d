//! Limits on the change between successive offers.
//!
//! Sites switch to a new result at slightly different times. The changes of their powers sum to zero,
//! but during the switch the fleet's power is off by a random sum of them, whose deviation is
//! proportional to the root of their summed squares. The sites share a budget for that root.

use crate::offer::{
    ClearingPoint, Curve, FleetTotals, GROSS_POWER_LANE, KNOT_COUNT, METERED_POWER_LANE,
    remove_counterflow,
};
use crate::timing::LeaseTiming;
use crate::tolerance::{POWER_TOLERANCE, RATING_TOLERANCE};
use nexbridge_types::Power;
use std::time::Duration;

/// Budgets for the root of the summed squared changes per epoch, in tolerances. The fixed one is split
/// among all sites, and the shared one among the sites that have announced a demand.
const FIXED_BUDGET: f64 = 0.3;
const SHARED_BUDGET: f64 = 0.48;
/// The largest change of one site per epoch, in tolerances. A late site causes that error by itself.
const MAX_SITE_CHANGE: f64 = 0.4;
/// The same for a site that exceeds its share of the budget to meet the balance deadline.
const MAX_FORCED_CHANGE: f64 = 0.6;
/// A site uses a demand only once it has announced it in this many offers, so that the totals count it.
const ANNOUNCEMENT_COUNT: usize = 4;
/// The budgets presume one step per epoch, and the disagreement about its instant in a mesh of this size
/// and latency. Fewer hops reduce that disagreement, and slower ones increase it.
const NOMINAL_SITE_COUNT: f64 = 200.0;
const NOMINAL_LATENCY_S: f64 = 1.0;
const SIZE_GAIN_EXPONENT: f64 = 0.4;
const MAX_SIZE_GAIN: f64 = 4.0;
/// The gain presumes punctual writes. On a busy host, a site changes by at most its budget within this time, so that a stall
/// costs a fraction of the tolerance. It keeps the rate of the tolerance's floor. See `journal/write-jitter.md`.
const TOLERATED_WRITE_DELAY_S: f64 = 0.1;
/// Any site's change moves the clearing point, and so the power of the sites whose ramps are late. One of them may
/// absorb the changes of several others, so the fleet's ramp delay counts this many times.
const ABSORPTION_FACTOR: f64 = 6.0;
/// The start of balancing takes this time at this step interval. Coarser steps cause larger errors, so it
/// takes 19 s at 4,000 sites. See `journal/leases.md`.
const START_RAMP_TIME_S: f64 = 6.0;
const START_STEP_INTERVAL_S: f64 = 0.05;
/// The bound on the sum of the changes that the sites have yet to write, as shares of the tolerance's floor
/// and of the part above it. They do not cancel: many small ones balance a few that are written at once.
const DEFERRED_FLOOR_SHARE: f64 = 0.02;
const DEFERRED_TOLERANCE_SHARE: f64 = 0.15;

/// The part of the slew budget that the totals and the fleet's target power determine.
pub(crate) struct SlewBudget {
    fleet_curve: Curve,
    clearing_point: ClearingPoint,
    /// The fleet's power per Wh of capacity in service, at which the mean level moves.
    c_rate: f64,
    tolerance: f64,
    tolerance_floor: f64,
    site_count: f64,
    fleet_demand: f64,
    gain: f64,
    /// `None` while the site's writes are punctual.
    max_gain_above_floor: Option<f64>,
    step_interval_s: f64,
}

impl SlewBudget {
    pub(crate) fn new(totals: &FleetTotals, target: Power, timing: LeaseTiming) -> Self {
        let fleet_curve = totals.get_curve();
        let clearing_point = totals.find_clearing_point(target);
        let tolerance_floor = totals.compute_tolerance_floor();
        let power = clearing_point.interpolate(&fleet_curve);
        Self {
            fleet_curve,
            clearing_point,
            c_rate: power / totals.get_in_service_capacity(),
            tolerance: tolerance_floor.max(POWER_TOLERANCE * power.abs()),
            tolerance_floor,
            site_count: f64::from(totals.get_site_count().max(1)),
            fleet_demand: totals.get_slew_demand(),
            gain: compute_gain(timing, totals)
                .min(timing.period.as_secs_f64() / (ABSORPTION_FACTOR * totals.get_ramp_delay_s())),
            max_gain_above_floor: None,
            step_interval_s: timing.get_step_interval(totals).as_secs_f64(),
        }
    }

    /// A site that starts each ramp `ramp_delay` late is off by that share of its change per period, and by the
    /// ramp's first step.
    pub(crate) fn limit_gain(mut self, timing: LeaseTiming, ramp_delay: Duration) -> Self {
        if !ramp_delay.is_zero() {
            let lag_s = ramp_delay.as_secs_f64() + self.step_interval_s;
            self.gain = self.gain.min(timing.period.as_secs_f64() / lag_s);
        }
        self
    }

    /// Takes whether the site's host has recently delayed a write.
    pub(crate) fn allow_for_jitter(mut self, timing: LeaseTiming, has_late_writes: bool) -> Self {
        self.max_gain_above_floor =
            has_late_writes.then(|| timing.period.as_secs_f64() / TOLERATED_WRITE_DELAY_S);
        self
    }

    pub(crate) fn has_late_writes(&self) -> bool {
        self.max_gain_above_floor.is_some()
    }

    /// Returns the time in which a curve that starts from zero reaches the desired one, if the tolerance
    /// allows. The shared budget alone would miss the balance deadline.
    pub(crate) fn get_start_ramp_time_s(&self) -> f64 {
        START_RAMP_TIME_S * (self.step_interval_s / START_STEP_INTERVAL_S).sqrt()
    }

    /// Returns the change in W that a site may defer until its next renewal.
    pub(crate) fn compute_write_deadband(&self) -> f64 {
        let budget = DEFERRED_FLOOR_SHARE * self.tolerance_floor
            + DEFERRED_TOLERANCE_SHARE * (self.tolerance - self.tolerance_floor);
        budget / self.site_count
    }

    /// Returns the speed at which the mean level falls, in points per second.
    pub(crate) fn get_mean_speed(&self) -> f64 {
        self.c_rate / crate::SECONDS_PER_POINT_AT_1C
    }

    /// Returns the part of a site's cleared power that moves its level relative to the mean.
    pub(crate) fn compute_relative_power(&self, curve: &Curve, capacity: f64) -> f64 {
        self.clearing_point.interpolate(curve) - self.c_rate * capacity
    }

    /// Returns the change in W per epoch that a site can count on at any target, if half of the fleet
    /// changes too. A site whose `rating` is above the mean can expect a larger share.
    pub(crate) fn compute_dependable_change(&self, rating: f64) -> f64 {
        let relative_rating = rating * self.site_count * RATING_TOLERANCE / self.tolerance_floor;
        let share = SHARED_BUDGET * relative_rating.max(1.0) / (self.site_count / 2.0).sqrt();
        share.min(MAX_SITE_CHANGE) * self.gain * self.tolerance_floor
    }

    /// Whether a site that withholds `power` of its assignment endangers the tolerance.
    pub(crate) fn is_significant(&self, power: f64) -> bool {
        power.abs() > self.tolerance / 2.0
    }

    /// Returns the largest change in W per epoch that is unlikely to break the current tolerance.
    pub(crate) fn compute_max_forced_change(&self) -> f64 {
        MAX_FORCED_CHANGE * self.apply_gain(self.tolerance)
    }

    /// The same for one `knot` of a draining site, which shares it with the other changing sites.
    pub(crate) fn compute_max_drain_change(&self, knot: usize) -> f64 {
        MAX_FORCED_CHANGE * self.apply_gain(self.get_knot_tolerance(knot))
            / self.fleet_demand.max(1.0)
    }

    /// Scales the curve with which a site joins a running fleet, so that its cleared power is one forced change.
    /// A balancing fleet may clear far from the center knot, however small the command is.
    pub(crate) fn limit_first_curve(&self, desired: Curve) -> Curve {
        let curve = remove_counterflow(desired);
        let cleared_power = self.clearing_point.interpolate(&curve);
        let scale = (self.compute_max_forced_change() / cleared_power.abs()).min(1.0);
        curve.map(|power| power * scale)
    }

    /// Returns the change in W per epoch that a budget of one `tolerance` permits.
    fn apply_gain(&self, tolerance: f64) -> f64 {
        let gain = self
            .gain
            .min(self.max_gain_above_floor.unwrap_or(self.gain));
        (gain * tolerance).max(self.gain * self.tolerance_floor)
    }

    /// Returns the least tolerance of the fleet powers at which `knot` has an effect, or the current
    /// tolerance if that is larger.
    fn get_knot_tolerance(&self, knot: usize) -> f64 {
        let lower = self.fleet_curve[knot.saturating_sub(1)];
        let upper = self.fleet_curve[(knot + 1).min(KNOT_COUNT - 1)];
        self.tolerance.max(POWER_TOLERANCE * lower.max(-upper))
    }
}

impl FleetTotals {
    /// Returns the tolerance of the fleet's power at a target of zero, in W.
    fn compute_tolerance_floor(&self) -> f64 {
        let curve = self.get_curve();
        // An empty fleet offers no discharge power, so its charge power stands in for the rating.
        let rating = curve[KNOT_COUNT - 1].max(-curve[0] / 2.0);
        (rating * RATING_TOLERANCE).max(1.0)
    }

    /// Returns the tolerance of the fleet's `power`, in W.
    pub(crate) fn compute_tolerance(&self, power: f64) -> f64 {
        self.compute_tolerance_floor()
            .max(POWER_TOLERANCE * power.abs())
    }

    /// Returns the power in W from which the tolerance exceeds its floor.
    pub(crate) fn compute_tolerance_floor_end(&self) -> f64 {
        self.compute_tolerance_floor() / POWER_TOLERANCE
    }

    /// Whether the sites that oppose the fleet's power have a sum that endangers the tolerance of `target`.
    pub(crate) fn has_counterflows(&self, target: Power) -> bool {
        let [gross, net] = [GROSS_POWER_LANE, METERED_POWER_LANE]
            .map(|lane| self.unit.decode(self.lanes[lane]).abs());
        self.is_significant_error(Power((gross - net) / 2), target)
    }

    /// Whether an `error` of the fleet's power endangers the tolerance of `target`.
    pub fn is_significant_error(&self, error: Power, target: Power) -> bool {
        error.0.abs() as f64 > self.compute_tolerance(self.clamp_power(target).0 as f64) / 2.0
    }
}

/// Returns the factor by which the steps of a ramp and the precision of their instants scale the budgets.
fn compute_gain(timing: LeaseTiming, totals: &FleetTotals) -> f64 {
    let step_count = (timing.period).div_duration_f64(timing.get_step_interval(totals));
    let size_gain = (NOMINAL_SITE_COUNT / f64::from(totals.get_site_count().max(1)))
        .powf(SIZE_GAIN_EXPONENT)
        .clamp(1.0, MAX_SIZE_GAIN);
    step_count * size_gain / (timing.latency.as_secs_f64() / NOMINAL_LATENCY_S).max(1.0)
}

#[derive(Default)]
pub(crate) struct SlewLimiter {
    /// The demands of the latest offers in tolerance floors, newest first.
    demands: [f64; ANNOUNCEMENT_COUNT],
}

impl SlewLimiter {
    pub(crate) fn get_demand(&self) -> f64 {
        self.demands[0]
    }

    /// Moves `curve` toward `desired` by one epoch's allowance. The site's claim on the shared budget
    /// is in proportion to `needed_change`, in W per epoch. Each knot may move by its `min_changes`
    /// whatever the budget.
    pub(crate) fn advance_curve(
        &mut self,
        curve: &mut Curve,
        desired: &Curve,
        needed_change: f64,
        min_changes: Curve,
        budget: &SlewBudget,
    ) {
        let lags: Curve = std::array::from_fn(|knot| (desired[knot] - curve[knot]).abs());
        let max_demand = (needed_change / budget.tolerance_floor).min(1.0);
        // A site that withdraws its whole curve claims a budget for the knots that are not in use, too.
        let lag = if desired[0] == desired[KNOT_COUNT - 1] {
            lags.into_iter().fold(0.0, f64::max)
        } else {
            budget.clearing_point.interpolate(&lags)
        };
        self.demands.rotate_right(1);
        self.demands[0] = (lag / budget.tolerance_floor).min(max_demand);

        let demand = self.demands.into_iter().fold(f64::INFINITY, f64::min);
        let shared =
            SHARED_BUDGET * demand / budget.fleet_demand.max(demand).max(f64::MIN_POSITIVE);
        let fixed = FIXED_BUDGET / budget.site_count.sqrt();
        for knot in 0..KNOT_COUNT {
            let tolerance = budget.get_knot_tolerance(knot);
            let max_change = min_changes[knot]
                .max(shared.min(MAX_SITE_CHANGE) * budget.apply_gain(tolerance))
                .max(fixed * budget.gain.min(1.0) * tolerance);
            curve[knot] += (desired[knot] - curve[knot]).clamp(-max_change, max_change);
        }
        // The knots have different allowances. Those next to the clearing point keep their values.
        let lower_knot = budget.clearing_point.lower_knot;
        for knot in (0..lower_knot).rev() {
            curve[knot] = curve[knot].min(curve[knot + 1]);
        }
        for knot in lower_knot + 1..KNOT_COUNT {
            curve[knot] = curve[knot].max(curve[knot - 1]);
        }
    }
}
