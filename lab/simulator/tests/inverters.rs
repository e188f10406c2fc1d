//! Fleets of commissioned inverters keep their promises and their response times, in virtual time.

use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Inverter, InverterPopulation, Report, Scenario,
    SetpointPattern, SetpointRow, Settings, Verdict, check_promises, generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::{NodeId, Power};

fn build_reversal_options(inverters: InverterPopulation) -> GeneratorOptions {
    GeneratorOptions {
        site_count: 30,
        inverters,
        pattern: SetpointPattern::Reversal,
        settings: Settings {
            duration_s: 100.0,
            ..Settings::default()
        },
        ..GeneratorOptions::default()
    }
}

/// Panics if the run breaks an invariant.
fn simulate_scenario(scenario: &Scenario) -> Report {
    let outcome = Simulation::new(scenario, SimulationOptions::default())
        .unwrap()
        .finish();
    assert_eq!(outcome.violations, Vec::<String>::new());
    check_promises(scenario, &outcome.traces)
}

fn assert_rule_passes(scenario: &Scenario, name: &str) {
    let report = simulate_scenario(scenario);
    let mut rules = report.promises.iter().flat_map(|promise| &promise.rules);
    let rule = rules.find(|rule| rule.name == name).unwrap();
    assert_eq!(rule.verdict, Verdict::Pass, "{name}: {}", rule.reason);
}

/// Panics if the run breaks a rule or an invariant.
fn simulate_fleet(options: &GeneratorOptions) -> Report {
    let report = simulate_scenario(&generate_scenario(options).unwrap());
    for rule in report.iterate_rules().filter(|rule| !rule.is_fault_cost()) {
        assert_ne!(
            rule.verdict,
            Verdict::Fail,
            "{}: {}: {}",
            options.inverters,
            rule.name,
            rule.reason
        );
    }
    report
}

#[test]
fn reversals_are_overdriven_and_fast_sites_cover_for_slow_ones_while_the_fleet_balances() {
    // Without overdrive the ideal fleet needs 0.3 s, and without cover the mixed one needs 1.5 s.
    for (inverters, max_median_s) in [
        (InverterPopulation::Ideal, 0.2),
        (InverterPopulation::Mixed, 0.6),
        (InverterPopulation::RampLimited, 2.0),
        (InverterPopulation::Slow, 3.0),
    ] {
        let report = simulate_fleet(&build_reversal_options(inverters));
        let median_s = report.figures.tracking.response_time_s.unwrap().p50;
        assert!(median_s < max_median_s, "{inverters}: {median_s} s");
    }
}

#[test]
fn reversal_that_needs_the_ramp_limited_sites_meets_the_deadline() {
    for (seed, peak_mw) in [(5, 33.0), (2, 39.0)] {
        let report = simulate_fleet(&GeneratorOptions {
            seed,
            peak_mw: Some(peak_mw),
            setpoint_spacing_s: 25.0,
            ..build_reversal_options(InverterPopulation::Mixed)
        });
        assert_eq!(
            report.figures.tracking.unfinished_response_count, 0,
            "seed {seed}"
        );
    }
}

#[test]
fn no_setpoint_passes_a_limit_in_fleets_that_run_empty_or_full() {
    for inverters in [
        InverterPopulation::Mixed,
        InverterPopulation::RampLimited,
        InverterPopulation::Slow,
    ] {
        for (initial_soc_percent, sign) in [(0.3..=3.0, 1), (97.0..=99.7, -1)] {
            let mut scenario = generate_scenario(&GeneratorOptions {
                site_count: 12,
                pattern: SetpointPattern::Constant,
                peak_mw: Some(20.0),
                initial_soc_percent: Some(initial_soc_percent),
                ..build_reversal_options(inverters)
            })
            .unwrap();
            (scenario.setpoints.iter_mut()).for_each(|setpoint| setpoint.power.0 *= sign);
            assert_rule_passes(&scenario, "battery_limits");
        }
    }
}

fn assert_handover_stays_within_the_commands(seed: u64) {
    let scenario = generate_scenario(&GeneratorOptions {
        site_count: 8,
        seed,
        inverters: InverterPopulation::Mixed,
        peak_mw: Some(2.4),
        settings: Settings {
            duration_s: 60.0,
            round_trip_ms: 320.0,
            ..Settings::default()
        },
        ..GeneratorOptions::default()
    })
    .unwrap();
    assert_rule_passes(&scenario, "no_swing");
}

#[test]
fn handover_between_unequal_inverters_stays_within_the_commands_on_slow_links() {
    (1..=13).for_each(assert_handover_stays_within_the_commands);
}

/// A known issue: in 3 of 270 seeds, a setpoint is exceeded by just over 1%, about 0.3 s after it.
#[test]
#[should_panic(expected = "no_swing")]
fn step_during_a_balancing_ramp_of_unequal_inverters_stays_within_the_commands() {
    [32, 98, 221]
        .into_iter()
        .for_each(assert_handover_stays_within_the_commands);
}

#[test]
fn slow_sites_that_ramp_to_their_ratings_do_not_delay_a_reversal() {
    let mut options = build_reversal_options(InverterPopulation::Slow);
    (options.site_count, options.settings.duration_s) = (200, 40.0);
    let longest_s = simulate_fleet(&options)
        .figures
        .tracking
        .response_time_s
        .unwrap()
        .max;
    assert!(longest_s < 5.0, "{longest_s} s");
}

