//! The verdict and the summary at the end of a run.

use crate::{RunOptions, UnexpectedExit};
use anyhow::Result;
use nexbridge_scenario::{Scenario, Traces, write_report};
use std::process::ExitCode;

/// Checks the promises, writes the report and prints its summary. A broken promise gives exit code 1.
pub fn report_traces(
    scenario: &Scenario,
    traces: &Traces,
    options: &RunOptions,
) -> Result<ExitCode> {
    let report = write_report(scenario, traces, &options.output_directory)?;
    let response_time = report.figures.tracking.response_time_s.map_or_else(
        || "not measured".to_owned(),
        |times| format!("{:.3} s over all {} setpoints", times.p99, times.count),
    );
    (options.print_progress)(&format!("\n{report}\n\np99 response time: {response_time}"));
    Ok(ExitCode::from(u8::from(report.has_failure())))
}

/// Prints the log of a process that crashed and gives exit code 1. Other errors are returned.
pub fn report_error(error: anyhow::Error) -> Result<ExitCode> {
    eprintln!("error: {}", error.downcast::<UnexpectedExit>()?);
    Ok(ExitCode::FAILURE)
}
