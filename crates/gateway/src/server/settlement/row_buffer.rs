//! Buffers the writes to `pool_rows` during a burst of receipts, and caches its reads.
//!
//! A receipt changes about ten rows, at random positions of a large B-tree. So a commit with many changes only
//! appends them to the table `row_journal`, as one record. The rows stay in memory until the burst is over, and are then
//! merged in key order, each with its last value. A start replays the journal. See `journal/gateway-store.md`.

use super::checksum::{append_checksum, build_corruption_error, verify_command};
use super::disk::convert_error;
use super::row_cache::RowCache;
use super::rows::{Lookup, delete_rows, look_up_key, read_rows, read_value, write_rows};
use nexbridge_settlement::{decode, encode};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::BTreeMap;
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
    cache: RefCell<RowCache>,
    /// The encoded changes since the last commit.
    record: Vec<u8>,
    /// Their number.
    change_count: usize,
    record_count: u64,
    /// In bytes.
    journal_length: usize,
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
        let cache = self.cache.get_mut();
        match *change {
            Change::Put(key, value) => cache.insert_unmerged_row(key, value),
            Change::DeleteRange(start, end) => cache.remove_unmerged_rows(start..end),
        }
    }

    fn record_change(&mut self, change: &Change) {
        self.apply_change(change);
        self.change_count += 1;
        postcard::to_io(change, &mut self.record).expect("encoding into a Vec is infallible");
    }

    pub fn get_value(&self, connection: &Connection, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let mut cache = self.cache.borrow_mut();
        if let Some(value) = cache.find_value(key) {
            return Ok(value);
        }
        match look_up_key(connection, key)? {
            Lookup::Found(value) => {
                cache.insert_merged_row(key, &value);
                Ok(Some(value))
            }
            Lookup::Gap(start, end) => {
                cache.insert_gap(&start, &end);
                Ok(None)
            }
        }
    }

    /// Returns the values of the first `max_count` keys in `keys`.
    pub fn scan_values(
        &self,
        connection: &Connection,
        keys: Range<&[u8]>,
        max_count: usize,
    ) -> io::Result<Vec<Vec<u8>>> {
        let mut rows = BTreeMap::from_iter(read_rows(connection, keys.clone(), max_count)?);
        let cache = self.cache.borrow();
        rows.extend(cache.iterate_unmerged_rows(&keys).take(max_count));
        Ok(rows.into_values().take(max_count).collect())
    }

    pub fn put_value(&mut self, key: &[u8], value: &[u8]) {
        self.record_change(&Change::Put(key, value));
    }

    pub fn delete_range(&mut self, connection: &Connection, keys: Range<&[u8]>) -> io::Result<()> {
        self.record_change(&Change::DeleteRange(keys.start, keys.end));
        for key in delete_rows(connection, keys)? {
            self.cache.get_mut().remove_merged_row(&key);
        }
        Ok(())
    }

    pub fn has_unmerged_rows(&self) -> bool {
        self.cache.borrow().count_unmerged_rows() > 0
    }

    /// Makes the open transaction hold every change, and returns their number.
    pub fn prepare_commit(&mut self, connection: &Connection) -> io::Result<usize> {
        let record = std::mem::take(&mut self.record);
        let change_count = std::mem::take(&mut self.change_count);
        if self.journal_length > MAX_JOURNAL_LENGTH {
            self.write_first_rows(connection, change_count + MERGE_ROW_COUNT)?;
        }
        if self.cache.get_mut().count_unmerged_rows() <= MAX_DIRECT_ROW_COUNT {
            self.write_first_rows(connection, MAX_DIRECT_ROW_COUNT)?;
            self.clear_journal(connection)?;
            self.cache.get_mut().evict_unused_rows();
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
        let rows = std::iter::from_fn(|| self.cache.get_mut().take_unmerged_row());
        write_rows(connection, rows.take(max_count))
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
