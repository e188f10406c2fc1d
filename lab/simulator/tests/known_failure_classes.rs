//! Scripted expected failures for the causes of the random fault campaigns' failures.
//!
//! The links lose no datagrams, so a change of the protocol's traffic does not redraw these runs.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Inverter, Scenario, SetpointRow, Settings, Verdict,
    check_promises, generate_scenario,
};
use nexbridge_simulator::{Outcome, Simulation, SimulationOptions};
use nexbridge_types::{Energy, Nameplate, NodeId, Power};

/// The seeds vary the keys, the phase of the epochs and the noise.
const SEED_COUNT: u64 = 16;
const RAMP_LIMITED_INVERTER: Inverter = Inverter {
    ramp_limit_percent_per_s: 10.0,
    ..Inverter::IDEAL
};
const NOISY_INVERTER: Inverter = Inverter {
    reading_noise_percent: 0.2,
    reading_refresh_s: 0.1,
    ..Inverter::IDEAL
};
const SLOW_INVERTER: Inverter = Inverter {
    dead_time_s: 1.2,
    lag_s: 0.3,
    reading_refresh_s: 3.0,
    ..Inverter::IDEAL
};

/// Returns a ring of sites of 2 MWh and 2 MW at `levels_percent`. A ring counts as a degraded mesh.
/// `setpoints` are pairs of a time in s and a power in kW.
fn build_ring(levels_percent: &[f64], setpoints: &[(f64, i64)], duration_s: f64) -> Scenario {
    let site_count = levels_percent.len();
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count,
        settings: Settings {
            duration_s,
            loss_percent: 0.0,
            jitter_ms: 0.0,
            ..Settings::default()
        },
        ..GeneratorOptions::default()
    })
    .unwrap();
    for (site, level_percent) in scenario.sites.iter_mut().zip(levels_percent) {
        site.initial_soc_percent = *level_percent;
        site.nameplate = Nameplate {
            capacity: Energy(2_000_000),
            max_charge: Power(2_000_000),
            max_discharge: Power(2_000_000),
        };
    }
    let last_id = site_count as u32 - 1;
    scenario.links = Vec::from_iter((0..last_id).map(|id| (NodeId(id), NodeId(id + 1))));
    scenario.links.push((NodeId(0), NodeId(last_id)));
    scenario.setpoints = Vec::from_iter(setpoints.iter().map(|&(time_s, power_kw)| SetpointRow {
        time_s,
        power: Power(power_kw * 1_000),
    }));
    scenario
}

/// Site 3 charges at its rating from about 20 s, against a command of 500 kW.
fn build_balancing_ring() -> Scenario {
    let mut levels_percent = [50.0; 8];
    levels_percent[3] = 35.0;
    build_ring(&levels_percent, &[(0.0, 500)], 50.0)
}

/// Links every pair of sites, so that the mesh is not degraded.
fn link_all_sites(scenario: &mut Scenario) {
    let site_count = scenario.sites.len() as u32;
    let pairs = (0..site_count).flat_map(|a| (a + 1..site_count).map(move |b| (a, b)));
    scenario.links = Vec::from_iter(pairs.map(|(a, b)| (NodeId(a), NodeId(b))));
}

/// Returns a permanent fault.
fn build_fault(time_s: f64, action: FaultAction, nodes: &[NodeId]) -> Fault {
    Fault {
        time_s,
        action,
        nodes: nodes.to_vec(),
        duration_s: None,
        value: None,
    }
}

fn simulate_scenario(scenario: &Scenario, seed: u64) -> Outcome {
    let options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    Simulation::new(scenario, options).unwrap().finish()
}

fn assert_rule_holds(scenario: &Scenario, name: &str) {
    for seed in 0..SEED_COUNT {
        let report = check_promises(scenario, &simulate_scenario(scenario, seed).traces);
        let mut rules = report.promises.iter().flat_map(|promise| &promise.rules);
        let rule = rules.find(|rule| rule.name == name).unwrap();
        assert!(
            rule.verdict != Verdict::Fail,
            "{name}: seed {seed}: {}",
            rule.reason
        );
    }
}

