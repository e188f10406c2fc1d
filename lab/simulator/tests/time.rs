//! Bills and power through blackouts with wrong clocks, and through the repair of a wrong fleet time.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Scenario, SetpointRow, Settings, Verdict, check_promises,
    generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::{NodeId, Power};

const SITE_COUNT: u32 = 8;

/// The fleet delivers 1 MW for 100 s, and then nothing.
fn build_scenario(duration_s: f64) -> Scenario {
    let options = GeneratorOptions {
        site_count: SITE_COUNT as usize,
        settings: Settings {
            duration_s,
            settlement_interval_s: 20,
            ..Settings::default()
        },
        initial_soc_percent: Some(50.0..=50.0),
        ..GeneratorOptions::default()
    };
    let mut scenario = generate_scenario(&options).unwrap();
    scenario.setpoints =
        Vec::from_iter(
            (0..duration_s as u32)
                .step_by(10)
                .map(|time_s| SetpointRow {
                    time_s: time_s.into(),
                    power: Power(if time_s < 100 { 1_000_000 } else { 0 }),
                }),
        );
    scenario
}

fn list_nodes() -> Vec<NodeId> {
    let gateways = (0..3).map(NodeId::from_gateway_index);
    (0..SITE_COUNT).map(NodeId).chain(gateways).collect()
}

fn build_clock_skew(
    time_s: f64,
    nodes: &[NodeId],
    duration_s: Option<f64>,
    offset_s: f64,
) -> Fault {
    Fault {
        time_s,
        action: FaultAction::ClockSkew,
        nodes: nodes.to_vec(),
        duration_s,
        value: Some(offset_s),
    }
}

#[test]
fn energy_keeps_its_intervals_while_wrong_clocks_delay_the_anchor_after_a_blackout() {
    let nodes = list_nodes();
    let (sites, gateways) = nodes.split_at(SITE_COUNT as usize);
    for (wrong_nodes, offset_s) in [(&nodes[..], -300.0), (gateways, 7_200.0), (sites, -15.0)] {
        let mut scenario = build_scenario(140.0);
        let blackout = Fault {
            time_s: 25.0,
            action: FaultAction::Kill,
            nodes: nodes.clone(),
            duration_s: Some(8.0),
            value: None,
        };
        scenario.faults = vec![
            blackout,
            build_clock_skew(26.0, wrong_nodes, None, offset_s),
        ];
        let mut simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
        simulation.advance_to(27.0);
        nodes.iter().for_each(|id| simulation.reboot_machine(*id));
        simulation.advance_to(38.0);
        let statuses = simulation.fetch_statuses();
        assert!(
            statuses
                .iter()
                .all(|status| status.holds_command && !status.clocks.is_anchored)
        );
        let report = check_promises(&scenario, &simulation.finish().traces);
        for promise in &report.promises[2..4] {
            assert_eq!(promise.verdict, Verdict::Pass, "{offset_s} s: {report}");
        }
    }
}

/// The clocks share the error, so no alarm calls the operator until they are corrected 30 s later.
#[test]
fn repair_of_a_wrong_fleet_time_bills_all_energy_once_and_moves_no_power() {
    for offset_s in [-70.0, 70.0] {
        let mut scenario = build_scenario(200.0);
        scenario.faults = vec![build_clock_skew(34.0, &list_nodes(), Some(30.0), offset_s)];
        let mut simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
        simulation.advance_to(34.5);
        simulation.set_fleet_time(offset_s);
        simulation.advance_to(60.0);
        let wrong_time_ms = simulation.fetch_statuses()[0].fleet_time_ms;
        simulation.advance_to(70.0);
        let step_ms =
            simulation.fetch_statuses()[0].fleet_time_ms as f64 - wrong_time_ms as f64 - 10_000.0;
        assert!(
            (step_ms + offset_s * 1e3).abs() < 100.0,
            "the repair is {step_ms} ms"
        );
        let traces = simulation.finish().traces;
        let report = check_promises(&scenario, &traces);
        assert_eq!(report.promises[0].verdict, Verdict::Pass, "{report}");
        let statements = &traces.ledgers.statements;
        for id in (0..SITE_COUNT).map(NodeId) {
            let intervals = statements
                .iter()
                .filter(|row| row.site_id == id)
                .map(|row| row.interval);
            assert_eq!(Vec::from_iter(intervals)[..9], [0, 1, 2, 3, 4, 5, 6, 7, 8]);
        }
        let billed_wh: f64 = statements.iter().map(|row| row.metered_wh.to_f64()).sum();
        let expected_wh = 1e6 * 100.0 / 3_600.0;
        assert!(
            (billed_wh - expected_wh).abs() < 0.005 * expected_wh,
            "{billed_wh} Wh with {offset_s} s"
        );
    }
}

/// A known issue: an era of its own would outrank the later commands of a gateway majority that is only cut off.
#[test]
#[should_panic(expected = "it takes no setpoint")]
fn gateway_without_a_majority_shows_a_setpoint_after_a_blackout() {
    let (nodes, mut scenario) = (list_nodes(), build_scenario(60.0));
    let (returning_nodes, lost_gateways) = nodes.split_at(nodes.len() - 2);
    let outages = [(returning_nodes, Some(3.0)), (lost_gateways, None)];
    scenario.faults = Vec::from_iter(outages.map(|(nodes, duration_s)| Fault {
        time_s: 25.0,
        action: FaultAction::Kill,
        nodes: nodes.to_vec(),
        duration_s,
        value: None,
    }));
    let mut simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    simulation.advance_to(27.0);
    nodes.iter().for_each(|id| simulation.reboot_machine(*id));
    simulation.advance_to(55.0);
    let status = &simulation.fetch_statuses()[0];
    assert_eq!(status.reachable_site_count, Some(SITE_COUNT));
    assert_eq!(status.commanded_w, 1_000_000, "it takes no setpoint");
}
