//! `nexbridge charge-target`.

use super::change_baseline;
use anyhow::{Context, Result, ensure};
use nexbridge_api::quantity::parse_power;
use nexbridge_client::BaselineEdit;
use nexbridge_types::Power;
use nexbridge_types::baseline::{ChargeTarget, RECOVERY_LEAD_RANGE_S};
use nexbridged::connection::{OperatorArguments, parse_hold};
use std::process::ExitCode;
use std::time::Duration;

#[derive(clap::Args)]
pub struct ChargeTargetArguments {
    /// The mean charge level, such as 50%, or `off`
    level: String,
    /// The largest power of the recovery, in either direction
    #[arg(long, value_name = "POWER", allow_hyphen_values = true, value_parser = parse_power)]
    max: Option<Power>,
    /// How often the recovery changes, and how long before each value is announced; 10s to 1h
    #[arg(long, value_name = "DURATION", default_value = "5min", value_parser = parse_hold)]
    lead: Duration,
    #[command(flatten)]
    operator: OperatorArguments,
}

fn parse_target(arguments: &ChargeTargetArguments) -> Result<ChargeTarget> {
    let level = arguments.level.trim();
    let percent = (level.strip_suffix('%'))
        .and_then(|number| number.trim().parse::<f64>().ok())
        .filter(|percent| (0.0..=100.0).contains(percent))
        .with_context(|| format!("the level is `{level}`, expected 0% to 100%, or `off`"))?;
    let max_power = (arguments.max.filter(|power| *power > Power::ZERO))
        .context("--max must give the recovery's largest magnitude, such as 5MW")?;
    let lead_s = arguments.lead.as_secs() as u32;
    ensure!(
        RECOVERY_LEAD_RANGE_S.contains(&lead_s),
        "--lead is {lead_s} s, expected 10 s to 1 hour"
    );
    Ok(ChargeTarget {
        stored_permille: (percent * 10.0).round() as u16,
        max_power,
        lead_s,
    })
}

pub fn run_charge_target(arguments: ChargeTargetArguments) -> Result<ExitCode> {
    let target = (!arguments.level.eq_ignore_ascii_case("off")).then(|| parse_target(&arguments));
    let edit = BaselineEdit::SetChargeTarget(target.transpose()?);
    change_baseline(&arguments.operator, "charge-target", &[edit], |_, _| Ok(()))
}
