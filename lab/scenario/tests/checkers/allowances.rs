//! What P1 and P2 allow on slow links, with field inverters and under large commands, and no more.

use crate::dispatch::{build_balanced_fleet, change_power};
use crate::ideal_fleet::{FIELD_INVERTER, IdealFleet, SITE_COUNT, build_fault};
use crate::{assert_detected, assert_verdict};
use nexbridge_scenario::traces::OffsetRow;
use nexbridge_scenario::{FaultAction, Inverter, RevertTimer, Verdict, check_promises};
use nexbridge_types::battery::REVERT_TIMEOUT;

#[test]
fn slow_links_excuse_a_shortfall_but_no_swing() {
    let mut fleet = build_balanced_fleet(&[(0.0, 500)], &[]);
    fleet.scenario.settings.round_trip_ms = 400.0;
    let mut traces = fleet.simulate();
    change_power(&mut traces, 20.0..40.0, |power_w| power_w / 2.0);
    let report = check_promises(&fleet.scenario, &traces);
    assert_verdict(&report, "power_tolerance", Verdict::NotApplicable);
    assert_verdict(&report, "no_swing", Verdict::Pass);
    assert_verdict(&report, "truthful_status", Verdict::Fail);
    assert_eq!(report.figures.strict_tolerance_verdict, Some(Verdict::Fail));
    for power_w in [506e3, -6e3] {
        assert_detected(&fleet, "no_swing", |traces| {
            change_power(traces, 3.0..3.1, |_| power_w)
        });
    }
}

#[test]
fn slow_links_excuse_a_superseded_command_only_until_its_successor_is_repeated() {
    let mut fleet = build_balanced_fleet(&[(0.0, 500), (20.0, -500)], &[]);
    fleet.scenario.settings.round_trip_ms = 400.0;
    for (end_s, expected) in [(29.9, Verdict::Pass), (30.1, Verdict::Fail)] {
        let mut traces = fleet.simulate();
        change_power(&mut traces, 20.0..end_s, |_| 500e3);
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "no_swing", expected);
    }
}

#[test]
fn swing_fails_from_three_seconds_after_a_fault_on_fast_links() {
    let kill = build_fault(FaultAction::Kill, 0..3, 20.0, 100.0);
    let fleet = build_balanced_fleet(&[(0.0, 500)], &[kill]);
    assert_detected(&fleet, "no_swing", |traces| {
        change_power(traces, 23.1..23.2, |_| 600e3)
    });
    let mut traces = fleet.simulate();
    change_power(&mut traces, 22.0..22.1, |_| 600e3);
    let report = check_promises(&fleet.scenario, &traces);
    assert_verdict(&report, "no_swing", Verdict::Pass);
    assert_eq!(report.figures.over_delivery_percent.unwrap().max, 20.0);
}

#[test]
fn recorded_stall_excuses_only_an_error_that_starts_within_three_seconds_and_meets_the_deadline() {
    use Verdict::{Fail, Pass};
    let fleet = build_balanced_fleet(&[(0.0, 500)], &[]);
    for (period_s, expected_swing, expected_deadline) in [
        (19.8..19.9, Fail, Fail),
        (20.5..23.0, Pass, Pass),
        (23.2..23.3, Fail, Fail),
        (20.5..29.9, Fail, Pass),
        (20.5..30.3, Fail, Fail),
    ] {
        let mut traces = fleet.simulate();
        (traces.stalls).push(build_fault(FaultAction::Pause, 0..3, 20.0, 0.1));
        change_power(&mut traces, period_s, |_| 600e3);
        let host_report = check_promises(&fleet.scenario, &traces);
        traces.core_stalls = std::mem::take(&mut traces.stalls);
        let core_report = check_promises(&fleet.scenario, &traces);
        for report in [&host_report, &core_report] {
            assert_verdict(report, "no_swing", expected_swing);
            assert_verdict(report, "power_tolerance", expected_deadline);
        }
        assert_verdict(&core_report, "calm_tolerance", Fail);
    }
}

