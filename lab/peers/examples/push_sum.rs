//! Runs a scenario on virtual time with textbook push-sum.

use clap::Parser;
use nexbridge_peers::push_sum::{PushSumOptions, simulate_push_sum};
use nexbridge_scenario::Scenario;

#[derive(Parser)]
struct Arguments {
    /// The scenario directory
    directory: std::path::PathBuf,
    #[command(flatten)]
    options: PushSumOptions,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let scenario = Scenario::load(&arguments.directory)?;
    let traces = simulate_push_sum(&scenario, &arguments.options)?;
    println!("{}", nexbridge_peers::format_summary(&scenario, &traces));
    Ok(())
}
