//! `nexbridge scenario`.

mod check;
mod generate;
mod run;
mod simulate;
mod workload;

use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a scenario under the reference conditions
    Generate(generate::Arguments),
    /// Run a scenario on real processes, sockets and disks, and check the promises
    Run(run::Arguments),
    /// Run a scenario on virtual time, and check the promises
    Simulate(simulate::Arguments),
    /// Simulate named workloads on several seeds, and print their pooled figures
    Workload(workload::Arguments),
    /// Check the promises on the traces of an earlier run
    Check(check::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.command {
        Command::Generate(arguments) => generate::run(arguments),
        Command::Run(arguments) => run::run(arguments),
        Command::Simulate(arguments) => simulate::run(arguments),
        Command::Workload(arguments) => workload::run(arguments),
        Command::Check(arguments) => check::run(arguments),
    }
}
