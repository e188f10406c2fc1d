//! The typed rows of a gateway's store. All but the signatures, the batches, `FLEET_ID` and `IS_LOG_CONFIRMED` follow
//! from the log alone.

use super::book::Exclusions;
use super::command::{Location, build_corruption_error};
use super::prices::{PriceChange, PriceList};
use super::store::Store;
use crate::merkle::NodeHash;
use crate::{
    Acknowledgement, FleetId, Header, Interval, LinkCommitment, Period, Price, Sequence, decode,
    encode,
};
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

pub(super) const PROGRESS: Table<Progress> = Table(0, PhantomData);
/// By interval.
pub(super) const HEADERS: Table<Header> = Table(1, PhantomData);
/// The newest header by period.
pub(super) const PERIODS: Table<Header> = Table(2, PhantomData);
/// By site.
pub(super) const CHAINS: Table<Chain> = Table(3, PhantomData);
/// By sequence and site. In that order, the rows of one clearing are mostly adjacent on the disk.
pub(super) const RECEIPTS: Table<ReceiptRow> = Table(4, PhantomData);
/// The newest receipt by period and site.
pub(super) const PERIOD_RECEIPTS: Table<(NodeId, Sequence)> = Table(5, PhantomData);
/// By interval and site, until the interval's deadline.
pub(super) const TIMELY_RECEIPTS: Table<TimelyReceipt> = Table(6, PhantomData);
/// The links that an earlier generation has matched, by interval and site.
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
pub(super) const HEADER_SIGNATURES: Table<Vec<StoredSignature>> = Table(10, PhantomData);
/// By sequence and site.
pub(super) const ACKNOWLEDGEMENT_SIGNATURES: Table<Vec<StoredSignature>> = Table(11, PhantomData);
/// The key in `BATCHES`, by sequence and site.
pub(super) const BATCH_KEYS: Table<Key> = Table(30, PhantomData);
/// By the index of the log entry that has decided it and its index among that entry's, like `BATCH_SIGNATURES`.
pub(super) const BATCHES: Table<Batch> = Table(31, PhantomData);
pub(super) const BATCH_SIGNATURES: Table<Vec<StoredSignature>> = Table(32, PhantomData);
pub(super) const FLEET_ID: Table<FleetId> = Table(12, PhantomData);
/// Whether this gateway has had evidence that the log is the newest, since it last distrusted its disk.
pub(super) const IS_LOG_CONFIRMED: Table<bool> = Table(13, PhantomData);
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

/// The receipts of one site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Chain {
    pub last_sequence: Sequence,
    /// The newest receipt that an earlier generation has acknowledged and the site has yet to return.
    pub missing_sequence: Option<Sequence>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ReceiptRow {
    pub location: Location,
    /// Its `matched_links` are meaningless until `is_decided`.
    pub acknowledgement: Acknowledgement,
    pub is_decided: bool,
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

impl<Row: Serialize + DeserializeOwned> Table<Row> {
    fn encode_key(&self, [first, second]: Key) -> [u8; 9] {
        let mut bytes = [self.0; 9];
        bytes[1..5].copy_from_slice(&first.to_be_bytes());
        bytes[5..].copy_from_slice(&second.to_be_bytes());
        bytes
    }

    /// Returns the first key of `keys`, and the successor of the last.
    fn encode_range(&self, keys: RangeInclusive<Key>) -> (Vec<u8>, Vec<u8>) {
        (
            self.encode_key(*keys.start()).to_vec(),
            [&self.encode_key(*keys.end())[..], &[0]].concat(),
        )
    }

    fn decode_row(&self, bytes: &[u8]) -> io::Result<Row> {
        decode(bytes)
            .ok_or_else(|| build_corruption_error(format_args!("a row of table {}", self.0)))
    }

    pub fn get(&self, store: &impl Store, key: Key) -> io::Result<Option<Row>> {
        store
            .get(&self.encode_key(key))?
            .map(|bytes| self.decode_row(&bytes))
            .transpose()
    }

    /// For a row that another row refers to.
    pub fn get_existing(&self, store: &impl Store, key: Key) -> io::Result<Row> {
        self.get(store, key)?
            .ok_or_else(|| build_corruption_error(format_args!("row {key:?} of table {}", self.0)))
    }

    pub fn put(&self, store: &mut impl Store, key: Key, row: &Row) -> io::Result<()> {
        store.put(&self.encode_key(key), &encode(row))
    }

    pub fn delete_range(
        &self,
        store: &mut impl Store,
        keys: RangeInclusive<Key>,
    ) -> io::Result<()> {
        let (start, end) = self.encode_range(keys);
        store.delete_range(&start..&end)
    }

    pub fn scan(
        &self,
        store: &impl Store,
        keys: RangeInclusive<Key>,
        max_count: usize,
    ) -> io::Result<Vec<Row>> {
        let (start, end) = self.encode_range(keys);
        store
            .scan(&start..&end, max_count)?
            .iter()
            .map(|bytes| self.decode_row(bytes))
            .collect()
    }

    pub fn scan_all(&self, store: &impl Store) -> io::Result<Vec<Row>> {
        self.scan(store, [0; 2]..=[u32::MAX; 2], usize::MAX)
    }
}

/// Returns the row of the newest receipt of `site`.
pub(super) fn read_last_receipt(
    store: &impl Store,
    site: NodeId,
) -> io::Result<Option<ReceiptRow>> {
    let chain = CHAINS.get(store, [site.0, 0])?;
    chain
        .map(|chain| RECEIPTS.get_existing(store, [chain.last_sequence, site.0]))
        .transpose()
}

pub(super) fn read_decided_receipt(
    store: &impl Store,
    site: NodeId,
    sequence: Sequence,
) -> io::Result<Option<ReceiptRow>> {
    Ok(RECEIPTS
        .get(store, [sequence, site.0])?
        .filter(|row| row.is_decided))
}
