//! P1, and the response and recovery times.

use crate::ideal_fleet::{IdealFleet, SITE_COUNT, build_fault};
use crate::{assert_detected, assert_verdict};
use nexbridge_scenario::traces::StatusRow;
use nexbridge_scenario::{Fault, FaultAction, Traces, Verdict, check_promises};
use nexbridge_types::NodeId;
use std::ops::Range;

pub fn change_power(traces: &mut Traces, period: Range<f64>, convert_power: impl Fn(f64) -> f64) {
    for row in traces
        .power
        .iter_mut()
        .filter(|row| period.contains(&row.time_s))
    {
        row.total_power_w = convert_power(row.total_power_w);
    }
}

/// A fleet at equal charge levels, so that a lost site removes its share of the command.
pub fn build_balanced_fleet(commands: &[(f64, i64)], faults: &[Fault]) -> IdealFleet {
    let mut fleet = IdealFleet::new();
    fleet
        .scenario
        .sites
        .iter_mut()
        .for_each(|site| site.initial_soc_percent = 50.0);
    fleet.scenario.faults = faults.to_vec();
    fleet.set_commands(commands);
    fleet
}

#[test]
fn tolerance_is_one_percent_with_a_floor() {
    let fleet = build_balanced_fleet(&[(0.0, 500), (30.0, 0)], &[]);
    let floor_w = 1e-4
        * fleet
            .scenario
            .sites
            .iter()
            .map(|site| site.nameplate.max_discharge.0 as f64)
            .sum::<f64>();
    let mut traces = fleet.simulate();
    change_power(&mut traces, 1.0..30.0, |power_w| power_w * 1.009);
    change_power(&mut traces, 31.0..70.0, |power_w| power_w + 0.9 * floor_w);
    assert_verdict(
        &check_promises(&fleet.scenario, &traces),
        "power_tolerance",
        Verdict::Pass,
    );
    assert_detected(&fleet, "power_tolerance", |traces| {
        change_power(traces, 1.0..30.0, |power_w| power_w * 1.011)
    });
    assert_detected(&fleet, "power_tolerance", |traces| {
        change_power(traces, 31.0..70.0, |power_w| power_w + 1.1 * floor_w)
    });
}

#[test]
fn repetition_of_a_setpoint_excuses_no_error() {
    let fleet = build_balanced_fleet(&[(0.0, 500)], &[]);
    assert_eq!(fleet.simulate().setpoints.len(), 7);
    assert_eq!(
        fleet
            .check()
            .figures
            .tracking
            .response_time_s
            .unwrap()
            .count,
        1
    );
    assert_detected(&fleet, "power_tolerance", |traces| {
        change_power(traces, 21.0..21.005, |_| 0.0)
    });
}

#[test]
fn frequent_setpoints_excuse_no_error() {
    let commands: Vec<_> = (0..35)
        .map(|index| (2.0 * index as f64, 300 + 10 * index))
        .collect();
    let fleet = build_balanced_fleet(&commands, &[]);
    assert_detected(&fleet, "power_tolerance", |traces| {
        change_power(traces, 20.0..31.0, |_| 0.0)
    });
}

#[test]
fn ignoring_the_last_setpoint_fails() {
    assert_detected(&IdealFleet::new(), "power_tolerance", |traces| {
        change_power(traces, 60.0..71.0, |_| 1e9)
    });
}

#[test]
fn response_time_is_the_delay_plus_the_lag_until_power_stays() {
    let mut fleet = build_balanced_fleet(&[(0.0, 500), (10.0, -500), (20.0, 500)], &[]);
    fleet.flood_delay_s = 0.15;
    fleet.inverter_lag_s = 0.05;
    let mut traces = fleet.simulate();
    let figures = check_promises(&fleet.scenario, &traces).figures;
    // 0.15 s + 0.05 s * ln(200) for a reversal, rounded up to a sample.
    assert!(
        (figures.tracking.response_time_s.unwrap().max - 0.42).abs() < 1e-6,
        "{figures:?}"
    );
    // Each change misses 0.2 s of its step: 500 kW s of 35,000 kW s.
    assert!(
        (figures.precision_score.unwrap() - (1.0 - 500.0 / 35_000.0)).abs() < 1e-3,
        "{figures:?}"
    );
    change_power(&mut traces, 14.0..14.005, |_| 0.0);
    let response = check_promises(&fleet.scenario, &traces)
        .figures
        .tracking
        .response_time_s
        .unwrap();
    assert!(
        (response.p99 - 4.01).abs() < 1e-6 && response.p50 < 0.43,
        "{response:?}"
    );
}

