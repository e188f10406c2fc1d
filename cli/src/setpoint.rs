//! `nexbridge setpoint`.

use crate::timed_input::TimedInput;
use anyhow::{Context, Result, ensure};
use nexbridge_api::quantity::{format_quantity, parse_power};
use nexbridge_client::{Hold, HoldEnd, OperatorClient, Receipt, Submission};
use nexbridge_commands::MAX_LIFETIME;
use nexbridge_node::read_clock;
use nexbridge_types::{FleetParameters, GatewaySet, Instant, NodeId, Power};
use nexbridged::connection::{OperatorArguments, parse_hold};
use std::io::{BufRead, BufReader, Read, Write};
use std::os::fd::AsFd;
use std::process::ExitCode;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, SystemTime};

const MAX_LINE_LENGTH: u64 = 256;
/// Of the lines that arrive faster, only the newest is sent.
const MIN_COMMAND_INTERVAL: Duration = Duration::from_millis(50);
const QUEUE_LENGTH: usize = 256;

/// How long a command waits for the status to show what the next announcement puts into effect.
pub const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Arguments {
    /// Such as 180MW to discharge or -40MW to charge; `-` follows standard input, one value a line
    #[arg(allow_hyphen_values = true)]
    power: String,
    /// How long to hold each value, such as 90s or 15min
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_hold)]
    hold: Duration,
    /// Add the power to the schedule and the recovery, instead of overriding them
    #[arg(long)]
    offset: bool,
    /// Send one setpoint that is valid for the whole hold, at most 30s, and exit at once
    #[arg(long)]
    once: bool,
    /// When no majority is left: the gateways whose majority suffices, such as g0 or g0,g2
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    gateways: Vec<NodeId>,
    #[command(flatten)]
    operator: OperatorArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { hold, once, .. } = arguments;
    let power = (arguments.power != "-")
        .then(|| parse_power(&arguments.power))
        .transpose()?;
    ensure!(
        !once || (power.is_some() && hold <= MAX_LIFETIME),
        "--once requires a single power and a --hold of at most {MAX_LIFETIME:?}"
    );
    let (operator, parameters) = arguments.operator.create_operator()?;
    let operator = operator
        .with_source(&describe_source("setpoint"))
        .with_offsets(arguments.offset);
    // A command's order counts from before the wait, so that a stop or a newer command during it wins.
    let (given_at, commands) = (
        read_clock(),
        power
            .is_none()
            .then(|| start_reading_commands(std::io::stdin())),
    );
    select_gateways(&operator, &arguments.gateways, &parameters)?;
    let is_delivered = match power {
        Some(power) if once => {
            let (expiry, mut submission) = (
                SystemTime::now() + hold,
                operator.submit_delayed_setpoint(power, hold, given_at),
            );
            let receipt = submission.wait_for_replies();
            print_line(&describe_command(&operator, power, expiry, &receipt));
            receipt.is_delivered()
        }
        Some(power) => {
            let (sender, reports) = sync_channel(QUEUE_LENGTH);
            let duration = hold + (read_clock() - given_at);
            let hold = operator.start_delayed_hold(power, duration, given_at);
            hold_power(&operator, power, hold, sender);
            print_reports(&operator, reports)
        }
        None => follow_standard_input(&operator, hold, commands.expect("a stream has no power"))?,
    };
    Ok(ExitCode::from(u8::from(!is_delivered)))
}

/// Names the command and its user for the gateways' command logs.
pub fn describe_source(command_name: &str) -> String {
    let user = std::env::var("USER").map_or(String::new(), |user| format!(" by {user}"));
    format!("nexbridge {command_name}{user}")
}

/// Ignores a failure, because a full disk or a closed pipe must not end a hold.
pub fn print_line(line: &str) {
    drop(writeln!(std::io::stdout(), "{line}"));
}

fn select_gateways(
    operator: &OperatorClient,
    ids: &[NodeId],
    parameters: &FleetParameters,
) -> Result<()> {
    for id in ids {
        let is_member = GatewaySet::from_iter([*id]).0 & parameters.gateways.0 != 0;
        ensure!(
            is_member,
            "--gateways names `{id}`, which is not a gateway of this fleet"
        );
    }
    let gateways: GatewaySet = ids.iter().copied().collect();
    if !ids.is_empty() && gateways != parameters.gateways {
        // The mesh waits for the earlier setpoints that it has seen. This covers one that only
        // the unreachable gateways have received.
        print_line(&format!(
            "Waiting {MAX_LIFETIME:?} until setpoints that name all gateways have expired"
        ));
        thread::sleep(MAX_LIFETIME);
        operator.set_gateways(gateways);
    }
    Ok(())
}

/// A power, and the time at which its line was written.
type InputCommand = Result<(Power, Instant)>;

fn read_commands(input: impl AsFd, store_command: impl Fn(InputCommand)) -> Result<()> {
    let mut input = BufReader::new(TimedInput::new(input, read_clock));
    for line_number in 1u64.. {
        let describe_line = || format!("standard input, line {line_number}");
        let mut line = String::new();
        let length = input
            .by_ref()
            .take(MAX_LINE_LENGTH + 1)
            .read_line(&mut line)
            .with_context(describe_line)?;
        ensure!(
            length as u64 <= MAX_LINE_LENGTH,
            "{} exceeds {MAX_LINE_LENGTH} bytes",
            describe_line()
        );
        let text = line.trim_start_matches('\u{feff}').trim();
        if length == 0 {
            break;
        } else if !text.is_empty() {
            let power = parse_power(text).with_context(describe_line)?;
            store_command(Ok((power, input.get_ref().written_at)));
        }
    }
    Ok(())
}

