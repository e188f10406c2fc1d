//! Slow hosts and slow links may delay a response, but never take the fleet's power away.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Scenario, SetpointPattern, SetpointRow, Settings,
    generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::NodeId;
use rand::{Rng, SeedableRng};
use std::ops::Range;

const SITE_COUNT: u32 = 100;
const COMMAND_W: f64 = 20e6;
const FAULT_TIME_S: f64 = 10.0;
const SAMPLE_INTERVAL_S: f64 = 0.01;

fn build_scenario(settings: Settings, faults: Vec<Fault>) -> Scenario {
    let scenario = generate_scenario(&GeneratorOptions {
        site_count: SITE_COUNT as usize,
        settings,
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

fn build_fault(action: FaultAction, sites: Range<u32>, time_s: f64, duration_s: f64) -> Fault {
    Fault {
        time_s,
        action,
        nodes: sites.map(NodeId).collect(),
        duration_s: Some(duration_s),
        value: None,
    }
}

/// Returns the time from `start_s` on for which the power is off by more than `share` of the last command.
fn measure_time_outside_s(scenario: &Scenario, start_s: f64, share: f64) -> f64 {
    let command_w = scenario.setpoints.last().unwrap().power.0 as f64;
    let simulation = Simulation::new(scenario, SimulationOptions::default()).unwrap();
    let outcome = simulation.finish();
    assert_eq!(outcome.violations, [""; 0]);
    let rows = (outcome.traces.power.iter())
        .filter(|row| row.time_s >= start_s && (row.total_power_w / command_w - 1.0).abs() > share);
    rows.count() as f64 * SAMPLE_INTERVAL_S
}

#[test]
fn fleet_waits_for_its_sites_while_most_hosts_stall() {
    const SITES_PER_HOST: u32 = 10;
    const END_S: f64 = 35.0;
    let mut rng = rand::rngs::SmallRng::seed_from_u64(1);
    let mut faults = Vec::new();
    for first_site in (0..SITE_COUNT * 7 / 10).step_by(SITES_PER_HOST as usize) {
        let mut time_s = FAULT_TIME_S;
        while time_s < END_S {
            time_s += rng.random_range(0.1..0.5);
            let (sites, stall_s) = (
                first_site..first_site + SITES_PER_HOST,
                rng.random_range(0.3..0.9),
            );
            faults.push(build_fault(FaultAction::Pause, sites, time_s, stall_s));
            time_s += stall_s;
        }
    }
    faults.sort_by(|first, second| first.time_s.total_cmp(&second.time_s));
    let settings = Settings {
        duration_s: END_S + 2.0,
        ..Settings::default()
    };
    // The first stalls cannot be told from crashes.
    let time_s =
        measure_time_outside_s(&build_scenario(settings, faults), FAULT_TIME_S + 7.0, 0.03);
    assert_eq!(time_s, 0.0);
}

#[test]
fn survivors_on_mobile_links_replace_lost_sites_soon_after_their_inverters_revert() {
    for phase_s in [0.0, 0.2, 0.4] {
        let settings = Settings {
            duration_s: FAULT_TIME_S + 6.0,
            ..Settings::default()
        };
        let fault = build_fault(
            FaultAction::Kill,
            0..SITE_COUNT / 10,
            FAULT_TIME_S + phase_s,
            9.0,
        );
        let scenario = build_scenario(settings.with_mobile_links(), vec![fault]);
        let time_s = measure_time_outside_s(&scenario, FAULT_TIME_S, 0.01);
        assert!(
            time_s < 1.0,
            "power is outside for {time_s} s with phase_s {phase_s}"
        );
    }
}

fn assert_reversal_does_not_wait(stall_s: f64, stall_period_s: f64, stall_count: u32) {
    let stall_times_s =
        (0..stall_count).map(|index| FAULT_TIME_S + stall_period_s * f64::from(index));
    let faults = Vec::from_iter(
        stall_times_s.map(|time_s| build_fault(FaultAction::Pause, 0..4, time_s, stall_s)),
    );
    let reversal_s = faults.last().unwrap().time_s + 0.1;
    let settings = Settings {
        duration_s: reversal_s + 2.0,
        ..Settings::default()
    };
    let mut scenario = build_scenario(settings, faults);
    scenario.setpoints.retain(|row| row.time_s < reversal_s);
    scenario.setpoints.push(SetpointRow {
        time_s: reversal_s,
        power: -scenario.setpoints[0].power,
    });
    assert_eq!(
        measure_time_outside_s(&scenario, reversal_s + 0.3, 0.01),
        0.0
    );
}

/// The sites are omitted most of the time.
#[test]
fn reversal_does_not_wait_for_a_host_that_mostly_stalls() {
    assert_reversal_does_not_wait(1.3, 1.7, 12);
}

/// The sites are counted between their stalls, so only the reserve helps.
#[test]
fn reversal_does_not_wait_for_a_host_that_stalls_repeatedly() {
    assert_reversal_does_not_wait(0.9, 2.3, 10);
}
