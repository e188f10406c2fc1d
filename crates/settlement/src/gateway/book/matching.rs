//! Decides each record's counterparty: the neighbor, if both receipts precede the interval's deadline
//! and list the same commitment, and otherwise the pool.

use super::Book;
use crate::gateway::claim::Claim;
use crate::gateway::store::{ReceiptRow, Store};
use crate::gateway::tables::{DEFERRED_RECEIPTS, RESTORED_MATCHES, TimelyReceipt};
use crate::{Interval, LinkCommitment};
use nexbridge_types::NodeId;
use std::io;

impl Book {
    /// Decides `receipt` and the neighbors' receipts that have waited for it, as far as possible.
    pub(super) fn match_receipt(
        &mut self,
        store: &mut impl Store,
        receipt: Claim,
    ) -> io::Result<()> {
        let (site, interval) = (receipt.site, receipt.get_last_interval());
        let entry = TimelyReceipt {
            interval: interval.unwrap_or(0),
            site,
            sequence: receipt.sequence,
            links: receipt.links,
        };
        let Some(interval) =
            interval.filter(|interval| *interval >= self.progress.first_open_interval)
        else {
            return self.decide_late_receipt(store, &entry);
        };
        let peers = Vec::from_iter(entry.links.iter().map(|link| link.peer));
        let previous = self.timely_receipts.insert((interval, site), entry);
        assert!(
            previous.is_none(),
            "the intervals of a site's receipts increase"
        );
        for id in peers.into_iter().chain([site]) {
            let has_filed =
                |link: &LinkCommitment| self.timely_receipts.contains_key(&(interval, link.peer));
            if let Some(entry) = self.timely_receipts.get(&(interval, id))
                && entry.links.iter().all(has_filed)
                && let Some(row) = self.find_matches(store, entry, true)?
            {
                self.insert_decision(store, row)?;
            }
        }
        Ok(())
    }

    pub(super) fn apply_deadline(
        &mut self,
        store: &mut impl Store,
        last_interval: Interval,
    ) -> io::Result<()> {
        let is_expired = |(interval, _): &(Interval, NodeId)| *interval <= last_interval;
        let mut keys = Vec::from_iter(self.timely_receipts.keys().copied().filter(is_expired));
        keys.sort_unstable();
        for key in &keys {
            if let Some(row) = self.find_matches(store, &self.timely_receipts[key], true)? {
                self.insert_decision(store, row)?;
            }
        }
        self.timely_receipts.retain(|key, _| !is_expired(key));
        self.progress.first_open_interval =
            self.progress.first_open_interval.max(last_interval + 1);
        Ok(())
    }

    pub(super) fn decide_late_receipt(
        &mut self,
        store: &mut impl Store,
        entry: &TimelyReceipt,
    ) -> io::Result<()> {
        let row = self.find_matches(store, entry, false)?;
        row.map_or(Ok(()), |row| self.insert_decision(store, row))
    }

    /// Returns `None` if the receipt was decided before, or has to wait for a site.
    fn find_matches(
        &self,
        store: &mut impl Store,
        entry: &TimelyReceipt,
        is_timely: bool,
    ) -> io::Result<Option<ReceiptRow>> {
        let chain = store.get_state().find_chain(entry.site);
        let row = chain.and_then(|chain| chain.find_row(entry.sequence));
        let Some(mut row) = row.copied().filter(|row| !row.is_decided()) else {
            return Ok(None);
        };
        let mut awaited_site = None;
        for (link_index, link) in entry.links.iter().enumerate() {
            let reverse_link = LinkCommitment {
                peer: entry.site,
                commitment: link.commitment,
            };
            let peer_entry = self.timely_receipts.get(&(entry.interval, link.peer));
            let mut is_matched = is_timely
                && peer_entry.is_some_and(|peer_entry| peer_entry.links.contains(&reverse_link));
            if !is_matched && self.progress.generation > 0 {
                // The peer may have saved this record before the log lost both receipts.
                is_matched = (RESTORED_MATCHES.get(store, [entry.site.0, entry.interval])?)
                    .is_some_and(|links| links.contains(link));
            }
            row.acknowledgement.matched_links |= u64::from(is_matched) << link_index;
            for site in [link.peer, entry.site] {
                if !is_matched && self.may_hold_lost_receipt(store, site, entry.interval)? {
                    awaited_site = Some(site);
                }
            }
        }
        if let Some(site) = awaited_site {
            DEFERRED_RECEIPTS.put(store, [site.0, entry.site.0], &(site, entry.clone()))?;
            // The matches so far stay.
            store.get_state_mut().insert_receipt(row);
            return Ok(None);
        }
        Ok(Some(row))
    }
}
