//! Every rule passes on the traces of an ideal fleet, and fails on a planted defect.

mod allowances;
mod balance;
mod circulation;
mod dispatch;
mod fault_cost;
mod ideal_fleet;
mod ideal_ledgers;
mod settlement;
mod tracking;
mod zones;

use ideal_fleet::{IdealFleet, build_fault};
use nexbridge_scenario::{FaultAction, Report, Traces, Verdict, check_promises, write_report};

#[track_caller]
fn assert_verdict(report: &Report, rule_name: &str, expected: Verdict) {
    let rule = report.find_rule(rule_name).expect("the rule exists");
    assert_eq!(rule.verdict, expected, "{rule:#?}\n{report}");
}

/// Asserts that `rule_name` passes on the fleet's traces, and fails after `plant_defect`.
#[track_caller]
fn assert_detected(fleet: &IdealFleet, rule_name: &str, plant_defect: impl FnOnce(&mut Traces)) {
    let mut traces = fleet.simulate();
    let report = check_promises(&fleet.scenario, &traces);
    assert!(!report.has_failure(), "{report}");
    assert_verdict(&report, rule_name, Verdict::Pass);
    plant_defect(&mut traces);
    let report = check_promises(&fleet.scenario, &traces);
    assert_verdict(&report, rule_name, Verdict::Fail);
    assert!(report.has_failure());
}

#[test]
fn default_scenario_exercises_three_promises() {
    let report = IdealFleet::new().check();
    let verdicts: Vec<_> = report
        .promises
        .iter()
        .map(|promise| promise.verdict)
        .collect();
    use Verdict::{NotApplicable, Pass};
    assert_eq!(
        verdicts,
        [Pass, Pass, Pass, NotApplicable, NotApplicable],
        "{report}"
    );
}

#[test]
fn empty_traces_pass_nothing() {
    let report = check_promises(&IdealFleet::new().scenario, &Traces::default());
    assert!(report.has_failure());
    assert!(
        report
            .promises
            .iter()
            .all(|promise| promise.verdict != Verdict::Pass),
        "{report}"
    );
}

#[test]
fn incomplete_traces_fail() {
    let fleet = IdealFleet::with_fault(build_fault(FaultAction::Kill, 0..2, 12.0, 15.0));
    let defects: [fn(&mut Traces); 7] = [
        |traces| _ = traces.power.drain(1000..1020),
        |traces| traces.power.truncate(6000),
        |traces| _ = traces.batteries.remove(100),
        |traces| traces.batteries.retain(|row| row.time_s < 50.0),
        |traces| _ = traces.setpoints.remove(3),
        |traces| traces.faults.clear(),
        |traces| traces.gateway_links.clear(),
    ];
    for plant_defect in defects {
        assert_detected(&fleet, "complete_traces", plant_defect);
    }
}

#[test]
fn thinned_battery_rows_suffice() {
    let fleet = IdealFleet::with_fault(build_fault(FaultAction::Kill, 0..2, 12.0, 5.0));
    let mut traces = fleet.simulate();
    traces.batteries.retain(|row| row.time_s % 30.0 == 0.0);
    let report = check_promises(&fleet.scenario, &traces);
    assert!(!report.has_failure(), "{report}");
    assert_verdict(&report, "metered_energy", Verdict::Pass);
}

#[test]
fn run_figures_fail_their_rules() {
    let fleet = IdealFleet::new();
    assert_detected(&fleet, "battery_limits", |traces| {
        traces.figures.limit_violation_count = Some(1)
    });
    assert_detected(&fleet, "no_unexpected_exit", |traces| {
        traces.figures.unexpected_exit_count = Some(1)
    });
    let mut traces = fleet.simulate();
    traces.figures.audited_result_count = Some(100);
    assert_verdict(
        &check_promises(&fleet.scenario, &traces),
        "mass_conservation",
        Verdict::Pass,
    );
    traces.figures.wrong_result_count = Some(1);
    assert_verdict(
        &check_promises(&fleet.scenario, &traces),
        "mass_conservation",
        Verdict::Fail,
    );
}

#[test]
fn output_directory_round_trips_and_holds_the_report() {
    let fleet = IdealFleet::with_fault(build_fault(FaultAction::Partition, 0..5, 12.0, 15.0));
    let mut traces = fleet.simulate();
    traces.figures.other.insert("<script>".to_owned(), 1.0);
    let directory = tempfile::tempdir().unwrap();
    traces.save(directory.path()).unwrap();
    assert!(Traces::load(directory.path(), &fleet.scenario).unwrap() == traces);

    write_report(&fleet.scenario, &traces, directory.path()).unwrap();
    let read_file = |name| std::fs::read_to_string(directory.path().join(name)).unwrap();
    let report: serde_json::Value = serde_json::from_str(&read_file("report.json")).unwrap();
    assert_eq!(report["promises"][0]["verdict"], "pass");
    assert_eq!(report["figures"]["response_time_s"]["count"], 7);
    assert_eq!(report["figures"]["setpoints"][2]["time_s"], 20.0);
    let page = read_file("report.html");
    assert_eq!(page.matches("<svg").count(), 2);
    assert!(page.contains("&lt;script&gt;") && !page.contains("<script") && !page.contains("NaN"));
}
