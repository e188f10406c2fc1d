//! The typed rows of a gateway's store. A [`Table`] follows from the log alone, and is part of every snapshot. A
//! [`LocalTable`] is one gateway's own.

use super::command::build_corruption_error;
use super::exclusion_list::Exclusions;
use super::prices::{PriceChange, PriceList};
use super::store::Store;
use crate::merkle::NodeHash;
use crate::{FleetId, Header, Interval, LinkCommitment, Period, Price, Sequence, decode, encode};
use ed25519_dalek::Signature;
use nexbridge_log::Position;
use nexbridge_types::NodeId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::io;
use std::marker::PhantomData;
use std::ops::RangeInclusive;

/// Two numbers, which order the rows of a table. A table with a shorter key leaves the second at 0.
pub(super) type Key = [u32; 2];

pub(super) struct Table<Row>(pub u8, PhantomData<Row>);

pub(super) struct LocalTable<Row>(pub u8, PhantomData<Row>);

pub(super) const PROGRESS: Table<Progress> = Table(0, PhantomData);
/// By interval.
pub(super) const HEADERS: Table<Header> = Table(1, PhantomData);
/// The newest header by period.
pub(super) const PERIODS: Table<Header> = Table(2, PhantomData);
/// By interval and site, those before their interval's deadline at the last checkpoint.
pub(super) const TIMELY_RECEIPTS: Table<TimelyReceipt> = Table(6, PhantomData);
/// The links that an earlier generation has matched at their other end, by site and interval, while the site may
/// still file that interval.
pub(super) const RESTORED_MATCHES: Table<Vec<LinkCommitment>> = Table(7, PhantomData);
/// By first interval.
pub(super) const PRICE_CHANGES: Table<PriceChange> = Table(8, PhantomData);
/// The hash and the first affected interval of each accepted list, by the halves of its sequence.
/// The interval is `Interval::MAX` if the list affects none.
pub(super) const PRICE_LISTS: Table<([u8; 32], Interval)> = Table(9, PhantomData);
/// Per price of the newest header, the interval that its change named. The first publication adds the row.
pub(super) const PRICE_ORIGINS: Table<[Interval; 2]> = Table(20, PhantomData);
/// The operators' lists after the newest applied replica, by the halves of their sequence.
/// Each with the `PRICE_ORIGINS` before it.
pub(super) const PUBLICATIONS: Table<(PriceList, [Interval; 2])> = Table(21, PhantomData);
/// The sequence of the newest applied replica of the prices, which includes all earlier lists.
pub(super) const PRICE_REPLICA_SEQUENCE: Table<u64> = Table(22, PhantomData);
/// By interval.
pub(super) const HEADER_SIGNATURES: LocalTable<Vec<StoredSignature>> = LocalTable(10, PhantomData);
/// By sequence and site.
pub(super) const ACKNOWLEDGEMENT_SIGNATURES: LocalTable<Vec<StoredSignature>> =
    LocalTable(11, PhantomData);
/// The newest entry that this gateway has ever applied. A start applies the entries up to it without a leader.
pub(super) const APPLIED_POSITION: LocalTable<Position> = LocalTable(30, PhantomData);
/// By the index of the log entry that has decided it and its index among that entry's, like `BATCH_SIGNATURES`.
pub(super) const BATCHES: LocalTable<Batch> = LocalTable(31, PhantomData);
pub(super) const BATCH_SIGNATURES: LocalTable<Vec<StoredSignature>> = LocalTable(32, PhantomData);
pub(super) const FLEET_ID: LocalTable<FleetId> = LocalTable(12, PhantomData);
/// Whether this gateway has had evidence that the log is the newest, since it last distrusted its disk.
pub(super) const IS_LOG_CONFIRMED: LocalTable<bool> = LocalTable(13, PhantomData);
/// The first interval that had no header in any earlier generation. `Interval::MAX` during a restoration.
pub(super) const FIRST_NEW_INTERVAL: Table<Interval> = Table(14, PhantomData);
/// By site, once it has reported to this generation: the newest receipt that it has yet to return.
pub(super) const UNRETURNED_SEQUENCES: Table<Option<Sequence>> = Table(15, PhantomData);
/// By the awaited site, which the row repeats, and the receipt's site.
pub(super) const DEFERRED_RECEIPTS: Table<(NodeId, TimelyReceipt)> = Table(16, PhantomData);
pub(super) const EXCLUSIONS: Table<Exclusions> = Table(17, PhantomData);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    pub applied: Position,
    pub generation: u32,
    pub is_restoring: bool,
    /// The greatest `next_interval` of a restored acknowledgement.
    pub restored_interval: Option<Interval>,
    /// `None` until the log has started.
    pub cursor: Option<Cursor>,
    /// The intervals from here to the cursor have a header and no deadline.
    pub first_open_interval: Interval,
    /// The published prices of the newest header. `None` stands for the manifest's.
    pub energy_price: Option<Price>,
    pub throughput_price: Option<Price>,
    pub price_sequence: u64,
}

