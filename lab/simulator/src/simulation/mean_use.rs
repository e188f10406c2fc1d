//! Compares the mean that each site has from ratio consensus with the batteries' true one.

use super::Simulation;
use std::time::Duration;

/// What the manual states about a ratio in use.
const MAX_AGE: Duration = Duration::from_secs(15);
const MAX_ERROR_POINTS: f64 = 0.05;

/// Samples of the sites that run and are not paused.
#[derive(Clone, Copy, Debug, Default)]
pub struct MeanUse {
    pub sample_count: u64,
    /// Those in which the site balances toward its own ratio.
    pub ratio_count: u64,
    /// Those in which that ratio is also within `MAX_AGE` and `MAX_ERROR_POINTS`.
    pub accurate_count: u64,
    pub max_age: Duration,
    pub max_error_points: f64,
}

impl MeanUse {
    pub fn compute_accurate_percent(&self) -> f64 {
        100.0 * self.accurate_count as f64 / self.sample_count as f64
    }
}

impl Simulation<'_> {
    /// Adds one sample per site to `mean_use`. The true mean is that of all sampled sites' offset levels, so the fleet
    /// must not be partitioned.
    pub fn sample_mean_use(&mut self, mean_use: &mut MeanUse) {
        let (now, scenario) = (self.now, self.scenario);
        let (mut stored, mut capacity, mut ratios) = (0.0, 0.0, Vec::new());
        for site in &scenario.sites {
            let Some(ratio) = self.update_host(site.id, |host, _| host.inspect_ratio_mean(now))
            else {
                continue;
            };
            let battery = self.inspect_battery(site.id);
            let level =
                battery.get_charge().expose_percent() + self.get_charge_offset_percent(site.id);
            let site_capacity = battery.get_nameplate().capacity.0 as f64;
            stored += level * site_capacity;
            capacity += site_capacity;
            ratios.push(ratio);
        }
        mean_use.sample_count += ratios.len() as u64;
        for ratio in ratios.into_iter().flatten() {
            let error_points = (ratio.percent - stored / capacity).abs();
            mean_use.ratio_count += 1;
            mean_use.accurate_count +=
                u64::from(ratio.age <= MAX_AGE && error_points <= MAX_ERROR_POINTS);
            mean_use.max_age = mean_use.max_age.max(ratio.age);
            mean_use.max_error_points = mean_use.max_error_points.max(error_points);
        }
    }
}
