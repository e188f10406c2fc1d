//! A gateway's disk: the log, and an ordered map for everything that derives from it.

use nexbridge_log::{DurableState, MemoryStorage, Storage};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

/// Reads see the earlier writes. A crash drops all writes since the last `commit`, the log's included.
pub trait Store: Storage {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    fn put(&mut self, key: &[u8], value: &[u8]) -> io::Result<()>;

    fn delete_range(&mut self, keys: Range<&[u8]>) -> io::Result<()>;

    /// Returns the values of the first `max_count` keys in `keys`, in order.
    fn scan(&self, keys: Range<&[u8]>, max_count: usize) -> io::Result<Vec<Vec<u8>>>;

    /// Returns once the writes are durable. It is cheap if there are none.
    fn commit(&mut self) -> io::Result<()>;
}

/// For simulations, in which a crash falls between two calls of the pool. The default is an empty
/// disk, and a clone is a backup.
#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    log: MemoryStorage,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl MemoryStore {
    /// Sets the result of [`Storage::is_current`].
    pub fn set_current(&mut self, is_current: bool) {
        self.log.is_current = is_current;
    }

    /// See [`MemoryStorage::remove_commands`].
    pub fn remove_commands(&mut self, indexes: Range<u64>) {
        self.log.remove_commands(indexes);
    }
}

impl Storage for MemoryStore {
    fn is_current(&self) -> bool {
        self.log.is_current
    }

    fn read_state(&self) -> io::Result<DurableState> {
        self.log.read_state()
    }

    fn write_state(&mut self, state: &DurableState) -> io::Result<()> {
        self.log.write_state(state)
    }

    fn read_command(&self, index: u64) -> io::Result<Vec<u8>> {
        self.log.read_command(index)
    }

    fn write_command(&mut self, index: u64, command: &[u8]) -> io::Result<()> {
        self.log.write_command(index, command)
    }
}

impl Store for MemoryStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.rows.get(key).cloned())
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> io::Result<()> {
        self.rows.insert(key.to_vec(), value.to_vec());
        Ok(())
    }

    fn delete_range(&mut self, keys: Range<&[u8]>) -> io::Result<()> {
        self.rows
            .extract_if(keys.start.to_vec()..keys.end.to_vec(), |_, _| true)
            .for_each(drop);
        Ok(())
    }

    fn scan(&self, keys: Range<&[u8]>, max_count: usize) -> io::Result<Vec<Vec<u8>>> {
        let rows = self.rows.range(keys.start.to_vec()..keys.end.to_vec());
        Ok(rows
            .take(max_count)
            .map(|(_, value)| value.clone())
            .collect())
    }

    fn commit(&mut self) -> io::Result<()> {
        Ok(())
    }
}
