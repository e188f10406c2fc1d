//! `nexbridge scenario check`.

use anyhow::Context;
use nexbridge_runner::{MergedRun, merge_parts};
use nexbridge_scenario::{Scenario, Traces, write_report};
use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// The scenario directory
    directory: PathBuf,
    /// The directory with the traces; the report is written to it
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
    /// Directories to search for the parts of a run on several hosts, which are merged into the output directory first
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
    let traces = if merge.is_empty() {
        Traces::load(&output, &scenario)?
    } else {
        let MergedRun { traces, phases } = merge_parts(&scenario, &merge)?;
        traces.save(&output)?;
        let phases_path = output.join("phases.md");
        fs::write(&phases_path, &phases)
            .with_context(|| format!("cannot write {}", phases_path.display()))?;
        println!("{phases}");
        traces
    };
    let report = write_report(&scenario, &traces, &output)?;
    println!(
        "{report}\n\nReport: {}",
        output.join("report.html").display()
    );
    Ok(ExitCode::from(u8::from(report.has_failure())))
}
