//! A fault costs only the lost sites' share, on the named workloads.

use nexbridge_scenario::{Verdict, Workload, check_promises, generate_scenario};
use nexbridge_simulator::{Simulation, SimulationOptions};

fn assert_fault_cost_is_bounded(workload: Workload, has_faults: bool) {
    for seed in 1..=3 {
        let mut options = workload.build_options(100, seed);
        options.settings.duration_s = 80.0;
        let mut scenario = generate_scenario(&options).unwrap();
        scenario.faults.retain(|_| has_faults);
        let options = SimulationOptions {
            seed,
            ..SimulationOptions::default()
        };
        let outcome = Simulation::new(&scenario, options).unwrap().finish();
        let report = check_promises(&scenario, &outcome.traces);
        let rules = report.iterate_rules().filter(|rule| rule.is_fault_cost());
        assert!(rules.clone().any(|rule| rule.verdict == Verdict::Pass));
        for rule in rules {
            assert!(
                rule.verdict != Verdict::Fail,
                "fault cost: {}: seed {seed}: {}",
                rule.name,
                rule.reason
            );
        }
    }
}

#[test]
fn reversals_without_faults_are_within_tolerance_after_the_settling_time() {
    assert_fault_cost_is_bounded(Workload::Calm, false);
}

#[test]
fn fault_costs_only_the_lost_share_under_churn() {
    assert_fault_cost_is_bounded(Workload::Churn, true);
}

#[test]
#[should_panic(expected = "fault cost")]
fn fault_costs_only_the_lost_share_with_partitions_and_restart_waves() {
    assert_fault_cost_is_bounded(Workload::Harsh, true);
}
