//! The flows that clearings have assigned to a site's links, until their records are saved.

use crate::{Interval, SiteId};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// A link is assigned a flow only for this many intervals after its last saved record.
pub(crate) const MAX_UNSAVED_FLOW_COUNT: Interval = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnsavedFlow {
    /// Positive means that this site is paid.
    pub receivable_wh: i64,
    /// False once the amount has returned to the carried balance, so that this end signs only zero.
    pub is_valid: bool,
    /// The ledger had lost the flow's statement, so it may have lost its record too.
    pub is_restored: bool,
}

/// By neighbor and interval.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UnsavedFlows(BTreeMap<SiteId, BTreeMap<Interval, UnsavedFlow>>);

impl UnsavedFlows {
    /// What `peer` was to pay this site and has not confirmed, whether it is pending or carried.
    pub fn get_exposure_wh(&self, peer: SiteId) -> i64 {
        (self.iterate_flows(peer).map(|(_, flow)| flow.receivable_wh)).sum()
    }

    /// Zero if there is no valid flow.
    pub(crate) fn get_valid_wh(&self, peer: SiteId, interval: Interval) -> i64 {
        (self.iterate_flows(peer))
            .find(|(index, flow)| **index == interval && flow.is_valid)
            .map_or(0, |(_, flow)| flow.receivable_wh)
    }

    /// The sum of the valid flows after the `recorded` interval.
    pub(crate) fn sum_valid_wh(&self, peer: SiteId, recorded: Option<Interval>) -> i64 {
        (self.iterate_flows(peer))
            .filter(|(interval, flow)| Some(**interval) > recorded && flow.is_valid)
            .map(|(_, flow)| flow.receivable_wh)
            .sum()
    }

    pub(crate) fn has_restored_flow(&self, peer: SiteId) -> bool {
        self.iterate_flows(peer).any(|(_, flow)| flow.is_restored)
    }

    /// Drops the flows whose records must have been saved before this one was assigned.
    pub(crate) fn insert_flow(&mut self, peer: SiteId, interval: Interval, flow: UnsavedFlow) {
        let flows = self.0.entry(peer).or_default();
        flows.retain(|index, _| interval.saturating_sub(*index) < MAX_UNSAVED_FLOW_COUNT);
        flows.insert(interval, flow);
    }

    /// Returns whether any flow was valid.
    pub(crate) fn discard_flows(&mut self, peer: SiteId) -> bool {
        let flows = self.0.get_mut(&peer).into_iter().flatten();
        flows.fold(false, |was_valid, (_, flow)| {
            std::mem::take(&mut flow.is_valid) | was_valid
        })
    }

    pub(crate) fn validate_flow(&mut self, peer: SiteId, interval: Interval) {
        if let Some(flow) = (self.0.get_mut(&peer)).and_then(|flows| flows.get_mut(&interval)) {
            flow.is_valid = true;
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
