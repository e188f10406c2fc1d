//! The simulator itself: reproducibility, the effect of each fault, and the capture API.

use nexbridge_protocol::Direction;
use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Scenario, SetpointPattern, SetpointRow, Settings,
    Verdict, check_promises, generate_scenario,
};
use nexbridge_simulator::{CaptureKind, Outcome, Simulation, SimulationOptions};
use nexbridge_types::{NodeId, Power};
use std::time::Duration;

fn build_scenario(site_count: usize, duration_s: f64, faults: Vec<Fault>) -> Scenario {
    let options = GeneratorOptions {
        site_count,
        settings: Settings {
            duration_s,
            settlement_interval_s: 20,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(0.2 * site_count as f64),
        initial_soc_percent: Some(50.0..=50.0),
        ..GeneratorOptions::default()
    };
    Scenario {
        faults,
        ..generate_scenario(&options).unwrap()
    }
}

fn build_fault(time_s: f64, action: FaultAction, nodes: &[NodeId], duration_s: f64) -> Fault {
    Fault {
        time_s,
        action,
        nodes: nodes.to_vec(),
        duration_s: Some(duration_s),
        value: None,
    }
}

fn simulate(scenario: &Scenario, options: SimulationOptions) -> Outcome {
    Simulation::new(scenario, options).unwrap().finish()
}

#[test]
fn ramps_of_a_small_fleet_cancel_at_a_command_of_zero_under_jitter() {
    let mut errors_kw = Vec::new();
    for seed in [2, 3] {
        let options = GeneratorOptions {
            site_count: 8,
            seed,
            settings: Settings {
                duration_s: 60.0,
                jitter_ms: 50.0,
                ..Settings::default()
            },
            peak_mw: Some(0.0),
            ..GeneratorOptions::default()
        };
        let scenario = generate_scenario(&options).unwrap();
        errors_kw.extend((0..16).map(|seed| {
            let options = SimulationOptions {
                seed,
                ..SimulationOptions::default()
            };
            let report = check_promises(&scenario, &simulate(&scenario, options).traces);
            let rule = report.find_rule("power_tolerance").unwrap();
            assert_eq!(rule.verdict, Verdict::Pass, "{:?}", rule.violations);
            report.figures.dispatch_error_kw.unwrap().p50
        }));
    }
    // The tolerance is about 1.1 kW. Timing from half the round trip gives a median of 0.09 kW. Single runs
    // differ by a factor of three, and any change to the protocol redraws their delays.
    errors_kw.sort_by(f64::total_cmp);
    assert!(
        errors_kw[errors_kw.len() / 2] < 0.04 && errors_kw[errors_kw.len() - 1] < 0.09,
        "median errors of {errors_kw:?} kW"
    );
}

#[test]
fn the_outcome_depends_on_the_seed_and_not_on_the_thread_count() {
    let fault = build_fault(1.0, FaultAction::Kill, &[NodeId(3), NodeId(70)], 1.0);
    let scenario = build_scenario(100, 4.0, vec![fault]);
    let simulate_on_threads = |seed, thread_count| {
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .build()
            .unwrap();
        pool.install(|| {
            simulate(
                &scenario,
                SimulationOptions {
                    seed,
                    is_parallel: thread_count > 1,
                    ..Default::default()
                },
            )
        })
    };
    let expected = simulate_on_threads(7, 1);
    assert!(expected.traces.figures.audited_result_count > Some(20));
    assert!(simulate_on_threads(7, 3) == expected);
    assert!(simulate_on_threads(8, 2).traces.power != expected.traces.power);
}

#[test]
fn the_outcome_does_not_depend_on_the_steps_of_advance_to() {
    let scenario = build_scenario(8, 5.0, Vec::new());
    let mut simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    (-100..100).for_each(|step| simulation.advance_to(f64::from(step) * 0.037));
    assert!(simulation.finish() == simulate(&scenario, SimulationOptions::default()));
}

#[test]
fn battery_outlives_its_controller_unless_it_is_killed_with_it() {
    for (action, expected) in [
        (FaultAction::Kill, true),
        (FaultAction::KillWithBattery, false),
    ] {
        let faults = vec![build_fault(19.9, action, &[NodeId(4)], 5.0)];
        let scenario = build_scenario(10, 35.0, faults);
        let traces = simulate(&scenario, SimulationOptions::default()).traces;
        let is_delivering =
            [19, 20, 35].map(|second| traces.batteries[second * 10 + 4].power_w != 0.0);
        assert_eq!(is_delivering, [true, expected, true], "{action}");
    }
}

#[test]
fn each_process_fault_removes_the_site_and_then_returns_it() {
    use FaultAction::{Kill, Partition, Pause, Rollback, Wipe};
    for action in [Kill, Pause, Partition, Wipe, Rollback] {
        let scenario = build_scenario(
            10,
            80.0,
            vec![build_fault(27.0, action, &[NodeId(4)], 12.0)],
        );
        let Outcome {
            traces, violations, ..
        } = simulate(&scenario, SimulationOptions::default());
        assert_eq!(violations, [""; 0], "{action}");
        let counts = [26, 38, 50].map(|second| traces.status[second].unreachable_site_count);
        assert_eq!(counts, [Some(0), Some(1), Some(0)], "{action}");
        let is_delivering =
            [26, 38, 70].map(|second| traces.batteries[second * 10 + 4].power_w != 0.0);
        assert_eq!(is_delivering, [true, false, true], "{action}");
        let report = check_promises(&scenario, &traces);
        assert!(
            !report.has_failure_besides_fault_cost(),
            "{action}: {report}"
        );
        let has_lost_disk = matches!(action, Wipe | Rollback);
        let saves = traces
            .ledgers
            .saves
            .iter()
            .filter(|save| save.record.holder == NodeId(4) && save.record.interval == 0);
        assert!(saves.count() > 0, "{action}");
        assert_eq!(
            report
                .find_rule("records_survive_disk_loss")
                .unwrap()
                .verdict
                == Verdict::Pass,
            has_lost_disk,
            "{action}"
        );
    }
}

#[test]
fn restarted_site_remembers_its_derate_unless_its_disk_is_lost() {
    for (action, is_remembered) in [(FaultAction::Kill, true), (FaultAction::Wipe, false)] {
        let derate = Fault {
            value: Some(2.0),
            ..build_fault(2.0, FaultAction::BatteryDerate, &[NodeId(4)], 60.0)
        };
        let restart = build_fault(10.0, action, &[NodeId(4)], 10.0);
        let scenario = build_scenario(10, 40.0, vec![derate, restart]);
        let traces = simulate(&scenario, SimulationOptions::default()).traces;
        let mut samples = traces.power.iter().filter(|sample| sample.time_s >= 20.0);
        let is_within_tolerance = samples.all(|sample| (sample.total_power_w - 2e6).abs() <= 2e4);
        assert_eq!(is_within_tolerance, is_remembered, "{action}");
    }
}

#[test]
fn operator_renews_a_setpoint_that_only_a_cut_off_gateway_acknowledged() {
    let [first, second, third] = [0, 1, 2].map(NodeId::from_gateway_index);
    let faults = vec![
        build_fault(9.7, FaultAction::Kill, &[first, second], 0.6),
        build_fault(9.8, FaultAction::Partition, &[third], 30.0),
    ];
    let mut scenario = build_scenario(10, 19.0, faults);
    scenario.setpoints = [(0.0, 2_000_000), (10.0, 1_000_000)]
        .map(|(time_s, power_w)| SetpointRow {
            time_s,
            power: Power(power_w),
        })
        .into();
    let traces = simulate(&scenario, SimulationOptions::default()).traces;
    let power_w = traces.power.last().unwrap().total_power_w;
    assert!((power_w - 1e6).abs() <= 1e4, "{power_w} W");
}

#[test]
fn status_has_the_exact_unreachable_capacity_before_a_census() {
    let fault = build_fault(2.0, FaultAction::Kill, &[NodeId(4)], 20.0);
    let mut scenario = build_scenario(10, 10.0, vec![fault]);
    // A total of 10 GWh gives a lane unit of 16 Wh, which divides none of the capacities.
    for site in &mut scenario.sites {
        site.nameplate.capacity.0 = 1_000_000_001 + i64::from(site.id.0);
    }
    let traces = simulate(&scenario, SimulationOptions::default()).traces;
    let mut figures: Vec<_> = (traces.status.iter())
        .map(|row| (row.unreachable_site_count, row.unreachable_capacity_wh))
        .collect();
    figures.dedup();
    assert_eq!(
        figures,
        [(Some(0), Some(0)), (Some(1), Some(1_000_000_005))]
    );
}

#[test]
fn a_link_without_delay_is_simulated() {
    let mut scenario = build_scenario(5, 3.0, Vec::new());
    (scenario.settings.round_trip_ms, scenario.settings.jitter_ms) = (0.0, 0.0);
    let traces = simulate(&scenario, SimulationOptions::default()).traces;
    assert!((traces.power.last().unwrap().total_power_w - 1e6).abs() < 1e4);
}

#[test]
fn captures_show_one_link_from_both_ends_until_it_is_cut() {
    let mut scenario = build_scenario(6, 10.0, Vec::new());
    scenario.settings.loss_percent = 0.0;
    let (a, b) = scenario.links[0];
    let mut simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    simulation.start_capture(a, Some(b));
    simulation.start_capture(b, Some(a));
    simulation.advance_to(2.0);
    simulation.cut_link(a, b, Duration::from_secs(5));
    simulation.advance_to(6.0);
    let [at_a, at_b] = [a, b].map(|id| simulation.drain_captures(id));
    assert!(at_a.iter().all(|capture| capture.peer == b));
    assert!(
        at_b.iter()
            .all(|capture| capture.direction == Direction::Sent || capture.time_s < 2.1)
    );
    for kind in [CaptureKind::Ciphertext, CaptureKind::Plaintext] {
        let mut sent = at_a
            .iter()
            .filter(|capture| {
                (capture.direction, capture.kind) == (Direction::Sent, kind)
                    && (0.0..2.0).contains(&capture.time_s)
            })
            .peekable();
        assert!(sent.peek().is_some());
        for capture in sent {
            let arrival_s = at_b
                .iter()
                .find(|other| {
                    other.bytes == capture.bytes && other.direction == Direction::Received
                })
                .unwrap()
                .time_s;
            assert!(
                (0.0199..=0.0251).contains(&(arrival_s - capture.time_s)),
                "{kind:?}"
            );
        }
    }
    assert!(simulation.inspect_battery(a).get_net_energy_wh() != 0.0);
    assert!(simulation.get_charge_offset_percent(a).abs() <= 0.75);
}
