//! Merges an operator's list into the published prices.
//!
//! A change keeps the interval that it names, also if that has ended, so that a late list is ordered
//! among the other changes as a timely one would have been.

use super::Book;
use crate::gateway::prices::{MAX_PRICE_CHANGE_COUNT, PriceChange, PriceList};
use crate::gateway::store::Store;
use crate::gateway::tables::{
    HEADERS, PRICE_CHANGES, PRICE_LISTS, PRICE_ORIGINS, PRICE_REPLICA_SEQUENCE, PUBLICATIONS,
};
use crate::{Interval, Price};
use std::collections::BTreeMap;
use std::io;

impl Book {
    pub(super) fn apply_publication(
        &mut self,
        store: &mut impl Store,
        list: &PriceList,
    ) -> io::Result<()> {
        let Some(cursor) = self.progress.cursor else {
            return Ok(());
        };
        if list.changes.is_empty() || list.sequence <= self.progress.price_sequence {
            return Ok(());
        }
        self.progress.price_sequence = list.sequence;
        let row = (list.clone(), read_origins(store)?);
        PUBLICATIONS.put(store, list.get_row_key(), &row)?;
        let first_affected_interval = merge_changes(store, cursor.interval, &list.changes)?;
        let outcome = (list.compute_hash(), first_affected_interval);
        PRICE_LISTS.put(store, list.get_row_key(), &outcome)
    }

    /// Whether `replica` includes a list that this log has never applied, because it is from a backup.
    pub fn lacks_prices(&self, store: &impl Store, replica: &PriceList) -> io::Result<bool> {
        if replica.sequence >= self.progress.price_sequence {
            return Ok(replica.sequence > self.progress.price_sequence);
        }
        // A log that was rebuilt without a replica cannot tell a lost list from a superseded one.
        let is_newer = (self.price_replica_sequence)
            .map_or(self.progress.generation == 0, |sequence| {
                replica.sequence > sequence
            });
        let cursor_interval = self.progress.cursor.map(|cursor| cursor.interval);
        let has_current_prices = replica.changes.len() < MAX_PRICE_CHANGE_COUNT
            || replica.changes.last().map(|last| last.first_interval) >= cursor_interval;
        Ok(is_newer
            && has_current_prices
            && PRICE_LISTS.get(store, replica.get_row_key())?.is_none())
    }

    /// Gives the schedule that the log would have if it had applied `replica` before the later publications.
    /// Only the leader checks [`Self::lacks_prices`], because a store of release 0.2.0 has no `PRICE_REPLICA_SEQUENCE`.
    pub(super) fn apply_lost_prices(
        &mut self,
        store: &mut impl Store,
        replica: &PriceList,
    ) -> io::Result<()> {
        let (Some(cursor), Some((first, later_changes))) =
            (self.progress.cursor, replica.changes.split_first())
        else {
            return Ok(());
        };
        self.record_replica(store, replica)?;
        let publications = PUBLICATIONS.scan_all(store)?;
        let Some((_, origins)) = publications.first() else {
            return Ok(());
        };
        let last = later_changes.last().unwrap_or(first);
        PRICE_CHANGES.delete_range(store, [0; 2]..=[last.first_interval, 0])?;
        for change in later_changes {
            PRICE_CHANGES.put(store, [change.first_interval, 0], change)?;
        }
        // The first row has the prices that were in force, which a backdated publication must replace again.
        let origins = origins.map(|origin| origin.min(first.first_interval));
        PRICE_ORIGINS.put(store, [0; 2], &origins)?;
        let initial_changes = [
            PriceChange {
                first_interval: origins[0],
                throughput_price: None,
                ..*first
            },
            PriceChange {
                first_interval: origins[1],
                energy_price: None,
                ..*first
            },
        ];
        for change in initial_changes {
            merge_changes(store, cursor.interval, &[change])?;
        }
        for (list, _) in &publications {
            merge_changes(store, cursor.interval, &list.changes)?;
        }
        Ok(())
    }

    pub(super) fn record_replica(
        &mut self,
        store: &mut impl Store,
        replica: &PriceList,
    ) -> io::Result<()> {
        self.price_replica_sequence = Some(replica.sequence);
        PRICE_REPLICA_SEQUENCE.put(store, [0; 2], &replica.sequence)?;
        PUBLICATIONS.delete_range(store, [0; 2]..=replica.get_row_key())
    }
}

