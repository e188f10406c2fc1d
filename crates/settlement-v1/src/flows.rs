//! The flows that clearings have assigned to a site's links, until their records are saved.
//!
//! A flow is never revoked. A record therefore depends only on the two ends' statements for its
//! interval, and ends that get those back sign a lost record again with the same bytes.

use crate::{Interval, SiteId};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// A link is assigned a flow only for this many intervals after its last saved record.
pub(crate) const MAX_UNSAVED_FLOW_COUNT: Interval = 4;
/// After an outage, a link gets records for at most this many past intervals.
pub(crate) const MAX_BACKLOG: Interval = u64::BITS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnsavedFlow {
    /// Positive means that this site is paid. `None` if a truncated backup may have omitted the flow.
    pub receivable_wh: Option<i64>,
    /// The ledger had lost the flow's statement, so it may have lost its record too.
    pub is_restored: bool,
}

/// By neighbor and interval.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UnsavedFlows(BTreeMap<SiteId, BTreeMap<Interval, UnsavedFlow>>);

impl UnsavedFlows {
    /// What `peer` was to pay this site and has not confirmed, whether it is pending or carried.
    pub fn get_exposure_wh(&self, peer: SiteId) -> i64 {
        self.sum_unrecorded_wh(peer, None)
    }

    /// Zero if there is no flow.
    pub(crate) fn get_receivable_wh(&self, peer: SiteId, interval: Interval) -> i64 {
        (self.0.get(&peer))
            .and_then(|flows| flows.get(&interval)?.receivable_wh)
            .unwrap_or(0)
    }

    /// The sum of the flows after the `recorded` interval.
    pub(crate) fn sum_unrecorded_wh(&self, peer: SiteId, recorded: Option<Interval>) -> i64 {
        (self.iterate_flows(peer))
            .filter(|(interval, _)| Some(**interval) > recorded)
            .filter_map(|(_, flow)| flow.receivable_wh)
            .sum()
    }

    pub(crate) fn has_restored_flow(&self, peer: SiteId) -> bool {
        self.iterate_flows(peer).any(|(_, flow)| flow.is_restored)
    }

    /// The end of the sequence of flows that follows `saved` without a gap, or `saved` if there is none.
    pub(crate) fn find_last_consecutive_interval(
        &self,
        peer: SiteId,
        saved: Option<Interval>,
    ) -> Option<Interval> {
        (self.iterate_flows(peer)).fold(saved, |last, (&interval, _)| {
            if interval.checked_sub(1) == last {
                Some(interval)
            } else {
                last
            }
        })
    }

    /// Sets bit `interval % MAX_BACKLOG` for each flow. `None` if an amount is unknown.
    pub(crate) fn build_interval_mask(&self, peer: SiteId) -> Option<u64> {
        (self.iterate_flows(peer)).try_fold(0, |mask, (interval, flow)| {
            (flow.receivable_wh).map(|_| mask | 1 << (interval % MAX_BACKLOG))
        })
    }

    /// A restored flow replaces no other. Drops the flows that are too old to get a record.
    pub(crate) fn insert_flow(&mut self, peer: SiteId, interval: Interval, flow: UnsavedFlow) {
        let flows = self.0.entry(peer).or_default();
        flows.retain(|index, _| interval.saturating_sub(*index) < MAX_BACKLOG);
        if !(flow.is_restored && flows.contains_key(&interval)) {
            flows.insert(interval, flow);
        }
    }

    pub(crate) fn remove_flows(&mut self, peer: SiteId, last_interval: Interval) {
        if let Some(flows) = self.0.get_mut(&peer) {
            flows.retain(|interval, _| *interval > last_interval);
        }
    }

    fn iterate_flows(&self, peer: SiteId) -> impl Iterator<Item = (&Interval, &UnsavedFlow)> {
        self.0.get(&peer).into_iter().flatten()
    }
}
