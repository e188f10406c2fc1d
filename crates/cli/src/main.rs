//! The `nexbridge` binary: argument parsing and output.
//!
//! Exit codes: 0 for success, 1 for a failed check, 2 for bad input or any other error.

// It comes first, so that its `println!` is in scope in the other modules.
#[macro_use]
mod output;

mod battery;
mod demo;
mod fleet;
mod gateway;
mod iec104;
mod ledger;
mod privacy;
mod ratings;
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

fn main() -> ExitCode {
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
        Command::Ledger(arguments) => ledger::run(arguments),
        Command::Privacy(arguments) => privacy::run(arguments),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
