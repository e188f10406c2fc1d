//! Rebuilds the rows from what the sites hold, after the loss of a majority of the gateways' disks.

use super::Book;
use crate::gateway::claim::Claim;
use crate::gateway::store::{BodyLocation, ReceiptRow, Store};
use crate::gateway::tables::{HEADERS, RESTORED_MATCHES, UNRETURNED_SEQUENCES};
use crate::{Acknowledgement, Header, Interval, LinkCommitment};
use nexbridge_types::NodeId;
use std::io;

fn may_decide(store: &impl Store, site: NodeId, interval: Interval) -> bool {
    (store.get_state().find_chain(site)).is_none_or(|chain| chain.may_decide(interval))
}

impl Book {
    pub(super) fn begin_restoration(&mut self, generation: u32) {
        self.progress.generation = generation;
        self.progress.is_restoring = true;
    }

    /// Older receipts keep arriving after the restoration has ended, and so do those of absent sites.
    pub(super) fn lacks_receipt(&self, store: &impl Store, receipt: &Claim) -> bool {
        self.progress.generation > 0
            && !store.get_state().is_decided(receipt.site, receipt.sequence)
    }

    pub(super) fn lacks_header(&self, store: &impl Store, header: &Header) -> io::Result<bool> {
        let progress = &self.progress;
        let is_gap = progress.generation > 0
            && progress
                .cursor
                .is_some_and(|cursor| header.interval < cursor.interval);
        Ok(
            (progress.is_restoring || is_gap)
                && HEADERS.get(store, [header.interval, 0])?.is_none(),
        )
    }

    pub(super) fn restore_header(
        &mut self,
        store: &mut impl Store,
        header: &Header,
    ) -> io::Result<()> {
        let previous_cursor = self.progress.cursor;
        self.insert_header(store, header)?;
        // What remains of the log may be a backup with earlier prices.
        if self.first_new_interval.is_some() && self.progress.cursor != previous_cursor {
            self.progress.energy_price = Some(header.energy_price);
            self.progress.throughput_price = Some(header.throughput_price);
        }
        Ok(())
    }

    pub(super) fn restore_receipt(
        &mut self,
        store: &mut impl Store,
        receipt: &Claim,
        acknowledgement: Acknowledgement,
    ) -> io::Result<()> {
        let row = ReceiptRow {
            body: BodyLocation::Bundle(receipt.body),
            acknowledgement,
            decision: None,
        };
        self.insert_decision(store, row)?;
        for (index, link) in receipt.links.iter().enumerate() {
            if let Some(interval) = receipt.get_last_interval()
                && acknowledgement.is_matched(index)
                && may_decide(store, link.peer, interval)
            {
                let key = [link.peer.0, interval];
                let mut links = RESTORED_MATCHES.get(store, key)?.unwrap_or_default();
                links.push(LinkCommitment {
                    peer: receipt.site,
                    commitment: link.commitment,
                });
                RESTORED_MATCHES.put(store, key, &links)?;
            }
        }
        self.progress.restored_interval = self
            .progress
            .restored_interval
            .max(Some(acknowledgement.next_interval));

        if UNRETURNED_SEQUENCES.get(store, [receipt.site.0, 0])? == Some(Some(receipt.sequence)) {
            self.apply_report(store, receipt.site, receipt.sequence.checked_sub(1))?;
        }
        Ok(())
    }

    /// Drops the matches of the intervals that the site of `acknowledgement` has settled.
    pub(super) fn prune_restored_matches(
        &self,
        store: &mut impl Store,
        acknowledgement: &Acknowledgement,
    ) -> io::Result<()> {
        let site = acknowledgement.site;
        if self.progress.generation > 0
            && let Some(interval) = acknowledgement.next_interval.checked_sub(1)
            && !may_decide(store, site, interval)
        {
            RESTORED_MATCHES.delete_range(store, [site.0, 0]..=[site.0, interval])?;
        }
        Ok(())
    }

    pub(super) fn end_restoration(
        &mut self,
        store: &mut impl Store,
        weight_revision: u64,
    ) -> io::Result<()> {
        self.progress.is_restoring = false;
        let Some(restored_interval) = self.progress.restored_interval.take() else {
            return self.close_restored_intervals(store);
        };
        // The sites may hold opening receipts and no header.
        self.start(restored_interval, weight_revision);
        // No restored receipt covers these intervals, so a header that no site has returned is lost for
        // good. Its substitute has indexes of zero, an error that the close cancels like any other.
        if let Some(mut following) = self.read_newest_header(store)? {
            // A price holds until the next, so the lost price lists must not bring back the defaults.
            (self.progress.energy_price).get_or_insert(following.energy_price);
            (self.progress.throughput_price).get_or_insert(following.throughput_price);
            for interval in (restored_interval..following.interval).rev() {
                following = match HEADERS.get(store, [interval, 0])? {
                    Some(header) => header,
                    None => {
                        let header =
                            self.build_substitute_header(store, &following, restored_interval)?;
                        self.insert_header(store, &header)?;
                        header
                    }
                };
            }
        }
        self.close_restored_intervals(store)
    }

    fn build_substitute_header(
        &self,
        store: &impl Store,
        following: &Header,
        restored_interval: u32,
    ) -> io::Result<Header> {
        let interval = following.interval - 1;
        let is_period_end = following.totals.first_interval > interval;
        // The last header of a period takes its weights from an earlier one.
        let earlier = HEADERS
            .get(store, [restored_interval.saturating_sub(1), 0])?
            .filter(|_| is_period_end);
        let mut header = Header {
            interval,
            period: following.period.saturating_sub(is_period_end.into()),
            is_period_end,
            share_index: 0,
            throughput_index: 0,
            next_weight_revision: following.weight_revision,
            ..earlier.unwrap_or(*following)
        };
        header.totals.first_interval = header.totals.first_interval.min(interval);
        Ok(header)
    }

    /// The lost part of the log may have had the deadline of any interval with a header.
    fn close_restored_intervals(&mut self, store: &mut impl Store) -> io::Result<()> {
        if self.first_new_interval.is_some() {
            self.set_first_new_interval(
                store,
                self.progress.cursor.map_or(0, |cursor| cursor.interval),
            )?;
        }
        match self.read_newest_header(store)? {
            Some(header) => self.apply_deadline(store, header.interval),
            None => Ok(()),
        }
    }
}
