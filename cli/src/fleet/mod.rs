//! `nexbridge fleet`.

mod add;
mod change;
mod check;
mod host;
mod init;
mod levels;
mod link_warnings;
mod live_state;
mod rejoin;
mod relink;
mod restart;
mod retire;
mod retire_gateway;
mod set_time;
mod zone;

use anyhow::Context;
use nexbridge_fleet::FleetDirectory;
use nexbridge_types::keys::SignerKey;
use std::path::PathBuf;
use std::process::ExitCode;

const MAX_LISTED_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a fleet from sites.csv or from enrollment requests
    Init(init::Arguments),
    /// Report a mesh's degrees, diameter and cut points, and propose links
    Check(check::Arguments),
    #[command(flatten)]
    Host(host::Command),
    /// Restart this host's nodes a few at a time, and stop if one does not rejoin the fleet
    Restart(restart::RestartArguments),
    /// Wait until nodes of this host have joined the fleet, or fail with the cause
    Wait(restart::WaitArguments),
    /// List the releases that the nodes run, and the nodes that are behind
    Versions(nexbridged::connection::ConnectionArguments),
    /// Raise the protocol level, after which no node can go back to a release without it
    Activate(levels::ActivateArguments),
    /// Set the fleet time to this machine's clock, for the intervals that have not ended
    SetTime(set_time::Arguments),
    /// Add sites or gateways from their enrollment requests, in one revision
    Add(add::Arguments),
    /// Add, remove or repair links, in one revision
    Relink(relink::Arguments),
    #[command(flatten)]
    Change(change::Command),
    /// Remove a gateway, or a site once it has settled its last interval, and relink its neighbors
    Retire(retire::Arguments),
    /// Define the zones, whose net power has limits
    #[command(subcommand)]
    Zone(zone::Command),
}

#[derive(clap::Args)]
pub struct DirectoryArgument {
    /// A fleet directory or a host bundle
    #[arg(env = "NEXBRIDGE_FLEET", default_value = "fleet")]
    directory: PathBuf,
}

impl DirectoryArgument {
    fn open(&self) -> anyhow::Result<FleetDirectory> {
        let root = (self.directory.canonicalize())
            .with_context(|| format!("cannot open {}", self.directory.display()))?;
        Ok(FleetDirectory::new(root))
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.command {
        Command::Check(arguments) => return check::run(arguments),
        Command::SetTime(arguments) => set_time::run(arguments)?,
        Command::Init(arguments) => init::run(arguments)?,
        Command::Host(command) => host::run(command)?,
        Command::Restart(arguments) => restart::restart_nodes(arguments)?,
        Command::Wait(arguments) => restart::wait_for_nodes(arguments)?,
        Command::Versions(connection) => levels::print_versions(&connection)?,
        Command::Activate(arguments) => levels::activate_level(&arguments)?,
        Command::Add(arguments) => add::run(arguments)?,
        Command::Relink(arguments) => relink::run(arguments)?,
        Command::Change(command) => change::run(command)?,
        Command::Retire(arguments) => retire::run(arguments)?,
        Command::Zone(command) => zone::run(command)?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Returns the number of `items`, and the first ones.
pub fn format_list(items: impl IntoIterator<Item = impl ToString>) -> String {
    let mut items = items.into_iter();
    let listed = Vec::from_iter(
        items
            .by_ref()
            .take(MAX_LISTED_COUNT)
            .map(|item| item.to_string()),
    );
    match listed.len() + items.count() {
        0 => "0".into(),
        count @ ..=MAX_LISTED_COUNT => format!("{count} ({})", listed.join(" ")),
        count => format!("{count} ({} ...)", listed.join(" ")),
    }
}

fn parse_public_key(text: &str) -> Result<SignerKey, &'static str> {
    (hex::FromHex::from_hex(text).map(SignerKey)).map_err(|_| "expected 64 hexadecimal digits")
}
