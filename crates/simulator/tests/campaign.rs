//! The quick, fixed part of the random fault campaign.

use nexbridge_scenario::{FaultAction, Scenario};
use nexbridge_simulator::campaign::{generate_random_scenario, run_campaign};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Mutex;

const QUICK_SEEDS: RangeInclusive<u64> = 0..=39;

/// Rules that some seeds still break, with the accepted number of quick seeds for each. The defects
/// are listed in `docs/simulator.md`. Lower a limit when its defect is fixed, and never raise one.
const OPEN_RULES: [(&str, usize); 5] = [
    ("truthful_status", 5),
    ("power_tolerance", 4),
    ("metered_energy", 4),
    ("restart_counts_energy_once", 1),
    ("fair_share", 1),
];

#[test]
fn quick_seeds_keep_every_invariant_and_every_closed_rule() {
    let all_failures = Mutex::new(Vec::new());
    let summary = run_campaign(QUICK_SEEDS, |seed, failures| {
        all_failures.lock().unwrap().extend(
            failures
                .iter()
                .map(|failure| format!("{failure} (seed {seed})")),
        );
        Ok(())
    })
    .unwrap();
    assert_eq!(summary.seed_count, 40);
    assert!(summary.audited_result_count > 40 * 100);
    let mut failures = all_failures.into_inner().unwrap();
    for (rule, max_count) in OPEN_RULES {
        let matching: Vec<_> = failures
            .extract_if(.., |failure| failure.starts_with(rule))
            .collect();
        assert!(matching.len() <= max_count, "{matching:#?}");
    }
    assert_eq!(failures, [""; 0]);
}

#[test]
fn quick_seeds_draw_every_process_and_network_action() {
    use FaultAction::*;
    let faults = QUICK_SEEDS.flat_map(|seed| generate_random_scenario(seed).unwrap().faults);
    let actions: BTreeSet<_> = faults.map(|fault| fault.action).collect();
    let expected = [
        Kill,
        Pause,
        Partition,
        Wipe,
        Rollback,
        Loss,
        LossOutbound,
        ClockSkew,
        BatteryTrip,
    ];
    assert!(actions.is_superset(&expected.into()), "{actions:?}");
}

#[test]
fn a_saved_scenario_equals_the_generated_one() {
    let directory = tempfile::tempdir().unwrap();
    for seed in QUICK_SEEDS {
        let scenario = generate_random_scenario(seed).unwrap();
        scenario.save(directory.path()).unwrap();
        assert_eq!(
            Scenario::load(directory.path()).unwrap(),
            scenario,
            "seed {seed}"
        );
    }
}
