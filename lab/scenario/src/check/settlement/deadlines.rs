//! When a site must have saved an interval, or restored a lost disk.

use crate::FaultAction;
use crate::check::{Distribution, Figures, Rule, Run};
use crate::traces::RecordState;
use nexbridge_types::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;

/// A connected site saves within this time.
pub(super) const SAVE_DEADLINE_S: f64 = 30.0;

impl Run<'_> {
    pub(super) fn get_interval_length_s(&self) -> f64 {
        self.scenario.settings.settlement_interval_s.into()
    }

    pub(super) fn get_interval_end_s(&self, interval: u32) -> f64 {
        (f64::from(interval) + 1.0) * self.get_interval_length_s()
    }

    /// The intervals that end within the run.
    pub(super) fn iterate_intervals(&self) -> impl Iterator<Item = u32> {
        (0..).take_while(|interval| self.get_interval_end_s(*interval) <= self.duration_s)
    }

    /// The end of the first 30 s from `start_s` on in which the site is connected and the log works.
    pub(super) fn find_save_deadline_s(&self, site_index: usize, mut start_s: f64) -> f64 {
        let find_outage_end = |start_s: f64| {
            let end_s = start_s + SAVE_DEADLINE_S;
            let log_outage = (self.log_outages.iter())
                .find(|outage| outage.end > start_s && outage.start < end_s);
            (self.topology.find_outage_end(site_index, start_s, end_s))
                .or(log_outage.map(|outage| outage.end))
        };
        while let Some(end_s) = find_outage_end(start_s) {
            start_s = end_s;
        }
        start_s + SAVE_DEADLINE_S
    }

    /// By node, the end of its last wipe or rollback.
    pub(super) fn list_disk_losses(&self) -> FxHashMap<NodeId, f64> {
        let mut end_times = FxHashMap::default();
        for fault in &self.traces.faults {
            if matches!(fault.action, FaultAction::Wipe | FaultAction::Rollback) {
                for node in &fault.nodes {
                    let end_s = end_times.entry(*node).or_insert(0.0_f64);
                    *end_s = end_s.max(fault.get_end_s());
                }
            }
        }
        end_times
    }
}

/// The sites that lost their disk, and have not been connected for 30 s since.
pub(super) fn list_recovering_sites(run: &Run) -> FxHashSet<NodeId> {
    let is_recovering = |&(id, end_s): &(NodeId, f64)| {
        (run.scenario.find_site_index(id))
            .is_some_and(|index| run.find_save_deadline_s(index, end_s) > run.duration_s)
    };
    let losses = run.list_disk_losses().into_iter();
    losses.filter(is_recovering).map(|(id, _)| id).collect()
}

pub(super) fn check_timeliness(run: &Run, figures: &mut Figures) -> Rule {
    let mut rule = Rule::new(
        "saved_in_time",
        "no site was connected for 30 s after the end of an interval",
    );
    // By site and by the last interval of a receipt, when it was first saved.
    let mut save_times = FxHashMap::<NodeId, BTreeMap<u32, f64>>::default();
    for save in &run.traces.ledgers.saves {
        if save.record.state == RecordState::Saved {
            let time_s = save.time_s.unwrap_or(f64::INFINITY);
            let times = save_times.entry(save.record.holder).or_default();
            let first_s = times.entry(save.record.interval).or_insert(time_s);
            *first_s = first_s.min(time_s);
        }
    }
    let mut delays_s = Vec::new();
    for (index, site) in run.scenario.sites.iter().enumerate() {
        let mut times = save_times.remove(&site.id).unwrap_or_default();
        // A saved receipt implies its predecessors, which a new disk may restore much later.
        let mut earliest_s = f64::INFINITY;
        for time_s in times.values_mut().rev() {
            earliest_s = earliest_s.min(*time_s);
            *time_s = earliest_s;
        }
        for interval in run.iterate_intervals() {
            let end_s = run.get_interval_end_s(interval);
            let deadline_s = run.find_save_deadline_s(index, end_s);
            let time_s =
                (times.range(interval..).next()).map_or(f64::INFINITY, |(_, time_s)| *time_s);
            if time_s.is_finite() && (run.topology).is_connected_throughout(index, end_s, time_s) {
                delays_s.push(time_s - end_s);
            }
            if deadline_s <= run.duration_s {
                rule.expect(time_s <= deadline_s, || {
                    format!(
                        "site {} saved interval {interval} at {time_s:.1} s; it was due at {deadline_s:.1} s",
                        site.id
                    )
                });
            }
        }
    }
    figures.save_time_s = Distribution::new(delays_s);
    rule
}
