//! `finish = "diffuse"` keeps the promises under faults, and on meshes that mix slowly.

use nexbridge_scenario::{
    Fault, FaultAction, FaultPreset, GeneratorOptions, Scenario, SetpointPattern, Settings,
    Verdict, check_promises, generate_scenario,
};
use nexbridge_simulator::campaign::{Campaign, generate_random_scenario};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::NodeId;
use nexbridge_types::manifest::Finish;

#[test]
fn small_islands_of_a_large_fleet_have_no_net_power() {
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 300,
        settings: Settings {
            duration_s: 60.0,
            finish: Finish::Diffuse,
            ..Settings::default()
        },
        ..GeneratorOptions::default()
    })
    .unwrap();
    let mut islands: Vec<[NodeId; 2]> = Vec::new();
    for &(a, b) in &scenario.links {
        if islands.len() < 20 && !(islands.as_flattened().iter()).any(|id| [a, b].contains(id)) {
            islands.push([a, b]);
        }
    }
    scenario.faults = Vec::from_iter(islands.iter().map(|island| Fault {
        time_s: 1.0,
        action: FaultAction::Partition,
        nodes: island.to_vec(),
        duration_s: None,
        value: None,
    }));
    let mut simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    for time_s in 11..60 {
        simulation.advance_to(time_s.into());
        for island in &islands {
            let powers = island.map(|id| simulation.inspect_battery(id).get_power().0);
            let net_w: i64 = powers.iter().sum();
            assert!(
                net_w.abs() < 5_000,
                "{island:?} has {powers:?} W at {time_s} s"
            );
        }
    }
}

#[test]
fn loss_of_balancing_sites_causes_no_swing() {
    let presets = [
        FaultPreset::Kill,
        FaultPreset::Pause,
        FaultPreset::GatewayKill,
    ];
    for (seed, preset) in (0..9).zip(presets.into_iter().cycle()) {
        let scenario = generate_scenario(&GeneratorOptions {
            site_count: 24,
            seed,
            settings: Settings {
                duration_s: 100.0,
                finish: Finish::Diffuse,
                ..Settings::default()
            },
            pattern: SetpointPattern::Constant,
            peak_mw: Some(0.24),
            initial_soc_percent: Some(44.0..=56.0),
            fault_presets: vec![preset],
            ..GeneratorOptions::default()
        })
        .unwrap();
        let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
        let report = check_promises(&scenario, &simulation.finish().traces);
        let mut rules = report.promises.iter().flat_map(|promise| &promise.rules);
        let rule = rules.find(|rule| rule.name == "no_swing").unwrap();
        assert_eq!(rule.verdict, Verdict::Pass, "seed {seed}: {}", rule.reason);
    }
}

