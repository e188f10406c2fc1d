//! An initiator that resumes after another gateway has replaced it, too soon to know that it was paused.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, SetpointPattern, Settings, check_promises,
    generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::NodeId;

const COMMAND_W: f64 = 8e6;
const FAULT_SPACING_S: f64 = 6.0;
const GATEWAY_COUNT: u8 = 3;

#[test]
fn short_pause_of_the_initiator_and_some_sites_costs_only_their_share() {
    let mut failures = Vec::new();
    for duration_s in [0.8, 0.9, 1.0, 1.1, 1.2] {
        for phase_s in [0.0, 0.1, 0.2, 0.3, 0.4] {
            let mut scenario = generate_scenario(&GeneratorOptions {
                site_count: 40,
                settings: Settings {
                    duration_s: FAULT_SPACING_S * f64::from(GATEWAY_COUNT + 1),
                    ..Settings::default()
                },
                pattern: SetpointPattern::Constant,
                peak_mw: Some(COMMAND_W / 1e6),
                initial_soc_percent: Some(50.0..=50.0),
                ..GeneratorOptions::default()
            })
            .unwrap();
            let build_pause = |index: u8| Fault {
                time_s: FAULT_SPACING_S * f64::from(index + 1) + phase_s,
                action: FaultAction::Pause,
                nodes: Vec::from_iter(
                    (0..5)
                        .map(NodeId)
                        .chain([NodeId::from_gateway_index(index)]),
                ),
                duration_s: Some(duration_s),
                value: None,
            };
            scenario.faults = (0..GATEWAY_COUNT).map(build_pause).collect();
            let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
            let report = check_promises(&scenario, &simulation.finish().traces);
            if report.has_failure() {
                failures.push(format!("{duration_s} s from {phase_s} s: {report}"));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
