//! The published prices of the intervals that have no header yet.

use super::Book;
use super::price_publication::advance_origins;
use crate::Interval;
use crate::gateway::prices::{PriceChange, PriceList, PriceOutcome};
use crate::gateway::store::Store;
use crate::gateway::tables::{PRICE_CHANGES, PRICE_LISTS};
use std::collections::BTreeMap;
use std::io;

impl Book {
    /// Replaces all changes of the prices that `list` names, from its first interval to its last.
    pub(super) fn apply_prices(
        &mut self,
        store: &mut impl Store,
        list: &PriceList,
    ) -> io::Result<()> {
        let (Some(cursor), Some(first), Some(last)) = (
            self.progress.cursor,
            list.changes.first(),
            list.changes.last(),
        ) else {
            return Ok(());
        };
        if list.sequence <= self.progress.price_sequence {
            return Ok(());
        }
        self.progress.price_sequence = list.sequence;
        self.record_replica(store, list)?;
        let [first_interval, last_interval] =
            [first, last].map(|change| change.first_interval.max(cursor.interval));
        let keys = [first_interval, 0]..=[last_interval, 0];
        let names_energy = list
            .changes
            .iter()
            .any(|change| change.energy_price.is_some());
        let names_throughput = list
            .changes
            .iter()
            .any(|change| change.throughput_price.is_some());
        let mut changes = BTreeMap::new();
        for mut change in PRICE_CHANGES.scan(store, keys.clone(), usize::MAX)? {
            change.energy_price.take_if(|_| names_energy);
            change.throughput_price.take_if(|_| names_throughput);
            changes.insert(change.first_interval, change);
        }
        for change in &list.changes {
            let first_interval = change.first_interval.max(cursor.interval);
            let merged = changes.entry(first_interval).or_default();
            *merged = PriceChange {
                first_interval,
                ..change.merge_over(*merged)
            };
        }
        PRICE_CHANGES.delete_range(store, keys)?;
        for change in changes
            .values()
            .filter(|change| change.energy_price.or(change.throughput_price).is_some())
        {
            PRICE_CHANGES.put(store, [change.first_interval, 0], change)?;
        }
        PRICE_LISTS.put(
            store,
            list.get_row_key(),
            &(list.compute_hash(), first_interval),
        )
    }

    /// Returns the published prices of `interval`, which must not have a header yet.
    pub fn read_prices(&self, store: &impl Store, interval: Interval) -> io::Result<PriceChange> {
        let current = PriceChange {
            first_interval: interval,
            energy_price: self.progress.energy_price,
            throughput_price: self.progress.throughput_price,
        };
        let changes = PRICE_CHANGES.scan(store, [0; 2]..=[interval, 0], usize::MAX)?;
        let prices = changes
            .into_iter()
            .fold(current, |earlier, change| change.merge_over(earlier));
        Ok(PriceChange {
            first_interval: interval,
            ..prices
        })
    }

    /// Returns the published prices of the first interval without a header, and then up to `max_count`
    /// later changes. It is empty until the log has started.
    pub fn list_prices(
        &self,
        store: &impl Store,
        max_count: usize,
    ) -> io::Result<Vec<PriceChange>> {
        let Some(cursor) = self.progress.cursor else {
            return Ok(Vec::new());
        };
        let mut changes = vec![self.read_prices(store, cursor.interval)?];
        let later_keys = [cursor.interval + 1, 0]..=[u32::MAX; 2];
        changes.extend(PRICE_CHANGES.scan(store, later_keys, max_count)?);
        Ok(changes)
    }

    /// Consumes the changes up to `interval`, which has just got its header.
    pub(super) fn advance_prices(
        &mut self,
        store: &mut impl Store,
        interval: Interval,
    ) -> io::Result<()> {
        let prices = self.read_prices(store, interval)?;
        self.progress.energy_price = prices.energy_price;
        self.progress.throughput_price = prices.throughput_price;
        advance_origins(store, interval)?;
        PRICE_CHANGES.delete_range(store, [0; 2]..=[interval, 0])
    }

    /// Returns `None` while the log may still accept `list`.
    pub fn read_price_outcome(
        &self,
        store: &impl Store,
        list: &PriceList,
    ) -> io::Result<Option<PriceOutcome>> {
        let sequence = self.progress.price_sequence;
        Ok(match PRICE_LISTS.get(store, list.get_row_key())? {
            Some((hash, Interval::MAX)) if hash == list.compute_hash() => {
                Some(PriceOutcome::Outdated)
            }
            Some((hash, first_interval)) if hash == list.compute_hash() => {
                Some(PriceOutcome::Accepted { first_interval })
            }
            _ => (list.sequence <= sequence).then_some(PriceOutcome::Superseded { sequence }),
        })
    }
}
