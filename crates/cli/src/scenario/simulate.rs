//! `nexbridge scenario simulate`.

use nexbridge_scenario::Scenario;
use nexbridge_simulator::{Simulation, SimulationOptions};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario directory
    directory: PathBuf,
    /// The directory for the traces and the report
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    /// Determines keys, masks, clocks, loss and delays
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let scenario = Scenario::load(&arguments.directory)?;
    let options = SimulationOptions {
        seed: arguments.seed,
        is_parallel: scenario.sites.len() >= 256,
        ..SimulationOptions::default()
    };
    let outcome = Simulation::new(&scenario, options)?.finish();
    outcome.traces.save(&arguments.output)?;
    println!("{:?}", outcome.counters);
    Ok(ExitCode::SUCCESS)
}
