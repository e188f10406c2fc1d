//! Buffers the writes to `pool_rows` during a burst of receipts, and caches its reads.
//!
//! A receipt changes about ten rows, at random positions of a large B-tree. So a commit with many changes only
//! appends them to the table `row_journal`, as one record. The rows stay in memory until the burst is over, and are then
//! merged in key order, each with its last value. A start replays the journal. See `journal/gateway-store.md`.

use super::checksum::{append_checksum, build_corruption_error, verify_command};
use super::disk::convert_error;
use super::rows::{delete_rows, read_rows, read_value, write_rows};
use nexbridge_settlement::{decode, encode};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::Range;

/// The row of `pool_rows` with the number of records in the journal, so that none can vanish unnoticed.
const RECORD_COUNT_KEY: &[u8] = b"\xFE";
/// A commit with at most this many unmerged rows writes them directly. That takes about as long as its fsync.
const MAX_DIRECT_ROW_COUNT: usize = 256;
/// The rows that one merge step writes, in about 10 ms.
const MERGE_ROW_COUNT: usize = 2_048;
/// Beyond this length in bytes, each commit merges more rows than it adds. That bounds the memory and a start's
/// replay. An interval of 100,000 sites takes half of it.
const MAX_JOURNAL_LENGTH: usize = 256 << 20;
/// Holds the rows that the receipts between their arrival and their acknowledgement have read.
const MAX_CACHED_ROW_COUNT: usize = 1 << 17;

const PACKED_KEY_LENGTH: usize = size_of::<u128>();

/// A key's bytes, zero padding and the key's length, so that it orders like the key without an allocation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct PackedKey(u128);

impl PackedKey {
    fn new(key: &[u8]) -> Self {
        assert!(key.len() < PACKED_KEY_LENGTH, "the key {key:?} is too long");
        let mut bytes = [0; PACKED_KEY_LENGTH];
        bytes[..key.len()].copy_from_slice(key);
        bytes[PACKED_KEY_LENGTH - 1] = key.len() as u8;
        Self(u128::from_be_bytes(bytes))
    }

    fn to_vec(self) -> Vec<u8> {
        let bytes = self.0.to_be_bytes();
        bytes[..usize::from(bytes[PACKED_KEY_LENGTH - 1])].to_vec()
    }
}

fn pack_range(keys: &Range<&[u8]>) -> Range<PackedKey> {
    PackedKey::new(keys.start)..PackedKey::new(keys.end)
}

/// A record of the journal is a sequence of these. They are stored, so variants may only be appended.
#[derive(Serialize, Deserialize)]
enum Change<'a> {
    Put(
        #[serde(with = "serde_bytes")] &'a [u8],
        #[serde(with = "serde_bytes")] &'a [u8],
    ),
    /// The same transaction has deleted these keys from `pool_rows`.
    DeleteRange(&'a [u8], &'a [u8]),
}

/// The caller begins a transaction before each write, and calls [`Self::prepare_commit`] before it commits.
#[derive(Default)]
pub(super) struct RowBuffer {
    /// They replace the rows of `pool_rows`.
    unmerged_rows: BTreeMap<PackedKey, Vec<u8>>,
    /// The encoded changes since the last commit.
    record: Vec<u8>,
    /// Their number.
    change_count: usize,
    record_count: u64,
    /// In bytes.
    journal_length: usize,
    /// What `pool_rows` has or lacks.
    cached_rows: RefCell<HashMap<PackedKey, Option<Vec<u8>>>>,
}

impl RowBuffer {
    pub fn open(connection: &Connection) -> io::Result<Self> {
        let schema = "CREATE TABLE IF NOT EXISTS row_journal (record_index INTEGER PRIMARY KEY, content BLOB NOT NULL)";
        connection.execute_batch(schema).map_err(convert_error)?;
        let mut buffer = Self::default();
        if let Some(bytes) = read_value(connection, RECORD_COUNT_KEY)? {
            buffer.record_count = decode(&bytes).ok_or_else(build_journal_error)?;
        }
        for index in 0..buffer.record_count {
            let content = connection
                .prepare_cached("SELECT content FROM row_journal WHERE record_index = ?1")
                .and_then(|mut query| query.query_row([index.cast_signed()], |row| row.get(0)))
                .map_err(convert_error)?;
            let record = verify_command(index, content).map_err(|_| build_journal_error())?;
            buffer.journal_length += record.len();
            let mut remainder = record.as_slice();
            while !remainder.is_empty() {
                let change;
                (change, remainder) =
                    postcard::take_from_bytes(remainder).map_err(|_| build_journal_error())?;
                buffer.apply_change(&change);
            }
        }
        Ok(buffer)
    }