#[test]
fn pass_that_needs_stalls_in_most_of_the_run_is_no_verdict() {
    use Verdict::{NotApplicable, Pass};
    let fleet = build_balanced_fleet(&[(0.0, 500)], &[]);
    let duration_s = fleet.scenario.settings.duration_s;
    for (stall_period_s, has_error, expected_percent, expected) in [
        (10.0, true, 31.0, Pass),
        (5.0, true, 62.0, NotApplicable),
        (5.0, false, 62.0, Pass),
    ] {
        let mut traces = fleet.simulate();
        let times_s = (0..).map(|index| f64::from(index) * stall_period_s);
        traces.core_stalls = (times_s.take_while(|time_s| *time_s < duration_s))
            .map(|time_s| build_fault(FaultAction::Pause, 0..3, time_s, 0.1))
            .collect();
        if has_error {
            change_power(&mut traces, 20.5..21.0, |_| 600e3);
            let row = (traces.status.iter_mut().find(|row| row.time_s >= 22.0)).unwrap();
            (row.delivered_w, row.shortfall_w) = (Some(480_000), Some(20_000));
        }
        let report = check_promises(&fleet.scenario, &traces);
        let names = ["power_tolerance", "no_swing", "truthful_status"];
        for name in names {
            assert_verdict(&report, name, expected);
        }
        let figures = &report.figures;
        let percent = figures.stall_excused_percent.unwrap();
        assert!((percent - expected_percent).abs() < 0.1, "{percent}");
        let expected_names = if has_error { &names[..] } else { &[] };
        assert_eq!(figures.stall_excused_rules, expected_names);
    }
}

#[test]
fn dispatch_has_no_verdict_if_only_its_status_needs_stalls_in_most_of_the_run() {
    let fleet = build_balanced_fleet(&[(0.0, 500)], &[]);
    let mut traces = fleet.simulate();
    traces.core_stalls = (0..fleet.scenario.settings.duration_s as u32)
        .map(|time_s| build_fault(FaultAction::Pause, 0..3, time_s.into(), 0.1))
        .collect();
    let row = (traces.status.iter_mut().find(|row| row.time_s >= 22.0)).unwrap();
    (row.delivered_w, row.shortfall_w) = (Some(0), Some(500_000));
    let report = check_promises(&fleet.scenario, &traces);
    let expected = "P1 Dispatch    not-applicable: recorded stalls excuse 100% of the run, and all violations of truthful_status;";
    assert!(report.to_string().starts_with(expected), "{report}");
    assert!(!report.has_failure(), "{report}");
}

#[test]
fn recorded_stall_excuses_only_a_delivered_power_that_was_measured_around_it() {
    let fleet = build_balanced_fleet(&[(0.0, 500)], &[]);
    for (time_s, expected) in [
        (17.0, Verdict::Fail),
        (22.0, Verdict::Pass),
        (27.0, Verdict::Fail),
    ] {
        let mut traces = fleet.simulate();
        (traces.core_stalls).push(build_fault(FaultAction::Pause, 0..3, 20.0, 0.1));
        let row = (traces.status.iter_mut().find(|row| row.time_s >= time_s)).unwrap();
        (row.delivered_w, row.shortfall_w) = (Some(480_000), Some(20_000));
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "truthful_status", expected);
    }
}

#[test]
fn late_timer_excuses_a_swing_until_half_a_second_after_it_can_last_expire() {
    let kill = build_fault(FaultAction::Kill, 0..3, 20.0, 100.0);
    let mut fleet = build_balanced_fleet(&[(0.0, 500)], &[kill]);
    fleet.scenario.inverters = vec![Inverter::IDEAL; SITE_COUNT];
    fleet.scenario.inverters[0].revert_timer = RevertTimer::Late { max_delay_s: 2.0 };
    let deadline_s = 20.0 + REVERT_TIMEOUT.as_secs_f64() + 2.5;
    for (end_s, expected) in [
        (deadline_s, Verdict::Pass),
        (deadline_s + 0.02, Verdict::Fail),
    ] {
        let mut traces = fleet.simulate();
        change_power(&mut traces, 22.0..end_s, |_| 600e3);
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "no_swing", expected);
    }
}

#[test]
fn overshoot_is_a_share_of_the_command() {
    let fleet = build_balanced_fleet(&[(0.0, 500), (20.0, -500)], &[]);
    let mut traces = fleet.simulate();
    change_power(&mut traces, 20.5..20.6, |_| -525e3);
    let figures = check_promises(&fleet.scenario, &traces).figures;
    assert_eq!(figures.overshoot_percent.unwrap().max, 5.0);
}

