//! `nexbridge privacy`: the audit of the privacy bounds, and the decoder of a site's capture.

use anyhow::{Context, Result};
use nexbridge_privacy::{
    AuditPlan, HostileReport, OutlierReport, Report, Shard, ShardIndex, decode_capture, write_plot,
};
use nexbridge_types::NodeId;
use nexbridge_types::manifest::Finish;
use serde::Serialize;
use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Attack simulated link traffic, and compare each estimator's error with its bound
    Audit(AuditArguments),
    /// Print a file written by `site --capture` as one JSON object per datagram
    Decode {
        file: PathBuf,
        /// Print only the link to this neighbor
        #[arg(long, value_name = "ID")]
        peer: Option<NodeId>,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Observer {
    /// A wiretap, and a neighbor that holds one link's key, in fleets of 8 to 16 sites
    Link,
    /// Any member, on unbalanced sites that join a fleet of 1,000. It uses only --sites, --cap and --seed
    Member,
    /// Any member, from the powers of the smallest reported zones. It uses only --sites and --seed
    Zones,
    /// A neighbor that sends hostile frames, in both modes. It uses only --seed
    Hostile,
}

#[derive(clap::Args)]
struct AuditArguments {
    /// Whose knowledge to measure
    #[arg(long, value_enum, default_value_t = Observer::Link)]
    observer: Observer,
    /// Observed sites. With fewer than 1,000, chance may break a bound
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(60..=20_000))]
    sites: u32,
    /// Simulated seconds of traffic. The stated bounds are for 86400
    #[arg(long, value_name = "SECONDS", default_value_t = 3630, value_parser = clap::value_parser!(u32).range(30..=604_800))]
    duration: u32,
    /// Length of the fleets' settlement interval
    #[arg(long, value_name = "SECONDS", default_value_t = 300, value_parser = clap::value_parser!(u32).range(15..=3600))]
    settlement_interval: u32,
    /// Link each site to 2 others instead of 4 to 8
    #[arg(long)]
    cycle: bool,
    /// Give one site in five 4 MWh and the others 0.5 MWh
    #[arg(long)]
    skewed: bool,
    /// Run the fleets with finish = "diffuse"
    #[arg(long)]
    diffuse: bool,
    /// With --observer member, give the fleets a cap on circulating power
    #[arg(long)]
    cap: bool,
    /// Determines the fleets, their faults and their masks
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Receives report.json and errors.svg, or the shard file
    #[arg(long, value_name = "DIRECTORY", default_value = "privacy-audit")]
    output: PathBuf,
    /// By default one per core
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
    /// Simulate only this part of the fleets, such as 0/4, and write a shard file for --merge
    #[arg(long, value_name = "INDEX/COUNT")]
    shard: Option<ShardIndex>,
    /// Score the shard files of one audit instead of simulating
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["observer", "sites", "duration", "settlement_interval", "cycle", "skewed", "diffuse", "cap", "seed", "shard"])]
    merge: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments.command {
        Command::Audit(arguments) => run_audit(arguments),
        Command::Decode { file, peer } => {
            for datagram in decode_capture(&file, peer.map(|id| id.to_string()))? {
                println!("{}", datagram?);
            }
            Ok(ExitCode::SUCCESS)
        }
    }
}

fn run_audit(arguments: AuditArguments) -> Result<ExitCode> {
    let output_directory = &arguments.output;
    nexbridge_simulator::configure_threads(arguments.threads)?;
    fs::create_dir_all(output_directory)
        .with_context(|| format!("cannot create {}", output_directory.display()))?;
    match arguments.observer {
        Observer::Link => audit_links(&arguments),
        Observer::Member => {
            let report =
                OutlierReport::measure(arguments.sites as usize, arguments.cap, arguments.seed)?;
            write_report(&report, output_directory)?;
            Ok(print_verdict(&report.list_failures()))
        }
        Observer::Zones => {
            let report =
                nexbridge_privacy::ZoneReport::measure(arguments.sites as usize, arguments.seed)?;
            write_report(&report, output_directory)?;
            Ok(print_verdict(&report.list_failures()))
        }
        Observer::Hostile => {
            let report = HostileReport::measure(arguments.seed);
            write_report(&report, output_directory)?;
            Ok(print_verdict(&report.list_failures()))
        }
    }
}

fn write_report(report: &(impl Display + Serialize), output_directory: &Path) -> Result<()> {
    println!("{report}");
    let path = output_directory.join("report.json");
    fs::write(&path, serde_json::to_vec_pretty(report)?)
        .with_context(|| format!("cannot write {}", path.display()))?;
    println!("Wrote {}", path.display());
    Ok(())
}

fn print_verdict(failures: &[String]) -> ExitCode {
    for failure in failures {
        println!("FAIL: {failure}");
    }
    if failures.is_empty() {
        println!("PASS: every bound holds, and the observers break the control");
    }
    ExitCode::from(u8::from(!failures.is_empty()))
}

fn audit_links(arguments: &AuditArguments) -> Result<ExitCode> {
    let output_directory = &arguments.output;
    let merged = (!arguments.merge.is_empty())
        .then(|| Shard::merge_files(&arguments.merge))
        .transpose()?;
    let plan = AuditPlan {
        site_count: arguments.sites as usize,
        duration_s: arguments.duration,
        seed: arguments.seed,
        settlement_interval_s: arguments.settlement_interval,
        is_cycle: arguments.cycle,
        is_skewed: arguments.skewed,
        finish: if arguments.diffuse {
            Finish::Diffuse
        } else {
            Finish::Gather
        },
    };
    let shard = match merged {
        Some(shard) => shard,
        None => {
            eprintln!(
                "Simulating {} s of traffic for {} sites, and a control without masks, which must break the bounds",
                plan.duration_s, plan.site_count
            );
            Shard::simulate(&plan, arguments.shard.unwrap_or(ShardIndex::WHOLE))?
        }
    };
    if let Some(ShardIndex { index, .. }) = arguments.shard {
        let path = output_directory.join(format!("{index}.shard"));
        shard.save(&path)?;
        println!("Wrote {}", path.display());
        return Ok(ExitCode::SUCCESS);
    }
    let report = Report::from_shard(shard)?;
    write_report(&report, output_directory)?;
    let plot_path = output_directory.join("errors.svg");
    write_plot(&report, &plot_path)?;
    println!("Wrote {}", plot_path.display());
    if let Some(shortfall) = report.plan.describe_shortfall() {
        println!("{shortfall}");
    }
    Ok(print_verdict(&report.list_failures()))
}