/// Returns the first interval from `cursor_interval` on that `changes` affect, or `Interval::MAX`.
fn merge_changes(
    store: &mut impl Store,
    cursor_interval: Interval,
    changes: &[PriceChange],
) -> io::Result<Interval> {
    let (Some(first), Some(last)) = (changes.first(), changes.last()) else {
        return Ok(Interval::MAX);
    };
    let keys = [first.first_interval, 0]..=[last.first_interval.max(cursor_interval), 0];
    let published = PRICE_CHANGES.scan(store, keys.clone(), usize::MAX)?;
    let mut schedule: BTreeMap<_, _> = (published.iter())
        .map(|change| (change.first_interval, change.get_prices()))
        .collect();
    let mut origins = read_origins(store)?;
    let mut first_affected_interval = Interval::MAX;
    for (price_index, origin) in origins.iter_mut().enumerate() {
        let merged_intervals = merge_price(&mut schedule, origin, price_index, changes);
        let current_origin = (schedule.range(..=cursor_interval))
            .rfind(|(_, prices)| prices[price_index].is_some())
            .map_or(0, |(interval, _)| *interval);
        if let Some(interval) = merged_intervals
            .into_iter()
            .find(|interval| *interval >= current_origin)
        {
            first_affected_interval = first_affected_interval.min(interval.max(cursor_interval));
        }
    }

    PRICE_CHANGES.delete_range(store, keys)?;
    for (first_interval, [energy_price, throughput_price]) in schedule {
        if energy_price.or(throughput_price).is_some() {
            let change = PriceChange {
                first_interval,
                energy_price,
                throughput_price,
            };
            PRICE_CHANGES.put(store, [first_interval, 0], &change)?;
        }
    }
    PRICE_ORIGINS.put(store, [0; 2], &origins)?;
    Ok(first_affected_interval)
}

/// Merges one of the two prices of `changes` into `schedule`, and returns the intervals of the merged
/// changes. It skips those that the consumed change at `origin` has ended.
fn merge_price(
    schedule: &mut BTreeMap<Interval, [Option<Price>; 2]>,
    origin: &mut Interval,
    price_index: usize,
    changes: &[PriceChange],
) -> Vec<Interval> {
    let mut merged_intervals = Vec::new();
    for (index, change) in changes.iter().enumerate() {
        let first_interval = change.first_interval;
        let last_interval =
            (changes.get(index + 1)).map_or(first_interval, |next| next.first_interval - 1);
        let price = change.get_prices()[price_index];
        if price.is_none() || last_interval < *origin {
            continue;
        }
        *origin = first_interval.min(*origin);
        for (_, prices) in schedule.range_mut(first_interval..=last_interval) {
            prices[price_index] = None;
        }
        schedule.entry(first_interval).or_default()[price_index] = price;
        merged_intervals.push(first_interval);
    }
    merged_intervals
}

/// A log of release 0.2.0 and a rebuilt log have only their headers as a record of past changes.
fn read_origins(store: &impl Store) -> io::Result<[Interval; 2]> {
    if let Some(origins) = PRICE_ORIGINS.get(store, [0; 2])? {
        return Ok(origins);
    }
    let headers = HEADERS.scan_all(store)?;
    let mut origins = [0; 2];
    for (earlier, later) in headers.iter().zip(headers.iter().skip(1)) {
        if earlier.energy_price != later.energy_price {
            origins[0] = later.interval;
        }
        if earlier.throughput_price != later.throughput_price {
            origins[1] = later.interval;
        }
    }
    Ok(origins)
}

/// Records the changes that the header of `interval` consumes.
pub(super) fn advance_origins(store: &mut impl Store, interval: Interval) -> io::Result<()> {
    let Some(mut origins) = PRICE_ORIGINS.get(store, [0; 2])? else {
        return Ok(());
    };
    for change in PRICE_CHANGES.scan(store, [0; 2]..=[interval, 0], usize::MAX)? {
        for (origin, price) in origins.iter_mut().zip(change.get_prices()) {
            if price.is_some() {
                *origin = change.first_interval;
            }
        }
    }
    PRICE_ORIGINS.put(store, [0; 2], &origins)
}
