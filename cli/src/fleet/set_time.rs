//! `nexbridge fleet set-time`.

use crate::setpoint::{ANNOUNCEMENT_TIMEOUT, describe_source, print_line};
use anyhow::{Result, ensure};
use nexbridge_api::Status;
use nexbridge_api::quantity::format_time;
use nexbridge_fleet::host::wait_until;
use nexbridge_node::read_wall_clock;
use nexbridged::connection::OperatorArguments;

/// This machine's clock agrees with others if it is this close to them.
const MAX_DIFFERENCE_MS: u64 = 5_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Set it even if neither the gateways' clocks nor the sites' agree with this machine's
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    operator: OperatorArguments,
}

/// Whether the gateways' or the sites' clocks are `step_ms` from the fleet time too, or none is usable.
fn is_step_confirmed(status: &Status, step_ms: i64) -> bool {
    let errors_ms = Vec::from_iter(
        status
            .clocks
            .gateway_error_ms
            .into_iter()
            .chain(status.clocks.site_error_ms),
    );
    errors_ms.is_empty()
        || (errors_ms.iter()).any(|error_ms| error_ms.abs_diff(step_ms) <= MAX_DIFFERENCE_MS)
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (operator, _) = arguments.operator.create_operator()?;
    let operator = operator.with_source(&describe_source("fleet set-time"));
    let client = operator.get_client();
    let (_, status) = client
        .get_runtime()
        .block_on(operator.request_best_status())?;
    let time = read_wall_clock(None);
    let step_ms = time.0 as i64 - status.fleet_time_ms as i64;
    let (old_time, new_time) = (format_time(status.fleet_time_ms), format_time(time.0));
    ensure!(
        arguments.force || is_step_confirmed(&status, step_ms),
        "this machine's clock shows {new_time}, and neither the gateways' clocks nor the sites' agree with it. \
         Intervals that a wrong time ends are final. If it is right, add --force"
    );
    let receipt = operator
        .submit_fleet_time(read_wall_clock(None))
        .wait_for_all_replies();
    ensure!(
        receipt.is_delivered(),
        "{}",
        receipt.describe_replies(client)
    );
    let is_applied = || {
        let (_, status) = client.fetch_best_status()?;
        let error_ms = status.fleet_time_ms.abs_diff(read_wall_clock(None).0);
        Ok(status.clocks.is_anchored && error_ms <= MAX_DIFFERENCE_MS)
    };
    ensure!(
        wait_until(ANNOUNCEMENT_TIMEOUT, is_applied)?,
        "a gateway has taken the time, but the fleet has not; check that this machine reaches every gateway"
    );
    print_line(&format!(
        "The fleet time was {old_time}, and is now {new_time}"
    ));
    if status.clocks.is_anchored && step_ms < -(MAX_DIFFERENCE_MS as i64) {
        print_line(&format!(
            "No interval ends before {old_time}, because the earlier ones are final"
        ));
    }
    Ok(())
}