#[test]
fn recovery_includes_the_revert_delay_and_excludes_later_responses() {
    let kill = build_fault(FaultAction::Kill, 0..3, 12.0, 100.0);
    let mut fleet = build_balanced_fleet(&[(0.0, 500), (18.0, -500), (40.0, 500)], &[kill]);
    fleet.inverter_lag_s = 0.05;
    let figures = fleet.check().figures;
    let recovery = figures.recovery_time_s.unwrap();
    assert!(
        recovery.count == 1 && (2.6..2.8).contains(&recovery.max),
        "{figures:?}"
    );
    // The first response lasts until the recovery.
    let responses = figures.tracking.response_time_s.unwrap();
    assert_eq!((responses.count, responses.max), (3, 12.0 + recovery.max));
}

#[test]
fn error_after_a_later_setpoint_is_no_part_of_a_recovery() {
    let fleet = build_balanced_fleet(
        &[(0.0, 500), (20.0, -500)],
        &[build_fault(FaultAction::Kill, 0..3, 12.0, 100.0)],
    );
    let mut traces = fleet.simulate();
    change_power(&mut traces, 21.0..21.005, |_| 0.0);
    let figures = check_promises(&fleet.scenario, &traces).figures;
    assert!(figures.recovery_time_s.unwrap().max < 2.8, "{figures:?}");
    assert!(
        (figures.tracking.setpoints[1].response_time_s - 1.01).abs() < 1e-6,
        "{figures:?}"
    );
}

#[test]
fn slow_response_after_a_recovery_counts_as_response_time() {
    let kill = build_fault(FaultAction::Kill, 0..3, 12.0, 100.0);
    let fleet = build_balanced_fleet(&[(0.0, 500), (18.0, -500), (40.0, 500)], &[kill]);
    let mut traces = fleet.simulate();
    change_power(&mut traces, 18.0..18.995, |_| 500e3);
    let figures = check_promises(&fleet.scenario, &traces).figures;
    assert!(figures.recovery_time_s.unwrap().max < 2.8, "{figures:?}");
    let response_s = figures.tracking.setpoints[1].response_time_s;
    assert!((response_s - 1.0).abs() < 1e-6, "{figures:?}");

    // Without a return to tolerance before the setpoint, the recovery includes its response.
    change_power(&mut traces, 14.0..18.0, |_| 0.0);
    let figures = check_promises(&fleet.scenario, &traces).figures;
    let recovery_s = figures.recovery_time_s.unwrap().max;
    assert!((recovery_s - 7.0).abs() < 1e-6, "{figures:?}");
    assert_eq!(figures.tracking.unfinished_response_count, 1);
}

#[test]
fn slow_takeover_fails() {
    let mut fleet = build_balanced_fleet(
        &[(0.0, 500)],
        &[build_fault(FaultAction::Pause, 0..3, 12.0, 100.0)],
    );
    fleet.detection_s = 9.5;
    assert_verdict(&fleet.check(), "power_tolerance", Verdict::Pass);
    fleet.detection_s = 10.0;
    assert_verdict(&fleet.check(), "power_tolerance", Verdict::Fail);
}

#[test]
fn expected_power_is_clamped_to_the_connected_and_healthy_sites() {
    let faults = [
        build_fault(FaultAction::Partition, 0..4, 12.0, 30.0),
        build_fault(FaultAction::BatteryTrip, 4..6, 25.0, 30.0),
    ];
    let mut fleet = build_balanced_fleet(&[(0.0, 3_000_000)], &faults);
    assert_verdict(&fleet.check(), "power_tolerance", Verdict::Pass);
    fleet.limit_fraction = 0.98;
    assert_verdict(&fleet.check(), "power_tolerance", Verdict::Fail);
}

#[test]
fn reserve_is_at_most_1_8_points() {
    let mut fleet = build_balanced_fleet(&[(0.0, 3_000_000)], &[]);
    fleet
        .scenario
        .sites
        .iter_mut()
        .for_each(|site| site.initial_soc_percent = 2.5);
    for (reserve_points, expected) in [
        (0.5, Verdict::Pass),
        (1.8, Verdict::Pass),
        (2.0, Verdict::Fail),
    ] {
        fleet.reserve_points = reserve_points;
        assert_verdict(&fleet.check(), "power_tolerance", expected);
    }
}

#[test]
fn command_needs_a_majority_of_the_gateways() {
    let mut kill = build_fault(FaultAction::Kill, 0..0, 12.0, 100.0);
    kill.nodes = vec![NodeId::from_gateway_index(0), NodeId::from_gateway_index(1)];
    let fleet = build_balanced_fleet(&[(0.0, 500)], &[kill]);
    let mut traces = fleet.simulate();
    assert_verdict(
        &check_promises(&fleet.scenario, &traces),
        "power_tolerance",
        Verdict::Pass,
    );
    traces.faults[0].nodes.pop();
    assert_verdict(
        &check_promises(&fleet.scenario, &traces),
        "power_tolerance",
        Verdict::Fail,
    );
}

