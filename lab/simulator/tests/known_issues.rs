//! One expected failure for each class of broken promise that the simulator still finds.
//!
//! A change of the protocol redraws every run, so each test takes several runs and stops at the first that fails.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Scenario, SetpointPattern, Settings, Verdict,
    check_promises, generate_scenario,
};
use nexbridge_simulator::campaign::{Campaign, generate_random_scenario};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::NodeId;
use nexbridge_types::manifest::Finish;

fn assert_rule_holds(scenario: &Scenario, seed: u64, name: &str) {
    let options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    let outcome = Simulation::new(scenario, options).unwrap().finish();
    let report = check_promises(scenario, &outcome.traces);
    let mut rules = report.promises.iter().flat_map(|promise| &promise.rules);
    let rule = rules.find(|rule| rule.name == name).unwrap();
    assert!(
        rule.verdict != Verdict::Fail,
        "{name}: seed {seed}: {}",
        rule.reason
    );
}

/// Runs the scenario of each of `seeds` with that seed, and then with further ones.
fn assert_rule_holds_in_campaign(campaign: Campaign, seeds: &[u64], name: &str) {
    for offset in 0..8 {
        for &seed in seeds {
            let scenario = generate_random_scenario(campaign, seed).unwrap();
            assert_rule_holds(&scenario, seed + offset, name);
        }
    }
}

fn build_constant_scenario(site_count: usize, command_mw: f64, settings: Settings) -> Scenario {
    generate_scenario(&GeneratorOptions {
        site_count,
        settings: Settings {
            duration_s: 80.0,
            ..settings
        },
        pattern: SetpointPattern::Constant,
        peak_mw: Some(command_mw),
        ..GeneratorOptions::default()
    })
    .unwrap()
}

fn build_diffuse_scenario() -> Scenario {
    build_constant_scenario(
        30,
        1.35,
        Settings {
            finish: Finish::Diffuse,
            ..Settings::default()
        },
    )
}

#[test]
#[should_panic(expected = "power_tolerance")]
fn field_inverters_meet_the_deadline_without_faults() {
    for seed in [
        710_153, 710_131, 710_123, 710_188, 710_197, 710_063, 710_208,
    ] {
        let mut scenario = generate_random_scenario(Campaign::Inverters, seed).unwrap();
        scenario.faults.clear();
        assert_rule_holds(&scenario, seed, "power_tolerance");
    }
}

#[test]
#[should_panic(expected = "power_tolerance")]
fn field_inverters_meet_the_deadline_after_faults() {
    assert_rule_holds_in_campaign(
        Campaign::Inverters,
        &[710_001, 710_043, 710_111, 710_207],
        "power_tolerance",
    );
}

#[test]
#[should_panic(expected = "no_swing")]
fn field_inverters_stay_within_the_commands_after_faults() {
    assert_rule_holds_in_campaign(
        Campaign::Inverters,
        &[710_020, 710_067, 710_134, 710_165],
        "no_swing",
    );
}

#[test]
#[should_panic(expected = "no_swing")]
fn ideal_inverters_stay_within_the_commands_after_faults() {
    assert_rule_holds_in_campaign(
        Campaign::General,
        &[700_173, 700_302, 700_184, 700_072],
        "no_swing",
    );
}

#[test]
#[should_panic(expected = "truthful_status")]
fn status_states_the_power_of_field_inverters() {
    assert_rule_holds_in_campaign(
        Campaign::Inverters,
        &[710_200, 710_062, 710_127],
        "truthful_status",
    );
}

#[test]
#[should_panic(expected = "metered_energy")]
fn sites_with_field_inverters_state_their_energy_after_faults() {
    assert_rule_holds_in_campaign(Campaign::Inverters, &[710_168, 710_163], "metered_energy");
}

#[test]
#[should_panic(expected = "balance_time")]
fn fleet_balances_in_time_after_faults() {
    assert_rule_holds_in_campaign(Campaign::General, &[700_091], "balance_time");
}

#[test]
#[should_panic(expected = "total_power_w")]
fn diffuse_delivers_on_a_ring() {
    let mut scenario = build_diffuse_scenario();
    let last_id = scenario.sites.len() as u32 - 1;
    scenario.links = Vec::from_iter((0..last_id).map(|id| (NodeId(id), NodeId(id + 1))));
    scenario.links.push((NodeId(0), NodeId(last_id)));
    // P1 lets such a mesh be short, so no rule judges it.
    let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    let power_w = simulation
        .finish()
        .traces
        .power
        .last()
        .unwrap()
        .total_power_w;
    assert!(power_w > 0.99 * 1.35e6, "total_power_w is {power_w}");
}

#[test]
#[should_panic(expected = "power_tolerance")]
fn diffuse_recovers_in_time_from_two_faults_within_four_seconds() {
    let mut scenario = build_diffuse_scenario();
    scenario.settings.duration_s = 40.0;
    for seed in 0..18_u32 {
        scenario.faults = Vec::from_iter([0, 1].map(|index| Fault {
            time_s: 12.0 + 0.25 * f64::from(seed) + 3.0 * f64::from(index),
            action: FaultAction::Kill,
            nodes: (3 * index..3 * index + 3).map(NodeId).collect(),
            duration_s: None,
            value: None,
        }));
        assert_rule_holds(&scenario, seed.into(), "power_tolerance");
    }
}
