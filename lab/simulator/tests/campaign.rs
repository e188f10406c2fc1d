//! The quick, fixed part of the random fault campaign.

use nexbridge_scenario::{FaultAction, Scenario, check_promises};
use nexbridge_simulator::campaign::{Campaign, generate_random_scenario, run_campaign};
use nexbridge_simulator::{Simulation, SimulationOptions};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Mutex;

const QUICK_SEEDS: RangeInclusive<u64> = 0..=39;

/// P1 allows no swing at all. These bound the known miss, which `docs/promises.md` states.
const MAX_SWING_DURATION_S: f64 = 2.0;
const MAX_SWINGING_SEED_COUNT: usize = 3;

/// Whether the loss of a balancing flow can take over 3 s to become known everywhere: the links are slow,
/// or the first sign is a battery that does not follow. See `journal/leases.md`.
fn may_swing(scenario: &Scenario) -> bool {
    use FaultAction::*;
    let is_hidden = |action| [BatteryDerate, BatteryIgnore, BatterySilent].contains(&action);
    scenario.settings.round_trip_ms >= 200.0
        || scenario.faults.iter().any(|fault| is_hidden(fault.action))
}

#[track_caller]
fn assert_swings_are_short(seed: u64, failure: &str) {
    let scenario = generate_random_scenario(Campaign::General, seed).unwrap();
    assert!(may_swing(&scenario), "{failure} (seed {seed})");
    let options = SimulationOptions {
        seed,
        ..SimulationOptions::default()
    };
    let traces = Simulation::new(&scenario, options).unwrap().finish().traces;
    let report = check_promises(&scenario, &traces);
    for (start_s, end_s) in &report.find_rule("no_swing").unwrap().failing_periods_s {
        assert!(
            end_s - start_s <= MAX_SWING_DURATION_S,
            "seed {seed} swings from {start_s} s to {end_s} s"
        );
    }
}

#[test]
fn quick_seeds_keep_every_invariant_and_every_promise_except_for_short_swings() {
    let failures = Mutex::new(Vec::new());
    let summary = run_campaign(Campaign::General, QUICK_SEEDS, |seed, seed_failures| {
        let seed_failures = seed_failures.iter().map(|failure| (seed, failure.clone()));
        failures.lock().unwrap().extend(seed_failures);
        Ok(())
    })
    .unwrap();
    assert_eq!(summary.seed_count, 40);
    assert!(summary.audited_result_count > 40 * 100);
    let (swings, others): (Vec<_>, Vec<_>) = (failures.into_inner().unwrap().into_iter())
        .partition(|(_, failure)| failure.starts_with("no_swing:"));
    assert_eq!(others, []);
    assert!(swings.len() <= MAX_SWINGING_SEED_COUNT, "{swings:?}");
    for (seed, failure) in swings {
        assert_swings_are_short(seed, &failure);
    }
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