    fn apply_change(&mut self, change: &Change) {
        match *change {
            Change::Put(key, value) => {
                (self.unmerged_rows).insert(PackedKey::new(key), value.to_vec());
            }
            Change::DeleteRange(start, end) => {
                let keys = pack_range(&(start..end));
                (self.unmerged_rows.extract_if(keys, |_, _| true)).for_each(drop);
            }
        }
    }

    fn record_change(&mut self, change: &Change) {
        self.apply_change(change);
        self.change_count += 1;
        postcard::to_io(change, &mut self.record).expect("encoding into a Vec is infallible");
    }

    pub fn get_value(&self, connection: &Connection, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let packed_key = PackedKey::new(key);
        if let Some(value) = self.unmerged_rows.get(&packed_key) {
            return Ok(Some(value.clone()));
        }
        let mut cached_rows = self.cached_rows.borrow_mut();
        if let Some(value) = cached_rows.get(&packed_key) {
            return Ok(value.clone());
        }
        if cached_rows.len() >= MAX_CACHED_ROW_COUNT {
            cached_rows.clear();
        }
        let value = read_value(connection, key)?;
        cached_rows.insert(packed_key, value.clone());
        Ok(value)
    }

    /// Returns the values of the first `max_count` keys in `keys`.
    pub fn scan_values(
        &self,
        connection: &Connection,
        keys: Range<&[u8]>,
        max_count: usize,
    ) -> io::Result<Vec<Vec<u8>>> {
        let unmerged = self.unmerged_rows.range(pack_range(&keys)).take(max_count);
        let mut rows = BTreeMap::from_iter(read_rows(connection, keys, max_count)?);
        rows.extend(unmerged.map(|(key, value)| (key.to_vec(), value.clone())));
        Ok(rows.into_values().take(max_count).collect())
    }

    pub fn put_value(&mut self, key: &[u8], value: &[u8]) {
        self.record_change(&Change::Put(key, value));
    }

    pub fn delete_range(&mut self, connection: &Connection, keys: Range<&[u8]>) -> io::Result<()> {
        self.record_change(&Change::DeleteRange(keys.start, keys.end));
        if delete_rows(connection, keys)? > 0 {
            self.clear_cache();
        }
        Ok(())
    }

    pub fn clear_cache(&self) {
        self.cached_rows.take();
    }

    pub fn has_unmerged_rows(&self) -> bool {
        !self.unmerged_rows.is_empty()
    }

    /// Makes the open transaction hold every change, and returns their number.
    pub fn prepare_commit(&mut self, connection: &Connection) -> io::Result<usize> {
        let record = std::mem::take(&mut self.record);
        let change_count = std::mem::take(&mut self.change_count);
        if self.journal_length > MAX_JOURNAL_LENGTH {
            self.write_first_rows(connection, change_count + MERGE_ROW_COUNT)?;
        }
        if self.unmerged_rows.len() <= MAX_DIRECT_ROW_COUNT {
            self.write_first_rows(connection, MAX_DIRECT_ROW_COUNT)?;
            self.clear_journal(connection)?;
        } else if change_count > 0 {
            self.append_record(connection, &record)?;
        }
        Ok(change_count)
    }

    fn append_record(&mut self, connection: &Connection, record: &[u8]) -> io::Result<()> {
        let index = self.record_count;
        let row = (index.cast_signed(), append_checksum(index, record));
        connection
            .prepare_cached("INSERT OR REPLACE INTO row_journal VALUES (?1, ?2)")
            .and_then(|mut statement| statement.execute(row))
            .map_err(convert_error)?;
        self.journal_length += record.len();
        self.record_count += 1;
        write_rows(
            connection,
            [(RECORD_COUNT_KEY.to_vec(), encode(&self.record_count))],
        )
    }

    /// Moves some rows to `pool_rows`. The commit that follows the last of them empties the journal.
    pub fn merge_rows(&mut self, connection: &Connection) -> io::Result<()> {
        self.write_first_rows(connection, MERGE_ROW_COUNT)
    }

    fn write_first_rows(&mut self, connection: &Connection, max_count: usize) -> io::Result<()> {
        let cached_rows = self.cached_rows.get_mut();
        let rows = std::iter::from_fn(|| self.unmerged_rows.pop_first()).take(max_count);
        let rows = rows.map(|(key, value)| {
            cached_rows.remove(&key);
            (key.to_vec(), value)
        });
        write_rows(connection, rows)
    }

    fn clear_journal(&mut self, connection: &Connection) -> io::Result<()> {
        if std::mem::take(&mut self.record_count) > 0 {
            self.journal_length = 0;
            (connection.execute_batch("DELETE FROM row_journal")).map_err(convert_error)?;
            write_rows(connection, [(RECORD_COUNT_KEY.to_vec(), encode(&0_u64))])?;
        }
        Ok(())
    }
}

fn build_journal_error() -> io::Error {
    build_corruption_error("the journal of the rows of pool.sqlite")
}