#[test]
#[should_panic(expected = "no_swing")]
fn silent_derate_of_a_balancing_site_stays_within_the_command() {
    let mut scenario = build_balancing_ring();
    scenario.faults = vec![Fault {
        value: Some(10.0),
        ..build_fault(30.0, FaultAction::BatteryDerate, &[NodeId(3)])
    }];
    scenario.settings.round_trip_ms = 200.0;
    assert_rule_holds(&scenario, "no_swing");
}

#[test]
fn restarted_sites_on_slow_links_return_to_a_saturated_fleet_in_time() {
    let mut scenario = build_ring(&[50.0; 8], &[(0.0, 15_000)], 40.0);
    link_all_sites(&mut scenario);
    scenario.settings.round_trip_ms = 300.0;
    let sites = Vec::from_iter((0..5).map(NodeId));
    let nodes = [&sites[..], &[0, 1, 2].map(NodeId::from_gateway_index)].concat();
    scenario.faults = vec![
        Fault {
            duration_s: Some(0.5),
            ..build_fault(20.0, FaultAction::Wipe, &sites)
        },
        Fault {
            duration_s: Some(2.0),
            ..build_fault(21.0, FaultAction::Kill, &nodes)
        },
    ];
    assert_rule_holds(&scenario, "power_tolerance");
}

#[test]
#[should_panic(expected = "balance_time")]
fn small_fleet_with_round_trips_of_300_ms_balances_in_time() {
    let mut levels_percent = [50.0; 8];
    levels_percent[3] = 53.1;
    let mut scenario = build_ring(&levels_percent, &[(0.0, 100)], 70.0);
    scenario.settings.round_trip_ms = 300.0;
    assert_rule_holds(&scenario, "balance_time");
}

#[test]
fn lost_ramp_limited_site_stays_within_the_command() {
    let mut scenario = build_balancing_ring();
    scenario.inverters = vec![Inverter::IDEAL; 8];
    scenario.inverters[3] = RAMP_LIMITED_INVERTER;
    scenario.faults = vec![build_fault(40.0, FaultAction::Kill, &[NodeId(3)])];
    assert_rule_holds(&scenario, "no_swing");
}

#[test]
#[should_panic(expected = "islands_idle")]
fn ramp_limited_fleet_that_loses_the_command_during_a_ramp_is_idle_in_time() {
    let mut scenario = build_ring(&[50.0; 8], &[(0.0, 16_000)], 25.0);
    link_all_sites(&mut scenario);
    scenario.inverters = vec![RAMP_LIMITED_INVERTER; 8];
    let gateways = [1, 2].map(NodeId::from_gateway_index);
    scenario.faults = vec![build_fault(7.5, FaultAction::Kill, &gateways)];
    assert_rule_holds(&scenario, "islands_idle");
}

#[test]
#[should_panic(expected = "has_lie_alarm")]
fn successive_losses_of_ramp_limited_sites_raise_no_lie_alarm() {
    let mut scenario = build_ring(&[50.0; 8], &[(0.0, 16_000)], 45.0);
    link_all_sites(&mut scenario);
    scenario.inverters = vec![RAMP_LIMITED_INVERTER; 8];
    scenario.faults = Vec::from_iter(
        [(20.0, 3), (26.0, 4), (32.0, 5)]
            .map(|(time_s, id)| build_fault(time_s, FaultAction::Kill, &[NodeId(id)])),
    );
    assert!(!simulate_scenario(&scenario, 0).has_lie_alarm);
}

