//! A site's part of the constant power that the fleet can sustain for a period.
//!
//! Balancing makes every site follow the mean level, so the fleet cannot use each site's own optimum. The figure
//! assumes that the mean moves linearly to a common *end level*. It is the lesser of the mean power that the sites
//! deliver on that path, and the ratings of those that have not reached their owners' limits before the end. The
//! ratings of the sites that last the whole period at full power are sustainable on any path.
//!
//! A higher end level has less energy and more ratings, so the best is the lowest whose ratings suffice for its energy.
//! The sites search for it from one result to the next. `journal/sustainable-power.md` has the alternatives.
//!
//! Levels are in points above empty for a discharge, and below full for a charge.

use crate::SECONDS_PER_POINT_AT_1C;
use crate::offer::*;
use nexbridge_types::battery::MAX_CHARGE_OFFSET_PERCENT;
use nexbridge_types::service::SustainedPeriod;
use nexbridge_types::{Energy, FleetParameters, Power, RoundReport};

/// The share of the energy that is lost when a site takes it from the others and returns it.
const ROUND_TRIP_LOSS: f64 = 0.1;

/// End levels and reserves are multiples of this many points, so that the mean of equal ones is exact.
const LEVEL_STEP_PERCENT: f64 = 0.1;
const MAX_STEP_COUNT: f64 = 100.0 / LEVEL_STEP_PERCENT;

/// From this `lag_share` on, a site's level moves in proportion to this power of its C-rate. Both are measured in the
/// fleet model.
const FULL_LAG_SHARE: f64 = 0.25;
const SPEED_EXPONENT: f64 = 0.5;

/// Times the root of the site count, the bound of a site's relative noise. The total then has a
/// standard deviation of about 0.8%.
const NOISE_PER_ROOT_SITE: f64 = 0.012;
const MAX_NOISE: f64 = 0.4;
/// A site with up to this multiple of the mean capacity has the noise of an average site.
const MAX_CAPACITY_MULTIPLE: u64 = 4;

/// Returns the site count that scales the privacy noise of a site with `capacity`. The noise of a large site
/// cannot cancel against that of small ones, so it counts the fleet in sites of its own size. For any
/// capacities, the total's variance is then at most `MAX_CAPACITY_MULTIPLE` times that of equal sites.
pub(crate) fn compute_noise_site_count(
    site_count: u32,
    total_capacity: Energy,
    capacity: Energy,
) -> u32 {
    let max_count = (total_capacity.0.unsigned_abs()).saturating_mul(MAX_CAPACITY_MULTIPLE)
        / capacity.0.unsigned_abs().max(1);
    max_count.clamp(1, site_count.max(1).into()) as u32
}

/// Returns the largest share by which the privacy noise changes a site's part.
pub fn compute_noise_bound(site_count: u32) -> f64 {
    (NOISE_PER_ROOT_SITE * f64::from(site_count).sqrt()).min(MAX_NOISE)
}

/// Returns the sustainable power of `report` without the overstatement that is possible because sites are absent.
/// The noise is sized to cancel in the whole fleet, and cancels less in a part of it.
pub fn discount_sustainable_power(report: &RoundReport, parameters: &FleetParameters) -> Power {
    let enrolled_count = f64::from(parameters.site_count);
    let share = report.in_service_capacity.0 as f64 / parameters.total_capacity.0.max(1) as f64;
    let in_service_count = (share * enrolled_count).min(report.site_count.into());
    let divisor = compute_noise_divisor(
        compute_noise_bound(parameters.site_count),
        in_service_count.recip(),
        enrolled_count.recip(),
    );
    Power((report.sustainable_power.0 as f64 / divisor) as i64).max(report.continuous_power)
}

/// Returns the factor by which the noise can overstate a sum of parts that each have `share` of it, beyond what it can
/// at `usual_share`.
fn compute_noise_divisor(noise_bound: f64, share: f64, usual_share: f64) -> f64 {
    // Three standard deviations of the mean of uniform values from -1 to 1, or its maximum.
    let compute_max_mean = |share: f64| (3.0 * share).sqrt().min(1.0);
    1.0 + noise_bound * (compute_max_mean(share) - compute_max_mean(usual_share)).max(0.0)
}

/// What the previous result for one `SustainedPeriod` implies for the next offers. It depends only on that result, so
/// all sites agree on it.
#[derive(Clone, Copy)]
pub(crate) struct SustainBasis {
    end_step_count: f64,
    power_w: f64,
    capacity_wh: f64,
    /// The share of the path to the end level that the sites do not cover, for lack of ratings or of usable energy.
    lag_share: f64,
    /// The power over the ratings of the sites that cannot deliver those for the whole period.
    limited_utilization: f64,
}

