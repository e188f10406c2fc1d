//! P2.

use crate::ideal_fleet::{IdealFleet, SITE_COUNT, build_fault};
use crate::{assert_detected, assert_verdict};
use nexbridge_scenario::{FaultAction, Verdict, check_promises};

/// Levels from 45% to 55%, which take minutes to balance.
fn build_wide_fleet(duration_s: f64) -> IdealFleet {
    let mut fleet = IdealFleet::new();
    for (site, index) in fleet.scenario.sites.iter_mut().zip(0..) {
        site.initial_soc_percent = 45.0 + 10.0 * f64::from(index) / 11.0;
    }
    fleet.scenario.settings.duration_s = duration_s;
    fleet.scenario.settings.settlement_interval_s = 300;
    fleet
}

#[test]
fn narrow_start_has_60_seconds() {
    let mut fleet = IdealFleet::new();
    let phase = fleet.check().figures.balance_phases.remove(0);
    assert!(
        phase.initial_spread_points > 2.0 && phase.reference_time_s.unwrap() <= 50.0,
        "{phase:?}"
    );
    fleet.limit_fraction = 0.3;
    let report = fleet.check();
    assert!(
        report
            .find_rule("balance_time")
            .unwrap()
            .reason
            .contains("deadline is 60.0 s"),
        "{report}"
    );
}

#[test]
fn wide_start_is_compared_with_the_central_dispatcher() {
    let mut fleet = build_wide_fleet(700.0);
    let report = fleet.check();
    assert_verdict(&report, "balance_time", Verdict::Pass);
    let phase = &report.figures.balance_phases[0];
    let ratio = phase.balance_time_s.unwrap() / phase.reference_time_s.unwrap();
    assert!(
        phase.balance_time_s > Some(100.0) && (0.98..1.02).contains(&ratio),
        "{phase:?}"
    );
    fleet.limit_fraction = 0.85;
    assert_verdict(&fleet.check(), "balance_time", Verdict::Fail);
}

#[test]
fn run_that_ends_before_the_deadline_is_no_pass() {
    assert_eq!(
        build_wide_fleet(70.0).check().promises[1].verdict,
        Verdict::NotApplicable
    );
}

#[test]
fn status_must_report_the_power_limit() {
    assert_detected(&build_wide_fleet(100.0), "power_limited_status", |traces| {
        traces
            .status
            .iter_mut()
            .for_each(|row| row.is_balancing_power_limited = Some(false));
    });
}

#[test]
fn island_must_balance() {
    // The ideal fleet leaves an island idle.
    let mut fleet = IdealFleet::with_fault(build_fault(FaultAction::Partition, 0..2, 1.0, 100.0));
    fleet.scenario.sites[0] = nexbridge_scenario::Site {
        initial_soc_percent: 52.1,
        ..fleet.scenario.sites[0]
    };
    fleet.scenario.sites[1].nameplate = fleet.scenario.sites[0].nameplate;
    fleet.scenario.sites[1].initial_soc_percent = 47.8;
    let report = fleet.check();
    assert!(
        report
            .find_rule("balance_time")
            .unwrap()
            .reason
            .contains("island of site 0"),
        "{report}"
    );
}

#[test]
fn leaving_the_band_fails_unless_the_command_forces_it() {
    assert_detected(&IdealFleet::new(), "stay_in_band", |traces| {
        traces.batteries[65 * SITE_COUNT].soc_percent = 53.0
    });

    let mut fleet = IdealFleet::new();
    fleet.scenario.settings.duration_s = 300.0;
    fleet.set_commands(&[(0.0, 0), (60.0, 3_000_000)]);
    let report = fleet.check();
    assert!(
        report.figures.final_spread_points > Some(2.1) && !report.has_failure(),
        "{report}"
    );
}

#[test]
fn late_entry_has_no_hysteresis_after_the_deadline() {
    let mut fleet = IdealFleet::new();
    fleet.scenario.settings.settlement_interval_s = 300;
    let sites = &fleet.scenario.sites;
    let capacity_wh: i64 = sites.iter().map(|site| site.nameplate.capacity.0).sum();
    let others_fraction = 1.0 - sites[0].nameplate.capacity.0 as f64 / capacity_wh as f64;
    let mut traces = fleet.simulate();
    for (time_s, rows) in traces.batteries.chunks_mut(SITE_COUNT).enumerate().skip(1) {
        let spread_points = if time_s < 58 || time_s == 62 {
            2.03
        } else {
            1.9
        };
        rows.iter_mut().for_each(|row| row.soc_percent = 50.0);
        rows[0].soc_percent += spread_points / others_fraction;
    }
    let report = check_promises(&fleet.scenario, &traces);
    assert_verdict(&report, "balance_time", Verdict::Pass);
    assert_verdict(&report, "stay_in_band", Verdict::Fail);
}

/// A run that lasts more than 900 s after the entry into the band.
fn build_long_fleet(commands: &[(f64, i64)]) -> IdealFleet {
    let mut fleet = IdealFleet::new();
    fleet.scenario.settings.duration_s = 1000.0;
    fleet.scenario.settings.settlement_interval_s = 300;
    fleet.set_commands(commands);
    fleet
}

#[test]
fn response_lag_is_no_circulation() {
    // Each pulse starts just after a snapshot, and ends too late for the next snapshot to show it.
    let pulses = (600..1000).step_by(10).map(f64::from);
    let pulses = pulses.flat_map(|time_s| [(time_s + 0.1, 2000), (time_s + 0.95, 0)]);
    let pulses: Vec<_> = [(0.0, 0)].into_iter().chain(pulses).collect();
    for commands in [&pulses[..], &[(0.0, 0), (660.0, 3000), (680.0, 0)]] {
        let report = build_long_fleet(commands).check();
        assert_verdict(&report, "no_circulation", Verdict::Pass);
    }
}

#[test]
fn excess_net_power_between_snapshots_fails() {
    let fleet = build_long_fleet(&[(0.0, 500)]);
    assert_detected(&fleet, "no_circulation", |traces| {
        let samples = traces.power.iter_mut();
        (samples.filter(|sample| sample.time_s.fract() > 0.5))
            .for_each(|sample| sample.total_power_w *= 1.05);
    });
}

#[test]
fn circulating_power_fails() {
    let fleet = build_long_fleet(&[(0.0, 500)]);
    assert_detected(&fleet, "no_circulation", |traces| {
        // The sum is unchanged, and the throughput rises by 4%.
        for rows in traces.batteries.chunks_mut(SITE_COUNT).skip(650) {
            rows[1].power_w += rows[0].power_w + 10e3;
            rows[0].power_w = -10e3;
        }
    });
}

#[test]
fn circulation_limit_is_2_percent_plus_the_floor() {
    let fleet = build_long_fleet(&[(0.0, 500)]);
    let sites = fleet.scenario.sites.iter();
    let rating_w: i64 = sites.map(|site| site.nameplate.max_discharge.0).sum();
    let max_excess_w = 0.02 * 500e3 + 1e-4 * rating_w as f64;
    for (fraction, expected) in [(0.99, Verdict::Pass), (1.01, Verdict::Fail)] {
        let mut traces = fleet.simulate();
        let charge_w = fraction * max_excess_w / 2.0;
        for rows in traces.batteries.chunks_mut(SITE_COUNT).skip(650) {
            rows[1].power_w += rows[0].power_w + charge_w;
            rows[0].power_w = -charge_w;
        }
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "no_circulation", expected);
    }
}
