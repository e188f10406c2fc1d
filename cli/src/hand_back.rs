//! `nexbridge hand-back`.

use crate::setpoint::{ANNOUNCEMENT_TIMEOUT, describe_source, print_line};
use anyhow::{Result, ensure};
use nexbridge_api::Control;
use nexbridge_fleet::host::wait_until;
use nexbridged::connection::OperatorArguments;
use std::process::ExitCode;

/// Exits with 1 unless the status shows remote control.
pub fn run(arguments: OperatorArguments) -> Result<ExitCode> {
    let (operator, _) = arguments.create_operator()?;
    let operator = operator.with_source(&describe_source("hand-back"));
    let receipt = operator.submit_hand_back().wait_for_all_replies();
    let client = operator.get_client();
    print_line(&format!("Hand-back: {}", receipt.describe_replies(client)));
    if !receipt.is_delivered() {
        return Ok(ExitCode::FAILURE);
    }
    let is_remote = || Ok(client.fetch_best_status()?.1.control == Control::Remote);
    ensure!(
        wait_until(ANNOUNCEMENT_TIMEOUT, is_remote)?,
        "control is still manual; check that this machine reaches every gateway, and that no client sends new setpoints"
    );
    Ok(ExitCode::SUCCESS)
}