impl SustainBasis {
    /// Moves the end level as far as the figure certainly does not fall.
    pub fn from_totals(totals: &FleetTotals, period: SustainedPeriod, duration_s: f64) -> Self {
        let [power_w, rating_w, continuous_w, proximity_w] = [
            SUSTAINABLE_POWER_LANE,
            FINAL_RATING_LANE,
            CONTINUOUS_RATING_LANE,
            RESERVE_PROXIMITY_LANE,
        ]
        .map(|lane| totals.unit.decode(totals.lanes[lane]).max(0) as f64);
        let capacity_wh = totals.get_in_service_capacity();
        let site_count = totals.lanes[END_LEVEL_COUNT_LANE].max(1);
        let step_count = (f64::from(totals.lanes[END_LEVEL_LANE]) / f64::from(site_count)).round();
        let mean_level = totals.get_mean_charge_percent().unwrap_or(0.0);
        let distance = (orient_level(mean_level, period)
            - step_count * LEVEL_STEP_PERCENT
            - MAX_CHARGE_OFFSET_PERCENT)
            .max(0.0);
        let ideal_power_w = distance * capacity_wh * SECONDS_PER_POINT_AT_1C / duration_s;
        let change = if power_w > rating_w {
            // Each part is concave in the distance that the mean moves.
            distance * (1.0 - rating_w / power_w) / LEVEL_STEP_PERCENT
        } else if proximity_w > 0.0 {
            // By Markov's inequality, `n` steps lose at most `n` squared times `proximity_w` of the ratings.
            -((rating_w - power_w) / proximity_w).sqrt()
        } else {
            -step_count
        };
        Self {
            end_step_count: (step_count + change.trunc()).clamp(0.0, MAX_STEP_COUNT),
            power_w,
            capacity_wh,
            limited_utilization: (power_w - continuous_w).max(0.0)
                / (rating_w - continuous_w).max(1.0),
            lag_share: (1.0 - power_w / ideal_power_w.max(1.0)).max(0.0),
        }
    }

    /// The value of `END_LEVEL_LANE`.
    pub fn get_end_step_count(&self) -> i32 {
        self.end_step_count as i32
    }

    /// Returns the share of its part that a site counts. Its C-rate is `relative_c_rate` times the fleet's, and the
    /// part is `utilization` of its rating.
    ///
    /// Sites that lag hold the mean back, so the others are all below it. Those then share the command partly by their
    /// ratings, and a site that is faster than the rest of them is empty early.
    pub fn compute_usable_share(&self, relative_c_rate: f64, utilization: f64) -> f64 {
        let weight = (self.lag_share / FULL_LAG_SHARE).min(1.0);
        let speed_ratio = relative_c_rate.min(self.limited_utilization / utilization);
        speed_ratio.max(1.0).powf(-weight * SPEED_EXPONENT)
    }

    /// Lowers a site's `part_w`, with its noise, if it is a larger share of the total than the site's capacity is.
    /// The noise of a few such parts does not cancel. The result reveals no more than `part_w`, since `self` is public.
    pub fn discount_part(&self, part_w: f64, capacity_wh: f64, noise_bound: f64) -> f64 {
        let share = part_w.max(0.0) / self.power_w.max(1.0);
        part_w / compute_noise_divisor(noise_bound, share, capacity_wh / self.capacity_wh)
    }
}

/// Converts a charge in percent to a level in the direction of `period`.
pub(crate) fn orient_level(percent: f64, period: SustainedPeriod) -> f64 {
    if period.is_discharge() {
        percent
    } else {
        100.0 - percent
    }
}

pub(crate) fn convert_to_level(step_count: i32) -> f64 {
    f64::from(step_count) * LEVEL_STEP_PERCENT
}

/// Returns the weight of a site's rating in `RESERVE_PROXIMITY_LANE`, or `None` if the site reaches its `reserve`
/// before the end level. No end level is too low for a site without a reserve.
pub(crate) fn compute_proximity(reserve: f64, end_step_count: i32) -> Option<f64> {
    let reserve_step_count = (reserve / LEVEL_STEP_PERCENT).round();
    let distance = f64::from(end_step_count) - reserve_step_count;
    (distance >= 0.0).then(|| f64::from(reserve_step_count > 0.0) / distance.max(1.0).powi(2))
}

pub(crate) struct Trajectory {
    pub level: f64,
    pub mean_level: f64,
    pub end_level: f64,
    /// The points that the site moves during the period at full power, with and against the command.
    pub forward_speed: f64,
    pub backward_speed: f64,
}

impl Trajectory {
    /// Returns the points that the site delivers during the period.
    pub fn compute_delivery(&self) -> f64 {
        let mean_speed = (self.mean_level - self.end_level - MAX_CHARGE_OFFSET_PERCENT).max(0.0);
        let deficit = self.mean_level - self.level;
        if deficit <= 0.0 {
            return self.forward_speed.min(mean_speed - deficit);
        }
        // The site moves against the command until it meets the mean.
        let meeting_time = (deficit / (mean_speed + self.backward_speed)).min(1.0);
        self.forward_speed.min(mean_speed) * (1.0 - meeting_time)
            - self.backward_speed * meeting_time * (1.0 + ROUND_TRIP_LOSS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variance_of_the_total_noise_is_bounded_for_any_capacities() {
        // The variance is relative to that of equal sites. No site of the first two fleets loses noise.
        for (groups, expected_variance) in [
            ([(245, 224), (245, 224)], 0.999..1.001),
            ([(245, 500), (245, 4_000)], 1.604..1.606),
            ([(1, 100_000), (489, 20)], 1.0..4.0),
            ([(30, 100_000), (4_000, 20)], 1.0..4.0),
        ] {
            let capacities_wh = groups.map(|(count, kwh)| vec![1000 * kwh; count]).concat();
            let (site_count, total_wh) = (capacities_wh.len() as u32, capacities_wh.iter().sum());
            let compute_variance = |&capacity_wh: &i64| {
                let count =
                    compute_noise_site_count(site_count, Energy(total_wh), Energy(capacity_wh));
                (capacity_wh as f64 / total_wh as f64).powi(2) * f64::from(count)
            };
            let variance: f64 = capacities_wh.iter().map(compute_variance).sum();
            assert!(
                expected_variance.contains(&variance),
                "{variance} for {groups:?}"
            );
        }
    }
}
