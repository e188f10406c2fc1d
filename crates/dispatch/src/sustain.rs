//! A site's part of the constant power that the fleet can sustain for a period.
//!
//! Balancing makes every site follow the mean level, so the fleet cannot use each site's own optimum. The figure
//! assumes that the mean moves linearly to a common *end level*. It is the lesser of the mean power that the sites
//! deliver on that path, and the ratings of those that have not reached their owners' limits before the end. The
//! ratings of the sites that last the whole period at full power are sustainable on any path.
//!
//! Levels are in points above empty for a discharge, and below full for a charge.

use nexbridge_types::battery::MAX_CHARGE_OFFSET_PERCENT;
use nexbridge_types::{Energy, FleetParameters, Power, RoundReport};

/// The share of the energy that is lost when a site takes it from the others and returns it.
const ROUND_TRIP_LOSS: f64 = 0.1;

/// Times the root of the site count, the bound of a site's relative noise. The total then has a
/// standard deviation of about 0.8%.
const NOISE_PER_ROOT_SITE: f64 = 0.012;
const MAX_NOISE: f64 = 0.4;
/// A site with up to this multiple of the mean capacity has the noise of an average site.
const MAX_CAPACITY_MULTIPLE: u64 = 4;

/// Returns the site count that scales the privacy noise of a site with `capacity`. The noise of a large site
/// cannot cancel against that of small ones, so it counts the fleet in sites of its own size. For any
/// capacities, the total's variance is then at most `MAX_CAPACITY_MULTIPLE` times that of equal sites.
pub fn compute_noise_site_count(site_count: u32, total_capacity: Energy, capacity: Energy) -> u32 {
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
    // Three standard deviations of the mean of uniform values from -1 to 1, or its maximum.
    let compute_max_mean = |count: f64| (3.0 / count).sqrt().min(1.0);
    let excess = (compute_max_mean(in_service_count) - compute_max_mean(enrolled_count)).max(0.0);
    let divisor = 1.0 + excess * compute_noise_bound(parameters.site_count);
    Power((report.sustainable_power.0 as f64 / divisor) as i64).max(report.continuous_power)
}

/// Returns the end level for the capacity-weighted moments of the owners' reserves. It is the common reserve
/// if there is one. By Cantelli's inequality, at least half of the capacity can always reach it.
pub(crate) fn compute_end_level(mean_reserve: f64, mean_squared_reserve: f64) -> f64 {
    mean_reserve
        + (mean_squared_reserve - mean_reserve.powi(2))
            .max(0.0)
            .sqrt()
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
