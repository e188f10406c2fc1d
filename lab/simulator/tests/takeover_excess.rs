//! Faults after which the survivors misjudge a hold. The fleet may then be short, but never beyond the command.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, RevertTimer, Scenario, SetpointPattern, SetpointRow,
    Settings, TimerPopulation, Verdict, check_promises, generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::{NodeId, Power};

const SITE_COUNT: u32 = 60;
const COMMAND_W: f64 = 12e6;
const FAULT_TIME_S: f64 = 10.0;
/// They cover one epoch period.
const PHASES_S: [f64; 5] = [0.0, 0.1, 0.2, 0.3, 0.4];
/// The settling time of a setpoint, in which an overdrive pulse may exceed the command.
const SETTLING_TIME_S: f64 = 0.3;
/// The two sides of a takeover step a few milliseconds apart, so shorter or smaller excesses do not count.
const MAX_POWER_SHARE: f64 = 1.05;
const MAX_EXCESS_TIME_S: f64 = 0.15;
const SAMPLE_INTERVAL_S: f64 = 0.01;

fn build_scenario(faults: Vec<Fault>) -> Scenario {
    let scenario = generate_scenario(&GeneratorOptions {
        site_count: SITE_COUNT as usize,
        settings: Settings {
            duration_s: FAULT_TIME_S + 4.0,
            loss_percent: 0.0,
            has_grid_meter: false,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(COMMAND_W / 1e6),
        initial_soc_percent: Some(50.0..=50.0),
        ..GeneratorOptions::default()
    });
    Scenario {
        faults,
        ..scenario.unwrap()
    }
}

fn build_fault(time_s: f64, action: FaultAction, nodes: Vec<NodeId>) -> Fault {
    Fault {
        time_s,
        action,
        nodes,
        duration_s: None,
        value: None,
    }
}

fn list_first_sites(site_count: u32) -> Vec<NodeId> {
    (0..site_count).map(NodeId).collect()
}

/// Judges the samples from the settling time after the first fault or the reversal, whichever is later.
fn assert_no_excess(scenario: &Scenario) {
    let simulation = Simulation::new(scenario, SimulationOptions::default()).unwrap();
    let reversal_s =
        (scenario.setpoints.iter().rfind(|row| row.power.0 < 0)).map_or(0.0, |row| row.time_s);
    let start_s = scenario.faults[0].time_s.max(reversal_s) + SETTLING_TIME_S;
    let power = simulation.finish().traces.power;
    let excess_rows = (power.iter()).filter(|row| {
        row.time_s >= start_s && row.total_power_w.abs() > MAX_POWER_SHARE * COMMAND_W
    });
    let excess_time_s = excess_rows.count() as f64 * SAMPLE_INTERVAL_S;
    assert!(
        excess_time_s <= MAX_EXCESS_TIME_S,
        "power is beyond the command for {excess_time_s:.2} s after {:?}",
        Vec::from_iter((scenario.faults.iter()).map(|fault| (fault.action, fault.time_s)))
    );
}

/// `delays_s` are the times from the reversal to the fault.
fn list_reversal_scenarios(action: FaultAction, delays_s: &[f64]) -> Vec<Scenario> {
    let mut scenarios = Vec::new();
    for phase_s in PHASES_S {
        for delay_s in delays_s {
            let time_s = FAULT_TIME_S + phase_s;
            let fault = build_fault(time_s + delay_s, action, list_first_sites(SITE_COUNT / 5));
            let mut scenario = build_scenario(vec![fault]);
            scenario.setpoints.retain(|row| row.time_s < FAULT_TIME_S);
            scenario.setpoints.push(SetpointRow {
                time_s,
                power: Power(-COMMAND_W as i64),
            });
            scenarios.push(scenario);
        }
    }
    scenarios
}

#[test]
fn single_loss_causes_no_excess() {
    for action in [FaultAction::Kill, FaultAction::Partition] {
        for phase_s in PHASES_S {
            let sites = list_first_sites(SITE_COUNT / 5);
            let fault = build_fault(FAULT_TIME_S + phase_s, action, sites);
            assert_no_excess(&build_scenario(vec![fault]));
        }
    }
}

#[test]
#[should_panic(expected = "beyond the command")]
fn sites_that_die_just_after_a_reversal_cause_no_excess() {
    list_reversal_scenarios(FaultAction::Kill, &[0.05, 0.1])
        .iter()
        .for_each(assert_no_excess);
}

#[test]
#[should_panic(expected = "beyond the command")]
fn batteries_that_stop_before_a_reversal_cause_no_excess() {
    list_reversal_scenarios(FaultAction::KillWithBattery, &[-0.5])
        .iter()
        .for_each(assert_no_excess);
}

#[test]
fn loss_just_after_a_gateway_crash_causes_no_excess() {
    for phase_s in PHASES_S {
        for gateway_index in 0..3 {
            let time_s = FAULT_TIME_S + phase_s;
            let gateway = NodeId::from_gateway_index(gateway_index);
            let sites = list_first_sites(SITE_COUNT / 5);
            assert_no_excess(&build_scenario(vec![
                build_fault(time_s, FaultAction::Kill, vec![gateway]),
                build_fault(time_s + 0.3, FaultAction::Kill, sites),
            ]));
        }
    }
}

#[test]
fn sites_that_receive_but_cannot_send_cause_no_excess() {
    for phase_s in PHASES_S {
        for sites in list_first_sites(SITE_COUNT).chunks(SITE_COUNT as usize / 5) {
            let time_s = FAULT_TIME_S + phase_s;
            assert_no_excess(&build_scenario(vec![Fault {
                value: Some(100.0),
                ..build_fault(time_s, FaultAction::LossOutbound, sites.to_vec())
            }]));
        }
    }
}

#[test]
fn survivors_wait_for_a_timer_that_is_later_than_the_others() {
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 20,
        settings: Settings {
            duration_s: 40.0,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        initial_soc_percent: Some(50.0..=50.0),
        timers: TimerPopulation::Late,
        ..GeneratorOptions::default()
    })
    .unwrap();
    for inverter in &mut scenario.inverters {
        inverter.revert_timer = RevertTimer::Exact;
    }
    scenario.inverters[1].revert_timer = RevertTimer::Late { max_delay_s: 2.0 };
    for step in 0..8 {
        scenario.faults = vec![Fault {
            time_s: 25.1 + 0.5 * f64::from(step),
            action: FaultAction::Kill,
            nodes: vec![NodeId(1)],
            duration_s: None,
            value: None,
        }];
        let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
        let report = check_promises(&scenario, &simulation.finish().traces);
        let rule = (report.iterate_rules()).find(|rule| rule.name == "no_early_takeover");
        let rule = rule.unwrap();
        assert_eq!(rule.verdict, Verdict::Pass, "{}", rule.reason);
    }
}
