//! P3 and P4: the two copies of every flow record.

use super::{DISPATCH_DEADLINE_S, Distribution, Figures, Rule, Run};
use crate::FaultAction;
use crate::traces::{RecordState, SaveRow};
use nexbridge_types::NodeId;
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;

/// Connected counterparties save a record within this time.
pub(super) const SAVE_DEADLINE_S: f64 = 30.0;

/// Holder, counterparty and interval.
type CopyKey = (NodeId, NodeId, u64);

/// Returns the key and the energy for which the holder is paid, if the holder is a counterparty.
pub(super) fn orient_record(
    holder: NodeId,
    ends: (NodeId, NodeId),
    interval: u64,
    energy_wh: i64,
) -> Option<(CopyKey, i64)> {
    match ends {
        (site_a, site_b) if holder == site_a => Some(((holder, site_b, interval), energy_wh)),
        (site_a, site_b) if holder == site_b => {
            Some(((holder, site_a, interval), energy_wh.saturating_neg()))
        }
        _ => None,
    }
}

impl Run<'_> {
    pub(super) fn get_interval_end_s(&self, interval: u64) -> f64 {
        (interval as f64 + 1.0) * f64::from(self.scenario.settings.settlement_interval_s)
    }

    /// The intervals that end at least 30 s before the run does.
    pub(super) fn list_due_intervals(&self) -> impl Iterator<Item = u64> {
        (0..).take_while(|interval| {
            self.get_interval_end_s(*interval) + SAVE_DEADLINE_S <= self.duration_s
        })
    }

    /// The end of the first 30 s from `start_s` on in which all the sites are connected.
    pub(super) fn find_save_deadline_s(&self, sites: &[NodeId], mut start_s: f64) -> f64 {
        let find_outage_end = |id: &NodeId, start_s: f64| {
            self.topology.find_outage_end(
                self.scenario.find_site_index(*id)?,
                start_s,
                start_s + SAVE_DEADLINE_S,
            )
        };
        while let Some(end_s) = sites.iter().find_map(|id| find_outage_end(id, start_s)) {
            start_s = end_s;
        }
        start_s + SAVE_DEADLINE_S
    }

    /// By node, the end of its last wipe or rollback.
    pub(super) fn list_disk_losses(&self) -> FxHashMap<NodeId, f64> {
        let mut end_times = FxHashMap::default();
        let faults = self.traces.faults.iter();
        for fault in
            faults.filter(|fault| matches!(fault.action, FaultAction::Wipe | FaultAction::Rollback))
        {
            for node in &fault.nodes {
                let end_s = end_times.entry(*node).or_insert(0.0_f64);
                *end_s = end_s.max(fault.get_end_s());
            }
        }
        end_times
    }
}

struct RecordCopies<'a> {
    run: &'a Run<'a>,
    copies: FxHashMap<CopyKey, (i64, RecordState)>,
    disk_losses: FxHashMap<NodeId, f64>,
}

fn format_copy((holder, counterparty, interval): CopyKey) -> String {
    format!("site {holder}'s record with site {counterparty} for interval {interval}")
}

/// Returns the rules of P3, and the rule of P4 on lost disks.
pub(super) fn check_records(run: &Run, figures: &mut Figures) -> (Vec<Rule>, Rule) {
    let mut matching = Rule::new("matching_copies", "no record is saved");
    let mut survival = Rule::new(
        "records_survive_disk_loss",
        "no holder of a saved record lost its disk",
    );
    let mut records = RecordCopies {
        run,
        copies: FxHashMap::default(),
        disk_losses: run.list_disk_losses(),
    };
    for row in &run.traces.records {
        let Some((key, energy_wh)) = orient_record(
            row.holder,
            (row.site_a, row.site_b),
            row.interval,
            row.energy_wh,
        ) else {
            matching.expect(false, || {
                format!(
                    "site {} holds a record of sites {} and {}",
                    row.holder, row.site_a, row.site_b
                )
            });
            continue;
        };
        match records.copies.entry(key) {
            Entry::Occupied(_) => {
                matching.expect(false, || format!("{} occurs twice", format_copy(key)))
            }
            Entry::Vacant(entry) => _ = entry.insert((energy_wh, row.state)),
        }
    }
    // Equal and opposite copies also make the saved records of an interval sum to zero.
    for (&key @ (holder, counterparty, interval), &(energy_wh, state)) in &records.copies {
        if state == RecordState::Pending {
            figures.pending_copy_count += 1;
            continue;
        }
        figures.saved_copy_count += 1;
        let other_key = (counterparty, holder, interval);
        let other_wh = records
            .copies
            .get(&other_key)
            .map(|(other_wh, _)| other_wh.saturating_neg());
        if other_wh.is_none() && records.may_be_missing(other_key) {
            continue;
        }
        let describe = || match other_wh {
            Some(other_wh) => format!(
                "{} is saved with {energy_wh} Wh, but the other copy has {other_wh} Wh",
                format_copy(key)
            ),
            None => format!(
                "{} is saved, but the other copy is missing",
                format_copy(key)
            ),
        };
        matching.expect(other_wh == Some(energy_wh), describe);
        if records
            .disk_losses
            .get(&counterparty)
            .is_some_and(|end_s| *end_s > run.get_interval_end_s(interval))
        {
            survival.expect(other_wh == Some(energy_wh), describe);
        }
    }
    let mut timely = records.check_timeliness();
    let immutable = records.check_saves(&mut timely, figures);
    (vec![timely, matching, immutable], survival)
}

