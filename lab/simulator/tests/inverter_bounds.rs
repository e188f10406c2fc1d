//! Runs of the inverter campaign that break a rule which no fleet could keep, judged against exact bounds instead.

use nexbridge_scenario::traces::PowerRow;
use nexbridge_scenario::{Scenario, Traces, Verdict, check_promises};
use nexbridge_simulator::campaign::{Campaign, generate_random_scenario};
use nexbridge_simulator::{Simulation, SimulationOptions};

/// The allowances of the rule `metered_energy`.
const MAX_STARTUP_S: f64 = 60.0;
const BOUNDARY_ERROR_S: f64 = 1.5;
const METER_ROUNDING_WH: f64 = 2.0;
const DEADLINE_S: f64 = 10.0;
const TIME_STEP_S: f64 = 0.01;
/// A setpoint counts as reachable if a central dispatcher settles this long before `DEADLINE_S`.
const RAMP_MARGIN_S: f64 = 3.0;
/// The setpoints are `DEADLINE_S` apart, so power must stay within the tolerance for this long before the next one.
const MIN_HOLD_S: f64 = 1.0;

fn start_simulation(scenario: &Scenario, seed: u64) -> Simulation<'_> {
    let options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    Simulation::new(scenario, options).unwrap()
}

/// A site that corrects its inverter's offset has energy of both signs before time 0.
#[test]
fn energy_rules_accept_the_standby_energy_of_field_inverters() {
    for seed in [710_168, 710_163] {
        let scenario = generate_random_scenario(Campaign::Inverters, seed).unwrap();
        let report = check_promises(
            &scenario,
            &start_simulation(&scenario, seed).finish().traces,
        );
        for rule in report.promises.iter().flat_map(|promise| &promise.rules) {
            if ["metered_energy", "restart_counts_energy_once"].contains(&rule.name) {
                assert_eq!(rule.verdict, Verdict::Pass, "seed {seed}: {}", rule.reason);
            }
        }
    }
}

/// Unlike the rule `metered_energy`, this checks every site at every boundary.
#[test]
fn sites_with_field_inverters_state_their_true_energy() {
    for seed in [710_168, 710_163] {
        let scenario = generate_random_scenario(Campaign::Inverters, seed).unwrap();
        let mut simulation = start_simulation(&scenario, seed);
        let interval_s = f64::from(scenario.settings.settlement_interval_s);
        let opening_ranges_wh =
            measure_energy_ranges_wh(&scenario, &mut simulation, -MAX_STARTUP_S, 0.0);
        let end_times_s = (1..).map(|count| f64::from(count) * interval_s);
        let end_ranges_wh = Vec::from_iter(
            (end_times_s
                .take_while(|end_s| end_s + BOUNDARY_ERROR_S <= scenario.settings.duration_s))
            .map(|end_s| {
                measure_energy_ranges_wh(
                    &scenario,
                    &mut simulation,
                    end_s - BOUNDARY_ERROR_S,
                    end_s + BOUNDARY_ERROR_S,
                )
            }),
        );
        let statements = simulation.finish().traces.ledgers.statements;
        for (index, site) in scenario.sites.iter().enumerate() {
            let is_killed_permanently = scenario.faults.iter().any(|fault| {
                fault.action.is_kill()
                    && fault.duration_s.is_none()
                    && fault.nodes.contains(&site.id)
            });
            let mut stated_wh = 0.0;
            for (interval, ranges_wh) in (0..).zip(&end_ranges_wh) {
                let row = (statements.iter())
                    .find(|row| (row.site_id, row.interval) == (site.id, interval));
                let Some(row) = row else {
                    assert!(
                        is_killed_permanently,
                        "seed {seed}: site {} has no statement for interval {interval}",
                        site.id
                    );
                    break;
                };
                stated_wh += row.metered_wh.to_f64();
                let (opening_wh, end_wh) = (opening_ranges_wh[index], ranges_wh[index]);
                let expected_wh = end_wh[0] - opening_wh[1] - METER_ROUNDING_WH
                    ..=end_wh[1] - opening_wh[0] + METER_ROUNDING_WH;
                assert!(
                    expected_wh.contains(&stated_wh),
                    "seed {seed}: site {} states {stated_wh} Wh up to interval {interval}, expected {expected_wh:?}",
                    site.id
                );
            }
        }
    }
}

/// Returns the minimum and the maximum of each battery's net energy from `start_s` to `end_s`, by site index.
fn measure_energy_ranges_wh(
    scenario: &Scenario,
    simulation: &mut Simulation,
    start_s: f64,
    end_s: f64,
) -> Vec<[f64; 2]> {
    let mut ranges_wh = vec![[f64::MAX, f64::MIN]; scenario.sites.len()];
    for step in 0..=(10.0 * (end_s - start_s)) as u32 {
        simulation.advance_to(start_s + f64::from(step) / 10.0);
        for (site, [min_wh, max_wh]) in scenario.sites.iter().zip(&mut ranges_wh) {
            let energy_wh = simulation.inspect_battery(site.id).get_net_energy_wh();
            (*min_wh, *max_wh) = (min_wh.min(energy_wh), max_wh.max(energy_wh));
        }
    }
    ranges_wh
}

