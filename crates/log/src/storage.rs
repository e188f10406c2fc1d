//! What a replica keeps on its disk.

use crate::MAX_COMMAND_LENGTH;
use crate::outline::Outline;
use crate::snapshot::{CompactedPrefix, Snapshot};
use crate::suffix::{Entry, Suffix};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

/// With the last command, a message stays below 1 MiB.
const MAX_SUFFIX_LENGTH: usize = (1 << 20) - 2 * MAX_COMMAND_LENGTH;
/// An upper bound of the bytes that encoding adds to an entry.
const ENTRY_OVERHEAD: usize = 16;

/// A random number that a gateway draws whenever it distrusts its disk.
pub(crate) type Incarnation = u64;

/// It holds no vote, because a replica abstains in the term in which it starts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DurableState {
    /// Zero until the first recovery on this disk has finished.
    pub(crate) term: u64,
    pub(crate) outline: Outline,
    /// The newest known incarnation by gateway index, this gateway's included.
    pub(crate) incarnations: BTreeMap<u8, Incarnation>,
    /// Whether the recovery of this gateway's incarnation has finished.
    pub(crate) is_recovered: bool,
}

/// The one error of a [`Storage`] after which the replica continues.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("log entry {index} is damaged or missing")]
pub struct DamagedCommand {
    pub index: u64,
    /// The entries that the same damage may affect, `index` included.
    pub file_indexes: Range<u64>,
}

impl From<DamagedCommand> for io::Error {
    fn from(damage: DamagedCommand) -> Self {
        Self::other(damage)
    }
}

pub(crate) fn catch_damage<T>(result: io::Result<T>) -> io::Result<Result<T, DamagedCommand>> {
    result.map(Ok).or_else(|error| error.downcast().map(Err))
}

/// The caller of a [`crate::Replica`] makes all writes durable, atomically, before it sends a message
/// or acts on a committed entry. After an error it discards the replica and the writes.
pub trait Storage {
    /// Whether evidence outside the disk shows that, when opened, it held the last state that this
    /// gateway had written on this machine.
    fn is_current(&self) -> bool;

    /// Returns the default on an empty disk.
    fn read_state(&self) -> io::Result<DurableState>;

    fn write_state(&mut self, state: &DurableState) -> io::Result<()>;

    /// May fail with a [`DamagedCommand`], which is also the result for a command that a snapshot has replaced.
    fn read_command(&self, index: u64) -> io::Result<Vec<u8>>;

    /// Replaces any earlier command at `index`.
    fn write_command(&mut self, index: u64, command: &[u8]) -> io::Result<()>;

    /// Returns the newest one. The storage may drop the commands that it covers.
    fn get_snapshot(&self) -> Option<&Snapshot>;

    /// Takes another replica's newer snapshot. The stored commands that it covers may be those of another log, so
    /// the storage must drop them.
    fn write_snapshot(&mut self, snapshot: Snapshot) -> io::Result<()>;
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryStorage {
    state: DurableState,
    commands: BTreeMap<u64, Vec<u8>>,
    snapshot: Option<Snapshot>,
    pub is_current: bool,
}

impl MemoryStorage {
    /// Simulates the loss of a file with the commands at `indexes`.
    pub fn remove_commands(&mut self, indexes: Range<u64>) {
        self.commands.retain(|index, _| !indexes.contains(index));
    }
}

impl Storage for MemoryStorage {
    fn is_current(&self) -> bool {
        self.is_current
    }

    fn read_state(&self) -> io::Result<DurableState> {
        Ok(self.state.clone())
    }

    fn write_state(&mut self, state: &DurableState) -> io::Result<()> {
        self.state.clone_from(state);
        Ok(())
    }

    fn read_command(&self, index: u64) -> io::Result<Vec<u8>> {
        let command = self.commands.get(&index).ok_or(DamagedCommand {
            index,
            file_indexes: 1..self.state.outline.get_last_position().index + 1,
        });
        Ok(command?.clone())
    }

    fn write_command(&mut self, index: u64, command: &[u8]) -> io::Result<()> {
        self.commands.insert(index, command.to_vec());
        Ok(())
    }

    fn get_snapshot(&self) -> Option<&Snapshot> {
        self.snapshot.as_ref()
    }

    fn write_snapshot(&mut self, snapshot: Snapshot) -> io::Result<()> {
        self.remove_commands(0..snapshot.position.index + 1);
        self.snapshot = Some(snapshot);
        Ok(())
    }
}

impl DurableState {
    pub fn get_outline(&self) -> &Outline {
        &self.outline
    }

    /// Returns as many entries after `previous_index`, up to `last_index`, as fit one message, and the damaged
    /// command that ends them early. If the snapshot covers that command, the result is the snapshot.
    pub(crate) fn read_suffix(
        &self,
        storage: &impl Storage,
        previous_index: u64,
        last_index: u64,
    ) -> io::Result<(Suffix, Option<DamagedCommand>)> {
        let mut suffix = Suffix {
            prefix: None,
            previous: self.outline.get_position(previous_index),
            entries: Vec::new(),
        };
        let mut length = 0;
        for index in previous_index + 1..=last_index {
            if length >= MAX_SUFFIX_LENGTH {
                break;
            }
            length += ENTRY_OVERHEAD;
            suffix.entries.push(match self.outline.get_marker(index) {
                Some(marker) => Entry::Marker(marker),
                None => {
                    let command = match catch_damage(storage.read_command(index))? {
                        Ok(command) => command,
                        Err(_) if index <= get_snapshot_index(storage) => {
                            return Ok((self.build_snapshot_suffix(storage), None));
                        }
                        Err(damage) => return Ok((suffix, Some(damage))),
                    };
                    length += command.len();
                    Entry::Command(command)
                }
            });
        }
        Ok((suffix, None))
    }

    fn build_snapshot_suffix(&self, storage: &impl Storage) -> Suffix {
        let snapshot = storage
            .get_snapshot()
            .expect("the caller has checked its index");
        let prefix = CompactedPrefix::new(&self.outline, snapshot);
        Suffix {
            previous: prefix.outline.get_last_position(),
            prefix: Some(Box::new(prefix)),
            entries: Vec::new(),
        }
    }

    /// Replaces everything after `previous_index` with `entries`.
    pub(crate) fn write_entries(
        &mut self,
        storage: &mut impl Storage,
        previous_index: u64,
        entries: &[Entry],
    ) -> io::Result<()> {
        self.outline.truncate(previous_index);
        for entry in entries {
            let index = self.outline.push(entry.get_marker());
            if let Entry::Command(command) = entry {
                storage.write_command(index, command)?;
            }
        }
        storage.write_state(self)
    }
}

/// Returns 0 if there is no snapshot.
pub(crate) fn get_snapshot_index(storage: &impl Storage) -> u64 {
    (storage.get_snapshot()).map_or(0, |snapshot| snapshot.position.index)
}
