//! Runs of the inverter campaign that break a rule which no fleet could keep, judged against exact bounds instead.

use nexbridge_scenario::traces::PowerRow;
use nexbridge_scenario::{Scenario, Traces, Verdict, check_promises};
use nexbridge_simulator::campaign::{Campaign, generate_random_scenario};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::NodeId;

/// The allowances of the rule `metered_energy`.
const MAX_STARTUP_S: f64 = 60.0;
const BOUNDARY_ERROR_S: f64 = 1.5;
const METER_ROUNDING_WH: f64 = 2.0;
const DEADLINE_S: f64 = 10.0;
const TIME_STEP_S: f64 = 0.01;
/// The fleet has this much longer than its ramp limits need.
const RAMP_MARGIN_S: f64 = 3.0;

fn start_simulation(scenario: &Scenario, seed: u64) -> Simulation<'_> {
    let options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    Simulation::new(scenario, options).unwrap()
}

/// The rule `metered_energy` assumes that the energy before time 0 has one sign, and that the inverter's offset bounds it.
/// A site that corrects its offset breaks both, so this test takes the true range from the battery.
#[test]
fn sites_with_field_inverters_state_their_true_energy() {
    for (seed, site_id) in [(710_168, NodeId(7)), (710_163, NodeId(10))] {
        let scenario = generate_random_scenario(Campaign::Inverters, seed).unwrap();
        let mut simulation = start_simulation(&scenario, seed);
        let mut read_energy_wh = |time_s| {
            simulation.advance_to(time_s);
            simulation.inspect_battery(site_id).get_net_energy_wh()
        };
        let mut measure_range_wh = |start_s: f64, end_s: f64| {
            let times_s = (0..=(10.0 * (end_s - start_s)) as u32)
                .map(|step| start_s + f64::from(step) / 10.0);
            (times_s.map(&mut read_energy_wh)).fold([f64::MAX, f64::MIN], |[low, high], wh| {
                [low.min(wh), high.max(wh)]
            })
        };
        let opening_wh = measure_range_wh(-MAX_STARTUP_S, 0.0);
        let end_s = 3.0 * f64::from(scenario.settings.settlement_interval_s);
        let end_wh = measure_range_wh(end_s - BOUNDARY_ERROR_S, end_s + BOUNDARY_ERROR_S);
        let statements = simulation.finish().traces.ledgers.statements;
        let rows = statements
            .iter()
            .filter(|row| row.site_id == site_id && row.interval < 3);
        let stated_wh: f64 = rows.map(|row| row.metered_wh.to_f64()).sum();
        let expected_wh = end_wh[0] - opening_wh[1] - METER_ROUNDING_WH
            ..=end_wh[1] - opening_wh[0] + METER_ROUNDING_WH;
        assert!(
            expected_wh.contains(&stated_wh),
            "seed {seed}: {stated_wh} Wh, expected {expected_wh:?}"
        );
    }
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

/// The rule `power_tolerance` gives no new deadline to a setpoint that arrives before the previous one is reachable.
#[test]
fn setpoints_that_supersede_a_long_ramp_are_late_under_a_central_dispatcher_too() {
    for seed in [710_153, 710_131, 710_123, 710_188, 710_197, 710_063] {
        let mut scenario = generate_random_scenario(Campaign::Inverters, seed).unwrap();
        scenario.faults.clear();
        let mut traces = start_simulation(&scenario, seed).finish().traces;
        let actual = traces.power.clone();
        dispatch_centrally(&scenario, &mut traces);
        let report = check_promises(&scenario, &traces);
        let mut rules = report.promises.iter().flat_map(|promise| &promise.rules);
        let rule = rules.find(|rule| rule.name == "power_tolerance").unwrap();
        assert_eq!(rule.verdict, Verdict::Fail, "seed {seed}");
        for setpoint in &scenario.setpoints {
            let command_w = setpoint.power.0 as f64;
            let reaches_command = |rows: &[PowerRow], duration_s: f64| {
                let period_s = setpoint.time_s..setpoint.time_s + duration_s;
                (rows.iter().filter(|row| period_s.contains(&row.time_s)))
                    .any(|row| (row.total_power_w - command_w).abs() <= 0.01 * command_w.abs())
            };
            assert!(
                reaches_command(&actual, DEADLINE_S)
                    || !reaches_command(&traces.power, DEADLINE_S - RAMP_MARGIN_S),
                "seed {seed}: setpoint at {} s",
                setpoint.time_s
            );
        }
    }
}
