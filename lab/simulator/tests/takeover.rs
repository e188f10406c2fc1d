//! The fleet's power while the survivors take over from lost sites.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Scenario, SetpointPattern, Settings, generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::{NodeId, Power};
use std::ops::Range;

/// From this size, a balanced fleet writes once per period.
const SITE_COUNT: u32 = 450;
const COMMAND_W: f64 = 40e6;
/// With `SetpointPattern::Reversal`, the command is negative from then on.
const REVERSAL_TIME_S: f64 = 10.0;
/// They cover one period.
const PHASES_S: [f64; 4] = [0.0, 0.125, 0.25, 0.375];

fn build_scenario(pattern: SetpointPattern) -> Scenario {
    generate_scenario(&GeneratorOptions {
        site_count: SITE_COUNT as usize,
        settings: Settings {
            duration_s: 14.0,
            ..Settings::default()
        },
        pattern,
        peak_mw: Some(COMMAND_W / 1e6),
        initial_soc_percent: Some(50.0..=50.0),
        ..GeneratorOptions::default()
    })
    .unwrap()
}

fn list_every_fifth_site() -> Vec<NodeId> {
    (0..SITE_COUNT).step_by(5).map(NodeId).collect()
}

/// Returns the samples of the summed power in `period_s`, as shares of `COMMAND_W`.
fn simulate_fault(scenario: &Scenario, fault: Fault, period_s: Range<f64>) -> Vec<f64> {
    let scenario = Scenario {
        faults: vec![fault],
        ..scenario.clone()
    };
    let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    let outcome = simulation.finish();
    assert_eq!(outcome.violations, [""; 0]);
    let rows = (outcome.traces.power.iter()).filter(|row| period_s.contains(&row.time_s));
    rows.map(|row| row.total_power_w / COMMAND_W).collect()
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

#[track_caller]
fn assert_shares_within(shares: &[f64], expected: Range<f64>) {
    let outlier = shares.iter().find(|share| !expected.contains(share));
    assert_eq!(outlier, None, "expected {expected:?}");
}

#[test]
fn takeover_under_a_constant_command_is_never_beyond_it_and_mostly_within_the_tolerance() {
    let scenario = build_scenario(SetpointPattern::Constant);
    let half = (0..SITE_COUNT / 2).map(NodeId);
    let side = Vec::from_iter(half.chain([NodeId::from_gateway_index(0)]));
    for (action, nodes) in [
        (FaultAction::Kill, list_every_fifth_site()),
        (FaultAction::Partition, side),
    ] {
        let exact_phases = PHASES_S.into_iter().filter(|phase_s| {
            let fault = build_fault(9.0 + phase_s, action, nodes.clone());
            let shares = simulate_fault(&scenario, fault, 9.0..14.0);
            assert_shares_within(&shares, 0.4..1.03);
            // A sample lasts 10 ms, and the two sides' steps differ by a few.
            let outside_count = shares
                .iter()
                .filter(|share| (*share - 1.0).abs() > 0.01)
                .count();
            assert!(
                outside_count <= 100,
                "{outside_count} samples of {action:?}"
            );
            outside_count <= 10
        });
        assert!(exact_phases.count() >= 2, "{action:?}");
    }
}

#[test]
fn reversal_after_a_loss_costs_only_the_lost_share_until_the_loss_is_summed() {
    let scenario = build_scenario(SetpointPattern::Reversal);
    for lead_s in [0.3, 0.7, 1.1] {
        let fault = build_fault(
            REVERSAL_TIME_S - lead_s,
            FaultAction::Kill,
            list_every_fifth_site(),
        );
        let shares = simulate_fault(&scenario, fault, REVERSAL_TIME_S + 0.3..14.0);
        // A fifth of the sites holds the opposite power.
        assert_shares_within(&shares, -1.03..-0.5);
        let outside_count = shares
            .iter()
            .filter(|share| (*share + 1.0).abs() > 0.01)
            .count();
        assert!(
            outside_count <= 100,
            "{outside_count} samples at a lead of {lead_s} s"
        );
    }
}

/// In release 0.3.0, a stall that ended before the takeover took the fleet to 0 W after a reversal.
#[test]
fn hosts_that_stall_around_a_reversal_cost_only_their_share() {
    let scenario = build_scenario(SetpointPattern::Reversal);
    for phase_s in PHASES_S {
        let fault = Fault {
            duration_s: Some(0.95),
            ..build_fault(
                REVERSAL_TIME_S - 0.8 + phase_s,
                FaultAction::Pause,
                list_every_fifth_site(),
            )
        };
        let shares = simulate_fault(&scenario, fault, REVERSAL_TIME_S + 0.3..14.0);
        assert_shares_within(&shares, -1.45..-0.5);
        assert_shares_within(&shares[170..], -1.01..-0.99);
    }
}

/// Returns the highest power of 100 sites from 10 s on, as a share of the last of `setpoints`.
fn measure_peak_share(seed: u64, setpoints: &[(f64, f64)], faults: Vec<Fault>) -> f64 {
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 100,
        seed,
        settings: Settings {
            duration_s: 18.0,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        initial_soc_percent: Some(50.0..=50.0),
        ..GeneratorOptions::default()
    })
    .unwrap();
    let template = scenario.setpoints.remove(0);
    for &(time_s, power_mw) in setpoints {
        let mut setpoint = template;
        (setpoint.time_s, setpoint.power) = (time_s, Power((power_mw * 1e6) as i64));
        scenario.setpoints.push(setpoint);
    }
    scenario.faults = faults;
    let options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    let outcome = Simulation::new(&scenario, options).unwrap().finish();
    let command_w = setpoints.last().unwrap().1 * 1e6;
    let rows = outcome.traces.power.iter().filter(|row| row.time_s >= 10.0);
    rows.map(|row| row.total_power_w / command_w)
        .fold(0.0, f64::max)
}

