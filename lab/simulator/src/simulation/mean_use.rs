//! Compares the mean that each site has from ratio consensus with the batteries' true one.

use super::Simulation;
use crate::components::label_components;
use crate::shard::Shard;
use nexbridge_dispatch::RatioMean;
use std::collections::{BTreeMap, BTreeSet};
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

/// The running sites of one component.
#[derive(Default)]
struct Component {
    capacity_wh: f64,
    /// The sum of each site's capacity times its offset level.
    weighted_level: f64,
    ratios: Vec<RatioMean>,
}

impl Simulation<'_> {
    /// Adds one sample per site to `mean_use`. A site's true mean is that of the offset levels in its component, which
    /// dead and paused nodes delimit. The scenario must have no fault that blocks a link.
    pub fn sample_mean_use(&mut self, mean_use: &mut MeanUse) {
        let (now, scenario) = (self.now, self.scenario);
        let hosts = self.shards.iter().flat_map(Shard::get_hosts);
        let stopped_ids =
            BTreeSet::from_iter(hosts.filter(|host| !host.is_running()).map(|host| host.id));
        let labels = label_components(&self.world.manifest, |sender, _| {
            stopped_ids.contains(&sender)
        });
        let mut components = BTreeMap::<_, Component>::new();
        // Sites precede the gateways among the members.
        for (site, label) in scenario.sites.iter().zip(labels) {
            let Some(ratio) = self.update_host(site.id, |host, _| host.inspect_ratio_mean(now))
            else {
                continue;
            };
            let battery = self.inspect_battery(site.id);
            let level =
                battery.get_charge().expose_percent() + self.get_charge_offset_percent(site.id);
            let capacity_wh = battery.get_nameplate().capacity.0 as f64;
            let component = components.entry(label).or_default();
            component.weighted_level += level * capacity_wh;
            component.capacity_wh += capacity_wh;
            component.ratios.extend(ratio);
            mean_use.sample_count += 1;
        }
        for component in components.values() {
            let true_percent = component.weighted_level / component.capacity_wh;
            for ratio in &component.ratios {
                let error_points = (ratio.percent - true_percent).abs();
                mean_use.ratio_count += 1;
                mean_use.accurate_count +=
                    u64::from(ratio.age <= MAX_AGE && error_points <= MAX_ERROR_POINTS);
                mean_use.max_age = mean_use.max_age.max(ratio.age);
                mean_use.max_error_points = mean_use.max_error_points.max(error_points);
            }
        }
    }
}
