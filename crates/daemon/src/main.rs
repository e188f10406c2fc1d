//! The `nexbridged` binary.

use clap::Parser;
use std::process::ExitCode;

/// Runs a Nexbridge site, gateway or IEC 104 station.
#[derive(Parser)]
#[command(name = "nexbridged", version)]
struct Arguments {
    #[command(subcommand)]
    command: nexbridged::Command,
}

fn main() -> ExitCode {
    nexbridged::run_main(|| Arguments::parse().command.run())
}