impl RecordCopies<'_> {
    /// Whether the holder lost its disk and has not had 30 s with the counterparty since.
    fn may_be_missing(&self, (holder, counterparty, _): CopyKey) -> bool {
        self.disk_losses.get(&holder).is_some_and(|end_s| {
            self.run
                .find_save_deadline_s(&[holder, counterparty], *end_s)
                > self.run.duration_s
        })
    }

    fn get_deadline_s(&self, (holder, counterparty, interval): CopyKey) -> f64 {
        self.run.find_save_deadline_s(
            &[holder, counterparty],
            self.run.get_interval_end_s(interval),
        )
    }

    fn check_timeliness(&self) -> Rule {
        let run = self.run;
        let mut rule = Rule::new(
            "saved_in_time",
            "no two sites were connected for 30 s after the end of an interval",
        );
        for interval in run.list_due_intervals() {
            let end_s = run.get_interval_end_s(interval);
            let is_present = |id| {
                run.scenario.find_site_index(id).is_some_and(|index| {
                    run.topology.is_connected_throughout(
                        index,
                        end_s - DISPATCH_DEADLINE_S,
                        end_s + SAVE_DEADLINE_S,
                    )
                })
            };
            for key in run
                .scenario
                .links
                .iter()
                .flat_map(|&(a, b)| [(a, b, interval), (b, a, interval)])
            {
                let state = self.copies.get(&key).map(|(_, state)| *state);
                // A link needs no record for an interval at whose end a counterparty was absent.
                let is_required = state.is_some() || is_present(key.0) && is_present(key.1);
                let is_recovering =
                    self.may_be_missing(key) || self.may_be_missing((key.1, key.0, interval));
                if is_required && !is_recovering && self.get_deadline_s(key) <= run.duration_s {
                    rule.expect(state == Some(RecordState::Saved), || {
                        let condition = if state.is_some() {
                            "pending"
                        } else {
                            "missing"
                        };
                        format!(
                            "{} is {condition}; it was due at {:.1} s",
                            format_copy(key),
                            self.get_deadline_s(key)
                        )
                    });
                }
            }
        }
        rule
    }

    /// A record that was once reported as saved stays saved with the same energy.
    fn check_saves(&self, timely: &mut Rule, figures: &mut Figures) -> Rule {
        let mut rule = Rule::new(
            "saved_records_never_change",
            "the run did not record when records were saved",
        );
        let mut first_times = FxHashMap::<CopyKey, f64>::default();
        for &SaveRow {
            time_s,
            holder,
            site_a,
            site_b,
            interval,
            energy_wh,
        } in &self.run.traces.saves
        {
            let Some((key, energy_wh)) =
                orient_record(holder, (site_a, site_b), interval, energy_wh)
            else {
                continue;
            };
            first_times
                .entry(key)
                .and_modify(|first_s| *first_s = first_s.min(time_s))
                .or_insert(time_s);
            let copy = self.copies.get(&key);
            let is_kept = copy == Some(&(energy_wh, RecordState::Saved))
                || self.may_be_missing(key)
                    && copy.is_none_or(|(final_wh, _)| *final_wh == energy_wh);
            rule.expect(is_kept, || {
                format!(
                    "{} was saved with {energy_wh} Wh at {time_s:.1} s, but is {copy:?} at the end",
                    format_copy(key)
                )
            });
        }
        // The time of a copy that was restored after a disk loss may be that of the restoration.
        first_times.retain(|(holder, counterparty, _), _| {
            !self.disk_losses.contains_key(holder) && !self.disk_losses.contains_key(counterparty)
        });
        for (&key, &time_s) in &first_times {
            let deadline_s = self.get_deadline_s(key);
            timely.expect(time_s <= deadline_s, || {
                format!(
                    "{} was saved at {time_s:.1} s; it was due at {deadline_s:.1} s",
                    format_copy(key)
                )
            });
        }
        let delays = first_times
            .iter()
            .map(|(key, time_s)| time_s - self.run.get_interval_end_s(key.2));
        figures.save_time_s = Distribution::new(delays.collect());
        rule
    }
}
