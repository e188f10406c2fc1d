//! Arguments and output of the commands that run at a site or gateway.
//!
//! Exit codes: 0 for success, 1 for a failed check, 2 for bad input or any other error.

// It comes first, so that its macros are in scope in the other modules.
#[macro_use]
pub mod output;

pub mod connection;
pub mod connectivity;
mod gateway;
mod iec104;
mod launch;
mod ledger;
pub mod ratings;
mod site;

use std::process::ExitCode;

/// Further lines are dropped while standard error is blocked.
const MAX_QUEUED_LOG_LINE_COUNT: usize = 1024;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run or administer one site
    Site(Box<site::Arguments>),
    /// Run one gateway
    Gateway(gateway::Arguments),
    /// Accept a grid operator's setpoints over IEC 60870-5-104
    Iec104(iec104::Arguments),
    /// Run one node of a host bundle, as its systemd unit does
    Launch(launch::Arguments),
    /// Read, export or verify settlement ledgers
    Ledger(ledger::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Site(arguments) => site::run(*arguments),
            Self::Gateway(arguments) => gateway::run(arguments),
            Self::Iec104(arguments) => iec104::run(arguments),
            Self::Launch(arguments) => launch::run(arguments),
            Self::Ledger(arguments) => ledger::run(arguments),
        }
    }
}

/// Starts the logger, calls `run_command`, and prints its error.
pub fn run_main(run_command: impl FnOnce() -> anyhow::Result<ExitCode>) -> ExitCode {
    // A write to a hung disk or a full pipe must not block the thread that logs.
    let (writer, flush_guard) = tracing_appender::non_blocking::NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LOG_LINE_COUNT)
        .thread_name("log")
        .finish(std::io::stderr());
    env_logger::Builder::from_env(env_logger::Env::new().filter_or("NEXBRIDGE_LOG", "info"))
        .format_target(false)
        .target(env_logger::Target::Pipe(Box::new(writer)))
        .init();
    let outcome = run_command();
    drop(flush_guard);
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