#[test]
fn ramp_limits_extend_the_deadline_to_their_time_plus_three_seconds() {
    let mut fleet = build_balanced_fleet(&[(0.0, 0), (10.0, 600)], &[]);
    let nameplate = fleet.scenario.sites[0].nameplate;
    (fleet.scenario.sites.iter_mut()).for_each(|site| site.nameplate = nameplate);
    // Each site's 50 kW take 12 s.
    let inverter = Inverter {
        ramp_limit_percent_per_s: 100.0 * 50e3 / 12.0 / nameplate.get_rating().0 as f64,
        ..Inverter::IDEAL
    };
    fleet.scenario.inverters = vec![inverter; SITE_COUNT];
    for (end_s, expected) in [(24.9, Verdict::Pass), (25.1, Verdict::Fail)] {
        let mut traces = fleet.simulate();
        change_power(&mut traces, 10.0..end_s, |_| 0.0);
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "power_tolerance", expected);
    }
}

#[test]
fn slow_inverter_extends_no_deadline_if_the_others_can_cover_for_it() {
    let mut fleet = build_balanced_fleet(&[(0.0, 0), (10.0, 600)], &[]);
    fleet.scenario.inverters = vec![FIELD_INVERTER; SITE_COUNT];
    fleet.scenario.inverters[0].ramp_limit_percent_per_s = 0.1;
    assert_detected(&fleet, "power_tolerance", |traces| {
        change_power(traces, 10.0..20.1, |_| 0.0)
    });
}

#[test]
fn field_inverters_get_the_wider_floor_only_while_they_balance() {
    for (mut fleet, expected) in [
        (IdealFleet::new(), Verdict::Pass),
        (build_balanced_fleet(&[], &[]), Verdict::Fail),
    ] {
        fleet.set_commands(&[(0.0, 0)]);
        fleet.scenario.inverters = vec![FIELD_INVERTER; SITE_COUNT];
        let ratings = (fleet.scenario.sites.iter()).map(|site| site.nameplate.max_discharge);
        let error_w = 0.049 * ratings.max().unwrap().0 as f64;
        let mut traces = fleet.simulate();
        change_power(&mut traces, 12.0..13.0, |_| error_w);
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "power_tolerance", expected);
        let strict_verdict = report.figures.strict_tolerance_verdict;
        assert_eq!(strict_verdict.unwrap_or(expected), Verdict::Fail);
    }
}

#[test]
fn slow_links_do_not_lift_the_balance_deadline() {
    let mut fleet = IdealFleet::new();
    fleet.limit_fraction = 0.3;
    fleet.scenario.settings.loss_percent = 20.0;
    for (round_trip_ms, jitter_ms) in [(200.0, 100.0), (300.0, 0.0), (300.0, 10.0)] {
        fleet.scenario.settings.round_trip_ms = round_trip_ms;
        fleet.scenario.settings.jitter_ms = jitter_ms;
        assert_verdict(&fleet.check(), "balance_time", Verdict::Fail);
    }
}

#[test]
fn offset_levels_set_the_balance_deadline_only_under_large_commands() {
    let mut fleet = IdealFleet::new();
    fleet.scenario.settings.duration_s = 400.0;
    fleet.limit_fraction = 0.3;
    let ratings = (fleet.scenario.sites.iter()).map(|site| site.nameplate.max_discharge.0);
    let rating_kw = ratings.sum::<i64>() / 1000;
    for (percent, expected) in [(59, Verdict::Fail), (61, Verdict::Pass)] {
        fleet.set_commands(&[(0.0, rating_kw * percent / 100), (0.1, 0)]);
        let mut traces = fleet.simulate();
        let offsets = fleet.scenario.sites.iter().map(|site| OffsetRow {
            site_id: site.id,
            offset_percent: 0.75_f64.copysign(site.initial_soc_percent - 50.0),
        });
        traces.offsets = offsets.collect();
        let report = check_promises(&fleet.scenario, &traces);
        assert_verdict(&report, "balance_time", expected);
    }
}
