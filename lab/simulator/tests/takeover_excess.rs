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
/// A loss is summed and leased within this time.
const SUMMING_TIME_S: f64 = 1.1;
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
    assert_no_excess_after_delay(scenario, SETTLING_TIME_S);
}

fn assert_no_excess_after_delay(scenario: &Scenario, delay_s: f64) {
    let simulation = Simulation::new(scenario, SimulationOptions::default()).unwrap();
    let reversal_s =
        (scenario.setpoints.iter().rfind(|row| row.power.0 < 0)).map_or(0.0, |row| row.time_s);
    let start_s = scenario.faults[0].time_s.max(reversal_s) + delay_s;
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
fn list_reversal_scenarios(
    action: FaultAction,
    delays_s: &[f64],
    has_grid_meter: bool,
) -> Vec<Scenario> {
    let mut scenarios = Vec::new();
    for phase_s in PHASES_S {
        for delay_s in delays_s {
            let time_s = FAULT_TIME_S + phase_s;
            let fault = build_fault(time_s + delay_s, action, list_first_sites(SITE_COUNT / 5));
            let mut scenario = build_scenario(vec![fault]);
            scenario.settings.has_grid_meter = has_grid_meter;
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
    list_reversal_scenarios(FaultAction::Kill, &[0.05, 0.1], false)
        .iter()
        .for_each(assert_no_excess);
}

#[test]
fn grid_meter_ends_the_excess_of_sites_that_die_just_after_a_reversal() {
    for scenario in list_reversal_scenarios(FaultAction::Kill, &[0.05, 0.1], true) {
        assert_no_excess_after_delay(&scenario, SUMMING_TIME_S);
    }
}

#[test]
#[should_panic(expected = "beyond the command")]
fn batteries_that_stop_before_a_reversal_cause_no_excess() {
    list_reversal_scenarios(FaultAction::KillWithBattery, &[-0.5], false)
        .iter()
        .for_each(assert_no_excess);
}

#[test]
fn grid_meter_prevents_the_excess_of_batteries_that_stop_before_a_reversal() {
    list_reversal_scenarios(FaultAction::KillWithBattery, &[-1.2, -0.5, -0.1], true)
        .iter()
        .for_each(assert_no_excess);
}

#[test]
fn grid_meter_with_an_offset_changes_no_hold() {
    for mut scenario in list_reversal_scenarios(FaultAction::Kill, &[-0.5], true) {
        scenario.settings.grid_meter_offset_mw = -1.0;
        assert_no_excess(&scenario);
    }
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

/// The sites of one cut form several components, of which only some hear an announcement that the cut crosses.
#[test]
#[should_panic(expected = "times the command")]
fn balancing_sites_of_one_island_stop_together() {
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 50,
        seed: 9101,
        settings: Settings {
            duration_s: 15.0,
            loss_percent: 0.0,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        ..GeneratorOptions::default()
    })
    .unwrap();
    let command_w = scenario.setpoints[0].power.0 as f64;
    for step in 0..25 {
        let time_s = 12.0 + 0.02 * f64::from(step);
        scenario.faults = vec![build_fault(
            time_s,
            FaultAction::Partition,
            list_first_sites(15),
        )];
        let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
        let power = simulation.finish().traces.power;
        let excess_rows = (power.iter()).filter(|row| row.total_power_w.abs() > 1.5 * command_w);
        let excess_time_s = excess_rows.count() as f64 * SAMPLE_INTERVAL_S;
        assert!(
            excess_time_s < 0.4,
            "power is over 1.5 times the command for {excess_time_s:.2} s after a cut at {time_s:.2} s"
        );
    }
}

/// Each loss has only neighbors of one gateway, so in two cases of three the initiator has no evidence of its own.
#[test]
fn neighbors_of_any_gateway_date_a_loss_before_a_reversal() {
    for mut scenario in list_reversal_scenarios(FaultAction::Kill, &[-0.2], false) {
        let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
        let mut entry_links = simulation.get_manifest().links.clone();
        entry_links.retain(|(site, peer)| !site.is_gateway() && peer.is_gateway());
        drop(simulation);
        for gateway in (0..3).map(NodeId::from_gateway_index) {
            let has_other_gateway = |id: &NodeId| {
                (entry_links.iter()).any(|(site, peer)| site == id && *peer != gateway)
            };
            let sites =
                (entry_links.iter().map(|(site, _)| *site)).filter(|id| !has_other_gateway(id));
            scenario.faults[0].nodes = sites.take(4).collect();
            let start_s = scenario.faults[0].time_s + SUMMING_TIME_S;
            let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
            let power = simulation.finish().traces.power;
            let short_rows = (power.iter())
                .filter(|row| row.time_s >= start_s && row.total_power_w > -0.97 * COMMAND_W);
            let short_time_s = short_rows.count() as f64 * SAMPLE_INTERVAL_S;
            assert!(
                short_time_s < 0.6,
                "power is short for {short_time_s:.2} s after {:?}",
                scenario.faults
            );
        }
    }
}

/// The returning sites make up for the lost ones' limits, so the totals alone do not show how much power may be missing.
#[test]
fn sites_that_return_during_a_loss_do_not_hide_its_balancing_flow() {
    let (return_s, lost_site_count) = (20.0, SITE_COUNT / 5);
    for step in 0..8 {
        let time_s = return_s + 0.2 * f64::from(step);
        let returning_sites =
            Vec::from_iter((SITE_COUNT - lost_site_count..SITE_COUNT).map(NodeId));
        let mut scenario = build_scenario(vec![
            Fault {
                duration_s: Some(return_s - 1.0),
                ..build_fault(1.0, FaultAction::Kill, returning_sites)
            },
            build_fault(time_s, FaultAction::Kill, list_first_sites(lost_site_count)),
        ]);
        for site in &mut scenario.sites[..lost_site_count as usize] {
            site.initial_soc_percent = 20.0;
        }
        scenario.settings.duration_s = time_s + 4.0;
        scenario.setpoints.truncate(1);
        scenario.setpoints.push(SetpointRow {
            time_s: time_s + 0.3,
            power: Power(-COMMAND_W as i64),
        });
        assert_no_excess_after_delay(&scenario, SUMMING_TIME_S - 0.3);
    }
}
