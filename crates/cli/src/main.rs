//! The `nexbridge` binary: argument parsing and output.
//!
//! Exit codes: 0 for success, 1 for a failed check, 2 for bad input or any other error.

mod battery;
mod demo;
mod fleet;
mod gateway;
mod iec104;
mod ledger;
mod privacy;
mod scenario;
mod setpoint;
mod site;
mod status;

use clap::Parser;
use std::process::ExitCode;

/// A peer-to-peer mesh in which battery sites share a power command without revealing their charge.
#[derive(Parser)]
#[command(name = "nexbridge", version)]
enum Command {
    /// Start a fleet that fits this machine and issue setpoints to it
    Demo(demo::Arguments),
    /// Generate, run or simulate a scenario
    Scenario(scenario::Arguments),
    /// Create, check, change, start or stop a fleet
    Fleet(fleet::Arguments),
    /// Run or administer one site
    Site(site::Arguments),
    /// Run one gateway
    Gateway(gateway::Arguments),
    /// Serve simulated batteries over SunSpec Modbus TCP
    Battery(battery::Arguments),
    /// Command the fleet's power
    Setpoint(setpoint::Arguments),
    /// Show commanded and delivered power, the shortfall and unreachable sites
    Status(status::Arguments),
    /// Accept a grid operator's setpoints over IEC 60870-5-104
    Iec104(iec104::Arguments),
    /// Read, export or verify settlement ledgers
    Ledger(ledger::Arguments),
    /// Attack recorded link traffic and check the privacy bounds
    Privacy(privacy::Arguments),
}

/// The exit code that a shell reports for a process that SIGPIPE has ended.
const BROKEN_PIPE_EXIT_CODE: u8 = 141;

/// Makes `println!` end the process quietly once a reader such as `head` has closed the pipe.
/// Restoring SIGPIPE instead would also end a server whose client disconnects.
fn install_broken_pipe_hook() {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| match panic.payload_as_str() {
        Some(message) if message.starts_with("failed printing to stdout: Broken pipe") => {
            std::process::exit(BROKEN_PIPE_EXIT_CODE.into())
        }
        _ => default_hook(panic),
    }));
}

/// For a command whose only pipe is its buffered standard output.
fn ignore_broken_pipe(error: anyhow::Error) -> anyhow::Result<ExitCode> {
    // The CSV writer hides the kind of the I/O error.
    match error.root_cause().to_string().starts_with("Broken pipe") {
        true => Ok(ExitCode::from(BROKEN_PIPE_EXIT_CODE)),
        false => Err(error),
    }
}

fn main() -> ExitCode {
    install_broken_pipe_hook();
    env_logger::Builder::from_env(env_logger::Env::new().filter_or("NEXBRIDGE_LOG", "info"))
        .format_target(false)
        .init();
    let outcome = match Command::parse() {
        Command::Demo(arguments) => demo::run(arguments),
        Command::Scenario(arguments) => scenario::run(arguments),
        Command::Fleet(arguments) => fleet::run(arguments),
        Command::Site(arguments) => site::run(arguments),
        Command::Gateway(arguments) => gateway::run(arguments),
        Command::Battery(arguments) => battery::run(arguments),
        Command::Setpoint(arguments) => setpoint::run(arguments),
        Command::Status(arguments) => status::run(arguments),
        Command::Iec104(arguments) => iec104::run(arguments),
        Command::Ledger(arguments) => ledger::run(arguments).or_else(ignore_broken_pipe),
        Command::Privacy(arguments) => privacy::run(arguments),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
