//! Runs a scenario in real time with a central dispatcher over Mosquitto. Needs root.

use clap::Parser;
use nexbridge_peers::central::{CentralOptions, run_central_dispatcher};
use nexbridge_scenario::Scenario;

#[derive(Parser)]
struct Arguments {
    /// The scenario directory
    directory: std::path::PathBuf,
    #[command(flatten)]
    options: CentralOptions,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let scenario = Scenario::load(&arguments.directory)?;
    let traces = run_central_dispatcher(&scenario, &arguments.options)?;
    println!("{}", nexbridge_peers::format_summary(&scenario, &traces));
    Ok(())
}
