//! `nexbridge scenario run`.

use nexbridge_runner::{Interrupt, RunOptions, UnexpectedExit, run_scenario};
use nexbridge_scenario::{Link, Scenario, Traces, write_report};
use std::io::Write;
use std::path::{Path, PathBuf};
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
    /// Write the datagrams of a link, such as 3-17 or g0-5, to capture.pcap; may be repeated
    #[arg(long, value_name = "LINK", value_parser = parse_link)]
    capture: Vec<Link>,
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
        ..build_run_options(&arguments.output)?
    };
    let outcome = run_scenario(&scenario, &options, &arguments.capture);
    report_outcome(&scenario, outcome, &arguments.output)
}

pub fn build_run_options(output_directory: &Path) -> anyhow::Result<RunOptions> {
    Ok(RunOptions {
        program: std::env::current_exe()?,
        output_directory: output_directory.to_owned(),
        trace_interval_s: 1,
        progress_interval_s: 5,
        // A closed standard output does not end the run.
        print_progress: |line| drop(writeln!(std::io::stdout(), "{line}")),
        interrupt: Interrupt::register_signals()?,
    })
}

/// Checks the promises and prints the summary. A process that crashed counts as a broken promise.
pub fn report_outcome(
    scenario: &Scenario,
    outcome: anyhow::Result<Traces>,
    output_directory: &Path,
) -> anyhow::Result<ExitCode> {
    let traces = match outcome {
        Err(error) if error.is::<UnexpectedExit>() => {
            eprintln!("error: {error}");
            return Ok(ExitCode::FAILURE);
        }
        outcome => outcome?,
    };
    let report = write_report(scenario, &traces, output_directory)?;
    println!("{}", report.to_string().trim_end());
    Ok(ExitCode::from(u8::from(report.has_failure())))
}