/// Replaces the powers of `traces` with those of a central dispatcher without any delay, which moves every inverter
/// toward the command at its ramp limit.
fn dispatch_centrally(scenario: &Scenario, traces: &mut Traces) {
    let mut powers_w = vec![0.0; scenario.sites.len()];
    let mut battery_rows = traces.batteries.chunks_mut(powers_w.len()).peekable();
    for row in &mut traces.power {
        let setpoint = scenario
            .setpoints
            .iter()
            .rfind(|setpoint| setpoint.time_s <= row.time_s);
        let missing_w =
            setpoint.map_or(0.0, |setpoint| setpoint.power.0 as f64) - powers_w.iter().sum::<f64>();
        let max_changes_w = Vec::from_iter(
            (scenario
                .sites
                .iter()
                .zip(&scenario.inverters)
                .zip(&powers_w))
            .map(|((site, inverter), power_w)| {
                let rating_w = site.nameplate.get_rating().0 as f64;
                let limit = if missing_w > 0.0 {
                    site.nameplate.max_discharge
                } else {
                    site.nameplate.max_charge
                };
                let limit_w =
                    (limit.0 as f64).min(rating_w * inverter.hidden_limit_percent / 100.0);
                (limit_w - missing_w.signum() * power_w)
                    .min(rating_w * inverter.ramp_limit_percent_per_s / 100.0 * TIME_STEP_S)
            }),
        );
        let share = (missing_w / max_changes_w.iter().sum::<f64>().max(1.0)).clamp(-1.0, 1.0);
        for (power_w, max_change_w) in powers_w.iter_mut().zip(max_changes_w) {
            *power_w += share * max_change_w;
        }
        row.total_power_w = powers_w.iter().sum();
        if let Some(rows) = battery_rows.next_if(|rows| rows[0].time_s <= row.time_s) {
            for (row, power_w) in rows.iter_mut().zip(&powers_w) {
                row.power_w = *power_w;
            }
        }
    }
}

/// Returns the number of the setpoints that a central dispatcher reaches, each of which the fleet must hold too.
fn compare_with_central_dispatcher(seed: u64, simulation_seed: u64) -> u32 {
    let mut reachable_setpoint_count = 0;
    let mut scenario = generate_random_scenario(Campaign::Inverters, seed).unwrap();
    scenario.faults.clear();
    let mut traces = start_simulation(&scenario, simulation_seed).finish().traces;
    let actual = traces.power.clone();
    dispatch_centrally(&scenario, &mut traces);
    let report = check_promises(&scenario, &traces);
    let mut rules = report.promises.iter().flat_map(|promise| &promise.rules);
    let rule = rules.find(|rule| rule.name == "power_tolerance").unwrap();
    assert_eq!(rule.verdict, Verdict::Fail, "seed {seed}");
    // That of the rule, for the noise of the meters.
    let ratings_w = scenario
        .sites
        .iter()
        .map(|site| site.nameplate.max_discharge.0 as f64);
    let noise_floor_w = 0.0015 * ratings_w.sum::<f64>() / (scenario.sites.len() as f64).sqrt();
    for (index, setpoint) in scenario.setpoints.iter().enumerate() {
        let command_w = setpoint.power.0 as f64;
        let end_s = (scenario.setpoints.get(index + 1))
            .map_or(scenario.settings.duration_s, |next| next.time_s);
        let tolerance_w = noise_floor_w.max(0.01 * command_w.abs());
        // The time from the setpoint to its last sample outside the tolerance.
        let measure_settling_s = |rows: &[PowerRow]| {
            (rows
                .iter()
                .filter(|row| (setpoint.time_s..end_s).contains(&row.time_s)))
            .rfind(|row| (row.total_power_w - command_w).abs() > tolerance_w)
            .map_or(0.0, |row| row.time_s - setpoint.time_s)
        };
        if measure_settling_s(&traces.power) < DEADLINE_S - RAMP_MARGIN_S {
            let settling_s = measure_settling_s(&actual);
            assert!(
                settling_s < DEADLINE_S - MIN_HOLD_S,
                "seed {seed}: power leaves the tolerance {settling_s} s after the setpoint at {} s",
                setpoint.time_s
            );
            reachable_setpoint_count += 1;
        }
    }
    reachable_setpoint_count
}

/// The rule `power_tolerance` gives no new deadline to a setpoint that arrives before the previous one is reachable.
#[test]
fn setpoints_that_supersede_a_long_ramp_are_late_under_a_central_dispatcher_too() {
    let seeds = [710_153, 710_131, 710_123, 710_188, 710_197];
    let counts = seeds.map(|seed| compare_with_central_dispatcher(seed, seed));
    assert!(counts.iter().sum::<u32>() > 0);
}

/// A known issue, in about 4 of 10 runs.
#[test]
#[should_panic(expected = "after the setpoint at 80 s")]
fn small_fleet_on_slow_links_holds_a_small_command_after_a_long_ramp() {
    (0..20).for_each(|seed| _ = compare_with_central_dispatcher(710_063, seed));
}
