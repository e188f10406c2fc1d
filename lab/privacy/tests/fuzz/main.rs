//! Feeds forged datagrams and a dishonest member's authenticated frames to nodes and their services.
//!
//! `NEXBRIDGE_FUZZ_SEEDS=FIRST..END` selects other seeds, for a longer run or to repeat a failure.

mod mutator;

use mutator::Mutator;
use nexbridge_privacy::testbed::{SITE_COUNT, Testbed};
use nexbridge_simulator::Ledger;
use nexbridge_types::Power;
use nexbridge_types::manifest::Finish;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;
use std::time::Duration;

const SETPOINT_PERIOD: Duration = Duration::from_secs(4);

fn start_fleet(seed: u64) -> Testbed<Mutator> {
    Testbed::new(seed, Finish::Gather, |_| {
        Mutator::new(ChaCha8Rng::seed_from_u64(!seed))
    })
}

/// Returns the number of changed frames.
fn run_hostile_fleet(seed: u64) -> usize {
    let mut fleet = start_fleet(seed);
    fleet.run_for(2 * SETPOINT_PERIOD);
    // Hostile epochs stop the rounds, and with them the services, so half of the runs have none.
    let mutator = &mut fleet.adversary;
    mutator.probabilities = [[0.0, 0.0, 0.005, 0.2], [0.02, 0.1, 0.3, 0.6]]
        .map(|choices| *choices.choose(&mut mutator.rng).unwrap());
    for _ in 0..10 {
        let rng = &mut fleet.adversary.rng;
        let power = Power(rng.random_range(-2_000_000..2_000_000));
        // A restart with an empty disk makes a site read the history that its neighbors relay.
        let (index, is_wiped) = (rng.random_range(0..3 * SITE_COUNT), rng.random());
        if index < SITE_COUNT {
            let disk = if is_wiped {
                Ledger::default()
            } else {
                fleet.hosts[index].disk.clone()
            };
            fleet.hosts[index] = fleet.start_host(index, disk);
        }
        fleet.submit_setpoint(power);
        fleet.run_for(SETPOINT_PERIOD);
    }
    for host in &fleet.hosts {
        host.disk.list_rows();
    }
    fleet.adversary.mutation_count
}

#[test]
fn hostile_frames_cause_no_panic_and_no_write_beyond_a_rating() {
    let seeds = std::env::var("NEXBRIDGE_FUZZ_SEEDS").unwrap_or("0..24".to_owned());
    let (first, end) = seeds.split_once("..").expect("the seeds are FIRST..END");
    let outcomes: Vec<_> = (first.parse::<u64>().unwrap()..end.parse().unwrap())
        .into_par_iter()
        .map(|seed| std::panic::catch_unwind(|| run_hostile_fleet(seed)).map_err(|_| seed))
        .collect();
    let failed_seeds: Vec<_> = outcomes
        .iter()
        .filter_map(|outcome| outcome.err())
        .collect();
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} panic");
    let mutation_count: usize = outcomes.into_iter().flatten().sum();
    println!("{mutation_count} frames were changed");
    assert!(mutation_count > 0);
}

/// Shows that the proxy's frames are accepted, so that the changed ones reach the decoders.
#[test]
fn fleet_dispatches_and_settles_through_the_proxy() {
    let mut fleet = start_fleet(0);
    fleet.run_for(2 * SETPOINT_PERIOD);
    fleet.submit_setpoint(Power(3_900_000));
    fleet.run_for(3 * SETPOINT_PERIOD);
    let error_w = fleet.get_total_power().0 - 3_900_000;
    assert!(error_w.abs() < 39_000, "the error is {error_w} W");
    assert!(fleet.hosts[0].disk.is_complete(2));
}
