//! `nexbridge demo`.

use nexbridge_runner::{
    Interrupted, RunOptions, choose_site_count, choose_temporary_directory, report_error,
    report_traces, run_scenario,
};
use nexbridge_scenario::{GeneratorOptions, generate_scenario};
use std::path::PathBuf;
use std::process::ExitCode;

/// Longer runs thin `batteries.csv` to this many rows per site.
const MAX_BATTERY_ROW_COUNT: f64 = 600.0;

#[derive(clap::Args)]
pub struct Arguments {
    /// Number of site processes [default: what this machine can run, at most 4000]
    #[arg(long, value_name = "N")]
    sites: Option<usize>,
    /// Seconds of setpoints; Ctrl-C ends the demo earlier
    #[arg(long, value_name = "SECONDS", default_value_t = 70.0)]
    duration: f64,
    /// Keep the traces, the report, the logs and the ledgers in this directory
    #[arg(long, value_name = "DIRECTORY")]
    output: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut generator = GeneratorOptions {
        site_count: arguments.sites.map_or_else(choose_site_count, Ok)?,
        ..GeneratorOptions::default()
    };
    generator.settings.duration_s = arguments.duration;
    let scenario = generate_scenario(&generator)?;
    let temporary_directory = tempfile::TempDir::with_prefix_in(
        "nexbridge-demo-",
        choose_temporary_directory(scenario.sites.len()),
    )?;
    let output_directory = (arguments.output.as_deref()).unwrap_or(temporary_directory.path());
    let options = RunOptions {
        trace_interval_s: (arguments.duration / MAX_BATTERY_ROW_COUNT).ceil() as u32,
        progress_interval_s: 2,
        ..RunOptions::for_terminal(output_directory)?
    };
    match run_scenario(&scenario, &options, &[]) {
        Err(error) if error.is::<Interrupted>() => {
            println!("{error}");
            Ok(ExitCode::SUCCESS)
        }
        Err(error) => report_error(error),
        Ok(traces) => report_traces(&scenario, &traces, &options),
    }
}
