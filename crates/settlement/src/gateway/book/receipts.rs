//! Which receipts the log accepts, and everything in their acknowledgements but the matches.

use super::Book;
use crate::gateway::command::{Item, Location, build_corruption_error};
use crate::gateway::parallel::Workers;
use crate::gateway::store::Store;
use crate::gateway::tables::{
    CHAINS, Chain, Cursor, HEADERS, PERIOD_RECEIPTS, PERIODS, RECEIPTS, ReceiptRow,
    UNRETURNED_SEQUENCES, read_last_receipt,
};
use crate::{Acknowledgement, Commitment, Period, Receipt, ReceiptHash};
use nexbridge_types::{Manifest, NodeId};
use std::io;

/// The costly part of an acknowledgement.
pub(super) struct Digest {
    receipt_hash: ReceiptHash,
    /// The site's sum in the receipt's period before it, and with it.
    previous_sum: Commitment,
    period_sum: Commitment,
}

impl Digest {
    /// Returns `None` if either commitment is invalid.
    fn compute(receipt: &Receipt, sum: Commitment, previous_sum: Commitment) -> Option<Self> {
        Some(Self {
            receipt_hash: receipt.compute_hash(),
            previous_sum,
            period_sum: (previous_sum.decompress()? + sum.decompress()?).compress(),
        })
    }
}

/// The default commitment is that of the empty sum.
fn read_period_sum(store: &impl Store, site: NodeId, period: Period) -> io::Result<Commitment> {
    let last = read_last_receipt(store, site)?.map(|row| row.acknowledgement);
    Ok((last.filter(|last| last.period == period))
        .map_or_else(Commitment::default, |last| last.period_sum))
}

/// Computes the digests of the receipts in `items` in parallel. An earlier item may outdate one.
pub(super) fn compute_digests(
    store: &impl Store,
    workers: &Workers,
    items: &[Item],
) -> io::Result<Vec<Option<Digest>>> {
    let read_input = |item| {
        let &Item::Receipt(ref receipt, sum) = item else {
            return Ok(None);
        };
        let receipt = &receipt.value;
        let mut previous_sum = Commitment::default();
        if let Some(interval) = receipt.get_last_interval()
            && let Some(header) = HEADERS.get(store, [interval, 0])?
        {
            previous_sum = read_period_sum(store, receipt.site, header.period)?;
        }
        Ok(Some((receipt, sum, previous_sum)))
    };
    let inputs = items
        .iter()
        .map(read_input)
        .collect::<io::Result<Vec<_>>>()?;
    Ok(workers.map_inputs(&inputs, |input| {
        let (receipt, sum, previous_sum) = (*input)?;
        Digest::compute(receipt, sum, previous_sum)
    }))
}

impl Book {
    /// The first receipt for a sequence wins. It must continue its predecessor within one period.
    pub(super) fn is_next_receipt(
        &self,
        store: &impl Store,
        receipt: &Receipt,
    ) -> io::Result<bool> {
        if self.progress.is_restoring || self.progress.cursor.is_none() {
            return Ok(false);
        }
        let Some(ReceiptRow {
            acknowledgement: previous,
            ..
        }) = read_last_receipt(store, receipt.site)?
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
        location: Location,
        (receipt, sum): (&Receipt, Commitment),
        digest: Option<Digest>,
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
        let previous_sum = read_period_sum(store, site, period)?;
        let digest = (digest.filter(|digest| digest.previous_sum == previous_sum))
            .or_else(|| Digest::compute(receipt, sum, previous_sum))
            .ok_or_else(|| build_corruption_error(format_args!("a commitment of site {site}")))?;
        let weight_kwh = manifest.get_weight_kwh(site, next.weight_revision);
        let acknowledgement = Acknowledgement {
            fleet_id: receipt.fleet_id,
            site,
            sequence: receipt.sequence,
            receipt_hash: digest.receipt_hash,
            matched_links: 0,
            period,
            period_sum: digest.period_sum,
            next_interval: next.interval,
            next_weight_kwh: weight_kwh
                .try_into()
                .expect("a valid manifest limits capacities to 10^9 kWh"),
        };
        self.insert_receipt(
            store,
            &ReceiptRow {
                location,
                acknowledgement,
                is_decided: false,
            },
        )?;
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

    /// Stores `row`, and updates the rows that refer to a site's newest receipts.
    pub(super) fn insert_receipt(
        &mut self,
        store: &mut impl Store,
        row: &ReceiptRow,
    ) -> io::Result<()> {
        let Acknowledgement {
            site,
            sequence,
            period,
            ..
        } = row.acknowledgement;
        RECEIPTS.put(store, [sequence, site.0], row)?;
        if PERIOD_RECEIPTS
            .get(store, [period, site.0])?
            .is_none_or(|(_, newest)| newest < sequence)
        {
            PERIOD_RECEIPTS.put(store, [period, site.0], &(site, sequence))?;
        }
        let previous = CHAINS.get(store, [site.0, 0])?;
        self.chain_count += usize::from(previous.is_none());
        let mut chain = previous.unwrap_or(Chain {
            last_sequence: 0,
            missing_sequence: Some(0),
        });
        if sequence
            > chain
                .last_sequence
                .saturating_add(u32::from(previous.is_some()))
        {
            chain.missing_sequence = Some(sequence - 1);
        }
        chain.last_sequence = chain.last_sequence.max(sequence);
        while let Some(missing) = chain.missing_sequence
            && RECEIPTS.get(store, [missing, site.0])?.is_some()
        {
            chain.missing_sequence = missing.checked_sub(1);
        }
        CHAINS.put(store, [site.0, 0], &chain)
    }
}