/// Yields the newest unread command each time. The reader never waits for the iterator, because a line that
/// it reads late would be dated too early.
fn start_reading_commands(input: impl AsFd + Send + 'static) -> impl Iterator<Item = InputCommand> {
    let (notification_sender, notifications) = sync_channel(1);
    let newest = Arc::new(Mutex::new(None));
    let stored = newest.clone();
    thread::spawn(move || {
        let store_command = |command| {
            *stored.lock().expect("no holder of the lock panics") = Some(command);
            _ = notification_sender.try_send(());
        };
        if let Err(error) = read_commands(input, store_command) {
            store_command(Err(error));
        }
    });
    (notifications.into_iter())
        .filter_map(move |()| newest.lock().expect("no holder of the lock panics").take())
}

/// Returns when the input has ended and the last hold is over, or at an invalid line.
fn follow_standard_input(
    operator: &OperatorClient,
    hold: Duration,
    commands: impl Iterator<Item = InputCommand>,
) -> Result<bool> {
    let (report_sender, reports) = sync_channel(QUEUE_LENGTH);
    let printer_operator = operator.clone();
    let printer = thread::spawn(move || print_reports(&printer_operator, reports));
    for command in commands {
        let (power, written_at) = command?;
        // The newest value of a stream takes effect as soon as a gateway is back.
        let hold = operator.start_persistent_hold(power, hold, written_at);
        hold_power(operator, power, hold, report_sender.clone());
        thread::sleep(MIN_COMMAND_INTERVAL);
    }
    drop(report_sender);
    Ok(printer.join().expect("the printing thread does not panic"))
}

enum Report {
    Command(Submission, SystemTime),
    Renewal(Submission),
    End(HoldEnd),
}

/// It does not block, and a full queue drops reports, so that slow output never delays a command.
fn hold_power(
    operator: &OperatorClient,
    power: Power,
    hold: Hold,
    reports: SyncSender<(Power, Report)>,
) {
    let send_report = move |report| drop(reports.try_send((power, report)));
    let mut submission = hold.submission.clone();
    send_report(Report::Command(
        submission.clone(),
        SystemTime::now() + (hold.ends_at - read_clock()),
    ));
    operator.get_client().get_runtime().spawn(async move {
        let receipt = submission.receive_receipt().await;
        if receipt.is_acknowledged() || receipt.is_repeated {
            let end = hold
                .renew_until_end(|renewal| send_report(Report::Renewal(renewal)))
                .await;
            send_report(Report::End(end));
        }
    });
}

fn describe_command(
    operator: &OperatorClient,
    power: Power,
    expiry: SystemTime,
    receipt: &Receipt,
) -> String {
    let (power, replies) = (
        format_quantity(power.0, "W"),
        receipt.describe_replies(operator.get_client()),
    );
    if receipt.is_acknowledged() {
        format!(
            "{power}, expires {}: {replies}",
            humantime::format_rfc3339_seconds(expiry)
        )
    } else {
        format!("{power}: {replies}")
    }
}

/// Prints each command, and each renewal whose replies differ from the previous ones, until every hold
/// has ended. Returns whether the last setpoint was delivered.
fn print_reports(operator: &OperatorClient, reports: Receiver<(Power, Report)>) -> bool {
    let (mut previous_replies, mut is_delivered) = (String::new(), true);
    for (power, report) in reports {
        let power_text = format_quantity(power.0, "W");
        match report {
            Report::Command(mut submission, expiry) => {
                let receipt = submission.wait_for_replies();
                print_line(&describe_command(operator, power, expiry, &receipt));
                previous_replies = receipt.describe_replies(operator.get_client());
                is_delivered = receipt.is_delivered();
            }
            Report::Renewal(mut submission) => {
                let receipt = submission.wait_for_replies();
                let replies = receipt.describe_replies(operator.get_client());
                if replies != previous_replies {
                    print_line(&format!("{power_text} renewed: {replies}"));
                }
                previous_replies = replies;
                if submission.is_newest() {
                    is_delivered = receipt.is_delivered();
                }
            }
            Report::End(HoldEnd::Expired | HoldEnd::Replaced | HoldEnd::Refused) => {}
            Report::End(HoldEnd::Superseded) => {
                print_line(&format!(
                    "{power_text} was superseded by another client's command"
                ));
                is_delivered = false;
            }
            Report::End(HoldEnd::Stopped) => {
                print_line(&format!("{power_text} was ended by a stop"));
                is_delivered = false;
            }
        }
    }
    is_delivered
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn input_is_read_while_nothing_takes_its_commands() {
        let (reader, mut writer) = std::io::pipe().unwrap();
        let commands = start_reading_commands(reader);
        let (result_sender, results) = sync_channel(1);
        // The text exceeds the pipe's capacity.
        let text = "4MW\n".repeat(1 << 19) + "-2MW\n";
        thread::spawn(move || result_sender.send(writer.write_all(text.as_bytes()).is_ok()));
        assert_eq!(results.recv_timeout(Duration::from_secs(60)), Ok(true));
        assert_eq!(commands.last().unwrap().unwrap().0, Power(-2_000_000));
    }
}
