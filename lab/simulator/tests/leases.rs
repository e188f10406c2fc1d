//! P1 on meshes and links on which a switch between results takes seconds to spread.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Report, Scenario, SetpointPattern, Settings, Verdict,
    check_promises, generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::NodeId;
use rayon::prelude::*;

/// Returns a fleet that balances under a constant command. `round_trip_ms` also sets the jitter, to half.
fn build_scenario(site_count: usize, round_trip_ms: f64, loss_percent: f64) -> Scenario {
    let options = GeneratorOptions {
        site_count,
        settings: Settings {
            duration_s: 50.0,
            round_trip_ms,
            jitter_ms: round_trip_ms / 2.0,
            loss_percent,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(0.045 * site_count as f64),
        ..GeneratorOptions::default()
    };
    generate_scenario(&options).unwrap()
}

/// Replaces the links by a grid of 4 columns, whose diameter is a quarter of the site count.
fn stretch_mesh(scenario: &mut Scenario) {
    let site_count = scenario.sites.len() as u32;
    let along = (4..site_count).map(|id| (id - 4, id));
    let across = (0..site_count)
        .filter(|id| id % 4 != 0)
        .map(|id| (id - 1, id));
    scenario.links = along
        .chain(across)
        .map(|(a, b)| (NodeId(a), NodeId(b)))
        .collect();
}

fn build_fault(action: FaultAction, nodes: impl IntoIterator<Item = NodeId>) -> Fault {
    Fault {
        time_s: 12.0,
        action,
        nodes: nodes.into_iter().collect(),
        duration_s: Some(20.0),
        value: None,
    }
}

#[track_caller]
fn assert_dispatch_holds(scenario: &Scenario) -> Report {
    let outcome = Simulation::new(scenario, SimulationOptions::default())
        .unwrap()
        .finish();
    assert_eq!(outcome.violations, [""; 0]);
    let report = check_promises(scenario, &outcome.traces);
    let dispatch = report
        .promises
        .iter()
        .find(|promise| promise.id == "P1")
        .unwrap();
    for rule in dispatch.rules.iter().filter(|rule| !rule.is_fault_cost()) {
        assert_ne!(
            rule.verdict,
            Verdict::Fail,
            "{}: {}",
            rule.name,
            rule.reason
        );
    }
    report
}

#[test]
fn long_mesh_goes_to_zero_without_a_swing_when_its_gateways_are_lost() {
    let mut scenario = build_scenario(80, 150.0, 5.0);
    stretch_mesh(&mut scenario);
    for time_s in [12.0, 12.1, 12.2, 12.3, 12.4, 12.5] {
        let gateways = (0..3).map(NodeId::from_gateway_index);
        scenario.faults = vec![Fault {
            time_s,
            ..build_fault(FaultAction::Kill, gateways)
        }];
        let figures = assert_dispatch_holds(&scenario).figures;
        assert!(figures.recovery_time_s_by_event["kill start"].max < 10.0);
    }
}

#[test]
fn long_mesh_with_slow_and_lossy_links_takes_its_first_setpoint_without_a_swing() {
    let mut scenario = build_scenario(60, 300.0, 20.0);
    stretch_mesh(&mut scenario);
    assert_dispatch_holds(&scenario);
}

#[test]
fn halves_of_a_mesh_on_mobile_links_never_both_deliver() {
    let mut scenario = build_scenario(200, 200.0, 5.0);
    // The command exceeds the net balancing flow of either half, which no rule can replace in 3 s here.
    scenario.setpoints[0].power.0 *= 5;
    let side = (0..100).map(NodeId).chain([NodeId::from_gateway_index(0)]);
    scenario.faults = vec![build_fault(FaultAction::Partition, side)];
    assert_dispatch_holds(&scenario);
}

#[test]
fn losing_the_emptiest_sites_causes_no_swing_on_links_slower_than_mobile_ones() {
    let mut scenario = build_scenario(20, 300.0, 5.0);
    for site in &mut scenario.sites[..3] {
        site.initial_soc_percent = 20.0;
    }
    scenario.faults = vec![build_fault(FaultAction::Kill, (0..3).map(NodeId))];
    let figures = assert_dispatch_holds(&scenario).figures;
    assert!(figures.over_delivery_percent.unwrap().max < 1.0);
}

#[test]
fn losing_a_few_sites_with_counterflows_causes_no_swing_on_links_of_200_ms() {
    let mut scenario = build_scenario(20, 200.0, 2.0);
    scenario.settings.jitter_ms = 10.0;
    scenario.settings.duration_s = 20.0;
    for site in &mut scenario.sites[..3] {
        site.initial_soc_percent = 20.0;
    }
    for time_s in [12.0, 12.2, 12.4, 12.6] {
        scenario.faults = vec![Fault {
            time_s,
            ..build_fault(FaultAction::Kill, (0..3).map(NodeId))
        }];
        assert_dispatch_holds(&scenario);
    }
}

#[test]
fn takeover_after_an_outage_waits_only_for_the_end_of_the_lost_sites_lease() {
    let mut scenario = build_scenario(300, 40.0, 2.0);
    scenario.settings.duration_s = 16.0;
    // Every site then delivers a part of the command.
    scenario.setpoints[0].power.0 *= 10;
    for site in &mut scenario.sites {
        site.initial_soc_percent = 50.0;
    }
    for time_s in [12.0, 12.25, 12.5] {
        scenario.faults = vec![Fault {
            time_s,
            ..build_fault(FaultAction::Kill, (0..300).step_by(10).map(NodeId))
        }];
        let figures = assert_dispatch_holds(&scenario).figures;
        let recovery_s = figures.recovery_time_s_by_event["kill start"].max;
        assert!(
            recovery_s <= 3.3,
            "{recovery_s} s after a kill at {time_s} s"
        );
        assert!(figures.over_delivery_percent.unwrap().max < 1.0);
    }
}

#[test]
fn nearly_empty_fleet_is_never_commanded_past_its_limit() {
    let mut scenario = build_scenario(60, 40.0, 2.0);
    for (index, site) in scenario.sites.iter_mut().enumerate() {
        site.initial_soc_percent = 0.3 + 0.01 * index as f64;
    }
    scenario.setpoints[0].power.0 *= 25;
    assert_dispatch_holds(&scenario);
}

#[test]
fn deferred_writes_of_a_balancing_fleet_sum_to_a_small_share_of_the_tolerance() {
    let site_count = 400;
    let mut scenario = build_scenario(site_count, 40.0, 0.0);
    scenario.settings.duration_s = 70.0;
    let error_kw = assert_dispatch_holds(&scenario).figures.dispatch_error_kw;
    let tolerance_kw = 0.45 * site_count as f64;
    let p99_kw = error_kw.unwrap().p99;
    assert!(p99_kw < 0.15 * tolerance_kw, "p99 is {p99_kw} kW");
}

#[test]
fn balancing_island_returns_over_mobile_links_within_the_tolerance() {
    let mut scenario = build_scenario(200, 200.0, 5.0);
    scenario.settings.duration_s = 42.0;
    scenario.setpoints[0].power.0 *= 5;
    let command_w = scenario.setpoints[0].power.0 as f64;
    let side = (0..100).map(NodeId).chain([NodeId::from_gateway_index(0)]);
    scenario.faults = vec![build_fault(FaultAction::Partition, side)];
    let measure_error_percent = |seed| {
        let options = SimulationOptions {
            seed,
            ..SimulationOptions::default()
        };
        let outcome = Simulation::new(&scenario, options).unwrap().finish();
        (outcome.traces.power.iter())
            .filter(|row| row.time_s >= 35.0)
            .map(|row| 100.0 * (row.total_power_w / command_w - 1.0).abs())
            .fold(0.0, f64::max)
    };
    let seeds = [0, 1, 2, 3, 4, 5, 6, 7, 25, 26];
    let errors_percent: Vec<_> = seeds.into_par_iter().map(measure_error_percent).collect();
    assert!(
        errors_percent.iter().all(|error| *error <= 1.0),
        "{errors_percent:?}"
    );
}
