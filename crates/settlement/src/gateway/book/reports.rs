//! How far each site has returned its receipts to a rebuilt log.
//!
//! An absent site may hold the only acknowledgement that names a neighbor as its counterparty. That
//! neighbor's receipt stays undecided until the site has returned its own receipts of that interval.

use super::Book;
use crate::gateway::store::{Chain, Store};
use crate::gateway::tables::{DEFERRED_RECEIPTS, FIRST_NEW_INTERVAL, UNRETURNED_SEQUENCES};
use crate::{Acknowledgement, Interval, Sequence};
use nexbridge_types::NodeId;
use std::collections::BTreeSet;
use std::io;

impl Book {
    pub(super) fn require_reports(&mut self, store: &mut impl Store) -> io::Result<()> {
        UNRETURNED_SEQUENCES.delete_range(store, [0; 2]..=[u32::MAX; 2])?;
        self.set_first_new_interval(store, Interval::MAX)
    }

    pub(super) fn set_first_new_interval(
        &mut self,
        store: &mut impl Store,
        interval: Interval,
    ) -> io::Result<()> {
        self.first_new_interval = Some(interval);
        FIRST_NEW_INTERVAL.put(store, [0; 2], &interval)
    }

    /// Whether `site` has yet to tell this generation of the log what it holds.
    pub fn lacks_report(&self, store: &impl Store, site: NodeId) -> io::Result<bool> {
        Ok(self.first_new_interval.is_some()
            && UNRETURNED_SEQUENCES.get(store, [site.0, 0])?.is_none())
    }

    pub fn has_unreturned_receipts(&self, store: &impl Store, site: NodeId) -> io::Result<bool> {
        Ok(UNRETURNED_SEQUENCES
            .get(store, [site.0, 0])?
            .flatten()
            .is_some())
    }

    /// Whether the log expects a receipt after `last_sequence` from `site`, or does not know.
    pub fn is_new_report(
        &self,
        store: &impl Store,
        site: NodeId,
        last_sequence: Option<Sequence>,
    ) -> io::Result<bool> {
        Ok(self.first_new_interval.is_some()
            && (UNRETURNED_SEQUENCES.get(store, [site.0, 0])?)
                .is_none_or(|unreturned| unreturned > last_sequence))
    }

    /// `site` has nothing to return after `last_sequence`.
    pub(super) fn apply_report(
        &mut self,
        store: &mut impl Store,
        site: NodeId,
        last_sequence: Option<Sequence>,
    ) -> io::Result<()> {
        let state = store.get_state();
        let missing = state
            .find_chain(site)
            .and_then(Chain::find_missing_sequence);
        let mut unreturned = last_sequence;
        while let Some(sequence) = unreturned
            && state.is_decided(site, sequence)
        {
            unreturned = sequence.checked_sub(1).min(missing);
        }
        UNRETURNED_SEQUENCES.put(store, [site.0, 0], &unreturned)?;
        let keys = [site.0, 0]..=[site.0, u32::MAX];
        let deferred = DEFERRED_RECEIPTS.scan(store, keys.clone(), usize::MAX)?;
        DEFERRED_RECEIPTS.delete_range(store, keys)?;
        for (_, entry) in deferred {
            self.decide_late_receipt(store, &entry)?;
        }
        Ok(())
    }

    /// Whether this generation has issued `acknowledgement`, and the applied state lacks it.
    pub fn lacks_own_acknowledgement(
        &self,
        store: &impl Store,
        acknowledgement: &Acknowledgement,
    ) -> io::Result<bool> {
        let (site, sequence) = (acknowledgement.site, acknowledgement.sequence);
        let is_own = self.progress.generation == 0
            || (self
                .first_new_interval
                .is_some_and(|first| first < acknowledgement.next_interval)
                && (UNRETURNED_SEQUENCES.get(store, [site.0, 0])?)
                    .is_some_and(|unreturned| unreturned < Some(sequence)));
        Ok(is_own && !store.get_state().is_decided(site, sequence))
    }

    /// Whether `site` may hold an acknowledgement for `interval` that the log lacks.
    pub(super) fn may_hold_lost_receipt(
        &self,
        store: &impl Store,
        site: NodeId,
        interval: Interval,
    ) -> io::Result<bool> {
        if self.first_new_interval <= Some(interval) {
            return Ok(false);
        }
        Ok(match UNRETURNED_SEQUENCES.get(store, [site.0, 0])? {
            None => true,
            Some(None) => false,
            Some(Some(sequence)) => (store.get_state().find_chain(site))
                .and_then(|chain| chain.find_successor_interval(sequence))
                .is_none_or(|next_interval| next_interval > interval + 1),
        })
    }

    /// Returns the sites for which a receipt waits, or during a restoration those of `entry_sites` that
    /// have not reported and are not excluded. Only they can be the sole holders of a header or of prices.
    pub fn list_awaited_sites(
        &self,
        store: &impl Store,
        entry_sites: &BTreeSet<NodeId>,
    ) -> io::Result<Vec<NodeId>> {
        let mut sites = Vec::new();
        if self.progress.is_restoring {
            for &site in entry_sites.union(&self.exclusions.list.entry_sites) {
                if self.lacks_report(store, site)? && !self.is_exclusion_covered(store, site)? {
                    sites.push(site);
                }
            }
            return Ok(sites);
        }
        let mut first_id = 0;
        while let Some((site, _)) = DEFERRED_RECEIPTS
            .scan(store, [first_id, 0]..=[u32::MAX; 2], 1)?
            .pop()
        {
            sites.push(site);
            first_id = site.0 + 1;
        }
        Ok(sites)
    }
}
