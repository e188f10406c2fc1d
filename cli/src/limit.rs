//! `nexbridge limit`.

use crate::setpoint::{describe_source, print_line};
use anyhow::{Context, Result, ensure};
use nexbridge_api::quantity::{format_quantity, format_time, parse_power, parse_time};
use nexbridge_api::{ActiveLimit, LimitId, LimitState, LimitTerms, Status};
use nexbridge_client::{LimitClient, LimitSigner, Receipt, select_replaced_limits};
use nexbridge_node::read_wall_clock;
use nexbridge_types::limit::{Limit, LimitKind};
use nexbridge_types::{FleetTime, Power};
use nexbridged::gateway::{OperatorArguments, parse_hold};
use std::process::ExitCode;
use std::time::Duration;

/// Exceeds the time after which the leases of lost sites have lost their effect.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, clap::ValueEnum)]
enum Scope {
    /// All sites
    Fleet,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true))]
pub struct Arguments {
    /// What to limit
    #[arg(ignore_case = true)]
    scope: Scope,
    /// Cap the power that sites move into each other, such as 2MW. Without a time, it replaces the standing cap
    #[arg(long, group = "change", value_name = "POWER", allow_hyphen_values = true, value_parser = parse_magnitude)]
    circulating: Option<Power>,
    /// End all limits, timed ones included
    #[arg(long, group = "change", conflicts_with_all = ["from", "until", "duration"])]
    clear: bool,
    /// Bind by this time, such as 2027-01-31T14:00+01:00 [default: at once]
    #[arg(long, value_name = "TIME", value_parser = parse_fleet_time)]
    from: Option<FleetTime>,
    /// End at this time. The standing cap, if any, then applies again
    #[arg(long, value_name = "TIME", value_parser = parse_fleet_time)]
    until: Option<FleetTime>,
    /// End this long after the start, such as 90min
    #[arg(long = "for", value_name = "DURATION", conflicts_with = "until", value_parser = parse_hold)]
    duration: Option<Duration>,
    #[command(flatten)]
    operator: OperatorArguments,
}

fn parse_magnitude(text: &str) -> Result<Power> {
    let power = parse_power(text)?;
    ensure!(power >= Power::ZERO, "expected a magnitude of at least 0W");
    Ok(power)
}

fn parse_fleet_time(text: &str) -> Result<FleetTime> {
    let time_ms = parse_time(text).map_err(anyhow::Error::msg)?;
    Ok(FleetTime(
        time_ms.try_into().context("expected a time after 1970")?,
    ))
}

impl Arguments {
    fn build_limit(
        &self,
        power: Power,
        statuses: &[Status],
        wall_time: FleetTime,
    ) -> Result<Limit> {
        let mut ends_at = self.until;
        if let Some(duration) = self.duration {
            let dated = statuses.iter().filter(|status| status.clocks.is_anchored);
            // Either clock may be wrong, and `fleet set-time` may correct the fleet's. The later one never ends it early.
            let now =
                (dated.map(|status| FleetTime(status.fleet_time_ms))).fold(wall_time, Ord::max);
            let start = self.from.unwrap_or(now);
            ends_at = Some(FleetTime(start.0 + duration.as_millis() as u64));
        }
        if let Some((start, end)) = self.from.zip(ends_at) {
            let [from, until] = [start, end].map(|time| format_time(time.0));
            ensure!(
                start < end,
                "--from ({from}) must precede --until ({until})"
            );
        }
        Ok(Limit {
            kind: LimitKind::Circulating,
            power,
            starts_at: self.from,
            ends_at,
        })
    }
}

/// Exits with 1 unless the limit binds at every site, or is confirmed and starts later.
pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let connection = &arguments.operator.connection;
    let client = LimitClient {
        gateways: connection.create_client()?,
        signer: LimitSigner {
            fleet_id: connection.read_parameters()?.fleet_id,
            secret: arguments.operator.read_secret()?,
        },
        source: describe_source("limit"),
    };
    let statuses = client.fetch_statuses()?;
    let limit = (arguments
        .circulating
        .map(|power| arguments.build_limit(power, &statuses, read_wall_clock(None))))
    .transpose()?;
    let replaced = select_replaced_limits(&statuses, limit.as_ref());
    let is_done = match limit {
        Some(limit) => set_limit(&client, limit, &replaced)?,
        None if replaced.is_empty() => {
            print_line("No gateway that has answered had a limit");
            statuses.iter().any(|status| status.holds_command)
        }
        None => release_limits(&client, &replaced),
    };
    Ok(ExitCode::from(u8::from(!is_done)))
}

