//! Simulates a scenario, and prints how often its sites balance toward an accurate mean from ratio consensus.
//!
//! Usage: `mean_error SCENARIO_DIRECTORY SEED`. The scenario's report follows.

use anyhow::{Result, bail};
use nexbridge_scenario::{Scenario, check_promises};
use nexbridge_simulator::{MeanUse, Simulation, SimulationOptions};

/// Samples then fall on every phase of the epochs.
const SAMPLE_INTERVAL_S: f64 = 0.93;

fn main() -> Result<()> {
    let [_, scenario_path, seed] = &Vec::from_iter(std::env::args())[..] else {
        bail!("expected the arguments SCENARIO_DIRECTORY and SEED");
    };
    let scenario = Scenario::load(scenario_path.as_ref())?;
    let options = SimulationOptions {
        seed: seed.parse()?,
        is_parallel: true,
        ..SimulationOptions::default()
    };
    let mut simulation = Simulation::new(&scenario, options)?;
    let (mut mean_use, mut timeline) = (MeanUse::default(), Vec::new());
    for index in 0..(scenario.settings.duration_s / SAMPLE_INTERVAL_S) as u32 {
        let previous = mean_use;
        simulation.advance_to(f64::from(index) * SAMPLE_INTERVAL_S);
        simulation.sample_mean_use(&mut mean_use);
        let sample_count = (mean_use.sample_count - previous.sample_count).max(1);
        timeline.push(100 * (mean_use.accurate_count - previous.accurate_count) / sample_count);
    }
    let outcome = simulation.finish();
    println!(
        "Percent of the sites with an accurate ratio, every {SAMPLE_INTERVAL_S} s: {timeline:?}"
    );
    println!(
        "{:.1}% of the site-seconds: {mean_use:?}",
        mean_use.compute_accurate_percent()
    );
    println!("Broken invariants: {:?}", outcome.violations);
    println!("{}", check_promises(&scenario, &outcome.traces));
    Ok(())
}