#[test]
fn site_behind_a_dead_neighbor_is_an_island() {
    let mut fleet = build_balanced_fleet(
        &[(0.0, 500)],
        &[build_fault(FaultAction::Kill, 1..2, 12.0, 100.0)],
    );
    fleet.scenario.links.retain(|(a, b)| a.0 != 0 || b.0 == 1);
    let report = fleet.check();
    assert!(
        report
            .find_rule("islands_idle")
            .unwrap()
            .reason
            .contains("island of site 0"),
        "{report}"
    );
}

#[test]
fn gateways_connect_sites_that_share_no_link() {
    let mut fleet = build_balanced_fleet(&[(0.0, 500)], &[]);
    // Site 11 keeps only its link to gateway g0.
    fleet.scenario.links.retain(|(_, b)| b.0 != 11);
    let report = fleet.check();
    assert_verdict(&report, "islands_idle", Verdict::NotApplicable);
    assert_verdict(&report, "truthful_status", Verdict::Pass);
}

#[test]
fn island_with_net_power_fails() {
    let fleet = build_balanced_fleet(
        &[(0.0, 500)],
        &[build_fault(FaultAction::Partition, 0..4, 12.0, 20.0)],
    );
    assert_detected(&fleet, "islands_idle", |traces| {
        traces.batteries[25 * SITE_COUNT].power_w = 20e3
    });
}

#[test]
fn island_has_10_seconds_from_the_onset_of_a_derate_of_its_own() {
    let partition = build_fault(FaultAction::Partition, 0..4, 2.0, 50.0);
    let fleet = build_balanced_fleet(&[(0.0, 500)], &[partition]);
    for (derated_index, error_time_s, expected) in [
        (1, 20, Verdict::Pass),
        (1, 28, Verdict::Pass),
        (1, 18, Verdict::Fail),
        (1, 29, Verdict::Fail),
        (5, 21, Verdict::Fail),
    ] {
        let mut traces = fleet.simulate();
        traces.faults.push(Fault {
            value: Some(90.0),
            ..build_fault(
                FaultAction::BatteryDerate,
                derated_index..derated_index + 1,
                2.0,
                50.0,
            )
        });
        let derated_index = derated_index as usize;
        let rating = fleet.scenario.sites[derated_index].nameplate.max_discharge;
        traces.batteries[20 * SITE_COUNT + derated_index].power_w = 0.9 * rating.0 as f64;
        traces.batteries[error_time_s * SITE_COUNT].power_w = 20e3;
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "islands_idle", expected);
    }
}

#[test]
fn battery_beyond_a_limit_fails() {
    let fleet = IdealFleet::new();
    let limit_w = fleet.scenario.sites[0].nameplate.max_charge.0 as f64;
    assert_detected(&fleet, "battery_limits", |traces| {
        traces.batteries[SITE_COUNT].power_w = -limit_w - 2.0
    });
    assert_detected(&fleet, "battery_limits", |traces| {
        traces.batteries[SITE_COUNT].soc_percent = 100.01
    });
}

#[test]
fn only_a_degraded_mesh_may_have_a_status_older_than_10_s() {
    for (round_trip_ms, age_s, expected) in [
        (200.0, 10.1, Verdict::Fail),
        (400.0, 10.1, Verdict::Pass),
        (400.0, 20.0, Verdict::Fail),
    ] {
        let mut fleet = build_balanced_fleet(&[(0.0, 3_000_000)], &[]);
        fleet.scenario.settings.round_trip_ms = round_trip_ms;
        let mut traces = fleet.simulate();
        traces.status[30].age_s = Some(age_s);
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "truthful_status", expected);
    }
}

#[test]
fn untrue_status_fails() {
    let fleet = build_balanced_fleet(
        &[(0.0, 3_000_000)],
        &[build_fault(FaultAction::Kill, 0..2, 12.0, 100.0)],
    );
    let defects: [fn(&mut StatusRow); 9] = [
        |row| row.shortfall_w = Some(0),
        |row| (row.delivered_w, row.shortfall_w) = (row.commanded_w, Some(0)),
        |row| (row.commanded_w, row.shortfall_w) = (row.delivered_w, Some(0)),
        |row| (row.reachable_site_count, row.unreachable_site_count) = (Some(12), Some(0)),
        |row| (row.reachable_site_count, row.unreachable_site_count) = (Some(9), Some(3)),
        |row| row.unreachable_site_count = Some(0),
        |row| row.unreachable_capacity_wh = Some(0),
        |row| row.age_s = Some(11.0),
        |row| row.delivered_w = None,
    ];
    for plant_defect in defects {
        assert_detected(&fleet, "truthful_status", |traces| {
            traces.status[30..].iter_mut().for_each(plant_defect)
        });
    }
    assert_detected(&fleet, "truthful_status", |traces| {
        _ = traces.status.drain(30..40)
    });
}

