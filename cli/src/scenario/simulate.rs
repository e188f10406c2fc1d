//! `nexbridge scenario simulate`.

use anyhow::{Context, Result, ensure};
use nexbridge_scenario::{Scenario, write_report};
use nexbridge_simulator::campaign::{Campaign, generate_random_scenario, run_fault_cost_campaign};
use nexbridge_simulator::{Simulation, SimulationOptions, configure_threads};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// By default, `batteries.csv` is thinned to about this many rows.
const MAX_BATTERY_ROW_COUNT: f64 = 1e7;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario directory
    #[arg(required_unless_present = "random_faults", requires = "output")]
    directory: Option<PathBuf>,
    /// The directory for the traces and the report; with --random-faults, for the scenarios that fail
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
    /// Determines keys, masks, clocks, loss and delays
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Instead of a directory, simulate one random small fleet with random faults per seed, such as 0-9999
    #[arg(long, value_name = "SEEDS", value_parser = parse_seeds, conflicts_with_all = ["directory", "seed", "trace_interval"])]
    random_faults: Option<RangeInclusive<u64>>,
    /// With --random-faults: aim the faults at clearings and disks, change the prices, and check P3 and P4
    #[arg(long, requires = "random_faults")]
    settlement: bool,
    /// With --settlement, use intervals of 45 and 60 s instead of 10 and 20 s, so that clearings take longer
    #[arg(long, requires = "settlement")]
    long_intervals: bool,
    /// With --settlement, give the fleets inlets, as large ones have
    #[arg(long, requires = "settlement", conflicts_with = "long_intervals")]
    inlets: bool,
    /// With --random-faults, draw fleets of 2,500 to 4,000 sites
    #[arg(long, requires = "random_faults", conflicts_with = "settlement")]
    large_fleets: bool,
    /// With --random-faults, run the fleets with finish = "diffuse"
    #[arg(long, requires = "random_faults", conflicts_with_all = ["settlement", "large_fleets", "inverters", "commands"])]
    diffuse: bool,
    /// With --random-faults, give the fleets imperfect inverters
    #[arg(long, requires = "random_faults", conflicts_with_all = ["settlement", "large_fleets"])]
    inverters: bool,
    /// With --inverters, give them timers that count whole seconds or are late
    #[arg(long, requires = "inverters")]
    inexact_timers: bool,
    /// With --random-faults, also list and save the seeds that break only the bound on a fault's cost
    #[arg(long, requires = "random_faults")]
    list_fault_cost: bool,
    /// With --random-faults, give stops, releases, setpoints and schedules from many clients, change keys, and set clocks wrong
    #[arg(long, requires = "random_faults", conflicts_with_all = ["settlement", "large_fleets", "inverters", "output"])]
    commands: bool,
    /// With --random-faults, set, lower, raise and clear a cap on circulating power, with ideal or imperfect inverters
    #[arg(long, requires = "random_faults", conflicts_with_all = ["settlement", "large_fleets", "inverters", "commands"])]
    limits: bool,
    /// With --random-faults, with or without --settlement, move links in revisions of the manifest
    #[arg(long, requires = "random_faults", conflicts_with_all = ["long_intervals", "inlets", "large_fleets", "diffuse", "inverters", "commands", "limits"])]
    relinks: bool,
    /// With --random-faults, draw nested zones, and lower, raise and clear their limits
    #[arg(long, requires = "random_faults", conflicts_with_all = ["settlement", "large_fleets", "inverters", "commands", "limits", "diffuse", "relinks"])]
    zones: bool,
    /// With --random-faults, run a schedule whose steps meet the faults, with the setpoints as offsets
    #[arg(long, requires = "random_faults", conflicts_with_all = ["settlement", "large_fleets", "inverters", "commands", "limits", "diffuse", "relinks", "zones"])]
    schedule: bool,
    /// The outcome does not depend on it [default: one per core]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    /// Time between the rows of batteries.csv [default: 1, or more above 10 million rows]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    trace_interval: Option<u64>,
}

pub(super) fn parse_seeds(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let [first, last] = [first, last].map(|seed| {
        seed.trim()
            .parse::<u64>()
            .context("expected a seed or a range such as 0-9999")
    });
    let seeds = first?..=last?;
    ensure!(!seeds.is_empty(), "the first seed exceeds the last");
    Ok(seeds)
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    configure_threads(arguments.threads.map(usize::from))?;
    // Every simulated node logs each stop and revision.
    if (arguments.commands || arguments.relinks) && std::env::var_os("NEXBRIDGE_LOG").is_none() {
        log::set_max_level(log::LevelFilter::Error);
    }
    let campaign = if arguments.long_intervals {
        Campaign::LongSettlement
    } else if arguments.inlets {
        Campaign::Inlets
    } else if arguments.relinks && arguments.settlement {
        Campaign::SettlementRelinks
    } else if arguments.relinks {
        Campaign::Relinks
    } else if arguments.settlement {
        Campaign::Settlement
    } else if arguments.inexact_timers {
        Campaign::Timers
    } else if arguments.commands {
        Campaign::Commands
    } else if arguments.zones {
        Campaign::Zones
    } else if arguments.schedule {
        Campaign::Schedule
    } else if arguments.limits {
        Campaign::Limits
    } else if arguments.inverters {
        Campaign::Inverters
    } else if arguments.diffuse {
        Campaign::Diffuse
    } else if arguments.large_fleets {
        Campaign::Large
    } else {
        Campaign::General
    };
    let has_failure = match (
        &arguments.random_faults,
        &arguments.directory,
        &arguments.output,
    ) {
        (Some(seeds), ..) => simulate_seeds(&arguments, campaign, seeds.clone())?,
        (None, Some(directory), Some(output)) => simulate_directory(&arguments, directory, output)?,
        _ => unreachable!("clap requires a directory and an output"),
    };
    Ok(ExitCode::from(u8::from(has_failure)))
}

