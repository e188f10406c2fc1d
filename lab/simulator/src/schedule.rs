//! What happens between windows: faults, their preparation, and the operator's submissions.

use crate::clock::TimeBase;
use crate::simulation::revisions::list_revisions;
use nexbridge_fleet::change::Change;
use nexbridge_scenario::{
    FaultAction, LimitChange, NodeChange, Scenario, build_timeline, compute_snapshot_time_s,
};
use nexbridge_types::{Instant, NodeId, Power};
use std::collections::VecDeque;

/// By then the restarted gateway runs, but it has yet to hear from its neighbors.
const REPLAY_DELAY_S: f64 = 0.025;
/// The operator repeats the prices, because the log may start late.
const PRICE_SUBMISSION_TIMES_S: std::ops::Range<i32> = -8..0;
/// The limits of time 0 are given during the start-up.
const INITIAL_LIMIT_TIME_S: f64 = -12.0;

pub enum Action {
    ChangeNode(NodeId, NodeChange),
    TakeSnapshot(NodeId),
    StartRollback(NodeId),
    SubmitSetpoint(Power),
    SubmitPrices,
    SubmitBaseline,
    ChangeLimit(LimitChange),
    RetryLimitOrders,
    CommitChange(Box<Change>),
    /// Earlier requests reach a gateway again, at the moment at which it knows least.
    ReplaySetpoints(NodeId),
}

/// Returns the actions sorted by time.
pub fn build_schedule(scenario: &Scenario, time_base: TimeBase) -> VecDeque<(Instant, Action)> {
    let interval_s = f64::from(scenario.settings.settlement_interval_s);
    let mut actions = Vec::new();
    let mut add_action = |time_s, action| actions.push((time_base.to_instant(time_s), action));
    for event in build_timeline(&scenario.faults, scenario.settings.duration_s) {
        let fault = &scenario.faults[event.fault_index];
        if event.is_start && fault.action == FaultAction::Rollback {
            let snapshot_time_s = compute_snapshot_time_s(event.time_s, interval_s);
            for &id in &fault.nodes {
                add_action(snapshot_time_s, Action::TakeSnapshot(id));
                add_action(event.time_s, Action::StartRollback(id));
            }
        }
        for (id, change) in event.changes {
            add_action(event.time_s, Action::ChangeNode(id, change));
            if id.is_gateway() && matches!(change, NodeChange::Restart(_)) {
                add_action(event.time_s + REPLAY_DELAY_S, Action::ReplaySetpoints(id));
            }
        }
    }
    for row in scenario.build_setpoint_schedule() {
        add_action(row.time_s, Action::SubmitSetpoint(row.power));
    }
    if scenario.has_baseline() {
        add_action(0.0, Action::SubmitBaseline);
    }
    for row in scenario.list_limit_changes() {
        let time_s = if row.time_s > 0.0 {
            row.time_s
        } else {
            INITIAL_LIMIT_TIME_S
        };
        add_action(time_s, Action::ChangeLimit(row));
    }
    for (time_s, change) in list_revisions(&scenario.relinks) {
        add_action(time_s, Action::CommitChange(Box::new(change)));
    }
    if !scenario.prices.is_empty() {
        for time_s in PRICE_SUBMISSION_TIMES_S {
            add_action(time_s.into(), Action::SubmitPrices);
        }
    }
    actions.sort_by_key(|(time, _)| *time);
    actions.into()
}
