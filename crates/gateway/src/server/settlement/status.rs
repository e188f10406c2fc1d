//! Says what the settlement log is doing, and what the operator can do about it.

use nexbridge_api::settlement::{SettlementState, SettlementStatus};
use nexbridge_api::{Alarm, Severity};
use nexbridge_log::State;
use nexbridge_settlement::gateway::PoolStatus;
use nexbridge_types::{GatewaySet, NodeId};

pub(super) fn describe_status(
    status: &Result<PoolStatus, String>,
    is_stalled: bool,
) -> SettlementStatus {
    let (state, mut description) = match status {
        Ok(status) => describe_state(status),
        Err(message) => (SettlementState::Failed, message.clone()),
    };
    let status = status.as_ref().ok();
    if status.is_some_and(|status| status.awaits_time) {
        description += "; no interval ends until the fleet time has an anchor";
    }
    if let Some(index) = status.and_then(|status| status.damaged_index) {
        description += &format!(
            "; log entry {index} is unreadable here, and no other gateway has supplied it yet"
        );
    }
    if let Some((file_count, newest_name)) = status.and_then(|status| status.missing_files) {
        description += &format!(
            "; {file_count} of this gateway's files of receipts are missing or damaged, and no other gateway has supplied them yet (the newest is {newest_name})"
        );
    }
    SettlementStatus {
        state,
        description,
        is_stalled,
        next_interval: status.and_then(|status| status.next_interval),
        period: status.and_then(|status| status.period),
        inlet_count: status.map_or(0, |status| status.inlet_count as u32),
        connected_inlet_count: status.map_or(0, |status| status.connected_inlet_count as u32),
        applied_index: status.map_or(0, |status| status.applied_index),
        missing_file_count: (status.and_then(|status| status.missing_files))
            .map_or(0, |(file_count, _)| file_count as u64),
        voter_sets: (status.iter().flat_map(|status| &status.voter_sets))
            .map(|voters| list_gateway_names(*voters))
            .collect(),
        responsive_gateways: status.map_or(Vec::new(), |status| {
            list_gateway_names(status.responsive_gateways)
        }),
    }
}

/// Warns if most inlets lack their link although nearly all sites are reachable, as behind a firewall.
pub(in crate::server) fn find_inlet_alarm(
    settlement: &SettlementStatus,
    reachable_share: f64,
) -> Option<Alarm> {
    const MIN_REACHABLE_SHARE: f64 = 0.9;
    let (count, connected_count) = (settlement.inlet_count, settlement.connected_inlet_count);
    let is_blocked = settlement.state == SettlementState::Running
        && 2 * connected_count < count
        && reachable_share >= MIN_REACHABLE_SHARE;
    is_blocked.then(|| Alarm {
        severity: Severity::Warning,
        message: format!("Only {connected_count} of this gateway's {count} inlets are connected; let all sites reach its UDP port"),
    })
}

fn list_gateway_names(gateways: GatewaySet) -> Vec<String> {
    Vec::from_iter(
        gateways
            .iterate_indexes()
            .map(|index| NodeId::from_gateway_index(index).to_string()),
    )
}

/// Returns a clause that says for which `sites` the `subject` waits, if there are any.
fn describe_awaited_sites(subject: &str, sites: &[NodeId]) -> String {
    const MAX_NAMED_COUNT: usize = 20;
    if sites.is_empty() {
        return String::new();
    }
    let mut names =
        Vec::from_iter(sites.iter().take(MAX_NAMED_COUNT).map(NodeId::to_string)).join(", ");
    if sites.len() > MAX_NAMED_COUNT {
        names += &format!(" and {} more", sites.len() - MAX_NAMED_COUNT);
    }
    format!(
        "; {subject} for these sites: {names}; if one is lost, run `nexbridge fleet retire --force`"
    )
}

fn describe_state(status: &PoolStatus) -> (SettlementState, String) {
    const REBUILD_ADVICE: &str = "once the sites are reachable, run `nexbridge fleet rebuild-log`";
    const UNCONFIRMED: &str =
        "the settlement log waits for a site to show that it and the manifest are the newest";
    match status.log {
        State::Blocked => (
            SettlementState::DataLost,
            format!("a majority of the gateways has lost the settlement log; {REBUILD_ADVICE}"),
        ),
        _ if status.has_lost_data => (
            SettlementState::DataLost,
            format!(
                "the sites hold headers or receipts that the settlement log lacks; {REBUILD_ADVICE}"
            ),
        ),
        State::Unconfirmed
        | State::Probing {
            awaited: GatewaySet(0),
        } => (SettlementState::Recovering, UNCONFIRMED.into()),
        State::Probing { awaited } => {
            let ids = list_gateway_names(awaited);
            (
                SettlementState::Recovering,
                format!(
                    "the settlement log waits for {}; if a gateway is lost, run `nexbridge fleet waive`",
                    ids.join(" and ")
                ),
            )
        }
        State::Copying {
            remaining_entry_count,
        } => (
            SettlementState::Recovering,
            format!("the settlement log is fetching {remaining_entry_count} entries"),
        ),
        State::Running { leader } if leader.is_none() || !status.has_quorum => (
            SettlementState::NoMajority,
            "the settlement log has no leader with a majority".into(),
        ),
        State::Running { .. } if status.is_restoring => (
            SettlementState::Restoring,
            format!(
                "the sites are restoring the settlement log{}",
                describe_awaited_sites("it waits", &status.awaited_sites)
            ),
        ),
        State::Running { .. } if !status.is_log_confirmed => {
            (SettlementState::Recovering, UNCONFIRMED.into())
        }

        State::Running {
            leader: Some(index),
        } if status.is_current => (
            SettlementState::Running,
            format!(
                "g{index} leads the settlement log{}",
                describe_awaited_sites("receipts wait", &status.awaited_sites)
            ),
        ),
        State::Running { .. } => (
            SettlementState::Recovering,
            "the settlement log is catching up, or has not started".into(),
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_inlets_raise_an_alarm_only_if_their_sites_are_reachable() {
        for (inlet_count, connected_inlet_count, reachable_share, expected) in [
            (40, 19, 1.0, true),
            (40, 20, 1.0, false),
            (40, 19, 0.5, false),
            (0, 0, 1.0, false),
        ] {
            let settlement = SettlementStatus {
                state: SettlementState::Running,
                inlet_count,
                connected_inlet_count,
                ..describe_status(&Err(String::new()), false)
            };
            assert_eq!(
                find_inlet_alarm(&settlement, reachable_share).is_some(),
                expected,
                "{settlement:?}"
            );
        }
    }
}
