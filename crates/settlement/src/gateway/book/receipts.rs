//! Which receipts the log accepts, and everything in their acknowledgements but the matches.

use super::Book;
use crate::gateway::claim::{Claim, PeriodSums};
use crate::gateway::command::build_corruption_error;
use crate::gateway::store::{BodyLocation, ReceiptRow, Store};
use crate::gateway::tables::{Cursor, HEADERS, PERIODS, UNRETURNED_SEQUENCES};
use crate::{Acknowledgement, Commitment, Period, Receipt};
use nexbridge_types::{Manifest, NodeId};
use std::io;

/// The default commitment is that of the empty sum.
fn get_period_sum(store: &impl Store, site: NodeId, period: Period) -> Commitment {
    let last = store
        .get_state()
        .find_last_receipt(site)
        .map(|row| row.acknowledgement);
    (last.filter(|last| last.period == period))
        .map_or_else(Commitment::default, |last| last.period_sum)
}

/// Returns the sum to which the log will add `receipt`, unless the applied state is behind.
pub(in crate::gateway) fn predict_period_sum(
    store: &impl Store,
    receipt: &Receipt,
) -> io::Result<Commitment> {
    let header = match receipt.get_last_interval() {
        Some(interval) => HEADERS.get(store, [interval, 0])?,
        None => None,
    };
    Ok(header.map_or_else(Commitment::default, |header| {
        get_period_sum(store, receipt.site, header.period)
    }))
}

impl Book {
    /// The first receipt for a sequence wins. It must continue its predecessor within one period.
    pub(super) fn is_next_receipt(&self, store: &impl Store, receipt: &Claim) -> io::Result<bool> {
        if self.progress.is_restoring || self.progress.cursor.is_none() {
            return Ok(false);
        }
        let Some(ReceiptRow {
            acknowledgement: previous,
            ..
        }) = store.get_state().find_last_receipt(receipt.site)
        else {
            return Ok(receipt.sequence == 0);
        };
        let Some(last_interval) = receipt.get_last_interval() else {
            return Ok(false);
        };
        Ok(receipt.sequence == previous.sequence + 1
            && receipt.intervals.start == previous.next_interval
            && (HEADERS.get(store, [last_interval, 0])?)
                .is_some_and(|header| header.totals.first_interval <= receipt.intervals.start))
    }

    pub(super) fn accept_receipt(
        &mut self,
        store: &mut impl Store,
        manifest: &Manifest,
        receipt: Claim,
        sums: &PeriodSums,
    ) -> io::Result<()> {
        let site = receipt.site;
        let (period, next) = match receipt.get_last_interval() {
            Some(interval) => {
                let header = HEADERS.get_existing(store, [interval, 0])?;
                (header.period, Cursor::follow_header(&header))
            }
            None => {
                let first = self.find_first_interval(store, manifest, site)?;
                let first = self
                    .find_enrollment_period(store, manifest, site, first)?
                    .unwrap_or(first);
                (first.period, first)
            }
        };
        let period_sum = (sums.add_receipt(get_period_sum(store, site, period)))
            .ok_or_else(|| build_corruption_error(format_args!("a commitment of site {site}")))?;
        let weight_kwh = manifest.get_weight_kwh(site, next.weight_revision);
        let acknowledgement = Acknowledgement {
            fleet_id: manifest.parameters.fleet_id,
            site,
            sequence: receipt.sequence,
            receipt_hash: receipt.receipt_hash,
            matched_links: 0,
            period,
            period_sum,
            next_interval: next.interval,
            next_weight_kwh: weight_kwh
                .try_into()
                .expect("a valid manifest limits capacities to 10^9 kWh"),
        };
        store.get_state_mut().insert_receipt(ReceiptRow {
            body: BodyLocation::Bundle(receipt.body),
            acknowledgement,
            decision: None,
        });
        self.match_receipt(store, receipt)
    }

    /// Whether the sites are still returning a period that may be the first in which `site` had a weight.
    pub fn is_first_interval_unknown(
        &self,
        store: &impl Store,
        manifest: &Manifest,
        site: NodeId,
    ) -> io::Result<bool> {
        let first_period = self.find_first_interval(store, manifest, site)?.period;
        Ok(first_period > 0
            && PERIODS.get(store, [first_period - 1, 0])?.is_none()
            && UNRETURNED_SEQUENCES
                .scan_all(store)?
                .iter()
                .any(Option::is_some))
    }

    /// A site owes its share from the first period in which it had a weight, running or not.
    fn find_first_interval(
        &self,
        store: &impl Store,
        manifest: &Manifest,
        site: NodeId,
    ) -> io::Result<Cursor> {
        let periods = PERIODS.scan_all(store)?;
        let first = periods
            .iter()
            .find(|header| manifest.get_weight_kwh(site, header.weight_revision) > 0);
        let start = first.map(|header| Cursor {
            interval: header.totals.first_interval,
            period: header.period,
            weight_revision: header.weight_revision,
        });
        Ok(start
            .or(self.progress.cursor)
            .expect("receipts are accepted only after the start"))
    }

    /// Returns the start of the period in which `site` was enrolled, if it may have had receipts in it that a rebuild
    /// has lost. Its receipts for that period tell the close that its sequence has begun anew.
    fn find_enrollment_period(
        &self,
        store: &impl Store,
        manifest: &Manifest,
        site: NodeId,
        first: Cursor,
    ) -> io::Result<Option<Cursor>> {
        // A gateway that replays this entry after a later rebuild must get the same result.
        let precedes_rebuild = (manifest.find_rebuild_revision(self.progress.generation))
            .is_some_and(|revision| manifest.get_weight_kwh(site, revision) > 0);
        let has_weight = manifest.get_weight_kwh(site, first.weight_revision) > 0;
        let Some(period) =
            (first.period.checked_sub(has_weight.into())).filter(|_| precedes_rebuild)
        else {
            return Ok(None);
        };
        let last_header =
            (PERIODS.get(store, [period, 0])?).filter(|header| header.is_period_end == has_weight);
        Ok(last_header.map(|header| Cursor {
            interval: header.totals.first_interval,
            period,
            weight_revision: header.weight_revision,
        }))
    }
}
