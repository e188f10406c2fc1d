//! `nexbridge site`.

mod adjust;
mod commission;
mod device;
mod idle;
mod init;
mod owner;
mod probe;
mod serve;
mod status;

pub(crate) use device::resolve_address;

use std::process::ExitCode;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, arg_required_else_help = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    serve: Option<serve::ServeArguments>,
    #[command(flatten)]
    device: Option<device::DeviceArguments>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a key and an enrollment request that contains public data only
    Init(init::Arguments),
    /// Read the battery, without writing to it
    Probe(probe::Arguments),
    /// Check and measure the inverter with test steps, and store its profile. Stop the site first
    Commission(commission::Arguments),
    /// Write 0 W to the battery of a site that has crashed. It accepts the site's own options
    Idle(idle::Arguments),
    /// Ask the treasurer to correct metered energy that is already saved, or file the approval
    Adjust(Box<adjust::Arguments>),
    #[command(flatten)]
    Owner(owner::Command),
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.command {
        Some(Command::Init(arguments)) => init::run(arguments),
        Some(Command::Probe(arguments)) => probe::run(arguments),
        Some(Command::Commission(arguments)) => commission::run(arguments),
        Some(Command::Idle(arguments)) => idle::run(arguments),
        Some(Command::Adjust(arguments)) => adjust::run(*arguments),
        Some(Command::Owner(command)) => owner::run(command),
        None => {
            let (serve, device) = (arguments.serve.zip(arguments.device))
                .expect("clap requires the arguments without a subcommand");
            serve::run(serve, &device)
        }
    }
}
