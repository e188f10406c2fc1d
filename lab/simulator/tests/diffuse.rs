//! `finish = "diffuse"` on a fleet that is large enough for a site to misestimate the site count.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, SetpointPattern, Settings, generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::NodeId;
use nexbridge_types::manifest::Finish;

#[test]
fn short_stalls_of_sites_keep_the_power_in_tolerance_while_balancing_starts() {
    const SITE_COUNT: u32 = 1_000;
    const COMMAND_W: i64 = 45_000_000;
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: SITE_COUNT as usize,
        settings: Settings {
            duration_s: 14.0,
            finish: Finish::Diffuse,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(COMMAND_W as f64 / 1e6),
        ..GeneratorOptions::default()
    })
    .unwrap();
    scenario.faults = Vec::from_iter((1..60).map(|index| Fault {
        time_s: f64::from(index) / 10.0,
        action: FaultAction::Pause,
        nodes: (index..SITE_COUNT).step_by(100).map(NodeId).collect(),
        duration_s: Some(0.3),
        value: None,
    }));
    let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    let outcome = simulation.finish();
    assert_eq!(outcome.violations, [""; 0]);
    // P1's rule would allow 10 s after each stall.
    for row in outcome.traces.power.iter().filter(|row| row.time_s >= 1.0) {
        assert!(
            (row.total_power_w - COMMAND_W as f64).abs() <= COMMAND_W as f64 / 100.0,
            "total_power_w is {} at {} s",
            row.total_power_w,
            row.time_s
        );
    }
}