#[test]
#[should_panic(expected = "no_swing")]
fn slow_inverters_replace_a_lost_balancing_flow_within_the_command() {
    let mut scenario = build_balancing_ring();
    scenario.inverters = vec![SLOW_INVERTER; 8];
    for time_s in [40.0, 40.1, 40.2, 40.3, 40.4] {
        scenario.faults = vec![build_fault(time_s, FaultAction::Kill, &[NodeId(3)])];
        assert_rule_holds(&scenario, "no_swing");
    }
}

#[test]
#[should_panic(expected = "truthful_status")]
fn status_shows_a_silent_derate_behind_a_slow_register() {
    let mut scenario = build_ring(&[50.0; 8], &[(0.0, 1_000), (30.0, 8_000)], 40.0);
    scenario.inverters = vec![
        Inverter {
            reading_refresh_s: 3.0,
            ..Inverter::IDEAL
        };
        8
    ];
    scenario.faults = vec![Fault {
        value: Some(10.0),
        ..build_fault(15.0, FaultAction::BatteryDerate, &[NodeId(3)])
    }];
    assert_rule_holds(&scenario, "truthful_status");
}

#[test]
#[should_panic(expected = "truthful_status")]
fn meter_noise_of_a_dominant_site_stays_within_the_tolerance_of_status() {
    let mut scenario = build_ring(&[50.0; 24], &[(0.0, 300)], 90.0);
    scenario.sites[0].nameplate = Nameplate {
        capacity: Energy(200_000_000),
        max_charge: Power(200_000_000),
        max_discharge: Power(200_000_000),
    };
    scenario.inverters = vec![
        Inverter {
            offset_percent: 0.4,
            gain: 1.03,
            ..NOISY_INVERTER
        };
        24
    ];
    assert_rule_holds(&scenario, "truthful_status");
}

#[test]
#[should_panic(expected = "truthful_status")]
fn meter_noise_of_tripped_batteries_stays_within_the_tolerance_of_status() {
    let mut scenario = build_ring(&[50.0; 8], &[(0.0, 100)], 60.0);
    scenario.inverters = vec![NOISY_INVERTER; 8];
    scenario.faults = vec![build_fault(
        5.0,
        FaultAction::BatteryTrip,
        &Vec::from_iter((0..6).map(NodeId)),
    )];
    assert_rule_holds(&scenario, "truthful_status");
}

#[test]
#[should_panic(expected = "islands_idle")]
fn island_cancels_the_offset_of_an_inverter_that_cannot_charge() {
    let mut scenario = build_ring(&[50.0; 8], &[(0.0, 100)], 25.0);
    link_all_sites(&mut scenario);
    // Sites on such links do not balance, which would raise the tolerance.
    scenario.settings.round_trip_ms = 320.0;
    scenario.sites[3].nameplate.max_charge = Power::ZERO;
    scenario.sites[3].nameplate.max_discharge = Power(8_000_000);
    scenario.inverters = vec![Inverter::IDEAL; 8];
    scenario.inverters[3].offset_percent = 0.45;
    scenario.faults = vec![build_fault(5.0, FaultAction::Partition, &[NodeId(3)])];
    assert_rule_holds(&scenario, "islands_idle");
}

/// The log excludes an absent entry site until other sites have stored that it is back.
#[test]
#[should_panic(expected = "saved_in_time")]
fn entry_site_that_returns_alone_saves_in_time() {
    let mut scenario = build_ring(&[50.0; 24], &[(0.0, 5_000)], 70.0);
    scenario.settings.settlement_interval_s = 30;
    let simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
    let mut links = simulation.get_manifest().links.iter();
    let entry_id = links.find(|(_, id)| id.is_gateway()).unwrap().0;
    drop(simulation);
    let other_ids = Vec::from_iter((0..24).map(NodeId).filter(|id| *id != entry_id));
    scenario.faults = vec![
        Fault {
            duration_s: Some(17.0),
            ..build_fault(9.0, FaultAction::Kill, &[entry_id])
        },
        build_fault(25.0, FaultAction::Kill, &other_ids),
    ];
    assert_rule_holds(&scenario, "saved_in_time");
}