fn simulate_directory(arguments: &Arguments, directory: &Path, output: &Path) -> Result<bool> {
    let scenario = Scenario::load(directory)?;
    std::fs::create_dir_all(output)
        .with_context(|| format!("cannot create {}", output.display()))?;
    ensure!(
        output.canonicalize()? != directory.canonicalize()?,
        "--output {} is the scenario directory, whose setpoints.csv and faults.csv it would replace",
        output.display()
    );
    let duration_s = scenario.settings.duration_s;
    let thinned_interval_s =
        (scenario.sites.len() as f64 * duration_s / MAX_BATTERY_ROW_COUNT).ceil() as u64;
    let options = SimulationOptions {
        seed: arguments.seed,
        is_parallel: true,
        battery_trace_interval_s: arguments.trace_interval.unwrap_or(thinned_interval_s),
        ..SimulationOptions::default()
    };
    let started_at = Instant::now();
    let mut simulation = Simulation::new(&scenario, options)?;
    let mut progress_at = started_at + PROGRESS_INTERVAL;
    for time_s in 0..duration_s as u64 {
        simulation.advance_to(time_s as f64);
        if Instant::now() >= progress_at {
            progress_at = Instant::now() + PROGRESS_INTERVAL;
            log::info!("simulated {time_s} of {duration_s} s");
        }
    }
    let outcome = simulation.finish();
    let elapsed_s = started_at.elapsed().as_secs_f64();
    let (saved, report) = rayon::join(
        || outcome.traces.save(output),
        || write_report(&scenario, &outcome.traces, output),
    );
    let report = saved.and(report)?;
    println!("{report}\n");
    for violation in &outcome.violations {
        println!("Broken invariant {violation}");
    }
    println!(
        "Simulated {duration_s} s and {} datagrams with seed {} in {elapsed_s:.1} s\nReport: {}",
        outcome.traffic.datagram_count,
        arguments.seed,
        output.join("report.html").display()
    );
    Ok(report.has_failure() || !outcome.violations.is_empty())
}

fn simulate_seeds(
    arguments: &Arguments,
    campaign: Campaign,
    seeds: RangeInclusive<u64>,
) -> Result<bool> {
    let output = arguments.output.as_deref();
    let summary = run_fault_cost_campaign(
        campaign,
        seeds,
        arguments.list_fault_cost,
        |seed, failures| {
            let lines: Vec<_> = failures
                .iter()
                .map(|failure| format!("seed {seed}: {failure}"))
                .collect();
            println!("{}", lines.join("\n"));
            if let Some(output) = output {
                generate_random_scenario(campaign, seed)?
                    .save(&output.join(format!("seed-{seed}")))?;
            }
            Ok(())
        },
    )?;
    if campaign == Campaign::Commands {
        println!(
            "{} of {} seeds failed; {} faults, {} commands",
            summary.failed_seed_count,
            summary.seed_count,
            summary.fault_count,
            summary.command_count
        );
        return Ok(summary.failed_seed_count > 0);
    }
    println!(
        "False alarms of a lie in {} seeds; {} sites named, {} suspended, {} links cut",
        summary.false_alarm_seed_count,
        summary.named_site_count,
        summary.suspended_site_count,
        summary.cut_link_count
    );
    println!(
        "{} of {} seeds broke the bound on a fault's cost; the next line counts the other rules",
        summary.fault_cost_seed_count, summary.seed_count
    );
    println!(
        "{} of {} seeds failed; {} faults, {} epoch results audited",
        summary.failed_seed_count,
        summary.seed_count,
        summary.fault_count,
        summary.audited_result_count
    );
    match output.filter(|_| summary.failed_seed_count > 0) {
        Some(output) => println!(
            "Reproduce one with: nexbridge scenario simulate {} --seed S --output DIRECTORY",
            output.join("seed-S").display()
        ),
        None if summary.failed_seed_count > 0 => {
            println!("Add --output DIRECTORY to save their scenarios")
        }
        None => {}
    }
    Ok(summary.failed_seed_count + summary.fault_cost_seed_count > 0)
}
