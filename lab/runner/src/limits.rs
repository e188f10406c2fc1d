//! The operator's changes of the cap on circulating power, and of the zones' limits.

use crate::Interrupt;
use crate::clock::{RunClock, truncate_time};
use anyhow::Result;
use nexbridge_api::LimitState;
use nexbridge_client::{LimitClient, select_replaced_limits};
use nexbridge_scenario::{LimitChange, LimitRow, Scenario, write_limits, write_zone_limits};
use nexbridge_types::limit::{Limit, LimitKind};
use std::path::Path;

const RETRY_PERIOD_S: f64 = 1.0;

/// Does what `nexbridge limit` does, and returns whether the gateways have confirmed it.
fn change_limit(client: &LimitClient, change: LimitChange) -> bool {
    let (limit, Ok(statuses)) = (change.to_limit(), client.fetch_statuses()) else {
        return false;
    };
    let replaced = select_replaced_limits(&statuses, &[change.kind], limit.as_ref());
    limit.is_none_or(|limit| client.submit_limit(limit).1.is_delivered())
        && client.release_limits(&replaced).is_ok()
}

/// Gives the limits of time 0, and returns what is missing until they are delivered.
pub fn find_limit_deficit(client: &LimitClient, scenario: &Scenario) -> Option<String> {
    let mut changes = scenario.list_limit_changes();
    changes.retain(|change| change.time_s == 0.0 && change.power.is_some());
    changes.first()?;
    let statuses = client.fetch_statuses().unwrap_or_default();
    changes.retain(|change| {
        let limits = statuses.iter().flat_map(|status| &status.limits);
        let mut limits = limits
            .filter(|held| Limit::from(held.limit).kind == change.kind)
            .peekable();
        if limits.peek().is_none() {
            change_limit(client, *change);
        }
        !limits.any(|held| held.state == LimitState::Delivered)
    });
    (!changes.is_empty()).then(|| "a limit of time 0 is not delivered".into())
}

fn write_changes(directory: &Path, changes: &[LimitChange]) -> Result<()> {
    let caps = changes
        .iter()
        .filter(|change| change.kind == LimitKind::Circulating);
    let rows = Vec::from_iter(caps.map(|change| LimitRow {
        time_s: change.time_s,
        circulating: change.power,
    }));
    write_limits(&directory.join("limits.csv"), &rows)?;
    Ok(write_zone_limits(
        &directory.join("zone_limits.csv"),
        changes,
    )?)
}

/// Submits the later changes, each until it is confirmed or replaced, and writes their real times to the traces.
pub fn submit_limits(
    client: &LimitClient,
    scenario: &Scenario,
    clock: &RunClock,
    trace_directory: &Path,
    stop: &Interrupt,
) -> Result<()> {
    let (mut submitted, mut unconfirmed) = (Vec::new(), Vec::<LimitChange>::new());
    let changes = scenario.list_limit_changes();
    for (index, &change) in changes.iter().enumerate() {
        if clock.sleep_until(change.time_s, stop).is_err() {
            break;
        }
        let is_initial = change.time_s == 0.0;
        let time_s = f64::from(!is_initial) * truncate_time(clock.get_time_s());
        submitted.push(LimitChange { time_s, ..change });
        write_changes(trace_directory, &submitted)?;
        unconfirmed.retain(|earlier| earlier.kind != change.kind);
        unconfirmed.extend((!is_initial).then_some(change));
        let next_s = (changes.get(index + 1)).map_or(f64::INFINITY, |next| next.time_s);
        loop {
            unconfirmed.retain(|change| !change_limit(client, *change));
            let retry_s = clock.get_time_s() + RETRY_PERIOD_S;
            if unconfirmed.is_empty()
                || retry_s >= next_s
                || clock.sleep_until(retry_s, stop).is_err()
            {
                break;
            }
        }
    }
    Ok(())
}
