//! Expands overlapping faults into the state changes of each node.

use crate::{Fault, FaultAction};
use nexbridge_types::NodeId;
use rustc_hash::FxHashMap;

/// A rollback's snapshot precedes the end of the settlement interval by this time.
const SNAPSHOT_LEAD_TIME_S: f64 = 0.5;

/// Returns the time whose data directory a rollback at `fault_time_s` restores. It is negative for a
/// fault in the first settlement interval.
pub fn compute_snapshot_time_s(fault_time_s: f64, interval_s: f64) -> f64 {
    ((fault_time_s / interval_s).ceil() - 1.0) * interval_s - SNAPSHOT_LEAD_TIME_S
}

/// The data directory with which a node restarts. Of overlapping faults, the greatest applies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskState {
    #[default]
    Intact,
    RolledBack,
    Wiped,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeChange {
    /// The process is running or paused, and must be killed.
    Kill,
    /// The process is dead. A `Pause` follows at once if a pause is still active.
    Restart(DiskState),
    /// The process is running.
    Pause,
    /// The process is paused.
    Resume,
    /// The sum of the active clock skews, in seconds.
    SetClockOffset(f64),
    /// A battery fault starts, or its value changes. Of overlapping values, the lowest applies.
    StartBatteryFault(FaultAction, Option<f64>),
    /// The last active battery fault with this action ends.
    EndBatteryFault(FaultAction),
    /// The sum of the values of the active lies with this action, or `None` once the last has ended.
    SetLie(FaultAction, Option<f64>),
    /// Of this many watt-hours.
    RequestAdjustment(i64),
}

/// The start or the end of one fault.
#[derive(Clone, Debug, PartialEq)]
pub struct FaultEvent {
    pub time_s: f64,
    pub fault_index: usize,
    pub is_start: bool,
    /// To apply in order. Empty for network faults, which [`crate::NetworkModel`] applies.
    pub changes: Vec<(NodeId, NodeChange)>,
}

#[derive(Default)]
struct NodeState {
    active_indexes: Vec<usize>,
    disk: DiskState,
}

impl NodeState {
    fn apply_event(&mut self, faults: &[Fault], index: usize, is_start: bool) -> Vec<NodeChange> {
        let fault = &faults[index];
        self.active_indexes.retain(|active| *active != index);
        let others: Vec<_> = self
            .active_indexes
            .iter()
            .map(|other| &faults[*other])
            .collect();
        self.active_indexes.extend(is_start.then_some(index));
        let is_dead = others.iter().any(|other| other.action.is_kill());
        let is_paused = others
            .iter()
            .any(|other| other.action == FaultAction::Pause);
        let mut peers = others
            .into_iter()
            .filter(|other| other.action == fault.action)
            .collect::<Vec<_>>();
        peers.extend(is_start.then_some(fault));
        let values = peers.iter().filter_map(|peer| peer.value);
        self.disk = self.disk.max(match fault.action {
            FaultAction::Wipe => DiskState::Wiped,
            FaultAction::Rollback => DiskState::RolledBack,
            _ => DiskState::Intact,
        });
        match fault.action {
            FaultAction::KillWithBattery if is_start => {
                let kill = (!is_dead).then_some(NodeChange::Kill);
                let stop = NodeChange::StartBatteryFault(fault.action, None);
                kill.into_iter().chain([stop]).collect()
            }
            action if action.is_kill() && is_dead => vec![],
            action if action.is_kill() && is_start => vec![NodeChange::Kill],
            action if action.is_kill() => {
                let restart = NodeChange::Restart(std::mem::take(&mut self.disk));
                std::iter::once(restart)
                    .chain(is_paused.then_some(NodeChange::Pause))
                    .collect()
            }
            FaultAction::Pause if is_dead || is_paused => vec![],
            FaultAction::Pause if is_start => vec![NodeChange::Pause],
            FaultAction::Pause => vec![NodeChange::Resume],
            FaultAction::ClockSkew => vec![NodeChange::SetClockOffset(values.sum())],
            FaultAction::Adjust => Vec::from_iter(
                (fault.value.filter(|_| is_start))
                    .map(|wh| NodeChange::RequestAdjustment(wh as i64)),
            ),
            action if action.is_lie() => {
                vec![NodeChange::SetLie(
                    action,
                    (!peers.is_empty()).then(|| values.sum()),
                )]
            }
            action if peers.is_empty() => vec![NodeChange::EndBatteryFault(action)],
            FaultAction::MeterReset | FaultAction::MeterRollover if !is_start => vec![],
            action => vec![NodeChange::StartBatteryFault(
                action,
                values.reduce(f64::min),
            )],
        }
    }
}

/// Returns the events before `duration_s` in order. At equal times, starts precede ends.
pub fn build_timeline(faults: &[Fault], duration_s: f64) -> Vec<FaultEvent> {
    let mut events = Vec::new();
    for (fault_index, fault) in faults.iter().enumerate() {
        for (time_s, is_start) in [(fault.time_s, true), (fault.get_end_s(), false)] {
            if time_s < duration_s {
                events.push(FaultEvent {
                    time_s,
                    fault_index,
                    is_start,
                    changes: Vec::new(),
                });
            }
        }
    }
    events.sort_by(|left, right| {
        left.time_s
            .total_cmp(&right.time_s)
            .then(right.is_start.cmp(&left.is_start))
    });
    let mut states = FxHashMap::<NodeId, NodeState>::default();
    for event in &mut events {
        let fault = &faults[event.fault_index];
        for &node in fault.nodes.iter().filter(|_| !fault.action.is_network()) {
            let changes = states.entry(node).or_default().apply_event(
                faults,
                event.fault_index,
                event.is_start,
            );
            event
                .changes
                .extend(changes.into_iter().map(|change| (node, change)));
        }
    }
    events
}
