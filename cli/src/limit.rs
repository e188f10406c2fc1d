//! `nexbridge limit`.

use crate::setpoint::{describe_source, print_line};
use anyhow::{Context, Result, ensure};
use nexbridge_api::quantity::{format_time, parse_power, parse_time};
use nexbridge_api::{ActiveLimit, LimitId, LimitState, LimitTerms, Status};
use nexbridge_client::{LimitClient, LimitSigner, Receipt, select_replaced_limits};
use nexbridge_node::read_wall_clock;
use nexbridge_types::limit::{Limit, LimitKind};
use nexbridge_types::zone::{Direction, MAX_STOP_TIME, ZoneName};
use nexbridge_types::{FleetTime, Power};
use nexbridged::connection::{OperatorArguments, parse_hold};
use std::process::ExitCode;
use std::time::Duration;

/// Exceeds the time after which the leases of lost sites have lost their effect.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
enum Scope {
    Fleet,
    Zone(ZoneName),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct Arguments {
    /// What to limit: `fleet`, or the name of a zone
    #[arg(value_parser = parse_scope)]
    scope: Scope,
    /// Cap the power that the fleet's sites move into each other, such as 2MW. Without a time, it replaces the standing cap
    #[arg(long, group = "change", value_name = "POWER", allow_hyphen_values = true, value_parser = parse_magnitude)]
    circulating: Option<Power>,
    /// Limit the zone's net discharge power below the manifest's limit. Without a time, it replaces the standing one
    #[arg(long, group = "change", value_name = "POWER", allow_hyphen_values = true, value_parser = parse_magnitude)]
    export: Option<Power>,
    /// The same for its net charge power
    #[arg(long, group = "change", value_name = "POWER", allow_hyphen_values = true, value_parser = parse_magnitude)]
    import: Option<Power>,
    /// End the fleet's caps, or the operator's limits of the zone, timed ones included
    #[arg(long, group = "change", conflicts_with_all = ["circulating", "export", "import", "from", "until", "duration"])]
    clear: bool,
    /// Bind by this time, such as 2027-01-31T14:00+01:00 [default: at once]
    #[arg(long, value_name = "TIME", value_parser = parse_fleet_time)]
    from: Option<FleetTime>,
    /// End at this time. The standing limit, if any, then applies again
    #[arg(long, value_name = "TIME", value_parser = parse_fleet_time)]
    until: Option<FleetTime>,
    /// End this long after the start, such as 90min
    #[arg(long = "for", value_name = "DURATION", conflicts_with = "until", value_parser = parse_hold)]
    duration: Option<Duration>,
    #[command(flatten)]
    operator: OperatorArguments,
}

fn parse_scope(text: &str) -> Result<Scope> {
    if text.eq_ignore_ascii_case("fleet") {
        return Ok(Scope::Fleet);
    }
    Ok(Scope::Zone(text.parse()?))
}

pub fn parse_magnitude(text: &str) -> Result<Power> {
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
    /// Returns each kind of limit that the scope has, with its new power if there is one.
    fn list_kinds(&self) -> Result<Vec<(LimitKind, Option<Power>)>> {
        let Scope::Zone(name) = self.scope else {
            ensure!(
                self.export.or(self.import).is_none(),
                "--export and --import limit a zone; name one instead of `fleet`"
            );
            return Ok(vec![(LimitKind::Circulating, self.circulating)]);
        };
        ensure!(
            self.circulating.is_none(),
            "--circulating limits the whole fleet; give `fleet` instead of `{name}`"
        );
        let kinds = Direction::ALL.map(|direction| LimitKind::Zone(name, direction));
        Ok(kinds.into_iter().zip([self.export, self.import]).collect())
    }

    fn build_limit(
        &self,
        kind: LimitKind,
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
            kind,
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
    let (kinds, statuses) = (arguments.list_kinds()?, client.fetch_statuses()?);
    if arguments.clear {
        let kinds = Vec::from_iter(kinds.iter().map(|(kind, _)| *kind));
        return Ok(ExitCode::from(u8::from(!clear_limits(
            &client, &statuses, &kinds,
        ))));
    }
    let (mut is_done, mut submissions) = (true, Vec::new());
    // Both directions take effect before either is awaited.
    for (kind, power) in kinds
        .into_iter()
        .filter_map(|(kind, power)| Some((kind, power?)))
    {
        let limit = arguments.build_limit(kind, power, &statuses, read_wall_clock(None))?;
        let replaced = select_replaced_limits(&statuses, &[kind], Some(&limit));
        let id = submit_limit(&client, limit, &replaced);
        is_done &= id.is_some() && release_limits(&client, &replaced);
        submissions.extend(id.map(|id| (id, limit, replaced)));
    }
    for (id, limit, replaced) in submissions {
        is_done &= wait_for_delivery(&client, id, limit, &replaced)?;
    }
    Ok(ExitCode::from(u8::from(!is_done)))
}

fn clear_limits(client: &LimitClient, statuses: &[Status], kinds: &[LimitKind]) -> bool {
    let replaced = select_replaced_limits(statuses, kinds, None);
    if replaced.is_empty() {
        print_line("No gateway that has answered had a limit");
        return statuses.iter().any(|status| status.holds_command);
    }
    release_limits(client, &replaced)
}

/// Returns its id once the gateways have confirmed it.
fn submit_limit(client: &LimitClient, limit: Limit, replaced: &[ActiveLimit]) -> Option<LimitId> {
    let (id, receipt) = client.submit_limit(limit);
    if receipt.is_delivered() {
        return Some(id);
    }
    let failure = describe_failure(client, &receipt);
    print_line(&format!("Limit of {}: {failure}", LimitTerms::from(limit)));
    if !replaced.is_empty() {
        print_line("The earlier limits stay");
    }
    None
}

fn wait_for_delivery(
    client: &LimitClient,
    id: LimitId,
    limit: Limit,
    replaced: &[ActiveLimit],
) -> Result<bool> {
    let mut timeout = DELIVERY_TIMEOUT;
    if limit.kind != LimitKind::Circulating {
        timeout += MAX_STOP_TIME;
    }
    let status = client.wait_for_limit(id, timeout)?;
    let (outcome, is_done) = describe_outcome(&status, id, timeout);
    print_line(&format!("Limit of {}: {outcome}", LimitTerms::from(limit)));
    let is_rival = |held: &&ActiveLimit| {
        held.applies()
            && Limit::from(held.limit).kind.matches(limit.kind)
            && replaced.iter().all(|old| old.id != held.id)
    };
    if let Some(lowest) = status.limits.iter().find(is_rival)
        && lowest.limit.power_w < limit.power.0
    {
        print_line(&format!("A lower limit also applies: {}", lowest.limit));
    }
    Ok(is_done)
}

fn describe_outcome(status: &Status, id: LimitId, timeout: Duration) -> (String, bool) {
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
                "NOT DELIVERED after {timeout:?}: it is stored, but not every site has confirmed that it binds"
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
        print_line(&format!("Released the limit of {}", held.limit));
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
            let limit = arguments.build_limit(
                LimitKind::Circulating,
                Power(1),
                &[status],
                FleetTime(5_000),
            );
            assert_eq!(limit.unwrap().ends_at, Some(FleetTime(expected_end_ms)));
        }
    }
}