/// The first interval without a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub interval: Interval,
    pub period: Period,
    pub weight_revision: u64,
}

impl Cursor {
    pub fn follow_header(header: &Header) -> Self {
        Self {
            interval: header.interval + 1,
            period: header.period + Period::from(header.is_period_end),
            weight_revision: header.next_weight_revision,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TimelyReceipt {
    pub interval: Interval,
    pub site: NodeId,
    pub sequence: Sequence,
    pub links: Vec<LinkCommitment>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct StoredSignature {
    pub signer: u8,
    /// Identifies the key and the signed bytes, without the cost of a verification.
    pub fingerprint: [u8; 8],
    pub signature: Signature,
}

/// Two or more acknowledgements under one Merkle root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Batch {
    pub sites: Vec<NodeId>,
    pub leaves: Vec<NodeHash>,
}

fn decode_row<Row: DeserializeOwned>(table: u8, bytes: &[u8]) -> io::Result<Row> {
    decode(bytes).ok_or_else(|| build_corruption_error(format_args!("a row of table {table}")))
}

impl<Row: Serialize + DeserializeOwned> Table<Row> {
    pub fn get(&self, store: &impl Store, key: Key) -> io::Result<Option<Row>> {
        let bytes = store.get_state().rows.get(&(self.0, key));
        bytes.map(|bytes| decode_row(self.0, bytes)).transpose()
    }

    /// For a row that another row refers to.
    pub fn get_existing(&self, store: &impl Store, key: Key) -> io::Result<Row> {
        self.get(store, key)?
            .ok_or_else(|| build_corruption_error(format_args!("row {key:?} of table {}", self.0)))
    }

    pub fn put(&self, store: &mut impl Store, key: Key, row: &Row) -> io::Result<()> {
        (store.get_state_mut().rows).insert((self.0, key), encode(row).into());
        Ok(())
    }

    pub fn delete_range(
        &self,
        store: &mut impl Store,
        keys: RangeInclusive<Key>,
    ) -> io::Result<()> {
        let keys = (self.0, *keys.start())..=(self.0, *keys.end());
        (store.get_state_mut().rows.extract_if(keys, |_, _| true)).for_each(drop);
        Ok(())
    }

    /// Returns the first `max_count` rows in `keys`.
    pub fn scan(
        &self,
        store: &impl Store,
        keys: RangeInclusive<Key>,
        max_count: usize,
    ) -> io::Result<Vec<Row>> {
        let rows = store.get_state().rows.range((self.0, *keys.start())..);
        (rows
            .take_while(|(key, _)| **key <= (self.0, *keys.end()))
            .take(max_count))
        .map(|(_, bytes)| decode_row(self.0, bytes))
        .collect()
    }

    pub fn scan_all(&self, store: &impl Store) -> io::Result<Vec<Row>> {
        self.scan(store, [0; 2]..=[u32::MAX; 2], usize::MAX)
    }
}

impl<Row: Serialize + DeserializeOwned> LocalTable<Row> {
    fn encode_key(&self, [first, second]: Key) -> [u8; 9] {
        let mut bytes = [self.0; 9];
        bytes[1..5].copy_from_slice(&first.to_be_bytes());
        bytes[5..].copy_from_slice(&second.to_be_bytes());
        bytes
    }

    pub fn get(&self, store: &impl Store, key: Key) -> io::Result<Option<Row>> {
        let bytes = store.read_local_row(&self.encode_key(key))?;
        bytes.map(|bytes| decode_row(self.0, &bytes)).transpose()
    }

    pub fn put(&self, store: &mut impl Store, key: Key, row: &Row) -> io::Result<()> {
        store.write_local_row(&self.encode_key(key), &encode(row))
    }
}
