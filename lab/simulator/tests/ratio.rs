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

/// Returns the percentage of the time from `start_s` on in which the leases of `scenario` have the ratios' curve.
fn measure_curve_percent(scenario: &Scenario, start_s: f64) -> f64 {
    let outcome = Simulation::new(scenario, SimulationOptions::default())
        .unwrap()
        .finish();
    assert_eq!(outcome.violations, [""; 0]);
    let rows = (outcome.traces.status.iter()).filter(|row| row.time_s >= start_s);
    let sources = Vec::from_iter(rows.filter_map(|row| row.is_curve_from_ratio));
    100.0 * sources.iter().filter(|is_ratio| **is_ratio).count() as f64 / sources.len() as f64
}

fn generate_balanced_scenario(settings: Settings) -> Scenario {
    generate_scenario(&GeneratorOptions {
        site_count: 20,
        settings: Settings {
            finish: Finish::Diffuse,
            ..settings
        },
        initial_soc_percent: Some(49.7..=50.3),
        ..GeneratorOptions::default()
    })
    .unwrap()
}

#[test]
fn diffuse_leases_its_own_ratios_with_a_crash_a_minute() {
    let mut scenario = generate_balanced_scenario(Settings {
        duration_s: 380.0,
        ..Settings::default()
    });
    // One crash falls on each epoch of a block.
    scenario.faults = Vec::from_iter((0..6).map(|index| Fault {
        time_s: 30.0 + 60.5 * f64::from(index),
        action: FaultAction::Kill,
        nodes: vec![NodeId(index)],
        duration_s: Some(5.0),
        value: None,
    }));
    let percent = measure_curve_percent(&scenario, 20.0);
    assert!(percent >= 90.0, "{percent}% of the time");
}

#[test]
fn diffuse_leases_its_own_ratios_on_mobile_links() {
    let scenario = generate_balanced_scenario(Settings {
        duration_s: 120.0,
        ..Settings::default().with_mobile_links()
    });
    let percent = measure_curve_percent(&scenario, 20.0);
    assert!(percent >= 90.0, "{percent}% of the time");
}

#[test]
fn site_whose_neighbors_have_died_has_the_mean_of_its_own_component() {
    let mut scenario = build_scenario(60, Finish::Gather, 50.0);
    let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    let manifests = simulation.get_manifest().build_node_manifests();
    let site = (manifests.iter())
        .find(|site| site.neighbors.iter().all(|peer| !peer.id.is_gateway()))
        .unwrap();
    scenario.sites[site.member.id.0 as usize].initial_soc_percent = 70.0;
    scenario.faults = vec![Fault {
        time_s: 5.0,
        action: FaultAction::Kill,
        nodes: site.neighbors.iter().map(|peer| peer.id).collect(),
        duration_s: None,
        value: None,
    }];
    let mut simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    simulation.advance_to(30.0);
    let mut mean_use = MeanUse::default();
    simulation.sample_mean_use(&mut mean_use);
    assert_eq!(mean_use.ratio_count, mean_use.sample_count, "{mean_use:?}");
    assert!(mean_use.max_error_points < 0.1, "{mean_use:?}");
}
