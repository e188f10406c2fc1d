//! Compares the two copies of each record between sites.

use super::problem::describe_problem;
use crate::findings::Findings;
use nexbridge_settlement::{Amount, Interval, Sequence};
use nexbridge_types::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::ops::RangeInclusive;

/// The intervals of one digest. It is about a day of 5-minute intervals.
const WINDOW_LENGTH: Interval = 256;

/// One end's copy of a link record.
pub(super) struct RecordCopy {
    pub site: NodeId,
    pub sequence: Sequence,
    pub interval: Interval,
    pub peer: NodeId,
    /// Due to `site`.
    pub amount: Amount,
    pub is_saved: bool,
    /// Whether `peer` is its saved counterparty.
    pub is_matched: bool,
}

pub(super) type Copies = Vec<RecordCopy>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LinkWindow {
    /// See [`get_window_index`].
    pub index: u32,
    /// The lower id first.
    pub sites: [NodeId; 2],
}

pub(super) fn get_window_index(interval: Interval) -> u32 {
    interval / WINDOW_LENGTH
}

pub(super) fn get_window_intervals(index: u32) -> RangeInclusive<Interval> {
    index * WINDOW_LENGTH..=index * WINDOW_LENGTH + (WINDOW_LENGTH - 1)
}

impl RecordCopy {
    pub fn get_window(&self) -> LinkWindow {
        LinkWindow {
            index: get_window_index(self.interval),
            sites: [self.site.min(self.peer), self.site.max(self.peer)],
        }
    }
}

#[derive(Default)]
pub(super) struct LinkDigests {
    /// Its key is random, so no member can prepare records whose hashes cancel.
    hasher: RandomState,
    /// The hashes of the lower id's matched records, minus those of the higher id's. A zero is removed.
    differences: BTreeMap<LinkWindow, u64>,
    /// The count and the energy of the matched records, by their counterparty.
    totals: BTreeMap<NodeId, (usize, i128)>,
}

impl LinkDigests {
    pub fn add_copies(&mut self, copies: &[RecordCopy]) {
        for copy in copies.iter().filter(|copy| copy.is_matched) {
            let (count, sum_mwh) = self.totals.entry(copy.peer).or_default();
            *count += 1;
            *sum_mwh += i128::from(copy.amount.energy_mwh);
            let is_lower = copy.site < copy.peer;
            let amount = if is_lower { copy.amount } else { -copy.amount };
            let hash =
                (self.hasher).hash_one((copy.interval, amount.energy_mwh, amount.money_picos));
            let difference = self.differences.entry(copy.get_window()).or_default();
            *difference =
                difference.wrapping_add(if is_lower { hash } else { hash.wrapping_neg() });
            if *difference == 0 {
                self.differences.remove(&copy.get_window());
            }
        }
    }

    pub fn count_comparisons(&self, findings: &mut Findings) {
        for (count, sum_mwh) in findings
            .holders
            .iter()
            .filter_map(|site| self.totals.get(site))
        {
            findings.compared_count += count;
            findings.sum_mwh += sum_mwh;
        }
    }

    /// The result is sorted. A window also differs if one end's receipt is still pending, which is no problem.
    pub fn list_differing_windows(self, holders: &BTreeSet<NodeId>) -> Vec<LinkWindow> {
        let windows = self.differences.into_keys();
        Vec::from_iter(
            windows.filter(|window| window.sites.iter().all(|site| holders.contains(site))),
        )
    }
}

/// Returns the problems of the matched records. The records of both ends of each link must be among `copies`.
pub(super) fn compare_copies(copies: impl Iterator<Item = RecordCopy>) -> Vec<String> {
    let copies = Vec::from_iter(copies);
    let index = BTreeMap::from_iter(
        copies
            .iter()
            .map(|copy| ((copy.site, copy.peer, copy.interval), copy)),
    );
    let find_problem = |copy: &RecordCopy| {
        let peer = copy.peer;
        let problem = match index.get(&(peer, copy.site, copy.interval)) {
            None => format!("the record with site {peer} is missing at site {peer}"),
            Some(other) if other.amount != -copy.amount => {
                format!("site {peer} has a different record")
            }
            Some(other) if other.is_saved && !other.is_matched => {
                format!("site {peer} has saved the record with the pool as its counterparty")
            }
            Some(_) => return None,
        };
        Some(describe_problem(
            (copy.site, copy.sequence),
            copy.interval,
            &problem,
        ))
    };
    let matched_copies = copies.iter().filter(|copy| copy.is_matched);
    matched_copies.filter_map(find_problem).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_copies(site: u32, peer: u32, interval_count: Interval) -> Copies {
        let build_copy = |interval| RecordCopy {
            site: NodeId(site),
            sequence: interval + 1,
            interval,
            peer: NodeId(peer),
            amount: Amount {
                energy_mwh: site.cmp(&peer) as i64 * i64::from(interval),
                money_picos: 0,
            },
            is_saved: true,
            is_matched: true,
        };
        (0..interval_count).map(build_copy).collect()
    }

    #[test]
    fn digests_of_a_month_retain_only_the_window_that_differs() {
        let mut digests = LinkDigests::default();
        digests.add_copies(&build_copies(1, 2, 31 * 288));
        assert_eq!(digests.differences.len(), 35);
        let mut copies = build_copies(2, 1, 31 * 288);
        // The window's sum stays the same.
        copies[1_000].amount.energy_mwh += 1;
        copies[1_001].amount.energy_mwh -= 1;
        digests.add_copies(&copies);
        let windows = digests.list_differing_windows(&[NodeId(1), NodeId(2)].into());
        assert_eq!(
            Vec::from_iter(windows.iter().map(|window| window.index)),
            [3]
        );
    }
}
