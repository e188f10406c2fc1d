//! What a scenario's links, mesh and inverters allow.

use crate::Inverter;
use crate::{Scenario, Settings};
use nexbridge_fleet::topology::TopologyReport;

/// An inverter has settled after this many of its lags.
const SETTLING_LAG_COUNT: f64 = 8.0;

/// Whether the fleet may be late or short: its links are slower than mobile ones, or its mesh fails
/// `fleet check`. Too many links fail that check too, but slow nothing.
pub(super) fn is_degraded(scenario: &Scenario) -> bool {
    let ids = scenario.sites.iter().map(|site| site.id);
    let mut report = TopologyReport::new(ids, &scenario.links).expect("links name sites");
    report.high_degree_sites.clear();
    has_slow_links(&scenario.settings) || !report.is_healthy()
}

/// Whether the links are slower than mobile ones.
pub(super) fn has_slow_links(settings: &Settings) -> bool {
    settings.compute_link_slowness() > 1.0
}

/// Returns the share of a step by which `inverter` overshoots it.
pub(super) fn compute_overshoot_share(inverter: &Inverter) -> f64 {
    let ratio = inverter.damping_ratio.filter(|ratio| *ratio < 1.0);
    ratio.map_or(0.0, |ratio| {
        (-std::f64::consts::PI * ratio / (1.0 - ratio * ratio).sqrt()).exp()
    })
}

/// Returns the time in which the slowest inverter goes from its rating to 0 W.
pub(super) fn compute_stop_time_s(scenario: &Scenario) -> f64 {
    let inverters = (0..scenario.sites.len()).map(|index| scenario.get_inverter(index));
    (inverters.map(|inverter| {
        inverter.dead_time_s
            + SETTLING_LAG_COUNT * inverter.lag_s
            + 100.0 / inverter.ramp_limit_percent_per_s
    }))
    .fold(0.0, f64::max)
}
