//! What the treasurer and the operator read from a gateway.

use super::book::Book;
use super::certificates::Certifier;

use super::prices::{PriceChange, PriceList, PriceOutcome};
use super::replies::read_acknowledged_receipt;
use super::store::{Database, Disk, Store};
use super::tables::{HEADERS, PERIODS};
use crate::{AcknowledgedReceipt, Certified, Header, Interval, Period, Price};
use nexbridge_types::NodeId;
use std::io;

/// See [`super::Pool::run_query`].
pub struct Queries<'a, D> {
    pub(super) certifier: Certifier<'a, Database<D>>,
    pub(super) book: &'a Book,
    /// The newest that a neighboring site has stored. `None` if no site is connected.
    pub(super) replicated_price_sequence: Option<u64>,
}

impl<D: Disk> Queries<'_, D> {
    /// Returns the newest header of every period.
    pub fn list_periods(&mut self) -> io::Result<Vec<Certified<Header>>> {
        let headers = PERIODS.scan_all(self.certifier.store)?;
        headers
            .into_iter()
            .map(|header| self.certifier.certify_header(header))
            .collect()
    }

    /// Counts the `sites` for which the log has decided a receipt that covers `interval`.
    pub fn count_settled_sites(&self, sites: &[NodeId], interval: Interval) -> io::Result<u32> {
        let (state, mut site_count) = (self.certifier.store.get_state(), 0);
        for &site in sites {
            let row = state
                .find_chain(site)
                .and_then(|chain| chain.find_newest_decided_row());
            // The opening receipt, of sequence 0, covers no interval.
            site_count += u32::from(row.is_some_and(|row| {
                row.acknowledgement.sequence > 0 && row.acknowledgement.next_interval > interval
            }));
        }
        Ok(site_count)
    }

    pub fn list_headers(
        &mut self,
        first_interval: Interval,
        max_count: usize,
    ) -> io::Result<Vec<Certified<Header>>> {
        let headers = HEADERS.scan(
            self.certifier.store,
            [first_interval, 0]..=[u32::MAX; 2],
            max_count,
        )?;
        headers
            .into_iter()
            .map(|header| self.certifier.certify_header(header))
            .collect()
    }

    /// Returns the newest acknowledged receipt in `period` of up to `max_count` sites from `first_site`,
    /// and the site with which to continue.
    pub fn list_period_receipts(
        &mut self,
        period: Period,
        first_site: NodeId,
        max_count: usize,
    ) -> io::Result<(Vec<AcknowledgedReceipt>, Option<NodeId>)> {
        let store = self.certifier.store;
        let chains = store.get_state().get_chains().range(first_site..);
        let mut newest =
            chains.filter_map(|(site, chain)| Some((*site, chain.find_period_receipt(period)?)));
        let mut receipts = Vec::new();
        for (site, receipt) in newest.by_ref().take(max_count) {
            let row = store.read_decided_receipt(site, receipt.sequence)?;
            receipts.extend(read_acknowledged_receipt(&mut self.certifier, row)?);
        }
        Ok((receipts, newest.next().map(|(site, _)| site)))
    }

    /// Returns the newest receipt of `site`, once it is acknowledged.
    pub fn find_last_receipt(&mut self, site: NodeId) -> io::Result<Option<AcknowledgedReceipt>> {
        let row = self.certifier.store.get_state().find_last_receipt(site);
        read_acknowledged_receipt(&mut self.certifier, row)
    }

    /// Returns the first receipt of `site`, if the log has it.
    pub fn find_opening_receipt(
        &mut self,
        site: NodeId,
    ) -> io::Result<Option<AcknowledgedReceipt>> {
        let row = self.certifier.store.read_decided_receipt(site, 0)?;
        read_acknowledged_receipt(&mut self.certifier, row)
    }

    /// Returns both prices of the first interval without a header, and then up to `max_count` later
    /// changes. It is empty until the log has started.
    pub fn list_prices(&self, max_count: usize) -> io::Result<Vec<PriceChange>> {
        let parameters = self.certifier.parameters;
        let mut changes = self.book.list_prices(self.certifier.store, max_count)?;
        if let Some(current) = changes.first_mut() {
            (current.energy_price).get_or_insert(Price(parameters.tariff_micros_per_kwh));
            (current.throughput_price)
                .get_or_insert(Price(parameters.throughput_price_micros_per_kwh));
        }
        Ok(changes)
    }

    /// Returns the sequence of the newest accepted price list, or 0.
    pub fn get_price_sequence(&self) -> u64 {
        self.book.progress.price_sequence
    }

    /// Returns `None` while the log may still accept `list`, or no connected site has stored it.
    pub fn find_price_outcome(&self, list: &PriceList) -> io::Result<Option<PriceOutcome>> {
        let outcome = self.book.read_price_outcome(self.certifier.store, list)?;
        let is_replicated = self
            .replicated_price_sequence
            .is_none_or(|sequence| sequence >= list.sequence);
        Ok(outcome
            .filter(|outcome| is_replicated || !matches!(outcome, PriceOutcome::Accepted { .. })))
    }
}
