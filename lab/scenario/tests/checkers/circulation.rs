//! The cap on circulating power.

use super::*;
use nexbridge_scenario::LimitRow;
use nexbridge_types::Power;

const RULE_NAME: &str = "circulation_cap";
const CAP_W: i64 = 100_000;

/// Returns the verdict if 1% more than `CAP_W` circulates for 10 ms at `time_s`, and 1% less at all other times.
fn judge_excess(
    fleet: &IdealFleet,
    limits: &[(f64, Option<i64>)],
    delivered_s: f64,
    time_s: f64,
) -> Verdict {
    let mut traces = fleet.simulate();
    traces.limits = Vec::from_iter(limits.iter().map(|&(time_s, cap_w)| LimitRow {
        time_s,
        circulating: cap_w.map(Power),
    }));
    for row in &mut traces.status {
        row.delivered_limit_w = (row.time_s >= delivered_s).then_some(CAP_W);
    }
    for row in &mut traces.power {
        let share = if (row.time_s - time_s).abs() < 1e-3 {
            1.01
        } else {
            0.99
        };
        row.gross_power_w = Some(row.total_power_w.abs() + 2.0 * share * CAP_W as f64);
    }
    let report = check_promises(&fleet.scenario, &traces);
    report.find_rule(RULE_NAME).unwrap().verdict
}

#[test]
fn cap_binds_from_its_deadline_or_its_delivery_until_it_is_raised() {
    let mut fleet = IdealFleet::new();
    fleet.set_commands(&[(0.0, 500_000)]);
    let limits = [(10.0, Some(CAP_W)), (40.0, Some(2 * CAP_W))];
    for (delivered_s, time_s, expected) in [
        (f64::INFINITY, 12.9, Verdict::Pass),
        (f64::INFINITY, 13.1, Verdict::Fail),
        (11.0, 11.5, Verdict::Fail),
        (11.0, 39.9, Verdict::Fail),
        (11.0, 40.1, Verdict::Pass),
    ] {
        let verdict = judge_excess(&fleet, &limits, delivered_s, time_s);
        assert_eq!(
            verdict, expected,
            "at {time_s} s, delivered at {delivered_s} s"
        );
    }
    assert_eq!(judge_excess(&fleet, &[], 0.0, 5.0), Verdict::NotApplicable);
}

#[test]
fn only_a_reversal_of_the_command_suspends_the_cap_and_a_fault_does_not() {
    let mut fleet = IdealFleet::with_fault(build_fault(FaultAction::Partition, 0..5, 45.0, 15.0));
    fleet.set_commands(&[(0.0, 500_000), (10.0, -500_000), (20.0, 0), (30.0, 500_000)]);
    for (time_s, expected) in [
        (10.1, Verdict::Pass),
        (11.1, Verdict::Fail),
        (20.1, Verdict::Fail),
        (30.1, Verdict::Fail),
        (46.0, Verdict::Fail),
    ] {
        let verdict = judge_excess(&fleet, &[(0.0, Some(CAP_W))], f64::INFINITY, time_s);
        assert_eq!(verdict, expected, "at {time_s} s");
    }
}

fn set_caps(traces: &mut Traces, caps_w: [(f64, Option<i64>); 2]) {
    let rows = caps_w.map(|(time_s, cap_w)| LimitRow {
        time_s,
        circulating: cap_w.map(Power),
    });
    traces.limits = rows.into();
}

#[test]
fn only_a_cap_that_cuts_flows_excuses_a_swing_and_only_until_it_must_bind() {
    let mut fleet = IdealFleet::new();
    fleet.set_commands(&[(0.0, 500)]);
    for (cap_w, time_s, expected) in [
        (0, 17.0, Verdict::Pass),
        (0, 19.0, Verdict::Fail),
        (1_000_000_000, 17.0, Verdict::Fail),
        (3_000_000_000, 17.0, Verdict::Fail),
    ] {
        let mut traces = fleet.simulate();
        set_caps(
            &mut traces,
            [(0.0, Some(2_000_000_000)), (15.0, Some(cap_w))],
        );
        traces.power[(time_s * 100.0) as usize].total_power_w = 2e6;
        assert_verdict(
            &check_promises(&fleet.scenario, &traces),
            "no_swing",
            expected,
        );
    }
}

#[test]
fn island_must_balance_once_it_has_heard_the_end_of_a_cap() {
    let mut fleet = IdealFleet::with_fault(build_fault(FaultAction::Partition, 0..5, 25.0, 100.0));
    fleet.scenario.settings.duration_s = 120.0;
    for (cleared_s, expected) in [(5.0, Verdict::Fail), (20.0, Verdict::Pass)] {
        let mut traces = fleet.simulate();
        set_caps(&mut traces, [(0.0, Some(2_000_000_000)), (cleared_s, None)]);
        for row in (traces.batteries.iter_mut()).filter(|row| row.time_s >= 25.0) {
            row.soc_percent = if row.site_id.0 == 0 { 52.8 } else { 50.0 };
        }
        assert_verdict(
            &check_promises(&fleet.scenario, &traces),
            "balance_time",
            expected,
        );
    }
}
