//! P1 with a dishonest site: the time that the fleet has, and who may be cut off.

use super::{Rule, Run};
use crate::traces::{ExclusionKind, ExclusionRow};
use crate::{Fault, FaultAction, Traces};
use nexbridge_types::NodeId;

/// Power and status are right again this long after a lie begins.
const LIE_DEADLINE_S: f64 = 60.0;

fn has_lied(faults: &[Fault], site: NodeId, time_s: f64) -> bool {
    (faults.iter())
        .any(|fault| fault.action.is_lie() && fault.time_s <= time_s && fault.nodes.contains(&site))
}

/// Returns a partition for each time that a liar was cut off. An honest site always stays counted.
pub(super) fn list_isolations(traces: &Traces) -> Vec<Fault> {
    let is_isolation = |row: &&ExclusionRow| {
        row.kind != ExclusionKind::LinkCut && has_lied(&traces.faults, row.site_id, row.time_s)
    };
    let build_partition = |row: &ExclusionRow| Fault {
        time_s: row.time_s,
        action: FaultAction::Partition,
        nodes: vec![row.site_id],
        duration_s: row.duration_s,
        value: None,
    };
    traces
        .exclusions
        .iter()
        .filter(is_isolation)
        .map(build_partition)
        .collect()
}

impl Run<'_> {
    /// Returns the latest deadline of the lies that began at most 60 s before `time_s`.
    pub(super) fn find_lie_deadline_s(&self, time_s: f64) -> Option<f64> {
        let begun_count = self.lie_times.partition_point(|start_s| *start_s <= time_s);
        let deadline_s = self.lie_times[..begun_count].last()? + LIE_DEADLINE_S;
        (time_s <= deadline_s).then_some(deadline_s)
    }
}

/// Only a liar is named or suspended, and only a link with a liar at one end is cut.
pub(super) fn check_accusations(run: &Run) -> Rule {
    let mut rule = Rule::new(
        "only_liars_named",
        "the audit excluded no site and cut no link",
    );
    for row in &run.traces.exclusions {
        let accused = Vec::from_iter([row.site_id].into_iter().chain(row.peer_site_id));
        let has_liar = (accused.iter()).any(|site| has_lied(&run.traces.faults, *site, row.time_s));
        rule.expect(has_liar, || {
            format!(
                "the audit accuses {accused:?} at {} s, but none of them has lied",
                row.time_s
            )
        });
    }
    rule
}