fn set_limit(client: &LimitClient, limit: Limit, replaced: &[ActiveLimit]) -> Result<bool> {
    let name = format!("Limit of {}", describe_terms(&limit.into()));
    let (id, receipt) = client.submit_limit(limit);
    if !receipt.is_delivered() {
        print_line(&format!("{name}: {}", describe_failure(client, &receipt)));
        if !replaced.is_empty() {
            print_line("The earlier limits stay");
        }
        return Ok(false);
    }
    let is_released = release_limits(client, replaced);
    let status = client.wait_for_limit(id, DELIVERY_TIMEOUT)?;
    let (outcome, is_done) = describe_outcome(&status, id);
    print_line(&format!("{name}: {outcome}"));
    let is_replaced = |held: &ActiveLimit| replaced.iter().any(|old| old.id == held.id);
    if let Some(lowest) = (status.limits.iter()).find(|held| held.applies() && !is_replaced(held))
        && lowest.limit.power_w < limit.power.0
    {
        let terms = describe_terms(&lowest.limit);
        print_line(&format!("A lower limit also applies: {terms}"));
    }
    Ok(is_done && is_released)
}

fn describe_outcome(status: &Status, id: LimitId) -> (String, bool) {
    let held = status.limits.iter().find(|held| held.id == id);
    let count = status.unreachable_site_count.unwrap_or(0);
    match held.map_or(LimitState::Released, |held| held.state) {
        LimitState::Delivered => ("delivered, it binds at every site".into(), true),
        LimitState::Scheduled => ("stored and scheduled".into(), true),
        LimitState::Partial => (
            format!(
                "NOT DELIVERED: it binds at the reachable sites. Unreachable sites, which may not know of any limit \
                 and balance among themselves until they reconnect: {count}"
            ),
            false,
        ),
        LimitState::Pending => (
            format!(
                "NOT DELIVERED after {DELIVERY_TIMEOUT:?}: it is stored, but not every site has confirmed that it binds"
            ),
            false,
        ),
        LimitState::Expired => ("it has expired before its delivery".into(), false),
        LimitState::Released => ("another command has released it".into(), false),
    }
}

fn release_limits(client: &LimitClient, limits: &[ActiveLimit]) -> bool {
    if let Err(receipt) = client.release_limits(limits) {
        let failure = describe_failure(client, &receipt);
        print_line(&format!("Release of the earlier limits: {failure}"));
        return false;
    }
    for held in limits
        .iter()
        .filter(|held| held.state != LimitState::Expired)
    {
        print_line(&format!(
            "Released the limit of {}",
            describe_terms(&held.limit)
        ));
    }
    true
}

fn describe_failure(client: &LimitClient, receipt: &Receipt) -> String {
    let reason = (receipt.iter_acknowledgements())
        .find_map(|acknowledgement| acknowledgement.unconfirmed_reason.as_ref());
    reason.map_or_else(
        || receipt.describe_replies(&client.gateways),
        |reason| format!("accepted, but {reason}"),
    )
}

pub fn describe_terms(terms: &LimitTerms) -> String {
    let mut text = format!("{} circulating", format_quantity(terms.power_w, "W"));
    for (word, time_ms) in [("from", terms.starts_at_ms), ("until", terms.ends_at_ms)] {
        text.extend(time_ms.map(|time_ms| format!(" {word} {}", format_time(time_ms))));
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;

    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        arguments: Arguments,
    }

    #[test]
    fn duration_counts_from_the_later_of_the_fleet_time_and_the_wall_clock() {
        let words = ["limit", "fleet", "--circulating", "1MW", "--for", "90s"];
        let arguments = Command::parse_from(words).arguments;
        for (fleet_time_ms, is_anchored, expected_end_ms) in [
            (1_000, true, 95_000),
            (9_000, true, 99_000),
            (9_000, false, 95_000),
        ] {
            let mut status = Status {
                fleet_time_ms,
                ..Status::default()
            };
            status.clocks.is_anchored = is_anchored;
            let limit = arguments.build_limit(Power(1), &[status], FleetTime(5_000));
            assert_eq!(limit.unwrap().ends_at, Some(FleetTime(expected_end_ms)));
        }
    }
}
