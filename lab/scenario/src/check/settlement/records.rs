//! The copies of every record, on the final disks and on those that were lost.

use crate::check::{Figures, Rule, Run};
use crate::traces::{Counterparty, Money, RecordRow, RecordState, WattHours};
use nexbridge_types::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};
use std::fmt;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct CopyKey {
    pub holder: NodeId,
    pub counterparty: Counterparty,
    pub interval: u32,
    pub clearing: u8,
}

impl fmt::Display for CopyKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "site {}'s record {} with {} for interval {}",
            self.holder, self.clearing, self.counterparty, self.interval
        )
    }
}

/// What is due to the holder.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Due {
    pub energy_wh: WattHours,
    pub money: Money,
}

impl Due {
    fn negate(self) -> Self {
        Self {
            energy_wh: -self.energy_wh,
            money: -self.money,
        }
    }
}

impl fmt::Display for Due {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} Wh for {}", self.energy_wh, self.money)
    }
}

/// Returns `None` if the holder is not a counterparty.
pub(super) fn orient_record(row: &RecordRow) -> Option<(CopyKey, Due)> {
    let due = Due {
        energy_wh: row.energy_wh,
        money: row.money,
    };
    let (counterparty, due) = if row.holder == row.site_a {
        (row.site_b, due)
    } else if row.site_b == Counterparty::Site(row.holder) {
        (Counterparty::Site(row.site_a), due.negate())
    } else {
        return None;
    };
    let key = CopyKey {
        holder: row.holder,
        counterparty,
        interval: row.interval,
        clearing: row.clearing,
    };
    Some((key, due))
}

pub(super) struct Records<'a> {
    run: &'a Run<'a>,
    recovering: &'a FxHashSet<NodeId>,
    /// The saved copies on the final disks.
    kept: FxHashMap<CopyKey, Due>,
    /// Every copy that any disk held.
    held: FxHashSet<(CopyKey, Due, RecordState)>,
    /// The holder and the interval of every saved copy in `held`.
    saved_receipts: FxHashSet<(NodeId, u32)>,
}

impl<'a> Records<'a> {
    pub fn new(run: &'a Run<'a>, recovering: &'a FxHashSet<NodeId>) -> Self {
        let ledgers = &run.traces.ledgers;
        let is_saved = |row: &&RecordRow| row.state == RecordState::Saved;
        let all_rows =
            (ledgers.records.iter()).chain(ledgers.saves.iter().map(|save| &save.record));
        Self {
            run,
            recovering,
            kept: (ledgers
                .records
                .iter()
                .filter(is_saved)
                .filter_map(orient_record))
            .collect(),
            held: (all_rows.clone())
                .filter_map(|row| orient_record(row).map(|(key, due)| (key, due, row.state)))
                .collect(),
            saved_receipts: (all_rows
                .filter(is_saved)
                .map(|row| (row.holder, row.interval)))
            .collect(),
        }
    }

    fn iterate_saved(&self) -> impl Iterator<Item = (CopyKey, Due)> {
        let saved = self
            .held
            .iter()
            .filter(|(.., state)| *state == RecordState::Saved);
        saved.map(|&(key, due, _)| (key, due))
    }

    /// Equal and opposite copies also make the saved records of a clearing sum to zero.
    pub fn check_matches(&self, figures: &mut Figures) -> Rule {
        let mut rule = Rule::new("matching_copies", "no record between two sites is saved");
        let mut keys = FxHashSet::default();
        for row in &self.run.traces.ledgers.records {
            if !orient_record(row).is_some_and(|(key, _)| keys.insert(key)) {
                rule.expect(false, || {
                    format!("{row:?} occurs twice, or is not its holder's")
                });
            }
            match row.state {
                RecordState::Saved => figures.saved_copy_count += 1,
                RecordState::Pending => figures.pending_copy_count += 1,
            }
        }
        let mut newest_intervals = FxHashMap::default();
        for key in self
            .kept
            .keys()
            .filter(|key| !self.recovering.contains(&key.holder))
        {
            let newest = newest_intervals.entry(key.holder).or_insert(key.interval);
            *newest = key.interval.max(*newest);
        }
        for (key, due) in self.iterate_saved() {
            let Counterparty::Site(peer) = key.counterparty else {
                continue;
            };
            let peer_key = CopyKey {
                holder: peer,
                counterparty: Counterparty::Site(key.holder),
                ..key
            };
            let is_held_as = |state| self.held.contains(&(peer_key, due.negate(), state));
            let has_peer_saved = self.saved_receipts.contains(&(peer, key.interval))
                || newest_intervals.get(&peer) >= Some(&key.interval);
            rule.expect(
                is_held_as(RecordState::Saved)
                    || !has_peer_saved && is_held_as(RecordState::Pending),
                || format!("{key} is saved with {due}, but site {peer} has no such copy"),
            );
        }
        rule
    }

    pub fn check_immutability(&self) -> Rule {
        let mut rule = Rule::new("saved_records_never_change", "no record is saved");
        let mut first_copies = FxHashMap::default();
        for (key, due) in self.iterate_saved() {
            let first = *first_copies.entry(key).or_insert(due);
            rule.expect(due == first, || {
                format!("{key} was saved with {first}, and with {due}")
            });
            if !self.kept.contains_key(&key) && !self.recovering.contains(&key.holder) {
                rule.expect(false, || {
                    format!("{key} was saved with {due}, but is not at the end")
                });
            }
        }
        rule
    }

    pub fn check_survival(&self) -> Rule {
        let mut rule = Rule::new(
            "records_survive_disk_loss",
            "no holder of a saved record lost its disk",
        );
        let disk_losses = self.run.list_disk_losses();
        for (key, due) in self.iterate_saved() {
            let is_affected = (disk_losses.get(&key.holder))
                .is_some_and(|end_s| *end_s > self.run.get_interval_end_s(key.interval));
            if is_affected && !self.recovering.contains(&key.holder) {
                rule.expect(self.kept.get(&key) == Some(&due), || {
                    format!("{key} was saved with {due}, but the site has not restored it")
                });
            }
        }
        rule
    }
}
