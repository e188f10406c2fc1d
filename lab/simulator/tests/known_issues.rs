//! One expected failure for each class of broken promise that the simulator still finds.
//!
//! A change of the protocol redraws every run, so each test takes several runs and stops at the first that fails.

use nexbridge_scenario::{
    Fault, FaultAction, FaultPreset, FaultTiming, GeneratorOptions, Scenario, SetpointPattern,
    Settings, Verdict, Workload, check_promises, generate_scenario,
};
use nexbridge_simulator::campaign::{Campaign, generate_random_scenario};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::NodeId;

fn assert_rule_holds(scenario: &Scenario, seed: u64, name: &str) {
    let options = SimulationOptions {
        seed,
        is_parallel: scenario.sites.len() > 1_000,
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
    for offset in 0..16 {
        for &seed in seeds {
            let scenario = generate_random_scenario(campaign, seed).unwrap();
            assert_rule_holds(&scenario, seed + offset, name);
        }
    }
}

/// Runs the first `duration_s` of `workload` with each of `seeds`.
fn assert_rule_holds_in_workload(
    workload: Workload,
    site_count: usize,
    duration_s: f64,
    seeds: &[u64],
    name: &str,
) {
    for &seed in seeds {
        let mut options = workload.build_options(site_count, seed);
        options.settings.duration_s = duration_s;
        assert_rule_holds(&generate_scenario(&options).unwrap(), seed, name);
    }
}

#[test]
#[should_panic(expected = "power_tolerance")]
fn field_inverters_meet_the_deadline_without_faults() {
    let mut scenario = generate_random_scenario(Campaign::Inverters, 710_208).unwrap();
    scenario.faults.clear();
    for seed in 710_208..710_216 {
        assert_rule_holds(&scenario, seed, "power_tolerance");
    }
}

#[test]
#[should_panic(expected = "power_tolerance")]
fn field_inverters_meet_the_deadline_of_a_setpoint_that_supersedes_a_ramp() {
    for seed in [710_153, 710_131, 710_123, 710_188, 710_197, 710_063] {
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
fn field_inverters_stay_within_the_commands_without_faults() {
    let mut scenario = generate_random_scenario(Campaign::Inverters, 12_100_703).unwrap();
    scenario.faults.clear();
    for seed in 12_100_703..12_100_711 {
        assert_rule_holds(&scenario, seed, "no_swing");
    }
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
#[should_panic(expected = "no_swing")]
fn lost_balancing_flow_on_slow_links_stays_within_the_command() {
    assert_rule_holds_in_campaign(Campaign::General, &[12_001_070, 12_000_931], "no_swing");
}

#[test]
#[should_panic(expected = "truthful_status")]
fn status_states_the_power_of_field_inverters() {
    // About one run in eight fails.
    let scenario = generate_random_scenario(Campaign::Inverters, 710_062).unwrap();
    for seed in 710_062..710_162 {
        assert_rule_holds(&scenario, seed, "truthful_status");
    }
}

#[test]
#[should_panic(expected = "truthful_status")]
fn status_states_the_power_of_a_lost_site_that_ramps_down() {
    assert_rule_holds_in_campaign(
        Campaign::Inverters,
        &[810_149, 810_301, 810_330],
        "truthful_status",
    );
}

#[test]
#[should_panic(expected = "no_swing")]
fn battery_that_ignores_its_writes_is_covered_within_three_seconds() {
    let seeds = [71_000_784, 71_000_725, 71_001_539];
    assert_rule_holds_in_campaign(Campaign::General, &seeds, "no_swing");
}

#[test]
#[should_panic(expected = "truthful_status")]
fn shortfall_refers_to_a_setpoint_that_only_a_cut_off_gateway_has_received() {
    assert_rule_holds_in_campaign(Campaign::General, &[821_162], "truthful_status");
}

#[test]
#[should_panic(expected = "power_tolerance")]
fn balancing_ramps_on_slow_links_stay_within_the_tolerance() {
    // Only a few draws of the losses in a hundred meet the bug.
    let scenario = generate_random_scenario(Campaign::General, 12_001_400).unwrap();
    for seed in 12_001_425..12_001_505 {
        assert_rule_holds(&scenario, seed, "power_tolerance");
    }
}

#[test]
#[should_panic(expected = "power_tolerance")]
fn sites_return_to_a_saturated_fleet_in_time_after_most_have_lost_their_disks() {
    assert_rule_holds_in_campaign(
        Campaign::General,
        &[12_002_290, 12_002_023],
        "power_tolerance",
    );
}

/// Some sites misjudge the age of the island's announcements by up to 74 ms.
#[test]
#[should_panic(expected = "islands_idle")]
fn deep_island_starts_balancing_at_zero_net_power() {
    assert_rule_holds_in_campaign(Campaign::General, &[822_232], "islands_idle");
}

#[test]
#[should_panic(expected = "balance_time")]
fn fleet_balances_in_time_after_faults() {
    assert_rule_holds_in_campaign(Campaign::General, &[700_091], "balance_time");
}

#[test]
#[should_panic(expected = "total_power_w is")]
fn short_stalls_of_sites_keep_the_power_in_tolerance_while_balancing_starts() {
    const SITE_COUNT: u32 = 1_000;
    const COMMAND_W: i64 = 45_000_000;
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: SITE_COUNT as usize,
        settings: Settings {
            duration_s: 14.0,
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
    // Only some draws of the losses meet the bug.
    for seed in 0..4 {
        let simulation = Simulation::new(
            &scenario,
            SimulationOptions {
                seed,
                ..SimulationOptions::default()
            },
        )
        .unwrap();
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
}

#[test]
#[should_panic(expected = "times the command")]
fn balancing_flow_of_a_large_island_does_not_exceed_the_command() {
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 100,
        settings: Settings {
            duration_s: 25.0,
            ..Settings::default()
        },
        pattern: SetpointPattern::Constant,
        ..GeneratorOptions::default()
    })
    .unwrap();
    for (index, site) in scenario.sites.iter_mut().enumerate() {
        site.initial_soc_percent = if index < 50 { 60.0 } else { 40.0 };
    }
    for step in 0..5 {
        scenario.faults = vec![Fault {
            time_s: 18.0 + 0.15 * f64::from(step),
            action: FaultAction::Partition,
            nodes: (0..50).map(NodeId).collect(),
            duration_s: None,
            value: None,
        }];
        let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
        let command_w = scenario.setpoints[0].power.0 as f64;
        let power = simulation.finish().traces.power;
        let rows = power.iter().filter(|row| row.time_s >= 18.0);
        let share = rows.fold(0.0, |share, row| {
            (row.total_power_w / command_w).abs().max(share)
        });
        assert!(
            share <= 1.01,
            "the magnitude is {share:.2} times the command"
        );
    }
}

/// The site restarts while its battery is silent, and the battery answers just before the deadline.
#[test]
fn site_that_restarts_in_a_battery_outage_saves_in_time() {
    assert_rule_holds_in_campaign(Campaign::Settlement, &[8_500_228], "saved_in_time");
}

/// A lattice of 3,218 sites is split for 36 s, and a gateway and a fifth of the sites pause.
#[test]
fn deep_mesh_of_thousands_saves_in_time_after_faults() {
    const SEED: u64 = 611_002;
    const DURATION_S: f64 = 62.0;
    let mut scenario = generate_random_scenario(Campaign::Large, SEED).unwrap();
    scenario.settings.duration_s = DURATION_S;
    scenario.settings.round_trip_ms = 250.0;
    scenario.faults.retain(|fault| fault.time_s < DURATION_S);
    scenario.setpoints.retain(|row| row.time_s < DURATION_S);
    assert_rule_holds(&scenario, SEED, "saved_in_time");
}

#[test]
#[should_panic(expected = "no_early_takeover")]
fn mobile_workload_has_no_early_takeover() {
    let seeds = Vec::from_iter(5..=16);
    assert_rule_holds_in_workload(Workload::Mobile, 20, 40.0, &seeds, "no_early_takeover");
}

#[test]
#[should_panic(expected = "power_tolerance")]
fn mobile_workload_meets_the_deadline() {
    // About a third of these runs break the rule.
    for seed in 2..=24 {
        let mut options = Workload::Mobile.build_options(20, seed);
        options.settings.duration_s = 35.0;
        options.crash_period_s = Some(0.5);
        options.fault_presets.clear();
        assert_rule_holds(
            &generate_scenario(&options).unwrap(),
            seed,
            "power_tolerance",
        );
    }
}

#[test]
#[should_panic(expected = "lost_share")]
fn mobile_workload_costs_only_the_lost_share() {
    // About a fifth of these runs break the rule.
    for seed in 7..=36 {
        let mut options = Workload::Mobile.build_options(60, seed);
        options.settings.duration_s = 32.0;
        options.fault_timing = FaultTiming::Fixed;
        options.fault_presets = vec![FaultPreset::Partition];
        assert_rule_holds(&generate_scenario(&options).unwrap(), seed, "lost_share");
    }
}

#[test]
#[should_panic(expected = "survivors_follow")]
fn mobile_workload_survivors_follow_a_reversal() {
    assert_rule_holds_in_workload(
        Workload::Mobile,
        20,
        40.0,
        &[3, 1, 2, 4],
        "survivors_follow",
    );
}

#[test]
#[should_panic(expected = "lost_share")]
fn constant_workload_costs_only_the_lost_share() {
    assert_rule_holds_in_workload(
        Workload::Constant,
        20,
        80.0,
        &Vec::from_iter(1..=24),
        "lost_share",
    );
}

#[test]
#[should_panic(expected = "no_early_takeover")]
fn constant_workload_has_no_early_takeover() {
    assert_rule_holds_in_workload(
        Workload::Constant,
        20,
        40.0,
        &Vec::from_iter(1..=24),
        "no_early_takeover",
    );
}

#[test]
#[should_panic(expected = "lost_share")]
fn random_faults_cost_only_the_lost_share() {
    assert_rule_holds_in_campaign(Campaign::General, &[73_000_018, 73_000_010], "lost_share");
}

#[test]
#[should_panic(expected = "no_swing")]
fn seeds_that_pass_on_0_3_0_stay_within_the_commands() {
    assert_rule_holds_in_campaign(
        Campaign::General,
        &[73_000_126, 73_000_074, 73_000_277, 73_000_558],
        "no_swing",
    );
}

#[test]
#[should_panic(expected = "power_tolerance")]
fn seed_that_passes_on_0_3_0_meets_the_deadline() {
    assert_rule_holds_in_campaign(Campaign::General, &[73_000_218], "power_tolerance");
}

#[test]
#[should_panic(expected = "truthful_status")]
fn status_states_the_power_while_a_lower_cap_takes_effect() {
    let seeds = [92_000_088, 92_000_243, 92_000_418];
    assert_rule_holds_in_campaign(Campaign::Limits, &seeds, "truthful_status");
}

#[test]
#[should_panic(expected = "islands_idle")]
fn capped_island_cancels_the_offsets_of_its_inverters() {
    assert_rule_holds_in_campaign(Campaign::Limits, &[92_000_867], "islands_idle");
}

#[test]
fn offset_follows_a_restart_of_the_gateway_at_once() {
    assert_rule_holds_in_campaign(Campaign::Schedule, &[54], "truthful_status");
}

/// The only gateway resumes after 33 s, and takes the offset before it announces the schedule again.
#[test]
#[should_panic(expected = "but the setpoint was")]
fn schedule_resumes_together_with_its_offset() {
    let scenario = generate_random_scenario(Campaign::Schedule, 46).unwrap();
    for seed in 112..212 {
        assert_rule_holds(&scenario, seed, "truthful_status");
    }
}

/// Every site loses its disk while its new meter reads zero.
#[test]
fn return_of_a_zero_register_after_a_lost_disk_is_not_overruled() {
    let scenario = generate_random_scenario(Campaign::Settlement, 97_100_915).unwrap();
    for seed in 2..14 {
        assert_rule_holds(&scenario, seed, "metered_energy");
    }
}
