//! Says what the settlement log is doing, and what the operator can do about it.

use crate::api::settlement::{SettlementState, SettlementStatus};
use nexbridge_log::State;
use nexbridge_settlement::gateway::PoolStatus;
use nexbridge_types::NodeId;

pub(super) fn describe_status(
    status: &Result<PoolStatus, String>,
    is_stalled: bool,
) -> SettlementStatus {
    let (state, description) = match status {
        Ok(status) => describe_state(status),
        Err(message) => (SettlementState::Failed, message.clone()),
    };
    let status = status.as_ref().ok();
    SettlementStatus {
        state,
        description,
        is_stalled,
        next_interval: status.and_then(|status| status.next_interval),
        period: status.and_then(|status| status.period),
        applied_index: status.map_or(0, |status| status.applied_index),
    }
}

fn describe_state(status: &PoolStatus) -> (SettlementState, String) {
    const REBUILD_ADVICE: &str = "once the sites are reachable, run `nexbridge fleet rebuild-log`";
    match status.log {
        State::Blocked => (
            SettlementState::DataLost,
            format!("a majority of the gateways has lost the settlement log; {REBUILD_ADVICE}"),
        ),
        _ if status.has_lost_data => (
            SettlementState::DataLost,
            format!("the sites hold headers that the settlement log lacks; {REBUILD_ADVICE}"),
        ),
        State::Probing { awaited } => {
            let ids = Vec::from_iter(
                awaited
                    .iterate_indexes()
                    .map(|index| NodeId::from_gateway_index(index).to_string()),
            );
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
        State::Running { leader: None } => (
            SettlementState::NoMajority,
            "the settlement log has no leader with a majority".into(),
        ),
        State::Running { .. } if status.is_restoring => (
            SettlementState::Restoring,
            "the sites are restoring the settlement log".into(),
        ),
        State::Running { .. } if !status.is_current => (
            SettlementState::Recovering,
            "the settlement log is catching up, or has not started".into(),
        ),
        State::Running {
            leader: Some(index),
        } => (
            SettlementState::Running,
            format!("g{index} leads the settlement log"),
        ),
    }
}
