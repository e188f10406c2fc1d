//! `nexbridge scenario check`.

use nexbridge_scenario::{Scenario, Traces, traces, write_report};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario directory
    directory: PathBuf,
    /// The directory with the traces; the report is written to it
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    /// Directories with one host's power.csv and batteries.csv each, to merge into the output directory first
    #[arg(long, value_name = "DIRECTORY", num_args = 1..)]
    merge: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments {
        directory,
        output,
        merge,
    } = arguments;
    let scenario = Scenario::load(&directory)?;
    let mut traces = Traces::load(&output, &scenario)?;
    if !merge.is_empty() {
        traces.merge_battery_traces(&merge)?;
        traces::write_rows(&output, &traces.power)?;
        traces::write_rows(&output, &traces.batteries)?;
    }
    let report = write_report(&scenario, &traces, &output)?;
    println!(
        "{report}\n\nReport: {}",
        output.join("report.html").display()
    );
    Ok(ExitCode::from(u8::from(report.has_failure())))
}