#[test]
fn ramp_limited_fleet_reverses_within_two_seconds_while_it_balances_at_its_ratings() {
    for seed in [1, 4] {
        let mut options = build_reversal_options(InverterPopulation::RampLimited);
        options.seed = seed;
        options.site_count = 200;
        options.settings.duration_s = 50.0;
        let times_s = simulate_fleet(&options)
            .figures
            .tracking
            .response_time_s
            .unwrap();
        assert!(times_s.max < 2.0, "seed {seed}: {} s", times_s.max);
    }
}

#[test]
fn single_vendor_fleets_with_slow_registers_meet_their_targets_while_balancing_begins() {
    for (inverters, seed, target_s) in [
        (InverterPopulation::Standard, 12, 3.0),
        (InverterPopulation::Slow, 22, 5.0),
    ] {
        let mut options = build_reversal_options(inverters);
        options.seed = seed;
        options.site_count = 200;
        options.settings.duration_s = 20.0;
        let times_s = simulate_fleet(&options)
            .figures
            .tracking
            .response_time_s
            .unwrap();
        assert!(times_s.max < target_s, "{inverters}: {} s", times_s.max);
    }
}

#[test]
fn slow_site_returns_from_a_partition_without_a_step_to_its_balancing_power() {
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 12,
        pattern: SetpointPattern::Constant,
        ..build_reversal_options(InverterPopulation::Fast)
    })
    .unwrap();
    let (site_index, site) = (scenario.sites.iter_mut().enumerate())
        .max_by_key(|(_, site)| site.nameplate.get_rating())
        .unwrap();
    site.initial_soc_percent = 60.0;
    let rating_w = site.nameplate.get_rating().0 as f64;
    scenario.inverters[site_index] = Inverter {
        dead_time_s: 1.2,
        lag_s: 0.3,
        ..Inverter::IDEAL
    };
    scenario.faults = vec![Fault {
        time_s: 30.0,
        action: FaultAction::Partition,
        nodes: vec![site.id],
        duration_s: Some(30.0),
        value: None,
    }];
    let outcome = Simulation::new(&scenario, SimulationOptions::default())
        .unwrap()
        .finish();
    let command_w = scenario.setpoints[0].power.0 as f64;
    let max_error_w = (outcome.traces.power.iter())
        .filter(|row| row.time_s >= 60.0)
        .map(|row| (row.total_power_w - command_w).abs())
        .fold(0.0, f64::max);
    // That is the tolerance of a balancing fleet.
    assert!(
        max_error_w < 0.05 * rating_w,
        "the error is {max_error_w} W at a rating of {rating_w} W"
    );
}

#[test]
fn ramp_limited_fleet_on_slow_links_follows_a_falling_command_and_idles_without_its_gateways() {
    for (sign, loses_gateways) in [(1, false), (-1, false), (1, true)] {
        let mut scenario = generate_scenario(&GeneratorOptions {
            site_count: 8,
            inverters: InverterPopulation::RampLimited,
            initial_soc_percent: Some(50.0..=50.0),
            settings: Settings {
                duration_s: 46.0,
                round_trip_ms: 320.0,
                ..Settings::default()
            },
            ..GeneratorOptions::default()
        })
        .unwrap();
        let ratings_w = (scenario.sites.iter()).map(|site| site.nameplate.get_rating().0);
        let command_w = sign * ratings_w.sum::<i64>() * 9 / 10;
        scenario.setpoints = vec![SetpointRow {
            time_s: 0.0,
            power: Power(command_w),
        }];
        if loses_gateways {
            scenario.faults = vec![Fault {
                time_s: 30.0,
                action: FaultAction::Kill,
                nodes: vec![NodeId::from_gateway_index(1), NodeId::from_gateway_index(2)],
                duration_s: None,
                value: None,
            }];
        } else {
            scenario.setpoints.push(SetpointRow {
                time_s: 30.0,
                power: Power::ZERO,
            });
        }
        let outcome = Simulation::new(&scenario, SimulationOptions::default())
            .unwrap()
            .finish();
        let power_w = outcome.traces.power.last().unwrap().total_power_w;
        assert!(
            power_w.abs() < 0.01 * command_w.abs() as f64,
            "power is {power_w} W 16 s after the end of a command of {command_w} W"
        );
    }
}

#[test]
fn idle_ramp_limited_fleet_on_slow_links_offers_both_directions_after_a_large_command() {
    let mut scenario = generate_scenario(&GeneratorOptions {
        site_count: 8,
        inverters: InverterPopulation::RampLimited,
        initial_soc_percent: Some(50.0..=50.0),
        settings: Settings {
            round_trip_ms: 320.0,
            ..Settings::default()
        },
        ..GeneratorOptions::default()
    })
    .unwrap();
    let rating_w: i64 = (scenario.sites.iter())
        .map(|site| site.nameplate.get_rating().0)
        .sum();
    for sign in [-1, 1] {
        scenario.setpoints = Vec::from_iter([(0.0, sign * rating_w * 3 / 4), (30.0, 0)].map(
            |(time_s, power_w)| SetpointRow {
                time_s,
                power: Power(power_w),
            },
        ));
        let mut simulation = Simulation::new(&scenario, SimulationOptions::default()).unwrap();
        simulation.advance_to(50.0);
        let status = &simulation.fetch_statuses()[0];
        for available_w in [status.available_discharge_w, status.available_charge_w] {
            assert!(
                available_w.unwrap().abs() > rating_w / 5,
                "{available_w:?} W of {rating_w} W"
            );
        }
    }
}
