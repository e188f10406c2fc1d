//! `nexbridge schedule` and `nexbridge charge-target`.

mod charge_target;
mod file;

pub use charge_target::{ChargeTargetArguments, run_charge_target};

use crate::setpoint::{ANNOUNCEMENT_TIMEOUT, describe_source, print_line};
use crate::time_column::TimeOptions;
use anyhow::{Context, Result, bail, ensure};
use file::read_schedule_file;
use nexbridge_api::Status;
use nexbridge_api::baseline::{BaselineState, BaselineSummary};
use nexbridge_api::quantity::{format_quantity, format_time, parse_power};
use nexbridge_client::{BaselineEdit, edit_baseline};
use nexbridge_fleet::host::wait_until;
use nexbridge_tables::table::format_number;
use nexbridge_types::baseline::{BaselineOrder, ScheduleStep};
use nexbridge_types::{FleetTime, Power};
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
    /// Replace the time that a CSV file covers; it has the columns start_time and power_mw, positive for discharge
    Import {
        file: PathBuf,
        /// The rate at which the power moves to each row's, such as 10MW/min [default: at once]
        #[arg(long, value_name = "RATE", value_parser = parse_ramp)]
        ramp: Option<Power>,
        /// Print the steps as they are understood, and change nothing
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        times: TimeOptions,
        #[command(flatten)]
        operator: OperatorArguments,
    },
    /// Print the gateways' schedule as CSV
    Show(ConnectionArguments),
    /// Let the schedule and the charge target run again after the release of a stop
    Resume(OperatorArguments),
    /// Remove all steps, and keep the charge target
    Clear(OperatorArguments),
}

/// Returns the change per minute.
fn parse_ramp(text: &str) -> Result<Power> {
    let (power, factor) = match text.split_once('/') {
        Some((power, "min")) => (power, 1),
        Some((power, "s")) => (power, 60),
        _ => bail!("expected a power per minute or per second, such as 10MW/min"),
    };
    let power = parse_power(power)?;
    ensure!(power > Power::ZERO, "expected a rate above 0");
    Ok(Power(power.0 * factor))
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments.command {
        Command::Import {
            file,
            ramp,
            dry_run,
            times,
            operator,
        } => {
            let spans = read_schedule_file(&file, ramp.unwrap_or_default(), &times)?;
            let steps = spans.concat();
            if spans.len() > 1 {
                eprintln!(
                    "The rows cover {} separate spans. Between them, the present schedule stays",
                    spans.len()
                );
            }
            if dry_run {
                print_steps(&steps);
                return Ok(ExitCode::SUCCESS);
            }
            let end = steps.last().expect("a file has steps").starts_at;
            change_baseline(
                &operator,
                "schedule import",
                &Vec::from_iter(spans.into_iter().map(BaselineEdit::InsertSteps)),
                |status, _| {
                    ensure!(
                        status.fleet_time_ms < end.0,
                        "{} ends at {}, which is in the past; check its dates and --time-zone",
                        file.display(),
                        format_time(end.0)
                    );
                    Ok(())
                },
            )
        }
        Command::Show(connection) => {
            let client = connection.create_client()?;
            let (index, status) = client.fetch_best_status()?;
            let steps =
                (client.fetch_baseline(index)?.order.into_iter()).flat_map(|order| order.steps);
            print_steps(&Vec::from_iter(steps.map(Into::into)));
            eprintln!(
                "Baseline at {}: {}",
                status.gateway,
                describe_baseline(status.baseline)
            );
            Ok(ExitCode::from(u8::from(!status.holds_command)))
        }
        Command::Resume(operator) => change_baseline(
            &operator,
            "schedule resume",
            &[BaselineEdit::Resume],
            |status, order| {
                ensure!(
                    status.stop.is_none(),
                    "the fleet is stopped; `nexbridge stop --release` releases it"
                );
                ensure!(
                    !order.has_ended(FleetTime(status.fleet_time_ms)),
                    "there is no charge target and no further step to resume"
                );
                Ok(())
            },
        ),
        Command::Clear(operator) => change_baseline(
            &operator,
            "schedule clear",
            &[BaselineEdit::ClearSchedule],
            |_, _| Ok(()),
        ),
    }
}

