//! The response time over all setpoints, the time outside and the worst error, on constructed power traces.

use crate::dispatch::{build_balanced_fleet, change_power};
use crate::ideal_fleet::{FIELD_INVERTER, IdealFleet, SITE_COUNT, build_fault};
use nexbridge_scenario::check::TrackingFigures;
use nexbridge_scenario::{Fault, FaultAction, Inverter, check_promises};
use nexbridge_types::NodeId;
use std::ops::Range;

const RESPONSE_TIME_S: f64 = 0.2;

/// Reversals between 500 and -500 kW every 2 s.
fn build_reversing_fleet(faults: &[Fault]) -> IdealFleet {
    let commands = (0..35).map(|index| (2.0 * f64::from(index), [500, -500][index as usize % 2]));
    build_balanced_fleet(&commands.collect::<Vec<_>>(), faults)
}

/// Power steps to each command after 0.2 s, and is multiplied by a factor in each of `errors`.
fn measure_steps(fleet: &IdealFleet, errors: &[(Range<f64>, f64)]) -> TrackingFigures {
    let mut traces = fleet.simulate();
    change_power(&mut traces, 0.0..f64::INFINITY, |_| 0.0);
    for setpoint in &fleet.scenario.setpoints {
        let period = setpoint.time_s + RESPONSE_TIME_S - 1e-6..f64::INFINITY;
        change_power(&mut traces, period, |_| setpoint.power.0 as f64);
    }
    for (period, factor) in errors {
        change_power(&mut traces, period.clone(), |power_w| power_w * factor);
    }
    check_promises(&fleet.scenario, &traces).figures.tracking
}

#[track_caller]
fn assert_near(actual: f64, expected: f64) {
    assert!((actual - expected).abs() < 1e-6, "{actual} != {expected}");
}

#[test]
fn unfinished_response_continues_until_a_later_one_finishes() {
    let kill = build_fault(FaultAction::Kill, 0..3, 10.5, 100.0);
    let figures = measure_steps(&build_reversing_fleet(&[kill]), &[(11.0..14.5, 0.0)]);
    assert_eq!(figures.response_time_s.unwrap().count, 35);
    assert_eq!(figures.unfinished_response_count, 2);
    let expected_times_s = [(0.2, 0.2), (4.5, 3.7), (2.5, 2.5), (0.5, 0.5), (0.2, 0.2)];
    for (row, (response_s, outside_s)) in figures.setpoints[4..].iter().zip(expected_times_s) {
        assert_near(row.response_time_s, response_s);
        assert_near(row.outside_time_s, outside_s);
    }
    assert_near(figures.response_time_s.unwrap().p99, 4.5);
    assert_near(figures.setpoint_outside_time_s.unwrap().p99, 3.7);
    // The error meets the settling times of two setpoints.
    assert_near(figures.fault_events[0].outside_time_s, 3.5 - 0.6);
    assert_near(figures.judged_time_s, 70.0 - 35.0 * 0.3);
    assert_near(
        figures.within_tolerance_percent.unwrap(),
        100.0 * (1.0 - 2.9 / 59.5),
    );
    assert_near(figures.worst_error.unwrap().percent, 100.0);
}

#[test]
fn response_that_never_finishes_counts_until_the_end_of_the_run() {
    let figures = measure_steps(&build_reversing_fleet(&[]), &[(65.0..71.0, 0.5)]);
    assert_near(figures.response_time_s.unwrap().max, 6.0);
    assert_eq!(figures.unfinished_response_count, 3);
}

#[test]
fn setpoint_between_two_samples_counts_from_its_own_time() {
    let fleet = build_balanced_fleet(&[(0.0, 500), (10.004, -500), (10.008, 400)], &[]);
    let rows = measure_steps(&fleet, &[]).setpoints;
    for (row, expected_s) in rows[1..].iter().zip([0.206, 0.202]) {
        assert_near(row.response_time_s, expected_s);
    }
    assert_near(rows[2].outside_time_s, 0.202);
    assert_eq!(rows.len(), 3);
}

#[test]
fn time_outside_uses_the_new_commands_tolerance_and_the_response_the_larger_one() {
    let fleet = build_balanced_fleet(&[(0.0, 1000), (10.0, 200)], &[]);
    let figures = measure_steps(&fleet, &[(10.2..11.0, 1.04)]);
    assert_near(figures.setpoints[1].response_time_s, 0.2);
    assert_near(figures.setpoints[1].outside_time_s, 1.0);
    let error = figures.worst_error.unwrap();
    assert_near(error.error_kw, 8.0);
    assert_near(error.percent, 0.8);
}

