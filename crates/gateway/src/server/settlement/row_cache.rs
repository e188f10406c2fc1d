//! The rows in memory: those that `pool_rows` lacks so far, and a cache of the recently used others.

use foldhash::HashMap;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Once this many merged rows were added, and none is unmerged, those unused since the last eviction are dropped.
/// So the cache holds what one clearing has used, whatever the fleet's size.
const EVICTION_ROW_COUNT: usize = 1 << 16;
/// No read adds a row beyond this many.
const MAX_ADDED_ROW_COUNT: usize = 1 << 20;
const MAX_GAP_COUNT: usize = 1 << 12;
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

#[derive(Default)]
struct CachedRow {
    value: Box<[u8]>,
    is_unmerged: bool,
    /// Since the last eviction.
    is_used: bool,
}

#[derive(Default)]
pub(super) struct RowCache {
    rows: HashMap<PackedKey, CachedRow>,
    unmerged_keys: BTreeSet<PackedKey>,
    /// The merged rows that were added since the last eviction.
    added_count: usize,
    /// `pool_rows` has no row between a key and its value. A clearing's new keys lie in a few such gaps.
    gaps: BTreeMap<PackedKey, PackedKey>,
}

impl RowCache {
    /// The outer `None` means that only `pool_rows` knows.
    pub fn find_value(&mut self, key: &[u8]) -> Option<Option<Vec<u8>>> {
        let key = PackedKey::new(key);
        if let Some(row) = self.rows.get_mut(&key) {
            row.is_used = true;
            return Some(Some(row.value.to_vec()));
        }
        let (_, end) = self.gaps.range(..key).next_back()?;
        (key < *end).then_some(None)
    }

    pub fn insert_merged_row(&mut self, key: &[u8], value: &[u8]) {
        if self.added_count < MAX_ADDED_ROW_COUNT {
            self.added_count += 1;
            let row = CachedRow {
                value: value.into(),
                is_unmerged: false,
                is_used: true,
            };
            self.rows.insert(PackedKey::new(key), row);
        }
    }

    /// `end` is empty after the last row.
    pub fn insert_gap(&mut self, start: &[u8], end: &[u8]) {
        if self.gaps.len() == MAX_GAP_COUNT {
            self.gaps.clear();
        }
        let end = if end.is_empty() {
            PackedKey(u128::MAX)
        } else {
            PackedKey::new(end)
        };
        self.gaps.insert(PackedKey::new(start), end);
    }

    pub fn insert_unmerged_row(&mut self, key: &[u8], value: &[u8]) {
        let key = PackedKey::new(key);
        let row = self.rows.entry(key).or_default();
        if !row.is_unmerged {
            self.unmerged_keys.insert(key);
        }
        *row = CachedRow {
            value: value.into(),
            is_unmerged: true,
            is_used: true,
        };
    }

    pub fn remove_unmerged_rows(&mut self, keys: Range<&[u8]>) {
        for key in self.unmerged_keys.extract_if(pack_range(&keys), |_| true) {
            self.rows.remove(&key);
        }
    }

    pub fn remove_merged_row(&mut self, key: &[u8]) {
        self.rows.remove(&PackedKey::new(key));
    }

    pub fn count_unmerged_rows(&self) -> usize {
        self.unmerged_keys.len()
    }

    /// Yields keys with their values, in ascending order.
    pub fn iterate_unmerged_rows(
        &self,
        keys: &Range<&[u8]>,
    ) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        (self.unmerged_keys.range(pack_range(keys)))
            .map(|key| (key.to_vec(), self.rows[key].value.to_vec()))
    }

    /// Returns the lowest unmerged key with its value. The caller writes it to `pool_rows`.
    pub fn take_unmerged_row(&mut self) -> Option<(Vec<u8>, Vec<u8>)> {
        let key = self.unmerged_keys.pop_first()?;
        let row = self.rows.get_mut(&key).expect("an unmerged key has a row");
        row.is_unmerged = false;
        self.added_count += 1;
        self.gaps.clear();
        Some((key.to_vec(), row.value.to_vec()))
    }

    pub fn evict_unused_rows(&mut self) {
        if self.added_count >= EVICTION_ROW_COUNT && self.unmerged_keys.is_empty() {
            self.added_count = 0;
            self.rows.retain(|_, row| std::mem::take(&mut row.is_used));
        }
    }
}
