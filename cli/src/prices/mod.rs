//! `nexbridge prices`.

mod file;
mod interval;

use crate::time_column::{TimeOptions, parse_time_argument};
use anyhow::{Context, Result, ensure};
use file::read_price_file;
use interval::find_first_interval;
use nexbridge_api::quantity::format_time;
use nexbridge_client::ClientError;
use nexbridge_fleet::price::parse_price;
use nexbridge_settlement::gateway::PriceChange;
use nexbridge_settlement::{Price, Schedule};
use nexbridge_tables::table::format_number;
use nexbridge_types::FleetTime;
use nexbridged::connection::{ConnectionArguments, OperatorArguments};
use std::path::PathBuf;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Publish prices that hold until the next published change
    #[command(group = clap::ArgGroup::new("prices").required(true).multiple(true))]
    Set {
        /// Price of net discharge, in currency units per kWh; it may be negative
        #[arg(value_name = "PRICE_PER_KWH", group = "prices", allow_negative_numbers = true, value_parser = parse_price)]
        price: Option<i64>,
        /// Price of each kWh charged or discharged
        #[arg(long, value_name = "PRICE", group = "prices", value_parser = parse_price)]
        throughput_price_per_kwh: Option<i64>,
        /// From the interval that starts at this time, or else the next one [default: now]
        #[arg(long, value_name = "TIME")]
        from: Option<String>,
        #[command(flatten)]
        options: PublishOptions,
    },
    /// Publish the prices of a CSV file with the columns start_time and price_per_mwh or price_per_kwh, or of an export from ENTSO-E or PJM
    Import {
        file: PathBuf,
        /// Print the rows as they are understood, and publish nothing
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        options: PublishOptions,
    },
    /// Print the prices of the running interval and their later changes as CSV
    Show(ConnectionArguments),
}

#[derive(clap::Args)]
struct PublishOptions {
    #[command(flatten)]
    times: TimeOptions,
    #[command(flatten)]
    operator: OperatorArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments.command {
        Command::Set {
            price,
            throughput_price_per_kwh,
            from,
            options,
        } => {
            let schedule = Schedule::new(&options.operator.connection.read_parameters()?);
            let parse_from = |text: String| {
                let build_error = |reason: String| anyhow::anyhow!("--from `{text}` {reason}");
                let time = parse_time_argument(&text, &options.times)
                    .map_err(|error| build_error(error.to_string()))?;
                find_first_interval(schedule, time).map_err(|reason| build_error(reason.into()))
            };
            let from = from.map(parse_from).transpose()?;
            let now = fetch_fleet_time(&options.operator.connection)?;
            let change = PriceChange {
                first_interval: from.unwrap_or(schedule.get_first_interval_from(now)),
                energy_price: price.map(Price),
                throughput_price: throughput_price_per_kwh.map(Price),
            };
            publish_changes(&options.operator, &[change])?;
        }
        Command::Import {
            file,
            dry_run,
            options,
        } => {
            let schedule = Schedule::new(&options.operator.connection.read_parameters()?);
            let changes = read_price_file(&file, schedule, &options.times)?;
            if dry_run {
                print_changes(schedule, &changes);
                return Ok(ExitCode::SUCCESS);
            }
            let now = fetch_fleet_time(&options.operator.connection)?;
            ensure!(
                changes.last().map(|change| change.first_interval)
                    >= Some(schedule.get_interval(now)),
                "every row of {} is in the past, and settled intervals keep their prices; check the dates, or use `nexbridge prices set`",
                file.display()
            );
            publish_changes(&options.operator, &changes)?;
        }
        Command::Show(connection) => {
            let schedule = Schedule::new(&connection.read_parameters()?);
            fetch_fleet_time(&connection)?;
            print_changes(schedule, &connection.create_client()?.fetch_prices()?);
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Fails if the gateways belong to another fleet than the manifest, whose intervals would be misdated.
fn fetch_fleet_time(connection: &ConnectionArguments) -> Result<FleetTime> {
    let fleet_id = hex::encode(connection.read_parameters()?.fleet_id);
    let (_, status) = connection.create_client()?.fetch_best_status()?;
    ensure!(
        status.fleet_id == fleet_id,
        "the gateway belongs to fleet {}, but the manifest to fleet {fleet_id}",
        status.fleet_id
    );
    Ok(FleetTime(status.fleet_time_ms))
}

fn publish_changes(operator: &OperatorArguments, changes: &[PriceChange]) -> Result<()> {
    let parameters = operator.connection.read_parameters()?;
    let client = operator.connection.create_client()?;
    let first_interval =
        match client.publish_prices(parameters.fleet_id, &operator.read_secret()?, changes) {
            Err(error @ ClientError::NoGateway(_)) => Err(error)
                .context("the prices may or may not take effect; repeating the command is safe")?,
            outcome => outcome?,
        };
    let Some(first_interval) = first_interval else {
        println!("No interval changes: later published changes have already ended these prices.");
        return Ok(());
    };
    let start_time = Schedule::new(&parameters).get_start_time(first_interval);
    println!(
        "The prices hold from interval {first_interval}, which starts at {}.",
        format_time(start_time.0)
    );
    if changes[0].first_interval < first_interval {
        println!("The earlier intervals have ended, and keep their prices.");
    }
    Ok(())
}

/// The output is valid input for `prices import`.
fn print_changes(schedule: Schedule, changes: &[PriceChange]) {
    let format_price = |price: Option<Price>| {
        price
            .map(|price| format_number(price.0 as f64 / 1e6))
            .unwrap_or_default()
    };
    println!("start_time,interval,price_per_kwh,throughput_price_per_kwh");
    for change in changes {
        println!(
            "{},{},{},{}",
            format_time(schedule.get_start_time(change.first_interval).0),
            change.first_interval,
            format_price(change.energy_price),
            format_price(change.throughput_price)
        );
    }
}