#[test]
fn fault_counts_a_delayed_error_to_its_end_and_no_later_one() {
    let faults = [
        build_fault(FaultAction::Pause, 0..3, 10.0, 30.0),
        build_fault(FaultAction::Kill, 5..6, 11.0, 100.0),
    ];
    let fleet = build_balanced_fleet(&[(0.0, 500)], &faults);
    let errors = [(14.5..17.0, 0.9), (19.0..20.0, 0.8), (30.0..31.0, 0.5)];
    let figures = measure_steps(&fleet, &errors);
    let expected_rows = [
        ("pause start", 2.5, 10.0),
        ("site crash start", 3.5, 20.0),
        ("pause end", 0.0, 0.0),
    ];
    assert_eq!(figures.fault_events.len(), expected_rows.len());
    for (row, (event, outside_s, percent)) in figures.fault_events.iter().zip(expected_rows) {
        assert_eq!(row.event, event);
        assert_near(row.outside_time_s, outside_s);
        assert_near(row.worst_error.unwrap().percent, percent);
    }
    assert_near(figures.worst_error.unwrap().percent, 50.0);
}

#[test]
fn settling_time_is_longer_with_field_inverters_mobile_links_and_ramp_limits() {
    type Change = fn(&mut IdealFleet);
    let cases: [(Change, f64); 4] = [
        (|_| {}, 0.3),
        (|fleet| fleet.scenario.settings.round_trip_ms = 290.0, 0.7),
        (
            |fleet| fleet.scenario.inverters = vec![FIELD_INVERTER; SITE_COUNT],
            0.7,
        ),
        (
            |fleet| {
                let ratings = (fleet.scenario.sites.iter()).map(|site| site.nameplate.get_rating());
                let rating_w = ratings.map(|rating| rating.0 as f64).sum::<f64>();
                let inverter = Inverter {
                    ramp_limit_percent_per_s: 100.0 * 500e3 / 1.995 / rating_w,
                    ..Inverter::IDEAL
                };
                fleet.scenario.inverters = vec![inverter; SITE_COUNT];
            },
            2.0,
        ),
    ];
    for (change_fleet, settling_time_s) in cases {
        let mut fleet = build_balanced_fleet(&[(0.0, 500)], &[]);
        change_fleet(&mut fleet);
        let figures = measure_steps(&fleet, &[(0.0..3.0, 0.0)]);
        assert_near(figures.judged_outside_time_s, 3.0 - settling_time_s);
    }
}

#[test]
fn calm_run_has_at_most_one_site_crash_a_minute() {
    let build_crash = |time_s| build_fault(FaultAction::Kill, 0..1, time_s, 5.0);
    let gateway_crash = Fault {
        nodes: vec![NodeId::from_gateway_index(0)],
        ..build_crash(10.0)
    };
    for (faults, is_calm) in [
        (vec![], true),
        (vec![build_crash(5.0), build_crash(65.0)], true),
        ([5.0, 25.0, 45.0].map(build_crash).to_vec(), false),
        (vec![build_fault(FaultAction::Kill, 0..2, 5.0, 5.0)], false),
        (vec![gateway_crash], false),
    ] {
        let figures = measure_steps(&build_reversing_fleet(&faults), &[]);
        let expected = figures.response_time_s.filter(|_| is_calm);
        assert_eq!(figures.calm_response_time_s, expected, "{faults:?}");
    }
}

#[test]
fn pooled_runs_give_the_percentiles_of_all_their_setpoints() {
    let kill = build_fault(FaultAction::Kill, 0..3, 10.5, 100.0);
    let calm = measure_steps(&build_reversing_fleet(&[]), &[]);
    let disturbed = measure_steps(&build_reversing_fleet(&[kill]), &[(11.0..14.5, 0.0)]);
    let pooled = TrackingFigures::pool_runs([&calm, &disturbed, &calm]);
    let responses = pooled.response_time_s.unwrap();
    assert_eq!((responses.count, pooled.calm_response_time_s), (105, None));
    assert_near(responses.p99, 2.5);
    assert_near(
        pooled.within_tolerance_percent.unwrap(),
        100.0 * (1.0 - 2.9 / (3.0 * 59.5)),
    );
}