fn assert_small_fleet_delivers(site_count: usize, gateway_count: u8) {
    let scenario = generate_scenario(&GeneratorOptions {
        site_count,
        settings: Settings {
            duration_s: 40.0,
            finish: Finish::Diffuse,
            gateway_count,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(0.045 * site_count as f64),
        ..GeneratorOptions::default()
    })
    .unwrap();
    let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    let report = check_promises(&scenario, &simulation.finish().traces);
    let dispatch = report.promises.iter().find(|promise| promise.id == "P1");
    for rule in (dispatch.unwrap().rules.iter()).filter(|rule| !rule.is_fault_cost()) {
        assert_ne!(
            rule.verdict,
            Verdict::Fail,
            "{site_count} sites, {gateway_count} gateways: {}: {}",
            rule.name,
            rule.reason
        );
    }
}

#[test]
fn smallest_fleets_deliver_the_command() {
    for site_count in 1..=12 {
        for gateway_count in [1, 2, 3, 5] {
            assert_small_fleet_delivers(site_count, gateway_count);
        }
    }
}

fn build_constant_scenario(duration_s: f64) -> Scenario {
    generate_scenario(&GeneratorOptions {
        site_count: 30,
        settings: Settings {
            duration_s,
            finish: Finish::Diffuse,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(1.35),
        ..GeneratorOptions::default()
    })
    .unwrap()
}

fn build_ring_scenario(duration_s: f64) -> Scenario {
    let mut scenario = build_constant_scenario(duration_s);
    let last_id = scenario.sites.len() as u32 - 1;
    scenario.links = Vec::from_iter((0..last_id).map(|id| (NodeId(id), NodeId(id + 1))));
    scenario.links.push((NodeId(0), NodeId(last_id)));
    scenario
}

#[test]
fn diffuse_balances_on_a_ring() {
    assert_rule_passes(&build_ring_scenario(200.0), 0, "balance_time");
}

#[test]
fn diffuse_recovers_in_time_from_random_faults() {
    for seed in [104, 138, 71, 15, 17, 31] {
        let scenario = generate_random_scenario(Campaign::Diffuse, seed).unwrap();
        assert_recovers_in_time(&scenario, seed);
    }
}

#[test]
fn diffuse_delivers_on_a_ring() {
    let scenario = build_ring_scenario(80.0);
    // P1 lets such a mesh be short, so no rule judges it.
    let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    for row in (simulation.finish().traces.power.iter()).filter(|row| row.time_s >= 10.0) {
        let (power_w, time_s) = (row.total_power_w, row.time_s);
        assert!(
            (power_w / 1.35e6 - 1.0).abs() <= 0.01,
            "total_power_w is {power_w} at {time_s} s"
        );
    }
}

/// Kills three sites at `time_s`, and three others 3 s later.
fn build_two_fault_scenario(time_s: f64) -> Scenario {
    let mut scenario = build_constant_scenario(40.0);
    scenario.faults = Vec::from_iter([0, 1].map(|index| Fault {
        time_s: time_s + 3.0 * f64::from(index),
        action: FaultAction::Kill,
        nodes: (3 * index..3 * index + 3).map(NodeId).collect(),
        duration_s: None,
        value: None,
    }));
    scenario
}

#[test]
fn diffuse_recovers_in_time_from_two_faults_within_four_seconds() {
    for seed in 1..18_u32 {
        let scenario = build_two_fault_scenario(12.0 + 0.25 * f64::from(seed));
        assert_recovers_in_time(&scenario, seed.into());
    }
}

#[test]
fn diffuse_recovers_in_time_from_two_faults_that_spoil_two_instances() {
    let scenario = build_two_fault_scenario(12.0);
    (0..18).for_each(|seed| assert_recovers_in_time(&scenario, seed));
}

fn assert_recovers_in_time(scenario: &Scenario, seed: u64) {
    assert_rule_passes(scenario, seed, "power_tolerance");
}

fn assert_rule_passes(scenario: &Scenario, seed: u64, rule_name: &str) {
    let options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    let outcome = Simulation::new(scenario, options).unwrap().finish();
    let report = check_promises(scenario, &outcome.traces);
    let mut rules = report.promises.iter().flat_map(|promise| &promise.rules);
    let rule = rules.find(|rule| rule.name == rule_name).unwrap();
    assert_eq!(rule.verdict, Verdict::Pass, "seed {seed}: {}", rule.reason);
}

#[test]
fn diffuse_recovers_in_time_from_a_partition() {
    for seed in 0..8 {
        let scenario = generate_scenario(&GeneratorOptions {
            site_count: 30,
            seed,
            settings: Settings {
                duration_s: 100.0,
                finish: Finish::Diffuse,
                ..Settings::default()
            },
            fault_presets: vec![FaultPreset::Partition],
            ..GeneratorOptions::default()
        })
        .unwrap();
        assert_recovers_in_time(&scenario, seed);
    }
}

#[test]
fn diffuse_recovers_in_time_from_a_pause_on_a_ring() {
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 30,
        settings: Settings {
            duration_s: 45.0,
            finish: Finish::Diffuse,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(2.0),
        ..GeneratorOptions::default()
    })
    .unwrap();
    let pairs = (0..30_u32).flat_map(|id| [1, 2].map(|step| (id, (id + step) % 30)));
    scenario.links = Vec::from_iter(pairs.map(|(a, b)| (NodeId(a.min(b)), NodeId(a.max(b)))));
    for seed in 0..24_u32 {
        scenario.faults = vec![Fault {
            time_s: 12.0 + 0.4 * f64::from(seed),
            action: FaultAction::Pause,
            nodes: vec![NodeId(seed)],
            duration_s: Some(2.0),
            value: None,
        }];
        assert_recovers_in_time(&scenario, seed.into());
    }
}

#[test]
fn island_that_returns_does_not_deliver_beside_totals_that_omit_it() {
    for seed in 0..16 {
        let scenario = generate_scenario(&GeneratorOptions {
            site_count: 10,
            seed,
            settings: Settings {
                duration_s: 100.0,
                finish: Finish::Diffuse,
                ..Settings::default()
            },
            pattern: SetpointPattern::Constant,
            fault_presets: vec![FaultPreset::TwoThirds],
            ..GeneratorOptions::default()
        })
        .unwrap();
        let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
        let report = check_promises(&scenario, &simulation.finish().traces);
        let mut rules = report.promises.iter().flat_map(|promise| &promise.rules);
        let rule = rules.find(|rule| rule.name == "no_swing").unwrap();
        assert_eq!(rule.verdict, Verdict::Pass, "seed {seed}: {}", rule.reason);
    }
}
