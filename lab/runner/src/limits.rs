//! The operator's changes of the cap on circulating power.

use crate::Interrupt;
use crate::clock::{RunClock, truncate_time};
use anyhow::Result;
use nexbridge_api::LimitState;
use nexbridge_client::{LimitClient, select_replaced_limits};
use nexbridge_scenario::{LimitRow, Scenario, write_limits};
use std::path::Path;

const RETRY_PERIOD_S: f64 = 1.0;

/// Does what `nexbridge limit` does, and returns whether the gateways have confirmed it.
fn change_limit(client: &LimitClient, row: LimitRow) -> bool {
    let (limit, Ok(statuses)) = (row.to_limit(), client.fetch_statuses()) else {
        return false;
    };
    let replaced = select_replaced_limits(&statuses, limit.as_ref());
    limit.is_none_or(|limit| client.submit_limit(limit).1.is_delivered())
        && client.release_limits(&replaced).is_ok()
}

/// Gives the cap of time 0, and returns what is missing until it is delivered.
pub fn find_limit_deficit(client: &LimitClient, scenario: &Scenario) -> Option<String> {
    let row =
        (scenario.limits.first()).filter(|row| row.time_s == 0.0 && row.circulating.is_some())?;
    let statuses = client.fetch_statuses().unwrap_or_default();
    let mut limits = statuses.iter().flat_map(|status| &status.limits).peekable();
    if limits.peek().is_none() {
        change_limit(client, *row);
    }
    (!limits.any(|held| held.state == LimitState::Delivered))
        .then(|| "the cap of time 0 is not delivered".into())
}

/// Submits the later caps, each until it is confirmed or the next is due, and writes their real times to `limits.csv`.
pub fn submit_limits(
    client: &LimitClient,
    scenario: &Scenario,
    clock: &RunClock,
    trace_directory: &Path,
    stop: &Interrupt,
) -> Result<()> {
    let mut submitted = Vec::new();
    for (index, &row) in scenario.limits.iter().enumerate() {
        if clock.sleep_until(row.time_s, stop).is_err() {
            break;
        }
        let is_initial = row.time_s == 0.0;
        let time_s = f64::from(!is_initial) * truncate_time(clock.get_time_s());
        submitted.push(LimitRow { time_s, ..row });
        write_limits(&trace_directory.join("limits.csv"), &submitted)?;
        let next_s = (scenario.limits.get(index + 1)).map_or(f64::INFINITY, |next| next.time_s);
        while !is_initial && !change_limit(client, row) {
            let retry_s = clock.get_time_s() + RETRY_PERIOD_S;
            if retry_s >= next_s || clock.sleep_until(retry_s, stop).is_err() {
                break;
            }
        }
    }
    Ok(())
}
