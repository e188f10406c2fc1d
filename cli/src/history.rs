//! `nexbridge history`.

mod commands;
mod merge;
mod scores;

use anyhow::{Context, Result, ensure};
use nexbridge_api::quantity::parse_time;
use nexbridge_api::{HistoryTable, Status};
use nexbridge_client::GatewayClient;
use nexbridged::connection::ConnectionArguments;
use nexbridged::output::StandardOutput;
use std::io::Write;
use std::ops::Range;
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
    /// The power of each reported zone, and each change of a zone's limits
    Zones,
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
        Table::Zones => HistoryTable::Zones,
    };
    let (client, best_index, best) = arguments.connection.select_gateway()?;
    let best_time_ms = best.fleet_time_ms;
    // The gateways' histories differ slightly, so successive exports must prefer the same one.
    let statuses = client.fetch_all_statuses().into_iter().enumerate();
    let mut sources: Vec<_> = statuses
        .filter_map(|(index, status)| Some((index, status.ok()?)))
        .filter(|(_, status)| status.fleet_id == best.fleet_id)
        .collect();
    if sources.is_empty() {
        sources.push((best_index, best));
    }
    let (index, status) = &sources[0];
    log::info!("exporting the history of gateway {}", status.gateway);
    let fetch_table = |table, range_ms| {
        let mut export = Vec::new();
        export_merged_table(&client, &sources, table, range_ms, &mut export).map(|()| export)
    };
    let outcome = match table {
        HistoryTable::Power | HistoryTable::Commands if sources.len() > 1 => {
            export_merged_table(&client, &sources, table, range_ms.clone(), StandardOutput)
        }
        HistoryTable::Scores if sources.len() > 1 => {
            // The other gateways may have yet to store the newest second.
            let now_ms = best_time_ms as i64 - 1000;
            let fetch_power = |range_ms| fetch_table(HistoryTable::Power, range_ms);
            fetch_table(table, 0..range_ms.end).and_then(|export| {
                scores::write_scores(&export, range_ms.start, now_ms, fetch_power, StandardOutput)
            })
        }
        _ => client.export_history(*index, table, range_ms.clone(), &mut StandardOutput),
    };
    outcome.context("the export is incomplete")?;
    let stored_until_ms = status.fleet_time_ms as i64 - (1e3 * status.history_lag_s) as i64;
    ensure!(
        status.history_lag_s <= MAX_HISTORY_LAG_S || range_ms.end <= stored_until_ms,
        "the export is incomplete: gateway {} has not stored the rows of the last {:.0} s; see its log",
        status.gateway,
        status.history_lag_s
    );
    Ok(ExitCode::SUCCESS)
}

/// `sources` are the gateways with their indexes in `client`. Only a failure of the first one is an error.
fn export_merged_table(
    client: &GatewayClient,
    sources: &[(usize, Status)],
    table: HistoryTable,
    range_ms: Range<i64>,
    output: impl Write,
) -> Result<()> {
    std::thread::scope(|scope| {
        let (mut exports, mut threads) = (Vec::new(), Vec::new());
        for (index, _) in sources {
            let (reader, mut writer) = std::io::pipe()?;
            let range_ms = range_ms.clone();
            exports.push(reader);
            threads.push(
                scope.spawn(move || client.export_history(*index, table, range_ms, &mut writer)),
            );
        }
        let merge_outcome = match table {
            HistoryTable::Commands => commands::merge_commands(exports, output),
            _ => merge::merge_exports(table, exports, output),
        };
        for (thread, (index, source)) in threads.into_iter().zip(sources) {
            match thread.join().expect("an export does not panic") {
                // A failed merge has closed the pipes. Any other error may be the cause of its failure.
                Err(error) if error.is::<std::io::Error>() && merge_outcome.is_err() => {}
                Err(error) if *index != sources[0].0 => {
                    log::warn!("gateway {} cannot fill gaps: {error:#}", source.gateway);
                }
                outcome => outcome.with_context(|| format!("gateway {}", source.gateway))?,
            }
        }
        merge_outcome
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use nexbridge_client::ClientOptions;
    use std::io::{BufRead, BufReader};
    use std::net::TcpListener;

    /// Answers one request, and returns its URL.
    fn start_gateway(status_code: u16, body: String) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            let mut lines = BufReader::new(&stream).lines();
            lines.find(|line| line.as_ref().unwrap().is_empty());
            let header = format!("HTTP/1.1 {status_code} \r\nContent-Length: {}", body.len());
            // The client may close the connection first.
            drop(write!(stream, "{header}\r\n\r\n{body}"));
        });
        url
    }

    #[test]
    fn failed_merge_reports_the_first_gateways_error_or_else_its_own() {
        // The long exports exceed the buffer of a pipe.
        let build_export = |first_row| format!("t,c,d\n{first_row}{}", "2,9,9\n".repeat(100_000));
        for (status_code, body, expected) in [
            (503, String::new(), "HTTP status 503"),
            (200, build_export("1,9\n"), "found record with 2 fields"),
        ] {
            let options = ClientOptions {
                urls: vec![
                    start_gateway(status_code, body),
                    start_gateway(200, build_export("")),
                ],
                ..ClientOptions::default()
            };
            let client = GatewayClient::new(&options).unwrap();
            let sources = [0, 1].map(|index| (index, Status::default()));
            let table = HistoryTable::Power;
            let outcome = export_merged_table(&client, &sources, table, 0..9, std::io::sink());
            let message = format!("{:#}", outcome.unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
