//! The quick, fixed part of the random fault campaign.

use nexbridge_scenario::{FaultAction, Scenario};
use nexbridge_simulator::campaign::{Campaign, generate_random_scenario, run_campaign};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Mutex;

const QUICK_SEEDS: RangeInclusive<u64> = 0..=39;

#[test]
fn quick_seeds_keep_every_invariant_and_every_promise() {
    let all_failures = Mutex::new(Vec::new());
    let summary = run_campaign(Campaign::General, QUICK_SEEDS, |seed, failures| {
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
    assert_eq!(all_failures.into_inner().unwrap(), [""; 0]);
}

#[test]
fn quick_seeds_draw_every_process_and_network_action() {
    use FaultAction::*;
    let faults = QUICK_SEEDS.flat_map(|seed| {
        generate_random_scenario(Campaign::General, seed)
            .unwrap()
            .faults
    });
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
        let scenario = generate_random_scenario(Campaign::General, seed).unwrap();
        scenario.save(directory.path()).unwrap();
        assert_eq!(
            Scenario::load(directory.path()).unwrap(),
            scenario,
            "seed {seed}"
        );
    }
}
