//! The figures that the control room bids on, against what a simulated fleet then delivers.

use nexbridge_api::{Status, SustainablePower};
use nexbridge_scenario::{
    Fault, FaultAction, GeneratorOptions, Scenario, SetpointPattern, SetpointRow, Settings,
    generate_scenario,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use nexbridge_types::Power;
use std::ops::RangeInclusive;

/// The figures are read at this time, and the command starts then.
const START_S: f64 = 10.0;

fn build_scenario(
    site_count: usize,
    duration_s: f64,
    levels_percent: RangeInclusive<f64>,
) -> Scenario {
    let options = GeneratorOptions {
        site_count,
        settings: Settings {
            duration_s,
            ..Settings::default()
        },
        pattern: SetpointPattern::Reversal,
        initial_soc_percent: Some(levels_percent),
        ..GeneratorOptions::default()
    };
    generate_scenario(&options).unwrap()
}

fn simulate_until(scenario: &Scenario, time_s: f64) -> Simulation<'_> {
    let options = SimulationOptions {
        is_parallel: false,
        is_tracing: false,
        ..SimulationOptions::default()
    };
    let mut simulation = Simulation::new(scenario, options).unwrap();
    simulation.advance_to(time_s);
    simulation
}

fn fetch_status(simulation: &Simulation) -> Status {
    Status::select_best(&simulation.fetch_statuses()).unwrap().1
}

fn read_battery_powers_w(simulation: &mut Simulation, scenario: &Scenario) -> Vec<f64> {
    let batteries = scenario
        .sites
        .iter()
        .map(|site| simulation.inspect_battery(site.id));
    batteries
        .map(|battery| battery.get_power().0 as f64)
        .collect()
}

/// The fleet must hold 95% of the figure for the whole period, and must fail to hold 105%.
fn check_sustainable_power(
    minutes: f64,
    levels_percent: RangeInclusive<f64>,
    get_power_w: fn(SustainablePower) -> Option<i64>,
) {
    let end_s = START_S + 60.0 * minutes;
    let mut scenario = build_scenario(12, end_s + 1.0, levels_percent);
    let build_row = |time_s, power_w| SetpointRow {
        time_s,
        power: Power(power_w),
    };
    scenario.setpoints = vec![build_row(0.0, 0)];
    let status = fetch_status(&simulate_until(&scenario, START_S));
    let reported_w = get_power_w(status.sustainable).unwrap();
    for (percent, is_sustained) in [(95, true), (105, false)] {
        let command_w = reported_w * percent / 100;
        scenario.setpoints = vec![build_row(0.0, 0), build_row(START_S, command_w)];
        let powers_w = read_battery_powers_w(&mut simulate_until(&scenario, end_s), &scenario);
        let share = powers_w.iter().sum::<f64>() / command_w as f64;
        assert_eq!(
            share > 0.99,
            is_sustained,
            "{share} of {percent}% of {reported_w} W"
        );
    }
}

#[test]
fn unbalanced_fleet_sustains_its_15_minute_discharge_power() {
    check_sustainable_power(15.0, 5.0..=25.0, |power| power.discharge_15_min_w);
}

#[test]
fn nearly_full_fleet_sustains_its_15_minute_charge_power() {
    check_sustainable_power(15.0, 90.0..=90.0, |power| {
        power.charge_15_min_w.map(|power_w| -power_w)
    });
}

#[test]
fn balanced_fleet_sustains_its_60_minute_discharge_power() {
    check_sustainable_power(60.0, 50.0..=50.0, |power| power.discharge_60_min_w);
}

#[test]
fn unbalanced_fleet_sustains_its_60_minute_charge_power() {
    check_sustainable_power(60.0, 20.0..=80.0, |power| {
        power.charge_60_min_w.map(|power_w| -power_w)
    });
}

#[test]
fn circulating_power_is_what_the_batteries_exchange() {
    let mut scenario = build_scenario(30, 40.0, 20.0..=80.0);
    scenario.setpoints.truncate(1);
    let mut simulation = simulate_until(&scenario, 39.0);
    let powers_w = read_battery_powers_w(&mut simulation, &scenario);
    let charge_w: f64 = powers_w.iter().map(|power_w| -power_w.min(0.0)).sum();
    let reported_w = fetch_status(&simulation).circulating_w.unwrap() as f64;
    assert!(
        charge_w > 1e6 && (reported_w / charge_w - 1.0).abs() < 0.05,
        "{reported_w} W, expected {charge_w} W"
    );
}

#[test]
fn at_most_one_status_row_per_setpoint_shows_a_shortfall() {
    let scenario = build_scenario(100, 70.0, 45.0..=55.0);
    let traces = Simulation::new(&scenario, SimulationOptions::default())
        .unwrap()
        .finish()
        .traces;
    assert_eq!(scenario.setpoints.len(), 7);
    for setpoint in &scenario.setpoints {
        let period_s = setpoint.time_s..setpoint.time_s + 10.0;
        let rows = traces
            .status
            .iter()
            .filter(|row| period_s.contains(&row.time_s));
        let tolerance_w = setpoint.power.0.abs() / 100;
        let short_rows: Vec<_> = rows
            .filter(|row| row.shortfall_w.unwrap().abs() > tolerance_w)
            .collect();
        assert!(short_rows.len() <= 1, "{short_rows:#?}");
    }
}

/// Returns the time after which a gateway shows the loss of sites at `kill_time_s`.
fn measure_loss_delay_s(kill_time_s: f64) -> f64 {
    let mut scenario = build_scenario(60, 40.0, 50.0..=50.0);
    scenario.settings.round_trip_ms = 600.0;
    scenario.settings.loss_percent = 0.0;
    scenario.setpoints.truncate(1);
    scenario.faults = vec![Fault {
        time_s: kill_time_s,
        action: FaultAction::Kill,
        nodes: (scenario.sites.iter().map(|site| site.id).step_by(6)).collect(),
        duration_s: None,
        value: None,
    }];
    let mut simulation = simulate_until(&scenario, 20.0);
    let shows_loss = |status: &Status| status.unreachable_site_count == Some(10);
    let shown_at_s = (200..400)
        .map(|step| f64::from(step) / 10.0)
        .find(|time_s| {
            simulation.advance_to(*time_s);
            shows_loss(&fetch_status(&simulation))
        });
    shown_at_s.unwrap() - kill_time_s
}

#[test]
fn status_of_a_slow_mesh_shows_a_loss_after_one_epoch_at_any_phase() {
    let delays_s = [20.0, 20.15, 20.3, 20.45, 20.6].map(measure_loss_delay_s);
    // An epoch takes 3 s on these links, and the lost sites' lease lasts over 5 s.
    assert!(
        delays_s.iter().all(|delay_s| *delay_s <= 4.5),
        "{delays_s:?}"
    );
}