/// `check_order` may refuse the new order. The exit code is 1 unless that is delivered.
fn change_baseline(
    arguments: &OperatorArguments,
    command_name: &str,
    edits: &[BaselineEdit],
    check_order: impl FnOnce(&Status, &BaselineOrder) -> Result<()>,
) -> Result<ExitCode> {
    let (operator, parameters) = arguments.create_operator()?;
    let (operator, client) = (
        operator.with_source(&describe_source(command_name)),
        operator.get_client(),
    );
    let (index, status) = (client.get_runtime()).block_on(operator.request_best_status())?;
    ensure!(
        status.holds_command,
        "no gateway that answers reaches a gateway majority, so nothing was changed"
    );
    // An estimate of the time may be ahead, and must not drop a step as past.
    let time = FleetTime(status.fleet_time_ms * u64::from(status.clocks.is_anchored));
    let order = edit_baseline(
        client.fetch_baseline(index)?,
        &parameters.operator_keys,
        time,
        edits,
    )?;
    check_order(&status, &order)?;
    if let Err((index, error)) = order.schedule.check_steps() {
        let time = format_time(order.schedule.0[index].starts_at.0);
        bail!("together with the gateways' schedule, the step of {time} is invalid: {error}");
    }
    let receipt = operator.submit_baseline(order).wait_for_all_replies();
    print_line(&format!("Order: {}", receipt.describe_replies(client)));
    if !receipt.is_delivered() {
        let mut reasons = receipt.iter_acknowledgements();
        if let Some(reason) = reasons.find_map(|reply| reply.unconfirmed_reason.as_ref()) {
            print_line(&format!("NOT CONFIRMED: {reason}"));
        }
        return Ok(ExitCode::FAILURE);
    }
    let mut summary = None;
    wait_until(ANNOUNCEMENT_TIMEOUT, || {
        summary = client.fetch_best_status()?.1.baseline;
        Ok(summary.is_some_and(|summary| {
            summary.sequence >= receipt.sequence && summary.state != BaselineState::Starting
        }))
    })
    .context("the order is delivered, but its state is unknown")?;
    print_line(&format!("Baseline: {}", describe_baseline(summary)));
    Ok(ExitCode::SUCCESS)
}

pub fn describe_baseline(summary: Option<BaselineSummary>) -> String {
    let Some(summary) = summary else {
        return "none".into();
    };
    let state = match summary.state {
        BaselineState::Running => "running",
        BaselineState::Starting => "starting",
        BaselineState::Suspended => {
            "SUSPENDED by a stop, until its release and `nexbridge schedule resume`"
        }
        BaselineState::WaitingForTime => "WAITING for the fleet time",
        BaselineState::Ended => "no charge target and no further step",
        BaselineState::Lost => "LOST; import the schedule and set the charge target again",
    };
    let format_power = |power_w| format_quantity(power_w, "W");
    let schedule = (summary.next_step.zip(summary.ends_at_ms)).map(|(step, end_ms)| {
        let (power, start) = (format_power(step.power_w), format_time(step.starts_at_ms));
        format!(
            "next step {power} at {start}, last at {}",
            format_time(end_ms)
        )
    });
    let target = summary.charge_target.map(|target| {
        let percent = f64::from(target.stored_permille) / 10.0;
        format!(
            "charge target {percent}% with up to {}",
            format_power(target.max_power_w)
        )
    });
    let recovery = summary.next_recovery.map(|step| {
        format!(
            "recovery {} from {}",
            format_power(step.power_w),
            format_time(step.starts_at_ms)
        )
    });
    let parts = [Some(state.into()), schedule, target, recovery];
    Vec::from_iter(parts.into_iter().flatten()).join("; ")
}

/// The output is valid input for `schedule import`.
fn print_steps(steps: &[ScheduleStep]) {
    println!("start_time,power_mw,ramp_mw_per_min");
    for (index, step) in steps.iter().enumerate() {
        let [power, ramp] =
            [step.power, step.ramp].map(|power| format_number(power.0 as f64 / 1e6));
        // Otherwise the second of two rows could be a period.
        let end = match steps {
            [_, last] if index == 0 => format!(" - {}", format_time(last.starts_at.0)),
            _ => String::new(),
        };
        println!("{}{end},{power},{ramp}", format_time(step.starts_at.0));
    }
}
