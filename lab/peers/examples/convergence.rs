//! Counts the exchanges that uniform and non-backtracking mixing need on a scenario's mesh.

use clap::Parser;
use nexbridge_peers::convergence::{MAX_EXCHANGE_COUNT, count_exchanges, extract_remaining_mesh};
use nexbridge_peers::mixing::MixingRule;
use nexbridge_scenario::Scenario;

#[derive(Parser)]
struct Arguments {
    /// The scenario directory; the sites of its first kill, pause or partition are removed
    directory: std::path::PathBuf,
    /// Bound on the error of every site's estimate
    #[arg(long, default_value_t = 1.0)]
    error_percent: f64,
    /// Number of runs per rule
    #[arg(long, default_value_t = 5)]
    seed_count: u64,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let mesh = extract_remaining_mesh(&Scenario::load(&arguments.directory)?);
    println!("{} sites, {} links", mesh.sites.len(), mesh.links.len());
    for rule in [MixingRule::Uniform, MixingRule::NonBacktracking] {
        let counts = (0..arguments.seed_count).map(|seed| {
            count_exchanges(&mesh, rule, arguments.error_percent / 100.0, seed)
                .map_or(format!(">{MAX_EXCHANGE_COUNT}"), |count| count.to_string())
        });
        println!("{rule:?}: {}", counts.collect::<Vec<_>>().join(" "));
    }
    Ok(())
}
