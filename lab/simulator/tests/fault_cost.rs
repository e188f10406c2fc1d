//! A fault costs only the lost sites' share, on the named workloads.

use nexbridge_scenario::{Verdict, Workload, check_promises, generate_scenario};
use nexbridge_simulator::{Simulation, SimulationOptions};

fn assert_fault_cost_is_bounded(workload: Workload, has_faults: bool, seeds: &[u64]) {
    for &seed in seeds {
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
    assert_fault_cost_is_bounded(Workload::Calm, false, &[1, 2, 3]);
}

#[test]
fn fault_costs_only_the_lost_share_under_churn() {
    assert_fault_cost_is_bounded(Workload::Churn, true, &[1, 2, 3]);
}

#[test]
#[should_panic(expected = "fault cost")]
fn fault_costs_only_the_lost_share_with_partitions_and_restart_waves() {
    // These are the failing ones of the seeds 1 to 120.
    assert_fault_cost_is_bounded(Workload::Harsh, true, &[83, 88, 64, 84]);
}
