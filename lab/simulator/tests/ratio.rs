//! The shares of the time in which the mean and the offer curves come from ratio consensus.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Scenario, SetpointPattern, Settings, check_promises,
    generate_scenario,
};
use nexbridge_simulator::{MeanUse, Simulation, SimulationOptions};
use nexbridge_types::NodeId;
use nexbridge_types::manifest::Finish;

fn build_scenario(site_count: usize, finish: Finish, duration_s: f64) -> Scenario {
    generate_scenario(&GeneratorOptions {
        site_count,
        settings: Settings {
            duration_s,
            finish,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(0.4 * site_count as f64),
        initial_soc_percent: Some(45.0..=55.0),
        ..GeneratorOptions::default()
    })
    .unwrap()
}

#[test]
fn sites_keep_an_accurate_ratio_under_a_large_command_while_sites_and_gateways_crash() {
    let mut scenario = build_scenario(100, Finish::Gather, 100.0);
    let build_kill = |time_s: f64, nodes: Vec<NodeId>, duration_s: f64| Fault {
        time_s,
        action: FaultAction::Kill,
        nodes,
        duration_s: Some(duration_s),
        value: None,
    };
    scenario.faults = Vec::from_iter((0..3).map(|index| {
        build_kill(
            10.0 + 7.0 * f64::from(index),
            vec![NodeId::from_gateway_index(index)],
            3.0,
        )
    }));
    (scenario.faults).push(build_kill(40.0, (0..10).map(NodeId).collect(), 30.0));
    let mut simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    let mut mean_use = MeanUse::default();
    for time_s in 5..100 {
        simulation.advance_to(time_s.into());
        simulation.sample_mean_use(&mut mean_use);
    }
    assert!(mean_use.compute_accurate_percent() >= 88.0, "{mean_use:?}");
}

#[test]
fn diffuse_leases_its_own_ratios_while_the_fleet_balances() {
    let scenario = build_scenario(30, Finish::Diffuse, 120.0);
    let mut simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    simulation.advance_to(120.0);
    for status in simulation.fetch_statuses() {
        let consensus = status.ratio_consensus;
        assert_eq!(consensus.is_curve_from_ratio, Some(true));
        assert!(consensus.curve_share > Some(0.8), "{consensus:?}");
    }
    let outcome = simulation.finish();
    assert_eq!(outcome.violations, [""; 0]);
    let report = check_promises(&scenario, &outcome.traces);
    assert!(!report.has_failure(), "{report}");
    assert!(report.figures.ratio_curve_percent >= Some(90.0), "{report}");
}
