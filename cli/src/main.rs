//! The `nexbridge` binary: argument parsing and output.
//!
//! Exit codes: 0 for success, 1 for a failed check, 2 for bad input or any other error.

#[macro_use(eprintln, println)]
extern crate nexbridged;

mod battery;
mod demo;
mod fleet;
mod hand_back;
mod history;
mod limit;
mod mesh;
mod prices;
mod privacy;
mod scenario;
mod schedule;
mod setpoint;
mod status;
mod stop;
mod time_column;
mod timed_input;
mod zones;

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
    #[command(flatten)]
    Daemon(nexbridged::Command),
    /// Serve simulated batteries over SunSpec Modbus TCP
    Battery(battery::Arguments),
    /// Command the fleet's power
    Setpoint(setpoint::Arguments),
    /// Import, show, resume or clear the schedule, which runs without a client
    Schedule(schedule::Arguments),
    /// Hold the fleet's mean charge level
    ChargeTarget(schedule::ChargeTargetArguments),
    /// Let the IEC 104 station command the power again after a manual setpoint
    HandBack(nexbridged::connection::OperatorArguments),
    /// Idle every battery and refuse setpoints, until --release
    Stop(stop::Arguments),
    /// Cap the power that sites move into each other
    Limit(limit::Arguments),
    /// Publish or show the prices of settlement
    Prices(prices::Arguments),
    /// Show commanded and delivered power, the shortfall and unreachable sites
    Status(status::Arguments),
    /// Show the state of the running mesh's links
    Mesh(mesh::Arguments),
    /// Export a gateway's history as CSV
    History(history::Arguments),
    /// Attack recorded link traffic and check the privacy bounds
    Privacy(privacy::Arguments),
}

fn main() -> ExitCode {
    nexbridged::run_main(|| match Command::parse() {
        Command::Demo(arguments) => demo::run(arguments),
        Command::Scenario(arguments) => scenario::run(arguments),
        Command::Fleet(arguments) => fleet::run(arguments),
        Command::Daemon(command) => command.run(),
        Command::Battery(arguments) => battery::run(arguments),
        Command::Setpoint(arguments) => setpoint::run(arguments),
        Command::Schedule(arguments) => schedule::run(arguments),
        Command::ChargeTarget(arguments) => schedule::run_charge_target(arguments),
        Command::HandBack(arguments) => hand_back::run(arguments),
        Command::Stop(arguments) => stop::run(arguments),
        Command::Limit(arguments) => limit::run(arguments),
        Command::Prices(arguments) => prices::run(arguments),
        Command::Status(arguments) => status::run(arguments),
        Command::Mesh(arguments) => mesh::run(arguments),
        Command::History(arguments) => history::run(arguments),
        Command::Privacy(arguments) => privacy::run(arguments),
    })
}
