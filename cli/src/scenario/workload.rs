//! `nexbridge scenario workload`.

use super::generate::build_name_parser;
use super::simulate::parse_seeds;
use anyhow::{Result, ensure};
use nexbridge_scenario::check::TrackingFigures;
use nexbridge_scenario::{
    GeneratorOptions, InverterPopulation, SetpointPattern, TimerPopulation, Verdict, Workload,
    check_promises, generate_scenario, write_report,
};
use nexbridge_simulator::{Simulation, SimulationOptions, configure_threads};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;

/// Every run's rows stay in memory until they are pooled.
const MAX_SEED_COUNT: u64 = 10_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workloads to simulate, each on all seeds
    #[arg(required = true, value_name = "WORKLOAD", value_parser = build_name_parser::<Workload>())]
    workloads: Vec<Workload>,
    /// One run of 203 s per seed, such as 101-105
    #[arg(long, value_name = "SEEDS", value_parser = parse_seeds)]
    seeds: RangeInclusive<u64>,
    /// Number of sites
    #[arg(long, value_name = "N", default_value_t = GeneratorOptions::default().site_count)]
    sites: usize,
    /// As for `scenario generate`
    #[arg(long, value_name = "POPULATION", default_value_t, value_parser = build_name_parser::<InverterPopulation>())]
    inverters: InverterPopulation,
    /// As for `scenario generate`
    #[arg(long, value_name = "POPULATION", value_parser = build_name_parser::<TimerPopulation>())]
    timers: Option<TimerPopulation>,
    /// Give the gateways a grid meter
    #[arg(long)]
    grid_meter: bool,
    /// Keep each run's scenario and report in DIRECTORY/WORKLOAD-SEED
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
    /// The outcome does not depend on it [default: one per core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
}

struct SeedOutcome {
    figures: TrackingFigures,
    /// The names of the broken rules and invariants.
    failures: BTreeSet<String>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    ensure!(
        arguments.seeds.end() - arguments.seeds.start() < MAX_SEED_COUNT,
        "--seeds may span at most {MAX_SEED_COUNT} seeds"
    );
    configure_threads(arguments.threads.map(usize::from))?;
    let mut has_failure = false;
    for &workload in &arguments.workloads {
        let outcomes = simulate_seeds(&arguments, workload)?;
        has_failure |= outcomes.iter().any(|outcome| !outcome.failures.is_empty());
        print_pooled_figures(&arguments, workload, &outcomes);
    }
    Ok(ExitCode::from(u8::from(has_failure)))
}

/// One seed per thread saves the waits of a shared run, so only the remaining seeds share the threads.
fn simulate_seeds(arguments: &Arguments, workload: Workload) -> Result<Vec<SeedOutcome>> {
    let seeds: Vec<_> = arguments.seeds.clone().collect();
    let (shared_seeds, separate_seeds) = seeds.split_at(seeds.len() % rayon::current_num_threads());
    let mut outcomes: Vec<_> = (separate_seeds.par_iter().with_max_len(1))
        .map(|seed| simulate_seed(arguments, workload, *seed, false))
        .collect::<Result<_>>()?;
    for seed in shared_seeds {
        outcomes.push(simulate_seed(arguments, workload, *seed, true)?);
    }
    Ok(outcomes)
}

/// Prints the first violation of each broken rule and invariant.
fn simulate_seed(
    arguments: &Arguments,
    workload: Workload,
    seed: u64,
    is_parallel: bool,
) -> Result<SeedOutcome> {
    let mut scenario = generate_scenario(&GeneratorOptions {
        inverters: arguments.inverters,
        timers: (arguments.timers).unwrap_or(TimerPopulation::from_inverters(arguments.inverters)),
        ..workload.build_options(arguments.sites, seed)
    })?;
    scenario.settings.has_grid_meter = arguments.grid_meter;
    let directory = (arguments.output.as_ref()).map(|path| path.join(format!("{workload}-{seed}")));
    if let Some(directory) = &directory {
        scenario.save(directory)?;
    }
    let options = SimulationOptions {
        seed,
        is_parallel,
        ..SimulationOptions::default()
    };
    let outcome = Simulation::new(&scenario, options)?.finish();
    let report = match &directory {
        Some(directory) => write_report(&scenario, &outcome.traces, directory)?,
        None => check_promises(&scenario, &outcome.traces),
    };
    let broken_rules = (report.iterate_rules())
        .filter(|rule| rule.verdict == Verdict::Fail)
        .map(|rule| format!("{}: {}", rule.name, rule.reason));
    let mut failures = BTreeSet::new();
    for line in broken_rules.chain(outcome.violations) {
        let (name, _) = line.split_once(':').unwrap_or((&line, ""));
        if failures.insert(name.to_owned()) {
            println!("{workload}, seed {seed}: {line}");
        }
    }
    Ok(SeedOutcome {
        figures: report.figures.tracking,
        failures,
    })
}

fn print_pooled_figures(arguments: &Arguments, workload: Workload, outcomes: &[SeedOutcome]) {
    let mut figures = TrackingFigures::pool_runs(outcomes.iter().map(|outcome| &outcome.figures));
    // The one response of a constant command lasts until the run's last error, so it tells nothing.
    if workload.build_options(arguments.sites, 0).pattern == SetpointPattern::Constant {
        figures.response_time_s = None;
        figures.setpoint_outside_time_s = None;
        figures.unfinished_response_count = 0;
    }
    let mut seed_counts = BTreeMap::<_, usize>::new();
    for name in outcomes.iter().flat_map(|outcome| &outcome.failures) {
        *seed_counts.entry(name).or_default() += 1;
    }
    let run_count = outcomes.len();
    println!("\n{workload}: {} sites, {run_count} runs", arguments.sites);
    let failure_rows = (seed_counts.iter()).map(|(name, count)| {
        (
            format!("Broken: {name}"),
            format!("in {count} of {run_count} runs"),
        )
    });
    for (label, value) in figures.format_rows().into_iter().chain(failure_rows) {
        println!("{label:<40} {value}");
    }
    println!();
}