#[test]
fn derate_counts_from_the_first_time_that_it_binds() {
    let derate = Fault {
        value: Some(90.0),
        ..build_fault(FaultAction::BatteryDerate, 0..1, 5.0, 60.0)
    };
    let scenario = build_balanced_fleet(
        &[(0.0, 500)],
        &[derate, build_fault(FaultAction::Kill, 0..1, 5.5, 2.0)],
    )
    .scenario;
    let limit_w = 0.9 * scenario.sites[0].nameplate.max_discharge.0 as f64;
    let assert_tolerance = |binding_times_s: &[f64], excursion: Range<f64>, expected| {
        let mut traces = build_balanced_fleet(&[(0.0, 500)], &[]).simulate();
        traces.faults = scenario.faults.clone();
        for row in &mut traces.batteries {
            if row.site_id == NodeId(0) && binding_times_s.contains(&row.time_s) {
                row.power_w = limit_w;
            }
        }
        change_power(&mut traces, excursion, |power_w| power_w * 0.9);
        let report = check_promises(&scenario, &traces);
        assert_verdict(&report, "power_tolerance", expected);
    };
    assert_tolerance(&[30.0], 29.5..38.1, Verdict::Pass);
    assert_tolerance(&[30.0], 29.5..38.5, Verdict::Fail);
    // A limit that binds at 28.9 s shows only at 30 s, because of the inverter's lag.
    assert_tolerance(&[30.0], 28.9..33.0, Verdict::Pass);
    assert_tolerance(&[30.0], 28.1..33.0, Verdict::Fail);
    // The site is dead at 6 s, so it cannot learn the limit then.
    assert_tolerance(&[6.0, 30.0], 29.5..33.0, Verdict::Pass);
    assert_tolerance(&[], 29.5..30.0, Verdict::Fail);
    assert_tolerance(&[30.0, 50.0], 49.5..50.0, Verdict::Fail);
}

#[test]
fn status_may_differ_by_the_meters_resolution() {
    let mut fleet = build_balanced_fleet(&[(0.0, 0)], &[]);
    for site in &mut fleet.scenario.sites {
        // The register's step is 100 W, and the site's part of the tolerance floor is 40 W.
        (site.nameplate.max_charge.0, site.nameplate.max_discharge.0) = (400_000, 400_000);
    }
    for (error_per_site_w, expected) in [(49, Verdict::Pass), (51, Verdict::Fail)] {
        let mut traces = fleet.simulate();
        let error_w = error_per_site_w * SITE_COUNT as i64;
        let row = &mut traces.status[30];
        (row.delivered_w, row.shortfall_w) = (Some(error_w), Some(-error_w));
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "truthful_status", expected);
    }
}

#[test]
fn shortfall_compares_a_measurement_with_the_command_of_its_own_time() {
    let fleet = build_balanced_fleet(&[(0.0, 500), (20.0, -500)], &[]);
    assert_detected(&fleet, "truthful_status", |traces| {
        let row = &mut traces.status[21];
        // The stated age is that of the oldest reading, which precedes the round.
        row.age_s = row.age_s.map(|round_age_s| round_age_s + 1.25);
        row.shortfall_w = Some(row.commanded_w.unwrap() - row.delivered_w.unwrap());
    });
}

#[test]
fn figures_that_predate_their_stated_age_fail() {
    let fleet = build_balanced_fleet(&[(0.0, 500), (20.0, -500)], &[]);
    assert_detected(&fleet, "truthful_status", |traces| {
        let row = &mut traces.status[23];
        row.age_s = Some(2.0);
        row.delivered_w = Some(500_000);
        row.shortfall_w = Some(-1_000_000);
    });
}

#[test]
fn fault_excuses_an_old_command_in_status_but_no_invented_one() {
    let kill = build_fault(FaultAction::Kill, 0..2, 19.0, 100.0);
    let fleet = build_balanced_fleet(&[(0.0, 500), (20.0, 600)], &[kill]);
    for (commanded_w, expected) in [(500_000, Verdict::Pass), (550_000, Verdict::Fail)] {
        let mut traces = fleet.simulate();
        for row in &mut traces.status[20..28] {
            row.commanded_w = Some(commanded_w);
            row.shortfall_w = Some(commanded_w - row.delivered_w.unwrap());
        }
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "truthful_status", expected);
    }
}
