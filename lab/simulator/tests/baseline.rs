//! The schedule, offsets and the charge target in the simulator.

use nexbridge_api::baseline::BaselineState;
use nexbridge_scenario::{
    ChargeTargetSettings, Fault, FaultAction, GeneratorOptions, Report, Scenario, SetpointRow,
    Settings, Verdict, check_promises, generate_scenario,
};
use nexbridge_simulator::campaign::{Campaign, run_campaign};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::{NodeId, Power};

fn list_rows(rows: &[(f64, i64)]) -> Vec<SetpointRow> {
    Vec::from_iter(rows.iter().map(|&(time_s, power_kw)| SetpointRow {
        time_s,
        power: Power(power_kw * 1_000),
    }))
}

fn build_scenario(site_count: usize, duration_s: f64, schedule: &[(f64, i64)]) -> Scenario {
    let options = GeneratorOptions {
        site_count,
        settings: Settings {
            duration_s,
            settlement_interval_s: 30,
            ..Settings::default()
        },
        initial_soc_percent: Some(50.0..=50.0),
        ..GeneratorOptions::default()
    };
    Scenario {
        setpoints: Vec::new(),
        schedule: list_rows(schedule),
        ..generate_scenario(&options).unwrap()
    }
}

fn build_kill(time_s: f64, nodes: Vec<NodeId>, duration_s: f64) -> Fault {
    Fault {
        time_s,
        action: FaultAction::Kill,
        nodes,
        duration_s: Some(duration_s),
        value: None,
    }
}

fn list_gateways() -> Vec<NodeId> {
    (0..3).map(NodeId::from_gateway_index).collect()
}

fn find_verdict(report: &Report, name: &str) -> Verdict {
    let mut rules = report.promises.iter().flat_map(|promise| &promise.rules);
    rules.find(|rule| rule.name == name).unwrap().verdict
}

fn start_simulation(scenario: &Scenario) -> Simulation<'_> {
    Simulation::new(scenario, SimulationOptions::default()).unwrap()
}

#[test]
fn steps_are_on_time_under_offsets_and_the_checker_notices_late_ones() {
    let mut scenario = build_scenario(100, 60.0, &[(15.0, 5_000), (30.0, -5_000), (45.0, 20_000)]);
    scenario.setpoints = list_rows(&[(20.0, 1_000), (33.0, -2_000)]);
    let traces = start_simulation(&scenario).finish().traces;
    let report = check_promises(&scenario, &traces);
    assert!(!report.has_failure(), "{report}");
    assert_eq!(find_verdict(&report, "announced_steps"), Verdict::Pass);
    assert!((traces.power[2_500].total_power_w - 6e6).abs() < 6e4);
    for (shift_s, rule) in [(-0.3, "announced_steps"), (20.0, "power_tolerance")] {
        let mut shifted = scenario.clone();
        (shifted.schedule.iter_mut()).for_each(|row| row.time_s += shift_s);
        assert_eq!(
            find_verdict(&check_promises(&shifted, &traces), rule),
            Verdict::Fail
        );
    }
}

#[test]
fn announced_recovery_outlasts_each_gateway_and_the_schedule_a_reboot_of_all() {
    let mut scenario = build_scenario(30, 200.0, &[(10.0, 1_000), (172.0, -1_000)]);
    scenario.settings.charge_target = Some(ChargeTargetSettings {
        percent: 40.0,
        max_mw: 2.0,
        lead_s: 20,
    });
    let kills = (0..)
        .zip(list_gateways())
        .map(|(index, id)| build_kill(f64::from(45 + 30 * index), vec![id], 10.0));
    scenario.faults = kills
        .chain([build_kill(150.0, list_gateways(), 8.0)])
        .collect();
    let mut simulation = start_simulation(&scenario);
    simulation.advance_to(152.0);
    (list_gateways().into_iter()).for_each(|id| simulation.reboot_machine(id));
    let traces = simulation.finish().traces;
    let report = check_promises(&scenario, &traces);
    assert!(!report.has_failure(), "{report}");
    for row in traces.recovery.iter().filter(|row| row.announced_s < 150.0) {
        assert!(
            row.power_w == 2_000_000 && row.time_s - row.announced_s >= 15.0,
            "{row:?}"
        );
    }
    for (time_s, expected_w) in [(140, 3e6), (170, 1e6), (195, 1e6)] {
        let power_w = traces.power[time_s * 100].total_power_w;
        assert!(
            (power_w - expected_w).abs() < 3e4,
            "{power_w} W at {time_s} s"
        );
    }
}

#[test]
fn baseline_is_zero_with_an_alarm_until_the_fleet_has_the_time_after_a_blackout() {
    let mut scenario = build_scenario(8, 100.0, &[(10.0, 1_000)]);
    let nodes = Vec::from_iter((0..8).map(NodeId).chain(list_gateways()));
    let skew = Fault {
        action: FaultAction::ClockSkew,
        value: Some(7_200.0),
        ..build_kill(26.0, list_gateways(), 14.0)
    };
    scenario.faults = vec![build_kill(25.0, nodes.clone(), 8.0), skew];
    let mut simulation = start_simulation(&scenario);
    simulation.advance_to(27.0);
    nodes.iter().for_each(|id| simulation.reboot_machine(*id));
    for (time_s, state, expected_w) in [
        (39.0, BaselineState::WaitingForTime, 0),
        (55.0, BaselineState::Running, 1_000_000),
    ] {
        simulation.advance_to(time_s);
        for status in simulation.fetch_statuses() {
            assert_eq!(
                (status.baseline.unwrap().state, status.commanded_w),
                (state, expected_w)
            );
            let has_alarm =
                (status.alarms.iter()).any(|alarm| alarm.message.contains("The baseline is 0 W"));
            assert_eq!(has_alarm, expected_w == 0);
        }
        let power: Power = (0..8)
            .map(|id| simulation.inspect_battery(NodeId(id)).get_power())
            .sum();
        assert!(
            power.0.abs_diff(expected_w) < 10_000,
            "{power:?} at {time_s} s"
        );
    }
}

#[test]
fn quick_seeds_with_a_schedule_keep_every_promise() {
    let handle_failure = |seed, failures: &[String]| panic!("seed {seed}: {failures:?}");
    assert_eq!(
        run_campaign(Campaign::Schedule, 0..=11, handle_failure)
            .unwrap()
            .seed_count,
        12
    );
}
