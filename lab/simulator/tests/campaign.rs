//! The quick, fixed part of the random fault campaign.

use nexbridge_scenario::{FaultAction, Scenario};
use nexbridge_simulator::campaign::{
    Campaign, CampaignSummary, generate_random_scenario, run_campaign,
};
use nexbridge_simulator::{Simulation, SimulationOptions};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Mutex;

const QUICK_SEEDS: RangeInclusive<u64> = 0..=39;

#[track_caller]
fn assert_seeds_pass(seeds: RangeInclusive<u64>) -> CampaignSummary {
    let failures = Mutex::new(Vec::new());
    let summary = run_campaign(Campaign::General, seeds, |seed, seed_failures| {
        let seed_failures = seed_failures.iter().map(|failure| (seed, failure.clone()));
        failures.lock().unwrap().extend(seed_failures);
        Ok(())
    });
    assert_eq!(failures.into_inner().unwrap(), []);
    summary.unwrap()
}

#[test]
fn quick_seeds_keep_every_invariant_and_every_promise() {
    let summary = assert_seeds_pass(QUICK_SEEDS);
    assert_eq!(summary.seed_count, 40);
    assert!(summary.audited_result_count > 40 * 100);
}

#[test]
fn ideal_inverters_without_counterflow_hand_over_within_the_tolerance() {
    for seed in [900_229, 900_489, 900_507] {
        assert_seeds_pass(seed..=seed);
    }
}

#[test]
fn sites_that_can_only_receive_stop_at_their_takeover() {
    for seed in [900_183, 901_060] {
        assert_seeds_pass(seed..=seed);
    }
}

#[test]
fn site_whose_lease_ends_before_the_first_result_of_a_new_term_is_covered_at_once() {
    assert_seeds_pass(700_302..=700_302);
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

#[test]
fn expired_setpoint_stays_expired_after_rollbacks_and_clock_steps() {
    let scenario = generate_random_scenario(Campaign::General, 5_301_464).unwrap();
    for seed in 5_301_464..5_301_496 {
        let options = SimulationOptions {
            seed,
            ..SimulationOptions::default()
        };
        let outcome = Simulation::new(&scenario, options).unwrap().finish();
        assert_eq!(outcome.violations, [""; 0], "seed {seed}");
    }
}
