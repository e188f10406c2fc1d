//! `nexbridge scenario run`.

use nexbridge_runner::{
    HostOptions, RunOptions, report_error, report_traces, run_host_share, run_scenario,
};
use nexbridge_scenario::{Link, Scenario};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario directory
    directory: PathBuf,
    /// Receives the traces, the report, the logs and the fleet; an earlier run there is replaced
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    /// Seconds between the rows of a site in batteries.csv
    #[arg(long, value_name = "SECONDS", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    trace_interval: u32,
    /// Seconds from the launch until time 0, doubled if the fleet is not up by then [default: estimated]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..=3600))]
    startup_time: Option<u32>,
    /// Write the datagrams of a link, such as 3-17 or g0-5, to capture.pcap; may be repeated
    #[arg(long, value_name = "LINK", value_parser = parse_link)]
    capture: Vec<Link>,
    #[command(flatten, next_help_heading = "Runs on several hosts")]
    host: Option<HostArguments>,
}

#[derive(clap::Args)]
#[group(requires_all = ["hosts", "host_index", "start_at"], conflicts_with_all = ["capture", "startup_time"])]
struct HostArguments {
    /// Run one share of the fleet; lines are HOST or HOST:FIRST_PORT, with optional gateways such as g1; the operator's host is first
    #[arg(long, value_name = "FILE", required = false)]
    hosts: PathBuf,
    /// The index of this host in the hosts file, from 0
    #[arg(long, value_name = "INDEX", required = false)]
    host_index: usize,
    /// Time 0, in seconds since the Unix epoch on the clock of host 0
    #[arg(long, value_name = "UNIX_TIME", required = false)]
    start_at: f64,
    /// Derives all keys of the fleet, so use it for tests only [default: 0]
    #[arg(long)]
    seed: Option<u64>,
    /// Holds the fleet, the logs and the raw traces [default: the output directory]
    #[arg(long, value_name = "DIRECTORY")]
    work_directory: Option<PathBuf>,
}

fn parse_link(text: &str) -> anyhow::Result<Link> {
    let Some((a, b)) = text.split_once('-') else {
        anyhow::bail!("expected two node ids, such as 3-17");
    };
    Ok((a.parse()?, b.parse()?))
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let scenario = Scenario::load(&arguments.directory)?;
    let options = RunOptions {
        trace_interval_s: arguments.trace_interval,
        startup_time_s: arguments.startup_time,
        ..RunOptions::for_terminal(&arguments.output)?
    };
    let Some(host) = arguments.host else {
        return run_scenario(&scenario, &options, &arguments.capture)
            .map_or_else(report_error, |traces| {
                report_traces(&scenario, &traces, &options)
            });
    };
    let host_options = HostOptions {
        hosts_path: host.hosts,
        host_index: host.host_index,
        start_unix_s: host.start_at,
        key_seed: host.seed.unwrap_or(0),
        work_directory: host.work_directory.unwrap_or(arguments.output),
    };
    run_host_share(&scenario, &options, &host_options).map_or_else(report_error, |part_path| {
        println!(
            "wrote {}; `scenario check --merge` joins the parts",
            part_path.display()
        );
        Ok(ExitCode::SUCCESS)
    })
}