fn list_first_sites(count: u32) -> Vec<NodeId> {
    (0..count).map(NodeId).collect()
}

#[track_caller]
fn assert_no_over_delivery(shares: impl Iterator<Item = f64>) {
    let shares = Vec::from_iter(shares);
    assert!(
        shares.iter().all(|share| *share < 1.02),
        "peak shares are {shares:.2?}"
    );
}

#[test]
fn island_that_has_just_received_a_reversal_causes_no_over_delivery() {
    assert_no_over_delivery(
        [0.0, 0.01, 0.02, 0.03, 0.05, 0.08, 0.12, 0.2]
            .into_iter()
            .map(|delay_s| {
                let fault =
                    build_fault(12.1 + delay_s, FaultAction::Partition, list_first_sites(50));
                measure_peak_share(3, &[(0.0, 20.0), (12.1, -20.0)], vec![fault])
            }),
    );
}

/// Partitions 50 of 100 balancing sites for `duration_s`, and asserts that power stays within 1% of the command afterwards.
#[track_caller]
fn assert_island_rejoins_within_tolerance(seed: u8, duration_s: f64) {
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 100,
        settings: Settings {
            duration_s: 24.0,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(20.0),
        ..GeneratorOptions::default()
    })
    .unwrap();
    let mut nodes = list_first_sites(50);
    nodes.push(NodeId::from_gateway_index(seed % 3));
    scenario.faults = vec![Fault {
        duration_s: Some(duration_s),
        ..build_fault(10.0, FaultAction::Partition, nodes)
    }];
    let options = SimulationOptions {
        seed: seed.into(),
        ..SimulationOptions::default()
    };
    let outcome = Simulation::new(&scenario, options).unwrap().finish();
    let rows = (outcome.traces.power.iter()).filter(|row| row.time_s >= 10.0 + duration_s);
    let shares = Vec::from_iter(rows.map(|row| row.total_power_w / 20e6));
    assert_shares_within(&shares, 0.99..1.01);
}

/// In these runs, some sites of the island join only the second epoch after the partition's end.
#[test]
fn balancing_island_rejoins_within_the_tolerance() {
    for (seed, duration_s) in [(15, 8.95), (19, 9.47)] {
        assert_island_rejoins_within_tolerance(seed, duration_s);
    }
}

/// With seed 4, site 61 has one counted link in the first epoch after the partition. It must not withdraw after the total has
/// counted it, since it would then get no proof and not follow that result.
#[test]
fn island_that_rejoins_just_before_an_announcement_stays_within_the_tolerance() {
    for seed in [4, 25, 46, 52, 67, 163, 187] {
        assert_island_rejoins_within_tolerance(seed, 7.52);
    }
}

/// Half of 40 balancing sites restart, four per second. A site with one link reports its sum, and then has a second link.
/// If it withdrew from that epoch, it would get no proof and stop, while the others rely on its power.
#[test]
fn site_with_one_link_keeps_its_power_when_its_neighbors_restart() {
    const SEED: u64 = 48;
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 40,
        seed: SEED,
        settings: Settings {
            duration_s: 22.0,
            loss_percent: 0.0,
            settlement_interval_s: 30,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(1.8),
        ..GeneratorOptions::default()
    })
    .unwrap();
    scenario.faults = Vec::from_iter((0..5).map(|index| {
        let nodes = Vec::from_iter((20 + 4 * index..24 + 4 * index).map(NodeId));
        Fault {
            duration_s: Some(15.0 + f64::from(index)),
            ..build_fault(0.0, FaultAction::KillWithBattery, nodes)
        }
    }));
    let options = SimulationOptions {
        seed: SEED,
        ..SimulationOptions::default()
    };
    let outcome = Simulation::new(&scenario, options).unwrap().finish();
    let rows = (outcome.traces.power.iter()).filter(|row| row.time_s >= 15.0);
    let shares = Vec::from_iter(rows.map(|row| row.total_power_w / 1.8e6));
    assert_shares_within(&shares, 0.99..1.01);
}
