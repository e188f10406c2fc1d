//! The fleet of one experiment, and its faults.

use crate::plan::AuditPlan;
use anyhow::Result;
use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Scenario, Settings, generate_scenario,
};
use nexbridge_types::{Energy, Nameplate, Power};
use rand::Rng;

/// After the observation, each site in turn is left with one link for this long.
pub const ISOLATION_DURATION_S: u32 = 16;
/// This far into its isolation, the site restarts with charge readings in steps of one point.
pub const COARSE_RESTART_DELAY_S: u32 = 7;
const MAX_EARLY_RESTART_S: f64 = 600.0;

/// Gives one site in five about 4 MWh and the others about 0.5 MWh. The C-rates remain, and so does the
/// command's share of the fleet's rating.
fn skew_sizes(scenario: &mut Scenario) {
    let sum_ratings_w = |scenario: &Scenario| {
        let ratings = scenario
            .sites
            .iter()
            .map(|site| site.nameplate.max_discharge);
        ratings.sum::<Power>().0
    };
    let previous_rating_w = sum_ratings_w(scenario);
    for (index, site) in scenario.sites.iter_mut().enumerate() {
        let base_kwh = if index % 5 == 1 { 3_980 } else { 500 };
        // Distinct capacities let a member name the site that leaves.
        let capacity_wh = (base_kwh + index as i64) * 1_000;
        let limit = Power(site.nameplate.max_discharge.0 * capacity_wh / site.nameplate.capacity.0);
        site.nameplate = Nameplate {
            capacity: Energy(capacity_wh),
            max_charge: limit,
            max_discharge: limit,
        };
    }
    let rating_w = sum_ratings_w(scenario);
    for row in &mut scenario.setpoints {
        row.power = Power(row.power.0 * rating_w / previous_rating_w);
    }
}

pub fn build_scenario(
    plan: &AuditPlan,
    site_count: usize,
    duration_s: u32,
    rng: &mut impl Rng,
) -> Result<Scenario> {
    let get_isolation_start_s = |index: usize| duration_s + index as u32 * ISOLATION_DURATION_S;
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count,
        seed: rng.random(),
        settings: Settings {
            duration_s: get_isolation_start_s(site_count).into(),
            gateway_count: 1,
            settlement_interval_s: plan.settlement_interval_s,
            finish: plan.finish,
            ..Settings::default()
        },
        initial_soc_percent: Some(20.0..=80.0),
        ..GeneratorOptions::default()
    })?;
    if plan.is_skewed {
        skew_sizes(&mut scenario);
    }
    if plan.is_cycle {
        let ids = Vec::from_iter(scenario.sites.iter().map(|site| site.id));
        scenario.links = ids.windows(2).map(|pair| (pair[0], pair[1])).collect();
        scenario.links.insert(1, (ids[0], ids[site_count - 1]));
    }
    let restart_actions = [FaultAction::Kill, FaultAction::Wipe, FaultAction::Rollback];
    for (index, site) in scenario.sites.iter().enumerate() {
        let build_fault = |time_s, action, duration_s, value| Fault {
            time_s,
            action,
            nodes: vec![site.id],
            duration_s,
            value,
        };
        let outage_s = rng.random_range(3.0..10.0);
        // A restart while the site balances reveals its initial level through the totals, and leaves
        // link traffic nothing to add. Only one site has such a restart, so that any gain shows.
        let half_duration_s = f64::from(duration_s) / 2.0;
        let outage_start_s = match index {
            0 => rng.random_range(0.0..half_duration_s.min(MAX_EARLY_RESTART_S)),
            _ => half_duration_s + rng.random_range(0.0..half_duration_s - outage_s),
        };
        let action = restart_actions[index % restart_actions.len()];
        let coarse_start_s = f64::from(get_isolation_start_s(index) + COARSE_RESTART_DELAY_S);
        scenario.faults.extend([
            build_fault(outage_start_s, action, Some(outage_s), None),
            build_fault(coarse_start_s, FaultAction::Kill, Some(1.0), None),
            build_fault(coarse_start_s, FaultAction::ChargeSteps, None, Some(1.0)),
        ]);
    }
    (scenario.faults).sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    Ok(scenario)
}
