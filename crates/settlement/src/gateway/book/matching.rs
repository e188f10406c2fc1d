//! Decides each record's counterparty: the neighbor, if both receipts precede the interval's deadline
//! and list the same commitment, and otherwise the pool.

use super::{Book, Decision};
use crate::gateway::store::Store;
use crate::gateway::tables::{
    DEFERRED_RECEIPTS, RECEIPTS, RESTORED_MATCHES, TIMELY_RECEIPTS, TimelyReceipt,
};
use crate::{Interval, LinkCommitment, Receipt};
use nexbridge_types::NodeId;
use std::io;

impl Book {
    /// Decides `receipt` and the neighbors' receipts that have waited for it, as far as possible.
    pub(super) fn match_receipt(
        &mut self,
        store: &mut impl Store,
        receipt: &Receipt,
    ) -> io::Result<()> {
        let (site, interval) = (receipt.site, receipt.get_last_interval());
        let entry = TimelyReceipt {
            interval: interval.unwrap_or(0),
            site,
            sequence: receipt.sequence,
            links: receipt.links.clone(),
        };
        let Some(interval) =
            interval.filter(|interval| *interval >= self.progress.first_open_interval)
        else {
            let decision = self.decide_receipt(store, &entry, false)?;
            self.decisions.extend(decision);
            return Ok(());
        };
        TIMELY_RECEIPTS.put(store, [interval, site.0], &entry)?;
        let previous = self.timely_receipts.insert((interval, site), entry);
        assert!(
            previous.is_none(),
            "the intervals of a site's receipts increase"
        );
        for id in receipt.links.iter().map(|link| link.peer).chain([site]) {
            let has_filed =
                |link: &LinkCommitment| self.timely_receipts.contains_key(&(interval, link.peer));
            if let Some(entry) = self.timely_receipts.get(&(interval, id))
                && entry.links.iter().all(has_filed)
            {
                let decision = self.decide_receipt(store, entry, true)?;
                self.decisions.extend(decision);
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
            let decision = self.decide_receipt(store, &self.timely_receipts[key], true)?;
            self.decisions.extend(decision);
        }
        self.timely_receipts.retain(|key, _| !is_expired(key));
        self.progress.first_open_interval =
            self.progress.first_open_interval.max(last_interval + 1);
        TIMELY_RECEIPTS.delete_range(store, [0; 2]..=[last_interval, u32::MAX])
    }

    /// Returns `None` if the receipt was decided before, or has to wait for a site.
    pub(super) fn decide_receipt(
        &self,
        store: &mut impl Store,
        entry: &TimelyReceipt,
        is_timely: bool,
    ) -> io::Result<Option<Decision>> {
        let key = [entry.sequence, entry.site.0];
        let mut row = RECEIPTS.get_existing(store, key)?;
        if row.is_decided {
            return Ok(None);
        }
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
                is_matched = (RESTORED_MATCHES.get(store, [entry.interval, link.peer.0])?)
                    .is_some_and(|links| links.contains(&reverse_link));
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
        }
        row.is_decided = awaited_site.is_none();
        RECEIPTS.put(store, key, &row)?;
        Ok(row
            .is_decided
            .then_some(Decision::Acknowledgement(row.acknowledgement)))
    }
}
