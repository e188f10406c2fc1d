//! `nexbridge history`.

use anyhow::{Context, Result, ensure};
use nexbridge_gateway::api::HistoryTable;
use nexbridge_gateway::quantity::parse_time;
use nexbridged::gateway::ConnectionArguments;
use nexbridged::output::StandardOutput;
use std::process::ExitCode;

/// A longer wait for the disk means that the gateway cannot store its history.
const MAX_HISTORY_LAG_S: f64 = 3.0;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Table {
    /// Command, delivery and shortfall, once a second
    Power,
    /// Each command with its key, source and outcome
    Commands,
    /// Outages, shortfalls, stops and other events
    Events,
    /// The performance score of each hour
    Scores,
}

#[derive(clap::Args)]
pub struct Arguments {
    table: Table,
    /// The first time, such as 2027-01-01 or 2027-01-01T08:00+01:00; UTC without an offset
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<i64>,
    /// The time before which the rows end
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to: Option<i64>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let range_ms = arguments.from.unwrap_or(0)..arguments.to.unwrap_or(i64::MAX);
    ensure!(
        !range_ms.is_empty(),
        "--to is exclusive, so it must be later than --from"
    );
    let table = match arguments.table {
        Table::Power => HistoryTable::Power,
        Table::Commands => HistoryTable::Commands,
        Table::Events => HistoryTable::Events,
        Table::Scores => HistoryTable::Scores,
    };
    let (client, best_index, best) = arguments.connection.select_gateway()?;
    // The gateways' histories differ slightly, so successive exports must come from the same one.
    let statuses = client.fetch_all_statuses().into_iter().enumerate();
    let (index, status) = statuses
        .filter_map(|(index, status)| Some((index, status.ok()?)))
        .find(|(_, status)| status.fleet_id == best.fleet_id)
        .unwrap_or((best_index, best));
    log::info!("exporting the history of gateway {}", status.gateway);
    (client.export_history(index, table, range_ms.clone(), &mut StandardOutput))
        .context("the export is incomplete")?;
    let stored_until_ms = status.fleet_time_ms as i64 - (1e3 * status.history_lag_s) as i64;
    ensure!(
        status.history_lag_s <= MAX_HISTORY_LAG_S || range_ms.end <= stored_until_ms,
        "the export is incomplete: gateway {} has not stored the rows of the last {:.0} s; see its log",
        status.gateway,
        status.history_lag_s
    );
    Ok(ExitCode::SUCCESS)
}
