//! The quick, fixed part of the random fault campaign.

use nexbridge_scenario::{FaultAction, Scenario};
use nexbridge_simulator::campaign::{Campaign, generate_random_scenario, run_campaign};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Mutex;

const QUICK_SEEDS: RangeInclusive<u64> = 0..=39;

/// Whether the loss of a balancing flow can take over 3 s to become known everywhere: the links are slow,
/// or the first sign is a battery that does not follow. See `journal/leases.md`.
fn may_swing(scenario: &Scenario) -> bool {
    use FaultAction::*;
    let is_hidden = |action| [BatteryDerate, BatteryIgnore, BatterySilent].contains(&action);
    scenario.settings.round_trip_ms >= 200.0
        || scenario.faults.iter().any(|fault| is_hidden(fault.action))
}

#[test]
fn quick_seeds_keep_every_invariant_and_every_promise() {
    let all_failures = Mutex::new(Vec::new());
    let summary = run_campaign(Campaign::General, QUICK_SEEDS, |seed, failures| {
        let may_swing = may_swing(&generate_random_scenario(Campaign::General, seed)?);
        let unexpected =
            (failures.iter()).filter(|failure| !(may_swing && failure.starts_with("no_swing:")));
        (all_failures.lock().unwrap())
            .extend(unexpected.map(|failure| format!("{failure} (seed {seed})")));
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
