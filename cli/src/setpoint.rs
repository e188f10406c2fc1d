//! `nexbridge setpoint`.

use anyhow::{Context, Result, ensure};
use nexbridge_gateway::client::{GatewayClient, Holder, OperatorClient, Submission};
use nexbridge_gateway::quantity::{format_quantity, parse_power};
use nexbridge_gateway::view::MAX_LIFETIME;
use nexbridge_types::{FleetParameters, GatewaySet, NodeId, Power};
use nexbridged::gateway::{MAX_HOLD, OperatorArguments, parse_hold};
use std::io::{BufRead, Read};
use std::process::ExitCode;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, SystemTime};

const MAX_LINE_LENGTH: u64 = 256;
/// The gateways' rate limit. Of the lines that arrive faster, only the newest is sent.
const MIN_COMMAND_INTERVAL: Duration = Duration::from_millis(50);
const QUEUE_LENGTH: usize = 256;

#[derive(clap::Args)]
pub struct Arguments {
    /// Such as 180MW to discharge or -40MW to charge; `-` follows standard input, one value a line
    #[arg(allow_hyphen_values = true)]
    power: String,
    /// How long to hold each value, such as 90s or 15min
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_hold)]
    hold: Duration,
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
    let (client, operator, parameters) = arguments.operator.create_operator()?;
    select_gateways(&operator, &arguments.gateways, &parameters)?;
    if once && let Some(power) = power {
        return Ok(print_receipts(
            &client,
            &operator,
            [operator.submit_setpoint(power, hold)],
            hold,
            false,
        ));
    }

    let (command_sender, commands) = sync_channel(QUEUE_LENGTH);
    thread::spawn(move || match power {
        Some(power) => drop(command_sender.send(Ok(power))),
        None => {
            drop(read_commands(&command_sender).map_err(|error| command_sender.send(Err(error))))
        }
    });
    let (submission_sender, submissions) = sync_channel(QUEUE_LENGTH);
    let holder = Holder::new(operator.clone());
    let holder_thread =
        thread::spawn(move || hold_commands(holder, hold, commands, submission_sender));
    let exit_code = print_receipts(&client, &operator, submissions, hold, power.is_none());
    // With a single value, `print_receipts` may have given up while the thread still holds it.
    if power.is_none() {
        holder_thread
            .join()
            .expect("the holder thread does not panic")?;
    }
    Ok(exit_code)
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
        println!("Waiting {MAX_LIFETIME:?} until setpoints that name all gateways have expired");
        thread::sleep(MAX_LIFETIME);
        operator.set_gateways(gateways);
    }
    Ok(())
}

fn read_commands(commands: &SyncSender<Result<Power>>) -> Result<()> {
    let mut input = std::io::stdin().lock();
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
            commands.send(Ok(parse_power(text).with_context(describe_line)?))?;
        }
    }
    Ok(())
}

/// Returns when `commands` has ended and the last hold is over.
fn hold_commands(
    mut holder: Holder,
    hold: Duration,
    commands: Receiver<Result<Power>>,
    submissions: SyncSender<Submission>,
) -> Result<()> {
    loop {
        match commands.recv_timeout(holder.poll_timeout().unwrap_or(MAX_HOLD)) {
            Ok(command) => {
                let power = commands.try_iter().last().unwrap_or(command)?;
                submissions.send(holder.hold_power(power, hold))?;
                thread::sleep(MIN_COMMAND_INTERVAL);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => match holder.poll_timeout() {
                Some(timeout) => thread::sleep(timeout),
                None => return Ok(()),
            },
        }
        if let Some(renewal) = holder.poll_renewal() {
            submissions.send(renewal)?;
        }
    }
}

/// Prints each command, and each renewal whose replies differ from the previous ones. Succeeds if
/// the last setpoint was delivered.
fn print_receipts(
    client: &GatewayClient,
    operator: &OperatorClient,
    submissions: impl IntoIterator<Item = Submission>,
    hold: Duration,
    is_stream: bool,
) -> ExitCode {
    let (mut previous_replies, mut is_delivered) = (String::new(), true);
    for mut submission in submissions {
        let hold_end = humantime::format_rfc3339_seconds(SystemTime::now() + hold);
        let receipt = submission.wait_for_replies();
        let power = format_quantity(receipt.setpoint.power.0, "W");
        let replies = receipt.describe_replies(client);
        let is_superseded = receipt.is_renewal && operator.is_superseded();
        if is_superseded {
            println!("{power} was superseded by another client's setpoint");
        } else if !receipt.is_renewal {
            println!("{power}, expires {hold_end}: {replies}");
        } else if replies != previous_replies {
            println!("{power} renewed: {replies}");
        }
        if !is_stream && (is_superseded || !(receipt.is_renewal || receipt.is_acknowledged())) {
            return ExitCode::FAILURE;
        }
        (previous_replies, is_delivered) = (replies, receipt.is_delivered());
    }
    ExitCode::from(u8::from(!is_delivered))
}
