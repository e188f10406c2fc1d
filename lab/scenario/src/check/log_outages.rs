//! When the gateways' log cannot commit although a majority of them is connected.
//!
//! An old disk looks valid, so a restarted gateway takes part only after it has heard from all others.

use super::topology::{STOPPED, Topology};
use crate::Fault;
use std::ops::Range;

/// A gateway has recovered once all gateways have been connected for this time.
const RECOVERY_TIME_S: f64 = 3.0;

pub(super) fn list_log_outages(faults: &[Fault], topology: &Topology) -> Vec<Range<f64>> {
    let mut is_recovered = vec![true; topology.segments[0].gateway_labels.len()];
    let (mut outages, mut complete_since_s) = (Vec::new(), None);
    for segment in &topology.segments {
        let kills = (faults.iter())
            .filter(|fault| fault.action.is_kill() && fault.time_s == segment.start_s);
        for index in kills
            .flat_map(|fault| &fault.nodes)
            .filter_map(|id| id.get_gateway_index())
        {
            is_recovered[usize::from(index)] = false;
            complete_since_s = None;
        }
        let labels = &segment.gateway_labels;
        let is_complete = labels
            .iter()
            .all(|label| *label != STOPPED && *label == labels[0]);
        complete_since_s = is_complete.then(|| complete_since_s.unwrap_or(segment.start_s));
        let recovery_s =
            complete_since_s.map_or(f64::INFINITY, |since_s| since_s + RECOVERY_TIME_S);
        let voters = (labels.iter().zip(&is_recovered))
            .filter(|(label, is_recovered)| Some(**label) == segment.holder && **is_recovered);
        if segment.holder.is_some() && 2 * voters.count() <= labels.len() {
            outages.push(segment.start_s..segment.end_s.min(recovery_s));
        }
        if recovery_s <= segment.end_s {
            is_recovered.fill(true);
        }
    }
    outages
}
