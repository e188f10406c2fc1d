//! Writes that are tens of milliseconds late, as on a busy host, keep a small fleet within its tolerance.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Scenario, SetpointPattern, Settings, generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::NodeId;

const SITE_COUNT: u32 = 12;
const COMMAND_W: f64 = 1e6;
const TOLERANCE_W: f64 = 0.01 * COMMAND_W;
const STALL_S: f64 = 0.04;

/// Its balancing flows are several times `COMMAND_W`.
fn build_scenario(duration_s: f64) -> Scenario {
    let options = GeneratorOptions {
        site_count: SITE_COUNT as usize,
        settings: Settings {
            duration_s,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(COMMAND_W / 1e6),
        ..GeneratorOptions::default()
    };
    generate_scenario(&options).unwrap()
}

fn build_fault(action: FaultAction, nodes: Vec<NodeId>, time_s: f64, duration_s: f64) -> Fault {
    Fault {
        time_s,
        action,
        nodes,
        duration_s: Some(duration_s),
        value: None,
    }
}

/// Returns the time and the difference from `COMMAND_W` of each sample from `start_s` on.
fn simulate_errors(scenario: &Scenario, start_s: f64) -> Vec<(f64, f64)> {
    let simulation = Simulation::new(scenario, SimulationOptions::default()).unwrap();
    let outcome = simulation.finish();
    assert_eq!(outcome.violations, [""; 0]);
    let rows = (outcome.traces.power.iter()).filter(|row| row.time_s >= start_s);
    Vec::from_iter(rows.map(|row| (row.time_s, row.total_power_w - COMMAND_W)))
}

#[test]
fn stalls_during_the_balancing_ramp_cost_less_than_the_tolerance() {
    let mut scenario = build_scenario(25.0);
    // Each third of the sites stalls in turn. The period is no multiple of the ramp's step interval.
    let stalls = (0..100).map(|index| {
        let sites = (index % 3..SITE_COUNT).step_by(3).map(NodeId).collect();
        let time_s = 3.0 + 0.217 * f64::from(index);
        build_fault(FaultAction::Pause, sites, time_s, STALL_S)
    });
    // Shorter delays come first, as on any busy host.
    let short_stalls = (0..30).map(|index| {
        let sites = (0..SITE_COUNT).map(NodeId).collect();
        build_fault(
            FaultAction::Pause,
            sites,
            0.5 + 0.043 * f64::from(index),
            0.01,
        )
    });
    scenario.faults = short_stalls.chain(stalls).collect();
    for (time_s, error_w) in simulate_errors(&scenario, 1.0) {
        assert!(error_w.abs() <= TOLERANCE_W, "{error_w} W at {time_s} s");
    }
}

#[test]
fn stall_causes_no_overshoot_when_a_restarted_fleet_resumes_its_command() {
    const RESTART_S: f64 = 6.0;
    let sites = Vec::from_iter((0..SITE_COUNT).map(NodeId));
    let gateways = (0..3).map(NodeId::from_gateway_index);
    let nodes = sites.iter().copied().chain(gateways).collect();
    let mut scenario = build_scenario(14.0);
    scenario.faults = vec![build_fault(FaultAction::Kill, nodes, 3.0, RESTART_S - 3.0)];
    let find_rise_time_s = |errors: &[(f64, f64)], share: f64| {
        let mut samples = errors.iter();
        let sample = samples.find(|(_, error_w)| *error_w > (share - 1.0) * COMMAND_W);
        sample.expect("the fleet resumes").0
    };
    let errors = simulate_errors(&scenario, RESTART_S);
    let [start_s, stall_time_s] = [0.1, 0.7].map(|share| find_rise_time_s(&errors, share));
    assert!(
        stall_time_s - start_s < 0.1,
        "expected a step, found a ramp from {start_s} s to {stall_time_s} s"
    );

    let stall = build_fault(FaultAction::Pause, sites, stall_time_s, 2.0 * STALL_S);
    scenario.faults.push(stall);
    for (time_s, error_w) in simulate_errors(&scenario, RESTART_S) {
        assert!(error_w <= TOLERANCE_W, "{error_w} W at {time_s} s");
    }
}
