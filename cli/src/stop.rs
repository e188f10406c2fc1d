//! `nexbridge stop`.

use crate::setpoint::{describe_source, print_line};
use anyhow::Result;
use nexbridge_api::quantity::format_time;
use nexbridged::connection::OperatorArguments;
use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {
    /// End the stops that the gateways hold now. The batteries stay idle until the next setpoint
    #[arg(long)]
    release: bool,
    #[command(flatten)]
    operator: OperatorArguments,
}

/// Exits with 1 unless a gateway has stored the order, and the mesh has confirmed it.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let (operator, _) = arguments.operator.create_operator()?;
    let operator = operator.with_source(&describe_source("stop"));
    let (name, mut submission) = if arguments.release {
        ("Release", operator.submit_release())
    } else {
        ("Stop", operator.submit_stop())
    };
    let (receipt, client) = (submission.wait_for_all_replies(), operator.get_client());
    for stop in &receipt.named_stops {
        let (time, key) = (format_time(stop.issued_at_ms), stop.describe_key());
        print_line(&format!("Releasing the stop of {time} with {key}"));
    }
    if arguments.release && receipt.named_stops.is_empty() && receipt.is_acknowledged() {
        print_line("No gateway that has answered had a stop");
    }
    let reason = (receipt.iter_acknowledgements())
        .find_map(|acknowledgement| acknowledgement.unconfirmed_reason.as_ref());
    if let Some(reason) = reason.filter(|_| !receipt.is_delivered()) {
        // Unlike a setpoint, the order needs no majority.
        print_line(&format!("{name}: accepted, but {reason}"));
        for (index, reply) in receipt.replies.iter().enumerate() {
            if let Some(Err(error)) = reply {
                print_line(&format!("{} {error}", client.get_url(index)));
            }
        }
    } else {
        print_line(&format!("{name}: {}", receipt.describe_replies(client)));
    }
    if receipt.is_acknowledged()
        && let Ok((_, status)) = client.fetch_best_status()
        && let Some(site_count @ 1..) = status.unreachable_site_count
    {
        print_line(&format!(
            "Unreachable sites, which receive it when they reconnect: {site_count}"
        ));
    }
    Ok(ExitCode::from(u8::from(!receipt.is_delivered())))
}
