//! `nexbridge iec104`.

use crate::connection::{OperatorArguments, parse_hold};
use nexbridge_iec104::{StationOptions, run_station};
use std::net::{IpAddr, SocketAddr};
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
pub struct Arguments {
    /// The station's TCP address; beyond loopback it requires --allow-peer
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:2404")]
    listen: SocketAddr,
    /// The controlling stations that may connect [default: local processes of this user and root]
    #[arg(long, value_name = "IP", value_delimiter = ',')]
    allow_peer: Vec<IpAddr>,
    /// The common address of the ASDUs
    #[arg(long, value_name = "ADDRESS", default_value = "1", value_parser = clap::value_parser!(u16).range(1..65535))]
    common_address: u16,
    /// How long a setpoint stays in force without a newer one
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_hold)]
    hold: Duration,
    /// The largest difference between a command's time tag and the clock
    #[arg(long, value_name = "DURATION", default_value = "5s", value_parser = parse_hold)]
    max_command_age: Duration,
    /// Refuse a command that has not been selected first
    #[arg(long)]
    require_select: bool,
    /// Send measurements as M_ME_TF_1, with the UTC at which they were taken
    #[arg(long)]
    time_tags: bool,
    /// Serve Prometheus metrics at /metrics on this address, without authentication
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    #[command(flatten)]
    operator: OperatorArguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (operator, _) = arguments.operator.create_operator()?;
    let options = StationOptions {
        listen: arguments.listen,
        common_address: arguments.common_address,
        allowed_peers: arguments.allow_peer,
        hold: arguments.hold,
        max_command_age: arguments.max_command_age,
        requires_selection: arguments.require_select,
        has_time_tags: arguments.time_tags,
        metrics_address: arguments.metrics,
    };
    run_station(options, operator)?;
    Ok(ExitCode::SUCCESS)
}
